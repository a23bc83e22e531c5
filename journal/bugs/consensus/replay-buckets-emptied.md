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

## The retry of a large batch then made empty blocks

An independent test of that fix, by a model, found `resent-batch-commits-empty-blocks`. A committed batch of 1,000 holds was resent after a restart, and the idle
chain committed 100 empty blocks a second.

**Cause.** With 120 validators, the batch cost more than any proposer would ever pay. The test for waiting work looked for committed batches only while a replay bucket
was scarce, and the mempool kept a batch that no block could take.

**Fix.** A batch that the proposer pays for makes a block due only if every proposer is sure to take it: it costs at most a quarter of a bucket, and no bucket is scarce.
A mempool admits none that a full bucket would refuse. If such a batch has committed, the API answers from its block, as it does for any committed batch of a signer with
much pending, which it refused as `OVERLOADED` before. If it is too old, `Submit` refuses it as `MALFORMED`,
where it stayed pending before. Letting a full bucket pay for any batch was rejected, since one of 5 MB would leave a debt of three hours.

**Cost.** The receipt of an old batch between a quarter and a half of a bucket waits for an idle block. A larger one gets the refusal, and a receipt only in parts.

**Test.** `TestBatchThatAProposerMayRefuseMakesNoBlockDue`.
