# Holds, returns, groups and key roles

**Problem.** A payee could not screen a payment, a return was an unrelated transfer and could be made twice, one leg of a
trade could settle alone, and any key could empty any account. The fix could add no byte and no time to a plain transfer.

## An expiry has no operation

A client verifies blocks, so an expiry that moved money would be an entry without a proof. The options were operations
that the proposer injects, a second results tree, or an expiry that books nothing. The last was chosen: held money stays
in the payer's balance, and only an accept moves it. Conservation then needs no new argument, and a stream proves an
expiry by reaching its time without an accept. A hold's own receipt still says `settled`, which the docs must explain.

## An answer embeds its original

An accept, reject or return carries the whole operation that it answers, and the ledger compares digests. That doubles the
bytes of a two-phase payment. In exchange, the ledger keeps no terms of settled payments, and every entry, with the
original's details, follows from one block alone.

Sums of returns and the marks of accepted holds are records of the ID log. In the state tree they would have been in
memory: at 4,000 accepts a second, 2.4 billion records in a retention period.

A wrong assumption: that a return record always outlives its original's record, being appended later. A payer can renew
its ID's record with conflicting operations, after which the payee could have returned the payment again. The period now
follows the original's creation time (`TestPayerCannotReopenAReturnedPaymentByRenewingItsID`).

## Legs have IDs

With only a group ID, a file that was imported all-or-nothing and then row by row would pay twice. Each leg consumes its
own ID, in its payer's scope. That also gave two things for free: a leg can be returned like a transfer, and a payer
withdraws its approval by cancelling its leg.

## One kind of approval

A second signature and another firm's consent are the same thing, a signature over the operation's digest. Approvals are
outside that digest, so a retry with other signers is the same operation, and receipts omit them since nothing proves
them. A missing approval is a rejection and not a refusal: a refusal has no final receipt, so the caller would be left
with an unknown outcome. It costs the ID.

Roles could have been an operation of an unrestricted key. Then one key would always remain that can do everything. As a
governance action they need the consensus key too, and every payment key can be restricted.

Limits are per operation. A daily sum would bound a stolen key's total, and needs state per key; it is not built.

## Cost to plain transfers

`BenchmarkTransfers -ids 200000`, in ns per transfer, as medians of alternating runs at a load average near 60:

| Comparison | Runs | Without | With |
|---|---|---|---|
| The new operations (66eaece against its parent) | 7 | 4,151 (3,406 to 4,504) | 4,035 (3,823 to 4,521) |
| 10,000 open holds, with a filter by owner (a later commit, with quotas) | 7 | 5,900 | 8,577 |
| 10,000 open holds, with an upper bound per account | 5 | 6,029 (5,628 to 7,117) | 6,588 (6,170 to 6,687) |
| Decoding a batch, with `Operation` grown from 120 to 168 bytes | 9 | 952 | 959 |

The filter by owner was the wrong guess. Once every firm has one hold open, it filters nothing, and each transfer read two
records. The upper bound need not follow branches or fall again, since it only decides whether the record is read.

## Hold and accept

`BenchmarkHoldAndAccept`, three runs: 2.02 times a transfer's median in each (840 / 416, 801 / 397 and 877 / 435 ms), and
1.5 to 1.6 times its p99. The payee takes the hold from its stream, so there is no read between the two commits.

## Checks

One model serves the ledger's tests and the simulator. In 400 seeds it saw 367 accepts and 177 rejects settle, 972 answers
to a hold that was not open, 1,353 to an expired one, 380 returns above the remainder, and 389 settled and 1,307 rejected
groups, without a violation. Seed 2 catches each of three mutations: a hold that ends twice, forgotten returns and a
partial group.
