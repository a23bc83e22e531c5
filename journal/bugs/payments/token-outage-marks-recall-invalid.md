# A valid message gets 422, and one that can never execute gets 202

Cases `token-outage-marks-recall-invalid` and `expired-message-stays-unknown`, found by independent tests of the
gateway, by models. A hub dropped a recall as invalid while the token was down, and repeated one from before the ID
retention without end.

The handler gave 422 for every error but a pending one. That also covered a validator's refusal, after which the message
may still arrive. Now 422 is only for the request's own values, including a creation time that the ledger has refused as
too old. A refusal is 202, and any other error 503.

Cost: none. Tests, in `internal/gateway`: `TestValidMessageIsNeverReportedAsInvalid` and
`TestMessageThatCanNeverExecuteIsInvalid`.
