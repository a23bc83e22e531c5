package payments

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/cli/exit"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
)

func TestAnOldLatestBlockDoesNotHideTheChainsAge(t *testing.T) {
	genesis := ledgertest.NewGenesis(4, 0)
	genesis.Time = time.Now().AddDate(0, 0, -8)
	verifier, err := client.NewVerifier(genesis)
	require.NoError(t, err)
	err = (&SubmitOptions{id: "old"}).requireCreationTime(&connection.Session{Genesis: genesis, Verifier: verifier},
		client.Operation{})
	require.ErrorContains(t, err, "old IDs have expired")
}

func TestARefusalIsNotReportedAsProofThatNothingExecuted(t *testing.T) {
	var output bytes.Buffer
	command := new(cobra.Command)
	command.SetOut(&output)
	options := SubmitOptions{Options: connection.Options{IsJSON: true}}
	key := client.LookupKey{Signer: "firm-000", ID: "invoice-17", CreatedAtMs: 1000}
	err := options.reportSubmitError(command, key, &client.RefusalError{Message: "unknown key"})
	require.Equal(t, exit.Pending, exit.ReportError(io.Discard, err))
	require.JSONEq(t, `{"outcome": "pending", "signer": "firm-000", "id": "invoice-17", `+
		`"created_at": "1970-01-01T00:00:01.000Z"}`, output.String())
}
