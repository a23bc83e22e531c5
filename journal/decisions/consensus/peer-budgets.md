# Budgets per peer

## Problem

Two reviews found work that one faulty member could cause without limit.

- **Bytes.** Relays passed on whatever they were given. In an 18-router test, one 8 MB message made the others receive
  143 MB. A 10 MiB outline would have been forwarded on the consensus connection, whose 4 MB queue then drops votes.
- **Signature checks.** One budget covered invalid groups of votes and batches. Single votes, proposals, evidence and
  validly signed votes for ever higher rounds were not limited.

That one budget was also a risk. Relays forward unverified content, so the receiver blamed an honest relay for a faulty
member's forgeries, and then ignored that relay's quorums and locks too. This was found by reading; the scenario that
floods through honest relays recovers with the old budget as well.

## Options

| Option | Result |
|---|---|
| One budget per peer, for everything | Lets a faulty member mute honest peers. Rejected. |
| Relays verify everything before forwarding | Exact blame, but a batch passes about 15 relays, each of which would check it singly. Votes for heights whose epoch is unknown cannot be checked at all. Rejected at first, and [added later](dropping-relays.md). |
| Budgets by who vouches for a message | Chosen |

*First-hand* messages are those that an honest sender has signed or verified: its own votes and proposals, quorums, locks
and evidence. One invalid signature there proves the sender faulty and mutes it for about 10 s. Everything else is charged
to other budgets, whose exhaustion costs latency only, because retransmission is first-hand.

A relay's copy of a proposal looks the same as the proposer's. It counts as first-hand only if the sender is the named
proposer, so a relay never forwards a proposal in its own name. Relays verify a proposal before they forward it; they did so
in the same turn anyway. For a minute after a peer's message was rejected, its batches too are verified before they are
forwarded, so a normal network pays nothing for that.

Checks caused by 10,000 messages from one peer in 2 s (`TestOnePeerCausesFewUselessSignatureChecks`):

| Message | Before | After |
|---|---|---|
| Invalid single votes, invalid proposals, valid votes for future rounds | 10,000 each | Under 1,000 |
| Invalid evidence | 20,000 | Under 1,000 |
| Forged votes of the receiver | 30,000 | Under 1,000 |
| Forged quorums | 1,143 | Under 1,000 |

## What remains

The data budget is 48 MiB/s per peer, because in a small network one honest relay may carry all 30 MB/s of 100,000
transfers/s. So a faulty member can still have that much multiplied inside a site, by replaying valid batches. It can also
spend honest relays' budgets for relayed votes, which moves heights onto the retransmission timer. Both slow the chain
and neither stops it. The rejections name the peer, and governance can remove it.
