# A resumed `watch` omitted an expiry

Case: `watch-omits-expiry`, found by an independent test of `watch`, by a model.

While `watch --output` was stopped, a hold expired, and then 66,000 others of its payer. The file showed the hold as open for ever. `watch` rebuilt
the open holds from the ledger's lists alone, which drop expired holds beyond a count and an age.

If the lists are incomplete, `watch` now also reads the holds that its file leaves open, back to the longest lifetime of a hold. That covers holds from
before protocol 3 too. The expiries already written for the next block count as open, so that their cursors stay the same. Cost: such a start reads up
to 31 days of the file.

Still open: `--after` without the file has no record of the hold, and prints only a note. The blocks would have it, but its height is unknown, so
the start would have to read up to 30 days of all members' transfers, most of them pruned, and any payer could cause that. A reader can end a hold itself: it is over
at the first line whose `time` is not before its `expires_at`.

Tests: `TestResumedFileHasTheExpiriesThatTheLedgerHasDropped` and `TestKnownIssueCursorWithoutAFileOmitsADroppedExpiry` in `internal/backoffice/watch`.
