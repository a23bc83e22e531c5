# One member emptied every proposer's replay bucket

An independent test of the ledger, by a model, found `replay-buckets-emptied`.

**How it showed.** One firm sent 13 batches of 2,048 empty changes, all older than the retention. Another firm's retry of an old transfer then got no
receipt, and the idle chain committed 990 empty blocks in 10 s.

**Cause.** The API metered such batches by their bytes, and the proposer paid their cost, 32 MiB each. A member could also relay old batches past
the API. The test for waiting work read the signer's buckets, so a batch that no proposer could pay for kept making blocks due.

**Fix.** A proposer lets any signer use the upper half of its bucket, and divides the lower half equally. That is its own choice of batches, so it
applies under every protocol. A batch that the proposer pays for makes no block due while some replay bucket is over a quarter used.

**Cost.** During such a flood, the receipt of an old or repeated batch can wait for the next idle block, and a large one for the refill.

**Test.** `TestOneSignerCannotEmptyAProposersReplayBucket`.
