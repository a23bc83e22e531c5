package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
	"github.com/wickerline/wickerline/internal/validator/fork"
)

func TestBlockOfAGivenHeightIsShownInAStallButNotAfterAFork(t *testing.T) {
	t.Parallel()
	devnettest.BuildBinary(t)
	network := apitest.Start(t, apitest.Options{})
	network.Validators[0].IsNotReady.Store(true)
	network.Validators[0].ReportsStall.Store(true)
	flags := buildReaderFlags(t, network, 1)
	require.Contains(t, requireCommand(t, append([]string{"block", "1"}, flags...)...), "verified")
	_, err := devnettest.RunCommand(t, append([]string{"block", "--timeout", "1s"}, flags...)...)
	require.ErrorContains(t, err, "the chain has stalled")

	network.Validators[0].Fork.Store(&fork.Summary{Height: 1})
	_, err = devnettest.RunCommand(t, append([]string{"block", "1", "--timeout", "1s"}, flags...)...)
	require.ErrorContains(t, err, "the chain has forked")
}
