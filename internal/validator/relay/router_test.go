package relay

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/consensus"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const siteCount, siteSize, validatorCount = 3, 6, siteCount * siteSize

type emptyBlockLog struct{}

func (emptyBlockLog) GetRange() (base, height uint64) { return 1, 0 }

type sentFrame struct {
	peer string
	data []byte
}

// frameLog is a component.Network that records the frames.
type frameLog []sentFrame

func (l *frameLog) Send(peer string, _ bool, frame []byte) { *l = append(*l, sentFrame{peer, frame}) }

// mesh connects routers without delay. Validator i is in site i / siteSize.
type mesh struct {
	t       *testing.T
	now     time.Duration
	epoch   *chain.Epoch
	tables  []*peers.Table
	routers []*Router
	sent    []frameLog
	// batches holds every batch that buildBatch has returned, by its bytes.
	batches map[string]*chain.Batch
	// received holds the contents of each validator's messages.
	received [][]wire.Message
	// crossingCounts counts the frames from other sites into each site.
	crossingCounts [siteCount]int
	isDown         [validatorCount]bool
}

func (m *mesh) GetMonotonic() time.Duration { return m.now }
func (m *mesh) GetWallTime() time.Time      { return time.UnixMilli(ledgertest.StartTimeMs).Add(m.now) }

var testEpoch = sync.OnceValues(func() (*chain.Epoch, error) {
	genesis := ledgertest.NewGenesis(validatorCount, 0)
	genesis.Sites = nil
	for index := range genesis.Firms {
		genesis.Firms[index].Site = fmt.Sprint("site-", index/siteSize)
	}
	return genesis.BuildEpoch()
})

func newMesh(t *testing.T) *mesh {
	epoch, err := testEpoch()
	require.NoError(t, err)
	m := &mesh{
		t: t, now: time.Second, epoch: epoch, sent: make([]frameLog, validatorCount),
		received: make([][]wire.Message, validatorCount), batches: map[string]*chain.Batch{},
	}
	for index, validator := range epoch.Validators {
		env := &component.Environment{
			Name: validator.Name, Clock: m, Outbox: component.NewOutbox(&m.sent[index]), Emit: func(event.Event) {},
		}
		table := peers.NewTable(env, emptyBlockLog{})
		table.Participation.UpdateEpoch(m.getView(index))
		table.UpdateRelays(m.getView(index), nil)
		for _, peer := range slices.Delete(slices.Clone(epoch.Validators), index, index+1) {
			table.AddPeer(m.getView(index), peer.Name)
		}
		table.UpdateRelays(m.getView(index), nil)
		env.Outbox.Flush(m.now)
		m.sent[index] = nil // The probes of the new connections.
		m.tables = append(m.tables, table)
		m.routers = append(m.routers, NewRouter(env, table.Mesh, Options{}))
	}
	m.setHeight(0)
	return m
}

func (m *mesh) getName(validator int) string { return m.epoch.Validators[validator].Name }

func (m *mesh) getView(validator int) component.View {
	return component.View{Now: m.now, Epoch: m.epoch, Self: validator}
}

func (m *mesh) setHeight(height uint64) {
	for index, router := range m.routers {
		view := m.getView(index)
		view.Height = height
		router.SetTip(view)
	}
}

func (m *mesh) runFor(duration time.Duration) {
	for end := m.now + duration; m.now < end; m.now += time.Millisecond {
		for sender, router := range m.routers {
			router.Advance(m.now)
			router.env.Outbox.Flush(m.now)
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
		switch typed := message.(type) {
		case *wire.Relayed:
			m.handleRequest(sender, receiver, *typed)
			message = typed.Content
		case *wire.Batches:
			m.routers[receiver].RecordDistribution(m.tables[receiver].FindPeer(m.getName(sender)), typed)
		case *wire.DirectRequest:
			m.routers[receiver].HandleDirectRequest(m.getName(sender))
			continue
		}
		m.received[receiver] = append(m.received[receiver], message)
	}
}

func (m *mesh) handleRequest(sender, receiver int, request wire.Relayed) {
	content, isBatches := request.Content.(*wire.Batches)
	if !isBatches {
		m.routers[receiver].HandleRequest(m.getName(sender), &request)
		return
	}
	var batches []*chain.Batch
	for _, encoded := range content.Encoded {
		batches = append(batches, m.batches[string(encoded)])
	}
	m.routers[receiver].HandleBatches(m.getName(sender), &request, batches)
}

// buildBatch returns a new batch of byteCount bytes, which has only the fields that the relays read.
func (m *mesh) buildBatch(signer, byteCount int) *chain.Batch {
	batch := &chain.Batch{Signer: m.getName(signer), Encoded: make([]byte, byteCount)}
	binary.BigEndian.PutUint32(batch.Encoded, uint32(len(m.batches)))
	batch.ID = chain.ComputeHash("", batch.Encoded[:4])
	m.batches[string(batch.Encoded)] = batch
	return batch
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
	batch := m.buildBatch(origin, byteCount)
	m.routers[origin].sendAccepted([]*chain.Batch{batch})
	return wire.NewBatches([]*chain.Batch{batch})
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
	for _, byteCount := range []int{300, component.StripedBytes, component.BulkBytes} {
		for origin := range siteSize {
			m := newMesh(t)
			expected := m.sendBatch(origin, byteCount)
			m.runFor(200 * time.Millisecond)
			m.requireDeliveryToAll(origin, expected)
			require.Zero(t, m.crossingCounts[0])
			require.LessOrEqual(t, slices.Max(m.crossingCounts[:]), 2)
		}
	}
}

func TestBatchReachesEveryoneWhicheverRelayDisconnects(t *testing.T) {
	for _, byteCount := range []int{300, component.StripedBytes, component.BulkBytes} {
		for failed := 1; failed < validatorCount; failed++ {
			m := newMesh(t)
			m.isDown[failed] = true
			expected := m.sendBatch(0, byteCount)
			m.runFor(resendWindow / 2)
			for _, table := range slices.Delete(slices.Clone(m.tables), failed, failed+1) {
				table.RemovePeer(table.FindPeer(m.getName(failed)))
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
			m.setHeight(height * termHeights)
			m.routers[0].sendProposal(proposal)
			m.runFor(5 * time.Millisecond)
			m.requireDeliveryToAll(0, frame.Messages[0])
		}
	}
}

func TestEachSitesVotesCrossInABoundedNumberOfBundles(t *testing.T) {
	const earlyBundleCount = 2
	m := newMesh(t)
	for validator, router := range m.routers {
		router.sendVote(buildPrevote(validator, 0))
	}
	m.runFor(20 * time.Millisecond)
	for site := range siteCount {
		require.LessOrEqual(t, m.crossingCounts[site], (defaultPathCount+earlyBundleCount)*(siteCount-1))
		for _, path := range m.routers[0].paths {
			relay := m.routers[0].chooseRelay(site, 1, path)
			require.Equal(t, validatorCount, m.routers[relay].ListVoters(1).CountIndexes())
		}
	}
}

func TestForgedAndFutureVotesOfOneMemberDoNotDisplaceItsNeighbours(t *testing.T) {
	const faulty = 0
	m := newMesh(t)
	localRelay := m.routers[0].chooseRelay(0, 1, pathFastest)
	remoteRelay := m.routers[0].chooseRelay(1, 1, pathFastest)
	sendAsFaulty := func(vote chain.Vote) {
		m.handleRequest(faulty, localRelay, wire.Relayed{Hop: wire.HopCollect, Content: wire.NewSingleVote(vote)})
	}
	sendAsFaulty(buildPrevote(3, 0))
	m.routers[2].sendVote(buildPrevote(2, 0))
	m.runFor(time.Millisecond)
	for round := range int32(10 * maxAggregations) {
		sendAsFaulty(buildPrevote(faulty, round+1))
	}
	require.LessOrEqual(t, len(m.routers[localRelay].aggregations), maxAggregations)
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
		content := wire.NewBatches([]*chain.Batch{m.buildBatch(sender, 300)})
		m.handleRequest(sender, receiver, wire.Relayed{Hop: wire.HopCross, Route: test.route, Content: content})
		m.runFor(200 * time.Millisecond)
		require.Equal(t, test.isForwarded, len(slices.Concat(m.received...)) > 0, name)
	}
}

func TestVotersThatArriveAfterTheDecisionAreReportedToTheSite(t *testing.T) {
	const lateCount = siteSize
	m := newMesh(t)
	sendPrecommits := func(start, end int) {
		for validator := start; validator < end; validator++ {
			m.routers[validator].sendVote(chain.Vote{
				Ballot: chain.Ballot{Step: chain.StepPrecommit, Height: 1}, Validator: validator,
			})
		}
		m.runFor(20 * time.Millisecond)
	}
	relay := m.routers[m.routers[0].chooseRelay(0, 1, pathFastest)]
	sendPrecommits(0, validatorCount-lateCount)
	tally := consensus.NewMachine(1, m.epoch, func(chain.Hash) consensus.Validity { return consensus.Unknown })
	for validator := range m.epoch.Validators {
		tally.AddVote(chain.Vote{Ballot: chain.Ballot{Step: chain.StepPrecommit, Height: 1}, Validator: validator})
	}
	relay.DeliverQuorums(func(uint64) *consensus.Machine { return tally })
	m.setHeight(1)
	sendPrecommits(validatorCount-lateCount, validatorCount)
	m.setHeight(2)
	m.runFor(20 * time.Millisecond)

	var voterCounts []int
	for _, message := range m.received[0] {
		if voters, isVoters := message.(*wire.Voters); isVoters {
			voterCounts = append(voterCounts, voters.Validators.CountIndexes())
		}
	}
	require.Equal(t, []int{validatorCount - lateCount, validatorCount}, voterCounts)
}

func TestBundleFromASlowLinkIsBroadcastAgainUnlessItWasHandedOver(t *testing.T) {
	const originSite = 1
	for _, isHandedOver := range []bool{false, true} {
		m := newMesh(t)
		m.tables[0].Mesh.Links.ListRoundTrips()[originSite] = peers.SlowRoundTrip
		request := wire.Relayed{
			Hop: wire.HopCross, OriginSite: originSite, Route: []byte{originSite, wire.NoSite, wire.NoSite},
			IsHandedOver: isHandedOver,
		}
		m.routers[0].carryBatches(request, []*chain.Batch{m.buildBatch(siteSize, chain.MinBatchBytes)})
		m.runFor(time.Millisecond)
		require.Equal(t, isHandedOver, m.crossingCounts[2] == 0)
	}
}

// A downloaded block can start an epoch while a proposal waits for its sync, before the next prediction.
func TestProposalAfterAnEpochChangeIgnoresTheRemovedUpcomingProposer(t *testing.T) {
	m := newMesh(t)
	router := m.routers[0]
	router.HandleTurn(component.Turn{UpcomingProposers: []int{validatorCount - 1}})
	smallerEpoch, err := ledgertest.NewGenesis(validatorCount-1, 0).BuildEpoch()
	require.NoError(t, err)
	view := component.View{Height: 1, Epoch: smallerEpoch}
	m.tables[0].Participation.UpdateEpoch(view)
	m.tables[0].UpdateRelays(view, nil)
	router.SetTip(view)
	require.NotPanics(t, func() {
		router.sendProposal(&wire.Proposal{CompactBlock: &wire.CompactBlock{Header: new(chain.Header)}})
	})
}

func TestVotesTakeTheConfiguredNumberOfPaths(t *testing.T) {
	for pathCount := 2; pathCount <= len(consensusPaths); pathCount++ {
		m := newMesh(t)
		for index, router := range m.routers {
			m.routers[index] = NewRouter(router.env, router.mesh, Options{VotePathCount: pathCount})
		}
		m.setHeight(0)
		m.routers[0].sendVote(buildPrevote(0, 0))
		m.runFor(20 * time.Millisecond)
		require.Equal(t, [siteCount]int{0, pathCount, pathCount}, m.crossingCounts)
	}
}

func TestBatchOnOnePathReachesEveryoneAndCrossesIntoEachSiteOnce(t *testing.T) {
	for _, byteCount := range []int{300, component.StripedBytes, component.BulkBytes} {
		m := newMesh(t)
		for index, router := range m.routers {
			m.routers[index] = NewRouter(router.env, router.mesh, Options{BatchPathCount: 1})
		}
		m.setHeight(0)
		expected := m.sendBatch(0, byteCount)
		m.runFor(200 * time.Millisecond)
		m.requireDeliveryToAll(0, expected)
		require.Equal(t, [siteCount]int{0, 1, 1}, m.crossingCounts)
	}
}

func TestDirectExchangeConcernsOnlyItsRequesterAndEnds(t *testing.T) {
	const requester, voter, bystander = 0, siteSize, 2 * siteSize
	m := newMesh(t)
	m.routers[requester].startDirectExchange()
	m.runFor(time.Millisecond)
	countDirectCopies := func(sender int) (copyCounts [validatorCount]int) {
		clear(m.received)
		m.routers[sender].sendDirectCopies(wire.NewSingleVote(buildPrevote(sender, 0)))
		m.runFor(time.Millisecond)
		for receiver, messages := range m.received {
			copyCounts[receiver] = len(messages)
		}
		return copyCounts
	}
	require.Equal(t, [validatorCount]int{requester: 1}, countDirectCopies(voter))
	require.Equal(t, 1, countDirectCopies(requester)[bystander])
	m.now += directDuration
	require.Zero(t, countDirectCopies(voter))
	require.Zero(t, countDirectCopies(requester))
}

func TestBatchesLeaveTheSiteAfterTheConfiguredBundleInterval(t *testing.T) {
	m := newMesh(t)
	for index, router := range m.routers {
		m.routers[index] = NewRouter(router.env, router.mesh, Options{BundleInterval: 100 * time.Millisecond})
	}
	m.setHeight(0)
	m.runFor(20 * time.Millisecond)
	batch := m.sendBatch(0, 300)
	m.runFor(70 * time.Millisecond)
	require.Zero(t, m.crossingCounts)
	m.runFor(2 * distributionDelay)
	m.requireDeliveryToAll(0, batch)
}

func TestEvictedAggregationDoesNotDeliverItsQuorumAgain(t *testing.T) {
	m := newMesh(t)
	router, ballot := m.routers[0], buildPrevote(0, 0).Ballot
	tally := consensus.NewMachine(ballot.Height, m.epoch, func(chain.Hash) consensus.Validity { return consensus.Valid })
	for validator := range validatorCount {
		tally.AddVote(buildPrevote(validator, 0))
	}
	requestDelivery := func() (frameCount int) {
		router.findAggregation(ballot, pathFastest)
		router.DeliverQuorums(func(uint64) *consensus.Machine { return tally })
		router.env.Outbox.Flush(m.now + repeatedQuorumDelay)
		frameCount = len(m.sent[0])
		m.sent[0] = nil
		return frameCount
	}
	require.Positive(t, requestDelivery())
	for round := range int32(maxAggregations) {
		router.findAggregation(buildPrevote(0, round+1).Ballot, pathFastest).localVoters.Set(1)
	}
	require.Zero(t, requestDelivery())
}

func TestOnlyAQuorumThatAnotherPathHasSuppliedWaitsForOtherFrames(t *testing.T) {
	for _, isOwnQuorum := range []bool{true, false} {
		m := newMesh(t)
		router, ballot := m.routers[0], buildPrevote(0, 0).Ballot
		tally := consensus.NewMachine(ballot.Height, m.epoch, func(chain.Hash) consensus.Validity { return consensus.Valid })
		aggregation := router.findAggregation(ballot, pathDirect)
		for validator := range validatorCount {
			if tally.AddVote(buildPrevote(validator, 0)); isOwnQuorum {
				aggregation.voters.Set(validator)
			}
		}
		router.DeliverQuorums(func(uint64) *consensus.Machine { return tally })
		router.env.Outbox.Flush(m.now)
		require.Equal(t, isOwnQuorum, len(m.sent[0]) > 0)
		router.env.Outbox.Flush(m.now + repeatedQuorumDelay)
		require.NotEmpty(t, m.sent[0])
	}
}
