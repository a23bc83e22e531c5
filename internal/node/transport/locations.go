package transport

import (
	"bytes"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// A standby listens at no address on chain, so two active standbys cannot dial each other. A process with a remote
// signer therefore states its listen address in its certificate. While it lacks a session with a validator, it asks one
// peer at a time where the processes are that this peer is connected to. An answer is only a hint: each of its
// addresses is dialed once, beside the known ones, and the handshake authenticates the listener as usual.
const (
	// The frames that start with these tags stay inside the mesh.
	tagLocationRequest = "wickerline/1/location-request\x00"
	tagLocations       = "wickerline/1/locations\x00"

	locationRequestInterval = maxBackoff
	locationRequestBurst    = 4
	maxLocationsBytes       = 256 << 10
	maxLocationsPerPeer     = 2
)

// location is an address at which a process of the firm name may listen.
type location struct{ name, address string }

func (l location) EncodeTo(w *codec.Writer) {
	w.PutString8(l.name)
	w.PutString8(l.address)
}

func readLocations(r *codec.Reader) []location {
	return codec.ReadList(r, 2, func(r *codec.Reader) location { return location{r.ReadString8(), r.ReadString8()} })
}

func (m *Mesh) requestLocationsPeriodically() {
	for {
		select {
		case <-m.ctx.Done():
			return
		case <-time.After(locationRequestInterval):
		}
		var sources []*session
		isPeerMissing := false
		for _, p := range *m.peers.Load() {
			switch current := p.session.Load(); {
			case p.getRecord().isObserver:
			case current == nil:
				isPeerMissing = true
			default:
				sources = append(sources, current)
			}
		}
		if isPeerMissing && len(sources) > 0 {
			source := sources[rand.IntN(len(sources))]
			source.locationRequestCount.Add(1)
			source.getSender(LaneConsensus).send([]byte(tagLocationRequest))
		}
	}
}

// handleLocationFrame reports whether it has consumed frame. It leaves an unsolicited answer or an excess request to
// the Handler, which charges the peer for a malformed frame.
func (s *session) handleLocationFrame(frame []byte) bool {
	m := s.peer.mesh
	if string(frame) == tagLocationRequest && !s.peer.getRecord().isObserver {
		if !s.peer.locationLimiter.Allow() {
			return false
		}
		w := codec.Writer{Buffer: []byte(tagLocations)}
		codec.PutList(&w, m.listLocations())
		s.getSender(LaneConsensus).send(w.Buffer)
		return true
	}
	body, isAnswer := bytes.CutPrefix(frame, []byte(tagLocations))
	if !isAnswer || len(body) > maxLocationsBytes || s.locationRequestCount.Add(-1) < 0 {
		return false
	}
	locations, err := codec.Decode(body, readLocations)
	if err != nil {
		return false
	}
	addresses := map[*peer][]string{}
	for _, l := range locations {
		if p := m.findPeer(l.name); p != nil && len(addresses[p]) < maxLocationsPerPeer && s.isPlausible(l.address) &&
			!slices.Contains(p.getRecord().addresses, l.address) {
			addresses[p] = append(addresses[p], l.address)
		}
	}
	for p := range addresses {
		if p.session.Load() == nil && p.isDialingLocations.CompareAndSwap(false, true) {
			m.goroutines.Go(func() { p.dialLocations(addresses[p]) })
		}
	}
	return true
}

func (s *session) getRemoteIP() netip.Addr {
	return s.consensus.socket.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
}

// isPlausible reports whether address is an IP address and port that another validator can have. Only a peer on this
// host may name the loopback interface.
func (s *session) isPlausible(address string) bool {
	parsed, err := netip.ParseAddrPort(address)
	ip := parsed.Addr().Unmap()
	return err == nil && (ip.IsGlobalUnicast() || ip.IsLoopback() && s.getRemoteIP().IsLoopback())
}

// listLocations returns each stated listen address, and its port at the address that the process connects from.
func (m *Mesh) listLocations() (locations []location) {
	for name, p := range *m.peers.Load() {
		current := p.session.Load()
		if current == nil {
			continue
		}
		stated, err := netip.ParseAddrPort(current.consensus.remote.listenAddress)
		if err != nil || stated.Addr().Zone() != "" {
			continue
		}
		observed := netip.AddrPortFrom(current.getRemoteIP(), stated.Port())
		if !stated.Addr().IsUnspecified() && stated != observed {
			locations = append(locations, location{name, stated.String()})
		}
		locations = append(locations, location{name, observed.String()})
	}
	return locations
}

// dialLocations runs beside dialUntilRemoved, whose dial may wait for a frozen process at the address on chain.
func (p *peer) dialLocations(addresses []string) {
	defer p.isDialingLocations.Store(false)
	for _, address := range addresses {
		record := p.getRecord()
		if p.session.Load() != nil || len(record.addresses) == 0 {
			return
		}
		if err := p.dialSessionAt(p.ctx, record.gate, address); err != nil {
			p.mesh.config.Logger.Debug("cannot connect to peer", "peer", p.name, "address", address, "error", err)
		}
	}
}
