package transport

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"golang.org/x/time/rate"
)

func (m *Mesh) acceptConnections() {
	logSampler := &rate.Sometimes{First: 10, Interval: 10 * time.Second}
	m.inboundGate.Serve(m.listener, m.config.Logger, func(accepted net.Conn) {
		tcp := accepted.(*net.TCPConn)
		// Without peers, a handshake would make both sides log that the dialer is not a validator.
		// An observer only dials.
		if !m.hasPeers.Load() || m.config.OnlySite != "" {
			_ = tcp.Close()
			return
		}
		err := m.serveConnection(tcp)
		if err == nil {
			return
		}
		_ = tcp.Close()
		if level := getFailureLevel(err); level > slog.LevelDebug && m.ctx.Err() == nil {
			logSampler.Do(func() {
				m.config.Logger.Log(m.ctx, level, "inbound peer connection failed",
					"address", tcp.RemoteAddr().String(), "error", err)
			})
		}
	})
}

func (m *Mesh) serveConnection(tcp *net.TCPConn) error {
	c, err := m.openConnection(m.ctx, tcp, nil)
	if errors.Is(err, errEpochsServed) {
		return tcp.Close()
	} else if err != nil {
		m.counters.handshakesFailed.Add(1)
		return err
	}
	if !c.peer.inboundLimiter.Allow() {
		return fmt.Errorf("%s exceeds its connection rate", c.peer.name)
	}
	if err := c.greetAsListener(); err != nil {
		return fmt.Errorf("%s: %w", c.peer.name, err)
	}
	return nil
}
