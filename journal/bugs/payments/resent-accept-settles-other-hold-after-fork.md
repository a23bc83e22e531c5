# After a fork, a resent accept settled another payer's hold

Case `resent-accept-settles-other-hold-after-fork`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Symptom.** The runbook has a hub send its operations again. `hold-34-0` then named an unscreened hold of the canonical branch, which was paid.

**Cause.** A hold reference, and `ClrSysRef`, were only a position. Only cursors named their incarnation.

**Fix.** Above the height that the branches share, `history.FormatPosition` appends the first four bytes of the incarnation's ID, in the feed, results,
statements and `holds`. A position without the right ending gets 409 or makes the file invalid, unless a `UETR` is stated too. A chain without a fork prints what it did before.

**Options that lost.** The whole ID does not fit ISO 20022's 35 characters. Comparing the message's `CreDtTm` with the restart fails for the JSON
accept, which has no time, and for a new message about an orphaned payment.

**Cost.** References that the canonical branch printed above the fork's height, also by release 0.4.0, are refused too, and must be read again.

**Test.** `TestPositionFromBeforeAForkSelectsNoPayment`, `TestPositionIsAcceptedOnlyWhereItNamesTheSameBlock`.
