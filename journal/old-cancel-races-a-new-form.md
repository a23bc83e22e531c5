# An old file says `cancelled` while another machine pays its new form

Open. Found by seed 43118 of the back office's model, in a run of 1,000 fresh seeds for each of its three modes.

Steps: cancel a `TxId`. After the retention, one machine validates the payment with a `UETR` and a new date. Another then imports the old file for the first time, and reports `cancelled`. The first machine pays.

Cause: a cancel that is older than the retention binds no new payment, since counters restart. The old file's copy records the link, but it is a repeat, and a repeat fails no precondition.

No fix has been tried. A repeat that fails preconditions would be a rule of protocol 4. Test: `TestKnownIssueOldFileSaysCancelledWhileAnotherMachinePaysItsNewForm`.

Three more seeds of that run fail, as they did before the changes that it tested. No checker was changed for them.

- 43006 and 44210, by their logs: a killed import had recorded a conflict that it never reported. The payment was then paid with a `UETR`, and its first form kept the conflict, as documented for a reissue.
- 44152: an `--atomic` import of a changed file that is older than the retention ends with "outcome unknown", and sends nothing.
