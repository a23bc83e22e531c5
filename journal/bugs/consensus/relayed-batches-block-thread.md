# Work of one peer that was not charged to it

Cases: `relayed-batches-block-thread`, `fetch-waiters-block-thread` and `part-requests-exhaust-cpu`. Found by an independent test of faulty members, by a
model. The same test read the last two rows below from the code; they were shown by tests of the components, not on real processes.

A peer is limited to a quarter of the consensus thread by the measured time of its frames. Each of these escaped that measurement.

| How it showed | Cause | Fix |
|---|---|---|
| One 10 MiB message of 60,000 batches blocked the thread for 5 s, again and again | Budget and quota were tested for all batches before any was admitted. A frame is charged at most 250 ms | They are tested again after each 48 checks. A frame's batches beyond 4,096 or 2 MiB are dropped. A peer whose batches are decoded in vain off the thread, beyond 2 MiB/s, has them decoded on the thread, at its own cost |
| A proposal of 65,536 batches that do not exist, with a fetch for all, took a whole core | Each turn scanned every waiter's indexes, outside any frame | An assembly logs its arrivals, and a turn reads only the new ones. A list that is too long for `max_block_bytes` is not fetched |
| 108 KB/s of requests for one byte of a snapshot's part took both cores | Each request encoded up to 1 MiB, in a goroutine of its own, and was charged 13 KiB | It is charged a quarter of the encoded part, before the work. A peer has at most three answers in progress, and one part is encoded at a time |
| A relay sent its site the same quorum again and again | Unsigned votes for other rounds evicted the aggregation, and with it the record of the delivery | That record outlasts the eviction |
| An honest block waited for five fetches, up to 15 s | The proposer of round 1 named it first, with false short IDs | A list from a later round is kept only if it resolves at once |

## Options that lost

- Charging a peer for valid batches that the pool then refuses. A signer at its quota could so have made validators ignore honest relays.
- Charging a frame its whole time. A pause of the process would mute an honest peer, so the cap stays, and a frame's work is bounded instead.
- Charging the whole encoded part, or half. An honest peer paces its requests at 24 MiB/s by their length, against a budget of 32 MiB/s, and would have
  lost requests for parts just above one chunk.

## Cost

A validator that has neither the block of a repeated proposal nor all its batches takes one more round trip, for the manifest. In the three scripts the honest
validators now use 12, 16 and 27% of a core, and the longest transfer takes 0.08 s.

## Tests

`internal/validator/batches/receiver_test.go`, `internal/validator/pipeline/fetch_test.go`, `internal/validator/sync/catchup/server_test.go`, and
`TestEvictedAggregationDoesNotDeliverItsQuorumAgain` in `internal/validator/relay`.
