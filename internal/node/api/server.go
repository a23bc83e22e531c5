// Package api serves the client API of proto/wickerline/v1 over Connect, gRPC and HTTP/JSON. It reads
// committed state only, and nothing that a client does can block the consensus thread. docs/reference/api.md is
// the reference.
package api

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/firmhistory"
	"github.com/wickerline/wickerline/internal/validator/mempool"
	"github.com/wickerline/wickerline/internal/validator/readbarrier"
	"github.com/wickerline/wickerline/internal/validator/replica"
)

const (
	// maxRequestBytes admits the largest batch in base64.
	maxRequestBytes = chain.MaxBatchBytes*4/3 + 4096
	// receiveWindowBytes is what an HTTP/2 connection buffers of the requests that no handler has read.
	receiveWindowBytes = 1 << 20
	// maxFrameBytes is also the buffer that each submission stream of a Go client holds.
	maxFrameBytes = 32 << 10
	// headerTimeout bounds a TLS handshake and the reading of request headers.
	headerTimeout = 10 * time.Second
	idleTimeout   = 5 * time.Minute
	// keepaliveTimeout is both the idle time before an HTTP/2 ping and the time allowed for its reply.
	keepaliveTimeout = 30 * time.Second
	// shutdownGrace is how long Shutdown lets clients read their last answers.
	shutdownGrace = 500 * time.Millisecond
)

// Config configures a Server.
type Config struct {
	// Keys are the validator's consensus keys, current and staged. TLS presents the one in the epoch.
	Keys []crypto.Signer
	// RequireTLS applies mutual TLS on loopback too, for a machine with untrusted local users.
	RequireTLS bool
	Limits     Limits
	Logger     *slog.Logger
}

// Backend is the validator behind a Server. Everything in it is safe for concurrent use.
type Backend struct {
	ChainID  chain.Hash
	Genesis  *chain.Genesis
	Store    *blocklog.Store
	Ledger   *ledger.Ledger
	Verifier chain.Verifier
	// Submit hands batches with valid signatures to the mempool. For each it returns nil (also for a
	// duplicate), mempool.ErrFull, mempool.ErrExpired, mempool.ErrUnknownKey or replica.ErrNotReady.
	Submit    func([]*chain.Batch) []error
	GetStatus func() replica.Status
	// History is that of the validator's firm, or nil.
	History *firmhistory.History
	// StartReadBarrier returns a buffered channel that receives the result for signer's nonce, unless the validator ends.
	StartReadBarrier func(signer string, nonce chain.Hash) <-chan readbarrier.Result
	// Running optionally ends when the validator begins to stop, which releases the waiting requests before Shutdown.
	Running context.Context
	// GetCredits optionally returns the credits to advertise, or nil.
	GetCredits func() *mempool.Credits
	// Peers optionally carries the reads of a validator that forwards.
	Peers PeerReads
	// GetTransportCounters optionally returns a struct of uint64 totals to add to the node status.
	GetTransportCounters func() any
	// ListAPIAddresses optionally returns the unverified records that a firm has published, one for each of its keys.
	ListAPIAddresses func(firm string) []*chain.APIAddress
}

// Server implements apiv1.SettlementServiceHandler.
type Server struct {
	paymentService
	historyService
	barrierService
	// Forwarded takes the answers to the batches that the replica has forwarded.
	Forwarded ForwardedResults
	// ForwardedReads takes the reads of other validators, and the answers to this one's.
	ForwardedReads *ReadForwarder

	config      Config
	backend     Backend
	feed        *commitFeed
	httpServer  *http.Server
	errorWriter *connect.ErrorWriter
	// errorLogLimit keeps a client that retries a failing read from filling the log.
	errorLogLimit rate.Sometimes
	stopping      <-chan struct{}
	beginStop     context.CancelFunc

	reads      *readScheduler
	receipts   receiptCache
	calls      *callMemory
	quotaMutex sync.Mutex
	quotas     map[string]*signerQuota
}

// NewServer returns a Server that does not listen yet.
func NewServer(config Config, backend Backend) *Server {
	config.Limits.applyDefaults()
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	s := &Server{
		config: config, backend: backend, feed: newCommitFeed(), errorWriter: connect.NewErrorWriter(),
		reads: newReadScheduler(), calls: newCallMemory(),
		quotas: map[string]*signerQuota{},
	}
	running, beginStop := context.WithCancel(cmp.Or(backend.Running, context.Background()))
	s.stopping = running.Done()
	s.ForwardedReads = newReadForwarder(running, s)
	s.Forwarded = ForwardedResults{s.feed, s.ForwardedReads}
	s.beginStop = beginStop
	s.paymentService = paymentService{s}
	s.historyService = historyService{s}
	s.barrierService = barrierService{s}
	s.errorLogLimit.First, s.errorLogLimit.Interval = 10, 10*time.Second
	s.httpServer = &http.Server{
		Handler: s.admitRequests(s.buildHandler()), Protocols: new(http.Protocols), ConnContext: attachConnection,
		ReadHeaderTimeout: headerTimeout, ReadTimeout: ioTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: 16 << 10,
		HTTP2: &http.HTTP2Config{
			// One stream beyond a signer's limits gets a refusal, where a lower bound would make it wait in silence.
			MaxConcurrentStreams:          int(config.Limits.ConcurrentRequests) + int(config.Limits.Subscriptions) + 1,
			MaxReceiveBufferPerConnection: receiveWindowBytes,
			MaxReadFrameSize:              maxFrameBytes,
			SendPingTimeout:               keepaliveTimeout,
			PingTimeout:                   keepaliveTimeout,
			WriteByteTimeout:              ioTimeout,
		},
		ErrorLog: slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
	}
	s.httpServer.Protocols.SetHTTP1(true)
	s.httpServer.Protocols.SetHTTP2(true)
	s.httpServer.Protocols.SetUnencryptedHTTP2(true)
	return s
}

// ListHandlerOptions returns the size limit and the encodings of the API.
func ListHandlerOptions() []connect.HandlerOption {
	return []connect.HandlerOption{
		connect.WithReadMaxBytes(maxRequestBytes), connect.WithCompression("gzip", nil, nil),
		connect.WithCodec(jsonCodec("json")), connect.WithCodec(jsonCodec("json; charset=utf-8")),
	}
}

// Serve answers requests on a TCP listener and returns nil after Shutdown. Unless the listener is on
// loopback, every connection must present a member's credential by mutual TLS.
func (s *Server) Serve(listener net.Listener) error {
	admitted, err := s.newAdmittingListener(listener)
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	if err := s.httpServer.Serve(admitted); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Shutdown releases every waiting request with a retryable answer and closes the connections.
func (s *Server) Shutdown(ctx context.Context) error {
	s.beginStop()
	ctx, cancel := context.WithTimeout(ctx, shutdownGrace)
	defer cancel()
	if s.httpServer.Shutdown(ctx) != nil {
		return s.httpServer.Close()
	}
	return nil
}

// PublishCommit announces a block that is synced and applied. Call it for every height in order. It
// does no I/O and waits for no client.
func (s *Server) PublishCommit(block *chain.CommittedBlock) { s.feed.publishBlock(block) }
