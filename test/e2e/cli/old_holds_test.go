package cli

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/exit"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

const answerFileFormat = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10"><FIToFIPmtStsRpt><GrpHdr>
<MsgId>%[1]s</MsgId><CreDtTm>%[3]s</CreDtTm></GrpHdr>
<TxInfAndSts><OrgnlInstrId>%[1]s</OrgnlInstrId><TxSts>%[2]s</TxSts></TxInfAndSts></FIToFIPmtStsRpt></Document>`

// oldHolds has holds from firm-000 to firm-001 that are older than the ID retention, and whose blocks are pruned. That
// is the state of a hold from its eighth day to its last.
type oldHolds struct {
	network      *devnet.Network
	payer, payee string
	positions    map[string]client.Position
}

func openOldHolds(t *testing.T, ids []string, settings ...string) *oldHolds {
	parameters := chain.GetDefaultParameters()
	parameters.IDRetentionMs = shortRetention.Milliseconds()
	network := devnettest.Start(t, devnet.Options{
		ValidatorCount: 2, Parameters: parameters,
		ConfigOverrides: append(settings, "storage.segment_bytes = 4096", "storage.checkpoint_blocks = 20"),
	})
	h := &oldHolds{
		network: network, payer: network.Members[0].GetProfilePath(), payee: network.Members[1].GetProfilePath(),
		positions: map[string]client.Position{},
	}
	for _, id := range ids {
		position := requireOutcome(t, "hold_opened", 0, h.payer, appendPresentTime("hold", "firm-000/EUR", "firm-001/EUR",
			"1", "EUR", "--id", id, "--memo", id, "--expires-in", "720h",
			"--receipt", filepath.Join(network.Directory, id))...)["position"].(map[string]any)
		h.positions[id] = client.Position{
			Height: uint64(position["height"].(float64)), Index: int(position["index"].(float64)),
		}
	}
	waitUntilPruned(t, network, h.positions[ids[len(ids)-1]].Height)
	applyVote(t, network, nil, "set_parameter", "id_retention_ms", "3600000") // The ledger then remembers each answer.
	return h
}

func (h *oldHolds) formatReference(id string) string {
	return fmt.Sprintf("hold-%d-%d", h.positions[id].Height, h.positions[id].Index)
}

// answerByCommand also repeats the command.
func (h *oldHolds) answerByCommand(t *testing.T, profile, action, id string) {
	first := requireOutcome(t, "settled", 0, profile, action, "firm-000", id)
	require.Subset(t, requireOutcome(t, "settled", 0, profile, action, "firm-000", id),
		map[string]any{"repeat": true, "id": first["id"]})
}

// answerBySDK takes the hold from the list of the member with memberIndex.
func (h *oldHolds) answerBySDK(t *testing.T, memberIndex int, action, id string) {
	sdk := devnettest.NewClient(t, h.network, memberIndex)
	page, err := sdk.ListHolds(t.Context(), client.HoldQuery{Firm: "firm-000"})
	require.NoError(t, err)
	holds, err := sdk.FetchHoldOperations(t.Context(), page.Holds)
	require.NoError(t, err)
	buildAnswer := map[string]func(client.Operation) (client.Operation, error){
		"accept": client.NewAccept, "reject": client.NewReject,
	}[action]
	answer, err := buildAnswer(holds[slices.IndexFunc(holds, func(hold client.Operation) bool { return hold.ID == id })])
	require.NoError(t, err)
	receipt, err := sdk.Submit(t.Context(), answer)
	require.NoError(t, err)
	require.True(t, receipt.Result.IsApplied(), receipt.Result.Reason)
}

// The TypeScript client has the same cases in old_holds.test.ts.
func TestEveryPartyEndsAnOldHoldThroughEveryInterface(t *testing.T) {
	t.Parallel()
	ids := []string{"release-command", "release-sdk", "release-gateway"}
	for _, name := range []string{"command", "sdk", "file", "gateway"} {
		ids = append(ids, "accept-"+name, "reject-"+name)
	}
	h := openOldHolds(t, ids)
	actions := map[string]string{"accept": "ACCP", "reject": "RJCT"}
	for action := range actions {
		h.answerByCommand(t, h.payee, action, action+"-command")
		h.answerBySDK(t, 1, action, action+"-sdk")
	}
	requireRejection(t, "hold_accepted", h.payee, "reject", "firm-000", "accept-command")
	gateway := startGatewayProcess(t, http.DefaultClient, h.payee)
	for action, status := range actions {
		path := filepath.Join(t.TempDir(), "answers.xml")
		text := fmt.Appendf(nil, answerFileFormat, h.formatReference(action+"-file"), status, time.Now().Format(time.RFC3339))
		require.NoError(t, os.WriteFile(path, text, 0o600))
		for range 2 {
			requireCommand(t, "import", path, "--profile", h.payee)
			statusCode, body := gateway.sendRequest(t, "POST", "/v1/holds/"+h.formatReference(action+"-gateway")+"/"+action, "")
			require.Equal(t, http.StatusOK, statusCode, "%s", body)
		}
	}

	applyVote(t, h.network, nil, "suspend", "firm-001", "all", "default")
	h.answerByCommand(t, h.payer, "reject", "release-command")
	h.answerBySDK(t, 0, "reject", "release-sdk")
	startGatewayProcess(t, http.DefaultClient, h.payer)
	payer := devnettest.NewClient(t, h.network, 0)
	devnettest.WaitUntil(t, "the payer's gateway releases the last hold", func() bool {
		account, _, err := payer.GetAccount(t.Context(), "firm-000/EUR")
		return err == nil && account.Held == 0
	})
	requireBalance(t, "999996.00", h.payer, "firm-000/EUR")
}

func TestRepeatedAnswerToAnOldHoldIsNoFailureWithoutAHistory(t *testing.T) {
	t.Parallel()
	h := openOldHolds(t, []string{"accept", "reject"}, "storage.history_bytes = 1")
	for action := range h.positions {
		arguments := []string{action, "firm-000", action, "--original", filepath.Join(h.network.Directory, action)}
		requireOutcome(t, "settled", 0, h.payee, arguments...)
		requireOutcome(t, "pending", exit.Pending, h.payee, arguments...)
	}
}
