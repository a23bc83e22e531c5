# In a partly upgraded network a site stayed bypassed long after the heal

Found by an independent test of slow links, by a model. The fault was in the [fix for peers of 0.4.0](site-stays-bypassed-after-the-heal.md).

## How it showed

Three of eight validators ran 0.4.0, one in each other site. After 20 s at 1 Mbit/s, the slow site was ready 47 s or more after the heal in 3 of 12 real runs, all on busy cores.

## Cause

`areDeclarationsUnsupported` counted only connected validators. The remote ones of this release held three eighths of stake, so one ended connection took them below a third, and the declaration was withdrawn until it returned.
Each new declaration counted as a failed trial. That raised the delay of the next trial to 16 s, and lowered the limit of the bandwidth probe to 5 ms.

## Fix

A validator without a connection counts as one that knows declarations.

Simulated seconds from the heal until the site votes, for seeds 1 to 6:

| Validators with the peer protocol of 0.4.0 | Before | After |
|---|---|---|
| One in each other site | 2.3, 2.1, 11.9, 23.4, 1.9, 1.3 | 2.7, 5.8, 1.5, 1.5, 1.5, 1.3 |
| All in the other sites | 6.9, 2.5, 2.0, 1.3, 2.1, 1.2 | 5.5, 3.0, 2.2, 3.2, 2.1, 1.4 |

The simulator runs this release's code with the earlier peer protocol, and not 0.4.0 itself.
In the second case the declaration still flaps, before and after the fix.

Counting only the trials that a validator has started itself was rejected by reasoning: a withdrawal does not state its reason, so each member of a large site would have to fail its own trials.

## Test

`TestSiteInAPartlyUpgradedNetworkReturnsAfterALossOfBandwidth`.

**Lead, not followed.** With queues of four packets and 8 times the processor cost, simulated sites needed 19 to 45 s to return in three runs before this fix, without any flapping.
