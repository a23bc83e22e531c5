# A settled hold stays `possible_duplicate` in searches

Case `repeated-hold-found-as-possible-duplicate`, found by an independent test of the gateway, by a model. A hub
repeated a hold 130 times in a stall. Each copy had a new expiry, and so was a conflict.

A search took the latest 100 uses, and dropped the conflicts afterwards, so it reached the hold only through one of
them. The limit now counts only originals. A fixed expiry for repeats would remove this trigger and no other.

Cost: a search reads all conflicts of its reference, which only the firm itself can add. Test:
`TestSearchFindsAPaymentBehindAnyNumberOfConflicts` in `internal/backoffice/importer`.
