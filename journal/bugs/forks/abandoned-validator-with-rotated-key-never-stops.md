# A validator that rotated its key on the abandoned branch reported no fork

An independent test of the fixes for forks, by a model, found `abandoned-validator-with-rotated-key-never-stops`.

**How it showed.** A validator rotated its key on one branch, and was down while the members kept the other. Afterwards it reported no fork, and `diagnose` said
that it reached 0 of its 4 peers. Nothing told its firm to reverse its entries.

**Cause.** The [comparison of epoch changes](fork-hidden-by-key-change.md) informed only the end that did not know the key. The other end received neither a
conflicting commit nor the resolution. Two neighbours had the same cause: a rejected change above the local tip showed nothing, and a validator that only the other
branch had removed sent no change at all.

**Fix.** A refused handshake between validators ends with a comparison (`transport/branch_comparison.go`).

- The refusing end sends its resolutions. The refused end has authenticated it, so they count toward adoption as a connected peer's do.
- It asks for the commit at the last height whose epoch both share. If that is valid and conflicts, it bisects, since the runbook needs the first differing
  height and no session will search for it. Both ends then get the highest and the lowest conflict. The highest may count where the lowest rests on retired keys.

| Alternative | Why not |
|---|---|
| Return the local commit at the height of the rejected change | That end may lack the height, and a removed validator sends no change. It also leaves the first differing height unknown. |
| Send a commit to every refused dialer | The dialer is not authenticated. It gets one only for a valid conflicting certificate, which only a member has. |
| Open a session for a key that only the other branch names | Retired keys could then admit anyone. |

**Cost.** Greeting 8 in peer protocol 3, and one more round trip in a refused handshake. During a fork, one more for each step of the bisection. Whoever knows the
chain ID learns a validator's resolutions and a height. Dialers can use up the two comparisons a second, which delays a search but not the resolutions.
Two validators of which neither knows the other's key still exchange nothing, since neither could weigh what the other says.

**Tests.** `TestValidatorThatRotatedItsKeyOnAnotherBranchReportsTheForkAndItsResolution` on real processes, `TestBothEndsOfARefusedHandshakeGetTheFirstDifferingBlock`,
`TestRefusedEndGetsNoCommitWithoutAValidConflictingOne` and `TestValidatorWithoutSessionsAdoptsTheResolutionOfMoreThanAThirdOfStake`. The second replaces
`TestKnownIssueRejectedChangeAboveTheTipShowsNoFork`, which passed the replica a commit that the transport now follows with a lower one.
