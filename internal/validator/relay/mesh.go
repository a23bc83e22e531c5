package relay

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// Mesh is this validator's view of the others: who is connected and responsive, and how far each site is. It chooses
// routes and relays from that, and sends what needs no relay.
type Mesh struct {
	outbox *Outbox
	name   string

	epoch  *chain.Epoch
	self   int // noValidator if the firm is not in epoch.
	site   int
	height uint64 // The last decided one.
	// Links holds the measured round trips between the sites of the current epoch.
	Links *Links

	connected map[string]bool
	// isConnected repeats connected by index in epoch.
	isConnected []bool
	// A suspected validator seems to have failed, and an avoided one is alive but a poor relay.
	suspected, avoided chain.Bitmap
}

func (m *Mesh) setEpoch(epoch *chain.Epoch) {
	previous := m.epoch
	m.epoch, m.self, m.site, m.suspected = epoch, noValidator, 0, nil
	if self, isMember := epoch.FindValidator(m.name); isMember {
		m.self, m.site = self, epoch.GetSiteIndex(self)
	}
	m.isConnected = make([]bool, len(epoch.Validators))
	for index, validator := range epoch.Validators {
		m.isConnected[index] = m.connected[validator.Name]
	}
	if previous == nil || !slices.Equal(previous.Sites, epoch.Sites) || m.Links.site != m.site {
		m.Links = newLinks(m.site, len(epoch.Sites))
	}
}

func (m *Mesh) chooseEntry(site int, message *wire.Relayed) int {
	switch content := message.Content.(type) {
	case *wire.Votes:
		return m.chooseVoteRelay(site, content.Height, message.Path)
	case *wire.Proposal:
		if message.Path != pathFastest {
			// The two copies enter at different validators, or one silent relay would lose both.
			relay := m.chooseVoteRelay(site, content.Vote.Height, message.Path)
			if relay == m.chooseDistributor(site, int(message.OriginSite)) {
				return m.chooseVoteRelay(site, content.Vote.Height, pathFastest)
			}
			return relay
		}
	default:
		if message.Path > pathStriped {
			return m.chooseFurtherRelay(site, m.getDistributorSeed(site, int(message.OriginSite)), message.Path,
				noValidator)
		}
		if message.Path != pathFastest {
			return m.chooseMember(site, uint64(message.Sequence), noValidator)
		}
	}
	// The distributor holds the origin site's latest batches, which then share the proposal's packet.
	return m.chooseDistributor(site, int(message.OriginSite))
}

// chooseMember returns the first connected member of site from the offset seed, other than skipped. It
// takes an avoided validator only if there is no better one, and a suspected one only if there is no other.
func (m *Mesh) chooseMember(site int, seed uint64, skipped int) int {
	return m.chooseMemberAvoiding(site, seed, skipped, m.avoided)
}

func (m *Mesh) chooseVoteRelay(site int, height uint64, path uint8) int {
	first := m.chooseMember(site, height, noValidator)
	if path == pathFastest {
		return first
	}
	if path > pathStriped {
		return m.chooseFurtherRelay(site, height, path, first)
	}
	return m.chooseMember(site, height+uint64(len(m.epoch.GetSiteMembers(site))/2), first)
}

func (m *Mesh) chooseDistributor(site, originSite int) int {
	return m.chooseMember(site, m.getDistributorSeed(site, originSite), noValidator)
}

// chooseFurtherRelay returns the relay in site of a further path, given the seed of pathFastest's. It avoids nobody.
// The honest members of a site whose relays drop everything fall behind and are avoided, which would leave every path
// to the faulty ones for good.
func (m *Mesh) chooseFurtherRelay(site int, seed uint64, path uint8, skipped int) int {
	offset := uint64(len(m.epoch.GetSiteMembers(site)) * int(path-pathStriped) / 4)
	return m.chooseMemberAvoiding(site, seed+offset, skipped, nil)
}

func (m *Mesh) getDistributorSeed(site, originSite int) uint64 {
	spacing := max(1, len(m.epoch.GetSiteMembers(site))/len(m.epoch.Sites))
	return uint64(originSite*spacing) + m.height/distributorTermHeights
}

func (m *Mesh) chooseMemberAvoiding(site int, seed uint64, skipped int, avoided chain.Bitmap) int {
	members, fallback := m.epoch.GetSiteMembers(site), noValidator
	for offset := range members {
		validator := members[(seed+uint64(offset))%uint64(len(members))]
		switch {
		case validator == skipped || validator != m.self && !m.isConnected[validator]:
		case !m.suspected.Has(validator) && !avoided.Has(validator):
			return validator
		case fallback == noValidator || m.suspected.Has(fallback) && !m.suspected.Has(validator):
			fallback = validator
		}
	}
	return fallback
}

func (m *Mesh) isPreferred(validator int) bool {
	return (validator == m.self || m.isConnected[validator]) && !m.suspected.Has(validator) && !m.avoided.Has(validator)
}

// GetLocalRelay returns the name of the local site's first vote relay at height.
func (m *Mesh) GetLocalRelay(height uint64) string {
	if validator := m.chooseVoteRelay(m.site, height, pathFastest); validator != noValidator {
		return m.epoch.Validators[validator].Name
	}
	return m.name
}

// IsRemote reports whether peer is a validator of another site.
func (m *Mesh) IsRemote(peer string) bool {
	validator, isMember := m.epoch.FindValidator(peer)
	return isMember && m.epoch.GetSiteIndex(validator) != m.site
}

func (m *Mesh) sumStakeBehindLateLinks() (stake uint64) {
	for index, validator := range m.epoch.Validators {
		if m.Links.GetRoundTrip(m.epoch.GetSiteIndex(index)) >= LateRoundTrip {
			stake += validator.Stake
		}
	}
	return stake
}

// SendToSite sends a consensus message to the other validators of the local site.
func (m *Mesh) SendToSite(message wire.Message) {
	m.sendToEach(m.epoch.GetSiteMembers(m.site), wire.EncodeMessage(message))
}

// SendToAll sends a consensus message directly to every validator.
func (m *Mesh) SendToAll(message wire.Message) {
	encoded := wire.EncodeMessage(message)
	for site := range m.epoch.Sites {
		m.sendToEach(m.epoch.GetSiteMembers(site), encoded)
	}
}

func (m *Mesh) sendToEach(validators []int, encoded []byte) {
	for _, validator := range validators {
		if m.isConnected[validator] {
			m.outbox.Enqueue(m.epoch.Validators[validator].Name, ClassConsensus, encoded, 0)
		}
	}
}

// sendDirectly queues message for the receivers that no slow link separates from this one.
func (m *Mesh) sendDirectly(message wire.Message, class Class, deadline time.Duration, isReceiver func(name string) bool) {
	encoded := wire.EncodeMessage(message)
	for index, validator := range m.epoch.Validators {
		if m.isConnected[index] && m.Links.GetRoundTrip(m.epoch.GetSiteIndex(index)) < SlowRoundTrip &&
			isReceiver(validator.Name) {
			m.outbox.Enqueue(validator.Name, class, encoded, deadline)
		}
	}
}

func (m *Mesh) buildRoute(message *wire.Relayed) []byte {
	// If the site of a handover finds all its links slow too, the machines are overloaded or there is no better way.
	isLastResort := message.IsHandedOver && m.Links.findHandoverSite() >= 0
	if message.Path != pathFastest {
		return m.Links.buildRoute(directTransitPenalty, isLastResort && message.Path == pathStriped)
	}
	_, isData := message.Content.(*wire.Batches)
	return m.Links.buildRoute(fastestTransitPenalty, !isData || isLastResort)
}
