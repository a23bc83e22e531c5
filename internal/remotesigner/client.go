package remotesigner

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/validator/component"
)

const (
	standbyPollInterval = 200 * time.Millisecond
	// replacementTimeout exceeds the time for which the signer still counts a dead process as the session's holder: the
	// duration of its last request, and then sessionTimeout.
	replacementTimeout = callTimeout + sessionTimeout
	// MaxTakeoverTime bounds the time from the failure of the session's holder until a standby has the session.
	// The slowest case is a holder that stays connected until it asks for a failover.
	MaxTakeoverTime = component.MaxFailoverDelay + sessionTimeout + reconnectPeriod + time.Second
)

var (
	errNoSession      = errors.New("no session with the remote signer")
	errOutdatedSigner = errors.New("the remote signer runs a release before 0.4.0, which signs no read statement; " +
		"upgrade it")
	errDiskHung = fmt.Errorf("the disk has hung, so this process has asked for a failover: %w", component.ErrSignerInUse)
)

// ClientConfig is a validator's access to its signer.
type ClientConfig struct {
	ChainID   chain.Hash
	Address   string
	TLSKey    *chain.PrivateKey
	SignerKey chain.PublicKey
	Logger    *slog.Logger
	// IsDiskHung, if not nil, is called before each request of the session, and must not block. While it is true, the
	// client offers the session to a standby.
	IsDiskHung func() bool
	// OnAttempt, if not nil, is called after each attempt of Connect. isStandby means that the signer has refused it in
	// favour of another process.
	OnAttempt func(isStandby bool)
	// GetStoredHeight, if not nil, returns the last block on a standby's disk once that is known. It must not block.
	GetStoredHeight func() (height uint64, isKnown bool)
}

// Client implements component.RemoteSigner. It is safe for concurrent use.
type Client struct {
	chainID         chain.Hash
	dialer          tls.Dialer
	address         string
	keys            []chain.PublicKey
	ctx             context.Context // Ends with Close.
	cancel          context.CancelFunc
	logger          *slog.Logger
	isDiskHung      func() bool
	getStoredHeight func() (uint64, bool)

	// Each has its own connection, so that no handshake of the API delays a vote or a skip request.
	session, skips, credentials channel
	hasSession                  atomic.Bool
	// sessionKeys are the keys that the signer listed for the latest session.
	sessionKeys atomic.Pointer[[]chain.PublicKey]
	// The mutex of session guards these. nextToken stays the same until the signer confirms it.
	token, nextToken sessionToken
	lastCallAt       time.Time
	// lacksRecords means that a heartbeat has opened the session, so the validator has not received its records.
	lacksRecords bool
	// isReplaced means that the signer's last answer gave the session to another process.
	isReplaced bool
	// hasFailedOver means that IsDiskHung has passed the session to a standby. This process never requests it again.
	hasFailedOver bool
}

// channel is a connection with one call at a time.
type channel struct {
	mutex      sync.Mutex
	connection *tls.Conn // nil until it is dialed, and after a failure.
	unregister func() bool
}

func newClient(ctx context.Context, config ClientConfig) (*Client, error) {
	tlsConfig, err := buildTLSConfig(config.TLSKey, []chain.PublicKey{config.SignerKey})
	if err != nil {
		return nil, err
	}
	c := &Client{chainID: config.ChainID, address: config.Address, logger: config.Logger, isDiskHung: config.IsDiskHung}
	c.getStoredHeight = config.GetStoredHeight
	c.dialer = tls.Dialer{NetDialer: &net.Dialer{Timeout: callTimeout}, Config: tlsConfig}
	c.ctx, c.cancel = context.WithCancel(context.WithoutCancel(ctx))
	return c, nil
}

// Connect returns once this process holds the signer's session. While another does, this one is a standby.
func Connect(ctx context.Context, config ClientConfig) (*Client, error) {
	c, err := newClient(ctx, config)
	if err != nil {
		return nil, err
	}
	standbyNotices, failureNotices := rate.Sometimes{Interval: time.Minute}, rate.Sometimes{Interval: 10 * time.Second}
	for {
		response, err := c.openSession()
		if config.OnAttempt != nil {
			config.OnAttempt(errors.Is(err, component.ErrSignerInUse))
		}
		switch {
		case err == nil:
			c.keys = response.keys
			go c.sendHeartbeats()
			return c, nil
		case errors.Is(err, component.ErrSignerInUse):
			standbyNotices.Do(func() {
				config.Logger.Info("standing by: the remote signer awaits or serves another process")
			})
		default:
			failureNotices.Do(func() { config.Logger.Warn("waiting for the remote signer", "error", err) })
		}
		select {
		case <-ctx.Done():
			c.Close()
			return nil, ctx.Err()
		case <-time.After(standbyPollInterval):
		}
	}
}

// Close ends the session and every running call.
func (c *Client) Close() { c.cancel() }

// ListKeys returns the keys that the signer had at Connect.
func (c *Client) ListKeys() []chain.PublicKey { return c.keys }

// IsNewKey reports whether the signer listed key for the latest session, and ListKeys lacks it.
func (c *Client) IsNewKey(key chain.PublicKey) bool {
	return slices.Contains(*c.sessionKeys.Load(), key) && !slices.Contains(c.keys, key)
}

// HasNewKey reports whether IsNewKey holds for any key.
func (c *Client) HasNewKey() bool { return slices.ContainsFunc(*c.sessionKeys.Load(), c.IsNewKey) }

func (h *channel) closeConnection() {
	if h.connection != nil {
		h.unregister()
		_ = h.connection.NetConn().Close()
		h.connection = nil
	}
}

func (c *Client) dialChannel(h *channel) error {
	connection, err := c.dialer.DialContext(c.ctx, "tcp", c.address)
	if err != nil {
		return fmt.Errorf("connect to %s: %w", c.address, err)
	}
	if !hasProtocolV4(connection.(*tls.Conn)) {
		_ = connection.Close()
		return errOutdatedSigner
	}
	h.connection = connection.(*tls.Conn)
	h.unregister = context.AfterFunc(c.ctx, func() { _ = connection.Close() })
	return nil
}

// callSigner closes the connection after any failure. The caller holds the mutex of h.
func (c *Client) callSigner(h *channel, kind byte, request []byte) ([]byte, error) {
	return c.callWithTimeout(h, kind, request, callTimeout)
}

func (c *Client) callWithTimeout(
	h *channel, kind byte, request []byte, timeout time.Duration,
) (response []byte, err error) {
	_ = h.connection.SetDeadline(time.Now().Add(timeout))
	var status byte
	if err = writeFrame(h.connection, kind, request); err == nil {
		status, response, err = readFrame(h.connection, maxResponseBytes)
	}
	if err == nil && status == statusDelayed {
		delay := time.Duration(codec.NewReader(response).ReadUint32()) * time.Millisecond
		_ = h.connection.SetDeadline(time.Now().Add(callTimeout + delay))
		status, response, err = readFrame(h.connection, maxResponseBytes)
	}
	switch {
	case err != nil:
		err = fmt.Errorf("connection to %s: %w", c.address, err)
	case status == statusInUse:
		err = component.ErrSignerInUse
	case status != statusOK:
		err = fmt.Errorf("%s answered: %.500s", c.address, response)
	default:
		return response, nil
	}
	h.closeConnection()
	return nil, err
}

// OpenSession implements component.RemoteSigner. component.ErrSignerInUse ends the validator, so a previous holder
// repeats a refused request for replacementTimeout: the process that has replaced it may be dead already.
func (c *Client) OpenSession() ([]byte, error) {
	response, err := c.openSession()
	deadline := time.Now().Add(replacementTimeout)
	for errors.Is(err, component.ErrSignerInUse) && c.canRegainSession() && time.Now().Before(deadline) {
		select {
		case <-c.ctx.Done():
			return nil, err
		case <-time.After(standbyPollInterval):
		}
		response, err = c.openSession()
	}
	return response.records, err
}

func (c *Client) canRegainSession() bool {
	c.session.mutex.Lock()
	defer c.session.mutex.Unlock()
	return c.token != sessionToken{} && !c.hasFailedOver
}

func (c *Client) openSession() (sessionResponse, error) {
	c.session.mutex.Lock()
	defer c.session.mutex.Unlock()
	response, err := c.requestSession()
	c.lacksRecords = c.lacksRecords && err != nil
	return response, err
}

// requestSession is called under the mutex of session.
func (c *Client) requestSession() (response sessionResponse, err error) {
	if c.hasFailedOver {
		return response, errDiskHung
	}
	defer func() {
		c.hasSession.Store(err == nil)
		c.isReplaced = errors.Is(err, component.ErrSignerInUse)
		c.lastCallAt = time.Now()
	}()
	if c.nextToken == c.token {
		_, _ = rand.Read(c.nextToken[:])
	}
	// An open connection is kept, since closing it would give a standby its chance.
	if c.session.connection == nil {
		if err := c.dialChannel(&c.session); err != nil {
			return response, err
		}
	}
	request := sessionRequest{c.chainID, c.token, c.nextToken, unknownHeight}
	if c.getStoredHeight != nil && hasProtocolV5(c.session.connection) {
		if height, isKnown := c.getStoredHeight(); isKnown {
			request.storedHeight = height
		}
	}
	body, err := c.callSigner(&c.session, kindOpenSession, codec.Encode(request))
	if err != nil {
		return response, err
	}
	c.token = c.nextToken
	if response, err = codec.Decode(body, readSessionResponse); err == nil {
		c.sessionKeys.Store(new(response.keys))
	}
	return response, err
}

// SignBallots implements component.RemoteSigner. It never dials, since a new connection may have missed records.
func (c *Client) SignBallots(request *component.SigningRequest) ([]component.SigningResult, error) {
	c.session.mutex.Lock()
	defer c.session.mutex.Unlock()
	if c.lacksRecords {
		return nil, errNoSession
	}
	return c.signBallots(request)
}

func (c *Client) signBallots(request *component.SigningRequest) (results []component.SigningResult, err error) {
	if c.session.connection == nil {
		return nil, errNoSession
	}
	if request.ReportsRollback {
		return nil, c.reportRollback()
	}
	isDiskHung := c.isDiskHung != nil && c.isDiskHung()
	if isDiskHung || request.RequestsFailover {
		var body codec.Writer
		if !isDiskHung && hasProtocolV5(c.session.connection) {
			body.PutUint64(request.MinStandbyHeight)
		}
		if _, err := c.callSigner(&c.session, kindRequestFailover, body.Buffer); err != nil {
			c.isReplaced = errors.Is(err, component.ErrSignerInUse)
			c.hasSession.Store(false)
			if c.hasFailedOver = isDiskHung && c.isReplaced; c.hasFailedOver {
				c.logger.Error("the disk hangs; the standby takes over, and this process exits once the disk answers")
				return nil, errNoSession // OpenSession reports the cause.
			}
			return nil, err
		}
	}
	encoded := encodeSigningRequest(request)
	response, err := c.callSigner(&c.session, kindSignBallots, encoded)
	if err == nil {
		results, err = decodeResults(encoded, response)
	}
	if err == nil && len(results) != len(request.Ballots) {
		err = fmt.Errorf("response has %d results; expected %d", len(results), len(request.Ballots))
	}
	if c.lastCallAt = time.Now(); err != nil {
		c.session.closeConnection()
		c.hasSession.Store(false)
	}
	return results, err
}

// reportRollback is called under the mutex of session, which has a connection.
func (c *Client) reportRollback() error {
	_, err := c.callSigner(&c.session, kindReportRollback, nil)
	c.hasSession.Store(err == nil)
	return err
}

// sendHeartbeats keeps the session while the validator makes no call, as during the replay of its blocks. It reopens
// one that has ended, so that a restart of the signer gives it to no standby.
func (c *Client) sendHeartbeats() {
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-time.After(standbyPollInterval):
		}
		c.session.mutex.Lock()
		switch idleTime := time.Since(c.lastCallAt); { // The validator's next call reports a failure.
		case c.session.connection != nil && idleTime >= heartbeatInterval:
			_, _ = c.signBallots(new(component.SigningRequest))
		case c.session.connection == nil && idleTime >= standbyPollInterval && !c.isReplaced:
			c.lacksRecords = true
			_, _ = c.requestSession()
		}
		c.session.mutex.Unlock()
	}
}

// SignStatement implements component.RemoteSigner.
func (c *Client) SignStatement(key chain.PublicKey, message []byte) (chain.Signature, error) {
	return c.signStatement(&c.skips, statementRequest{key, message})
}

func (c *Client) signStatement(h *channel, request statementRequest) (chain.Signature, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !c.hasSession.Load() { // Callers must not queue behind the timeouts of a silent signer.
		return chain.Signature{}, errNoSession
	}
	// The signer closes an idle connection, so a new one gets a second attempt.
	for isNew := false; ; {
		if h.connection == nil {
			if err := c.dialChannel(h); err != nil {
				return chain.Signature{}, err
			}
			isNew = true
		}
		response, err := c.callSigner(h, kindSignStatement, codec.Encode(request))
		if err == nil {
			return codec.Decode(response, chain.ReadSignature)
		} else if isNew || !c.hasSession.Load() {
			return chain.Signature{}, err
		}
	}
}

// ListCredentialKeys returns the consensus keys for the peer identity, the API address and the API's certificates.
func (c *Client) ListCredentialKeys() (keys []crypto.Signer) {
	for _, key := range c.keys {
		keys = append(keys, credentialKey{c, key})
	}
	return keys
}

// credentialKey is a credential.RemoteKey.
type credentialKey struct {
	client    *Client
	publicKey chain.PublicKey
}

func (k credentialKey) Public() crypto.PublicKey { return ed25519.PublicKey(k.publicKey[:]) }

func (k credentialKey) IsAvailable() bool { return k.client.hasSession.Load() }

func (k credentialKey) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	signature, err := k.client.signStatement(&k.client.credentials, statementRequest{k.publicKey, message})
	return signature[:], err
}
