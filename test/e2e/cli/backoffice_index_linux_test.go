package cli

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/btree"
	"github.com/wickerline/wickerline/internal/cli/firmindex"
)

func TestReadsOfTheIndexDoNotWaitForItsWriter(t *testing.T) {
	payer := startMemberPair(t, chain.LatestProtocolVersion, 0).Members[0].GetProfilePath()
	requireOutcome(t, "settled", 0, payer, buildInvoicePayment("invoice-17")...)
	end := time.Now().Format(time.RFC3339Nano)
	expected := requireCommand(t, "statement", "firm-000/EUR", "--to", end, "--profile", payer)
	lock, err := btree.LockFile(t.Context(), filepath.Join(filepath.Dir(payer), "firm-000"+firmindex.Extension),
		func() {})
	require.NoError(t, err)
	defer lock.Close()

	backupPath := filepath.Join(t.TempDir(), "backup.index")
	requireCommandSuccess(t, payer, "index", "--verify", "--timeout", "1m")
	requireCommandSuccess(t, payer, "index", "--backup", backupPath, "--timeout", "1m")
	for _, flags := range [][]string{{"--timeout", "1m"}, {"--index", backupPath}} {
		require.Equal(t, expected,
			requireCommand(t,
				append([]string{"statement", "firm-000/EUR", "--to", end, "--profile", payer}, flags...)...))
	}
}
