# Tests of the API, the back office and the gateway run on a virtual clock

**Problem.** On a slow CI machine under the race detector, the importer's tests reached the timeout of 600 s, and 14
tests of the gateway failed, some with "the gateway has not read the latest block for 10s".

**Cause: the tests' block producers used all the CPU.** `taskset` on two cores with `-race -parallel 32` reproduces both.
Each parallel test had its own `apitest` network, which committed a block every 5 or 10 ms of real time and executed it
on four ledgers. Two cores cannot do that for 23 or 32 networks, so each step of a request queued behind goroutines
that were always runnable. Requests timed out and connected again, while the chains that they had to read kept growing.

The first guess was a deadlock or a busy loop in the product. Three observations exclude it:

- After five minutes the importer's tests were still advancing. A dump showed hundreds of runnable goroutines, mostly
  of new connections, and no cycle of locks.
- Every failure of the gateway in the reproduction was a wait for `/readyz`. A gateway that cannot follow the chain
  refuses payments, as designed.
- With only the block interval raised to 200 ms, both packages passed.

| Two cores, `-race -parallel 32` | Gateway | Importer |
|---|---|---|
| Real clock, a block every 5 or 10 ms | 23 tests fail, 43 s | Stopped after 308 s, far from its end, with up to 7 GB resident |
| Real clock, a block every 200 ms | Passes 3 of 3 runs, 8 s | Passes its one run, 191 s |
| Virtual clock | Passes 3 of 3 runs | Passes 3 of 3 runs |

**Options.** A longer interval or longer timeouts only move the speed at which the tests fail. Under `testing/synctest`
the clock advances only when every goroutine of the test is blocked, so no producer outruns its readers, and no timeout
expires because of the machine. `apitest.RunInVirtualTime` does that, and `apitest.Listen` and `apitest.DialContext`
then use connections in memory.

**Times**, on two cores of a machine that other jobs shared:

| Package | Before, one run | After, best and worst of three runs |
|---|---|---|
| `internal/node/api`, with its tests of timeouts | 91 s | 6.8 and 8.9 s |
| `internal/gateway` | 3.9 s | 1.5 and 5.0 s |
| `internal/backoffice/watch` | 4.5 s | 1.8 and 9.1 s |
| `internal/backoffice/importer` | 31 s | 35 and 57 s, beside a second package |
| All of these and the rest of `internal/backoffice` | | 45 and 131 s |

The machine's load average reached 250 during the later runs, and the worst spent 92 s in the tests of `btree`, which
sync a real disk. A fourth run, at a load of 84, took 40 s.
The importer is no cheaper than before: its 300 tests need about 27 s of CPU time, with a flat profile.
The gateway's fixture now builds its OpenAPI router once, not for each request. Seven tests of the API that waited for
real timeouts have joined the quick tier.

Each package passed at least 52 runs, and 3 under the race detector, at `nice -n 19` with `-parallel 32` on two cores
that it shared with the other packages or with other runs.

**What the conversion needed.**

| Obstacle | Solution |
|---|---|
| A wait for a mutex stops the clock, and HTTP/2 holds one while it writes. | The connections buffer 4 MiB, unlike `net.Pipe`. A test that blocked disk reads with a mutex uses a channel. |
| A commit takes no virtual time, and block times must increase, so the chain ran ahead of the clock. `TestPreparedFileOfAnEarlierReleaseWorksOrIsPreparedAgain` then got `history_not_checked`. It had also failed once on the real clock. | `CommitBlock` waits for the next millisecond. Deriving the tests' time from the last block instead broke a test of second boundaries. |
| A loop that polls without a sleep stops the clock. | `TestLookupsRunBesideAnUpdate` bounds its loop. |
| Unread bytes of a connection are on the heap, where a socket has them in the kernel. | One test of memory waits a second for refused connections to close. It still fails without the server's limit. |
| `t.Run` panics in a bubble. | The bubble is inside each subtest. `CheckSchema` logs a missing schema instead of skipping a subtest. |

**Limits.** CPU work takes no virtual time, so these tests say nothing about speed, and they use no kernel socket. The
tests with real processes cover both. Five of those, in `test/e2e/cli`, need an operation to reach a block within the ID
retention, which is now 10 s instead of 4 to 8 s.

**The Go SDK.** Its reads are hedged after 200 ms, so on a slow machine every test that counted requests or waited for a
timeout could fail. With six to twelve copies of `client.test -test.parallel 32` on two cores, 21 tests failed. On the virtual
clock the package needs 8 s of CPU time, and six such copies pass. Two tests count all requests again, where they had
been loosened to count per connection or per block. One test stays on the real clock: its signer hangs under the
submitter's mutex.
