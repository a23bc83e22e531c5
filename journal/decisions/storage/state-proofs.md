# Proving balances, absence and listings

## Problem

A client took balances on a validator's word. The balance tree of protocol 1 is by slot, and names were only a hash
chain, so nothing tied a name to its slot or showed that a listing was whole. The block rate is to double, so a transfer
may not get dearer, and 10 million accounts may not stall the activation height.

## Options

Only the last was built; the others were compared by estimate.

| Option | Verdict |
|---|---|
| One tree by name that holds the balances | About 20 hashes per changed account instead of 7, and pointers on the hot path |
| A Merkle tree of names by slot | Proves presence, but neither absence nor completeness |
| Hash buckets of names | Proves absence, but not a range |
| A search tree with content-defined leaves | A member can grind names into one huge leaf |
| The balance tree as it is, plus a bit trie of names with up to 32 per leaf | Chosen |

The trie's shape follows from its keys, so a restart or a snapshot rebuilds it from the existing parts, and it changes
only when an account opens. It also replaced the sorted slots behind listings, which were copied whole after any opening.
Since protocol 1 keeps it for listings too, the migration is to start hashing its root. The verifier needs no split rule:
it checks that the revealed leaves are consecutive. The same code holds the records (members, holds, attributes).

The consensus thread's balance tree is ahead of the committed state. A second tree, updated at each commit, would have
charged every block for proofs that nobody may ask for. Instead a reader freezes the 128 pages of one group and hashes
those that changed since the last proof; each page caches its two hashes.

## Measurements

The machine ran other work at two to four times its cores, so these are upper bounds.

`BenchmarkTransfers`, µs per transfer, three runs side by side: 4.16, 3.67, 3.88 before; 4.25, 3.85, 4.44 with proofs and
permanent cancels (036c0f4). [sizing](sizing.md#proofs-and-listings) has the cost of a proof.

Rebuilding the trie took 11 s for 10 million names, more than the whole start. It therefore runs in the background, and a
state holds a function that returns its tree. Storing the order in the checkpoint would save the sort; not built.
