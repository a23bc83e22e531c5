package pipeline

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/validator/batches"
	"github.com/wickerline/wickerline/internal/validator/commitlog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/component/componenttest"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/proposers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// fixture is the pipeline of one of four validators at genesis. The test plays the voter, which releases every
// message at once, and the other validators.
type fixture struct {
	*componenttest.Fixture
	t          *testing.T
	table      *peers.Table
	log        *commitlog.Log
	receiver   *batches.Receiver
	pipeline   *Pipeline
	ownBallots []chain.Ballot
}

func newFixture(t *testing.T) *fixture { return newFixtureWithSites(t, 1) }

func newFixtureWithSites(t *testing.T, siteCount int) *fixture {
	return startFixture(t, componenttest.New(t, siteCount, 4/siteCount))
}

func startFixture(t *testing.T, base *componenttest.Fixture) *fixture {
	f := &fixture{Fixture: base, t: t}
	storage, err := commitlog.OpenStorage(f.Env, f.Disk, f.Genesis, commitlog.Options{})
	require.NoError(t, err)
	f.log, err = commitlog.New(storage)
	require.NoError(t, err)
	f.View = f.log.GetView(f.View.Now)
	f.table = peers.NewTable(f.Env, f.log.Store)
	f.table.Participation.UpdateEpoch(f.View)
	f.table.UpdateRelays(f.View, nil)
	for _, validator := range f.View.Epoch.Validators[1:] {
		p := f.table.AddPeer(f.View, validator.Name)
		f.table.RecordFrame(f.View, p, 0)
		f.table.HandleProbe(f.View, p, &wire.Probe{})
	}
	pool := batches.NewPool(f.table, f.log.Ledger)
	f.receiver = batches.NewReceiver(f.Env, pool)
	selector := proposers.NewSelector(f.Env, f.table, []chain.SigningKey{ledgertest.GetConsensusKey(f.Env.Name)})
	f.pipeline = New(f.Env, f.table, f.log, pool, selector, Options{})
	f.pipeline.MoveWindow(f.View, nil)
	for _, state := range f.pipeline.heights {
		f.pipeline.ApplySigningChange(component.SigningChange{Height: state.height, IsSigning: true})
	}
	return f
}

func (f *fixture) getSource() peers.Source {
	return peers.Source{Peer: f.table.ListPeers()[0], IsFirstHand: true}
}

// advanceHeight runs turns of height until it asks for nothing more, and returns its decision or nil.
func (f *fixture) advanceHeight(height uint64) *commitlog.Decision {
	for {
		step := f.pipeline.AdvanceHeight(f.View, height)
		wasExecuting := f.log.IsExecuting()
		f.RunJobs()
		if step.Decision != nil || !step.HasChanged && len(step.Unsigned) == 0 && !wasExecuting {
			return step.Decision
		}
		f.releaseMessages(step.Unsigned)
	}
}

func (f *fixture) releaseMessages(messages []component.OwnMessage) {
	for _, message := range messages {
		message.Vote, f.ownBallots = f.SignVote(0, message.Vote.Ballot), append(f.ownBallots, message.Vote.Ballot)
		f.pipeline.SendOwnMessage(f.View.Now, message)
	}
}

// receiveQuorum gives the pipeline the votes of all other validators for block in round 0.
func (f *fixture) receiveQuorum(step chain.Step, block *chain.CommittedBlock) {
	ballot := chain.Ballot{Step: step, Height: block.Header.Height, BlockHash: block.Header.ComputeHash()}
	votes := &wire.Votes{Certificate: f.SignCertificate(ballot, 1, 2, 3)}
	require.NoError(f.t, f.pipeline.HandleVotes(f.View, f.getSource(), votes, f.Env.GetWallMs()))
}

// receiveBlock gives the pipeline a prevote quorum for block, and then its manifest.
func (f *fixture) receiveBlock(block *chain.CommittedBlock) {
	f.receiveQuorum(chain.StepPrevote, block)
	f.advanceHeight(block.Header.Height)
	f.pipeline.HandleManifest(f.View.Now, block.Manifest)
	f.advanceHeight(block.Header.Height)
}

func (f *fixture) hasPrecommitted(block *chain.CommittedBlock) bool {
	return slices.ContainsFunc(f.ownBallots, func(ballot chain.Ballot) bool {
		return ballot.Step == chain.StepPrecommit && ballot.BlockHash == block.Header.ComputeHash()
	})
}

func TestMissingBatchIsFetchedAndHoldsUpThePrecommitAndTheDecision(t *testing.T) {
	f := newFixture(t)
	batch := f.SignBatch(1, "transfer")
	block := f.BuildChain(batch)[0]
	f.receiveBlock(block)
	f.View.Now += firstFetchDelay
	f.advanceHeight(1)
	f.View.Now += 10 * time.Millisecond
	requests, _ := componenttest.ListMessages[*wire.Fetch](f.TakeSent())
	require.Equal(t, []*wire.Fetch{{Height: 1, BlockHash: block.Header.ComputeHash(), Indexes: []uint32{0}}}, requests)
	f.receiveQuorum(chain.StepPrecommit, block)
	require.Nil(t, f.advanceHeight(1))
	require.False(t, f.hasPrecommitted(block))

	f.receiver.HandleBatches(f.View, f.getSource().Peer, &wire.Batches{Encoded: [][]byte{batch.Encoded}}, nil)
	f.receiver.Advance(f.View)
	require.Equal(t, block.Header.StateHash, f.advanceHeight(1).Execution.StateHash)
}

func TestHigherHeightPrecommitsAfterItsParentAndIsDecidedOnlyOnceActive(t *testing.T) {
	f := newFixture(t)
	blocks := f.BuildChain(nil, nil)
	f.receiveBlock(blocks[1])
	require.False(t, f.hasPrecommitted(blocks[1]))
	f.receiveBlock(blocks[0])
	require.True(t, f.hasPrecommitted(blocks[0]))
	f.advanceHeight(2)
	require.True(t, f.hasPrecommitted(blocks[1]))

	f.receiveQuorum(chain.StepPrecommit, blocks[1])
	require.Nil(t, f.advanceHeight(2))
	f.receiveQuorum(chain.StepPrecommit, blocks[0])
	require.NoError(t, f.log.AppendDecision(f.View.Now, f.advanceHeight(1)))
	f.View = f.log.GetView(f.View.Now)
	f.pipeline.MoveWindow(f.View, nil)
	require.EqualValues(t, 2, f.advanceHeight(2).Height)
}

func TestChainedPrecommitWaitsUntilTheVoterHasReleasedThatOfItsParent(t *testing.T) {
	f := newFixture(t)
	blocks := f.BuildChain(nil, nil)
	f.receiveQuorum(chain.StepPrevote, blocks[0])
	f.advanceHeight(1)
	f.pipeline.HandleManifest(f.View.Now, blocks[0].Manifest)
	f.pipeline.AdvanceHeight(f.View, 1)
	f.RunJobs()
	unsynced := f.pipeline.AdvanceHeight(f.View, 1).Unsigned
	require.Equal(t, chain.StepPrecommit, unsynced[len(unsynced)-1].Vote.Step)
	f.receiveBlock(blocks[1])
	require.False(t, f.hasPrecommitted(blocks[1]))
	f.releaseMessages(unsynced)
	f.advanceHeight(2)
	require.True(t, f.hasPrecommitted(blocks[1]))
}

func TestBlockWithAWrongStateHashGetsNoPrecommitAndItsCertificateEndsTheValidator(t *testing.T) {
	f := newFixture(t)
	block := f.BuildChain(nil)[0]
	block.Header.StateHash[0]++
	f.receiveBlock(block)
	require.Len(t, componenttest.ListEvents[event.BlockInvalid](f.Fixture), 1)
	require.False(t, f.hasPrecommitted(block))
	require.NoError(t, f.Env.GetFailure())
	f.receiveQuorum(chain.StepPrecommit, block)
	require.Nil(t, f.advanceHeight(1))
	require.ErrorContains(t, f.Env.GetFailure(), "diverges")
}

func TestInvalidOwnPrecommitInTheCountedQuorumEndsTheValidatorWithoutADecision(t *testing.T) {
	f := newFixture(t)
	block := f.BuildChain(nil)[0]
	ballot := block.Certificate.Ballot
	f.pipeline.SendOwnMessage(f.View.Now, component.OwnMessage{Vote: chain.Vote{Ballot: ballot}})
	votes := &wire.Votes{Certificate: f.SignCertificate(ballot, 1, 2)}
	require.NoError(t, f.pipeline.HandleVotes(f.View, f.getSource(), votes, 0))
	f.advanceHeight(1)
	f.pipeline.HandleManifest(f.View.Now, block.Manifest)
	require.Nil(t, f.advanceHeight(1))
	require.ErrorContains(t, f.Env.GetFailure(), "invalid signature")
}

func TestBlockThatNoKnownVoterSuppliesIsRequestedFromEveryPeer(t *testing.T) {
	f := newFixture(t)
	f.table.AddPeer(f.View, "firm-of-the-next-epoch")
	f.receiveQuorum(chain.StepPrecommit, f.BuildChain(nil)[0])
	var asked []string
	for range maxCompactFetches + 2 + len(f.table.ListPeers()) {
		f.View.Now += maxFetchDelay
		f.advanceHeight(1)
		_, names := componenttest.ListMessages[*wire.Fetch](f.TakeSent())
		asked = append(asked, names...)
	}
	require.Contains(t, asked, "firm-of-the-next-epoch")
}

func TestLockIsReleasedByItsLoggedHeaderWithoutAnyPeer(t *testing.T) {
	for _, isParentDecided := range []bool{true, false} {
		f := newFixture(t)
		header := f.BuildChain(nil)[0].Header
		if !isParentDecided {
			header.ParentHash[0]++
		}
		ballot := chain.Ballot{Step: chain.StepPrevote, Height: 1, BlockHash: header.ComputeHash()}
		f.pipeline.ApplySigningChange(component.SigningChange{Height: 1})
		f.pipeline.ApplySigningChange(component.SigningChange{
			Height: 1, IsSigning: true, Lock: f.SignCertificate(ballot, 1, 2, 3), LockHeader: header,
		})
		f.advanceHeight(1)
		require.Equal(t, isParentDecided, f.pipeline.heights.getActive().machine.GetLock() != nil)
	}
}

func TestForgedVoteIsAnErrorAndRateLimitsThePeerThatVouchedForIt(t *testing.T) {
	f := newFixture(t)
	forged := f.SignVote(2, chain.Ballot{Step: chain.StepPrevote, Height: 1})
	forged.Validator = 3
	require.ErrorContains(t, f.pipeline.HandleVotes(f.View, f.getSource(), wire.NewSingleVote(forged), 0),
		"invalid signature")
	require.True(t, f.getSource().IsRateLimited(f.View.Now))
	require.False(t, f.pipeline.GetProgress().Prevoters.Has(3))
}

func TestOnlyMessagesJustAboveTheHeightsInFlightAreKeptAndOnlyWhileTheirPeerIsConnected(t *testing.T) {
	f := newFixture(t)
	maxHeight := f.Env.PipelineDepth + component.FutureHeightRange
	for _, height := range []uint64{maxHeight, maxHeight + 1} {
		vote := wire.NewSingleVote(f.SignVote(1, chain.Ballot{Step: chain.StepPrevote, Height: height}))
		require.NoError(t, f.pipeline.HandleVotes(f.View, f.getSource(), vote, 0))
	}
	require.Len(t, f.pipeline.future.messages, 1)
	require.Empty(t, f.pipeline.MoveWindow(f.View, nil))
	f.pipeline.ForgetPeer(f.getSource().Peer)
	require.Empty(t, f.pipeline.future.messages)
}

func TestTimeoutsGrowWithTheRoundUpToTheirLimits(t *testing.T) {
	var policy timingPolicy
	trips := roundTrips{local: 200 * time.Millisecond, network: 280 * time.Millisecond}
	for step, limit := range map[chain.Step]time.Duration{
		chain.StepPropose: maxProposeTimeout, chain.StepPrevote: maxVoteTimeout,
	} {
		first := policy.getTimeout(step, 0, chain.Parameters{}, trips, 0)
		require.Equal(t, first*3/2, policy.getTimeout(step, 1, chain.Parameters{}, trips, 0))
		require.Equal(t, limit, policy.getTimeout(step, chain.MaxRound, chain.Parameters{}, trips, 0))
	}
}

func TestFetchTimeoutGrowsWithTheRoundUpToItsLimit(t *testing.T) {
	require.Equal(t, fetchTimeout, getFetchTimeout(0))
	require.InDelta(t, 2*fetchTimeout, getFetchTimeout(3), float64(time.Millisecond))
	require.Equal(t, maxProposeTimeout, getFetchTimeout(chain.MaxRound))
}

func TestBlockIntervalIsAPartOfTheDecisionTimeWithinItsBounds(t *testing.T) {
	epoch := newFixture(t).View.Epoch
	for decisionTime, expected := range map[time.Duration]time.Duration{
		time.Millisecond: minInterval, 360 * time.Millisecond: 60 * time.Millisecond, time.Minute: maxInterval,
	} {
		var policy timingPolicy
		for range 200 {
			policy.observeDecisionTime(decisionTime)
		}
		require.Equal(t, expected, policy.getBlockInterval(epoch, pacedHeights, false).Round(time.Millisecond))
		require.Zero(t, policy.getBlockInterval(epoch, pacedHeights, true), "after a full block")
		policy.options.BlockInterval = 70 * time.Millisecond
		require.Equal(t, policy.options.BlockInterval, policy.getBlockInterval(epoch, pacedHeights, false))
	}
}
