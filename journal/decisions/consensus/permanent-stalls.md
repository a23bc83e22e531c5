# Stalls beside the voting rules

Each schedule below has four firms. With one of them down, the other three are all needed, and on 2ddda01 they never
committed again. W is the number of heights in flight.

## An answer from an unsynced tip

A rejoin answer names its sender's tip, and counts once the requester has reached that height. The sender crashed before the
certificate was synced, and nobody could decide that height again without the requester, whose first answer stood.

| Option | Result |
|---|---|
| Answer with the synced height | Release 0.1.0 does not, and a restore takes back a synced height too. If the passed rounds still count from the tip, the fence is also too low (`BUG_ANSWER_NAMES_SYNCED_HEIGHT` in `spec/rejoin.pml`) |
| Forget the answer when its sender reconnects | Passes the script, but is an event and no timer |
| Always take the latest answer | A validator that catches up with a moving chain never reaches it |
| Repeat the request while the answer is above both the local tip and the height in the peer's frames; take only a lower answer | Chosen. In a healthy chain the frames confirm the height within one sync, so nothing is repeated |

One request admits one replacement, or a faulty peer could count down and cause 256 signature checks with each answer.

## A lock without its block

A standby imports locks from the remote signer, which keeps no blocks.

**A void lock.** The locked block's parent had lost, but only the block showed that, and peers refused to serve it. The signing
log now keeps the header, so the release needs no peer. The signer's link got a second protocol for it, which TLS negotiates.
For locks logged without a header, peers also serve the manifest of such a block. Heights of protocol 1 get no header: they have
no chained locks, and release 0.1.0 must be able to read the log until the activation.

**A valid lock.** I expected the validators that prevoted the block to hold it. A script with a lock that only its owner had seen
stalled in three of four variants: they dropped the block from memory three rounds later, read the block log's undecided blocks
only at a start, and after round 0 never saved it. A validator now keeps the first 16 blocks that it prevotes at a height,
syncs each before its prevote after round 0, and serves stored blocks that nothing has named since its start.

Releasing such a lock is no option: with one peer silent and one possibly faulty, the block may have a certificate. In round 0
the prevote still does not wait for the block's sync, which would put a second log on the path of every block. A stall
therefore remains if every other prevoter is down, was replaced too, or crashed within that sync. Starting the replaced machine
ends it. `spec/locked_block.pml` shows both limits.

**Stale reads.** Random seeds also found that a standby's old disk made a stall look like the chain's end, to the standby itself
and, with one lying responder, to a restarted peer. Below its signer's floor it now answers no client, and announces a fence
that peers do not count as caught up. Answering rejoin requests with the floor would have raced with its first frame.

## Retired keys

A firm should destroy a retired key, but the network must not depend on that.

**Fork evidence** was accepted if its signers held more than a third of the current stake. Honest precommits for a losing block
are public, so one of them, a retired key and a faulty firm stopped every validator.

| Rule for each certificate | Result |
|---|---|
| A quorum of its epoch without retired keys | Passes the script. After a growth from four firms to seven, two faulty founders and one honest precommit still pass |
| The signers of both certificates exceed a third | Proves nothing across rounds, since an honest validator may precommit both blocks |
| Each signer counts with the smaller of its shares then and now, and they exceed two thirds | Chosen. A faulty third of today adds at most a third, so more than a third of that epoch was honest and precommitted, and such a block never loses |

The cost is that real evidence from before a change of keys or stake may be refused. A validator still stops when it meets a
certified block that does not extend its tip.

**An own vote** that the log lacks was checked against every loaded key, so a retired key made its former holder stop signing.
My first fix took the key from the vote's epoch, which is a guess above the heights in flight. I thought that harmless; 2 of
1,200 random seeds started a validator behind its own rotation and marked its log restored. Such a vote now waits until its
epoch is known, one for each loaded key. A validator whose own heights in flight still name the retired key cannot tell.

## The other waits

| Wait for | Timer and repeat | Changed |
|---|---|---|
| Rejoin answers | Every 0.9 s, and on each connection | See above |
| Further answers before counting itself; a stall before serving reads | 1.5 s and 3.5 s, checked at each tick | |
| The remote signer | Calls time out after 2 s; a session is retried every 0.2 s, and ballots outlast it | |
| A proposal | Skips, then the propose timeout; asked for with each retransmission | |
| Votes, abstentions, a lock's quorum | Retransmission every 0.7 to 2.1 s, and requests to each peer in turn | |
| A block's manifest or batches | Fetches, backing off to 3 s | They went only to known voters, and now finally to every peer |
| A peer's tip, to find a fork | None: once per connection, and dropped if the peer's budget was spent | One peer every 3 s of a stall |
| Peers to accept fork evidence | Every 3 s | |

One case is left, from reading only. If a round fence disappears and returns within one round, a vote that waited for its block's
sync is dropped, and the machine does not ask for it again. That needs answers of more than a third of stake to be restored or false.

## The models

`spec/rejoin_progress.pml`, `locked_block.pml` and `snapshots.pml` check progress without temporal logic. Faults stop at an
arbitrary moment, every remaining rule is monotonic, and Spin's `timeout` marks the state in which none is enabled. The first
version of `rejoin_progress.pml` had 15 million states and took 161 s. Treating all answers that the requester has reached as
one value, and dropping the fourth validator's stored answer and the per-peer losses, left 172,518 states.

The models have no verification cache: one whose key is the whole input is a pure function, and a model would only restate that.
