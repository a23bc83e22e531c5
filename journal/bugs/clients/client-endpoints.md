# Endpoints that a client kept, or lost, for too long

Independent tests of the clients and of observers, by a model, found these four.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `retired-key-passes-tls` | A new process talked to a server with a replaced consensus key. | It trusted the epoch at its own verified height, 0, and not at the cached commit. Open connections were never checked again. | The verifier's latest commit counts. Once a server's key has retired, new calls and the submission stream use a new connection. |
| `typescript-stuck-after-key-rotation` | A running client never used a validator again after its rotation. | It refused the old key on each request, but kept the connection. | It closes that connection when it is idle, and makes a new handshake. |
| `observer-unused-after-submission` | After one submission, no read went to the observer. | Reads took their order from the health for submissions. | "Not ready" for a submission demotes an endpoint for submissions only. |
| `future-address-record-stays-cached` | The client dialed only a validator's old address. | The record with the highest time won, also from a clock that was a day ahead. | A listed record replaces a cached one, and any record replaces one whose time has not passed. |

A bound on the record's time alone would have failed a day later, when the cached time had passed and was still the highest.

Cost: a faulty validator can list a firm's older address to a new process, until the next refresh asks another.

Tests: `client/confirmation_test.go` and `clients/typescript/test/proxy.test.ts`.
