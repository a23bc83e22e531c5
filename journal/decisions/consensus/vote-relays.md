# Votes through site relays

## Problem

Sending every vote to every validator takes 28,560 messages per height. A lone message costs 100 to 150 µs at each end,
mostly in wake-ups, so ten heights a second would need more than the 32 cores of a shared machine, and a third of a core
on separate ones.

## Options

| Option | Vote and proposal messages per height | Result |
|---|---|---|
| Direct, `consensus.vote_routing = "direct"` | 28,035 | p50 498 ms on 120 separate machines (one run) |
| Two relays per site, each passing on a whole quorum | about 1,500 | p50 459 ms on the same machines |
| Relays that pass on each bundle as it arrives | about 3,700, by arithmetic | Not built |

Direct votes save two hops inside a site and were still slower: each validator verifies signatures one at a time, and
no vote takes the faster route through a third site. They stay as a switch for small networks, and as the fallback when
a height stalls. [separate-machines.md](separate-machines.md) has the runs.

A relay holds votes until it has a quorum, so a validator gets one message per step from each relay and checks 81
signatures in one batch.

## Details that mattered

- **Relays change with every height.** Stable relays would make it easy to tell who is absent, but one lost packet would
  then block every later vote on that connection. With rotation each message finds an idle connection. With 1% loss and
  2% reordering on every link, p99 was 816 ms against about 690 ms without (one machine, one 30 s run).
- **The two copies take different routes.** With both on the shortest route, a crawling transit site (asia-south, between
  Europe and asia-east) would delay both until the probes noticed. The second copy goes direct unless that link is slow.
- **A quorum omits the farthest site,** so it cannot show who is absent. The relay adds a bitmap of every vote that it has
  seen. Heartbeats between all pairs were the alternative: 14,280 messages a second, and most of a 1 Mbit/s link.
- **A dead relay is noticed by its closed socket.** The sender then repeats what it gave that relay in the last 400 ms.

## Wrong guess

I assumed that unverified forwarding could cost only time. A review showed how much: a relay accepted a vote in any
validator's name as that validator's, so one faulty neighbour could displace a whole site's votes at every height. A
validator now hands in only its own vote, and each peer has a budget for relayed bytes and failed checks.

## Removal

The losing variant had no deployment that needed it, and each change to the relays had to carry it. Commit b0af144 is
the last release with it, and 9969c10 the last commit.
