# Accounts, the state hash and speculative execution

## Problem

Each block needs a hash of up to 10 million accounts, on top of up to three uncommitted ancestors, in about
3 µs per transfer. Readers need the committed state, and checkpoints a frozen one, without stopping commits.

## Options for the hash

These were compared by estimate; only the last was built.

| Option | Verdict |
|---|---|
| A hash chain of each block's changes | Cheapest, but a snapshot cannot be checked against it |
| An additive lattice hash | Independent of size, but about 2.5 µs per transfer, and a snapshot is verifiable only as a whole |
| A persistent Merkle tree keyed by name | Gives branches and snapshots for free, but about 1 KB of garbage per transfer, and tens of millions of pointers |
| A flat Merkle tree over slots in order of opening | No pointers, and each group of 65,536 accounts is verifiable alone. Chosen |

The price is that slots are never reused, so closed accounts count toward the limit.

Speculation changes the tree in place and records the old and new balance. Only a failed round has to undo
anything. Committed balances are a second array of copy-on-write pages.

## Measurements

`BenchmarkTransfers`, µs per transfer, two runs of each version at the same time.

| | 100,000 Zipf accounts | 10 million uniform accounts |
|---|---|---|
| First version | 3.5, 3.7 | 8.8, 9.3 |
| With passes that only read ahead | 2.9, 3.1 | 6.9, 7.0 |

Even 100,000 accounts do not stay in cache between blocks: finding a name was 19% of the time, in a chain of
three dependent misses. The read-ahead passes over names, tree nodes and filters were measured together,
not singly. The filter probe had been written without branches in the belief that its misses would overlap by
themselves, and it still showed as 8% of the profile. SHA-256 was the largest item, at 36%.

## Supply

Supply was first an int64, which made overflow of a credit impossible. Workloads may have opening balances
that sum above 2^63, so supply is now 128 bits wide and each credit is checked.

## Restart

With 1 million accounts, start to first vote took 3.4 to 3.6 s, of which loading the checkpoint was 0.5 s.
Most of the rest was parsing and validating a 94 MB genesis file whose accounts were then not used. A cache of
the chain ID and the other fields brought it to 1.1 to 1.5 s (four restarts each, run side by side).
