package cli

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func TestCommandsPayWhileTheBlockTimeIsAheadByMoreThanTheIDRetention(t *testing.T) {
	t.Parallel()
	devnettest.BuildBinary(t)
	network := apitest.Start(t, apitest.Options{})
	network.ClockOffsetMs.Store(2 * network.Genesis.Parameters.IDRetentionMs)
	network.CommitBlock()
	network.CommitContinuously(20 * time.Millisecond)
	keyPath := filepath.Join(t.TempDir(), "payment.key")
	require.NoError(t, home.WriteKey(keyPath, ledgertest.GetPaymentKey("firm-001")))
	for kind, outcome := range map[string]string{"transfer": "settled", "hold": "hold_opened"} {
		flags := buildReaderFlags(t, network, 2)
		arguments := []string{kind, "firm-001/account-0", "firm-000/account-0", "0.01", "EUR", "--key", keyPath}
		requireOutcome(t, outcome, 0, flags[1], append(arguments, flags[2:]...)...)
	}
}
