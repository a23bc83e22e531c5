# Splitting the replica

## Problem

`replica.Replica` had 47 fields and 189 methods, 28 of its 30 files formed one call cycle, and the package had no test.
The simulator's checkers matched English log lines. Most of protocol 2 had to be written in that package.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a component reaches the outside | One `component.Environment` of sinks: outbox, router, events, background jobs, the earliest deadline | Returning a list of effects from each call. The order of sends and jobs decides the run digest, so every call site in the driver would have had to replay the lists in order, for no gain in testability: a fixture records the sinks just as well |
| How the pipeline asks for a signature | It returns `OwnMessage` values, and the driver carries them to the voter and back | An interface that the voter implements. That is the import that the design forbids, in disguise, and the voter would have called back for the machine's round |
| Who knows which batches a proposal lacks | `batches.Assembly`, which the pipeline opens and closes | Queries from the batches to the pipeline (`isProposed`, `isMissing`), which made a cycle with block selection |
| The rejoin state | An explicit phase | Four booleans and a height, of whose 32 combinations 7 could occur |
| Events | Plain structs in one package, with a type switch each for the log and the counters | An interface with `Log` and `Count` methods: two methods for each of 30 types, half of them empty |

## Keeping the behaviour

A first commit (58a9f12) reordered a few effects in the old code, so that the split itself could be exact:

- A changed fence is announced after the message that caused it, not in the middle of it.
- Every finished background job is followed by the work that waits for the disk, and not only a sync.
- An own vote that leaves after its height is decided is no longer counted there.
- A proposal that waits for its sync is remembered by its height, not looked up in the signing queues.
- A retransmission takes the lock from the state machine and not from the signing log.

Seeds 1 to 4,000 then gave the same digest, which covers every frame and its time, before and after the split (0af5d2e).
I expected to hunt differences for a while; there was none on the first run. Writing the list above first, by reading each
new function against the old one, is what found them.

Coded blocks and direct votes were removed before the digests were recorded, since that changes which seeds draw what.

## Afterwards

The limit of 50 methods was only a written rule, and within a day `Ledger` had 63, `Client` 61 and `Router` 69. Each lost a
type that owns part of its state (`stateFiles`, `answerChecker`, `Mesh` and `requestFilter`), and a test now enforces the limit.
The router's split left the traces of 25 seeds unchanged.

The driver has about 1,000 lines, not the few hundred that I aimed at. `replica.go` and `inputs.go`, which carry results
between components, have 500; the rest is construction, the status and the observer's mode.
