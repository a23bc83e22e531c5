# The Go client kept submitting over one slow link

Case `go-client-stays-on-slow-endpoint`, from an independent test of the clients, by a model. With 1 Mbit/s to the first of four endpoints and 1,000 transfers
a second, about 40,000 of 60,000 got `PendingError`.

**Cause.** The endpoint delivered a result every 100 ms, and the credit kept each sent batch young. Nothing looked at the age of the backlog.

**Fix.** Once an operation has waited for three quarters of `Timeout`, `checkBacklog` sends a ping behind the batches. A validator of a saturated chain answers at once.
If the ping takes over a second, and a standby has answered a later one, the endpoint is down for 30 s. That happens once until the backlog has drained. The rule only
adds a reason to leave, so no endpoint holds a call for longer than before.

**Failed attempts.** Both harmed a client whose own link is the slow one.

- Any healthy standby sufficed at first. In a deterministic test with one deep queue for all batches, each standby then looked silent and received a full credit:
  67 of 400 operations timed out that had taken 32 s. That test's pings bypassed the queue, which no real queue allows. They now wait in it, and the standby's must overtake the probe.
- With a threshold of a quarter of `Timeout`, 9,000 transfers on a shared 1 Mbit/s with short queues took 54 and 67 s instead of 46 s.

| Real processes, 1 Mbit/s | Before | After |
|---|---|---|
| To the first endpoint, 60,000 transfers | 40,799 pending | All settled, in 61 and 76 s |
| Shared by all endpoints, 15,000 transfers, queues of 20 and 50 packets | 77 and 77 s | 79 and 79 s |

**Cost.** On a shared slow link, a backlog that is near its timeout can upload its outstanding batches again. Fair queuing was not measured: the kernel had none.

**Still open.** Operations wait about 47 s before the client leaves, and again after each return. An endpoint that advertises a low credit, or delays results but
not pings, looks like a saturated chain and is kept. So is a second slow endpoint, until the first returns.

**Since then.** The [endpoint pool](../../decisions/clients/endpoint-pool.md) has replaced this, and has the tests.
