# Wrong answers of the clients

## Problem

Used as a payment firm would use them, the clients of release 0.2.0 gave answers that were true of one operation's bytes and
wrong about its payment. The ledger's arithmetic was right in every case.

## A leg that paid alone

`transfer --prepare` signed the transfer, so that a checker could also submit it. The same file served as a leg. After the
group had expired, a clerk limited to 10,000 submitted the leg's file with that signature: 250,000 EUR left, and no USD came.

| Option | Verdict |
|---|---|
| A flag that marks a file as a leg | Scripts written from the old docs would stay unsafe, and a mark does not remove the signature |
| A signed operation kind for legs | Changes signed bytes, and the payer's key could still sign the same transfer |
| Keep the preparer's signature aside until somebody approves | It is still in the file, valid for the transfer alone |
| **Preparing a transfer signs nothing** | Chosen. `prepared submit` refuses a transfer without an approval, and `group` one with an approval. Both documented flows are unchanged. |

The cost: a checker who submits needs the clerk's explicit approval too. Old files cannot show whether their first approval
was intended, so an approved transfer now has file version 2, and version 1 with a single approval counts as a possible leg.

## Approvals that consumed the ID

An approval by a read-only key was accepted offline, and the ledger then rejected the operation for good. Both SDKs now check
approvals against the members' proven keys, at most 5 s old. The command line also runs the ledger's own role check, and drops
approvals that cannot count, since they are outside the digest. It skips the check for a consumed ID, so a retry still gets its
receipt after a key is revoked. The SDKs do not: one lookup per operation would stall a large file, and their error says that
an earlier submission keeps its outcome.

## A private memo in an answer

An accept, reject or return embeds its original. A caller that passed its stored copy, with the plaintext memo, published it.
Refusing every plaintext original was my first idea, and is wrong: a payment with a public memo can be answered in no other
form. So a plaintext memo must be proven to be on the chain. The verifier remembers the digests of the public memos in the
receipts that it verifies, and otherwise the client looks the payment up by its ID. It never sends the digest, with which a
validator could test guesses. A flag in the `Operation` would have been simpler, but operations are compared with `==`.

## A repeated accept that read "expired"

Protocol 2 checks the expiry before the hold's record, so a repeated accept was `rejected (expired)` although the money had
moved. After that reason, clients read the payment's state. They return the rejection only if the hold provably never paid,
and otherwise an error with that state, from which the command line prints the first accept. I first returned that accept's
receipt from the SDKs too; the black-box audit showed that this breaks their promise of a receipt for exactly the submitted
operation. Under protocol 2 that makes every late answer to an expired hold unknown, since
nothing proves that no accept exists.

## Forgotten IDs

The ledger forgets an ID after the retention period, and takes it with a later time for a new one. Only the firm's index can
know better, so the command line searches it, and refuses if it has a gap. Generated IDs are UUIDs of version 7: their time shows
that they are younger than the period, so the retry after a crash needs no index. A hold could outlive its ID under protocol 2;
clients now refuse to open such a hold there.

## `watch` after a fork, and expiries

A cursor names a height, and after a fork the same height holds other entries, so every resubmitted credit appeared twice. Each
line now has its block's hash. Putting the hash into the cursor would check `--after` without a change of habit, but the docs
use cursors as operation IDs and in `ListEntries`. A file without hashes is checked by its last entry's ID and block time.

An expiry has no operation. Polling the ledger's list of expired holds would give lines in no fixed order with the entries, and
a second cursor. Instead `watch` follows the open holds itself and prints an expiry in the first block at or after its time,
with a cursor of its own. At a start it rebuilds that set from the ledger's open and expired lists. A test cuts the file after
every line and gets the same output.

## Paths for older validators

The Go SDK had a congestion window, a batch gap and silent sessions for validators of release 0.1.0. Deleting the window
failed one test, which showed that it had never applied to validators with a credit: after `OVERLOADED` a client resent its whole
credit at every pause, 1,500 batches in 10 s where the test allows 120. Now a full refusal allows one batch until a result.
