package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/validator/consensus"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// lockOnLosingBlocks makes locked alone precommit round 0 of height and of its child, and the others decide another
// block at height. It returns the losing proposal of height, and the function that removes the link faults.
func (s scenario) lockOnLosingBlocks(locked *machine, height uint64) (losing *wire.Proposal, undo func()) {
	votes, proposals := recordVotes(locked), map[chain.Hash]*wire.Proposal{}
	stopRecording := s.addLinkFault(linkFault{selects: selectAllLinks, rewrite: func(
		_, _ *machine, message wire.Message,
	) wire.Message {
		if proposal, isProposal := message.(*wire.Proposal); isProposal {
			proposals[proposal.Vote.BlockHash] = proposal
		}
		return message
	}})
	releasePrevotes := s.dropVotes(func(to *machine, vote chain.Vote) bool {
		return vote.Height >= height && vote.Round == 0 && vote.Step == chain.StepPrevote && to != locked
	})
	isChildLock := func(vote chain.Ballot) bool { return vote.Step == chain.StepPrecommit && vote.Height == height+1 }
	s.waitUntil("it has locked on the child", recoveryTimeout, func() bool {
		return slices.ContainsFunc(*votes, isChildLock)
	})
	stopRecording()
	childHash := (*votes)[slices.IndexFunc(*votes, isChildLock)].BlockHash
	losing = proposals[proposals[childHash].CompactBlock.Header.ParentHash]
	reconnect := s.addLinkFault(
		linkFault{selects: func(from, to *machine) bool { return from == locked || to == locked }, isCut: true})
	for _, m := range s.selectMachines(func(m *machine) bool { return m != locked }) {
		m.kill()
		m.start()
	}
	releaseChild := s.dropVotes(func(_ *machine, vote chain.Vote) bool { return vote.Height > height })
	s.waitUntil("another parent is decided", time.Minute, func() bool { return s.history.getHeight() == height })
	require.NotEqual(s.t, losing.Vote.BlockHash, s.history.hashes[height-1])
	return losing, func() {
		reconnect()
		releaseChild()
		releasePrevotes()
	}
}

// One of four firms is down. The standby of another imports a chained lock whose parent has lost, and lacks its block.
func TestStandbyReleasesAVoidLockThatItImportsFromTheRemoteSigner(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isStandby, dropsLockHeaders, dropsManifests bool }{
		"same process":                       {},
		"standby":                            {isStandby: true},
		"standby with a lock without header": {isStandby: true, dropsLockHeaders: true},
		"standby to which no peer sends manifests": {isStandby: true, dropsManifests: true},
	} {
		t.Run(name, func(t *testing.T) {
			config := newConfig(2, 4, 1)
			s := newScenario(t, config)
			locked := s.machines[0]
			attachRemoteSigner(locked).dropsLockHeaders = test.dropsLockHeaders
			s.startAll()
			s.clients.startLoad(100 * time.Millisecond)
			s.waitForBlocks(20, recoveryTimeout)
			locked.takeBackup() // The disk of the standby, which was the active process until here.
			_, undo := s.lockOnLosingBlocks(locked, s.history.getHeight()+uint64(config.pipelineDepth)+1)
			s.machines[3].isKeptDown = true
			s.machines[3].kill()
			if test.dropsManifests {
				s.dropMessages(wire.TypeManifest, func(_, to *machine) bool { return to == locked })
			}
			locked.kill()
			if test.isStandby {
				locked.restoreBackup()
			}
			locked.start()
			undo()
			s.clients.stopLoad()
			s.waitForBlocks(1, 10*time.Minute)
		})
	}
}

// No peer is faulty. A validator with an unused remote signer is at height 0 when a peer's rejoin request arrives.
func TestValidatorWithARemoteSignerAnswersARejoinRequestAtHeight0OfProtocol1(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 4, 2)
	config.parameters.ProtocolVersion = chain.ProtocolV1
	s := newScenario(t, config)
	attachRemoteSigner(s.machines[0])
	s.startAll()
	require.NotPanics(t, func() { s.waitForBlocks(5, recoveryTimeout) })
}

// The chain started under protocol 1, as every chain of release 0.1.0 did, and has activated protocol 2.
func TestNewValidatorWithARemoteSignerAnswersARejoinRequestOnAnUpgradedChain(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 7, 2)
	config.parameters.ProtocolVersion = chain.ProtocolV1
	s := newScenario(t, config)
	newcomer, restarted := s.machines[6], s.machines[0]
	attachRemoteSigner(newcomer)
	for _, m := range s.machines[:6] {
		m.start()
	}
	s.clients.startLoad(100 * time.Millisecond)
	s.waitForBlocks(8, recoveryTimeout)
	s.submitActivation(chain.ProtocolV2)
	s.waitForBlocks(50, recoveryTimeout)
	require.True(t, s.history.getEpoch(s.history.getHeight()).Parameters.GetProtocol().ChainsPrecommits)
	// Its first download takes longer than the connection of a peer that has just restarted.
	s.scheduleAfter(500*time.Millisecond,
		s.dropMessages(wire.TypeBlocksResponse, func(_, to *machine) bool { return to == newcomer }))
	restarted.kill()
	restarted.start()
	newcomer.start()
	require.NotPanics(t, func() { s.waitForBlocks(20, recoveryTimeout) })
}

// One of four firms is down. Another alone has locked on a block, and its standby imports that lock without the block.
// Only the validators that prevoted the block can supply it, although they never saw its quorum.
func TestStandbyObtainsItsLockedBlockFromTheValidatorsThatPrevotedIt(t *testing.T) {
	t.Parallel()
	for _, round := range []int32{0, 1} {
		for _, areOthersRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("round %d, others restarted: %t", round, areOthersRestarted), func(t *testing.T) {
				s := startMissingLockedBlockScenario(t, round, func(m *machine) {
					if areOthersRestarted {
						m.kill()
					}
				})
				s.waitForBlocks(1, 10*time.Minute)
			})
		}
	}
}

// The prevoters are replaced too, and no replaced machine returns. Only those have the locked block; signers keep none.
// Expected: blocks commit, since three of four firms run.
func TestKnownIssueLockWithoutItsBlockStallsTheChainIfEveryPrevoterIsLost(t *testing.T) {
	t.Parallel()
	s := startMissingLockedBlockScenario(t, 0, (*machine).restoreBackup, 1, 2, 3)
	height := s.history.getHeight()
	s.runFor(2 * time.Minute)
	require.Equal(t, height, s.history.getHeight())
}

func TestRoundsInWhichAllPrevoteNilSlowDown(t *testing.T) {
	t.Parallel()
	s := startMissingLockedBlockScenario(t, 0, (*machine).restoreBackup, 1, 2, 3)
	votes := recordVotes(s.machines[0])
	s.runFor(20 * time.Second)
	require.NotEmpty(t, *votes)
	require.Less(t, (*votes)[len(*votes)-1].Round, int32(300))
}

// startMissingLockedBlockScenario applies fault to both prevoters before the standby starts. signerFirms have remote
// signers too.
func startMissingLockedBlockScenario(t *testing.T, lockRound int32, fault func(*machine), signerFirms ...int) scenario {
	config := newConfig(2, 4, 1)
	s := newScenario(t, config)
	locked := s.machines[0]
	attachRemoteSigner(locked)
	for _, firm := range signerFirms {
		attachRemoteSigner(s.machines[firm])
	}
	s.startAll()
	s.waitForBlocks(20, recoveryTimeout)
	locked.takeBackup()
	for _, firm := range signerFirms {
		s.machines[firm].takeBackup()
	}
	height := s.history.getHeight() + uint64(config.pipelineDepth) + 1
	others := slices.Clone(s.machines[1:])
	if consensus.NewSchedule(height, s.history.getEpoch(height), nil).GetProposer(lockRound) == others[2].firm {
		slices.Reverse(others)
	}
	lockedVotes := recordVotes(locked)
	otherVotes := recordVotes(others[0])

	// The others get no prevote of locked for a block, and the last of them no proposal, so they see no quorum.
	undo := s.addLinkFault(linkFault{selects: selectAllLinks, rewrite: func(
		_, to *machine, message wire.Message,
	) wire.Message {
		content := message
		if relayed, isRelayed := message.(*wire.Relayed); isRelayed {
			content = relayed.Content
		}
		switch content := content.(type) {
		case *wire.Proposal:
			vote := content.Vote
			isFromAbsent := vote.Validator == others[2].firm
			if vote.Height > height ||
				vote.Height == height && (vote.Round < lockRound || to == others[2] || isFromAbsent) {
				return nil
			}
		case *wire.Votes:
			isLockedPrevote := content.Step == chain.StepPrevote && content.Signers.Has(locked.firm)
			if content.Height == height && to != locked && isLockedPrevote && !content.BlockHash.IsZero() {
				return nil
			}
		}
		return message
	}})
	s.waitUntil("it has locked", 5*time.Minute, func() bool {
		return slices.ContainsFunc(*lockedVotes, func(vote chain.Ballot) bool {
			return vote.Height == height && vote.Step == chain.StepPrecommit && !vote.BlockHash.IsZero()
		})
	})
	locked.kill()
	s.waitUntil("the others have dropped that round's proposal", 5*time.Minute, func() bool {
		return slices.ContainsFunc(*otherVotes, func(vote chain.Ballot) bool {
			return vote.Height == height && vote.Round > lockRound+6
		})
	})
	for _, m := range others {
		m.isKeptDown = m == others[2]
		if m.isKeptDown {
			m.kill()
		} else {
			fault(m)
		}
	}
	require.Equal(t, height-1, s.history.getHeight())
	locked.restoreBackup()
	undo()
	for _, m := range s.machines {
		if m.process == nil && !m.isKeptDown {
			m.start()
		}
	}
	return s
}

// One machine learns that the signer has lost its log, and the other brings the signer past its fence. The first then
// takes over again while the chain needs its answers and votes.
func TestStandbyVotesInAStallAfterItsPartnerHasRepairedTheSignersLog(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 4, 1)
	config.remoteSignerFirms = []int{0}
	s := startScenario(t, config)
	first, second := s.machines[0], s.machines[0].partner
	first.signerHost.disk = disk.NewMemory()
	first.signerHost.restart(first.name)
	first.recordSigningLogLoss()
	second.recordSigningLogLoss()
	s.waitUntil("it knows of the loss", recoveryTimeout, func() bool { return s.countEvents(event.SigningLogLost{}) > 0 })
	s.runFor(20 * time.Millisecond) // The local log syncs.
	first.kill()
	s.waitUntil("the signer's log is clean", recoveryTimeout, func() bool { return !first.signerHost.log.IsLost() })
	s.machines[3].kill()
	s.waitForBlocks(20, recoveryTimeout)
	second.kill()
	first.start()
	s.waitForBlocks(20, recoveryTimeout)
	require.True(t, first.process.replica.GetStatus().Signing)
}

// One of four firms is down. Another alone decides some heights, since its precommits are lost, and is then replaced.
func TestStandbyVotesAtHeightsThatOnlyTheReplacedMachineHasDecided(t *testing.T) {
	t.Parallel()
	for _, protocol := range []uint32{chain.ProtocolV1, chain.LatestProtocolVersion} {
		t.Run(fmt.Sprintf("protocol %d", protocol), func(t *testing.T) {
			config := newConfig(1, 4, 1)
			config.parameters.ProtocolVersion = protocol
			config.remoteSignerFirms = []int{0}
			s := startScenario(t, config)
			replaced, other := s.machines[0], s.machines[1]
			s.machines[3].kill()
			s.waitForBlocks(20, recoveryTimeout)
			undo := s.dropVotes(func(to *machine, vote chain.Vote) bool {
				return to != replaced && vote.Step == chain.StepPrecommit
			})
			stopBlocks := s.dropMessages(wire.TypeBlocksResponse, selectAllLinks)
			s.runFor(5 * time.Second)
			decidedHeight := replaced.getHeight()
			require.Greater(t, decidedHeight, other.getHeight())
			replaced.isKeptDown = true
			replaced.kill()
			s.runFor(time.Second)
			undo()
			stopBlocks()
			s.waitUntil("blocks commit", time.Minute, func() bool { return other.getHeight() > decidedHeight+10 })
		})
	}
}

// Every firm fails over at once to a standby without blocks, and the replaced machines stand by again.
func TestStandbysWithoutBlocksReturnTheSignersToTheReplacedMachines(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 4, 1)
	config.remoteSignerFirms = []int{0, 1, 2, 3}
	s := startScenario(t, config)
	s.waitForBlocks(20, recoveryTimeout)
	for _, m := range s.machines[:4] {
		m.restart()
		require.True(t, m.isStandingBy())
	}
	s.waitForBlocks(20, time.Minute)
}

// The fourth firm announces its height in empty frames, and serves nothing.
func TestPeerThatClaimsBlocksCannotDelayAFailoverBeyondThePromisedTime(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 4, 1)
	config.remoteSignerFirms = []int{0, 1, 2}
	s := startScenario(t, config)
	s.waitForBlocks(20, recoveryTimeout)
	s.addLinkFault(linkFault{
		selects: func(from, _ *machine) bool { return from.firm == 3 },
		rewrite: func(_, _ *machine, _ wire.Message) wire.Message { return nil },
	})
	for _, m := range s.machines[:3] {
		m.restart()
	}
	s.waitForBlocks(2*uint64(config.pipelineDepth), recoveryTimeout)
	require.Positive(t, s.coverage["requested failovers"])
}

// The fourth firm is the standbys' only source, and serves one block every 5 s.
func TestSlowSourceCannotDelayAFailoverBeyondThePromisedTime(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 4, 1)
	config.remoteSignerFirms = []int{0, 1, 2}
	s := startScenario(t, config)
	s.waitForBlocks(100, recoveryTimeout)
	s.dropMessages(wire.TypeSnapshotOffer, selectAllLinks)
	start := s.now
	s.addLinkFault(linkFault{
		selects: func(from, _ *machine) bool { return from.firm == 3 },
		rewrite: func(_, to *machine, message wire.Message) wire.Message {
			if response, isResponse := message.(*wire.BlocksResponse); isResponse {
				response.Blocks = response.Blocks[:min(1, len(response.Blocks))]
				if s.now < start+time.Duration(to.getHeight())*5*time.Second && to.getHeight() < 20 {
					return nil
				}
			}
			return message
		},
	})
	for _, m := range s.machines[:3] {
		m.restart()
	}
	s.waitForBlocks(2*uint64(config.pipelineDepth), recoveryTimeout)
	require.Positive(t, s.machines[0].partner.record.publishedHeight)
}

// As in the known issue, every prevoter is replaced too, but the replaced machines stand by again.
func TestStandbyWithoutItsLockedBlockReturnsTheSigner(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 4, 1)
	config.remoteSignerFirms = []int{0, 1, 2, 3}
	s := startScenario(t, config)
	s.clients.stopLoad()
	s.waitUntilIdle()
	for _, m := range s.machines[:4] {
		m.partner.disk = m.disk.Clone()
	}
	undo := s.dropStep(chain.StepPrecommit)
	s.clients.startLoad(100 * time.Millisecond)
	s.runFor(3 * time.Second)
	for _, m := range s.machines[:4] {
		m.restart()
	}
	undo()
	s.runFor(5 * time.Second)
	for _, m := range s.machines[:4] {
		require.GreaterOrEqual(t, m.partner.getHeight(), m.record.finalHeight, "only the locked block is missing")
	}
	s.waitForBlocks(20, 2*time.Minute)
	require.Positive(t, s.coverage["requested failovers"])
}
