package client_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"path"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// balancedCallTimeout is below the 30 s after which a connection's keepalive would end it.
const balancedCallTimeout = 20 * time.Second

// maxFailoverDuration bounds a call that meets a failed validator, also if its next connection reaches the same one.
const maxFailoverDuration = time.Second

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
	go func() {
		defer incoming.Close()
		_, _ = io.Copy(frozenWriter{incoming, isFrozen}, outgoing)
	}()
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
	for name, applyFault := range map[string]func(*loadBalancer){
		"frozen":    func(b *loadBalancer) { b.isFrozen.Store(true) },
		"not ready": func(b *loadBalancer) { b.network.Validators[0].IsNotReady.Store(true) },
		"stopped":   func(b *loadBalancer) { b.network.Validators[0].Stop() },
	} {
		apitest.RunSubtest(t, name, func(t *testing.T) {
			b, c := startBalancedClient(t)
			run(t, b, c, sync.OnceFunc(func() {
				b.hasFailed.Store(true)
				applyFault(b)
			}))
			require.Greater(t, b.laterCount.Load(), int64(1))
		})
	}
}

func TestSubmissionLeavesAFailedValidatorBehindALoadBalancer(t *testing.T) {
	runBalancerFaults(t, func(t *testing.T, _ *loadBalancer, c *client.Client, beginFault func()) {
		for range 5 {
			startedAt := time.Now()
			requireSettled(t, startSubmission(t, c, apitest.NewTransfer(0, 1)))
			require.Less(t, time.Since(startedAt), maxFailoverDuration)
			beginFault()
		}
		requireDebited(t, c, 5)
	})
}

func TestReadLeavesAFailedValidatorBehindALoadBalancer(t *testing.T) {
	runBalancerFaults(t, func(t *testing.T, b *loadBalancer, c *client.Client, beginFault func()) {
		for range 20 {
			startedAt := time.Now()
			_, err := c.GetCommit(t.Context(), 0)
			require.NoError(t, err)
			require.LessOrEqual(t, time.Since(startedAt), maxFailoverDuration)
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
		deliveredAt := time.Now()
		err := c.StreamCommits(ctx, 1, func(client.Commit) error {
			require.Less(t, time.Since(deliveredAt), maxFailoverDuration)
			deliveredAt = time.Now()
			if beginFault(); b.laterCount.Load() > 1 {
				return errMoved
			}
			return nil
		})
		require.ErrorIs(t, err, errMoved)
	})
}

// The connection of the held read is not silent at first, since it carries the answers of other reads.
func TestHeldReadLeavesAValidatorThatFailsLater(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"frozen", "not ready"} {
		apitest.RunSubtest(t, fault, func(t *testing.T) {
			const faultDelay, readInterval = 100 * time.Millisecond, 30 * time.Millisecond
			network := apitest.Start(t, apitest.Options{})
			proxy := newValidatorProxy(t, network.Validators[0])
			var firstOnce sync.Once
			var firstPeer string
			faultAt := time.Now().Add(faultDelay)
			c := newClientOf(t, network, startMockServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				firstOnce.Do(func() { firstPeer = r.RemoteAddr })
				isHeld, hasFailed := path.Base(r.URL.Path) == "GetBlock", time.Now().After(faultAt)
				switch {
				case r.RemoteAddr != firstPeer || !isHeld && !hasFailed:
					proxy.ServeHTTP(w, r)
				case isHeld || fault == "frozen":
					<-r.Context().Done()
				default:
					_ = connect.NewErrorWriter().Write(w, r, buildRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_READY))
				}
			})))
			_, err := c.GetNodeStatus(t.Context())
			require.NoError(t, err)
			go func() {
				for ; time.Since(faultAt) < readInterval; time.Sleep(readInterval) {
					_, _ = c.GetNodeStatus(t.Context())
				}
			}()
			_, err = c.GetCommit(t.Context(), 1)
			require.NoError(t, err)
			require.Less(t, time.Since(faultAt), maxFailoverDuration)
		})
	}
}
