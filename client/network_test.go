package client_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func TestEveryTransferSettlesOnceWhileTheFirmsValidatorProcessFails(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{})
	c, own := devnettest.NewClient(t, network, 0), network.Validators[0]
	opening, _, err := c.GetAccount(t.Context(), "firm-000/EUR")
	require.NoError(t, err)
	var positions sync.Map
	var group sync.WaitGroup
	transferCount := 0
	submitTransfers := func() {
		for range 50 {
			transferCount++
			group.Add(1)
			require.NoError(
				t,
				c.SubmitAsync(
					client.NewTransfer("firm-000/EUR", "firm-001/EUR", 1, "EUR"),
					func(receipt *client.Receipt, err error) {
						defer group.Done()
						if assert.NoError(t, err) && assert.Equal(t, client.OutcomeSettled, receipt.Result.Outcome) {
							_, isRepeated := positions.LoadOrStore(receipt.GetPosition(), true)
							assert.False(t, isRepeated)
						}
					},
				),
			)
			time.Sleep(time.Millisecond) // Spreads the transfers over several batches.
		}
	}
	for _, fault := range [][2]func() error{{own.Kill, own.Start}, {own.Pause, own.Resume}, {own.Stop, own.Start}} {
		submitTransfers()
		require.NoError(t, fault[0]())
		submitTransfers()
		group.Wait()
		require.NoError(t, fault[1]())
		require.NoError(t, network.WaitUntilReady(devnettest.NewContext(t), own))
	}
	closing, _, err := c.GetAccount(t.Context(), "firm-000/EUR")
	require.NoError(t, err)
	require.Equal(t, int64(transferCount), opening.Balance-closing.Balance)
}
