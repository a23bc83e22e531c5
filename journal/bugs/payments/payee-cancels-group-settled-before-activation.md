# A payee's cancel denies a group that settled before protocol 4

Case: `payee-cancels-group-settled-before-activation`, found by an independent test of the core, by a model. It is open.

**How it showed.** A group settled under protocol 3. After the activation of protocol 4, a firm that it had only paid cancelled its ID, and got `cancelled`.
That is the answer of protocol 3, where [protocol 4](group-identity.md) says `conflict`. No money moves, and the payee's statement has the credit.

**Cause.** Protocol 3 writes no record for a payee.

**Why no exact fix exists.** Of a settled group the state keeps hashed IDs, digests, outcomes and positions. Nothing there names its payees, or marks the submitter's record as
that of a group. The block has both, but a validator that started from a snapshot lacks it, so no result may depend on it. Protocol 3's state is frozen.

**The attempt.** A cancel without a party's record looked its ID up in every member's scope, and said `conflict` if one had settled before the activation. That fixed the
case. Then 119 firms used the same 2,048 serial IDs for plain transfers, and another cancelled its own IDs in one batch:

| IDs of the cancels | Results | Time of the block | Without the attempt |
|---|---|---|---|
| Used by the others | 2,048 times `conflict`, naming a stranger's transfer | 1.9 to 2.1 s | 8 to 17 ms |
| Unused | `cancelled` | 76 to 92 ms | 9 to 12 ms |

The times are from one thread of a shared machine, with the index in the page cache. Ordinary cancels got a false `conflict`, and one batch, which always fits a block, could stall the chain. It was not kept.

| Variant | Why not |
|---|---|
| Recognize a group by the records of legs before its own | It adds a read to each of the 243,712 hits, and still blames groups among strangers |
| Only for cancels dated before the activation | The sender chooses that date, so the stall remains |
| Refuse such a cancel at the API, from the block | Any member could make another's pending payment uncancellable by paying it a cent under that ID |

The wrong answer ends one retention period after the activation, when a cancel with the group's time is too old.

**Test.** `TestKnownIssuePayeesCancelSaysCancelledForAGroupSettledBeforeProtocolV4` in `internal/ledger`.

Under protocol 5 a [withdraw](../../decisions/protocol-5/literal-withdraw.md) finds such a group, and a test of that has replaced this one.
