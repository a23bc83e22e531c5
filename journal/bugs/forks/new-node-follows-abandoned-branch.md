# A new node followed a branch that release 0.3.0 had abandoned

Found by a model's review of the known issues, and reproduced in the simulator.

**Cause.** That branch's certificates still verify, and only `resolved_forks` in `config.toml` excluded it. A node
without the entry installed a faulty peer's snapshot of it.

**Fix.** Every node already announces its resolutions before its height. A node that has no block of protocol 5 now
stores one that more than a third of the stake announces, and restarts, so that the checks of a start apply. If it has
already passed that height without the kept block, it exits and names the remedy.

| Option | Why it lost |
|---|---|
| Put the resolution into the genesis file | A new node with the original file is as exposed as one without the entry, and released clients refuse the key. |
| Believe any one peer | It could stop every node of a chain that never forked. |
| Download nothing until a quorum is connected | A node could not catch up in an outage, nor an observer ever. |

**Cost.** One restart of a new node on such a chain. A node that has joined one by a snapshot, without the entry, exits
until it has the entry or protocol 5.

**What remains.** Until a third of the stake is connected, the node can follow the abandoned branch. For an observer
that may be always, since it connects only to its site.

**Tests.** `TestNewNodeLearnsTheResolutionFromItsPeers`, `TestResolutionOfOnePeerIsNotLearned` and
`TestKnownIssueNewNodeFollowsAnAbandonedBranchUntilAThirdOfTheStakeConnects`.
