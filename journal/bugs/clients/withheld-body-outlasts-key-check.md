# A revoked key completed a read by delaying its body

A model found it by reading the fix of [revoked-key-reads-history](../history/revoked-key-reads-history.md). In a test, a
`GetAccount` whose key was revoked between its first and last byte got HTTP 200.

**Cause.** The key was checked when the headers arrived, and readiness up to 30 s later, after the body. A validator that
caught up in between had checked the key against an old ledger.

**Fix.** The end of a request's body checks the key again. A check beside that of readiness lost, since a stream of blocks
repeats that one until it passes.

**Cost.** One more lookup of the key for each request over TLS.

**Test.** `TestReadIsRefusedIfItsKeyIsRevokedBeforeItsBodyArrives`.
