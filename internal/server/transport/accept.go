package transport

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Limits on inbound handshakes, which unauthenticated hosts can start.
const (
	maxPendingHandshakes   = 1024
	maxHandshakesPerSecond = 1000
)

// pendingHandshakes holds the inbound connections that are still in their handshake.
type pendingHandshakes struct {
	mutex     sync.Mutex
	byAddress map[netip.Addr][]*net.TCPConn // Oldest first.
	count     int
}

func getRemoteAddress(tcp *net.TCPConn) netip.Addr {
	address, _ := tcp.RemoteAddr().(*net.TCPAddr)
	return address.AddrPort().Addr()
}

// add records tcp. At the limit it closes the oldest connection of the address that has the most, so
// that one host's idle connections cannot keep validators out.
func (h *pendingHandshakes) add(tcp *net.TCPConn) {
	h.mutex.Lock()
	address := getRemoteAddress(tcp)
	h.byAddress[address] = append(h.byAddress[address], tcp)
	h.count++
	var evicted *net.TCPConn
	if h.count > maxPendingHandshakes {
		longestCount := 0
		for _, connections := range h.byAddress {
			if len(connections) > longestCount {
				evicted, longestCount = connections[0], len(connections)
			}
		}
	}
	h.mutex.Unlock()
	if evicted != nil {
		h.remove(evicted)
		_ = evicted.Close()
	}
}

func (h *pendingHandshakes) remove(tcp *net.TCPConn) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	address := getRemoteAddress(tcp)
	if index := slices.Index(h.byAddress[address], tcp); index >= 0 {
		h.byAddress[address] = slices.Delete(h.byAddress[address], index, index+1)
		h.count--
	}
	if len(h.byAddress[address]) == 0 {
		delete(h.byAddress, address)
	}
}

func (m *Mesh) acceptConnections() {
	const retryInterval = 100 * time.Millisecond
	pending := &pendingHandshakes{byAddress: map[netip.Addr][]*net.TCPConn{}}
	limiter := rate.NewLimiter(maxHandshakesPerSecond, maxPendingHandshakes)
	logSampler := &rate.Sometimes{First: 10, Interval: 10 * time.Second}
	for limiter.Wait(m.ctx) == nil {
		accepted, err := m.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			logSampler.Do(func() { m.config.Logger.Error("cannot accept a peer connection", "error", err) })
			time.Sleep(retryInterval)
			continue
		}
		if !m.hasPeers.Load() {
			// A handshake would make both sides log that the dialer is not a validator.
			_ = accepted.Close()
			continue
		}
		tcp := accepted.(*net.TCPConn)
		pending.add(tcp)
		m.goroutines.Go(func() {
			defer pending.remove(tcp)
			err := m.serveConnection(tcp)
			if err == nil {
				return
			}
			_ = tcp.Close()
			if level := getFailureLevel(err); level > slog.LevelDebug && m.ctx.Err() == nil {
				logSampler.Do(func() {
					m.config.Logger.Log(m.ctx, level, "inbound peer connection failed", "address", tcp.RemoteAddr().String(), "error", err)
				})
			}
		})
	}
}

func (m *Mesh) serveConnection(tcp *net.TCPConn) error {
	c, err := m.openConnection(m.ctx, tcp, nil)
	if err != nil {
		m.counters.handshakesFailed.Add(1)
		return err
	}
	if !c.peer.inboundLimiter.Allow() {
		return fmt.Errorf("%s exceeds its connection rate", c.peer.name)
	}
	defer context.AfterFunc(m.ctx, func() { _ = tcp.Close() })()
	if err := c.greetAsListener(); err != nil {
		return fmt.Errorf("%s: %w", c.peer.name, err)
	}
	return nil
}
