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

## Test

`TestWaitingHandshakesDoNotEvictAStartedOneFromTheSameAddress` in `internal/node/connlimit`.
