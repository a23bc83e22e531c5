package operator_test

import (
	"context"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// BenchmarkMonitoringCost compares the receipt latency of alternating phases: unobserved, and with every
// validator scraped each 5 s and its status page open. One iteration is one pair of phases.
func BenchmarkMonitoringCost(b *testing.B) {
	const phaseDuration = 10 * time.Second
	c := startScaledCluster(b)
	validators := c.Validators[:*validatorCount]
	start := time.Now()
	for b.Loop() {
		time.Sleep(phaseDuration)
		ctx, cancel := context.WithTimeout(b.Context(), phaseDuration)
		var pollers sync.WaitGroup
		for _, validator := range validators {
			pollers.Go(func() { pollURL(ctx, b, "http://"+validator.AdminAddress+"/metrics", 5*time.Second) })
			pollers.Go(func() { pollURL(ctx, b, "http://"+validator.AdminAddress+"/status.json", time.Second) })
		}
		pollers.Wait()
		cancel()
	}
	c.auditRun(validators)
	for parity, name := range []string{"unobserved", "observed"} {
		getPhase := func(at time.Time) int { return int(math.Floor(float64(at.Sub(start)) / float64(phaseDuration))) }
		isInPhase := func(at time.Time) bool {
			return getPhase(at) >= 0 && getPhase(at) < 2*b.N && getPhase(at)%2 == parity
		}
		b.ReportMetric(c.computeTiming(isInPhase).p50.Seconds()*1000, name+"-p50-ms")
		b.ReportMetric(c.computeTiming(isInPhase).p99.Seconds()*1000, name+"-p99-ms")
		for phase := parity; phase < 2*b.N; phase += 2 {
			b.Logf("phase %d, %s: %s", phase, name, c.computeTiming(func(at time.Time) bool {
				return getPhase(at) == phase
			}))
		}
	}
}

func pollURL(ctx context.Context, b *testing.B, url string, interval time.Duration) {
	for delay := rand.N(interval); ; delay = interval {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		if response, err := pollingClient.Get(url); assert.NoError(b, err) {
			_, _ = io.Copy(io.Discard, response.Body)
			_ = response.Body.Close()
		}
	}
}

// pollingClient keeps one idle connection per poller, as Prometheus and a browser do.
var pollingClient = &http.Client{Transport: &http.Transport{}}
