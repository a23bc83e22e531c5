package compatibility

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// Expected: exit status 3 and possible_duplicate, as from the current release.
func TestKnownIssueImportOfRelease040FailsAnotherSpellingOfAPaidID(t *testing.T) {
	t.Parallel()
	previous := findRelease(t, "0.4.0")
	payer := devnettest.Start(t, devnet.Options{}).Members[0]
	importID := func(id string) error {
		path := filepath.Join(t.TempDir(), "payment.csv")
		require.NoError(t, os.WriteFile(path, []byte("id,created_at,debit_account,credit_account,amount,currency\n"+
			id+","+time.Now().Format(time.RFC3339)+",firm-000/EUR,firm-001/EUR,1,EUR\n"), 0o600))
		_, err := devnettest.RunProgram(t, previous.path, "import", path, "--profile", payer.GetProfilePath())
		return err
	}
	const uuid = "0194f2a1-7c3e-7b5d-9a10-3f6e8d2c4b71"
	require.NoError(t, importID(strings.ReplaceAll(uuid, "-", "")))
	require.ErrorContains(t, importID(uuid), "exit status 4")
}
