# The default volumes, and the cost of each kind of payment

## Problem

The default disk budget assumed 400 bytes for a payment. An instant pacs.008 in its own request costs 1,600, so each of
120 firms could send 29 a second, where 4,000 in all need 33. No page counted the accept, which the payee pays for.

## Measurement

`TestStatedPaymentCostsAreThoseOfThePrograms` sends each kind through the SDK or a gateway, and sums the ledger's charges.

| Kind | Volume, 50 at once | Singly | Load, 50 at once | Bytes | Lookups | IDs |
|---|---|---|---|---|---|---|
| SDK transfer | 256 | 567 | 338 | 123 | 1 | 1 |
| JSON payment | 414 | 720 | 537 | 150 | 2 | 2 |
| pacs.008 | 1,068 | 1,359 | 1,273 | 799 | 2 | 2 |
| Instant pacs.008 | 1,340 | 1,576 | 1,585 | 940 | 3 | 3 |
| Held pacs.008 and its accept | 2,160 | 2,686 | 7,730 | 1,748 | 3 | 6 |
| Accept | 1,089 | 1,324 | 2,358 | 945 | 1 | 4 |
| Return | 1,544 | 1,808 | 2,813 | 1,144 | 12 | 4 |

The sizing page was also wrong in three other figures. A pacs.008 signed singly exceeded its 1,250 bytes. A held payment
leaves six IDs, not two. And "one ID per 200 bytes of the budget" was no bound: a transfer without a memo costs 152, and a
plain hold with its accept 407 for four IDs. The bound is a record's stored size, which the ledger's test of charges enforces.

## Options

| Option | Result |
|---|---|
| Charge less for an accept | It embeds its hold, and those bytes are stored. A lower charge would break the bound on the disk. |
| Give up the room for admissions | 5 TB then allow 21 held payments a second. |
| A budget of 6 TB | It carries instant payments, but only 20 held ones with their accepts. |
| **A budget of 11 TB** | Chosen: 105,082 B/s, or 36 held payments a second. The room for admissions and a few issuers remains. |

## Cost

One member can add 73 GB within the retention, where it was 33. A disk that is safe from all members together has 12 TB, where
it had 5.5; a smaller one no longer limits the history to the rest. The ordinary use is unchanged, and existing chains keep their budget.

The cores, the restart and the snapshot rows of the sizing page were not measured again. Only transfers have run on 120 machines.
