# One answer exhausted the TypeScript client's memory

`typescript-large-answer-exhausts-memory` was found by an independent test of the clients, by a model. A faulty validator answered one transfer with
6.2 million results. The client decoded them all before it compared their count, which took 8 s and 1.2 GB.

Each count is now checked before the work that it causes: results against the batch, receipts against a page's `limit`, a path against the depth of a tree,
and the values of any response before `JSON.parse`. A field of bytes must be a string, since `Buffer.from` allocates for an object with a `length`.

Cost: one pass over each response. Test: "a submission's answer is refused at its first excess result" in `clients/typescript/test/proxy.test.ts`.
