# An ID that was cancelled under protocol 1 paid after the upgrade

Found by a review of the open bugs, by a model. An earlier entry called it unfixable, which is true only of the ledger.

**Symptom.** A cancel of protocol 1 expires unless protocol 4 starts within its retention. `transfer --id` then paid the ID. An import and a pacs.028 said
`cancelled`, which was final, although no record stopped the payment.

**Cause.** The firm's index has the cancel, but its searches assumed that the ledger keeps every cancel.

**Fix.** The index knows the height from which cancels are permanent. For a cancel below it:

| Interface | Now |
|---|---|
| `transfer`, `hold`, prepared legs | Refuse the ID, like any forgotten one |
| An import, the gateway | Cancel it again, and only then say `cancelled`. That stops an SDK too. |
| `find`, a pacs.028 | Say that the outcome is unknown, from the ID horizon until a renewal |
| The commands, if release 0.1.0 indexed blocks that are now pruned | Refuse a chosen ID without `--accept-incomplete-history`, as an import does |

**What remains.** An SDK or an own signer pays the ID until something renews the cancel. It sees only the ledger and its `IDHistory`. Take two chains that differ only in
that cancel: once it has expired, both answer every lookup of the ID alike, and the history has the scheduled payment's own time in both. Refusing would thus refuse every chosen ID on
a chain that began under protocol 1. Renewing all cancels from the index lost, since `index` and `watch` may have no key that signs.

**Cost.** One cancel for each such ID. The commands refuse, with status 1, also where the ledger has kept the cancel.

**Tests.** `TestImportRenewsAnExpiredCancelOfProtocolV1`, `TestIndexThatMayLackAnEarlierCancelStopsAPaymentButNoCancel`, and for the rest
`TestKnownIssueCancelOfProtocolV1ExpiresBeforeProtocolV4`.
