# Changes in the last heights before an activation

An independent test of the operator's tools, by a model, found `postponed-activation-starts-anyway` and `activation-counts-previous-stake`.

**How they showed.** A vote that postponed an activation settled a few heights before it, and the protocol started anyway. A change of stake in the block that
announced the protocol made it start with half of the stake declared.

**Cause.** An activation is final `pipeline_depth` heights before it starts. From then on the rules take the new version for the active one, so a postponement
matched "naming the active version cancels the schedule" and did nothing. The declarations were counted before that block's changes.

**Fix.** Proposers leave changes out of those heights, which changes no rule of an old protocol. Protocol 4 rejects a vote for the active version when nothing is scheduled.
At first, a postponement of protocol 2 or 3 that was held back still settled once that protocol had started. Now validators neither admit nor propose such a vote,
and `governance check` fails for it. A repeat of the applied activation still gets its result.

**What remains.** A faulty or older proposer can still include such a change, and protocols 2 and 3 then settle the late postponement without effect.
Their validity and results are frozen, and the receipt equals that of a vote that cancels a later version's schedule, so a client cannot tell either.
`TestKnownIssueLatePostponementOfProtocolV2OrV3SettlesWithoutEffect` shows it.

**Tests.** `TestChangesWaitForAnAnnouncedProtocolWhichRejectsALatePostponement` and `TestLatePostponementOfProtocolV2OrV3IsNeitherAdmittedNorProposed`.
