# A withdrawal made a paid UETR read `cancelled`

An independent test of [folded IDs](../../decisions/protocol-6/folded-ids.md), by a model, found it before any release. A prepared payment had the 32
digits of a `UETR` as its ID, and the `UETR` itself paid. After the ID retention, `prepared withdraw` cancelled the digits, and a lookup of the `UETR`
said `cancelled` permanently.

**Cause.** A withdrawal omits the identifiers that have paid. It counted only those under which the index lists a use, and not one that matches the
paid payment by its spelling. The ledger then folded that ID into the forgotten `UETR`.

**Fix.** Such an identifier counts as paid too. While the ledger remembers the payment, the cancel is sent and is its `duplicate`. Afterwards none
is needed, since the prepared payment's checked-through time has expired. The command warns that a payment may have been made, as before.

**Test.** `TestWithdrawalCancelsNoOtherSpellingOfAPaidID`.
