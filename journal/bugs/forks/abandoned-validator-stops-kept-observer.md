# A validator of the abandoned branch stopped an observer of the kept branch

An independent test of the fixes for forks, by a model, found `abandoned-validator-stops-kept-observer`.

**How it showed.** An observer started after a resolution, without `resolve-fork`. A validator with a longer abandoned branch returned while the
others were paused for 7 s. The observer reported a new fork, also after its restart.

**Cause.** An observer [stores no resolution](snapshots-hid-forks.md), and used the announced ones only to stop. So it stored the abandoned block as evidence,
and nothing ever retired that.

**Fix.** It still stores none.

- While half of its site's validators announce one resolution, it ignores the others, as a validator does. Validators without a connection count toward the total.
- If the abandoned validator was its only peer, it cannot know, and stops. It then sends the local block of its evidence as a `Tip`. Once every connected
  follower has returned it, the evidence is renamed and the observer resumes. A validator that has another block, or that a new fork has stopped, returns nothing.

| Alternative | Why not |
|---|---|
| Discard any evidence above an announced resolution | That also discards a new fork, and the evidence of an observer that has taken an abandoned snapshot. |
| Have the followers confirm the observer's tip | The blocks below a gap may be of another branch than the tip, and the applied block may be below the evidence. |
| Require more than a third of stake | A site may hold less. |

In the first version the observer stopped again at once, since the abandoned block was still in its download buffer. It is now rejected there.

**Cost.** One read of a certificate per validator every 3 s while an observer is stopped. A faulty half of a site can announce a false resolution, and so hide
a fork from its observers. They answer only while a quorum still extends their branch, and those validators could already withhold the other branch.
If a follower has pruned the observer's block, the observer needs `resolve-fork`.

**Tests.** `TestObserverOfTheKeptBranchResumesOnceItsValidatorsConfirmItsBlock`, `TestObserverIgnoresAValidatorThatDoesNotFollowTheResolutionOfItsSite`
and `TestObserverKeepsItsEvidenceWithoutEnoughConfirmations`.
