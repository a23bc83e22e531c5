# One validator moved or held the TypeScript entry cursor

`typescript-cursor-omits-entries`, `typescript-slow-witness-omits-credits` and `typescript-stream-held-by-one-validator` were found by
independent tests of the clients, by a model. With one faulty validator among four, `streamEntries` yielded no credit and no error.

A page was the union of two validators' pages, but one page counted alone whenever the second did not come. The faulty validator could arrange
that with a cursor such as `012`, which the client adopted and honest validators refused. One slow validator did the same, because the time for a
witness had passed before a third was asked. The guard against short pages counted copies of one old receipt as a full page.

A page without a second validator's now comes from whole blocks, whose operations and results the client hashes to the certified root. That covers
every reason for a missing witness, also `PRUNED`, so no list of tolerated errors is needed. Cursors have the validators' one spelling, the search for
a witness starts when an attempt is overdue, and a page counts only distinct entries within its range. A client with one endpoint and no fallback
still trusts that validator for completeness, as configured.

Cost: while only one of several known validators answers, the client downloads every block, 16 for each page.

Tests: `clients/typescript/test/proxy.test.ts`, the cases on cursors, pages and blocks.
