package api

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/node/connlimit"
	"github.com/wickerline/wickerline/internal/node/rawsocket"
)

// revocationCheckInterval bounds the time for which a revoked key keeps a connection. Until then its
// requests receive a refusal that names the cause.
const revocationCheckInterval = 5 * time.Second

// admittingListener yields only connections that are authenticated and within their signer's limit.
type admittingListener struct {
	net.Listener
	server     *Server
	tlsConfig  *tls.Config // nil on plaintext loopback.
	admitted   chan net.Conn
	ctx        context.Context // Ends when the listener closes.
	cancel     context.CancelFunc
	handshakes *connlimit.Gate
	// connections holds the admitted connections, by signer.
	connections *connlimit.Pool
}

func (s *Server) newAdmittingListener(listener net.Listener) (*admittingListener, error) {
	budget := connlimit.GetBudget()
	l := &admittingListener{
		Listener: listener, server: s, admitted: make(chan net.Conn),
		handshakes: connlimit.NewGate(budget.APIHandshakes), connections: connlimit.NewPool(budget.APIConnections),
	}
	if s.config.RequireTLS || !credential.IsLoopbackHost(getHost(listener.Addr().String())) {
		var err error
		if l.tlsConfig, err = s.buildTLSConfig(l.handshakes); err != nil {
			return nil, fmt.Errorf("API on %s requires TLS: %w", listener.Addr(), err)
		}
	}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	go l.handshakes.Serve(listener, s.config.Logger, func(tcp net.Conn) {
		if err := l.admitConnection(&countedConnection{Conn: rawsocket.Wrap(tcp)}); err != nil {
			s.config.Logger.Debug("API refused a connection", "remote", tcp.RemoteAddr().String(), "error", err)
		}
	})
	return l, nil
}

func (l *admittingListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}

// getHost returns the host of HOST:PORT, or address itself if it has no port.
func getHost(address string) string {
	if host, _, err := net.SplitHostPort(address); err == nil {
		return host
	}
	return address
}

func (s *Server) buildTLSConfig(handshakes *connlimit.Gate) (*tls.Config, error) {
	if len(s.config.Keys) == 0 {
		return nil, errors.New("no consensus key is configured")
	}
	authorities, err := newAuthoritySet(s.backend.GetStatus().Name, s.config.Keys)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, NextProtos: []string{"h2", "http/1.1"}, SessionTicketsDisabled: true,
		ClientAuth: tls.RequireAnyClientCert, DynamicRecordSizingDisabled: true,
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			authority := authorities.selectAuthority(s.backend.findActiveKey())
			return authority.IssueCertificate(hello, handshakes.IsTrusted(connlimit.GetSource(hello.Conn.RemoteAddr())))
		},
		// This runs before the client has proved that it holds the key, so it must charge nothing.
		VerifyConnection: func(state tls.ConnectionState) error {
			if _, _, err := s.authenticatePeer(state); err != nil {
				return err
			}
			return credential.VerifyDelegation(state)
		},
	}, nil
}

// authenticatePeer checks that the client certificate holds a current payment key of the signer it names.
func (s *Server) authenticatePeer(state tls.ConnectionState) (signer string, key chain.PublicKey, err error) {
	if signer, key, err = credential.ReadClient(state); err == nil && !s.backend.Ledger.CheckReader(signer, key) {
		err = fmt.Errorf("certificate key %s is not a payment key of signer %.64q", key, signer)
	}
	return signer, key, err
}

func (l *admittingListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.admitted:
		return connection, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

// admitConnection hands counted to Accept, or closes it and returns the reason.
func (l *admittingListener) admitConnection(counted *countedConnection) (err error) {
	defer func() {
		if err != nil {
			counted.Close()
		}
	}()
	connection, signer, key := net.Conn(counted), localQuotaName, chain.PublicKey{}
	if l.tlsConfig != nil {
		ctx, cancel := context.WithTimeout(l.ctx, headerTimeout)
		defer cancel()
		tlsConnection := tls.Server(counted, l.tlsConfig)
		if err := tlsConnection.HandshakeContext(ctx); err != nil {
			// A TLS 1.3 client sends its request before it reads the alert. Closing with that request
			// unread would reset the connection, and the client would report a broken pipe instead.
			const drainTimeout, maxDrainBytes = 500 * time.Millisecond, 64 << 10
			_ = counted.SetReadDeadline(time.Now().Add(drainTimeout))
			_, _ = io.CopyN(io.Discard, counted, maxDrainBytes)
			return err
		}
		if signer, key, err = credential.ReadClient(tlsConnection.ConnectionState()); err != nil {
			return err
		}
		connection = tlsConnection
	}
	l.handshakes.TrustAddress(signer, counted.RemoteAddr())
	holder := newKeyHolder(key, counted.RemoteAddr().String(), counted.LocalAddr())
	slots := l.server.getQuota(signer, holder).connections
	if !slots.tryAcquire() {
		return fmt.Errorf("the limit of %d connections for %s is reached", slots.limit, signer)
	}
	closed := make(chan struct{})
	poolSlot := l.connections.AddWithKey(counted.Conn, connlimit.Group{Owner: signer}, fmt.Sprint(holder))
	counted.release = sync.OnceFunc(func() {
		poolSlot.Release()
		slots.release()
		close(closed)
	})
	if tlsConnection, isTLS := connection.(*tls.Conn); isTLS {
		go l.closeOnRevocation(counted, tlsConnection.ConnectionState(), closed)
	}
	select {
	case l.admitted <- connection:
		return nil
	case <-l.ctx.Done():
		return net.ErrClosed
	}
}

// closeOnRevocation closes connection once its key is revoked or its certificate has expired. Otherwise the idle
// connections and streams of a stolen key would hold the signer's slots until the validator restarts.
func (l *admittingListener) closeOnRevocation(connection net.Conn, state tls.ConnectionState, closed <-chan struct{}) {
	for ticks := time.Tick(revocationCheckInterval); ; {
		select {
		case <-closed:
			return
		case <-ticks:
		}
		if _, _, err := l.server.authenticatePeer(state); err != nil {
			connection.Close()
		}
	}
}

// countedConnection releases its connection slot when it closes.
type countedConnection struct {
	net.Conn
	release func()
}

func (c *countedConnection) Close() error {
	if c.release != nil {
		c.release()
	}
	return c.Conn.Close()
}
