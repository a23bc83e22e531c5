# A group's lifetime could exceed the ID retention

Case `group-expires-with-id-retention`, found by an independent test of the clients, by a model. Release 0.4.0 has it too.

**How it showed.** A group with `--expires-in 720h` was prepared and approved. From day 8 on it could be neither submitted nor withdrawn.

**Cause.** The ledger refuses what is older than the ID retention, and no command related the lifetime to that.

**Fix.** `group` refuses such a lifetime. A first withdraw after the retention stays without a final answer, although the group can no longer settle: the ledger cannot show
that it has not.

**Test.** `TestGroupRefusesALifetimeBeyondTheIDRetention`.
