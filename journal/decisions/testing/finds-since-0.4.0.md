# What independent tests found after release 0.4.0, and which cases stay open

Each test was by a model that had written none of the code. It read the code behind a promise, and showed each find on real processes, with a control.

| Code | Part | Finds | Of these, caused by a fix |
|---|---|---|---|
| 0.4.0 | Validators and the ledger | 2 | |
| 0.4.0 | Clients and the gateway | 7 | |
| 0.4.0 | The operator's tools | 7 | |
| First fixes | The gateway and ISO 20022 | 8 | 8 |
| First fixes | History and files | 6 | 4 |
| First fixes | Protocol 6 and the upgrade | 2 | 2 |
| First fixes | Identifiers and final answers | 8 | 4 |
| First fixes | Forks and the rejoin | 4 | 2 |

So the fixes of about 110 cases caused 20 new bugs. Random load with faults again found nothing. Most of the 20 refused valid work, or changed an answer across the upgrade:
a stricter rule was written for the case at hand, and nobody had repeated what 0.4.0 had already sent.

One fix was undone: a new node no longer learns a fork's resolution from its peers, since stakes of the genesis file let one faulty firm plant a false one.

## Open cases, and their tests

Each test has the prefix `TestKnownIssue`.

| Case | Test |
|---|---|
| `rate-limited-site-gets-no-receipts` | `SiteThatLosesOnlyBandwidthGetsLateReceipts` |
| `crawling-site-starves-at-two-second-blocks` | `CrawlingSiteStarvesAtABlockIntervalOfTwoSeconds` |
| `private-payments-stop-in-crawling-site`, `transfer-command-fails-in-crawling-site` | `PrivatePaymentsStopAtAForwardingValidator`, which does not run the command |
| `default-volume-below-stated-rate` | `DefaultVolumeIsBelowTheDesignRateOfInstantPayments` |
| `payee-over-volume-loses-every-hold` | `PayeeSpendsItsVolumeOnTheAcceptOfAnExpiredHold` |
| `gateway-hides-exhausted-volume` | `GatewayHidesAnExhaustedVolume` |
| `unknown-return-blocks-instance` | `SearchDecodesEveryPaymentWithACommonReference` |
| `open-holds-exhaust-statement-memory` | `StatementKeepsEveryOpenHoldInMemory` |
| `json-request-exceeds-memory-budget` | `RequestOfEmptyElementsExceedsItsMemoryReservation` |

## Cases that another fix ended

| Case | Fix |
|---|---|
| `directory-read-exceeds-wait` | The directory's read has the request's context, since the fix of `lagging-instance-pays-previous-agent`. It has no test of its own. |
| `snapshot-instance-keeps-holds-to-suspended-payee` | A release takes a hold that the index lacks from the validators: `TestReleaseOfHoldsEndsOnlyWhenTheyHave`. |
| `late-administrator-cannot-read-history` | An administrator that is appointed after the removal starts its index as from a snapshot. |
