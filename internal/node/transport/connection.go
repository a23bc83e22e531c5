package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wickerline/wickerline/internal/node/rawsocket"
)

const (
	handshakeTimeout = 12 * time.Second
	// maxHandshakeBytes bounds what an unauthenticated connection can make this process read.
	maxHandshakeBytes = 16 << 10
	frameHeaderBytes  = 4
	tlsRecordBytes    = 16 << 10
	edgeSegmentBytes  = 128
	lossCheckInterval = time.Second
	// serviceFramesProtocol is the ALPN name without which release 0.3.0 sends no service frames.
	serviceFramesProtocol = "wickerline-services/1"
)

// connection is an authenticated TLS connection.
type connection struct {
	socket   *socket
	tls      *tls.Conn
	peer     *peer
	local    *localIdentity
	remote   *identity
	isDialer bool
	// stopClosing detaches the connection from the end of its session.
	stopClosing func() bool
	// Only the goroutine that is writing frames uses these.
	isAdaptedToLoss, isSelfPaced bool
	lastLossCheck                time.Time
	// remainingChecks is how often monitorLinks must still find all data acknowledged before it stops
	// asking the kernel. Only that goroutine uses delivery.
	remainingChecks atomic.Int32
	delivery        deliveryTracker
}

// socket is the TCP connection under TLS. After the handshake it collects the records that TLS
// writes, so that the sender decides when to write them and TLS itself never blocks.
type socket struct {
	*rawsocket.Conn
	// isEstablished is set once, before the connection is shared between goroutines.
	isEstablished      bool
	handshakeByteCount int

	mutex      sync.Mutex
	ciphertext *[]byte // Non-nil during connection.encrypt.
}

func (s *socket) Read(data []byte) (int, error) {
	if s.isEstablished {
		return s.Conn.Read(data)
	}
	if s.handshakeByteCount > maxHandshakeBytes {
		return 0, fmt.Errorf("handshake exceeds %d bytes", maxHandshakeBytes)
	}
	count, err := s.Conn.Read(data)
	s.handshakeByteCount += count
	return count, err
}

func (s *socket) Write(data []byte) (int, error) {
	if !s.isEstablished {
		return s.Conn.Write(data)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ciphertext == nil {
		return 0, errors.New("TLS alerts and key updates are not sent after the handshake")
	}
	*s.ciphertext = append(*s.ciphertext, data...)
	return len(data), nil
}

func (s *socket) setCiphertext(ciphertext *[]byte) {
	s.mutex.Lock()
	s.ciphertext = ciphertext
	s.mutex.Unlock()
}

// openConnection runs the TLS handshake and leaves the handshake's deadline set on tcp. It is the
// client if expectedPeer is not nil.
func (m *Mesh) openConnection(ctx context.Context, tcp *net.TCPConn, expectedPeer *peer) (*connection, error) {
	wrapped, err := rawsocket.New(tcp)
	if err != nil {
		return nil, err
	}
	_ = tcp.SetDeadline(time.Now().Add(handshakeTimeout))
	c := &connection{socket: &socket{Conn: wrapped}, local: m.local.Load(), isDialer: expectedPeer != nil}
	var refusal error // Of a remote end that may be able to prove a later epoch.
	config := &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{c.local.certificate},
		// The hybrid post-quantum exchange would double the size of a handshake. FIPS mode leaves only P-256.
		CurvePreferences:       []tls.CurveID{tls.X25519, tls.CurveP256},
		NextProtos:             []string{serviceFramesProtocol},
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
		// There is no certificate authority; VerifyConnection checks against the validator set.
		ClientAuth: tls.RequireAnyClientCert, InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) (err error) {
			c.peer, c.remote, err = m.authenticate(state.PeerCertificates[0])
			if errors.As(err, new(unknownKeyError)) && m.exchange.Load() != nil {
				refusal = err
				return nil
			}
			if err == nil && expectedPeer != nil && c.peer != expectedPeer {
				return fmt.Errorf("address belongs to %s; expected %s", c.peer.name, expectedPeer.name)
			}
			return err
		},
	}
	if expectedPeer != nil {
		c.tls = tls.Client(c.socket, config)
	} else {
		c.tls = tls.Server(c.socket, config)
	}
	if err := c.tls.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	if refusal != nil {
		switch unknown, _ := errors.AsType[unknownKeyError](refusal); {
		case expectedPeer != nil:
			err = m.receiveEpochChanges(c)
		case unknown.observer != nil:
			err = m.serveDistantObserver(c, unknown.observer)
		default:
			err = m.serveUnknownDialer(c, unknown.remote)
		}
		if errors.Is(err, errEpochsServed) {
			return nil, err
		} else if !errors.Is(err, io.EOF) {
			return nil, fmt.Errorf("%w, and has not proved an epoch: %s", refusal, err.Error())
		}
		return nil, refusal
	}
	m.inboundGate.TrustAddress(c.peer.name, tcp.RemoteAddr())
	return c, nil
}

// finishHandshake switches the connection to frames.
func (c *connection) finishHandshake(lane Lane) {
	c.socket.isEstablished, c.isAdaptedToLoss = true, lane == LaneBulk
	_ = c.socket.SetDeadline(time.Time{})
	tuneSocket(c.socket, lane)
}

var recordPool = sync.Pool{New: func() any { return new([tlsRecordBytes]byte) }}

// encrypt appends the records for frame[start:end] to ciphertext, with the frame's header if start is 0.
func (c *connection) encrypt(ciphertext *[]byte, frame []byte, start, end int) (err error) {
	if isSelfPaced := c.peer.isSelfPaced.Load(); isSelfPaced != c.isSelfPaced {
		if c.isSelfPaced = isSelfPaced; c.isAdaptedToLoss {
			switchCongestionControl(c.socket, isSelfPaced)
		}
	}
	if !c.isAdaptedToLoss && !c.isSelfPaced && time.Since(c.lastLossCheck) > lossCheckInterval {
		c.isAdaptedToLoss, c.lastLossCheck = adaptToLoss(c.socket), time.Now()
	}
	c.remainingChecks.Store(2) // The first check may precede the write.
	c.socket.setCiphertext(ciphertext)
	defer c.socket.setCiphertext(nil)
	if start == 0 {
		record := recordPool.Get().(*[tlsRecordBytes]byte)
		binary.BigEndian.PutUint32(record[:], uint32(len(frame)))
		start = copy(record[frameHeaderBytes:], frame[:end])
		_, err = c.tls.Write(record[:frameHeaderBytes+start])
		recordPool.Put(record)
	}
	if err == nil && start < end {
		_, err = c.tls.Write(frame[start:end])
	}
	return err
}

// writeCiphertext blocks until the kernel has all of ciphertext. An idle connection keeps the retransmission timeout of
// the healthy link, and on a slow one sends its first segment up to four times and its last twice. So those are short.
func (c *connection) writeCiphertext(ciphertext []byte) error {
	if len(ciphertext) > 4*edgeSegmentBytes && c.peer.getRecord().gate.hasRecentDelay(time.Now()) {
		if state := readDeliveryState(c.socket.TCPConn); state.smoothedRoundTrip < congestedRoundTrip && !state.isWaitingForLink {
			ciphertext = ciphertext[c.socket.WriteAvailable(ciphertext[:edgeSegmentBytes]):]
			ciphertext = ciphertext[c.socket.WriteAvailable(ciphertext[:len(ciphertext)-edgeSegmentBytes]):]
		}
	}
	_, err := c.socket.Conn.Write(ciphertext)
	return err
}

// readFrames passes each frame of stream to deliver, until an error.
func readFrames(stream io.Reader, deliver func([]byte)) error {
	header := make([]byte, frameHeaderBytes)
	for {
		if _, err := io.ReadFull(stream, header); err != nil {
			return err
		}
		length := binary.BigEndian.Uint32(header)
		if length > MaxFrameBytes {
			return fmt.Errorf("frame has %d bytes; the limit is %d", length, MaxFrameBytes)
		}
		frame := make([]byte, length)
		if _, err := io.ReadFull(stream, frame); err != nil {
			return err
		}
		deliver(frame)
	}
}
