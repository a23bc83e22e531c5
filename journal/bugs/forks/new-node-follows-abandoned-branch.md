# A new node followed a branch that release 0.3.0 had abandoned

Found by a model's review of the known issues, and reproduced in the simulator. Its wrong answers are fixed, and the download is still open.

**Cause.** That branch's certificates still verify, and only `resolved_forks` in `config.toml` excludes it. A node
without the entry installs a faulty peer's snapshot of it.

**A fix that was reverted.** A node without a block of protocol 5 stored a resolution that more than a third of the stake
announced. Case `faulty-peer-plants-false-resolution`, found by an independent test of that fix, by a model, showed the
wrong guess: a new node knows only the stakes of the genesis file. A firm that once had a third, and now has a seventh,
planted a false resolution on a chain that had never forked, and an honest validator no longer started. That is worse
than the original fault, which needs a resolved fork and a missing entry. Nodes ignore announced resolutions again.

| Option | Why it lost |
|---|---|
| Count the stake of the latest proven epoch | The faulty peer may connect first and withhold the later epochs. |
| Drop a resolution that a block of protocol 5 contradicts | Until then the node rejects canonical blocks and records no fork. |
| Put the resolution into the genesis file | A new node with the original file is as exposed as one without the entry, and released clients refuse the key. |
| Download nothing until a quorum is connected | A node could not catch up in an outage, nor an observer ever. |

**What the node did next.** In the simulator, a node that had downloaded the abandoned blocks reported the fork on meeting an honest peer, and was never ready in 12 runs. One
that had installed a snapshot shared no height with those peers. In 4 of 6 runs their answers made it ready on the abandoned state, and it stayed so.

**Fix.** The node still adopts nothing. But a peer that announces a resolution no longer confirms a chain that lacks its kept block, or has a gap above it. The validator then
answers clients only if the other connected peers and it are a quorum. No threshold of old stakes is trusted, a faulty peer gains about what it would by disconnecting, votes are
not affected, and the rule ends with protocol 5. An observer needs a recent block anyway.

**What remains.** The download cannot be prevented. A node whose only source is faulty sees the same certificates as on a chain that never forked. If that source and the node hold over a third
of the stake, it may serve that branch's receipts until it meets another validator.

**Cost.** Operators must copy the entry to each new node. Before protocol 5, one without it on the kept branch answers no client until its backfill reaches the fork.

**Tests.** `TestNewNodeWithoutResolvedForksAnswersNoClientOnAnAbandonedBranch`, `TestNewNodeWithoutResolvedForksAnswersClientsOnTheKeptBranch`,
`TestNewNodeIgnoresTheResolutionsOfItsPeers` and `TestKnownIssueNewNodeWithoutResolvedForksFollowsAnAbandonedBranch`.
