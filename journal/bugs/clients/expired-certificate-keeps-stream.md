# A stream outlived its client certificate

Case: `expired-certificate-keeps-stream`. Found by an independent test of the API, by a model.

A stream that was opened with a delegated certificate went on delivering blocks after that had expired. The validity period was checked at the start of a
request; the checks of a running stream and of an open connection looked only at the payment key.

Both now repeat the check of a new request, so a stream ends at its next message and an idle connection within 5 s. A client with a short-lived
certificate must open its streams again with the next one.

Test: `TestStreamsEndWithTheirDelegatedCertificate` in `internal/node/api`.
