package proposers_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/validator/component/componenttest"
	"github.com/wickerline/wickerline/internal/validator/consensus"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/proposers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const validatorCount, quorumCount = 12, 9

type emptyBlockLog struct{}

func (emptyBlockLog) GetRange() (base, height uint64) { return 0, 0 }

// fixture is the selector of validator 0, which is connected to all others.
type fixture struct {
	*componenttest.Fixture
	*proposers.Selector
	table *peers.Table
}

// newFixture puts the tip below the first height whose round 0 matches.
func newFixture(t *testing.T, matches func(consensus.Schedule) bool) (fixture, *proposers.Round) {
	f := fixture{Fixture: componenttest.New(t, 2, validatorCount/2)}
	for !matches(consensus.NewSchedule(f.View.Height+1, f.View.Epoch, nil)) {
		f.View.Height++
	}
	f.table = peers.NewTable(f.Env, emptyBlockLog{})
	f.table.Participation.UpdateEpoch(f.View)
	f.table.UpdateRelays(f.View, nil)
	for index := 1; index < validatorCount; index++ {
		f.table.AddPeer(f.View, ledgertest.GetFirmName(index)).FenceHeight = 0
	}
	f.Selector = proposers.NewSelector(f.Env, f.table, []chain.SigningKey{ledgertest.GetConsensusKey(f.Env.Name)})
	f.TakeSent()
	return f, f.FindRound(f.View, f.View.Height+1, 0)
}

func isSelfFirstSubstitute(schedule consensus.Schedule) bool { return schedule.GetCandidate(0, 1) == 0 }

func hasThreeOtherCandidates(schedule consensus.Schedule) bool {
	return schedule.GetCandidate(0, 0) != 0 && schedule.GetCandidate(0, 1) != 0 && schedule.GetCandidate(0, 2) != 0
}

func (f fixture) signSkip(rank int, signers ...int) *wire.Skip {
	skip := &wire.Skip{Height: f.View.Height + 1, Rank: rank}
	for _, signer := range signers {
		skip.Signers.Set(signer)
		key := ledgertest.GetConsensusKey(ledgertest.GetFirmName(signer))
		skip.Signatures = append(skip.Signatures, key.Sign(skip.BuildMessage(f.Env.ChainID)))
	}
	return skip
}

func (f fixture) receiveSkip(sender int, skip *wire.Skip) error {
	source := peers.Source{Peer: f.table.FindPeer(ledgertest.GetFirmName(sender)), IsFirstHand: true}
	return f.HandleSkip(f.View, source, skip)
}

// takeSkips returns the receivers of the skips for the height after the tip, and the skips.
func (f fixture) takeSkips() (receivers []string, skips []*wire.Skip) {
	for _, sent := range f.TakeSent() {
		if skip, isSkip := sent.Message.(*wire.Skip); isSkip && skip.Height == f.View.Height+1 {
			receivers, skips = append(receivers, sent.Peer), append(skips, skip)
		}
	}
	return receivers, skips
}

func TestEachRankUpToTheFirstRunningCandidateGetsARequest(t *testing.T) {
	f, round := newFixture(t, hasThreeOtherCandidates)
	f.Advance(f.View)
	require.Empty(t, f.TakeSent())

	f.table.RemovePeer(f.table.FindPeer(ledgertest.GetFirmName(round.GetCandidate(0))))
	f.table.FindPeer(ledgertest.GetFirmName(round.GetCandidate(1))).IsStopping = true
	f.View.Now += time.Second
	f.Advance(f.View)
	receivers, skips := f.takeSkips()
	require.Equal(t, []*wire.Skip{f.signSkip(1, 0), f.signSkip(2, 0)}, skips)
	require.Equal(t, ledgertest.GetFirmName(round.GetCandidate(2)), receivers[1])
	require.Equal(t, round.GetCandidate(2), round.GetExpected())
	require.Equal(t, round.GetCandidate(0), round.GetEntitled(), "one request entitles nobody")
}

func TestSubstituteNeedsValidRequestsFromAQuorumAndTellsTheSkippedProposer(t *testing.T) {
	f, round := newFixture(t, isSelfFirstSubstitute)
	forged := f.signSkip(1, 1)
	forged.Signatures[0][0]++
	require.NoError(t, f.receiveSkip(1, forged))
	require.NoError(t, f.receiveSkip(2, f.signSkip(1, 11)), "a request counts only from its signer")
	for signer := 2; signer <= quorumCount; signer++ {
		require.NoError(t, f.receiveSkip(signer, f.signSkip(1, signer)))
		require.NoError(t, f.receiveSkip(signer, f.signSkip(1, signer)))
	}
	require.Nil(t, round.GetCertificate())
	faulty := componenttest.ListEvents[event.PeerFaulty](f.Fixture)
	require.Equal(t, []event.PeerFaulty{{Peer: ledgertest.GetFirmName(1)}}, faulty)

	require.NoError(t, f.receiveSkip(quorumCount+1, f.signSkip(1, quorumCount+1)))
	require.Zero(t, round.GetEntitled())
	require.NoError(t, proposers.VerifyCertificate(f.Env, f.View.Epoch, round.GetCertificate()))
	receivers, _ := f.takeSkips()
	require.Equal(t, []string{ledgertest.GetFirmName(round.GetCandidate(0))}, receivers)
}

func TestCertificateIsValidOnlyWithAQuorumForItsOwnHeightRoundAndRank(t *testing.T) {
	f, round := newFixture(t, hasThreeOtherCandidates)
	quorum := []int{1, 2, 3, 4, 5, 6, 7, 8, 9}
	for name, change := range map[string]func(*wire.Skip){
		"height":     func(skip *wire.Skip) { skip.Height++ },
		"round":      func(skip *wire.Skip) { skip.Round++ },
		"rank":       func(skip *wire.Skip) { skip.Rank++ },
		"epoch":      func(skip *wire.Skip) { skip.EpochNumber++ },
		"two thirds": func(skip *wire.Skip) { *skip = *f.signSkip(1, quorum[1:]...) },
		"non-member": func(skip *wire.Skip) { *skip = *f.signSkip(1, append(quorum, validatorCount)...) },
	} {
		skip := f.signSkip(1, quorum...)
		change(skip)
		require.Error(t, proposers.VerifyCertificate(f.Env, f.View.Epoch, skip), name)
	}
	require.Error(t, f.receiveSkip(1, f.signSkip(consensus.MaxRank+1, 1)))
	require.NoError(t, f.receiveSkip(round.GetCandidate(1), f.signSkip(1, quorum...)))
	require.Equal(t, round.GetCandidate(1), round.GetEntitled())
	require.Nil(t, f.FindRound(f.View, f.View.Height+1, consensus.FilteredRoundCount))
}

func TestPenaltyNeedsRepeatedLatenessGrowsAndExpires(t *testing.T) {
	f, round := newFixture(t, hasThreeOtherCandidates)
	proposer := round.GetCandidate(0)
	recordOutcomes := func(outcomes ...proposers.Outcome) {
		for _, outcome := range outcomes {
			f.Penalties.RecordOutcome(f.View, ledgertest.GetFirmName(proposer), outcome)
		}
		f.RequestSkips(f.View, round)
	}
	recordOutcomes(proposers.OutcomeMissed, proposers.OutcomeTimely, proposers.OutcomeTimely, proposers.OutcomeMissed)
	require.Equal(t, proposer, round.GetExpected())
	recordOutcomes(proposers.OutcomeMissed)
	require.True(t, f.IsPenalized(round, proposer))

	f.View.TimeMs += (2 * time.Minute).Milliseconds()
	f.View.Height++
	f.Advance(f.View)
	require.False(t, f.IsPenalized(round, proposer))
	recordOutcomes(proposers.OutcomeMissed)
	penalties := componenttest.ListEvents[event.ProposerPenalized](f.Fixture)
	require.Equal(t, 2*time.Minute, penalties[0].Duration)
	require.Equal(t, 8*time.Minute, penalties[1].Duration)
}

func TestUnprovenFaultsPenalizeAtMostAFifthOfStake(t *testing.T) {
	f, _ := newFixture(t, hasThreeOtherCandidates)
	for index := 1; index < validatorCount-1; index++ {
		f.Penalties.RecordOutcome(f.View, ledgertest.GetFirmName(index), proposers.OutcomeFailed)
	}
	f.Penalties.RecordOutcome(f.View, ledgertest.GetFirmName(validatorCount-1), proposers.OutcomeFaulty)
	var skipped []int
	for range 60 {
		f.View.Height++
		f.table.Participation.SkipHeight(f.View)
		round := f.FindRound(f.View, f.View.Height+1, 0)
		if f.RequestSkips(f.View, round); f.IsPenalized(round, round.GetCandidate(0)) {
			skipped = append(skipped, round.GetCandidate(0))
		}
	}
	slices.Sort(skipped)
	require.Equal(t, []int{1, 2, validatorCount - 1}, slices.Compact(skipped))
}

func hasDistinctOtherCandidates(schedule consensus.Schedule) bool {
	return hasThreeOtherCandidates(schedule) && schedule.GetCandidate(0, 0) != schedule.GetCandidate(0, 1)
}

func findFirstRoundsOfRun(t *testing.T) (f fixture, first, second *proposers.Round) {
	f, _ = newFixture(t, hasDistinctOtherCandidates)
	for f.View.Height++; (f.View.Height+1)%consensus.RunLength != 0 ||
		!hasDistinctOtherCandidates(consensus.NewSchedule(f.View.Height+1, f.View.Epoch, nil)); {
		f.View.Height++
	}
	f.table.Participation.RecordVoters(f.View, f.View.Height, chain.Bitmap{0xff, 0x0f})
	return f, f.FindRound(f.View, f.View.Height+1, 0), f.FindRound(f.View, f.View.Height+2, 0)
}

func TestOverdueProposerIsSkippedForTheRestOfItsRunOnly(t *testing.T) {
	f, first, second := findFirstRoundsOfRun(t)
	f.SkipOverdue(f.View, first)
	require.Equal(t, first.GetCandidate(1), second.GetExpected())
	require.False(t, f.IsPenalized(second, second.GetCandidate(0)), "without a certificate its block gets a prevote")
	next := f.FindRound(f.View, consensus.GetRunEnd(f.View.Height+1)+1, 0)
	require.Equal(t, next.GetCandidate(0), next.GetExpected())
}

func TestSubstituteAwaitsASuspectedCandidateOnlyOverAHealthyLink(t *testing.T) {
	const siteSize, rank = validatorCount / 2, 2 // The candidates of the lower ranks are in the other site.
	for _, isLinkLate := range []bool{false, true} {
		f, round := newFixture(t, func(schedule consensus.Schedule) bool { return schedule.GetCandidate(0, rank) == 0 })
		f.table.UpdateRelays(f.View, nil)
		reporter, hint := siteSize, new(wire.Suspicion)
		if isLinkLate {
			reporter = 1
			hint.Sites.Set(1)
		} else {
			hint.Validators.Set(round.GetCandidate(0))
			hint.Validators.Set(round.GetCandidate(1))
		}
		f.table.HandleSuspicion(f.View, f.table.FindPeer(ledgertest.GetFirmName(reporter)), hint)
		f.RequestSkips(f.View, round)
		for signer := 1; signer < quorumCount; signer++ {
			require.NoError(t, f.receiveSkip(signer, f.signSkip(rank, signer)))
		}
		require.Zero(t, round.GetEntitled())
		require.Equal(t, !isLinkLate, f.IsAwaitingSuspected(f.View, round), "isLinkLate is %t", isLinkLate)
		f.View.Now += f.table.GetLongestRoundTrip() / 2
		require.False(t, f.IsAwaitingSuspected(f.View, round), "the others skip a substitute that waits longer")
	}
}

// listSkippedProposers returns the scheduled proposers that are skipped in heights first seen at offset above the tip.
func (f fixture) listSkippedProposers(offset uint64) (skipped []int) {
	for range 60 {
		f.View.Height++
		f.table.Participation.SkipHeight(f.View)
		round := f.FindRound(f.View, f.View.Height+offset, 0)
		if f.RequestSkips(f.View, round); round.GetExpected() != round.GetCandidate(0) {
			skipped = append(skipped, round.GetCandidate(0))
		}
	}
	slices.Sort(skipped)
	return slices.Compact(skipped)
}

func TestSlowValidatorsAreSkippedInAdvanceWithinTheLimitOfThePenalties(t *testing.T) {
	f, _ := newFixture(t, hasThreeOtherCandidates)
	for index := 1; index < validatorCount; index++ {
		declaration := &wire.Lag{Declared: time.Duration(index) * time.Millisecond}
		f.table.Lags.HandleLag(f.View.Now, f.table.FindPeer(ledgertest.GetFirmName(index)), declaration)
	}
	f.table.UpdateRelays(f.View, nil)
	require.Empty(t, f.listSkippedProposers(f.Env.PipelineDepth), "a request would race with the proposal")
	require.Equal(t, []int{10, 11}, f.listSkippedProposers(f.Env.PipelineDepth+1))
	f.Penalties.RecordOutcome(f.View, ledgertest.GetFirmName(1), proposers.OutcomeFailed)
	require.Equal(t, []int{1, 11}, f.listSkippedProposers(f.Env.PipelineDepth+1))
}
