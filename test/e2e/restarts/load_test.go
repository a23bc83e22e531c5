package restarts

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// repeatUntilCleanup calls action on its own goroutine until the test ends.
func repeatUntilCleanup(t *testing.T, action func()) {
	var group sync.WaitGroup
	group.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
			action()
		}
	})
	t.Cleanup(group.Wait)
}

// startReaders uses the goroutines that read a node's state beside its event loop. A node may be down at any time.
func startReaders(t *testing.T, network *devnet.Network, node *devnet.Validator) {
	repeatUntilCleanup(t, func() {
		for _, path := range []string{"/metrics", "/status.json", "/governance", "/healthz", "/readyz"} {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+node.AdminAddress+path, nil)
			if response, err := http.DefaultClient.Do(request); err == nil {
				_, _ = io.Copy(io.Discard, response.Body)
				_ = response.Body.Close()
			}
		}
	})
	config := network.GetClientConfig(2)
	config.Endpoints = []string{node.APIAddress}
	config.DisableFallback = true
	reader, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(reader.Close)
	repeatUntilCleanup(t, func() {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _, _ = reader.ListAccounts(ctx, "firm-002/", "", 10)
		_, _ = reader.GetNodeStatus(ctx)
		_, _ = reader.ListMembers(ctx)
		_, _ = reader.ListEvidence(ctx)
		_ = reader.StreamBlocks(ctx, max(reader.GetVerifiedHeight(), 1), func(*client.CommittedBlock) error { return nil })
	})
}

// `make test-race` runs this test with validators, signers and an observer that are built with the race detector.
func TestNodesServeLoadAndReadsThroughEveryKindOfRestart(t *testing.T) {
	for name, hasRemoteSigners := range map[string]bool{"local_keys": false, "remote_signers": true} {
		t.Run(name, func(t *testing.T) {
			network := devnettest.Start(t, devnet.Options{
				Sites: []string{"north", "north", "south", "south"}, HasRemoteSigners: hasRemoteSigners,
				ObserversPerSite: 1, ConfigOverrides: []string{
					"storage.checkpoint_blocks = 8", "storage.segment_bytes = 65536", "storage.snapshot_gap = 16",
				},
			})
			var loads []*devnettest.Load
			for index := range 2 {
				loads = append(loads, devnettest.StartLoad(t, network, index))
				loads[index].MayStall.Store(true)
			}
			validators, observer := network.Validators, network.ObserverNodes[0]
			for _, node := range []*devnet.Validator{validators[0], validators[2], observer} {
				startReaders(t, network, node)
			}
			for _, fault := range []struct{ begin, end func() error }{
				{validators[0].Kill, validators[0].Start},
				{validators[1].Stop, validators[1].Start},
				{validators[3].Pause, validators[3].Resume},
				{observer.Stop, observer.Start},
				{func() error { return errors.Join(validators[2].Kill(), validators[2].Wipe()) }, validators[2].Start},
			} {
				require.NoError(t, fault.begin())
				loads[0].WaitForTransfers(300)
				require.NoError(t, fault.end())
				for _, validator := range validators {
					devnettest.WaitForReport(t, validator, "it signs", func(r *monitor.Report) bool { return r.Signing })
				}
			}
			for _, endAll := range []func() error{network.KillAll, network.StopAll} {
				require.NoError(t, endAll())
				require.NoError(t, network.StartAll(devnettest.NewContext(t)))
				loads[1].WaitForTransfers(100)
			}
			require.NoError(t, network.StopAll())
		})
	}
}
