# Literal results in the Go client

**Problem.** A result of protocol 4 did not say enough, and the client guessed the rest. `settled` stood for a paid transfer and for an opened hold,
so each hold needed its state, or a height check that proved it new. A refusal named no batch, so the client read its block. A validator answered a retry
with the original's receipt, so only heights and clocks showed a repeat. A cancel might mean a group, so a future time took three cancels. Each guess had
a counterexample, and each fix added a case. Protocol 5 states these facts in batch version 2.

## Which version the client signs

| Option | Consequence |
|---|---|
| Version 2 only for an operation that needs it | The first step. No program saw a change, nothing could be deleted, and alternating forms cost a signature each. |
| By the protocol when a batch is signed | The checked-through time adds 9 bytes per operation after the batch's size is fixed, and a resent batch could change its version. Not built |
| **By the verified protocol when an operation is queued** | Chosen. One atomic load per operation. |

A client that knows only the genesis file of an upgraded chain signs its first transfers in version 1, which stays valid, and learns the epoch from their
receipts. A hold or cancel first reads the epoch, since protocol 5 refuses those in version 1. If the activation overtakes one in flight, the refusal's commit
tells the client, which queues it again. A refusal for the protocol is returned only after a read that began after the call.

## Holds from before protocol 5

Their blocks say `settled` forever, and protocol 4 goes on producing them.

| Option | Consequence |
|---|---|
| Return the recorded outcome | A retry of a rejected hold says `settled` again |
| Keep the state reads for version 1 | Keeps all of the inference |
| **Relabel by the operation's kind, with a flag that restores the encoding** | Chosen. No read, and one meaning under both protocols. |

Three results still need a read, none on a first submission that takes effect: a `settled` cancel whose original has no kind; a `conflict` of an operation with
details, which may be a retry under other encryption keys; and an answer that is rejected as `expired` or `hold_not_open`. The first two share
`FetchOriginal`, which checks the position and falls back on the block. A caller that sets keys and a checked-through time compares the originals itself.

## Repeats

The API no longer looks up originals, in either batch version. Repeat results were always a documented answer, so verifiers of version 1 handle them.
A wrong guess: that the mark would replace the commands' comparison of batch IDs. A batch that is signed again after a failover repeats its own operation, and a
faulty validator can still send the original's proof, since a leaf names no batch. So the comparison stays, and the nonce makes it exact. Under protocol 4 two
processes can sign equal bytes. The randomized key and the random deadline that made this rare are deleted, and such a run reports `repeat_unknown`.

## Checked-through times

| Sender | Time |
|---|---|
| With an `IDHistory`, which refuses every earlier use | The present |
| Without one | The genesis time, so the ledger refuses once it has forgotten anything |
| A command | The horizon that its search assumed. It lets a use after that horizon pass, because the ledger remembers it, so the present would be a false statement. |

An approval has no such time. `Approve` therefore reads the epoch if it has no history and no recent block.

## Absence

A lookup without a creation time gives `ErrPruned` for an unpaid use from before the horizon, since a later use may have paid. Doing so for every outcome
would hide an open hold that is older than the retention. A repeated `hold_not_open` was final if two validators denied the hold. Both may be faulty, so it
is now unknown. The cost falls on an answer to a hold that never opened: only its first receipt is final.

## A cancel with a group's ID

It now says `cancelled` for the signer's own unused ID, whatever has become of another firm's group. A search for such a group would need the firm's index, would
miss one that is not submitted yet, and is the ambiguity that the protocol removes. The command prints the cancel's scope, later also [a settled group with that ID](chosen-ids-and-keys.md#a-cancel-that-also-describes-a-group), and `prepared show` gives
other firms no ID to cancel. `prepared withdraw` sends one `withdraw` in place of a binary search and a scan of blocks.

## Generated IDs

They were UUIDs with a checksum, and statements showed them as the `UETR`. The ledger's form is no UUID, so they are now the `TxId`. The client still
recognizes the checksum, because stored operations and prepared files have it. A program that changed `CreatedAtMs` after a constructor now gets an error
before anything is sent. Replacing the ID in `Submit` was rejected: the caller has stored it.

## Measurements

Four validators on one machine with a load average near 90 on 32 cores. Each figure is the time for 2,000 operations of one client, in three alternating runs.

| Operations | Before, ms | After, ms |
|---|---|---|
| Transfers | 63, 62, 54 | 49, 54, 142 |
| Holds | 178, 119, 79 | 110, 81, 156 |
| Retries of holds | 525, 504, 485 | 48, 49, 52 |
| Cancels of settled transfers | 350, 345, 272 | 37, 37, 126 |

The first two rows differ by less than their noise. `bench --validators 4 --rate 4000 --duration 10s` gave all 39,871 rows a verified receipt in each of the
six runs, without a violation.

Deleted: `result_origin.go`, `start_height.go`, `released_holds.go`, the queue of holds, the dated cancel, `RandomizedKey`, the API's `findOriginal` with its time
budget, and the payee's block scan.
