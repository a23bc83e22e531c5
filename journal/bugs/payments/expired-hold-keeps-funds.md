# A hold was `hold_expired` while its amount was still reserved

Case: `expired-hold-keeps-funds`, found by an independent test of the limits, by a model.

**How it showed.** Another member's 100,000 holds expired just before a firm's own. The firm saw `hold_expired`, paid again, and got the
final rejection `insufficient_funds`.

**Cause.** A block releases 2,048 holds, oldest first, and the funds check counted the others.

**Fix (protocol 6).** If an account's held amount stands in a payment's way, its expired holds leave that amount at once. The record
`hold-freed/ACCOUNT` has their sum, from which their later release takes first, so it deletes itself.

| Option | Verdict |
|---|---|
| Release the payer's holds before its check | Up to 100,000 in one block, at 30 µs each. The lists of expiries would also lose their order |
| Subtract them only in the check | The held amount could exceed the balance, in proofs too |
| Refuse the payment until the release | One member would still stop another's money for minutes |
| An index of holds by account | One more record for every hold, and a migration |

**Cost.** A block in which a payment lacks funds scans the unreleased holds once: 19 to 35 ms for 100,000, beside 41 to 57 ms for the
block's releases. That grows with the backlog. Until a payment needs them or a block releases them, expired holds still show in `held`,
and until the release they count toward `hold_limit`.

Commit be3ef4be freed every expired hold in its first block, and 3d7ed99d removed that. With 130,000 holds on distinct accounts, which one payer may have, that block took
1,201 to 1,409 ms in place of 112 to 142 (three runs each, on a busy machine). A cursor would halve its two records for each account, but each further payer adds as much.
A bound on the accounts leaves the fault for large firms. So `held` can exceed the reserved amount for some blocks, and no payment depends on it.
A client that subtracts them needs the list of open holds and `hold-freed/` at the height of each balance, and 0.4.0's would not.

**Tests.** `TestExpiredHoldReservesNothingWhileOthersAwaitTheirRelease`. The model's runs now also release one hold a block.
