# TypeScript paid a UUID again that a CSV file had paid

An independent test of the TypeScript client, by a model, found it in release 0.4.0 (`typescript-uuid-reference-pays-twice`). A transfer
with `deriveReferenceKey(uuid)` settled beside an imported row with that `id`.

**Cause.** The method blinded every text, although an import consumes a UUID as itself. The alias had its own, correct copy of the rule.

**Fix.** One function serves both, and passes the vectors of Go. The index still finds a key that 0.4.0 has derived. The result for a UUID
changes, so a retry uses its stored key.

**Test.** `reference_key.test.ts`.

## The fix made an unchanged program pay again

Another independent test, by a model, found that (`typescript-key-changes-at-upgrade`). A program derived the key of one UUID before and after the
upgrade, under two generated IDs, and both settled. A padded reference did the same in Go.

**Fix.** If 0.4.0 derived another key from the text, both SDKs look that key up in the ID history and on the ledger, and return it if it is used.

**Options that lost.** Sending both keys changes the digest of a stored operation that has a `UETR` as its key, so its retry would be a conflict.
Letting every import consume the old key too costs a ledger record for each UUID.

**What stays.** A client of 0.4.0 does not find the new key, so programs that share such references upgrade together.

**Cost.** One lookup for each such derivation. **Tests.** `reference_key.test.ts`, `TestPaddedReferenceKeepsTheKeyOfAnEarlierReleaseOnceThatIsUsed`.
