# An archive fetched nothing below an epoch change or a fork in its gap

**Found by** the developer of [the ascent](../storage/archive-gap-not-filled-from-below.md), a model, as its limit.

**How it showed.** If no peer had the last block of a gap, any later epoch change or resolved fork kept the whole gap empty.

**Cause.** The only proofs were the block above the gap, and certificates of the latest epoch above every fork.

**Fix.** A stored epoch change states the hashes of its block and of that block's parent, and a resolution that of its kept block. The archive descends
from the lowest such hash in the gap, and then from the next. The ascent accepts any epoch with the current keys and stakes. The few blocks
between a change and the start of its epoch are stored once a block of that epoch proves them.

**Failed attempt.** A first version ascended below a fork too, and compared only the block at the kept height. But the runbook permits a resolution
above the first difference if that is pruned, so it could have stored blocks of the abandoned branch.

**Small changes of the validator set.** Any admission still kept the gap empty, as a review of the known issues, by a model, noted. Accepting every change that retires no key
would be wrong: a sole founder may be the faulty third after two admissions. The ascent now judges each certificate. It sums the stake that its signers had and still have, with the
same keys, and subtracts a third of the current total. That much was honest and locked on the block, so the block is proved if the rest of its epoch is no quorum
(`TestGapBeforeAnAdmissionIsFilledUnlessItsSignersMayAllBeFaulty`, `TestCertificateProvesABlockOnlyIfItsHonestSignersLeaveNoQuorum`; not run on real processes).

**Limit.** Blocks stay unfetched if no peer has those between them and a later kept block, or a larger change of keys or stakes
(`TestKnownIssueBlocksWithoutAPathToAKeyChangeOrAKeptBlockAreNotFetched`). Without a hash path only the certificate is left. An abandoned
branch has valid ones, and retired keys with a faulty third could have made any that the rule refuses.

**Cost.** One more request to up to eight peers per minute while such a gap cannot be filled, or a download of about 15 blocks if only their certificates show that.

**Tests.** `TestGapBeforeAnEpochChangeIsFilledFromBelow` and `TestGapBeforeAForkIsFilledFromBelowWithTheKeptBranchOnly`.
