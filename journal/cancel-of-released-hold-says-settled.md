# A cancel of a released hold said `settled`

An independent test of the clients, by a model, found both cases. The ledger gives a late cancel the original's recorded outcome, which is `settled` for a hold that opened.

| Case | Cause | Fix |
|---|---|---|
| `cancel-of-pruned-released-hold-says-settled` | The SDKs took an original that was pruned or denied for no hold. | They read the operation at the position that the cancel's result names: by a lookup, or else from its block. Without either, the outcome is unknown. |
| `cancel-command-says-settled-for-rejected-hold` | `cancel` and `prepared withdraw` gave the state's read 3 s, and dropped its error. | They identify the original as the SDK does, and read a hold's state within `--timeout`. They exit 3 without it, and for `hold_ended`. |

An error for every failed lookup would have been wrong: a cancel also says `settled` for another firm's group, which no lookup of the signer's ID finds. The
comparison of positions also keeps a faulty validator from showing an earlier use of the ID.

**Cost.** A cancel of a settled transfer whose block no endpoint keeps now has an unknown outcome, since nothing else tells it from a hold. A repeat of the
transfer still gives its outcome. Blocks of protocol 1 have no holds, and need no read. A cancel of another firm's settled group downloads that block.

**Tests.** `TestCancelOfAPrunedHoldHasAnUnknownOutcome` and `TestCancelFindsAReleasedHoldThatLookupsDeny` in `client`,
`TestCancelOfARejectedHoldGivesItsStateOrAnUnknownOutcome` in `cmd/wickerline`, and "a cancel of a rejected hold" in `clients/typescript/test/proxy.test.ts`.
