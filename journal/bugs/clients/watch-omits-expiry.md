# A resumed `watch` omitted an expiry

Case: `watch-omits-expiry`, found by an independent test of `watch`, by a model.

While `watch --output` was stopped, a hold expired, and then 66,000 others of its payer. The file showed the hold as open for ever. `watch` rebuilt
the open holds from the ledger's lists alone, which drop expired holds beyond a count and an age.

If the lists are incomplete, `watch` now also reads the holds that its file leaves open, back to the longest lifetime of a hold. That covers holds from
before protocol 3 too. The expiries already written for the next block count as open, so that their cursors stay the same. Cost: such a start reads up
to 31 days of the file.

`--after` without the file has no such record. If a list of the firm's own expired holds proves that the ledger has dropped one after the cursor, it
replays the blocks of the 31 days before the cursor, as far as they are kept. That was first rejected for its cost, which remains: the start
downloads all members' transfers of that time, and a payer can cause it with 65,536 expiries while `watch` is stopped. A resumed file avoids it.
Holds from before protocol 3 do not trigger the replay, since every start under protocol 2 would.

If the hold's block is pruned, the replay reads [the firm's history](../payments/history-lost-without-index.md). Only in a gap of that does no validator have a record of it. A refusal would also withhold
every later credit. `watch` prints a note, and a reader can end a hold itself: it is over at the first line whose `time` is not before its `expires_at`.

Tests: `TestResumedFileHasTheExpiriesThatTheLedgerHasDropped`, `TestCursorWithoutAFileHasTheExpiriesThatTheLedgerHasDropped` and
`TestCursorWithoutAFileGetsTheDroppedExpiryOfAPrunedHold` in `internal/backoffice/watch`.
