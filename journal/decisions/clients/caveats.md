# Warnings in the docs

## Problem

A warning that describes a wrong result, a loss or a leak under default settings is a fault with a note on it. I reread every
warning, caveat and safety option of the README, the docs and the TypeScript README of release 0.1.0, and again after the
changes for protocols 2 and 3.

## Cause removed

| The docs said | Now |
|---|---|
| Every member sees all memos | Memos and details are encrypted by default, in both clients |
| Balances are one validator's unverified word | They are proven, under protocol 2 |
| Pass `--min-height` to keep reads from going backwards | A read first confirms the height with two validators and the block's age |
| List other firms' validators as endpoints | Clients fall back on published addresses |
| Delete `data/signing/` before a restored machine starts | The round fence, under protocol 2 |
| If there is no other way, delete all of `data/` | The runbooks move or rename it |
| A new date after the retention period is a new payment | The import compares a payment with earlier ones |
| An import on another machine misses a changed copy of an old payment | Each import catches up the index, and refuses what it cannot compare |
| A machine whose index has missed pruned blocks knows only its own journal | It refuses new payments, and calls no failure final |
| A rejection of an `--atomic` file consumes none of its IDs | It is final for each payment |
| `--public-memo` drops the other details | Refused for a file with parties, except under protocol 1, where a note says so |
| TypeScript: `refused` is returned, but is not final | It fails over, and then throws a `PendingError` |
| Exit status 2 is final; choose `--id` yourself to survive a crash | Final is 4, and generated values are printed first ([exit-status](exit-status.md)) |
| `cancel` gives a definite answer, with the original's time | It did not for a future time. Protocol 2 dates it now; under protocol 1 the command requires the time. |
| A hold's `settled` means reserved; look in the history for its end | `status` and both SDKs give the hold's state ([client-answers](client-answers.md)) |
| An expiry has no line in `watch` | It has one |
| Publish an encryption key if the payment key is in an HSM, or there are several | `init` always generates and publishes one |
| A `cancel` or `--id` with a later time can meet a forgotten ID | The command line searches the firm's index, or refuses |
| To withdraw from a group, cancel your leg and not the group | `prepared withdraw`; under protocol 3 either ID works |
| Other members see the length of the details | In steps of 64 bytes, under protocol 3 ([padded-details](padded-details.md)) |
| Public memos drop the other details | The SDKs refuse them |
| Clients of 0.1.0 keep working after an activation | They did not. The changelog makes their upgrade a step before it. |

## Decided by people, and now shown at that moment

| The docs said | Now |
|---|---|
| `remove_firm` freezes money, which a later firm of that name owns | `propose` and `sign` warn, at the removal and at the admission; `check` and `submit` list the balances. It is not refused, since a hostile firm could then block its removal. |
| A valid change can halt the chain | `governance check` names the validators that must run |
| Give each system that signs the firm's encryption key | A client without it refuses a memo or details |
| Keep the old key when the encryption key changes | `propose`, `sign` and `check` warn, also for `set_payment_keys` |

## Remaining

| Caveat | Why it stays |
|---|---|
| The keys of a past epoch can deceive a verifier that has not seen that epoch end | Inherent in proof of stake. A verifier that has seen it end is safe. |
| A snapshot with memory, and any rollback under protocol 1, can sign twice | Needs state outside the machine, or the upgrade |
| `accept-signing-loss` can fork the chain | An explicit command, beyond the fault limit |
| A retry whose original's key is gone has an unknown outcome | Its details cannot be compared. Nothing moves. |
| A firm that does not run its index loses its history after the retention period | The index holds customer data and needs the firm's keys, so a validator cannot keep it. The deployment guide sets it up. |
| The TypeScript client's entries are complete only if one of two validators is honest | See [typescript-client](typescript-client.md) |
| Payments of one file may execute in another order | A payment waits for the earlier rows that fund it. Where funds are short, the rejected ones need not be the last; `--atomic` avoids that. |
| The same ID with a later creation time pays again after the retention period, through the API or an SDK | The ledger cannot remember every ID, and an SDK has no index: to it the creation time is part of the identity. The same holds for an SDK's cancel. |
| `status` and `receipt verify` exit with 0 for any genuine receipt | They answer "is it genuine"; scripts of 0.1.0 rely on it |
| A read may be 10 s old if only one validator is reachable | Nothing can contradict it. `--min-height` closes the gap for a script. |
| Two machines without a shared journal can pay one payment with and without its `UETR`, if both copies are in flight at once | The ledger knows one ID per operation, and the index has only committed blocks. See [payment-identity](payment-identity.md). |
| Under protocol 2, an expired or rejected hold reads `hold_ended`, an unknown outcome | Its ledger cannot prove that no accept exists |
| A bare `--after CURSOR` at the end of a block is not checked against a fork | It names no block. `--output` and `CURSOR@BLOCK_HASH` are. |
| `safe-to-stop` reserves nothing | Costs time, never an answer |
| A devnet's API is plaintext on loopback; the readable fields of a raw response prove nothing | Test networks only; both clients ignore those fields |
| IDs, account names and amounts are public to members | Every member holds the ledger |
| Installing a snapshot discards the validator's blocks | Peers and the firm's index keep them; an archive never does it |
