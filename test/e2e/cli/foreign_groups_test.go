package cli

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/cli/exit"
)

func TestCancelThatAlsoDescribesAnotherFirmsSettledGroupIsNoSuccess(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	payer := network.Members[0].GetProfilePath()
	payee := network.Members[1].GetProfilePath()
	leg := filepath.Join(t.TempDir(), "leg.json")
	requireCommandSuccess(t, payer, buildInvoicePayment("leg-17", "--prepare", leg)...)
	group := requireOutcome(t, "settled", 0, payer, appendPresentTime("group", leg, "--id", "trade-17")...)

	for _, flags := range [][]string{nil, {"--created-at", group["created_at"].(string)}} {
		view := requireOutcome(t, "cancelled", exit.Pending, payee, append([]string{"cancel", "trade-17"}, flags...)...)
		require.Equal(t, group["position"], view["settled_group"])
	}
	// These arguments describe only an operation of the payee, or a group in which the issuer is no party.
	requireOutcome(t, "cancelled", 0, payee, appendPresentTime("cancel", "trade-17")...)
	requireOutcome(t, "cancelled", 0, network.GetIssuerProfilePath(), "cancel", "trade-17")
	requireOutcome(t, "cancelled", 0, payee, "cancel", "leg-17")
}
