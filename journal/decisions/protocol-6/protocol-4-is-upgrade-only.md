# Protocol 4 is upgrade-only, and every protocol has the read barrier

## Problem

Release 0.4.0 took payments under protocol 4, whose results are frozen and wrong in three ways: a forgotten ID pays again, a removed name regains its money, and
a few members can use up the volume of all. Its reads could also omit a confirmed payment of the last 10 s, since they trusted a block's age.

## Design

- **Protocol 4 joins protocols 1 to 3** under the [existing rule](../protocol-5/upgrade-only-protocols.md): validators pool and propose only governance and answers to holds.
- **A read of the present needs a freshness proof under every protocol.** The flag `HasReadBarrier` and both SDKs' checks of a block's age are deleted.
- **A block log that announces protocol 6 gets a second marker file,** which release 0.4.0 refuses.

## Options for reads

| Option | Result |
|---|---|
| Refuse a read without a maximum staleness, as first planned | `statement`, `index`, `holds` and `governance` have no such flag, and a firm needs them to answer its holds during the pause. |
| Wait for a block that is dated after the call | It takes up to 2 s on an idle chain, and is wrong by as much as the client's clock is behind. |
| The read barrier | Chosen. It is no rule of a block: validators of 0.4.0 already answer its requests under any protocol. |

The barrier had lost earlier because release 0.3.0 signs no statement, so that reads failed during a rolling upgrade. That upgrade now belongs to release 0.4.0.
Where too few validators sign, a read fails as stale, which is never wrong.

## What the upgrade tests found

Release 0.4.0 was added to them first. Started on a log of protocol 6, it replayed those blocks by its own rules, reported "local state diverges", and sent its operator to the runbook
for a diverged validator. It stops at an unknown protocol only while it follows the chain. Hence the second marker.

## Cost

A chain on protocol 4 takes no payment from the first validator of this release that its clients reach, unless it activates protocol 5 with release 0.4.0 first.
The audit's upgrade now starts from 0.4.0, so it no longer sends preconditions. The ledger's model and the vectors still cover the results of protocol 4.

## Tests

`TestUpgradeOnlyProtocolTakesNoPaymentUntilTheActivation`, `TestClientSendsNoPaymentBeforeProtocolV5`, `TestReadOmitsNoConfirmedBlockUnderAnyProtocol`,
`TestEarlierReleasesRefuseALogOfTheLatestProtocol`, and `TestLatestReleaseKeepsPayingDuringALiveUpgrade`, in which programs on both SDKs of release 0.4.0 pay throughout.
