package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/sdk/submission"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

const (
	connectTimeout = 10 * time.Second
	// keepaliveTimeout is both the idle time before an HTTP/2 ping and the time allowed for its reply.
	keepaliveTimeout = 15 * time.Second
	// maxResponseBytes admits the largest block with its results and certificate.
	maxResponseBytes = 3 * chain.MaxBlockBytesLimit
)

// endpoint is one connection to a validator's API, which reconnects by itself after a failure. Its health is in the
// submission.Machine, by URL. Behind a load balancer, two endpoints with one URL may be different validators.
type endpoint struct {
	url string
	set *endpointSet
	// getService builds the service at its first call. One takes about 200 KB, and a client knows an endpoint per firm.
	getService func() apiv1.SettlementServiceClient
	// pingInterval is the silence after which its connection sends an HTTP/2 ping.
	pingInterval time.Duration
	connections  connectionSet
	// responseCount counts the reads that it has answered.
	responseCount atomic.Int64
	// idleStream is the endpoint of an ended block stream to its URL, or nil.
	idleStream atomic.Pointer[endpoint]
	// unresponsiveAt is when it last left a round without its second answer.
	unresponsiveAt atomic.Pointer[time.Time]
	// failedStartHeight is the last StartHeight of an epoch whose block it has failed to serve, or 0.
	failedStartHeight atomic.Uint64
}

// endpointSet creates and holds a client's endpoints.
type endpointSet struct {
	client         *Client
	tlsConfig      *tls.Config // nil without a key.
	configuredURLs []string

	mutex sync.Mutex
	byURL map[string]*endpoint
	// spare is the reads' second connection to the first configured URL, or nil.
	spare *endpoint
}

func newEndpointSet(c *Client) (*endpointSet, error) {
	tlsConfig, err := buildTLSConfig(c)
	if err != nil {
		return nil, err
	}
	set := &endpointSet{client: c, tlsConfig: tlsConfig, byURL: map[string]*endpoint{}}
	for _, address := range c.config.Endpoints {
		e, err := set.addEndpoint(address)
		if err != nil {
			return nil, err
		}
		if !slices.Contains(set.configuredURLs, e.url) {
			set.configuredURLs = append(set.configuredURLs, e.url)
		}
	}
	return set, nil
}

// addEndpoint validates address and returns its endpoint, which is the existing one for a known URL.
func (s *endpointSet) addEndpoint(address string) (*endpoint, error) {
	url, err := s.parseAddress(address)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byURL[url] == nil {
		s.byURL[url] = s.newEndpoint(url, keepaliveTimeout)
	}
	return s.byURL[url], nil
}

// getEndpoint takes the URL of an endpoint that was added.
func (s *endpointSet) getEndpoint(url string) *endpoint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.byURL[url]
}

// reconnect replaces e, whose validator is unready, if the pool admits that. Calls in progress continue on e.
func (s *endpointSet) reconnect(e *endpoint) {
	if s.getEndpoint(e.url) != e || !s.client.submitter.admitReconnection(e.url) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byURL[e.url] == e {
		s.byURL[e.url] = s.newEndpoint(e.url, keepaliveTimeout)
		e.connections.retire()
	}
}

// findSpare returns an endpoint with the first configured URL that is not among asked, or nil if the pool admits no new
// one.
func (s *endpointSet) findSpare(asked []*endpoint) *endpoint {
	url := s.configuredURLs[0]
	s.mutex.Lock()
	candidates := []*endpoint{s.byURL[url], s.spare}
	s.mutex.Unlock()
	for _, e := range candidates {
		if e != nil && !slices.Contains(asked, e) {
			return e
		}
	}
	if !s.client.submitter.admitReconnection(url) {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.spare != nil {
		s.spare.connections.retire()
	}
	s.spare = s.newEndpoint(url, keepaliveTimeout)
	return s.spare
}

// dropSpare retires e if it is the spare.
func (s *endpointSet) dropSpare(e *endpoint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.spare == e {
		s.spare = nil
		e.connections.retire()
	}
}

// promoteSpare replaces silent by spare, unless either has been replaced.
func (s *endpointSet) promoteSpare(silent, spare *endpoint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byURL[silent.url] == silent && s.spare == spare {
		s.byURL[silent.url], s.spare = spare, nil
		silent.connections.retire()
	}
}

// demote makes reads ask the URL of e last.
func (e *endpoint) demote() { e.set.client.submitter.demoteForReads(e.url) }

// recordFailure takes the converted error of a read.
func (e *endpoint) recordFailure(err error) {
	e.demote()
	if isUnready(err) {
		e.set.dropSpare(e)
		e.set.reconnect(e)
	}
}

func buildTLSConfig(c *Client) (*tls.Config, error) {
	if c.key == nil {
		return nil, nil
	}
	certificate, err := credential.BuildSignerCertificate(c.config.Signer, c.key.signer)
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate}, NextProtos: []string{"h2"},
		// There is no certificate authority: checkValidatorKey pins the key instead.
		InsecureSkipVerify: true,
	}, err
}

func (s *endpointSet) parseAddress(address string) (url string, err error) {
	scheme, hostPort, hasScheme := strings.Cut(strings.TrimSuffix(address, "/"), "://")
	if !hasScheme {
		scheme, hostPort = "", scheme
	}
	host, port, err := net.SplitHostPort(hostPort)
	if err != nil || host == "" || port == "" || hasScheme && scheme != "http" && scheme != "https" {
		return "", fmt.Errorf("endpoint %q must be HOST:PORT, optionally after http:// or https://", address)
	}
	switch isLoopback := credential.IsLoopbackHost(host); {
	case isLoopback && scheme != "https":
		return "http://" + hostPort, nil
	case scheme == "http":
		return "", fmt.Errorf("endpoint %q is not on loopback, so it requires https://", address)
	case s.tlsConfig == nil:
		return "", fmt.Errorf("endpoint %q requires TLS, and so a signer and its payment key", address)
	}
	return "https://" + hostPort, nil
}

// newEndpoint takes a result of parseAddress. It connects at its first call.
func (s *endpointSet) newEndpoint(url string, pingInterval time.Duration) *endpoint {
	e := &endpoint{url: url, set: s, pingInterval: pingInterval}
	if e.isPlaintext() {
		e.getService = s.deferService(e, nil)
	} else {
		e.getService = s.deferPinnedService(e)
	}
	return e
}

// deferPinnedService returns the getService of a TLS endpoint. A rotation drops no connection, so once the server's key
// has retired, it returns a new service, which has to pass a new handshake.
func (s *endpointSet) deferPinnedService(e *endpoint) func() apiv1.SettlementServiceClient {
	// Epoch changes prove themselves, so they can come from a server whose key is not yet trusted.
	getUnpinned := s.deferService(e, s.tlsConfig)
	var pinnedKey atomic.Pointer[PublicKey]
	checkPeer := func(ctx context.Context, state tls.ConnectionState) (*serverIdentity, error) {
		key, err := credential.ReadServerKey(state)
		if err == nil {
			err = s.checkValidatorKey(ctx, key, getUnpinned())
		}
		if err != nil {
			return nil, err
		}
		pinnedKey.Store(&key)
		return identifyKey(s.client, key), nil
	}
	var mutex sync.Mutex
	var service apiv1.SettlementServiceClient
	return func() apiv1.SettlementServiceClient {
		mutex.Lock()
		defer mutex.Unlock()
		if key := pinnedKey.Load(); service == nil || key != nil && !s.isTrustedKey(*key) {
			pinnedKey.Store(nil)
			service = s.newService(e, s.tlsConfig, checkPeer)
		}
		return service
	}
}

func (s *endpointSet) isTrustedKey(key PublicKey) bool {
	c := s.client
	return c.config.isObserverKey(key) || c.config.Verifier.isValidatorKey(key, c.GetVerifiedHeight())
}

// isObserverKey also accepts the last consensus key of the signer, if that firm is removed. Only its validator has the
// history from before the removal, and it confirms no other server's answer.
func (c *Config) isObserverKey(key PublicKey) bool {
	if slices.Contains(c.ObserverKeys, key) {
		return true
	}
	var lastKey PublicKey
	lastEpoch := c.Verifier.findLatestEpoch(func(epoch *Epoch) bool {
		index, isValidator := epoch.FindValidator(c.Signer)
		if isValidator {
			lastKey = epoch.Validators[index].ConsensusKey
		}
		return isValidator
	})
	return lastEpoch != nil && lastKey == key && lastEpoch != c.Verifier.GetLatestEpoch()
}

// deferService returns a function that calls newService once, for any server key.
func (s *endpointSet) deferService(e *endpoint, tlsConfig *tls.Config) func() apiv1.SettlementServiceClient {
	return sync.OnceValue(func() apiv1.SettlementServiceClient { return s.newService(e, tlsConfig, nil) })
}

// checkValidatorKey accepts a server that holds a consensus key or one of Config.ObserverKeys. An unknown key may
// belong to a later epoch, so it first fetches the server's epoch changes.
func (s *endpointSet) checkValidatorKey(
	ctx context.Context,
	key PublicKey,
	unpinnedService apiv1.SettlementServiceClient,
) error {
	c := s.client
	if s.isTrustedKey(key) {
		return nil
	}
	err := c.responses.fetchEpochChanges(ctx, unpinnedService)
	if s.isTrustedKey(key) {
		return nil
	}
	if err != nil {
		return fmt.Errorf(
			"server key %s is not a known consensus key of chain %s: %w",
			key,
			c.config.Verifier.chainID,
			err,
		)
	}
	return fmt.Errorf("server key %s is not a consensus key of chain %s, nor a configured observer key",
		key, c.config.Verifier.chainID)
}

// newService returns an HTTP/2 client for e: plaintext if tlsConfig is nil. A nil checkPeer accepts any server key.
func (s *endpointSet) newService(
	e *endpoint,
	tlsConfig *tls.Config,
	checkPeer func(context.Context, tls.ConnectionState) (*serverIdentity, error),
) apiv1.SettlementServiceClient {
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := e.connections.dial(ctx, s.client, network, address)
		if err != nil {
			return nil, err
		}
		return connection, nil
	}
	transport := &http.Transport{
		Protocols: new(http.Protocols), DisableCompression: true, IdleConnTimeout: time.Minute,
		HTTP2:       &http.HTTP2Config{SendPingTimeout: e.pingInterval, PingTimeout: keepaliveTimeout},
		DialContext: dial,
	}
	transport.Protocols.SetUnencryptedHTTP2(tlsConfig == nil)
	transport.Protocols.SetHTTP2(tlsConfig != nil)
	transport.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, connectTimeout)
		defer cancel()
		connection, err := e.connections.dial(ctx, s.client, network, address)
		if err != nil {
			return nil, err
		}
		tlsConnection := tls.Client(connection, tlsConfig)
		if err = tlsConnection.HandshakeContext(ctx); err == nil &&
			tlsConnection.ConnectionState().NegotiatedProtocol != "h2" {
			err = errNoHTTP2
		} else if err == nil && checkPeer != nil {
			var identity *serverIdentity
			identity, err = checkPeer(ctx, tlsConnection.ConnectionState())
			connection.setIdentity(identity)
		}
		if err != nil {
			connection.Close()
			return nil, err
		}
		return tlsConnection, nil
	}
	// A redirect would let one validator send the request, and the credential, to any other address.
	refuseRedirect := func(*http.Request, []*http.Request) error {
		return errors.New("the validator answered with a redirect, which is never followed")
	}
	httpClient := &http.Client{Transport: observedTransport{transport, &e.connections}, CheckRedirect: refuseRedirect}
	return apiv1.NewSettlementServiceClient(httpClient, e.url,
		connect.WithReadMaxBytes(maxResponseBytes), connect.WithAcceptCompression("gzip", nil, nil))
}

// computeRetryDelay returns the delay after failureCount consecutive failures.
func computeRetryDelay(failureCount int) time.Duration {
	return submission.NewBackoff(rand.Uint64()).ComputeDelay(failureCount, submission.MaxRetryDelay)
}
