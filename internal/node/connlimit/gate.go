package connlimit

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

const (
	// firstByteTimeout is how long a connection may stay silent after it opens.
	firstByteTimeout = 12 * time.Second
	acceptRetryDelay = 50 * time.Millisecond
	// A TLS handshake costs about 0.2 ms of CPU.
	trustedHandshakesPerSecond   = 1000
	untrustedHandshakesPerSecond = 500
	// maxSourcesPerMember bounds the trusted sources that one member can add.
	maxSourcesPerMember = 8
)

// GetSource returns the host of a TCP address, or its /64 network for IPv6, where one host has that many addresses.
func GetSource(address net.Addr) string {
	parsed, _ := netip.ParseAddrPort(address.String())
	host := parsed.Addr().Unmap()
	if host.Is6() {
		return netip.PrefixFrom(host, 64).Masked().String()
	}
	return host.String()
}

// handshakeQueue starts handshakes at a limited rate, in order of arrival. A connection that is evicted
// while it waits has used none of the rate.
type handshakeQueue struct {
	turn    chan struct{}
	limiter *rate.Limiter
}

func newHandshakeQueue(perSecond rate.Limit) handshakeQueue {
	return handshakeQueue{make(chan struct{}, 1), rate.NewLimiter(perSecond, maxHandshakes)}
}

func (q handshakeQueue) waitForTurn(ctx context.Context, slot *Slot) error {
	select {
	case q.turn <- struct{}{}:
		defer func() { <-q.turn }()
		slot.moveToGroup(true, true)
		return q.limiter.Wait(ctx)
	case <-slot.evicted:
		return net.ErrClosed
	}
}

// Gate admits the connections of a listener to authentication. Sources from which a member has
// authenticated before are trusted: they have a queue of their own and a larger part of the pool.
type Gate struct {
	*Pool
	trustedQueue, untrustedQueue handshakeQueue

	mutex           sync.Mutex
	sourcesByMember map[string][]string // Oldest first.
	memberCounts    map[string]int      // By source.
}

// NewGate returns a Gate that holds up to capacity unauthenticated connections.
func NewGate(capacity int) *Gate {
	return &Gate{
		Pool: NewPool(capacity), sourcesByMember: map[string][]string{}, memberCounts: map[string]int{},
		trustedQueue:   newHandshakeQueue(trustedHandshakesPerSecond),
		untrustedQueue: newHandshakeQueue(untrustedHandshakesPerSecond),
	}
}

// TrustAddress records that member has authenticated at address.
func (g *Gate) TrustAddress(member string, address net.Addr) {
	source := GetSource(address)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	sources := g.sourcesByMember[member]
	if slices.Contains(sources, source) {
		return
	}
	if len(sources) == maxSourcesPerMember {
		if g.memberCounts[sources[0]]--; g.memberCounts[sources[0]] == 0 {
			delete(g.memberCounts, sources[0])
		}
		sources = sources[1:]
	}
	g.sourcesByMember[member] = append(sources, source)
	g.memberCounts[source]++
}

// IsTrusted reports whether a member has authenticated from source.
func (g *Gate) IsTrusted(source string) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.memberCounts[source] > 0
}

// Serve accepts connections until listener is closed, and then waits for its goroutines. Once a connection
// has sent data and has its turn, authenticate takes it over, on a goroutine of its own. The connection
// counts against the Gate, which may close it, until authenticate returns.
func (g *Gate) Serve(listener net.Listener, log *slog.Logger, authenticate func(net.Conn)) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	logSampler := rate.Sometimes{Interval: 10 * time.Second}
	for {
		accepted, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			logSampler.Do(
				func() { log.Error("cannot accept a connection", "address", listener.Addr().String(), "error", err) },
			)
			time.Sleep(acceptRetryDelay)
			continue
		}
		source := GetSource(accepted.RemoteAddr())
		group, queue := Group{Owner: source, IsTrusted: g.IsTrusted(source)}, g.untrustedQueue
		if group.IsTrusted {
			queue = g.trustedQueue
		}
		slot := g.Add(accepted, group)
		goroutines.Go(func() {
			defer slot.Release()
			defer context.AfterFunc(ctx, func() { _ = accepted.Close() })()
			err := waitForData(accepted)
			if err == nil {
				slot.SetActive(true)
				err = queue.waitForTurn(ctx, slot)
			}
			if err != nil {
				_ = accepted.Close()
				return
			}
			authenticate(accepted)
		})
	}
}

// waitForData returns nil once connection has a byte to read, and leaves that byte unread. Only a socket can show that.
func waitForData(connection net.Conn) error {
	tcp, isSocket := connection.(*net.TCPConn)
	if !isSocket {
		return nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return err
	}
	_ = tcp.SetReadDeadline(time.Now().Add(firstByteTimeout))
	byteCount := 0
	err = raw.Read(func(descriptor uintptr) (isDone bool) {
		var peekErr error
		byteCount, _, peekErr = syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK)
		return !errors.Is(peekErr, syscall.EAGAIN)
	})
	if err == nil && byteCount <= 0 {
		err = io.EOF
	}
	return errors.Join(err, tcp.SetReadDeadline(time.Time{}))
}
