# A flood of handshakes from a member's own address

Known from [inbound limits](../../decisions/consensus/inbound-limits.md), where a model left it unsolved.

## How it showed

A client without a key sent the API of a real validator about 8,000 ClientHellos a second, from the address of a member, as behind a shared load
balancer. Of 200 attempts of that member, with a round trip of 250 ms, 3 connected.

## Cause

Waiting and started handshakes of one address were one group, whose oldest connection made room for each new one. At 8,000 a second a started handshake
lasted 130 ms. The connection that waited for the rate limiter was also the oldest, so most turns were spent on closed connections.

## Fix

A handshake moves to a group of its own as soon as it has the turn. That group grows only at the rate of handshakes, 1,000 a second, and counts half, so a
handshake lasts about half a second under any flood from its address. In the same test 134 of 200 attempts connected, under 7,300 a second.

A larger weight was rejected: with many addresses, started handshakes would fill the pool, and a new member's connection would evict itself.

## What remains

Before its handshake a member cannot be told from others at the same address. An attempt so gets the turn with the same chance as theirs, and clients
and peers repeat it. Established connections are not affected.
`TestKnownIssueFloodFromAMembersAddressEvictsItsWaitingHandshake` shows the eviction.

## A ticket before the handshake

Commit ff8e865c built the gate's part: it reads a connection's first bytes, and gives one with a ticket its own group and queue. On loopback such a connection passed
twice the pool's capacity of waiting ones. It was removed, because no ticket is both cheap to check and available to every client:

| Ticket in the ClientHello | Result |
|---|---|
| A signature by the member's key | A check takes 60 µs, against about 200 µs for the handshake. Forged tickets would saturate the same processor time at about 3,300 a second, below the flood above |
| A MAC that the validator has issued | A check takes 1 µs. But only a client that has connected before has one, which excludes each command, and both SDKs would have to store it |
| A MAC under a key agreed from both parties' long-term keys | Tokens and remote signers only sign |
| A value derived from the genesis | It is sent in the clear, and every holder of the genesis can compute it |

## Test

`TestWaitingHandshakesDoNotEvictAStartedOneFromTheSameAddress` in `internal/node/connlimit`.
