# Two spellings of one ID both paid

Cases `concurrent-spellings-pay-twice` and `lagging-gateway-pays-settled-spelling`, found by independent tests of the gateway, by models.
Release 0.4.0 has both.

**How it showed.** A load in mixed spellings paid 3 of 426 orders twice, without a fault. So did a request to a gateway whose index lagged, an
SDK that dropped the hyphens of a UUID, and a program that sent an imported `UETR` in upper case without an alias.

**Cause.** Only the firm's index related the spellings. It lacks what is in flight, and a program has none.

**Fix (protocol 6).** The ledger also consumes the [folded form of each ID](../../decisions/protocol-6/folded-ids.md), and an import the blinded
digits of its UUIDs. That page has the pairs that stay open. A return gets no second attempt if another spelling of its `RtrId` has a use.

**Tests.** `TestSpellingsOfOneIDMoveMoneyOnce` and the others in `folded_ids_test.go`, `TestOverlappingRequestsPayOneOfTwoSpellings`,
`TestLedgerFoldsAnUpperCaseUUIDWithoutAnAlias`, `reference_key.test.ts`, and the scenario `concurrent` of `test/e2e/pairs`.
