# A sent operation was reported as not sent

Cases: `go-errclosed-after-send`, found by an independent test of the Go SDK, and `token-failure-hides-sent-payment`, found by an independent test of PKCS#11, both by a model.

`ErrClosed` and an error of `KeySigner` are documented as "nothing was sent". A `PendingError` unwrapped to them, so `errors.Is` said that of a transfer that settled. And if
signing a batch again failed, the client counted the batch as unsent as long as every copy had been refused, although a faulty validator can refuse and still forward.

`PendingError.Unwrap` now hides those causes; they stay in `Cause` and in the message. After any copy has been sent, a signing failure is an unknown outcome.

Tests: `TestSentOperationOfAClosedClientDoesNotMatchErrClosed` and `TestSigningFailureAfterARefusalIsPending` in `client`.
