# A timer that was never set

## Problem

Seven real validators on the reference network were killed, and the first five started again. In 8 of 15 such restarts no block
followed within 165 s. Any metrics request ended the stall, and 100,000 simulated seeds had passed.

The failure detector set its next deadline to 0 for "evaluate again". When that happened inside its own evaluation, as when the
link to an empty site turned slow, the replica returned 0 as its wake-up time. The event loop skipped `timer.Reset` if the deadline
was the one that it had set, and stored 0 for "no timer". So it slept until the next input. With spare validators a heartbeat soon
arrives; in a minimal quorum with one validator per site, the others wait for the sleeper. The simulator has its own loop.

## Options

| Option | Verdict |
|---|---|
| Wake at the present time instead of 0 | Fixes this caller. Clocks started at 1 s or 1 ms only so that about twenty other fields could use 0 for "none". |
| A periodic tick in the loop | Hides every lost timer as a delay. |
| Set the timer after every turn, and give absent times a type, `monotonic.Optional` | Chosen. The real clock now starts at 0. |

`test/lint` refuses a comparison of a time with 0. A round trip of 0 still means "unknown", because the peer protocol
encodes it so, and `relay.Never` is the identity of `min`, which no clock reaches.

An immediate wake-up gives the load meter no sample, as before. That kept the simulator's behaviour: the coverage counts of 60 seeds
were equal before and after, so no latency test had to be judged again.

## Tests of what the simulator cannot see

`test/e2e/restarts` kills all validators, every other time under load, and starts a random minimal quorum. It reads only their logs,
and waits until each has decided a block that was proposed after the start. On the old code, with ten validators, it failed at the
first restart with an empty site on the reference links. It passed six restarts each with every site present, and with an empty site
on loopback, so it shows this fault only where it may create network namespaces.

Under `go test -race` the tests build the validator with the race detector too, and search every process's log for its report, since
a killed process has no exit status. `GOFLAGS=-race` was the first attempt: `go tool` silently built without it. A planted
unsynchronized read of the replica from the API's goroutines gave 490 reports in one validator. The real code gave none.

## 200 restarts

    go test ./test/e2e/restarts -run Minimal/reference -restarts 50 -validators 13 -commit-timeout 10s -seed SEED -timeout 1h -v

Nine of 13 validators restarted on the reference links. The time runs from the start of the first process until all nine have decided
a new block, in seconds. Other work shared the 32 cores, with a load average of 30 to 85 around the second run. No restart took 10 s, and
no run was repeated.

| Commit, seed | Quorum | Least | Median | p90 | Most | Above 5 s, of 50 |
|---|---|---|---|---|---|---|
| 1b714bb, 1 | With an empty site | 3.1 | 3.4 | 3.8 | 6.0 | 2 |
| | In every site | 3.2 | 3.4 | 3.9 | 6.1 | 2 |
| 1efae24, 2 | With an empty site | 3.0 | 3.5 | 5.5 | 8.1 | 7 |
| | In every site | 3.2 | 3.4 | 5.0 | 8.2 | 6 |

Later runs of 26 restarts per case, two seeds at a time, beside other work:

| Commit | Restarts | Median | Most |
|---|---|---|---|
| a5f52e8 | 104 | 3.4 | 8.8 |
| ed2267a | 103 | 3.5 | **One exceeded 10 s**, which ended its case; it was not timed further |
| dde583c, with a timeout of 60 s, in every site | 180 | 3.4 | 6.2 |
| bbb5fc0, which waits for no unconnected proposer from round 3 | 104 | 3.4 | 6.0 |

In the failure the validators had been killed while they abstained, so the quorum began in round 3. From there no proposer is skipped. By
arithmetic two stopped proposers in a row cost 3.5 and 5.1 s; the logs held no votes to confirm that. Without the propose timeouts it is 1.9 and
2.7 s, and three in a row would still exceed 10 s. Not counting abstained rounds toward the timeouts was rejected: validators would then differ
in them for many rounds.

Of the usual 3.4 s, 1.5 s are the wait for further rejoin answers, which a minimal quorum never gets. The slow restarts were not
analysed, so it is open whether the machine's load, the seed or the commit made the second run's tail longer.
