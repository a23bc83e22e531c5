# TypeScript paid a UUID again that a CSV file had paid

An independent test of the TypeScript client, by a model, found it in release 0.4.0 (`typescript-uuid-reference-pays-twice`). A transfer
with `deriveReferenceKey(uuid)` settled beside an imported row with that `id`.

**Cause.** The method blinded every text, although an import consumes a UUID as itself. The alias had its own, correct copy of the rule.

**Fix.** One function serves both, and passes the vectors of Go. The index still finds a key that 0.4.0 has derived. The result for a UUID
changes, so a retry uses its stored key.

**Test.** `reference_key.test.ts`.
