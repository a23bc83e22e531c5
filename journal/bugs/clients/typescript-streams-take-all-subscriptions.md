# 16 TypeScript entry streams blocked each other

`typescript-streams-take-all-subscriptions` was found by an independent test of [the block stream](typescript-block-stream.md), by a model. With one endpoint, 16 streams of one
signer all ended in `PendingError`, and the signer's other large reads were refused.

**Cause.** Each scan kept its `StreamBlocks` call open while it confirmed the height. That `GetBlock` needs one of the same 16 subscriptions.

**Fix.** Before a check of headers, a scan closes its stream if the client has over 8 at that endpoint. During the check it closes the stream once that endpoint refuses a
`GetBlock` as overloaded, which covers streams of separate clients. The next block opens a new one.

**Rejected.** Closing the stream for every check, or after a timeout: on a slow link that discards a block in transfer. Exempting header reads on the server: earlier releases would still refuse them.

**Cost.** Each stream beyond 8 takes a handshake per poll that finds new blocks. Separate clients can still fill the limit between their checks, as Go streams can.

**Tests.** The two cases of 20 streams in `clients/typescript/test/stream.test.ts`.
