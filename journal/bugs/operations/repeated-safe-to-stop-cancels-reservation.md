# An interrupted `safe-to-stop` ended the reservation of one that had passed

Case: `repeated-safe-to-stop-cancels-reservation`, found by an independent test of the operator's tools, by a model.

Another firm's check then passed within the first one's 30 s. Both firms stopped, and the chain stalled.

**Cause.** The reservation had no owner, and every failed attempt deleted it.

**Fix.** Each call sends a random owner ID. The admin port ends the reservation only when no other owner has renewed it
in the last 30 s.

| Option | Why it lost |
|---|---|
| Never end a reservation early | Two firms that reserve together would block each other for 30 s at every attempt. |
| The command deletes only a reservation that it has started | Of two overlapping calls, the first may fail and the second pass. |

**Cost.** After an interrupted second call, the reservation lasts 30 s from that call's last renewal. A running
validator of release 0.4.0 ignores the owner.

**Test.** `TestOnlyTheLastOwnerEndsAStopReservation`.
