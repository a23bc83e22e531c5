package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// strategy is what a coalition does on purpose in a latency run. Each member runs a production replica, whose
// frames the strategy changes and adds to. Any field may be nil.
type strategy struct {
	// actPeriodically runs for each member at every interval.
	actPeriodically func(*coalition, *process)
	interval        time.Duration
	// changeProposal returns what to send to a receiver for one of the member's own proposals, or nil, and how late.
	changeProposal func(c *coalition, p *process, to *machine, own *wire.Proposal) (*wire.Proposal, time.Duration)
	// changeOrder sends what replaces one of the member's orders.
	changeOrder func(c *coalition, p *process, to *machine, own *wire.Order)
	// changeResults sends what replaces the member's answer to forwarded batches.
	changeResults func(c *coalition, p *process, to *machine, own wire.Message)
	// changeStripe sends what replaces one of the member's stripes.
	changeStripe func(c *coalition, p *process, to *machine, own *wire.Stripe)
	// changePaced returns what replaces one of the member's messages of forwarding, or nil.
	changePaced func(c *coalition, own wire.Message) wire.Message
	// isSent filters the member's other messages.
	isSent func(p *process, message wire.Message) bool
	// delayMessage returns how late one of those leaves.
	delayMessage func(*coalition, wire.Message) time.Duration
	// heightLead is added to the height that the member claims.
	heightLead uint64
	// keptType selects the received messages that a member keeps to send again.
	keptType wire.Type
	// isExpensive strategies take far longer to simulate than the others, and are no part of mixedStrategy.
	isExpensive bool
	// isCensored selects the batches that members neither relay nor propose.
	isCensored func(*coalition, *chain.Batch) bool
	// onProposal runs when a member first receives another firm's proposal.
	onProposal func(*coalition, *process, *wire.Proposal)
}

// followsStrategy marks a member of a coalition, which has none of the other behaviours.
const followsStrategy behavior = 1 << 31

// mixedStrategy gives the members different strategies, in turn.
const mixedStrategy = "mixed"

// ListStrategies returns the names of the strategies in alphabetical order.
func ListStrategies() []string {
	return slices.Sorted(slices.Values(append(slices.Collect(maps.Keys(strategies)), mixedStrategy)))
}

// coalition is the faulty firms of a latency run. They share all that they know. Under every strategy they vote, so
// that no failure detector finds them, and they never help to skip a proposer.
type coalition struct {
	*cluster
	strategiesByFirm map[int]*strategy
	isActive         bool
	// mergesTransfers is explained at buildOwnBatch.
	mergesTransfers bool
	// victim is the honest firm with the most transfers.
	victim string
	// batches holds the batches that clients have signed.
	batches       map[chain.ShortID]*chain.Batch
	seenProposals map[seenProposal]bool
	forgeryCount  uint64
	// keptMessages holds, by firm, the last message of its strategy's keptType.
	keptMessages map[int]wire.Message
}

type seenProposal struct {
	firm   int
	ballot chain.Ballot
}

// chooseFaultyFirms returns count firms. The seed selects in turn random ones, the same indexes in every site, and
// as few sites as possible.
func chooseFaultyFirms(config *config, count int) []int {
	firms, siteCount := newRandom(config.seed, 2).Perm(len(config.stakes)), len(config.oneWayDelays)
	first := firms[0]
	switch config.seed % 3 {
	case 1:
		getDistance := func(firm int) int { return (firm - first/siteCount*siteCount + len(firms)) % len(firms) }
		slices.SortFunc(firms, func(a, b int) int { return cmp.Compare(getDistance(a), getDistance(b)) })
	case 2:
		getDistance := func(firm int) int { return (config.sites[firm] - config.sites[first] + siteCount) % siteCount }
		slices.SortStableFunc(firms, func(a, b int) int { return cmp.Compare(getDistance(a), getDistance(b)) })
	}
	return firms[:count]
}

func newCoalition(c *cluster, strategyName string, rowCountByFirm map[string]int, isSampled bool) (*coalition, error) {
	names := []string{strategyName}
	if strategyName == mixedStrategy {
		names = slices.DeleteFunc(ListStrategies(), func(name string) bool {
			return name == mixedStrategy || strategies[name].isExpensive
		})
	} else if strategies[strategyName] == nil {
		return nil, fmt.Errorf("strategy %q is unknown; expected one of %v", strategyName, ListStrategies())
	}
	group := &coalition{
		cluster: c, strategiesByFirm: map[int]*strategy{},
		batches: map[chain.ShortID]*chain.Batch{}, seenProposals: map[seenProposal]bool{},
		keptMessages:    map[int]wire.Message{},
		mergesTransfers: isSampled && c.config.parameters.GetProtocol().HasPaymentOperations,
	}
	for _, m := range c.machines {
		if !m.isHonest() {
			index := (int(c.config.seed%1000) + len(group.strategiesByFirm)) % len(names)
			group.strategiesByFirm[m.firm] = strategies[names[index]]
		} else if group.victim == "" || rowCountByFirm[m.name] > rowCountByFirm[group.victim] {
			group.victim = m.name
		}
	}
	return group, nil
}

// recordBatch tells the Byzantine firms of a batch that a client has signed.
func (c *cluster) recordBatch(batch *chain.Batch) {
	c.adversary.recordBatch(batch)
	if c.coalition != nil && batch.Operations[0].EncryptedDetails == "" { // No censor meets merged transfers.
		c.coalition.batches[batch.GetShortID()] = batch
	}
}

func (c *coalition) startAttack() {
	c.isActive = true
	for _, m := range c.machines {
		s := c.strategiesByFirm[m.firm]
		if s == nil || s.actPeriodically == nil {
			continue
		}
		var act func()
		act = func() {
			if p := m.process; p != nil {
				p.execute(func() { s.actPeriodically(c, p) })
			}
			c.scheduleAfter(s.interval, act)
		}
		c.scheduleAfter(c.drawDuration(0, s.interval), act)
	}
}

func getContent(message wire.Message) wire.Message {
	if relayed, isRelayed := message.(*wire.Relayed); isRelayed {
		return relayed.Content
	}
	return message
}

// changeOutgoing returns the frame that member p sends now instead of its replica's, or nil.
func (c *coalition) changeOutgoing(p *process, to *machine, data []byte) []byte {
	if !c.isActive {
		return data
	}
	frame, err := wire.DecodeFrame(data)
	if err != nil {
		return data
	}
	s := c.strategiesByFirm[p.firm]
	var kept []wire.Message
	for _, message := range frame.Messages {
		if s.changePaced != nil && slices.Contains(pacedTypes, message.GetType()) {
			if changed := s.changePaced(c, message); changed != nil {
				c.injectAfter(0, p, to, changed)
			}
			continue
		}
		switch content := getContent(message).(type) {
		case *wire.Skip:
			continue
		case *wire.ForwardResults, *wire.CommitResponse:
			if s.changeResults != nil {
				s.changeResults(c, p, to, content)
				continue
			}
		case *wire.Stripe:
			if s.changeStripe != nil && len(content.Data) > 0 {
				s.changeStripe(c, p, to, content)
				continue
			}
		case *wire.Order:
			if s.changeOrder != nil {
				s.changeOrder(c, p, to, content)
				continue
			}
		case *wire.Proposal:
			if content.Vote.Validator == p.firm && s.changeProposal != nil {
				c.sendChangedProposal(p, to, message, content)
				continue
			}
		}
		if s.isSent != nil && !s.isSent(p, message) {
			continue
		}
		var delay time.Duration
		if s.delayMessage != nil {
			delay = s.delayMessage(c, message)
		}
		if delay > 0 {
			c.injectAfter(delay, p, to, message)
		} else {
			kept = append(kept, message)
		}
	}
	if len(kept) == 0 && len(frame.Messages) > 0 {
		return nil
	}
	if len(kept) == len(frame.Messages) && s.heightLead == 0 {
		return data
	}
	return wire.EncodeFrame(frame.SenderHeight+s.heightLead, kept...)
}

func (c *coalition) injectAfter(delay time.Duration, p *process, to *machine, message wire.Message) {
	c.scheduleAfter(delay, func() { p.execute(func() { p.injectMessages(to.firm, message) }) })
}

func (c *coalition) injectToHonestFirms(p *process, messages ...wire.Message) {
	frame := wire.EncodeFrame(p.getHeight(), messages...)
	for _, m := range c.listHonestMembers() {
		p.transmit(m.firm, false, frame)
	}
}

func (c *coalition) sendChangedProposal(p *process, to *machine, message wire.Message, own *wire.Proposal) {
	changed, delay := c.strategiesByFirm[p.firm].changeProposal(c, p, to, own)
	if changed != nil {
		c.injectAfter(delay, p, to, replaceContent(message, changed))
	}
}

func replaceContent(message, content wire.Message) wire.Message {
	if relayed, isRelayed := message.(*wire.Relayed); isRelayed {
		relayed.Content = content
		return relayed
	}
	return content
}

// changeIncoming returns the frame that the replica of member p gets. It never learns that it has been skipped, or
// what the coalition has signed in its name.
func (c *coalition) changeIncoming(p *process, from *machine, frame []byte) []byte {
	if !c.isActive {
		return frame
	}
	s := c.strategiesByFirm[p.firm]
	if s.keptType == 0 && s.isCensored == nil && hasOnlyBatches(frame) {
		return frame
	}
	return rewriteFrame(frame, func(message wire.Message) wire.Message {
		if message.GetType() == s.keptType {
			c.keptMessages[p.firm] = message
		}
		switch message := message.(type) {
		case *wire.Evidence:
			return nil
		case *wire.Skip:
			if len(message.Signatures) > 1 {
				return nil
			}
		case *wire.Proposal:
			if message.Vote.Validator == p.firm {
				return nil
			}
			c.observeProposal(p, from, message)
		case *wire.Batches:
			if s.isCensored != nil {
				return c.removeCensored(s, message)
			}
		}
		return message
	})
}

func hasOnlyBatches(data []byte) bool {
	frame, _ := wire.DecodeFrame(data)
	return !slices.ContainsFunc(frame.Messages, func(message wire.Message) bool {
		return getContent(message).GetType() != wire.TypeBatches
	})
}

func (c *coalition) observeProposal(p *process, from *machine, proposal *wire.Proposal) {
	s, key := c.strategiesByFirm[p.firm], seenProposal{p.firm, proposal.Vote.Ballot}
	if c.seenProposals[key] {
		return
	}
	if c.seenProposals[key] = true; s.onProposal != nil {
		s.onProposal(c, p, proposal)
	}
	// A censoring member still needs the batches of other firms' blocks, to vote for them.
	needed := new(wire.Batches)
	for _, id := range proposal.CompactBlock.ShortIDs {
		if batch := c.batches[id]; batch != nil && s.isCensored != nil && s.isCensored(c, batch) {
			needed.Encoded = append(needed.Encoded, batch.Encoded)
		}
	}
	if len(needed.Encoded) > 0 {
		c.scheduleAfter(0, func() {
			p.deliverInput(func() { p.replica.HandleFrame(from.name, wire.EncodeFrame(from.getHeight(), needed)) })
		})
	}
}

func (c *coalition) removeCensored(s *strategy, message *wire.Batches) wire.Message {
	message.Encoded = slices.DeleteFunc(message.Encoded, func(encoded []byte) bool {
		batch, err := c.sharedBatches.decodeBatch(encoded)
		return err == nil && s.isCensored(c, batch)
	})
	if len(message.Encoded) == 0 {
		return nil
	}
	return message
}
