# A fork across a change of keys or stake went unreported

Case: `fork-hidden-by-one-epoch-change`, found by an independent test of forks, by a model. Other forms were known from
[the first entry on forks](../../decisions/consensus/forks.md) and from the [restored founder](restored-founder-forks.md).

## How it showed

If a branch had started an epoch, even for a new currency, neither could verify the other's tip, and both went on. Evidence from before a change
was refused too. A founder whose branch lacked the admission of all other firms refused their connections, and stayed healthy.

## Cause

Evidence was taken only at the tips. It counts only if its signers are a quorum of current keys, so that retired keys cannot stop the
chain. And an epoch change from an unknown dialer that did not continue the local chain was dropped unread.

## Fix

- The [search](fork-height-above-divergence.md) follows unverified answers too. It ends at the first differing height, whose epoch both
  branches share.
- Valid evidence with retired keys is accepted once peers with more than a third of the current stake have sent some. One of them is
  honest, and has either another block or a reason to stop.
- The commit of a refused epoch change is compared with the local block at its height.

## What cannot be fixed

A peer with at most a third of stake, and a certificate that retired keys could have completed, is exactly what a forger has. So the
majority logs the refusal and goes on. The minority sees the majority's witnesses, stops and raises the alert, and the runbook stops the
rest. Validators that cannot connect [compare their branches in the handshake](abandoned-validator-with-rotated-key-never-stops.md), if one knows the other's key.

## Cost

One block read for each refused epoch change, within a shared budget.

## Tests

`TestForkIsFoundAfterBothBranchesHaveChangedKeys` in `internal/testbed/sim`, beside the unchanged
`TestRetiredKeyAndAnHonestPrecommitAreNoEvidenceOfAFork`; `TestRolledBackFounderLearnsOfItsForkFromAFirmThatItDoesNotKnow` in
`internal/operator`.
