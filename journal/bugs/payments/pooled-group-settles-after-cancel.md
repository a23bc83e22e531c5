# A group in the mempool settled after its payer's cancel

Case: `pooled-group-settles-after-cancel`, found by an independent test of the core, by a model.

**How it showed.** Under protocol 3, a group waited for its submitter's quota. Another payer of it then sent a transfer with the group's ID, which was
rejected, and cancelled that ID. The cancel said `rejected`, and the group settled.

**Cause.** Protocol 3 [cannot record](group-identity.md) the cancel of a used ID, so validators refuse a group whose ID an approver has used. They checked
that only when the batch entered the mempool.

**Fix.** A proposer repeats the check, against the committed blocks, the uncommitted ones and the batches that it has selected. Of the last, only the
approver's own operations and legs count. Another member's group can consume that ID only by settling, which makes no cancel deny a payment, and counting it would
let any member keep a group out with unapproved legs. A group whose submitter or approver has cancelled the ID is let through, since it gets a final result.

**The neighbour.** A group that was left out, or not yet submitted, settled as soon as protocol 4 started: there a used ID stops no group, and the cancel had left no
record. Protocol 4 now rejects a group as `withdrawn` if it was created up to 5 s after the activation, and a payer had used its ID before the activation.
These are the groups that protocol 3 refuses. Without the limit on the creation time, firms with serial IDs could not trade for another retention period.

**What remains.** An older or faulty proposer of protocol 3 can include the group, and a payee that has used the ID cannot stop it. The results of that protocol
are frozen, and refusing for payees would keep any firm from paying one with serial IDs. A group that is dated after the activation is not stopped by such a cancel
from before it; a cancel under protocol 4 stops it.

A model suspected that the payer's ID could be forgotten while the group is still valid. A cancel renews that record, so it outlasts every group that was created
up to 5 s after the cancel: `TestCancelUnderProtocolV3RenewsThePayersIDForTheLifetimeOfTheGroup`. By reading, a group that is dated later can outlast it, with or without the activation.

**Cost.** Under protocol 3 a proposer makes two lookups for each approval of a group. The other operations of a batch that is left out wait for its
resubmission, which is refused with the cause. After the activation such a group is `withdrawn` even if nobody cancelled it, and must be made again.

**Tests.** `TestProposerOfProtocolV3LeavesOutAPooledGroupOnceAnApproverUsesItsID`, `TestProposerOfProtocolV3IncludesAGroupThatCannotSettleAgain` and
`TestGroupThatProtocolV3LeftOutDoesNotSettleAfterTheActivation` in `internal/ledger`.
`TestKnownIssueGroupOfProtocolV3SettlesAfterTheCancelOfAUsedID` shows what remains.
