# An archive fetched nothing below an epoch change or a fork in its gap

**Found by** the developer of [the ascent](archive-gap-not-filled-from-below.md), a model, as its limit.

**How it showed.** If no peer had the last block of a gap, any later epoch change or resolved fork kept the whole gap empty.

**Cause.** The only proofs were the block above the gap, and certificates of the latest epoch above every fork.

**Fix.** A stored epoch change states the hashes of its block and of that block's parent, and a resolution that of its kept block. The archive descends
from the lowest such hash in the gap, and then from the next. The ascent accepts any epoch with the current keys and stakes. The few blocks
between a change and the start of its epoch are stored once a block of that epoch proves them.

**Failed attempt.** A first version ascended below a fork too, and compared only the block at the kept height. But the runbook permits a resolution
above the first difference if that is pruned, so it could have stored blocks of the abandoned branch.

**Limit.** Blocks stay unfetched if no peer has those between them and a later change of keys or stakes, or a later kept block
(`TestKnownIssueBlocksWithoutAPathToAKeyChangeOrAKeptBlockAreNotFetched`). Without a hash path only the certificate is left. An abandoned
branch has valid ones, and with a third of the stake faulty, one retired key exceeds the bound under which a certificate is unique. The rule is
stricter than that argument for a change that retires no key, such as an admission.

**Cost.** One more request to up to eight peers per minute while such a gap cannot be filled.

**Tests.** `TestGapBeforeAnEpochChangeIsFilledFromBelow` and `TestGapBeforeAForkIsFilledFromBelowWithTheKeptBranchOnly`.
