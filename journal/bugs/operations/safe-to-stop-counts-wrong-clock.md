# Operators' checks answered from what they did not know

Cases: `safe-to-stop-counts-wrong-clock`, `safe-to-stop-before-admission-block`, `governance-check-on-stale-validator` and
`governance-check-passes-oversized-change`, found by independent tests of the operator's tools, by a model. That concurrent callers got the same yes was a documented limit.

| How it showed | Cause | Fix |
|---|---|---|
| With one of four clocks 120 s ahead, `safe-to-stop` said yes, and the chain then stalled | A nil vote counted as voting | A validator more than 32 s from the median clock does not count, in either direction, also for `spare_stake` and `governance check` |
| It said yes for a member whose data preceded its admission | Absence from the local epoch was taken for absence from the chain | Only an observer, or a firm that has committed its own removal, gets that yes |
| Two firms asked at once, and both stopped | Nothing was reserved | From its first safe verdict the command has the validator announce a reservation, which peers count as stopped for 30 s |
| `governance check` passed an applied change, and listed no frozen balance | The admin listener served the ledger of a validator that was not ready | `/governance` and its funded accounts answer 503 then |
| It passed a change that was too large to submit | Only the operation knew the payload limit | `propose`, `sign` and `check` apply it, signatures included |

Reservations have no order of precedence, since a height or a clock of a lagging validator could give it the lead over a caller that has
already stopped. Each caller waits at least a second after reserving, so of two at least one sees the other. That one withdraws and waits
for a random time. The probe's `is_stopping` flag would have needed no new message, but it also takes a validator out of the proposer
schedule and makes the chain commit empty blocks.

## Cost

- A message of peer protocol 3. Earlier releases neither send nor count it.
- After a yes that nobody acts on, other firms may get a no for 30 s.
- A candidate that is not admitted yet gets a no, with the way to check that.
- `governance show` and `check` need a node that is ready.

## Tests

`TestStopVerdictCountsNoValidatorWhoseClockRefusesProposals` in `internal/node/monitor`; `TestOnlyOneOfTwoConcurrentCallersMayStop`,
`TestChecksRefuseAMemberThatHasNotReachedItsAdmission` and `TestChangeAboveThePayloadLimitIsNeitherSignedNorPassed` in `internal/operator`.
