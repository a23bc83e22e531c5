package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/node/connlimit"
)

// A listener that does not know a dialer's key may be behind the epoch that names it. It answers the dialer's first
// greeting with greetingUnknown and the number of its latest epoch. The dialer sends the next epoch change, if it has
// one, and both repeat. The connection never starts a session: the listener admits the proven epochs, and dials.
// A dialer that does not know the listener's key does the same, with greetingUnknown as its first greeting. Nobody
// dials a standby, so it has no other source.
//
// The sender is not authenticated, so the following bound the memory and the signature checks of all senders together.
const (
	// maxEpochChangeBytes exceeds a change with chain.MaxValidators.
	maxEpochChangeBytes  = 2 << 20
	maxConcurrentChanges = 8
	changesPerSecond     = 10
	changeBurst          = 32
	// A peer on another branch may have no change above the listener's. So once per comparisonInterval an exchange starts
	// comparedChangeCount epochs lower.
	comparisonInterval  = 5 * time.Second
	comparedChangeCount = 8
)

var (
	// errEmptyPayload is a length of 0: the sender has no further epoch change, or cannot read the requested commit.
	errEmptyPayload   = errors.New("it has sent an empty payload")
	errRejectedChange = errors.New("its epoch change is rejected")
)

// unknownKeyError is the refusal of a certificate of this chain whose keys no admitted epoch gives to its firm.
type unknownKeyError struct {
	remote *identity
	// observer is not nil if remote is an observer of another site.
	observer *distantObserver
}

func (e unknownKeyError) Error() string {
	return fmt.Sprintf("peer %.32q with keys %v is not in the validator set, nor an observer of this site",
		e.remote.name, e.remote.listKeys())
}

// notAdmittedError is greetingUnknown, as its receiver sees it.
type notAdmittedError struct{ epochNumber uint64 }

func (e notAdmittedError) Error() string {
	return fmt.Sprintf("peer does not know this validator's keys; it asks for the epochs after %d", e.epochNumber)
}

// epochExchange is the state that the exchanges of one Mesh share.
type epochExchange struct {
	blockLog BlockLog
	readers  *connlimit.Pool
	turn     chan struct{} // Held during a verification.
	limiter  *rate.Limiter
	// comparisons admits the exchanges that start below the latest epoch.
	comparisons *rate.Limiter
	// requestedComparisons and answeredComparisons admit the comparisons of blocks; see branch_comparison.go.
	requestedComparisons, answeredComparisons *rate.Limiter

	// answeredOffers admits the connections of answerCommitOffers.
	answeredOffers *rate.Limiter

	mutex  sync.Mutex // Taken after that of the Mesh.
	epochs *ProvenEpochs
}

// StartEpochExchange lets the mesh prove its epochs to peers that are behind, and learn from those that are ahead.
func (m *Mesh) StartEpochExchange(epochs *ProvenEpochs) {
	m.exchange.Store(&epochExchange{
		blockLog: epochs.blockLog, epochs: epochs, readers: connlimit.NewPool(maxConcurrentChanges),
		turn: make(chan struct{}, 1), limiter: rate.NewLimiter(changesPerSecond, changeBurst),
		comparisons:          rate.NewLimiter(rate.Every(comparisonInterval), 1),
		requestedComparisons: newBranchComparisonLimiter(), answeredComparisons: newBranchComparisonLimiter(),
		answeredOffers: newBranchComparisonLimiter(),
	})
}

// ListProvenEpochs returns the result of ProvenEpochs.ListPeerEpochs, or nil before StartEpochExchange.
func (m *Mesh) ListProvenEpochs() []*chain.Epoch {
	exchange := m.exchange.Load()
	if exchange == nil {
		return nil
	}
	exchange.mutex.Lock()
	defer exchange.mutex.Unlock()
	return exchange.epochs.ListPeerEpochs()
}

func (e *epochExchange) getLatestNumber() uint64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.epochs.GetLatestNumber()
}

// addChange accepts a change that another dialer has sent first. Verifications start in order of arrival.
func (e *epochExchange) addChange(ctx context.Context, change chain.EpochChange) error {
	select {
	case e.turn <- struct{}{}:
		defer func() { <-e.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if stored := e.blockLog.ListEpochChanges(change.Epoch.Number - 1); len(stored) > 0 &&
		stored[0].Commit.Header.ComputeHash() != change.Commit.Header.ComputeHash() {
		return fmt.Errorf("change to epoch %d is in another block than the stored one", change.Epoch.Number)
	}
	if change.Epoch.Number <= e.getLatestNumber() {
		return nil
	}
	if err := e.limiter.Wait(ctx); err != nil {
		return err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.epochs.AddChange(change)
}

// cancelCloser makes an eviction from a connlimit.Pool cancel a context.
type cancelCloser context.CancelFunc

func (cancel cancelCloser) Close() error {
	cancel()
	return nil
}

// sendEpochChanges answers refusal, and returns the error that ends the exchange.
func (m *Mesh) sendEpochChanges(c *connection, refusal notAdmittedError) error {
	comparison := newBranchComparison(m, c)
	var expectedKinds []greetingKind
	if c.peer != nil && m.IsValidator(c.peer.name) && comparison.canCompareBranches() {
		expectedKinds = []greetingKind{greetingCompare}
	}
	for exchange := m.exchange.Load(); exchange != nil; {
		commonNumber := refusal.epochNumber
		var encoded []byte
		if changes := exchange.blockLog.ListEpochChanges(commonNumber); len(changes) > 0 {
			encoded = codec.Encode(changes[0])
		} else if expectedKinds == nil {
			break
		}
		c.socket.handshakeByteCount = 0 // The remote end is authenticated.
		if err := c.writePayload(encoded); err != nil {
			return err
		}
		request, err := c.readHandshake(expectedKinds...)
		if err == nil {
			comparison.answerComparison(request, commonNumber)
			break
		} else if !errors.As(err, &refusal) {
			return err
		}
		if encoded == nil || refusal.epochNumber <= commonNumber {
			break
		}
	}
	return refusal
}

// serveUnknownDialer answers the first greeting of remote, and returns the error that ends the connection.
func (m *Mesh) serveUnknownDialer(c *connection, remote *identity) error {
	first, err := c.readHandshake(greetingOpen, greetingOffer, greetingDuplicate, greetingBulk, greetingUnknown)
	if err != nil {
		return err
	} else if first.kind == greetingUnknown {
		return m.serveRetiredKey(c, remote, first.sessionID)
	}
	return m.receiveEpochChanges(c)
}

// receiveEpochChanges requests epoch changes until the remote end has no more, or closes the connection.
func (m *Mesh) receiveEpochChanges(c *connection) error {
	exchange := m.exchange.Load()
	number := exchange.getLatestNumber()
	isComparing := number > 0 && exchange.comparisons.Allow()
	if isComparing {
		number -= min(number, comparedChangeCount)
	}
	for {
		if err := c.writeHandshake(greeting{greetingUnknown, number}); err != nil {
			return err
		}
		err := m.receivePayload(c, func(ctx context.Context, encoded []byte) error {
			return m.handleEpochChange(ctx, encoded, number+1)
		})
		isComplete := errors.Is(err, errEmptyPayload)
		comparison := newBranchComparison(m, c)
		if (isComplete || errors.Is(err, errRejectedChange)) && comparison.canCompareBranches() {
			comparison.compareBranches(number)
		}
		if isComplete {
			return io.EOF
		} else if err != nil {
			return err
		}
		m.mutex.Lock()
		m.updatePeers()
		m.mutex.Unlock()
		number++
		if !isComparing {
			number = exchange.getLatestNumber()
		}
	}
}

func (c *connection) writePayload(payload []byte) error {
	var w codec.Writer
	w.PutBytes32(payload)
	_, err := c.tls.Write(w.Buffer)
	return err
}

func (c *connection) readPayloadLength() (length uint32, err error) {
	if err = binary.Read(c.tls, binary.BigEndian, &length); err == nil && length > maxEpochChangeBytes {
		err = fmt.Errorf("payload has %d bytes; the limit is %d", length, maxEpochChangeBytes)
	}
	return length, err
}

// readPayloadBytes allocates only as much as has arrived.
func (c *connection) readPayloadBytes(length uint32) ([]byte, error) {
	c.socket.handshakeByteCount = -int(length)
	var payload bytes.Buffer
	_, err := io.CopyN(&payload, c.tls, int64(length))
	return payload.Bytes(), err
}

func (c *connection) readAuthenticatedPayload() ([]byte, error) {
	length, err := c.readPayloadLength()
	if err != nil {
		return nil, err
	}
	return c.readPayloadBytes(length)
}

// receivePayload passes the next payload of an unauthenticated sender to handle, whose context ends with an eviction.
func (m *Mesh) receivePayload(c *connection, handle func(context.Context, []byte) error) error {
	length, err := c.readPayloadLength()
	if err != nil {
		return err
	} else if length == 0 {
		return errEmptyPayload
	}
	ctx, cancel := context.WithCancel(m.ctx)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = c.socket.Close() })()
	group := connlimit.Group{Owner: connlimit.GetSource(c.socket.RemoteAddr())}
	slot := m.exchange.Load().readers.Add(cancelCloser(cancel), group)
	defer slot.Release()
	payload, err := c.readPayloadBytes(length)
	if err != nil {
		return err
	}
	return handle(ctx, payload)
}

func (m *Mesh) handleEpochChange(ctx context.Context, encoded []byte, expectedNumber uint64) error {
	change, err := codec.Decode(encoded, chain.ReadEpochChange)
	if err != nil {
		return fmt.Errorf("decode epoch change: %w", err)
	}
	if change.Epoch.Number != expectedNumber {
		return fmt.Errorf("change proves epoch %d; expected epoch %d", change.Epoch.Number, expectedNumber)
	}
	if err = m.exchange.Load().addChange(ctx, change); err == nil || ctx.Err() != nil {
		return err
	}
	m.reportConflictingCommit(change.Commit)
	return fmt.Errorf("%w: %w", errRejectedChange, err)
}

func (m *Mesh) reportConflictingCommit(commit chain.Commit) {
	if m.config.OnRejectedChange != nil {
		m.config.OnRejectedChange(commit)
	}
}
