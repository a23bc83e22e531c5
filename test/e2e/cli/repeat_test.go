package cli

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/cli/exit"
	"github.com/wickerline/wickerline/internal/cli/payments"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// startMethodProxy returns the address of a proxy for the first validator. It calls admit before each call of method,
// and refuses the call if that reports false.
func startMethodProxy(t *testing.T, network *devnet.Network, method string, admit func() bool) string {
	return startInterceptingProxy(t, network.Members[0].APIAddress, method, func(w http.ResponseWriter) bool {
		isRefused := !admit()
		if isRefused {
			w.WriteHeader(http.StatusBadGateway)
		}
		return isRefused
	})
}

// startInterceptingProxy returns the URL of a proxy for address. It forwards a call of method unless writeResponse
// reports true.
func startInterceptingProxy(t *testing.T, address, method string, writeResponse func(http.ResponseWriter) bool) string {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	proxy.Transport, proxy.FlushInterval = &http.Transport{Protocols: protocols}, -1
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if !strings.HasSuffix(request.URL.Path, "/"+method) || !writeResponse(w) {
			proxy.ServeHTTP(w, request)
		}
	}))
	server.Config.Protocols = protocols
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

func buildPaymentArguments(kind, id string) []string {
	return []string{
		kind, "firm-000/EUR", "firm-001/EUR", "10", "EUR", "--id", id,
		"--created-at", display.FormatTimeMs(time.Now().UnixMilli()),
	}
}

func TestUnreadableStateIsNeverReportedAsUnchanged(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	payer, payee := network.Members[0].GetProfilePath(), network.Members[1].GetProfilePath()
	hold := buildPaymentArguments("hold", "rejected")
	requireOutcome(t, "hold_opened", 0, payer, hold...)
	requireOutcome(t, "settled", 0, payee, "reject", "firm-000", "rejected")
	requireOutcome(t, "settled", 0, payer, buildPaymentArguments("transfer", "returned")...)
	requireOutcome(t, "settled", 0, payee, "return", "firm-000", "returned", "10")

	proxy := startMethodProxy(t, network, "GetPaymentState", func() bool { return false })
	requireOutcome(t, "hold_opened", exit.Pending, payer, append(hold, "--endpoint", proxy)...)
	status := requireOutcome(t, "settled", 0, payer, "status", "returned", "--endpoint", proxy)
	require.Equal(t, true, status["returned_is_lower_bound"])
}

func TestCancelOfARejectedHoldGivesItsStateOrAnUnknownOutcome(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	payer, payee := network.Members[0].GetProfilePath(), network.Members[1].GetProfilePath()
	requireOutcome(t, "hold_opened", 0, payer, buildPaymentArguments("hold", "rejected")...)
	requireOutcome(t, "settled", 0, payee, "reject", "firm-000", "rejected")
	requireOutcome(t, "settled", 0, payer, buildPaymentArguments("transfer", "paid")...)

	slow := startMethodProxy(t, network, "GetPaymentState", func() bool {
		time.Sleep(payments.OptionalStateTimeout)
		return true
	})
	receiptPath := t.TempDir() + "/receipt.json"
	cancel := requireOutcome(t, "released", exit.NotSettled, payer, "cancel", "rejected", "--endpoint", slow,
		"--receipt", receiptPath)
	require.Equal(t, "hold_rejected", cancel["hold_state"])
	requireOutcome(t, "hold_opened", 0, payee, "receipt", "verify", receiptPath)

	laterTime := display.FormatTimeMs(time.Now().UnixMilli())
	requireOutcome(t, "hold_opened", exit.NotSettled, payer, "cancel", "rejected", "--created-at", laterTime)
	requireCommandError(t, "not to an operation of the given time", payer, "cancel", "rejected", "--created-at",
		laterTime)

	failing := startMethodProxy(t, network, "GetPaymentState", func() bool { return false })
	requireOutcome(t, "pending", exit.Pending, payer, "cancel", "rejected", "--endpoint", failing)
	requireOutcome(t, "settled", exit.NotSettled, payer, "cancel", "paid", "--endpoint", failing)
}

func TestFlagsThatARepeatPrintsGiveTheOriginalsOutcome(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	profile := network.Members[0].GetProfilePath()
	for kind, outcome := range map[string]string{"transfer": "settled", "hold": "hold_opened"} {
		payment := []string{kind, "firm-000/EUR", "firm-001/EUR", "10", "EUR", "--id", kind}
		createdAt := requireOutcome(t, outcome, 0, profile, payment...)["created_at"].(string)
		output, err := exec.Command(devnettest.BuildBinary(t),
			append(payment, "--profile", profile)...).CombinedOutput()
		require.NoError(t, err)
		require.Contains(t, string(output), "sending with --id '"+kind+"' --created-at "+createdAt)
		requireOutcome(t, outcome, 0, profile, append(payment, "--created-at", createdAt)...)

		otherTime := display.FormatTimeMs(time.Now().UnixMilli())
		_, err = devnettest.RunCommand(t, append(payment, "--profile", profile, "--created-at", otherTime)...)
		require.ErrorContains(t, err, "--created-at "+createdAt)
		requireOutcome(t, "possible_duplicate", exit.Pending, profile, append(payment, "--created-at", otherTime)...)
	}
}

func TestConflictIsFinalOnlyIfTheOriginalFailedOrHasOtherContent(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	profile := network.Members[0].GetProfilePath()
	startMs := time.Now().UnixMilli()
	buildTransfer := func(id, amount string, offsetMs int64) []string {
		return []string{
			"transfer", "firm-000/EUR", "firm-001/EUR", amount, "EUR", "--id", id,
			"--created-at", display.FormatTimeMs(startMs + offsetMs),
		}
	}
	requireOutcome(t, "rejected", exit.NotSettled, profile, buildTransfer("failed", "9000000", 0)...)
	requireOutcome(t, "conflict", exit.NotSettled, profile, buildTransfer("failed", "9000000", 1)...)
	requireOutcome(t, "settled", 0, profile, buildTransfer("paid", "10", 0)...)
	requireOutcome(t, "conflict", exit.NotSettled, profile, buildTransfer("paid", "11", 1)...)
	requireOutcome(t, "possible_duplicate", exit.Pending, profile, buildTransfer("paid", "10", 1)...)
}

func TestStatusAndReceiptVerifyExitLikeThePayment(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	profile := network.Members[0].GetProfilePath()
	rejectedPath := filepath.Join(t.TempDir(), "rejected.json")
	requireOutcome(t, "rejected", exit.NotSettled, profile, "transfer", "firm-000/EUR", "firm-001/EUR", "9000000",
		"EUR",
		"--id", "unfunded", "--receipt", rejectedPath)
	requireOutcome(t, "rejected", exit.NotSettled, profile, "status", "unfunded")
	requireOutcome(t, "rejected", exit.NotSettled, profile, "receipt", "verify", rejectedPath)

	cancelledPath := filepath.Join(t.TempDir(), "cancelled.json")
	requireOutcome(t, "cancelled", 0, profile, "cancel", "unsent", "--receipt", cancelledPath)
	requireOutcome(t, "cancelled", exit.NotSettled, profile, "status", "unsent")
	requireOutcome(t, "cancelled", exit.NotSettled, network.Members[1].GetProfilePath(), "status", "unsent", "--of",
		"firm-000")
	requireOutcome(t, "cancelled", exit.NotSettled, profile, "receipt", "verify", cancelledPath)
}

func TestRunThatAnotherOvertakesIsMarkedAsARepeat(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	profile, transfer := network.Members[0].GetProfilePath(), buildPaymentArguments("transfer", "invoice-1")
	outputs := make(chan string, 1)
	proxy := startMethodProxy(t, network, "SubmitStream", sync.OnceValue(func() bool {
		output, err := devnettest.RunCommand(t, append(slices.Clone(transfer), "--profile", profile, "--json")...)
		outputs <- output
		return err == nil
	}))
	overtaken := requireOutcome(t, "settled", 0, profile, append(transfer, "--endpoint", proxy)...)
	require.Equal(t, true, overtaken["repeat"])
	require.NotContains(t, <-outputs, "repeat")
}

func TestSignatureForAHoldRequirementIsCheckedBeforeSending(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	payer, payee := network.Members[0].GetProfilePath(), network.Members[1].GetProfilePath()
	requireOutcome(t, "settled", 0, payee, "account", "require-holds", "firm-001/EUR")
	path := filepath.Join(t.TempDir(), "group")
	requireCommand(t, "transfer", "firm-000/EUR", "firm-001/EUR", "10", "EUR", "--prepare", path+"-leg", "--profile",
		payer)
	requireCommand(t, "group", path+"-leg", "--prepare", path, "--profile", payer)
	requireCommandError(t, "needs the approval of firm-001", payer, "prepared", "submit", path)
	requireCommand(t, "prepared", "approve", path, "--profile", payee)
	requireOutcome(t, "settled", 0, payer, "prepared", "submit", path)

	clerk := addPaymentKeys(t, network.Members[1], "EUR:approval=100")[0]
	path += "-allow"
	requireCommand(t, "account", "allow-transfers", "firm-001/EUR", "--prepare", path, "--key", clerk, "--profile",
		payee)
	requireCommandError(t, "further key of firm-001", payee, "prepared", "submit", path, "--key", clerk)
	requireCommand(t, "prepared", "approve", path, "--profile", payee)
	requireOutcome(t, "settled", 0, payee, "prepared", "submit", path, "--key", clerk)
}
