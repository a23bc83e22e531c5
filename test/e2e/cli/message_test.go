package cli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/watch"
	"github.com/wickerline/wickerline/internal/cli/exit"
)

func TestRecallReachesTheRecipientsWatchAndMovesNothing(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	sender, recipient := network.Members[0].GetProfilePath(), network.Members[1].GetProfilePath()
	recall := "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:camt.056.001.08\">\n<FIToFIPmtCxlReq>\n" +
		"<Undrlyg><TxInf><OrgnlUETR>" + testUETR + "</OrgnlUETR></TxInf></Undrlyg></FIToFIPmtCxlReq>\n</Document>\n"
	path := filepath.Join(t.TempDir(), "camt056.xml")
	require.NoError(t, os.WriteFile(path, []byte(recall), 0o600))
	requireCommandError(t, "needs --memo", sender, "message", "firm-000/EUR", "firm-001/EUR")
	requireOutcome(t, "rejected", exit.NotSettled, recipient, "message", "firm-000/EUR", "firm-001/EUR", "--memo",
		"Forged")
	requireOutcome(t, "settled", 0, sender, "message", "firm-000/EUR", "firm-001/JPY", "--document", path, "--memo",
		"Fraud")

	_, lines := startProgram(t, "watch", "--after", "0", "--profile", recipient)
	text := strings.TrimSpace(readUntil(t, lines, `"message"`))
	var line watch.Line
	require.NoError(t, json.Unmarshal([]byte(text[strings.LastIndex(text, "\n")+1:]), &line))
	require.Equal(t, []string{"message", "firm-000", "Fraud", ""},
		[]string{line.Type, line.Signer, line.Memo, line.Amount})
	require.Contains(t, line.Document, recall)
	require.Contains(t, requireCommand(t, "history", "firm-001/JPY", "--profile", recipient), "message")
	requireBalance(t, "1000000.00", sender, "firm-000/EUR")
}
