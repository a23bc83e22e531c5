package relay

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const siteCount, siteSize, validatorCount = 3, 6, siteCount * siteSize

// mesh connects routers without delay. Validator i is in site i / siteSize.
type mesh struct {
	t       *testing.T
	now     time.Duration
	epoch   *chain.Epoch
	routers []*Router
	sent    []frameLog
	// received holds the contents of each validator's messages.
	received [][]wire.Message
	// crossingCounts counts the frames from other sites into each site.
	crossingCounts [siteCount]int
	isDown         [validatorCount]bool
}

func (m *mesh) GetMonotonic() time.Duration { return m.now }
func (m *mesh) GetWallTime() time.Time      { return time.UnixMilli(ledgertest.StartTimeMs).Add(m.now) }

func newMesh(t *testing.T) *mesh {
	genesis := ledgertest.NewGenesis(validatorCount, 0)
	genesis.Sites = nil
	for index := range genesis.Firms {
		genesis.Firms[index].Site = fmt.Sprint("site-", index/siteSize)
	}
	epoch, err := genesis.BuildEpoch()
	require.NoError(t, err)
	m := &mesh{
		t: t, now: time.Second, epoch: epoch, sent: make([]frameLog, validatorCount),
		received: make([][]wire.Message, validatorCount),
	}
	for index, validator := range epoch.Validators {
		router := NewRouter(validator.Name, m, NewOutbox(&m.sent[index]))
		router.SetView(0, epoch, nil)
		for _, peer := range epoch.Validators {
			router.SetConnected(peer.Name, peer != validator)
		}
		m.routers = append(m.routers, router)
	}
	return m
}

func (m *mesh) runFor(duration time.Duration) {
	for end := m.now + duration; m.now < end; m.now += time.Millisecond {
		for sender, router := range m.routers {
			router.Flush()
			router.outbox.Flush(m.now)
			for _, frame := range m.sent[sender] {
				m.deliverFrame(sender, frame)
			}
			m.sent[sender] = nil
		}
	}
}

func (m *mesh) deliverFrame(sender int, sent sentFrame) {
	receiver, _ := m.epoch.FindValidator(sent.peer)
	frame, err := wire.DecodeFrame(sent.data)
	require.NoError(m.t, err)
	if m.isDown[receiver] {
		return
	}
	if sender/siteSize != receiver/siteSize {
		m.crossingCounts[receiver/siteSize]++
	}
	for _, message := range frame.Messages {
		if relayed, isRelayed := message.(*wire.Relayed); isRelayed {
			m.routers[receiver].Handle(m.epoch.Validators[sender].Name, relayed)
			message = relayed.Content
		}
		m.received[receiver] = append(m.received[receiver], message)
	}
}

func (m *mesh) requireDeliveryToAll(origin int, expected wire.Message) {
	m.t.Helper()
	for validator, messages := range m.received {
		if validator != origin && !m.isDown[validator] {
			require.Contains(m.t, messages, expected, "validator %d", validator)
		}
	}
}

// sendBatch returns the message in which the other validators receive the batch.
func (m *mesh) sendBatch(origin, byteCount int) wire.Message {
	batch := &chain.Batch{Encoded: make([]byte, byteCount)}
	m.routers[origin].SendBatch(batch, false)
	return &wire.Batches{Encoded: [][]byte{batch.Encoded}}
}

func (m *mesh) listReceivedVoters(validator int) (voters chain.Bitmap) {
	for _, message := range m.received[validator] {
		for voter := range message.(*wire.Votes).Signers.IterateIndexes() {
			voters.Set(voter)
		}
	}
	return voters
}

func buildPrevote(validator int, round int32) chain.Vote {
	return chain.Vote{Ballot: chain.Ballot{Step: chain.StepPrevote, Height: 1, Round: round}, Validator: validator}
}

func TestBatchReachesEveryoneAndCrossesIntoEachSiteAtMostTwice(t *testing.T) {
	for byteCount, maxCrossingCount := range map[int]int{300: 2, BulkBytes: 1} {
		for origin := range siteSize {
			m := newMesh(t)
			expected := m.sendBatch(origin, byteCount)
			m.runFor(200 * time.Millisecond)
			m.requireDeliveryToAll(origin, expected)
			require.Zero(t, m.crossingCounts[0])
			require.LessOrEqual(t, slices.Max(m.crossingCounts[:]), maxCrossingCount)
		}
	}
}

func TestBatchReachesEveryoneWhicheverRelayDisconnects(t *testing.T) {
	for _, byteCount := range []int{300, BulkBytes} {
		for failed := 1; failed < validatorCount; failed++ {
			m := newMesh(t)
			m.isDown[failed] = true
			expected := m.sendBatch(0, byteCount)
			m.runFor(resendWindow / 2)
			for _, router := range m.routers {
				router.SetConnected(m.epoch.Validators[failed].Name, false)
			}
			m.runFor(200 * time.Millisecond)
			m.requireDeliveryToAll(0, expected)
		}
	}
}

func TestProposalReachesEveryoneWhicheverRelayIsSilent(t *testing.T) {
	header := &chain.Header{Height: 1}
	ballot := chain.Ballot{
		Step: chain.StepPropose, Height: 1, BlockHash: header.ComputeHash(), ValidRound: chain.NoRound,
	}
	proposal := &wire.Proposal{Vote: chain.Vote{Ballot: ballot}, CompactBlock: &wire.CompactBlock{Header: header}}
	frame, err := wire.DecodeFrame(wire.EncodeFrame(0, proposal))
	require.NoError(t, err)
	for silent := 1; silent < validatorCount; silent++ {
		for height := range uint64(siteSize) {
			m := newMesh(t)
			m.isDown[silent] = true
			m.routers[0].SetView(height*distributorTermHeights, m.epoch, nil)
			m.routers[0].SendProposal(proposal)
			m.runFor(5 * time.Millisecond)
			m.requireDeliveryToAll(0, frame.Messages[0])
		}
	}
}

func TestEachSitesVotesCrossInABoundedNumberOfBundles(t *testing.T) {
	const earlyBundleCount = 2
	m := newMesh(t)
	for validator, router := range m.routers {
		router.SendVote(buildPrevote(validator, 0))
	}
	m.runFor(20 * time.Millisecond)
	for site := range siteCount {
		require.LessOrEqual(t, m.crossingCounts[site], (len(redundantPaths)+earlyBundleCount)*(siteCount-1))
		for _, path := range redundantPaths {
			relay := m.routers[0].Mesh.chooseVoteRelay(site, 1, path)
			require.Equal(t, validatorCount, m.routers[relay].ListVoters(1).CountIndexes())
		}
	}
}

func TestForgedAndFutureVotesOfOneMemberDoNotDisplaceItsNeighbours(t *testing.T) {
	const faulty = 0
	m := newMesh(t)
	localRelay := m.routers[0].Mesh.chooseVoteRelay(0, 1, pathFastest)
	remoteRelay := m.routers[0].Mesh.chooseVoteRelay(1, 1, pathFastest)
	sendAsFaulty := func(vote chain.Vote) {
		m.routers[localRelay].Handle(m.epoch.Validators[faulty].Name,
			&wire.Relayed{Hop: wire.HopCollect, Content: wire.NewSingleVote(vote)})
	}
	sendAsFaulty(buildPrevote(3, 0))
	m.routers[2].SendVote(buildPrevote(2, 0))
	m.runFor(time.Millisecond)
	for round := range int32(10 * maxAggregations) {
		sendAsFaulty(buildPrevote(faulty, round+1))
	}
	require.LessOrEqual(t, len(m.routers[localRelay].votes.aggregations), maxAggregations)
	m.runFor(20 * time.Millisecond)
	require.Equal(t, []int{faulty, 2}, slices.Collect(m.listReceivedVoters(remoteRelay).IterateIndexes()))
}

func TestContentWithAnInvalidRouteIsNotForwarded(t *testing.T) {
	const sender, receiver = 0, siteSize
	for name, test := range map[string]struct {
		route       []byte
		isForwarded bool
	}{
		"valid":                 {[]byte{wire.NoSite, 0, 1}, true},
		"cycle":                 {[]byte{2, 0, 1}, false},
		"sender is not parent":  {[]byte{wire.NoSite, 2, 0}, false},
		"root is not origin":    {[]byte{2, 0, wire.NoSite}, false},
		"site outside of epoch": {[]byte{9, 0, 1}, false},
		"too short":             {[]byte{wire.NoSite}, false},
	} {
		m := newMesh(t)
		content := &wire.Batches{Encoded: [][]byte{make([]byte, 300)}}
		m.routers[receiver].Handle(m.epoch.Validators[sender].Name,
			&wire.Relayed{Hop: wire.HopCross, Route: test.route, Content: content})
		m.runFor(200 * time.Millisecond)
		require.Equal(t, test.isForwarded, len(slices.Concat(m.received...)) > 0, name)
	}
}

// quorumTally holds a quorum for every step.
type quorumTally struct{}

func (quorumTally) GetQuorum(int32, chain.Step) *chain.Certificate    { return new(chain.Certificate) }
func (quorumTally) HasAnyQuorum(int32, chain.Step) bool               { return true }
func (quorumTally) ListGroups(int32, chain.Step) []*chain.Certificate { return nil }

func TestVotersThatArriveAfterTheDecisionAreReportedToTheSite(t *testing.T) {
	const lateCount = siteSize
	m := newMesh(t)
	sendPrecommits := func(start, end int) {
		for validator := start; validator < end; validator++ {
			m.routers[validator].SendVote(chain.Vote{
				Ballot: chain.Ballot{Step: chain.StepPrecommit, Height: 1}, Validator: validator,
			})
		}
		m.runFor(20 * time.Millisecond)
	}
	relay := m.routers[m.routers[0].Mesh.chooseVoteRelay(0, 1, pathFastest)]
	sendPrecommits(0, validatorCount-lateCount)
	relay.DeliverQuorums(1, quorumTally{})
	relay.SetView(1, m.epoch, nil)
	sendPrecommits(validatorCount-lateCount, validatorCount)
	relay.SetView(2, m.epoch, nil)
	m.runFor(20 * time.Millisecond)

	var voterCounts []int
	for _, message := range m.received[0] {
		if voters, isVoters := message.(*wire.Voters); isVoters {
			voterCounts = append(voterCounts, voters.Validators.CountIndexes())
		}
	}
	require.Equal(t, []int{validatorCount - lateCount, validatorCount}, voterCounts)
}

func TestHandedOverBundleFromASlowLinkIsNotBroadcastAgain(t *testing.T) {
	for _, isHandedOver := range []bool{false, true} {
		router := newMesh(t).routers[0]
		origin := (router.Mesh.site + 1) % len(router.Mesh.epoch.Sites)
		router.Mesh.Links.roundTrips[router.Mesh.site][origin] = SlowRoundTrip
		route := bytes.Repeat([]byte{wire.NoSite}, len(router.Mesh.epoch.Sites))
		route[router.Mesh.site] = byte(origin)
		router.performRequest(&wire.Relayed{
			Hop: wire.HopCross, OriginSite: byte(origin), Route: route, IsHandedOver: isHandedOver,
			Content: &wire.Batches{Encoded: [][]byte{make([]byte, chain.MinBatchBytes)}},
		})
		require.Equal(t, isHandedOver, len(router.batches.collected) == 0)
	}
}

// A downloaded block can start an epoch while a proposal waits for its sync, before the next prediction.
func TestProposalAfterAnEpochChangeIgnoresTheRemovedUpcomingProposer(t *testing.T) {
	m := newMesh(t)
	router := m.routers[0]
	router.SetUpcomingProposers([]int{validatorCount - 1})
	smallerEpoch, err := ledgertest.NewGenesis(validatorCount-1, 0).BuildEpoch()
	require.NoError(t, err)
	router.SetView(1, smallerEpoch, nil)
	require.NotPanics(t, func() {
		router.SendProposal(&wire.Proposal{CompactBlock: &wire.CompactBlock{Header: new(chain.Header)}})
	})
}
