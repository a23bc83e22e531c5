# A removed participant lost its last week of history

Case: `removed-participant-loses-history`, found by a review of the code and reproduced on real processes, by models.

Blocks were saved when they were pruned, for the participants of that time. The days before a default and the
administrator's payouts were in no history.

**Fix.** No history ends ([the rule](../../decisions/storage/complete-history.md)). Ending one a retention after the removal lost: an administrator can be appointed
later, and a new index must pass every height up to the present.

**A second fault** shows only over TLS. The client accepted history from the sponsor alone, whom the state no longer names. A
member without a validator or a sponsor now accepts it from its first endpoint.

**Tests.** `TestHistoryContinuesAfterARemovalAndBeforeAChangeOfSponsor`, `TestMemberWithoutASponsorAcceptsHistoryOnlyFromItsFirstEndpoint`.

**A removed firm.** Case `removed-firm-loses-administration-history`, found by an independent test of this fix, by a model. Its
validator gets no further block, so nobody kept the payouts. Every validator now keeps an administered member's history. A client
accepts the heights after a firm's removal from any configured endpoint, since omitted payouts cannot cancel out. That costs each
validator at least 12 MB a day per such member. An appointment more than a retention after the removal still needs an archive.
Test: `TestOtherValidatorsSupplyTheHistoryAfterTheRemovalOfAFirm`.
