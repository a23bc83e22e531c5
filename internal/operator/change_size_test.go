package operator_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/operator"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func TestChangeAboveThePayloadLimitIsNeitherSignedNorPassed(t *testing.T) {
	var keys []string
	for range 16 {
		keys = append(keys, chain.GeneratePrivateKey().GetPublicKey().String())
	}
	words := slices.Repeat([]string{governance.SetPaymentKeys, "acme", strings.Join(keys, ",")}, 230)
	actions, err := operator.ParseActions(words)
	require.NoError(t, err)
	change, err := governance.NewChange(chain.Hash{1}, "", time.Now().Add(time.Hour), actions...)
	require.NoError(t, err)
	path, keyPath := filepath.Join(t.TempDir(), "change.json"), filepath.Join(t.TempDir(), "consensus.key")
	require.NoError(t, operator.WriteJSON(path, change))
	generateKey(t, keyPath)

	_, err = devnettest.RunCommand(t, "governance", "sign", path, "--key", keyPath)
	require.ErrorContains(t, err, "several changes")
	_, err = devnettest.RunCommand(t, "governance", "check", path, "--admin", findFreeAddress(t))
	require.ErrorContains(t, err, "exit status 2")
	require.ErrorContains(t, err, "several changes")
}
