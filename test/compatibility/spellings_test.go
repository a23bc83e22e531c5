package compatibility

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func TestImportOfRelease040GivesNoFinalResultForAnotherSpellingOfAPaidID(t *testing.T) {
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
	for _, ids := range [][2]string{
		{"0194f2a17c3e7b5d9a103f6e8d2c4b71", "0194f2a1-7c3e-7b5d-9a10-3f6e8d2c4b71"},
		{"0194f2a1-7c3e-4b5d-9a10-3f6e8d2c4b72", "0194f2a17c3e4b5d9a103f6e8d2c4b72"},
		{"order-2027-01-10-frankfurt-000000001", "order20270110frankfurt000000001"},
	} {
		require.NoError(t, importID(ids[0]))
		for range 2 {
			require.ErrorContains(t, importID(ids[1]), "exit status 3", ids)
		}
	}
}
