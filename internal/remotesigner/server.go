package remotesigner

import (
	"context"
	"crypto"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/externalkey"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/node/connlimit"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
	"github.com/wickerline/wickerline/internal/validator/component"
)

const (
	maxHandshakes = 64
	// maxConnections admits several validator processes, each of which has four.
	maxConnections = 64
	// idleTimeout ends a connection that is not the session.
	idleTimeout = time.Minute
)

// ServerConfig is a signer with its keys and its open log.
type ServerConfig struct {
	ChainID       chain.Hash
	ConsensusKeys []crypto.Signer
	Log           *signinglog.Signer
	TLSKey        *chain.PrivateKey
	// ValidatorKeys are the TLS keys of the validator's processes.
	ValidatorKeys []chain.PublicKey
	Logger        *slog.Logger
}

type server struct {
	keeper      *keeper
	tlsConfig   *tls.Config
	logger      *slog.Logger
	logSampler  *rate.Sometimes
	handshakes  *connlimit.Gate
	connections *semaphore.Weighted
	relay       *relay
}

// Serve answers the validator on a TCP listener until ctx ends, the log fails or a PIN is rejected.
// It closes listener.
func Serve(ctx context.Context, listener net.Listener, config ServerConfig) error {
	defer listener.Close()
	tlsConfig, err := buildTLSConfig(config.TLSKey, config.ValidatorKeys)
	if err != nil {
		return err
	}
	k := &keeper{
		chainID: config.ChainID, keys: map[chain.PublicKey]signFunction{}, log: config.Log,
		logger: config.Logger, logSampler: newLogSampler(),
	}
	for _, key := range config.ConsensusKeys {
		publicKey := externalkey.GetPublicKey(key)
		k.keys[publicKey] = newSignFunction(key)
		k.publicKeys = append(k.publicKeys, publicKey)
	}
	k.isReserved = config.Log.GetFloor() > 0 || config.Log.GetHighestHeight() > 0 || config.Log.IsLost()
	s := &server{
		keeper: k, tlsConfig: tlsConfig, logger: config.Logger, logSampler: newLogSampler(),
		handshakes: connlimit.NewGate(maxHandshakes), connections: semaphore.NewWeighted(maxConnections),
		relay: newRelay(config.ChainID),
	}
	config.Logger.Info("signer started", "address", listener.Addr().String(), "chain_id", config.ChainID,
		"consensus_keys", k.publicKeys, "floor", config.Log.GetFloor())
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go s.handshakes.Serve(listener, config.Logger, func(accepted net.Conn) {
		s.admitConnection(ctx, stop, accepted.(*net.TCPConn))
	})
	<-ctx.Done()
	// This waits for the connections, which close with ctx.
	_ = s.connections.Acquire(context.WithoutCancel(ctx), maxConnections)
	if cause := context.Cause(ctx); isFatal(cause) {
		return cause
	}
	return nil
}

func newLogSampler() *rate.Sometimes { return &rate.Sometimes{First: 10, Interval: 10 * time.Second} }

func (s *server) logFailure(message string, tcp net.Conn, err error) {
	s.logSampler.Do(func() { s.logger.Warn(message, "address", tcp.RemoteAddr().String(), "error", err) })
}

func (s *server) admitConnection(ctx context.Context, stop context.CancelCauseFunc, tcp *net.TCPConn) {
	handshakeCtx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	connection := tls.Server(tcp, s.tlsConfig)
	err := connection.HandshakeContext(handshakeCtx)
	if err == nil && !s.connections.TryAcquire(1) {
		err = fmt.Errorf("the limit of %d connections is reached", maxConnections)
	}
	if err != nil {
		if !errors.Is(err, io.EOF) { // A TCP health check.
			s.logFailure("connection refused", tcp, err)
		}
		_ = tcp.Close()
		return
	}
	s.handshakes.TrustAddress("validator", tcp.RemoteAddr())
	go func() {
		defer s.connections.Release(1)
		defer tcp.Close()
		defer context.AfterFunc(ctx, func() { _ = tcp.Close() })()
		err := s.serveConnection(ctx, connection)
		if isFatal(err) {
			stop(err)
		}
		if s.keeper.closeSession(tcp) && ctx.Err() == nil {
			s.logger.Warn("session ended", "address", tcp.RemoteAddr().String(), "error", err)
		}
	}()
}

// serveConnection answers requests until one fails.
func (s *server) serveConnection(ctx context.Context, connection *tls.Conn) error {
	for timeout := idleTimeout; ; {
		_ = connection.SetDeadline(time.Now().Add(timeout))
		kind, request, err := readFrame(connection, maxRequestBytes)
		if err != nil {
			return err
		}
		if kind == kindOpenRelay && timeout == idleTimeout { // The session's connection must keep its timeout.
			return s.relay.serveRequest(ctx, connection, request)
		}
		response, err := s.answerRequest(connection, kind, request)
		_ = connection.SetDeadline(time.Now().Add(callTimeout))
		if err != nil {
			status := statusFailed
			if errors.Is(err, component.ErrSignerInUse) {
				status = statusInUse
			} else {
				s.logFailure("request failed", connection, err)
			}
			return errors.Join(err, writeFrame(connection, status, []byte(err.Error())))
		}
		if err := writeFrame(connection, statusOK, response); err != nil {
			return err
		}
		if kind == kindOpenSession {
			timeout = sessionTimeout
			s.logger.Info("session opened", "address", connection.RemoteAddr().String())
		}
	}
}

// announceDelay extends the validator's timeout by the time that a slow token takes for signatureCount signatures. A
// failed write makes that of the response fail too.
func (s *server) announceDelay(connection *tls.Conn, signatureCount int) {
	if delay := time.Duration(signatureCount) * s.keeper.getTokenDelay(); delay > 0 && hasProtocolV4(connection) {
		var body codec.Writer
		body.PutUint32(uint32(min(delay.Milliseconds(), math.MaxUint32)))
		_ = connection.SetDeadline(time.Now().Add(callTimeout))
		_ = writeFrame(connection, statusDelayed, body.Buffer)
	}
}

func (s *server) answerRequest(connection *tls.Conn, kind byte, body []byte) ([]byte, error) {
	tcp := connection.NetConn()
	switch kind {
	case kindOpenSession:
		request, err := codec.Decode(body, readSessionRequest)
		if err != nil {
			return nil, err
		}
		s.announceDelay(connection, len(s.keeper.publicKeys))
		response, err := s.keeper.openSession(tcp, request)
		return codec.Encode(response), err
	case kindSignBallots:
		request, err := codec.Decode(body, readSigningRequest)
		if err != nil {
			return nil, err
		}
		s.announceDelay(connection, len(request.Ballots))
		results, err := s.keeper.signBallots(tcp, request)
		return encodeResults(body, results), err
	case kindRequestFailover:
		minHeight, err := codec.Decode(body, func(r *codec.Reader) uint64 { return readOptionalHeight(r, 0) })
		if err != nil {
			return nil, err
		}
		return nil, s.keeper.releaseToStandby(tcp, minHeight)
	case kindReportRollback:
		_, err := s.keeper.signBallots(tcp, &component.SigningRequest{ReportsRollback: true})
		return nil, err
	case kindSignStatement:
		request, err := codec.Decode(body, readStatementRequest)
		if err != nil {
			return nil, err
		}
		s.announceDelay(connection, 1)
		signature, err := s.keeper.signStatement(request)
		return signature[:], err
	}
	return nil, fmt.Errorf("request kind %d is unknown", kind)
}
