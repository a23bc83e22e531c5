# The disk budget omitted what members stored as changes

Case: `changes-bypass-disk-budget`, found by an independent test of the limits, by a model.

**How it showed.** Under a budget of 25 MB, 20 participants stored 68 MB of malformed changes in 4 s.

**Cause.** A batch of changes cost no volume, so that a member at its quota could vote and revoke a key.

**Fix (protocol 6).** Changes cost volume, and may overdraw it: by 512 KiB, and an own change by 4 MiB, which no batch of a thief of a
payment key reaches. The debt delays the member's payments. Protocol 5 has no state in which a policy could count these bytes.

| Option | Verdict |
|---|---|
| Count the `governance` buckets in the budget | 5 TB for 4,096 members, the whole default. An upgraded chain could exceed its budget, and then apply no change |
| Exempt own changes | They can have 128 KiB too |
| Without volume, charge bytes 32 times to `governance` | Still 160 GB outside the budget |

**Cost.** A member can exceed its volume by about 4 MiB, once. One that is over 512 KiB in debt lets another member submit a vote.

**Tests.** `TestChangesStayWithinTheVolumeAndAnOverdraftThatKeepsRoomForARevocation`, `TestLargestFormOfEachOperationStaysWithinItsCharge`.
