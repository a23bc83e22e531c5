package sim

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// forger builds a Byzantine firm's messages for the round that a victim is in. Each one differs.
type forger struct {
	scenario
	faulty, victim *machine
	count          uint64
}

func (f *forger) buildBallot(step chain.Step) chain.Ballot {
	f.count++
	ballot := chain.Ballot{Step: step, Height: f.victim.getHeight() + 1, Round: getRound(f.victim)}
	binary.BigEndian.PutUint64(ballot.BlockHash[:], f.count)
	return ballot
}

func (f *forger) forgeVotes(firms ...int) wire.Message {
	group := &chain.Certificate{
		Ballot: f.buildBallot(chain.StepPrecommit), Signatures: make([]chain.Signature, len(firms)),
	}
	for _, firm := range firms {
		group.Signers.Set(firm)
	}
	return &wire.Votes{Certificate: group}
}

func (f *forger) forgeProposal() wire.Message {
	ballot := f.buildBallot(chain.StepPropose)
	header := &chain.Header{Height: ballot.Height, TimeMs: int64(f.count)}
	ballot.BlockHash, ballot.ValidRound = header.ComputeHash(), chain.NoRound
	return &wire.Proposal{
		Vote:         chain.Vote{Ballot: ballot, Validator: f.victim.process.replica.GetStatus().Proposer},
		CompactBlock: &wire.CompactBlock{Header: header},
	}
}

func (f *forger) forgeEvidence() wire.Message {
	first := chain.Vote{Ballot: f.buildBallot(chain.StepPrevote)}
	second := chain.Vote{Ballot: f.buildBallot(chain.StepPrevote)}
	return &wire.Evidence{
		Evidence: chain.Evidence{Key: listConsensusKeys(f.victim.name)[0].GetPublicKey(), First: first, Second: second},
	}
}

func (f *forger) forgeBatch() wire.Message {
	f.count++
	encoded := slices.Clone(f.clients.buildLargeBatch(f.faulty.firm, 1).Encoded)
	binary.BigEndian.PutUint64(encoded[len(encoded)-8:], f.count)
	return &wire.Batches{Encoded: [][]byte{encoded}}
}

func (f *forger) signFutureVote() wire.Message {
	ballot := f.buildBallot(chain.StepPrevote)
	ballot.Round += 2 + int32(f.count)
	return wire.NewSingleVote(f.faulty.signBallot(ballot))
}

func TestOnePeerCausesFewUselessSignatureChecks(t *testing.T) {
	t.Parallel()
	for name, buildMessage := range map[string]func(*forger) wire.Message{
		"single votes": func(f *forger) wire.Message { return f.forgeVotes(3) },
		"own votes":    func(f *forger) wire.Message { return f.forgeVotes(0) },
		"quorums":      func(f *forger) wire.Message { return f.forgeVotes(1, 2, 3) },
		"future votes": (*forger).signFutureVote, "proposals": (*forger).forgeProposal,
		"evidence": (*forger).forgeEvidence, "batches": (*forger).forgeBatch,
	} {
		t.Run(name, func(t *testing.T) {
			config := newConfig(2, 4, 1)
			config.behaviors[3] = staysSilent
			s := startIdleScenario(t, config)
			undo := s.dropStep(chain.StepPrecommit)
			s.runFor(10 * time.Second)
			f := &forger{scenario: s, faulty: s.machines[3], victim: s.machines[0]}
			victim := f.victim.process
			victim.checkCount = 0
			for frame := range 100 {
				messages := make([]wire.Message, 100)
				for index := range messages {
					if messages[index] = buildMessage(f); frame%2 == 1 && name != "evidence" {
						messages[index] = &wire.Relayed{Hop: wire.HopCross, Content: messages[index]}
					}
				}
				victim.deliverInput(func() { victim.receiveFrame(f.faulty, wire.EncodeFrame(0, messages...)) })
				s.runFor(20 * time.Millisecond)
			}
			require.Less(t, victim.checkCount, 1000, "of 10,000 messages in 2 s")
			undo()
			s.requireRecovery()
		})
	}
}

// The faulty firm has each honest one forward forgeries to the others. They are a bare quorum, and after
// the split rounds they need each other's locks.
func TestForgeriesThroughHonestRelaysDoNotStopTheChain(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		config := newConfig(seed, 4, 4)
		config.behaviors[3] = staysSilent
		s := startScenario(t, config)
		faulty, epoch := s.machines[3], s.history.getEpoch(1)
		var sendForgeries func()
		sendForgeries = func() {
			for _, m := range s.machines[:3] {
				f := &forger{s, faulty, m, uint64(s.now)}
				origin := epoch.GetSiteIndex(3)
				transit := epoch.GetSiteIndex(m.firm)
				route := slices.Repeat([]byte{byte(transit)}, 4)
				route[origin], route[transit] = wire.NoSite, byte(origin)
				// The next heights cannot be verified before they are forwarded.
				future := f.forgeVotes(0, 1, 2, 3).(*wire.Votes)
				future.Height += uint64(config.pipelineDepth)
				for _, content := range []wire.Message{
					future, f.forgeVotes(0, 1, 2, 3), f.forgeProposal(), f.forgeBatch(),
				} {
					faulty.process.injectMessages(m.firm, &wire.Relayed{
						Hop: wire.HopCross, OriginSite: uint8(origin), Route: route, Content: content,
					})
				}
			}
			s.scheduleAfter(20*time.Millisecond, sendForgeries)
		}
		sendForgeries()
		s.waitForBlocks(20, recoveryTimeout)
		undo := splitRounds(s.cluster)
		s.runFor(10 * time.Second)
		undo()
		s.requireRecovery()
	}
}

// A relay joins the batches that it forwards with its own messages, so a list that decodes only while
// other bytes follow it would make the relay's peers discard whole frames.
func TestEmptyBatchesDoNotInvalidateTheFramesOfHonestRelays(t *testing.T) {
	t.Parallel()
	const batchCount = 400
	config := newConfig(1, 7, 2)
	config.behaviors[6] = staysSilent
	s := startScenario(t, config)
	faulty, observer := s.machines[6], s.machines[0]
	var sendEmptyBatches func()
	sendEmptyBatches = func() {
		for _, m := range s.machines[1:6] {
			empty := &wire.Relayed{Hop: wire.HopHandover, Content: &wire.Batches{Encoded: make([][]byte, batchCount)}}
			faulty.process.injectMessages(m.firm, empty,
				&wire.PartChunk{Data: make([]byte, batchCount*chain.MinBatchBytes)})
		}
		s.scheduleAfter(10*time.Millisecond, sendEmptyBatches)
	}
	sendEmptyBatches()
	s.runFor(5 * time.Second)
	require.Zero(t, observer.process.replica.GetStatus().Counters.RejectedFrames,
		"it receives frames from honest validators only")
	s.requireRecovery()
}

func TestReconnectingPeerHasOneWaitingFetch(t *testing.T) {
	t.Parallel()
	s := startIdleScenario(t, newConfig(1, 4, 1))
	server, requester, answerCount := s.machines[0], s.machines[1], 0
	s.dropStep(chain.StepPrecommit)
	s.runFor(100 * time.Millisecond)
	selectLinksToServer := func(_, to *machine) bool { return to == server }
	allowBatches := s.dropMessages(wire.TypeBatches, selectLinksToServer)
	s.dropMessages(wire.TypeManifest, selectLinksToServer)
	var request *wire.Fetch
	s.addLinkFault(linkFault{selects: selectAllLinks, rewrite: func(
		from, to *machine, message wire.Message,
	) wire.Message {
		if fetch, isFetch := message.(*wire.Fetch); isFetch && from == server && request == nil {
			request = &wire.Fetch{Height: fetch.Height, BlockHash: fetch.BlockHash}
		}
		if message.GetType() == wire.TypeManifest && from == server && to == requester {
			answerCount++
		}
		return message
	}})
	require.NoError(t, requester.submit(s.clients.buildLargeBatch(0, 1)))
	s.waitUntil("the server lacks a block", recoveryTimeout, func() bool { return request != nil })
	for range 50 {
		server.process.deliverInput(func() {
			server.process.replica.HandlePeerUp(requester.name)
			server.process.receiveFrame(requester, wire.EncodeFrame(0, request))
		})
	}
	allowBatches()
	s.waitUntil("the server answers", recoveryTimeout, func() bool { return answerCount > 0 })
	require.Equal(t, 1, answerCount)
}
