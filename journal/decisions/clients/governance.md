# Authorizing governance changes

## Problem

Firms sign changes offline, over days, and anybody submits them. A change must apply at most once, on one chain, and no
change may leave a state from which an epoch cannot be built. The options below were compared by argument; only the
chosen ones were built.

## Replay protection

| Option | Verdict |
|---|---|
| The operation's ID | Not enough: it is scoped to the submitter, so another firm can submit the same signatures again. |
| A sequence number in the state | Small and strict, but a proposer must read the chain first, and of two votes in progress the first to finish voids every signature on the other. |
| The digests of applied changes, kept until they expire | Chosen. Signing needs only the genesis file. Expiry is limited to 30 days, which bounds the records. |

The price is that a signed change which was rejected, or never submitted, stays usable until it expires.

Epoch changes are never pruned, and a firm can create one alone by changing its address. The replay records double as
the rate limit: 16 per author, each kept for at least a day. Keeping them only until expiry would have let a firm avoid
the limit with expiries of one second.

## Which key may do what

| Option for a firm's own changes | Verdict |
|---|---|
| The consensus key | It sits on a machine with an open port. A thief could install a payment key and take the money. |
| A payment key | A thief could also take the firm's vote and lock the firm out. |
| A third, administrative key | One more key for 120 firms to keep, and a change to the genesis format. |
| Both existing kinds | Chosen. After one theft the firm still holds both and repairs it alone. After a loss it needs a vote. |

Votes use consensus keys, since two thirds of them can already certify any state. Approvals and proofs of possession
are one list of signatures over one digest, so there is one `sign` command.

## Validity and cost

Actions are applied to a copy, which must then pass the validation of a genesis file. No action has its own rules for
repeated keys, an empty set or overflow, so the two cannot drift apart.

Required signers are checked by key before any signature is verified, and verification stops at the first group of 16
with an invalid one. The costliest rejection that one firm can cause alone, an invalid action with valid signatures,
takes 126 µs at 120 firms (`BenchmarkRejectInvalidAction`). A 2 MB block holds about 5,000 of those, or 0.6 s of
execution, on every validator. So the ledger refuses a signer's further changes in a block once 4 KiB of its payloads were
rejected there. That leaves about ten small changes, or one large one. The limit counts bytes, because one change can carry
over a thousand signatures. It is a refusal, not a rejection, so that a valid change behind invalid ones keeps its ID.

## Admitting the name of a removed member

Accounts, holds and consumed IDs belong to a name, so a firm or issuer that is admitted under a removed member's name gets them.
It gets none of its keys, roles, quota settings or declarations. This is intended: it is the only way to release frozen money,
and the ledger cannot tell the same firm with new keys from another firm. But only the voters of the *removal* were told.

| Option | Verdict |
|---|---|
| Protocol 3 refuses such an admission | The money would be frozen permanently, and protocols 1 and 2 would stay as they are |
| An action that states the balances that it takes over | A new signed format, which protocols 1 and 2 also lack |
| Show the balances to the voters | Chosen. `propose` and `sign` work offline and state the rule. `check` reads the balances from the voter's own validator, and `submit` lists them too. |

The first version served them to every local user. The path now requires the export token, as `/snapshot` does, so `check` needs `--home`
and otherwise warns.

The same lists now appear for `remove_issuer` and `set_issuer`, which freeze and hand over accounts in the same way.

## A new member's first heights

In 3 of 3 joins at 24 validators, the admitted firm was chosen as proposer and relay while it still caught up, which failed a
round. Exclusions come from headers of the same epoch, so the first heights have none. Prevoting nil at once for a peer that
is not signing would only shorten the failed round, and would also hit validators during a whole-network start. Instead the
schedule skips a firm for its first 2W + 2 heights, by which time headers report it if it still lags.

## A stall with a third of the signing logs lost

Validators with lost logs neither sign nor answer rejoin requests, so no fence can be found. The first plan was to
replace the lost log with a clean one. That fails: peers still hold the key's votes at the stalled height, and showing
one marks the log lost again. The first version of the runbook's test passed anyway, because it killed the validators
between heights. It now stalls the chain first and wipes a validator whose prevote a peer holds. The command writes a
waiver for the heights in flight.

Only the validators that take the waiver can contradict themselves; the others with lost logs stay silent. With the
least stake that restores a quorum, the first promise therefore holds unless about two thirds of the logs are lost.
