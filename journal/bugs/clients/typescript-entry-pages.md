# One validator moved or held the TypeScript entry cursor

`typescript-cursor-omits-entries`, `typescript-slow-witness-omits-credits` and `typescript-stream-held-by-one-validator` were found by
independent tests of the clients, by a model. With one faulty validator among four, `streamEntries` yielded no credit and no error.

A page was the union of two validators' pages, but one page counted alone whenever the second did not come. The faulty validator could arrange
that with a cursor such as `012`, which the client adopted and honest validators refused. One slow validator did the same, because the time for a
witness had passed before a third was asked. The guard against short pages counted copies of one old receipt as a full page.

The first fix took a page from whole blocks only if no second validator gave one. Two faulty validators, or the only configured one, could then still
omit entries, which a reading of the documents against the promises showed. Every page now comes from whole blocks, whose operations and results the
client hashes to the certified root. The client no longer calls `ListEntries`, so no validator supplies a cursor. It [streams the
blocks](typescript-block-stream.md), and keeps the entries beyond a full page for the next.

Cost: the client downloads every block, and polls for new ones every 200 ms. On four local validators with 4,000 transfers/s in blocks of 150 ms, a
reader without entries kept up with a quarter of a core, and one that received all 80,000 transfers with half of one; no entry was over 335 ms old.
Catching up ran at 22,000 transfers/s. Certificates of 120 validators and encrypted details were not measured.

Tests: `clients/typescript/test/proxy.test.ts`, the cases on cursors, pages and blocks.
