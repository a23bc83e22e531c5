package remotesigner

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// A standby has no consensus key and opens no port, so it can reach its validator only through the signer. The signer
// joins a connection of each, and copies their bytes. It neither reads nor stores them.

const (
	// relayWaitTime bounds the wait for the other process.
	relayWaitTime = 30 * time.Second
	// relayBytesPerSecond is the limit of all relays together, which leaves the signer's link and CPU to the votes.
	relayBytesPerSecond = 4 << 20
	relayBufferBytes    = 32 << 10
)

var (
	// ErrNoRelay means that the signer cannot connect a validator with its standby.
	ErrNoRelay = errors.New("the remote signer runs release 0.4.0, which has no relay")
	// ErrNoRelayPeer means that no process with the other role has asked for a relay within relayWaitTime.
	ErrNoRelayPeer = errors.New("no other process has asked the remote signer for a relay")
)

type relayRequest struct {
	chainID   chain.Hash
	isStandby bool
}

func (q relayRequest) EncodeTo(w *codec.Writer) {
	q.chainID.EncodeTo(w)
	w.PutBool(q.isStandby)
}

func readRelayRequest(r *codec.Reader) relayRequest {
	return relayRequest{chain.ReadHash(r), r.ReadBool()}
}

// relay pairs each validator's connection with the standby's that has waited longest.
type relay struct {
	chainID  chain.Hash
	standbys chan waitingStandby
	limiter  *rate.Limiter
}

type waitingStandby struct {
	connection *tls.Conn
	// done is closed once the validator's goroutine no longer uses connection.
	done chan struct{}
}

func newRelay(chainID chain.Hash) *relay {
	return &relay{chainID, make(chan waitingStandby), rate.NewLimiter(relayBytesPerSecond, relayBufferBytes)}
}

// serveRequest returns when the relay has ended. The response's body says whether the other process is connected.
func (r *relay) serveRequest(ctx context.Context, connection *tls.Conn, body []byte) error {
	request, err := codec.Decode(body, readRelayRequest)
	if err != nil {
		return err
	} else if request.chainID != r.chainID {
		message := fmt.Sprintf("the signer belongs to chain or incarnation %s, not %s", r.chainID, request.chainID)
		return writeFrame(connection, statusFailed, []byte(message))
	}
	self := waitingStandby{connection, make(chan struct{})}
	var offers, offered chan waitingStandby
	if request.isStandby {
		offers = r.standbys
	} else {
		offered = r.standbys
	}
	select {
	case offers <- self:
		<-self.done
		return nil
	case standby := <-offered:
		defer close(standby.done)
		var directions sync.WaitGroup
		directions.Go(func() { r.copyBytes(ctx, standby.connection, connection) })
		r.copyBytes(ctx, connection, standby.connection)
		directions.Wait()
		return nil
	case <-time.After(relayWaitTime):
		_ = connection.SetDeadline(time.Now().Add(callTimeout))
		return writeFrame(connection, statusOK, []byte{0})
	case <-ctx.Done():
		return ctx.Err()
	}
}

// copyBytes answers the request of destination, and then passes it the bytes of source. It closes both once either
// fails, or once both directions have been idle for idleTimeout.
func (r *relay) copyBytes(ctx context.Context, destination, source *tls.Conn) {
	defer source.NetConn().Close()
	defer destination.NetConn().Close()
	extendDeadlines := func() {
		deadline := time.Now().Add(idleTimeout)
		_, _ = source.SetDeadline(deadline), destination.SetDeadline(deadline)
	}
	extendDeadlines()
	err := writeFrame(destination, statusOK, []byte{1})
	for buffer := make([]byte, relayBufferBytes); err == nil; extendDeadlines() {
		byteCount, readErr := source.Read(buffer)
		if err = r.limiter.WaitN(ctx, byteCount); err == nil {
			_, err = destination.Write(buffer[:byteCount])
		}
		err = errors.Join(err, readErr)
	}
}

// UseRelay connects a validator with a standby, or a standby with its validator, for the duration of use. The stream
// fails once ctx ends.
func UseRelay(ctx context.Context, config ClientConfig, isStandby bool, use func(io.ReadWriter) error) error {
	c, err := newClient(ctx, config)
	if err != nil {
		return err
	}
	defer c.Close()
	defer context.AfterFunc(ctx, c.Close)()
	var h channel
	if err := c.dialChannel(&h); err != nil {
		return err
	}
	defer h.closeConnection()
	if !hasProtocolV5(h.connection) {
		return ErrNoRelay
	}
	response, err := c.callWithTimeout(&h, kindOpenRelay, codec.Encode(relayRequest{c.chainID, isStandby}),
		relayWaitTime+callTimeout)
	if err != nil {
		return err
	}
	if isConnected, err := codec.Decode(response, (*codec.Reader).ReadBool); !isConnected {
		return errors.Join(ErrNoRelayPeer, err)
	}
	_ = h.connection.SetDeadline(time.Time{}) // The signer ends an idle relay, and TCP's keep-alive a dead signer's.
	return use(h.connection)
}
