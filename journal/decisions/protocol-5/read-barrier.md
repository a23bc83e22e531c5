# The read barrier

## Problem

A validator judged its freshness from local state. After a pause of under 2 s, or in a stall, it served a balance from before a confirmed
payment. No local rule can work: the state is the same whether the peers are idle or their commit is in flight. A client that reached one
faulty validator accepted a state of up to 10 s before.

## Design

From protocol 5, a validator signs on request `tag ‖ incarnation_id ‖ root ‖ height`: its key has precommitted no block above that height. `root` is that of
a tree of nonces. Statements of at most H by a quorum of the epoch of H + 1 prove that block H + 1 had no certificate when a nonce was chosen,
since the two quorums would share an honest signer. The read is served once H is applied.

- **Precommits, not tips.** Three of four validators can have tips below a block that the fourth has committed with their precommits.
- **The rejoin fence is part of the height**, since a restored log may have lost precommits. A validator without a fence signs nothing.
- **With a remote signer**, a statement waits for a ballot call that began after the request. The signer signs statements for any accepted process,
  and a paused one does not know that its standby has precommitted further blocks.
- **Three stages** each pass on one root for all waiting nonces: the serving node, each site's hub, and each signer. Hubs verify nothing. After the
  quorum's round trip and 100 ms, the serving node asks the missing validators directly. An observer asks through one validator at a time.
- **Bounds:** 0.4 ms between rounds for each validator covered, 2 ms between signatures, 16 waiting requests per peer, 256 per member, 3,072 for all members, and 5 s per round.

## Cost

Simulated: 120 validators on the reference network, 4,000 transfers/s for 3 s, one seed, 307 sampled transfers. The simulator charges for
frames and signature checks, but not for signing a statement or hashing nonces.
`go test ./internal/testbed/sim -run ReadBarrierCost -v -sim.read-validators 120`

| Reads/s on each validator | Frames/s from each | Barrier p50 / p99, ms | One proof, bytes | Transfer p50 / p99, ms |
|---|---|---|---|---|
| 0 | 415 | | | 370 / 461 |
| 1 | 598 | 179 / 272 | 8,476 | 370 / 465 |
| 10 | 805 | 191 / 310 | 8,820 | 369 / 464 |
| 100 | 946 | 208 / 313 | 9,428 | 370 / 463 |

So the proof reaches the client, through `GetFreshnessProof`.

The same command on release 0.4.0:

| Reads/s on each validator | Frames/s from each | Barrier p50 / p99, ms | One proof, bytes | Transfer p50 / p99, ms |
|---|---|---|---|---|
| 0 | 415 | | | 371 / 468 |
| 1 | 595 | 179 / 282 | 8,516 | 369 / 469 |
| 10 | 804 | 192 / 309 | 8,788 | 370 / 470 |
| 100 | 945 | 208 / 313 | 9,396 | 371 / 472 |

## Options that lost, by reasoning only

| Option | Why not |
|---|---|
| Each node asks every peer | 4,760 frames/s in and out of each validator, at 10 barriers/s on each |
| Unsigned answers | They do not cover a faulty server |
| A barrier under protocol 4 | Release 0.3.0 signs no statement, so reads would fail during a rolling upgrade |
| A barrier under protocol 4 once a quorum of the peers is upgraded | Nothing signed tells a client that this is so, and a faulty or cut-off server would claim the opposite. A cut-off validator cannot tell either whether its peers have returned to 0.3.0. Members that have all upgraded can activate protocol 5. `TestKnownIssueReadUnderProtocolV4OmitsARecentBlock` |
| `--min-height` skips the barrier, as `min_height` does in the API | Payment commands share that flag, and their duplicate checks would become stale. `account show` and `account list` have `--max-staleness` instead. |

## What could not be deleted

The plan was to delete the second witness. It stays for denials, which have no proof, and for blocks of ended epochs. A verifier without a
height check in the last 10 minutes asks a second validator too, since retired keys that it still trusts could sign a proof. The rule of block
ages stays for protocols 1 to 4, in `client/freshness_v4.go`.

## What the first version got wrong

- The payment commands passed the barrier before they sent, so in a stall they said "nothing was sent" in place of `pending`. Reads for a
  submission now accept `MaxBlockAge` (`allowRecentState`, `confirmRecentHeight`). Duplicate checks keep the barrier.
- A validator refuses only after 5 s, so a client with a shorter timeout got a bare timeout. Both SDKs now report that as stale. Refusing at once
  after a failed round was the alternative; it would refuse reads for a round trip after each heal.
- Clients asked for a proof first, and fell back on "unimplemented". That wasted a call on each read under protocol 4, and release 0.3.0 answers an
  unknown call with a plain 404, which the TypeScript client does not parse. Now the verified epoch decides, and a server cannot choose the weaker check.
- All clients shared one queue limit. The API's limit on concurrent calls does not bound it, since a cancelled call's request stays queued, so one
  member could have the others' reads refused. Each now has its own limit.
- The first call that was added afterwards, `GetDeclaration`, skipped the barrier. The test now lists the service's methods by reflection, so a new
  call must be classified.
- On real processes the p99 of a read was 104 ms, which no simulation had asserted against. With one waiting nonce, the root is the nonce. So when the
  reader was its own hub, its own statement used up part of what the hub's bundle was allowed, the bundle was dropped, and the read waited for the retry. The
  allowance now names the scope too.

## On real processes

Four validators on loopback, on 32 cores that other jobs kept busy; the Go SDK's `GetAccount` for 3 to 4 s, once each. p50 / p99 in ms.

| Case | Protocol 4 | Protocol 5, first version | Protocol 5 | With remote signers |
|---|---|---|---|---|
| One reader | 1.3 / 2.0 | 2.2 / 104 | 3.6 / 7.1 | 4.1 / 7.5 |
| 100 readers of one client | 14 / 18 | 15 / 113 | 22 / 32 | 23 / 34 |
| 100 readers, with transfers | 14 / 20 | 15 / 216 | 20 / 33 | 39 / 79 |
| One reader, one validator paused | 1.6 / 4.4 | 13 / 14 | 13 / 17 | 17 / 36 |

A silent validator costs its hub's bundle delay of 10 ms. A Go client then ran one height check at a time, so a read that arrived during one waited for up to two
barriers. It now starts a further one after 50 ms, up to eight at once; that was not timed.
