# Answers that a client must not take on trust

## Problem

A review found that the decimals of a currency added after genesis reached the CLI and the import from
`ListCurrencies`, unverified. A validator that answered 4 for 2 made a firm sign 100 times the amount. The receipt was
genuine, and was printed with the same wrong decimals.

## Options

| Option | Verdict |
|---|---|
| A receipt of the governance operation | Its block is pruned, so validators would keep one more kind of proof for ever, also across snapshots. |
| A proof against the state hash | The registry is hashed as a whole, so a client would download all firms, keys and evidence and depend on the ledger's encoding. It does not work offline. |
| The decimals inside each signed operation | The client would still sign what a validator told it, and an ID would be consumed by the rejection. It changes the most frequent format. |
| Equal answers from over a third of stake | 41 endpoints in each profile. |
| The currency table in the epoch | Chosen. Epochs are already certified, never pruned, and carried by snapshots and receipt files. |

It costs 5 bytes per currency and epoch, and an epoch per added currency. A currency exists from the block that announces
its epoch, `pipeline_depth` heights before that epoch starts, so `FetchLatestEpoch` follows `next_epoch_hash`. Currencies
are never changed or removed, so an old epoch can only lack one.

## The other answers

| Answer | Effect of a lie | Change |
|---|---|---|
| Opening balances of `index --start-now` | Every later statement had wrong balances. | Replaced by `index --snapshot FILE`, which is verified from genesis. |
| A refusal of a submitted batch | The CLI exited with 1, "nothing executed". The validator could still forward the batch, and a retry under a new ID paid twice. | Status 3, with the lookup key. |
| An old but genuine latest block | The CLI took the chain to be too young to have forgotten an ID, and let `--id` pass without `--created-at`. | It uses the later of that time and its own clock. |
| The firm named with evidence | Genuine evidence was attributed to another firm. | The firm comes from the verified epochs. |
| The import's account check | A file is refused, or the ledger rejects the payment. Nothing signed depends on it. | None. |
| `account show` and `account list` | A wrong balance is printed. Nothing is signed or stored from it. | None: a proof needs a Merkle tree over account names. A statement gives a verified balance. |
| `repeat` in the import's results | An old latest block makes an earlier payment look like this import's. Outcome and position are verified. | None: no proof shows that a block is the latest. |

## A payee whose firm was removed

The import's account check passes, since the account still exists. The ledger rejects every credit to it, so no money is
stranded, and the result is a verified `rejected`. A check in advance could not replace that rule: the removal may
commit between the check and the payment.
