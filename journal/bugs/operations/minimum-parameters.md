# No vote could undo a retention of one second

An independent test of the ledger, by a model, saw five such votes fail with every parameter at its minimum.

**How it showed.** On real validators with `id_retention_ms` at 1,000 and a block interval of 2 s, each `governance submit` ended with `created_too_long_ago`.

**Cause.** The change was dated at the present, and waited for its block longer than the retention.

**Fix.** Under a retention below 10 s, the command dates a change up to 4 s ahead, which the ledger allows. A higher minimum would not help a chain that has
voted such a value under an earlier protocol.

**Test.** `TestVoteUndoesARetentionThatIsShorterThanTheBlockInterval`.
