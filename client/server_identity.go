package client

import (
	"context"
	"crypto/tls"
	"net/http/httptrace"
	"strings"
	"sync"
	"time"

	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// An answer belongs to the server at the other end of its connection. Neither a URL nor an endpoint identifies that
// server: it can have several addresses and two keys, and a load balancer can give each connection to another one.

// identificationTimeout is how long after its answer a plaintext server may take to state its name.
const identificationTimeout = time.Second

// serverIdentity is what the other end of a connection has proven by TLS, or has claimed in plaintext.
type serverIdentity struct {
	// validatorName is empty for an observer.
	validatorName string
}

// identifyKey takes a key that checkValidatorKey has accepted.
func identifyKey(c *Client, key PublicKey) *serverIdentity {
	if c.config.isObserverKey(key) {
		return &serverIdentity{}
	}
	return &serverIdentity{validatorName: c.config.Verifier.findKeyOwner(key)}
}

// connectionTrace records the connections of one endpoint that the requests of a context use.
type connectionTrace struct {
	mutex sync.Mutex
	used  []*ownedConnection
}

func traceConnections(ctx context.Context, e *endpoint) (context.Context, *connectionTrace) {
	trace := new(connectionTrace)
	recordConnection := func(info httptrace.GotConnInfo) {
		connection := info.Conn
		tlsConnection, isTLS := connection.(*tls.Conn)
		if isTLS {
			connection = tlsConnection.NetConn()
		}
		owned, isOwned := connection.(*ownedConnection)
		// A TLS connection without a pinned key carries only epoch changes, which prove themselves.
		if !isOwned || owned.set != &e.connections || isTLS && owned.identity.Load() == nil {
			return
		}
		trace.mutex.Lock()
		defer trace.mutex.Unlock()
		trace.used = append(trace.used, owned)
	}
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: recordConnection}), trace
}

// getIdentity returns nil unless every recorded connection has the same identity.
func (t *connectionTrace) getIdentity() (common *serverIdentity) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, connection := range t.used {
		identity := connection.identity.Load()
		if identity == nil || common != nil && *identity != *common {
			return nil
		}
		common = identity
	}
	return common
}

// fetchPlaintextIdentity asks the server on the current connection of e for its name. A failure leaves that unknown.
func fetchPlaintextIdentity(ctx context.Context, e *endpoint) {
	ctx, trace := traceConnections(ctx, e)
	status, err := e.getService().GetNodeStatus(ctx, &apiv1.GetNodeStatusRequest{})
	trace.mutex.Lock()
	defer trace.mutex.Unlock()
	if err != nil || len(trace.used) == 0 {
		return
	}
	identity := new(serverIdentity)
	epoch := e.set.client.config.Verifier.GetLatestEpoch()
	if index, isValidator := epoch.FindValidator(status.GetName()); isValidator {
		identity.validatorName = epoch.Validators[index].Name
	}
	trace.used[len(trace.used)-1].setIdentity(identity)
}

func (e *endpoint) isPlaintext() bool { return strings.HasPrefix(e.url, "http://") }

// runIdentifiedAttempt returns the answer of attempt with the name of the validator that gave it. That name is empty
// for an observer and for an unidentified server. An answer for which isProof is true does not wait for it.
func runIdentifiedAttempt[T any](
	ctx context.Context, e *endpoint, attempt readAttempt[T], isProof func(T) bool,
) readResponse[T] {
	startIdentification := sync.OnceValue(func() <-chan struct{} {
		done := make(chan struct{})
		go func() {
			defer close(done)
			fetchPlaintextIdentity(ctx, e)
		}()
		return done
	})
	if e.isPlaintext() && e.connections.lastIdentity.Load() == nil {
		startIdentification()
	}
	tracedCtx, trace := traceConnections(ctx, e)
	response := readResponse[T]{responseSource: responseSource{endpoint: e}}
	response.value, response.err = attempt(tracedCtx, e)
	if response.err != nil || isProof != nil && isProof(response.value) {
		return response
	}
	if e.isPlaintext() && trace.getIdentity() == nil {
		select {
		case <-startIdentification():
		case <-time.After(identificationTimeout):
		}
	}
	if identity := trace.getIdentity(); identity != nil {
		response.validatorName = identity.validatorName
	}
	return response
}
