package backoffice

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

func TestReadOfTheDirectoryEndsWithItsOwnContext(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		network.CommitBlock()
		directory := &AgentDirectory{Client: apitest.NewClient(t, network.GetClientConfig(0))}
		for _, validator := range network.Validators {
			validator.Stop()
		}
		go func() { _, _ = directory.FindAgents(t.Context()) }() // Another request waits longer.
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		startedAt := time.Now()
		_, err := directory.FindAgents(ctx)
		require.Error(t, err)
		require.LessOrEqual(t, time.Since(startedAt), time.Second)
	})
}
