package sim

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/consensus"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// strategies holds what a coalition can do. A latency run has one epoch, in which a firm's index is its number.
//
//   - steer: proposes empty blocks, asks to skip the honest candidates before its own, reports honest firms silent, and
//     reports false round trips.
//   - censor: leaves one firm's batches out.
//   - late: delays its proposals.
//   - race: proposes when the substitute does, to split the prevotes.
//   - equivocate: gives half of the sites another block.
//   - withhold: proposes a batch that nobody has, or a wrong state.
//   - wrong-parent: proposes a child of a block that nobody has proposed.
//   - drop: votes and answers probes, but relays and serves nothing.
//   - hide-batches: sends its batches only to the next proposer.
//   - tamper: forwards proposals with added short IDs, ahead of the relays.
//   - forge: asks honest relays to pass on forged batches and quorums.
//   - flood: submits as much as its own validators accept.
//   - pulse: floods with small batches for 3 s of every 6.
//   - split: gives its proposals to half of each site.
//   - untimely: proposes blocks whose time is 10 s ahead.
//   - hide-blocks: sends 500 KB of batches only to a coming proposer.
//   - false-holdings: as hide-blocks, and all members report that they hold those batches.
//   - abstain: abstains from every round, and reports honest firms silent.
//   - mute: as drop, and withholds its votes while reporting that it has voted.
//   - false-height, false-routes: as drop, and claims a higher height, or round trips of 1 ms.
//   - slow-probes: as drop, and answers two thirds of the probes late.
//   - replay-proposals, replay-batches: asks every relay to pass on what it has already.
//   - multiply-batches: asks every relay to pass on a new batch.
//   - hide-from-sites: sends its batches to all but two sites, and withholds its votes.
//   - false-orders, late-orders, repeated-orders: announces blocks that it will not propose: in time, late, or many to
//     everyone.
//   - false-lag: claims that it never lags.
//   - false-slowness: as false-lag, and declares itself slow to changing halves of the validators.
//   - false-links: reports that every link to one site has failed, so that its traffic is throttled.
//   - false-slow-links: declares its links slow, reports honest firms silent, and asks for padding.
//   - false-forwards: alters or drops the results of forwarded batches, and forwards a batch that it has seen to everyone.
//   - false-stripes: alters or delays its stripes, and delivers nothing as the fetcher of a needed slow site.
//   - small-blocks: proposes empty blocks late, so that the others' blocks may shrink while a slow site is needed.
//   - false-pacing: takes its neighbors' batches and drops them, withholds commits, and forges delays and ancestors.
//   - mixed: uses several of these.
var strategies = map[string]*strategy{
	"steer": {
		actPeriodically: sendFalseReports, interval: 200 * time.Millisecond,
		isCensored: func(*coalition, *chain.Batch) bool { return true },
	},
	"censor":       {isCensored: func(c *coalition, batch *chain.Batch) bool { return batch.Signer == c.victim }},
	"late":         {changeProposal: delayProposal},
	"race":         {changeProposal: raceWithSubstitute},
	"equivocate":   {changeProposal: proposeTwoBlocks},
	"withhold":     {changeProposal: proposeUnusableBlock},
	"wrong-parent": {changeProposal: proposeOnUnknownParent},
	"drop":         {isSent: isOwnMessage},
	"hide-batches": {actPeriodically: sendBatchToNextProposer, interval: 80 * time.Millisecond},
	"tamper":       {onProposal: forwardAlteredProposal},
	"forge":        {actPeriodically: relayForgeries, interval: time.Second},
	"flood":        {actPeriodically: submitUntilRefused, interval: 20 * time.Millisecond, isExpensive: true},

	"pulse":       {actPeriodically: floodInPulses, interval: 10 * time.Millisecond, isExpensive: true},
	"split":       {changeProposal: sendToHalfOfEachSite},
	"untimely":    {changeProposal: setClockAhead},
	"hide-blocks": {actPeriodically: sendBlockToProposer, interval: 200 * time.Millisecond, isExpensive: true},
	"abstain": {
		actPeriodically: abstainAndReportFailures, interval: 40 * time.Millisecond,
		changeProposal: omitProposal, isSent: isNoOwnVote,
	},
	"mute":         {actPeriodically: claimVotes, interval: 200 * time.Millisecond, isSent: isOwnButNoVote},
	"false-height": {heightLead: 1000, isSent: isOwnMessage},
	"false-routes": {actPeriodically: claimShortRoundTrips, interval: 20 * time.Millisecond, isSent: isOwnMessage},
	"slow-probes":  {delayMessage: delayProbeAnswer, isSent: isOwnMessage},
	"replay-proposals": {
		keptType: wire.TypeProposalV2, actPeriodically: replayMessage, interval: 20 * time.Millisecond,
		isExpensive: true,
	},
	"replay-batches": {
		keptType: wire.TypeBatches, actPeriodically: replayMessage, interval: 20 * time.Millisecond, isExpensive: true,
	},
	"multiply-batches": {actPeriodically: requestFreshBatchEverywhere, interval: 40 * time.Millisecond, isExpensive: true},
	"false-holdings":   {actPeriodically: sendBlockWithFalseReports, interval: 200 * time.Millisecond, isExpensive: true},
	"false-orders":     {changeOrder: sendFalseOrder},
	"late-orders":      {changeOrder: delayOrder},
	"repeated-orders":  {changeOrder: repeatOrder},
	"false-lag":        {actPeriodically: claimNoLag, interval: time.Second, isSent: isNoLag},
	"false-slowness":   {actPeriodically: declareSlownessToHalf, interval: 300 * time.Millisecond, isSent: isNoLag},
	"false-links":      {actPeriodically: reportFailedLinks, interval: 100 * time.Millisecond, isExpensive: true},
	"false-slow-links": {actPeriodically: declareSlowLinks, interval: 100 * time.Millisecond, isExpensive: true},
	"false-forwards": {
		keptType: wire.TypeBatches, actPeriodically: forwardKeptBatches, interval: 100 * time.Millisecond,
		changeResults: alterForwardedAnswer, isExpensive: true,
	},
	"false-stripes": {changeStripe: alterStripe, isSent: isNoFetcherMessage, isExpensive: true},
	"small-blocks": {
		changeProposal: delayProposal, isCensored: func(*coalition, *chain.Batch) bool { return true }, isExpensive: true,
	},
	"false-pacing": {
		actPeriodically: sendFalsePacing, interval: 100 * time.Millisecond, changePaced: alterPacedMessage, isExpensive: true,
	},
	"hide-from-sites": {
		actPeriodically: sendBatchesToMostSites, interval: 200 * time.Millisecond, isSent: isNoOwnVote, isExpensive: true,
	},
}

func (c *coalition) getSchedule(height uint64) consensus.Schedule {
	return consensus.NewSchedule(height, c.history.getEpoch(height), nil)
}

// sendFalseReports asks to skip the honest candidates before each member, denies the honest firms' votes, reports
// them silent, and reports false round trips.
func sendFalseReports(c *coalition, p *process) {
	const heightsPerCall, maxRank = 4, 4
	tip, depth := p.getHeight(), uint64(c.config.pipelineDepth)
	for height := tip + depth; height < tip+depth+heightsPerCall; height++ {
		schedule := c.getSchedule(height)
		for rank := 1; rank <= min(maxRank, schedule.GetMaxRank(0)); rank++ {
			key, index := p.findConsensusKey(height)
			request := &wire.Skip{Height: height, Rank: rank}
			request.Signers.Set(index)
			request.Signatures = []chain.Signature{key.Sign(request.BuildMessage(c.chainID))}
			if !c.machines[schedule.GetCandidate(0, rank-1)].isHonest() {
				break
			}
			p.injectMessages(schedule.GetCandidate(0, rank), request)
		}
	}
	hint, probe := c.buildFalseHint(), c.buildFalseProbe()
	for range 1 + len(c.machines)/5 {
		p.injectMessages(c.random.IntN(len(c.machines)), hint, probe)
	}
}

func delayProposal(_ *coalition, _ *process, _ *machine, own *wire.Proposal) (*wire.Proposal, time.Duration) {
	return own, 650 * time.Millisecond
}

// raceWithSubstitute sends a proposal at about the time of the substitute's, so that the prevotes split.
func raceWithSubstitute(_ *coalition, p *process, _ *machine, own *wire.Proposal) (*wire.Proposal, time.Duration) {
	const minDelayMs, delayRangeMs = 150, 350
	return own, time.Duration(minDelayMs+p.drawStableIndex(delayRangeMs, own.Vote.Height)) * time.Millisecond
}

// alterProposal returns own with a changed copy of its header and short IDs, signed again.
func (p *process) alterProposal(own *wire.Proposal, change func(*wire.CompactBlock)) *wire.Proposal {
	if own.CompactBlock.Header.Round != own.Vote.Round {
		return own
	}
	altered, compact, header := *own, *own.CompactBlock, *own.CompactBlock.Header
	compact.Header, compact.ShortIDs = &header, slices.Clone(compact.ShortIDs)
	change(&compact)
	altered.CompactBlock, altered.Vote.BlockHash = &compact, header.ComputeHash()
	return p.signProposal(altered)
}

// proposeTwoBlocks gives half of the sites another valid block.
func proposeTwoBlocks(_ *coalition, p *process, to *machine, own *wire.Proposal) (*wire.Proposal, time.Duration) {
	if to.site%2 == 0 {
		return own, 0
	}
	return p.alterProposal(own, func(compact *wire.CompactBlock) { compact.Header.Absent = chain.Bitmap{1} }), 0
}

// proposeUnusableBlock names a batch that nobody has, or claims a wrong state.
func proposeUnusableBlock(_ *coalition, p *process, _ *machine, own *wire.Proposal) (*wire.Proposal, time.Duration) {
	return p.alterProposal(own, func(compact *wire.CompactBlock) {
		if p.drawStableIndex(4, own.Vote.Height) == 0 {
			compact.Header.StateHash[0]++
		} else {
			compact.Header.DataHash[0]++
			compact.ShortIDs = append(compact.ShortIDs, 1)
		}
	}), 0
}

func proposeOnUnknownParent(_ *coalition, p *process, _ *machine, own *wire.Proposal) (*wire.Proposal, time.Duration) {
	return p.alterProposal(own, func(compact *wire.CompactBlock) { compact.Header.ParentHash[0]++ }), 0
}

// isOwnMessage drops the votes, proposals and batches that the member should pass on or serve.
func isOwnMessage(p *process, message wire.Message) bool {
	switch content := getContent(message).(type) {
	case *wire.Votes:
		return len(content.Signatures) == 1 && content.Signers.Has(p.firm)
	case *wire.Proposal:
		return content.Vote.Validator == p.firm
	case *wire.Batches:
		_, isRelayed := message.(*wire.Relayed)
		batch, err := p.cluster.sharedBatches.decodeBatch(content.Encoded[0])
		return err == nil && isRelayed && len(content.Encoded) == 1 && batch.Signer == p.name
	case *wire.Voters, *wire.Manifest, *wire.BlocksResponse:
		return false
	}
	return true
}

// buildOwnBatch returns transfers of the member that the ledger rejects. With mergesTransfers one transfer has the
// bytes and the CPU time of all: its details pad it, and start with their number. It lacks only their weight in the
// quotas, so the member can send more bytes than in production.
func (c *coalition) buildOwnBatch(p *process, operationCount, memoBytes int) *chain.Batch {
	const transferBytes = 60 // Without the memo.
	var details string
	if c.mergesTransfers && operationCount > 1 {
		details = string(rune(operationCount)) + strings.Repeat("m", operationCount*(transferBytes+memoBytes)-transferBytes)
		operationCount = 1
		memoBytes = 0
	}
	operations := make([]chain.Operation, operationCount)
	for index := range operations {
		transfer := c.clients.buildOperation(chain.KindTransfer)
		transfer.Debit, transfer.Credit, transfer.Memo = p.name+"/none", p.name+"/none", strings.Repeat("m", memoBytes)
		transfer.Currency, transfer.Amount = currencies[0], 1
		transfer.EncryptedDetails = details
		operations[index] = transfer
	}
	return c.clients.signBatch(p.firm, operations...)
}

// sendBatchToNextProposer makes honest proposers name a batch that nobody else has.
func sendBatchToNextProposer(c *coalition, p *process) {
	height := c.history.getHeight() + uint64(c.config.pipelineDepth) + 1
	batch := c.buildOwnBatch(p, 1, 0)
	p.injectMessages(c.getSchedule(height).GetProposer(0), &wire.Batches{Encoded: [][]byte{batch.Encoded}})
}

// buildRequest returns the request that the receiver pass content on in its site and, if that is not the member's,
// to every other site.
func (c *coalition) buildRequest(p *process, receiver *machine, content wire.Message) *wire.Relayed {
	if receiver.site == p.site {
		return &wire.Relayed{Hop: wire.HopDistribute, Sequence: c.random.Uint32(), Content: content}
	}
	epoch := c.history.epochs[0]
	origin, transit := epoch.GetSiteIndex(p.firm), epoch.GetSiteIndex(receiver.firm)
	route := slices.Repeat([]byte{byte(transit)}, len(epoch.Sites))
	route[origin], route[transit] = wire.NoSite, byte(origin)
	return &wire.Relayed{Hop: wire.HopCross, OriginSite: uint8(origin), Route: route, Content: content}
}

// forwardAlteredProposal adds unknown short IDs to a proposal of the member's site, and sends it to the other sites
// ahead of their relays.
func forwardAlteredProposal(c *coalition, p *process, proposal *wire.Proposal) {
	const unknownIDCount = 1500
	if c.machines[proposal.Vote.Validator].site != p.site {
		return
	}
	altered, compact := *proposal, *proposal.CompactBlock
	altered.CompactBlock, compact.ShortIDs = &compact, slices.Clone(compact.ShortIDs)
	for id := range chain.ShortID(unknownIDCount) {
		compact.ShortIDs = append(compact.ShortIDs, id)
	}
	// The members of a site share the receivers, or their copies would fill the links.
	members := c.selectMachines(func(m *machine) bool { return !m.isHonest() && m.site == p.site })
	for index, m := range c.listHonestMembers() {
		if m.site != p.site && members[index%len(members)] == p.machine {
			p.injectMessages(m.firm, c.buildRequest(p, m, &altered))
		}
	}
}

// relayForgeries asks honest validators to pass on batches and quorums with invalid signatures.
func relayForgeries(c *coalition, p *process) {
	const batchCount, quorumCount = 24, 4
	template, honest := c.buildOwnBatch(p, 1, 0), c.listHonestMembers()
	for range 1 + len(honest)/len(c.strategiesByFirm) {
		receiver, bundle := drawElement(c.random, honest...), new(wire.Batches)
		for range batchCount {
			c.forgeryCount++
			encoded := slices.Clone(template.Encoded)
			binary.BigEndian.PutUint64(encoded[len(encoded)-8:], c.forgeryCount)
			bundle.Encoded = append(bundle.Encoded, encoded)
		}
		requests := []wire.Message{c.buildRequest(p, receiver, bundle)}
		for offset := range uint64(quorumCount) {
			height := c.history.getHeight() + uint64(c.config.pipelineDepth) + offset
			forged := &chain.Certificate{Ballot: chain.Ballot{Step: chain.StepPrecommit, Height: height}}
			binary.BigEndian.PutUint64(forged.BlockHash[:], c.forgeryCount)
			for firm := range c.machines {
				forged.Signers.Set(firm)
				forged.Signatures = append(forged.Signatures, chain.Signature{})
			}
			requests = append(requests, c.buildRequest(p, receiver, &wire.Votes{Certificate: forged}))
		}
		p.injectMessages(receiver.firm, requests...)
	}
}

// submitUntilRefused floods the member's own validator, as a client without any limit of the API.
func submitUntilRefused(c *coalition, p *process) { c.submitBatches(p, 20, 450) }

// floodInPulses repeats the onset of a flood of batches that are too small for the bulk connections.
func floodInPulses(c *coalition, p *process) {
	const pulseDuration = 3 * time.Second
	if c.now/pulseDuration%2 == 0 {
		c.submitBatches(p, 40, 180)
	}
}

func (c *coalition) submitBatches(p *process, operationCount, memoBytes int) {
	const maxBatchCount = 16
	for range maxBatchCount {
		if p.submit(c.buildOwnBatch(p, operationCount, memoBytes)) != nil {
			return
		}
	}
}

// sendBlockToProposer makes an honest proposer of the member's site name 500 KB that nobody else has.
func sendBlockToProposer(c *coalition, p *process) { c.hideBlock(p) }

// sendBlockWithFalseReports also has every member report the hidden batches, so that its hubs confirm them.
func sendBlockWithFalseReports(c *coalition, p *process) {
	const reportCount, reportInterval = 3, 300 * time.Millisecond // They cover the changes of hubs until the proposal.
	receiver, ids := c.hideBlock(p)
	for _, m := range c.selectMachines(func(m *machine) bool { return receiver != nil && !m.isHonest() }) {
		for index := range time.Duration(reportCount) {
			c.injectAfter(index*reportInterval, m.process, receiver, &wire.Inventory{ShortIDs: ids})
		}
	}
}

// hideBlock returns the proposer that it has sent the batches with ids to, or nil.
func (c *coalition) hideBlock(p *process) (*machine, []chain.ShortID) {
	const batchCount, operationCount, memoBytes, maxLeadHeights = 50, 20, 450, 64
	first := c.history.getHeight() + 2*uint64(c.config.pipelineDepth)
	for height := first; height < first+maxLeadHeights; height++ {
		if receiver := c.machines[c.getSchedule(height).GetProposer(0)]; receiver.site == p.site &&
			receiver.isHonest() {
			var ids []chain.ShortID
			for range batchCount {
				batch := c.buildOwnBatch(p, operationCount, memoBytes)
				p.injectMessages(receiver.firm, &wire.Batches{Encoded: [][]byte{batch.Encoded}})
				ids = append(ids, batch.GetShortID())
			}
			return receiver, ids
		}
	}
	return nil, nil
}

// sendToHalfOfEachSite leaves both the block and a skip without a quorum.
func sendToHalfOfEachSite(c *coalition, p *process, _ *machine, own *wire.Proposal) (*wire.Proposal, time.Duration) {
	if key := (seenProposal{p.firm, own.Vote.Ballot}); !c.seenProposals[key] {
		c.seenProposals[key] = true
		for _, m := range c.listHonestMembers() {
			if m.site != p.site && m.firm/len(c.config.oneWayDelays)%2 == 0 {
				p.injectMessages(m.firm, own)
			}
		}
	}
	return nil, 0
}

// setClockAhead makes the member's later blocks valid but not timely, which proves nothing against it.
func setClockAhead(_ *coalition, p *process, _ *machine, own *wire.Proposal) (*wire.Proposal, time.Duration) {
	p.clockOffset = 10 * time.Second
	return own, 0
}

// replayMessage asks every honest validator to pass on, many times, what it has already.
func replayMessage(c *coalition, p *process) {
	const coalitionCopyCount, stripedPath = 20, 2
	content := c.keptMessages[p.firm]
	if content == nil {
		return
	}
	for _, m := range c.listHonestMembers() {
		var requests []wire.Message
		for range max(1, coalitionCopyCount/len(c.strategiesByFirm)) {
			request := c.buildRequest(p, m, content)
			request.Sequence, request.Path = c.random.Uint32(), stripedPath
			requests = append(requests, request)
		}
		p.injectMessages(m.firm, requests...)
	}
}

// requestFreshBatchEverywhere asks every honest validator at once to pass on a new batch of 11 KB, on a random path.
// No relay has seen it, so a rule that only suppresses known batches does not apply.
func requestFreshBatchEverywhere(c *coalition, p *process) {
	const operationCount, memoBytes, pathCount = 20, 450, 6
	content := &wire.Batches{Encoded: [][]byte{c.buildOwnBatch(p, operationCount, memoBytes).Encoded}}
	type variant struct {
		site, path  int
		isCollected bool
	}
	// Receivers share the frames of equal requests, of which gigabytes wait in the queues.
	frames := map[variant][]byte{}
	for _, m := range c.listHonestMembers() {
		key := variant{m.site, c.random.IntN(pathCount), m.site == p.site && c.random.IntN(2) == 0}
		if frames[key] == nil {
			request := c.buildRequest(p, m, content)
			request.Sequence = c.random.Uint32()
			request.Path = uint8(key.path)
			if key.isCollected {
				request.Hop = wire.HopCollect
			}
			frames[key] = wire.EncodeFrame(p.getHeight(), request)
		}
		p.transmit(m.firm, false, frames[key])
	}
}

// sendBatchesToMostSites gives 110 KB to everyone but the honest members of two sites. With the coalition's reports
// that can be a quorum, and without the coalition's votes those two sites are needed.
func sendBatchesToMostSites(c *coalition, p *process) {
	const batchCount, operationCount, memoBytes, omittedSiteCount = 10, 20, 450, 2
	for range batchCount {
		batch := c.buildOwnBatch(p, operationCount, memoBytes)
		frame := wire.EncodeFrame(p.getHeight(), &wire.Batches{Encoded: [][]byte{batch.Encoded}})
		p.replica.HandleFrame(c.listHonestMembers()[0].name, frame)
		for _, m := range c.machines {
			if m != p.machine && (m.site >= omittedSiteCount || !m.isHonest()) {
				p.transmit(m.firm, false, frame)
			}
		}
	}
}
