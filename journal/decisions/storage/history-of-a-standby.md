# A standby gets the history through the remote signer

## Problem

After the retention, a firm's history exists only on its validator. A standby is there for the loss of that machine, but had none of it unless an
operator copied the files. It has no consensus key and opens no port, so it can reach no peer.

## Options

They were compared by reasoning, and only the chosen one was built.

| Option | Result |
|---|---|
| Fetch from the replaced machine after the takeover | Rejected. That machine may be lost. |
| The standby follows the chain as an observer | Rejected. It needs a vote and a key, executes every block, and still lacks what precedes it. |
| The standby dials its validator | Rejected. Both need a further address, an open port and a second kind of peer identity, and the roles swap. |
| The signer stores the segments | Rejected. The process that guards the key would need a large disk, and would parse them. |
| The signer joins two connections, and copies their bytes | Chosen. Both machines can already reach it and are authenticated, so nothing is configured. |

Each side lists the heights that it has of each member, and gets the segments that it lacks. That list is a few ranges, where a list of files would
grow by about 1,000 names a day for a busy firm. The same exchange replaces a damaged file on either side, so the standby runs the slow check too.

## Costs and limits

- Signer protocol 5. With a signer of release 0.4.0 everything else works, and the standby logs a warning every hour.
- The history passes through the signer's memory, 32 KiB at a time. The limit of 4 MiB/s makes a first copy of 100 GB take about 7 hours. Its effect on the
  latency of votes was not measured.
- The standby lags by up to 2 hours and 15 minutes, which the peers supply after a takeover. Only its log shows a failure, since it has no admin port.
- A standby has no ledger, so it cannot check a segment's branch. `fork apply` therefore moves its segments above the common height to `data.orphaned-TIME`.
  Otherwise it would never copy those heights again. For the same reason it keeps only 5% of its disk free, and not the room of `disk_budget`.
- A deleted day returns from the other machine, unless `storage.history_from_height` gives it up. So does a participant's directory, unless
  `participant_history_from_height` does or both machines are stopped for the deletion. A deletion cannot be told from the loss that the exchange must repair.
- An intruder on either machine can fill the other's history up to those bounds. Clients verify every segment.
