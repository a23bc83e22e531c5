package voter

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/component/componenttest"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// fixture is the voter of one of four validators, at genesis.
type fixture struct {
	*componenttest.Fixture
	voter *Voter
	table *peers.Table
}

func newFixture(t *testing.T, protocolVersion uint32) *fixture {
	f := &fixture{Fixture: componenttest.New(t, 1, 4)}
	f.Genesis.Parameters.ProtocolVersion = protocolVersion
	epoch, err := f.Genesis.BuildEpoch()
	require.NoError(t, err)
	f.View.Epoch, f.View.Epochs = epoch, chain.NewEpochHistory(f.Env.ChainID, epoch)
	blockLog, err := blocklog.Open(f.Disk, f.Env.ChainID, blocklog.Options{})
	require.NoError(t, err)
	f.table = peers.NewTable(f.Env, blockLog)
	require.NoError(t, signinglog.Create(f.Disk))
	f.voter, err = Open(f.Env, f.Disk, Config{Keys: []chain.SigningKey{ledgertest.GetConsensusKey(f.Env.Name)}})
	require.NoError(t, err)
	f.voter.Rejoin.StartAttempt()
	f.voter.MoveWindow(f.View)
	return f
}

// answerRejoin gives the voter the answers of all peers, and returns the changes that follow.
func (f *fixture) answerRejoin(passedRounds ...int32) []component.SigningChange {
	for index := 1; index < 4; index++ {
		answer := &wire.RoundAnswer{PassedRounds: passedRounds}
		f.voter.Rejoin.HandleAnswer(f.View, &peers.Peer{Name: ledgertest.GetFirmName(index)}, answer)
	}
	f.voter.Rejoin.Advance(f.View, f.table)
	return f.voter.UpdateSigning(f.View)
}

// decideThrough moves the tip one height at a time. The certificate of height h has sequence number h.
func (f *fixture) decideThrough(height uint64) {
	for f.View.Height < height {
		f.View.Height++
		f.View.TipSequence = blocklog.Sequence(f.View.Height)
		f.voter.MoveWindow(f.View)
		f.voter.Rejoin.Advance(f.View, f.table)
		f.voter.UpdateSigning(f.View)
	}
}

// This is the table "Durability order" of docs/internals/consensus.md. Its row on chained precommits follows from the
// case "precommit for a block", since the pipeline asks for one only after its parent's has left. Package commitlog
// tests the last row, which concerns no vote.
func TestMessageLeavesOnlyAfterWhatMustBeDurableBeforeIt(t *testing.T) {
	const tip, depth, blockSequence = 20, chain.DefaultPipelineDepth, 50
	buildMessage := func(step chain.Step, height uint64, round int32) component.OwnMessage {
		return component.OwnMessage{Vote: chain.Vote{Ballot: chain.Ballot{Step: step, Height: height, Round: round}}}
	}
	buildAbstention := func(height uint64, round int32) component.OwnMessage {
		message := buildMessage(0, height, round)
		message.IsAbstention = true
		return message
	}
	locking := buildMessage(chain.StepPrecommit, tip+1, 0)
	locking.Lock, locking.DataSequence = &chain.Certificate{Ballot: chain.Ballot{Height: tip + 1}}, blockSequence
	for name, test := range map[string]struct {
		protocolVersion  uint32
		message          component.OwnMessage
		expectedSequence blocklog.Sequence
	}{
		"proposal of round 0":     {2, buildMessage(chain.StepPropose, tip+2, 0), tip + 2 - depth},
		"prevote of round 0":      {2, buildMessage(chain.StepPrevote, tip+depth, 0), tip},
		"chained precommit":       {2, buildMessage(chain.StepPrecommit, tip+2, 0), tip + 2 - depth},
		"precommit of protocol 1": {1, buildMessage(chain.StepPrecommit, tip+1, 0), tip},
		"prevote of round 1":      {2, buildMessage(chain.StepPrevote, tip+2, 1), tip + 2 - depth},
		"the same of protocol 1":  {1, buildMessage(chain.StepPrevote, tip+1, 1), tip},
		"precommit of round 1":    {2, buildMessage(chain.StepPrecommit, tip+1, 1), tip},
		"vote of a later round":   {2, buildMessage(chain.StepPrevote, tip+1, 2), tip},
		"abstention of round 0":   {2, buildAbstention(tip+2, 0), tip + 2 - depth},
		"abstention of round 1":   {2, buildAbstention(tip+1, 1), tip},
		"precommit for a block":   {2, locking, blockSequence},
	} {
		for _, isBlockLogLast := range []bool{false, true} {
			f := newFixture(t, test.protocolVersion)
			f.answerRejoin(0)
			f.decideThrough(tip)
			f.voter.QueueMessages([]component.OwnMessage{test.message})
			f.View.SyncedSequence = test.expectedSequence - 1
			require.Empty(t, f.voter.ReleaseMessages(f.View), name)
			require.Equal(t, test.message.Lock == nil, f.voter.signer.GetHighestHeight() > 0, "%s: it is logged", name)
			if isBlockLogLast {
				f.RunJobs()
				require.Empty(t, f.voter.ReleaseMessages(f.View), name)
			}
			f.View.SyncedSequence++
			if !isBlockLogLast || test.message.Lock != nil {
				require.Empty(t, f.voter.ReleaseMessages(f.View), "%s: the signing log is not synced", name)
				f.RunJobs()
			}
			require.Len(t, f.voter.ReleaseMessages(f.View), 1, name)
			require.Equal(t, test.message.Lock, f.voter.signer.GetLock(tip+1), name)
		}
	}
}

func TestBelowTheHeightFenceEachHeightSignsOnlyFromItsRoundFence(t *testing.T) {
	f := newFixture(t, 2)
	require.Empty(t, f.voter.UpdateSigning(f.View))
	expectedChanges := []component.SigningChange{{Height: 1, IsSigning: true, FirstRound: 4}}
	for height := uint64(2); height <= f.Env.PipelineDepth; height++ {
		expectedChanges = append(expectedChanges, component.SigningChange{Height: height, IsSigning: true, FirstRound: 1})
	}
	require.Equal(t, expectedChanges, f.answerRejoin(3, 0))
	require.Equal(t, 1+f.Env.PipelineDepth, f.voter.Rejoin.GetFence(f.View))
	for _, ballot := range []chain.Ballot{{Height: 1, Round: 3}, {Height: 2}, {Height: 1, Round: 4}} {
		ballot.Step = chain.StepPrevote
		f.voter.QueueMessages([]component.OwnMessage{{Vote: chain.Vote{Ballot: ballot}}})
	}
	f.voter.ReleaseMessages(f.View)
	expected := event.VoteSigned{Ballot: chain.Ballot{Step: chain.StepPrevote, Height: 1, Round: 4}}
	require.Equal(t, []event.VoteSigned{expected}, componenttest.ListEvents[event.VoteSigned](f.Fixture))
}

func TestRoundPassedAtTheSecondHeightInFlightRaisesOnlyItsRoundFence(t *testing.T) {
	f := newFixture(t, 2)
	require.Equal(t, f.buildChangesWithSecondFence(2), f.answerRejoin(0, 1))
	for _, round := range []int32{1, 2} {
		ballot := chain.Ballot{Step: chain.StepPrevote, Height: 2, Round: round}
		f.voter.QueueMessages([]component.OwnMessage{{Vote: chain.Vote{Ballot: ballot}}})
	}
	f.decideThrough(1)
	f.View.SyncedSequence = f.View.TipSequence
	f.voter.ReleaseMessages(f.View)
	expected := event.VoteSigned{Ballot: chain.Ballot{Step: chain.StepPrevote, Height: 2, Round: 2}}
	require.Equal(t, []event.VoteSigned{expected}, componenttest.ListEvents[event.VoteSigned](f.Fixture))
}

// Only validator 3 has passed rounds at height 2. With twice the stake from that height, every quorum includes it.
func TestRoundFenceOfAHeightInFlightCountsTheStakeOfItsOwnEpoch(t *testing.T) {
	for stakeFactor, expectedRound := range map[uint64]int32{1: 1, 2: 3} {
		f := newFixture(t, 2)
		validators := slices.Clone(f.View.Epoch.Validators)
		validators[3].Stake *= stakeFactor
		next, err := chain.NewEpoch(1, 2, f.View.Epoch.Parameters, f.View.Epoch.Sites, validators)
		require.NoError(t, err)
		f.View.Epochs.(*chain.EpochHistory).AppendTrusted(next)
		answer := &wire.RoundAnswer{PassedRounds: []int32{0, 2}}
		f.voter.Rejoin.HandleAnswer(f.View, &peers.Peer{Name: validators[3].Name}, answer)
		require.Equal(t, f.buildChangesWithSecondFence(expectedRound), f.answerRejoin(0), "stake factor %d", stakeFactor)
	}
}

// buildChangesWithSecondFence returns the changes that start height 2 at firstRound and each other height at round 1.
func (f *fixture) buildChangesWithSecondFence(firstRound int32) (changes []component.SigningChange) {
	for height := uint64(1); height <= f.Env.PipelineDepth; height++ {
		changes = append(changes, component.SigningChange{Height: height, IsSigning: true, FirstRound: 1})
	}
	changes[1].FirstRound = firstRound
	return changes
}

func TestUnloggedOwnVoteMeansARestoreBelowTheFencesAndASecondInstanceAbove(t *testing.T) {
	for name, test := range map[string]struct {
		height      uint64
		round       int32
		isDuplicate bool
	}{
		"below the round fence":  {1, 1, false},
		"at the round fence":     {1, 2, true},
		"at the height fence":    {chain.DefaultPipelineDepth + 1, 0, false},
		"above the height fence": {chain.DefaultPipelineDepth + 2, 0, true},
	} {
		f := newFixture(t, 2)
		f.answerRejoin(1)
		f.decideThrough(test.height - min(test.height, f.Env.PipelineDepth))
		ballot := chain.Ballot{Step: chain.StepPrevote, Height: test.height, Round: test.round}
		require.True(t, f.voter.Rejoin.CheckOwnVote(f.View, f.SignVote(1, ballot)), "%s: another key is a forgery", name)
		require.False(t, f.voter.IsLogLost(), name)
		require.False(t, f.voter.Rejoin.CheckOwnVote(f.View, f.SignVote(0, ballot)), name)
		require.True(t, f.voter.IsLogLost(), name)
		_, isAllowed := f.voter.Rejoin.findFirstRound(f.View, f.View.Height+1)
		require.Equal(t, !test.isDuplicate, isAllowed, name)
	}
}

func TestOwnVoteAboveTheHeightsInFlightCountsOnlyOnceItsEpochNamesItsKey(t *testing.T) {
	const rotationHeight = 2 * chain.DefaultPipelineDepth
	oldKey := ledgertest.GetConsensusKey(ledgertest.GetFirmName(0))
	newKey := ledgertest.DeriveKey("rotated")
	for name, signingKeys := range map[string][]*chain.PrivateKey{"retired key": {oldKey}, "both": {oldKey, newKey}} {
		f := newFixture(t, 2)
		f.voter.Rejoin.keys = append(f.voter.Rejoin.keys, newKey.GetPublicKey())
		for _, key := range signingKeys {
			ballot := chain.Ballot{Step: chain.StepPrevote, Height: rotationHeight}
			vote := chain.Vote{Ballot: ballot, Signature: key.Sign(ballot.BuildMessage(f.Env.ChainID))}
			require.False(t, f.voter.Rejoin.CheckOwnVote(f.View, vote), name)
		}
		f.decideThrough(rotationHeight - f.Env.PipelineDepth - 1)
		require.False(t, f.voter.IsLogLost(), name)

		validators := slices.Clone(f.View.Epoch.Validators)
		validators[0].ConsensusKey = newKey.GetPublicKey()
		next, err := chain.NewEpoch(1, rotationHeight, f.View.Epoch.Parameters, f.View.Epoch.Sites, validators)
		require.NoError(t, err)
		f.View.Epochs.(*chain.EpochHistory).AppendTrusted(next)
		f.decideThrough(rotationHeight - f.Env.PipelineDepth)
		require.Equal(t, len(signingKeys) == 2, f.voter.IsLogLost(), name)
	}
}

func TestClientsWaitForEveryHeightThatChainedPrecommitsMayHaveCertified(t *testing.T) {
	f := newFixture(t, 2)
	require.False(t, f.voter.Rejoin.CanAnswerClients(f.View))
	f.answerRejoin(1, 1, 1)
	f.View.AppliedHeight = 2
	require.False(t, f.voter.Rejoin.CanAnswerClients(f.View))
	f.View.AppliedHeight = 3
	require.True(t, f.voter.Rejoin.CanAnswerClients(f.View))
}

func TestInAStallNoClientGetsAnAnswerBelowAHeightThatMayHaveACertificate(t *testing.T) {
	for name, test := range map[string]struct {
		ownBlockHash    chain.Hash
		peerRoundCount  int32
		isAnswerAllowed bool
	}{
		"own precommit for nil":     {isAnswerAllowed: true},
		"own precommit for a block": {ownBlockHash: chain.Hash{1}},
		"round that a peer passed":  {peerRoundCount: 1},
	} {
		f := newFixture(t, chain.ProtocolV2)
		f.voter.signer.RecordVote(
			f.SignVote(0, chain.Ballot{Step: chain.StepPrecommit, Height: 1, BlockHash: test.ownBlockHash}))
		answer := &wire.RoundAnswer{PassedRounds: []int32{test.peerRoundCount}}
		f.voter.Rejoin.HandleAnswer(f.View, &peers.Peer{Name: ledgertest.GetFirmName(1)}, answer)
		f.table.Participation.UpdateEpoch(f.View)
		f.table.UpdateRelays(f.View, nil)
		lost := f.table.AddPeer(f.View, ledgertest.GetFirmName(2))
		f.table.HandleProbe(f.View, lost, &wire.Probe{BaseHeight: 1, FenceHeight: component.InfiniteFence})
		f.voter.Rejoin.HandleLostLogAnswer(lost, new(wire.LostLogAnswer))
		f.View.Now += time.Minute
		f.voter.Rejoin.Advance(f.View, f.table)
		require.Equal(t, test.isAnswerAllowed, f.voter.Rejoin.CanAnswerClients(f.View), name)
	}
}

func TestHungSigningLogIsReportedAndQueuesABoundedNumberOfVotes(t *testing.T) {
	f := newFixture(t, chain.ProtocolV2)
	f.answerRejoin(0)
	f.decideThrough(f.Env.PipelineDepth)
	require.True(t, f.voter.IsSigningDurably())
	for range 4 * maxQueuedHeights { // No job runs, so the first sync never returns.
		ballot := chain.Ballot{Step: chain.StepPrevote, Height: f.View.Height + 1}
		f.voter.QueueMessages([]component.OwnMessage{{Vote: chain.Vote{Ballot: ballot}}})
		require.Empty(t, f.voter.ReleaseMessages(f.View))
		f.View.Now += time.Second
		f.decideThrough(ballot.Height)
	}
	require.False(t, f.voter.IsSigningDurably())
	require.Contains(t, f.voter.DescribeSigning(f.View), "check the disk")
	require.LessOrEqual(t, len(f.voter.unsigned)+len(f.voter.unsent), maxQueuedHeights+1)
	require.Less(t, f.voter.signer.CountHeldVotes(), 20)
}

// Every height in flight may have a certificate, so a later epoch may have continued without the responders.
func TestRoundFenceAloneLetsNoClientGetAnAnswer(t *testing.T) {
	f := newFixture(t, 2)
	depth := f.Env.PipelineDepth
	f.answerRejoin(slices.Repeat([]int32{1}, int(depth))...)
	f.View.AppliedHeight = depth
	require.False(t, f.voter.Rejoin.CanAnswerClients(f.View))
	f.decideThrough(depth)
	require.True(t, f.voter.Rejoin.CanAnswerClients(f.View), "no responder has passed a round above the first window")
}

func TestAtAFixedCadenceOnlyTheActiveHeightSigns(t *testing.T) {
	f := newFixture(t, 2)
	f.View.Epoch.Parameters.MinBlockIntervalMs = 2000
	f.answerRejoin(0)
	require.EqualValues(t, 1, f.voter.Rejoin.GetFence(f.View))
	f.decideThrough(1)
	require.True(t, f.voter.IsSigning())
	_, isAllowed := f.voter.Rejoin.findFirstRound(f.View, 3)
	require.False(t, isAllowed)
}
