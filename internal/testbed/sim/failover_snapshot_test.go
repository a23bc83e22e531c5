package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// snapshotSourceFirm is the only firm without a remote signer, and the only source of the others.
const snapshotSourceFirm = 3

// startSnapshotOnlySource returns a network in which snapshotSourceFirm serves no blocks, and a snapshot's chunk
// only if isServed.
func startSnapshotOnlySource(
	t *testing.T, config config, isServed func(scenario, *machine, *wire.PartChunk) bool,
) scenario {
	config.remoteSignerFirms = []int{0, 1, 2}
	s := startScenario(t, config)
	s.waitForBlocks(40, recoveryTimeout)
	s.clients.stopLoad()
	s.waitUntilIdle()
	s.addLinkFault(linkFault{
		selects: func(from, _ *machine) bool { return from.firm == snapshotSourceFirm },
		rewrite: func(_, to *machine, message wire.Message) wire.Message {
			chunk, isChunk := message.(*wire.PartChunk)
			if _, isBlocks := message.(*wire.BlocksResponse); isBlocks || isChunk && !isServed(s, to, chunk) {
				return nil
			}
			return message
		},
	})
	s.clients.startLoad(100 * time.Millisecond)
	return s
}

// The state has over 1 MiB. The source serves it shortly before the standbys' timeout, without its last part.
func TestSourceOfALargeSnapshotCannotDelayAFailoverBeyondThePromisedTime(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 4, 1)
	config.diskAuditRate = 0
	config.accounts = config.buildGenesis().Accounts
	for index := range 20_000 {
		name := fmt.Sprint(getFirmName(0), "/", strings.Repeat("a", 30), index)
		config.accounts = append(config.accounts, chain.GenesisAccount{Account: name, Currency: currencies[0]})
	}
	s := startSnapshotOnlySource(t, config, func(s scenario, _ *machine, chunk *wire.PartChunk) bool {
		return !slices.Contains(s.history.hashes, chunk.Request.Digest)
	})
	s.scheduleAfter(15*time.Second, s.dropMessages(wire.TypeSnapshotOffer, selectAllLinks))
	for _, m := range s.machines[:snapshotSourceFirm] {
		m.restart()
	}
	s.waitForBlocks(2*uint64(config.pipelineDepth), recoveryTimeout)
	require.Positive(t, s.coverage["requested failovers"])
}

// No machine of three firms has a block. Each process gets three parts before it passes the signer on.
func TestMachinesThatBothNeedASnapshotCompleteItAcrossFailovers(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 4, 1)
	config.options.Ledger.CheckpointBlocks = 4
	config.options.Ledger.SegmentRecords = 4
	chunkCounts := map[*process]int{}
	s := startSnapshotOnlySource(t, config, func(_ scenario, to *machine, _ *wire.PartChunk) bool {
		chunkCounts[to.process]++
		return chunkCounts[to.process] <= 3
	})
	for _, m := range s.machines[:snapshotSourceFirm] {
		m.wipeDisk()
		m.restart()
	}
	s.waitForBlocks(2*uint64(config.pipelineDepth), 10*time.Minute)
	require.GreaterOrEqual(t, s.coverage["requested failovers"], 2*snapshotSourceFirm)
}

// startFailoverIntoAGap returns a network in which two standbys have just taken over. Their next block is in a gap of
// firm 0, and only the replaced machines and firm 2, which is left running, have their locked block.
func startFailoverIntoAGap(t *testing.T, seed uint64) scenario {
	config := newConfig(seed, 4, 2)
	config.remoteSignerFirms = []int{1, 3}
	config.oneWayDelays[0][1] = 140 * time.Millisecond
	config.oneWayDelays[1][0] = 140 * time.Millisecond
	config.options.Ledger.CheckpointBlocks = 4
	config.options.Ledger.SegmentRecords = 8
	s := startScenario(t, config)
	source, replaced := s.machines[0], []*machine{s.machines[1], s.machines[3]}
	source.kill()
	s.waitForBlocks(5, recoveryTimeout)
	for _, m := range replaced {
		m.partner.disk = m.disk.Clone()
	}
	s.waitForBlocks(30, time.Minute)
	allowBlocks := s.dropMessages(wire.TypeBlocksResponse, selectAllLinks)
	source.options.SnapshotGap = 8
	source.start()
	s.waitUntil("it has a gap", time.Minute, func() bool { return countSnapshots(source) > 0 })
	allowBlocks()
	s.waitForBlocks(20, time.Minute)
	s.clients.stopLoad()
	s.waitUntilIdle()

	source.kill()
	allowPrecommits := s.dropStep(chain.StepPrecommit)
	s.clients.startLoad(100 * time.Millisecond)
	s.runFor(3 * time.Second)
	for _, m := range replaced {
		m.restart()
	}
	source.start()
	allowPrecommits()
	return s
}

// The wait for a snapshot and the wait for the locked block follow each other.
func TestStandbysWhoseNextBlockIsInAGapReturnTheSignersWithinThePromisedTime(t *testing.T) {
	t.Parallel()
	s := startFailoverIntoAGap(t, 1)
	s.machines[2].isKeptDown = true
	s.machines[2].kill()
	s.waitForBlocks(1, recoveryTimeout)
	require.Positive(t, s.coverage["requested failovers"])
}

// Firm 2 announces its height in empty frames, and sends nothing but the blocks below the locked one.
func TestFaultyPeerCannotDelayStandbysThatNeedASnapshotAndALockedBlock(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		seed                             uint64
		firstAnswerDelay, answerInterval time.Duration
	}{
		"no blocks":      {seed: 1, firstAnswerDelay: time.Hour},
		"slow blocks":    {seed: 1, answerInterval: 4 * time.Second},
		"prompt blocks":  {seed: 2},
		"delayed blocks": {seed: 1, firstAnswerDelay: 12 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startFailoverIntoAGap(t, test.seed)
			height := s.history.getHeight()
			nextAnswerAt := map[int]time.Duration{1: s.now + test.firstAnswerDelay, 3: s.now + test.firstAnswerDelay}
			s.addLinkFault(linkFault{
				selects: func(from, _ *machine) bool { return from.firm == 2 },
				rewrite: func(_, to *machine, message wire.Message) wire.Message {
					response, isResponse := message.(*wire.BlocksResponse)
					if !isResponse || response.Height > height || s.now < nextAnswerAt[to.firm] {
						return nil
					}
					nextAnswerAt[to.firm] = s.now + test.answerInterval
					blockCount := int(height + 1 - response.Height)
					if test.answerInterval > 0 {
						blockCount = 1
					}
					response.Blocks = response.Blocks[:min(blockCount, len(response.Blocks))]
					return response
				},
			})
			s.waitUntil("blocks commit", recoveryTimeout, func() bool { return s.machines[0].getHeight() > height })
			require.Positive(t, s.coverage["requested failovers"])
		})
	}
}
