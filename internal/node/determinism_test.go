package node_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// setEnvironment gives later starts of validator the variables, each of the form NAME=VALUE.
func setEnvironment(t *testing.T, validator *devnet.Validator, variables string) {
	path := filepath.Join(t.TempDir(), "wickerline")
	script := fmt.Sprintf("#!/bin/sh\nexec env %s %q \"$@\"\n", variables, devnettest.BuildBinary(t))
	require.NoError(t, os.WriteFile(path, []byte(script), 0o700))
	validator.SetBinary(path)
}

// startQueries reads accounts and blocks until the test ends, and ignores the failures of restarts.
func startQueries(t *testing.T, reader *client.Client, interval time.Duration) {
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() {
		for index := uint64(0); t.Context().Err() == nil; index++ {
			if _, height, err := reader.ListAccounts(t.Context(), "", "", 1000); err == nil && height > 0 {
				_, _ = reader.GetBlock(t.Context(), 1+index%height)
			}
			time.Sleep(interval)
		}
	})
}

// submitTransfers returns the highest block that holds one of them. One in three lacks funds.
func submitTransfers(t *testing.T, submitter *client.Client, idPrefix string, count int) uint64 {
	var group sync.WaitGroup
	for index := range count {
		transfer := buildTransfer(fmt.Sprint(idPrefix, "-", index))
		if index%3 == 2 {
			transfer.Amount = 1 << 60
		}
		group.Add(1)
		require.NoError(t, submitter.SubmitAsync(transfer, func(_ *chain.Receipt, err error) {
			assert.NoError(t, err)
			group.Done()
		}))
	}
	group.Wait()
	return submitter.GetVerifiedHeight()
}

// A validator serves a block only after its own execution has given the header's state hash and results root.
func TestTimeZonesCoreCountsRestartsAndQueriesDoNotChangeAnyHash(t *testing.T) {
	network := devnettest.Create(t, devnet.Options{ConfigOverrides: []string{"storage.checkpoint_blocks = 5"}})
	var readers []*client.Client
	for index, variables := range []string{
		"TZ=UTC GOMAXPROCS=2", "TZ=Pacific/Kiritimati GOMAXPROCS=1",
		"TZ=America/St_Johns GOMAXPROCS=8 LC_ALL=tr_TR.UTF-8", "TZ=Asia/Kathmandu GOMAXPROCS=3 GOGC=20",
	} {
		setEnvironment(t, network.Validators[index], variables)
		readers = append(readers, newDirectClient(t, network, network.Validators[index]))
	}
	require.NoError(t, network.StartAll(devnettest.NewContext(t)))
	for _, reader := range readers[1:] {
		startQueries(t, reader, pollInterval)
	}
	submitter := devnettest.NewClient(t, network, 0)
	for _, validator := range network.Validators {
		submitTransfers(t, submitter, validator.Name, 4000)
		require.NoError(t, validator.Kill())
		require.NoError(t, network.StartAll(devnettest.NewContext(t)))
	}
	height := submitTransfers(t, submitter, "last", 4000)

	replayer := network.Validators[0]
	require.NoError(t, replayer.Kill())
	require.NoError(t, replayer.Wipe())
	setEnvironment(t, replayer, "TZ=Pacific/Pago_Pago GOMAXPROCS=5")
	require.NoError(t, network.StartAll(devnettest.NewContext(t)))

	expected := readHeaders(devnettest.NewContext(t), t, readers[0], height)
	for index, validator := range network.Validators {
		require.Equal(t, expected, readHeaders(devnettest.NewContext(t), t, readers[index], height), validator.Name)
		require.NotContains(t, readLog(t, validator), "invalid block")
	}
}

// readHeaders returns the headers up to height. The client checks each block's results against its header.
func readHeaders(ctx context.Context, t *testing.T, reader *client.Client, height uint64) (headers []*chain.Header) {
	reader.AdvanceHeight(height)
	for index := range height {
		block, err := reader.GetBlock(ctx, index+1)
		require.NoError(t, err)
		headers = append(headers, block.Header)
	}
	return headers
}
