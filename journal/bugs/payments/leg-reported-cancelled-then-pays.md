# A leg that is reported as cancelled still pays

Case `leg-reported-cancelled-then-pays`, found by an independent test of the commands, by a model. A copy of a group
followed the cancel of its ID. `find` and the import said `cancelled` for its leg, which then settled in another group.

The ledger consumes no leg of a cancelled group, and the index gave it the group's outcome. From protocol 5 on it
records no such use. Older blocks and older indexes keep theirs, since the firm may have acted on that answer. An import
now cancels such a leg before it says so, and until then a search says `pending`.

Cost: one cancel for each old leg. Test: `TestLegOfACancelledGroupIsCancelledOnlyOnceItCannotPay` in
`internal/backoffice/importer`.
