# One return of an unknown payment took 730 MiB, and blocked the gateway

Case: `unknown-return-blocks-instance`, found by an independent test of the gateway, by a model.

**Cause.** The search skipped a reference that no payment had, and loaded all 300,000 payments with the other one, under the index's lock and without
the request's context.

**Fix.** An unknown reference leaves no candidate, so eight payments are read, for the error message. Every search now
[streams](../../decisions/clients/cost-of-a-request.md).

**Tests.** `TestSearchWithACommonReferenceDecodesFewPayments` and `TestCostOfARequestDoesNotGrowWithOtherMembersTraffic`.
