package api

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/sdk/proof"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

const (
	// ioTimeout is how long a client may take to send a request, or to read a small response or a part of a large one.
	ioTimeout = 30 * time.Second
	// readinessPollInterval is how soon a call that waits for a height notices that the validator is no longer ready.
	readinessPollInterval = 250 * time.Millisecond
	// heightWaitTimeout is how long a read waits for its min_height.
	heightWaitTimeout = 2 * time.Second
)

// bulkProcedures can hold megabytes per call, so they count against Limits.Subscriptions.
var bulkProcedures = map[string]bool{
	apiv1.SettlementServiceStreamBlocksProcedure:      true,
	apiv1.SettlementServiceGetHistorySegmentProcedure: true,
	apiv1.SettlementServiceGetBlockProcedure:          true,
	apiv1.SettlementServiceListAccountsProcedure:      true,
	apiv1.SettlementServiceListEpochChangesProcedure:  true,
	apiv1.SettlementServiceListEntriesProcedure:       true,
	apiv1.SettlementServiceListEvidenceProcedure:      true,
	apiv1.SettlementServiceListHoldsProcedure:         true,
}

// caller is the origin of a request.
type caller struct {
	signer   string // Empty on plaintext loopback.
	key      chain.PublicKey
	tlsState *tls.ConnectionState // Nil on plaintext loopback.
	quota    *quota
	// acceptsAncestry means that the client verifies ancestry proofs, which release 0.3.0 takes for invalid bytes.
	acceptsAncestry bool
	body            *meteredBody
	response        *http.ResponseController
	// connection carries this request, and possibly others of the same signer.
	connection net.Conn
	// streamBody is the body of an HTTP/2 request, and nil for HTTP/1.
	streamBody io.Closer
	// responseTimer is nil until beginResponse.
	responseTimer *time.Timer
}

// discardRequest frees what an HTTP/2 connection has buffered of the request.
func (c *caller) discardRequest() {
	if c.streamBody != nil {
		_ = c.streamBody.Close()
	}
}

// beginResponse gives the client ioTimeout to read the rest of the response. A write deadline would not end a write
// on an HTTP/2 connection whose socket is full.
func (c *caller) beginResponse() {
	if c.responseTimer == nil {
		c.discardRequest()
		c.responseTimer = time.AfterFunc(ioTimeout, c.closeConnection)
	}
}

// closeConnection never blocks: it skips the TLS alert, which the client may not read.
func (c *caller) closeConnection() {
	connection := c.connection
	if tlsConnection, isTLS := connection.(*tls.Conn); isTLS {
		connection = tlsConnection.NetConn()
	}
	connection.Close()
}

type (
	callerContextKey     struct{}
	connectionContextKey struct{}
)

func attachConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionContextKey{}, connection)
}

func getCaller(ctx context.Context) *caller { return ctx.Value(callerContextKey{}).(*caller) }

// admitRequests authenticates each request, and holds its slots until its handler returns.
func (s *Server) admitRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		c, refusal := s.identifyCaller(request)
		c.response = http.NewResponseController(w)
		c.connection = request.Context().Value(connectionContextKey{}).(net.Conn)
		if request.ProtoMajor > 1 {
			c.streamBody = request.Body
		}
		defer c.endCall(w, s.calls)
		if refusal = cmp.Or(refusal, s.calls.beginCall(c, computeCallBytes(request))); refusal == nil {
			refusal = s.serveCall(next, w, request, c)
		}
		if refusal != nil {
			c.beginResponse()
			_ = s.errorWriter.Write(w, request, convertRefusal(refusal))
		}
	})
}

// serveCall passes request to next, unless it returns a refusal.
func (s *Server) serveCall(next http.Handler, w http.ResponseWriter, request *http.Request, c *caller) *apiv1.Refusal {
	writer := &meteredWriter{ResponseWriter: w, caller: c, memory: s.calls}
	slots, slotName := c.quota.concurrentRequests, "concurrent requests"
	switch {
	case bulkProcedures[request.URL.Path]:
		slots, slotName = c.quota.subscriptions, "subscriptions and large reads"
		_ = c.response.SetWriteDeadline(time.Now().Add(ioTimeout))
		writer.memory = nil
		writer.beforeWrite = c.discardRequest
		defer s.reads.memory.release(c)
	case isReflection(request):
		_ = c.response.SetWriteDeadline(time.Now().Add(ioTimeout))
	case request.URL.Path != apiv1.SettlementServiceSubmitStreamProcedure:
		writer.beforeWrite = c.beginResponse
	}
	if !slots.tryAcquire() {
		return newRefusal(codeOverloaded, "the limit of %d %s for %s is reached", slots.limit, slotName, c.quota.name)
	}
	defer slots.release()
	request = request.WithContext(context.WithValue(request.Context(), callerContextKey{}, c))
	c.body = c.limitBody(w, request, s.calls)
	if request.URL.Path != apiv1.SettlementServiceSubmitStreamProcedure { // That checks the key at each message.
		// A client can delay its body until the validator has caught up, past the revocation of its key.
		c.body.checkCredential = func() error { return s.checkCredential(c) }
	}
	request.Body = c.body
	next.ServeHTTP(writer, request)
	return nil
}

func isReflection(request *http.Request) bool {
	return strings.HasPrefix(request.URL.Path, "/grpc.reflection.")
}

// endCall releases the memory of c once its response is written. net/http writes the end of a response after the
// handler has returned, and an HTTP/2 client can delay that for every stream of each of its connections.
func (c *caller) endCall(w http.ResponseWriter, memory *callMemory) {
	c.beginResponse()
	release := func() {
		c.responseTimer.Stop()
		memory.endCall(c)
	}
	if c.streamBody == nil {
		_ = c.response.SetWriteDeadline(time.Now().Add(ioTimeout))
		release()
		return
	}
	//nolint:staticcheck // The request's context ends before the last write; only CloseNotify follows it.
	streamClosed := w.(http.CloseNotifier).CloseNotify()
	go func() {
		<-streamClosed
		release()
	}()
}

// limitBody bounds the size of a request's body and the time for which it is read.
func (c *caller) limitBody(w http.ResponseWriter, request *http.Request, memory *callMemory) *meteredBody {
	body := &meteredBody{ReadCloser: request.Body, caller: c, memory: memory}
	if request.URL.Path != apiv1.SettlementServiceSubmitStreamProcedure {
		// Connect would read an oversized body without Content-Length to its end.
		body.ReadCloser = http.MaxBytesReader(w, request.Body, maxRequestBytes)
	} else if request.ProtoMajor > 1 {
		_ = c.response.SetReadDeadline(time.Time{}) // A stream may be idle; HTTP/2 pings detect a dead client.
	}
	if request.ProtoMajor == 1 && request.ContentLength != 0 {
		// On a connection that stayed open, the rest of an unfinished body would be read as the next request.
		w.Header().Set("Connection", "close")
		body.onEnd = func() { w.Header().Del("Connection") }
	}
	return body
}

// identifyCaller returns the caller with a refusal too, since writing that takes memory.
func (s *Server) identifyCaller(request *http.Request) (*caller, *apiv1.Refusal) {
	c := &caller{tlsState: request.TLS, acceptsAncestry: proof.IsAncestryAllowed(request.Header)}
	var err error
	if request.TLS != nil {
		c.signer, c.key, err = s.authenticatePeer(*request.TLS) // The handshake has accepted the same key.
	} else if !credential.IsLoopbackHost(strings.Trim(getHost(request.Host), "[]")) {
		// A web page could otherwise reach the plaintext API through a name that resolves to loopback.
		err = fmt.Errorf("plaintext request has Host %.64q; expected localhost or a loopback address", request.Host)
	}
	localAddress, _ := request.Context().Value(http.LocalAddrContextKey).(net.Addr)
	c.quota = s.getQuota(cmp.Or(c.signer, localQuotaName), newKeyHolder(c.key, request.RemoteAddr, localAddress))
	if err != nil {
		return c, newRefusal(codeNotAuthorized, "%v", err)
	}
	if request.ContentLength > maxRequestBytes {
		return c, newRefusal(
			codeTooLarge,
			"request has %d bytes; the limit is %d",
			request.ContentLength,
			maxRequestBytes,
		)
	}
	return c, s.chargeRequest(c.quota)
}

func (s *Server) chargeRequest(q *quota) *apiv1.Refusal {
	if !q.requests.tryCharge(1) {
		return newRefusal(
			codeOverloaded,
			"the limit of %d requests per second for %s is reached",
			s.config.Limits.RequestsPerSecond,
			q.name,
		)
	}
	return nil
}

// checkCredential ends a call whose key has been revoked, or whose certificate has expired, since it began.
func (s *Server) checkCredential(c *caller) error {
	if c.tlsState == nil {
		return nil
	}
	if _, _, err := s.authenticatePeer(*c.tlsState); err != nil {
		return newRefusalError(codeNotAuthorized, "%v", err)
	}
	return nil
}

func checkRunning(s *Server) *apiv1.Refusal {
	select {
	case <-s.stopping:
		return newRefusal(codeNotReady, "validator is stopping")
	default:
		return nil
	}
}

// checkReady returns a refusal unless the validator may answer clients.
func (s *Server) checkReady() *apiv1.Refusal {
	if refusal := checkRunning(s); refusal != nil {
		return refusal
	}
	if status := s.backend.GetStatus(); status.Fork != nil {
		return newRefusal(codeNotReady, "validator %s has stopped because %s", status.Name, status.Fork)
	} else if status.IsObserver && !status.Ready {
		return newRefusal(codeNotReady, "observer %s is not current at height %d: %s",
			status.Name, status.Height, status.Staleness)
	} else if status.IsCutOff {
		return newRefusal(codeNotReady, "validator %s is not ready: since height %d it is cut off from the others, "+
			"or is no longer in the validator set", status.Name, status.Height)
	} else if status.IsDiskBehind {
		return newRefusal(codeNotReady, "validator %s is not ready: its disk has not stored block %d for seconds",
			status.Name, status.Height+1)
	} else if status.IsStalled {
		return newRefusal(codeNotReady, "validator %s is not ready: the chain has stalled at height %d, and too few "+
			"validators with their signing logs can confirm that no later block exists", status.Name, status.Height)
	} else if !status.Ready {
		return newRefusal(codeNotReady, "validator %s is not ready: it is at height %d and its peers at %d",
			status.Name, status.Height, status.NetworkHeight)
	}
	return nil
}

// admitRead returns nil once the validator is ready and has reached minHeight.
func (s *Server) admitRead(ctx context.Context, minHeight uint64) error {
	if refusal := s.checkReady(); refusal != nil {
		return convertRefusal(refusal)
	}
	if s.backend.Ledger.GetHeight() >= minHeight {
		return nil
	}
	return s.waitForHeight(ctx, minHeight, time.After(heightWaitTimeout))
}

// admitHistoryRead is admitRead for an answer that does not age, which a cut-off, removed or stalled validator gives
// if it has height.
func (s *Server) admitHistoryRead(ctx context.Context, height uint64) error {
	if status := s.backend.GetStatus(); status.CanServeBoundedReads() && s.backend.Ledger.GetHeight() >= height {
		return nil
	}
	return s.admitRead(ctx, height)
}

// waitForHeight returns nil once height is committed.
func (s *Server) waitForHeight(ctx context.Context, height uint64, timeout <-chan time.Time) error {
	for {
		committed := s.feed.getCommitSignal()
		current := s.backend.Ledger.GetHeight()
		if current >= height {
			return nil
		}
		select {
		case <-committed:
		case <-time.After(readinessPollInterval):
			if refusal := s.checkReady(); refusal != nil {
				return convertRefusal(refusal)
			}
		case <-timeout:
			return newRefusalError(
				codeBehind,
				"validator is at height %d, below the requested height %d",
				current,
				height,
			)
		case <-s.stopping:
			return newStoppingError()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
