package client_test

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

// balancedCallTimeout is below the 30 s after which a connection's keepalive would end it.
const balancedCallTimeout = 20 * time.Second

// loadBalancer is a TCP proxy without health checks. It gives every connection to the first validator until that has
// failed, and then to all in turn, starting with the first.
type loadBalancer struct {
	network             *apitest.Network
	hasFailed, isFrozen atomic.Bool
	// openCount counts the open connections, and laterCount those since the failure.
	openCount, laterCount atomic.Int64
}

// frozenWriter drops the bytes of a frozen validator.
type frozenWriter struct {
	io.Writer
	isFrozen *atomic.Bool
}

func (w frozenWriter) Write(data []byte) (int, error) {
	if w.isFrozen.Load() {
		return len(data), nil
	}
	return w.Writer.Write(data)
}

func (b *loadBalancer) forwardConnection(ctx context.Context, incoming net.Conn) {
	b.openCount.Add(1)
	defer b.openCount.Add(-1)
	defer incoming.Close()
	index, isFrozen := 0, &b.isFrozen
	if b.hasFailed.Load() {
		index = int(b.laterCount.Add(1)-1) % len(b.network.Validators)
	}
	if index > 0 {
		isFrozen = new(atomic.Bool)
	}
	outgoing, err := b.network.Validators[index].DialContext(ctx, "tcp", "")
	if err != nil {
		return
	}
	defer outgoing.Close()
	go func() { _, _ = io.Copy(frozenWriter{incoming, isFrozen}, outgoing) }()
	_, _ = io.Copy(outgoing, incoming)
}

// startBalancedClient returns a client that knows only the address of a loadBalancer.
func startBalancedClient(t *testing.T) (*loadBalancer, *client.Client) {
	b := &loadBalancer{network: apitest.Start(t, apitest.Options{Config: api.Config{RequireTLS: true}})}
	b.network.CommitContinuously(blockInterval)
	listener := apitest.Listen(t)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for incoming, err := listener.Accept(); err == nil; incoming, err = listener.Accept() {
			go b.forwardConnection(t.Context(), incoming)
		}
	}()
	config := getConfigWithEndpoints(b.network, "https://"+listener.Addr().String())
	config.Timeout = balancedCallTimeout
	return b, apitest.NewClient(t, config)
}

func runBalancerFaults(t *testing.T, run func(t *testing.T, b *loadBalancer, c *client.Client, beginFault func())) {
	t.Parallel()
	for name, getFlag := range map[string]func(*loadBalancer) *atomic.Bool{
		"frozen":    func(b *loadBalancer) *atomic.Bool { return &b.isFrozen },
		"not ready": func(b *loadBalancer) *atomic.Bool { return &b.network.Validators[0].IsNotReady },
	} {
		apitest.RunSubtest(t, name, func(t *testing.T) {
			b, c := startBalancedClient(t)
			run(t, b, c, sync.OnceFunc(func() {
				b.hasFailed.Store(true)
				getFlag(b).Store(true)
			}))
			require.Greater(t, b.laterCount.Load(), int64(1))
		})
	}
}

func TestSubmissionLeavesAFailedValidatorBehindALoadBalancer(t *testing.T) {
	runBalancerFaults(t, func(t *testing.T, _ *loadBalancer, c *client.Client, beginFault func()) {
		for range 5 {
			requireSettled(t, startSubmission(t, c, apitest.NewTransfer(0, 1)))
			beginFault()
		}
		requireDebited(t, c, 5)
	})
}

func TestReadLeavesAFailedValidatorBehindALoadBalancer(t *testing.T) {
	runBalancerFaults(t, func(t *testing.T, b *loadBalancer, c *client.Client, beginFault func()) {
		for range 20 {
			_, err := c.GetCommit(t.Context(), 0)
			require.NoError(t, err)
			beginFault()
		}
		// The reads' connection and its spare may remain.
		require.Eventually(t, func() bool { return b.openCount.Load() <= 2 }, apitest.Timeout, time.Millisecond)
	})
}

func TestStreamLeavesAFailedValidatorBehindALoadBalancer(t *testing.T) {
	runBalancerFaults(t, func(t *testing.T, b *loadBalancer, c *client.Client, beginFault func()) {
		ctx, cancel := context.WithTimeout(t.Context(), balancedCallTimeout)
		defer cancel()
		errMoved := errors.New("a block has come from another validator")
		err := c.StreamCommits(ctx, 1, func(client.Commit) error {
			if beginFault(); b.laterCount.Load() > 1 {
				return errMoved
			}
			return nil
		})
		require.ErrorIs(t, err, errMoved)
	})
}
