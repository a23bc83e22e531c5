package examples

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func startGateways(t *testing.T, programs ...string) []*devnet.Gateway {
	_, gateways := startNetworkWithGateways(t, programs...)
	return gateways
}

func startNetworkWithGateways(t *testing.T, programs ...string) (*devnet.Network, []*devnet.Gateway) {
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
	network := devnettest.Start(t, devnet.Options{ValidatorCount: 2})
	gateways, err := network.StartGateways(devnettest.NewContext(t), []int{0, 1}, 0)
	require.NoError(t, err)
	return network, gateways
}

func buildHubCommand(t *testing.T, gateway *devnet.Gateway, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(devnettest.NewContext(t), arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), "GATEWAY_URL="+gateway.GetURL(), "GATEWAY_TOKEN="+gateway.Token)
	command.Stderr = t.Output()
	return command
}

// startReceiver returns a function that waits for the next line of the hub.
func startReceiver(t *testing.T, gateway *devnet.Gateway, program ...string) (readLine func() string) {
	command := buildHubCommand(t, gateway, append(program, "receive", filepath.Join(t.TempDir(), "cursor"))...)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	lines := bufio.NewScanner(output)
	return func() string {
		require.True(t, lines.Scan(), "the hub has ended")
		return lines.Text()
	}
}

// buildHubs returns the command lines of the two hubs.
func buildHubs(t *testing.T) (python, java []string) {
	classDirectory := t.TempDir()
	output, err := exec.Command("javac", "-Xlint:all", "-Werror", "-d", classDirectory, "hubs/Hub.java").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return []string{"python3", "hubs/hub.py"}, []string{"java", "-cp", classDirectory, "Hub"}
}

func TestHubsRejectTheHoldOfASuspendedPayer(t *testing.T) {
	t.Parallel()
	network, gateways := startNetworkWithGateways(t, "python3", "javac")
	for index, member := range network.Members {
		firm, changePath := fmt.Sprint("firm-00", index), filepath.Join(t.TempDir(), "change.json")
		keyDirectory := filepath.Join(member.Directory, "keys")
		for _, arguments := range [][]string{
			{"hold", firm + "/EUR", fmt.Sprint("firm-00", 1-index, "/EUR"), "1", "EUR"},
			{"governance", "propose", "--author", firm, "--output", changePath, "suspend", firm, "debits", "drill"},
			{"governance", "sign", changePath, "--key", keyDirectory + "/payment.key", "--key", keyDirectory + "/consensus.key"},
			{"governance", "submit", changePath},
		} {
			command := exec.Command(devnettest.BuildBinary(t), arguments...)
			command.Env = append(os.Environ(), "WICKERLINE_PROFILE="+member.GetProfilePath())
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s", output)
		}
	}
	requireHubsReleaseHolds(t, network, gateways)
}

// requireHubsReleaseHolds starts both hubs, and waits until neither firm has an outgoing hold.
func requireHubsReleaseHolds(t *testing.T, network *devnet.Network, gateways []*devnet.Gateway) {
	python, java := buildHubs(t)
	startReceiver(t, gateways[0], python...)
	startReceiver(t, gateways[1], java...)
	for index := range gateways {
		payer := devnettest.NewClient(t, network, index)
		devnettest.WaitUntil(t, "the hold is released", func() bool {
			account, _, err := payer.GetAccount(t.Context(), fmt.Sprint("firm-00", index, "/EUR"))
			return err == nil && account.Held == 0
		})
	}
}

func TestHubsRejectAHoldToAClosedAccount(t *testing.T) {
	t.Parallel()
	network, gateways := startNetworkWithGateways(t, "python3", "javac")
	for index, payee := range network.Members {
		account, payer := payee.Name+"/closed", network.Members[1-index]
		for _, arguments := range [][]string{
			{"account", "open", account, "EUR", "--profile", payee.GetProfilePath()},
			{"hold", payer.Name + "/EUR", account, "1", "EUR", "--profile", payer.GetProfilePath()},
			{"account", "close", account, "--profile", payee.GetProfilePath()},
		} {
			_, err := devnettest.RunCommand(t, arguments...)
			require.NoError(t, err)
		}
	}
	requireHubsReleaseHolds(t, network, gateways)
}

// startFaultyProxy forwards requests to gateway. It answers each decision on the hold with a reference in statusCodes
// itself, for as long as that entry exists.
func startFaultyProxy(t *testing.T, gateway *devnet.Gateway, statusCodes *sync.Map) *devnet.Gateway {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: gateway.AdminAddress})
	proxy.ErrorLog = log.New(t.Output(), "", 0)
	referencePattern := regexp.MustCompile(`hold-\d+-\d+`)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		if statusCode, isFaulty := statusCodes.Load(referencePattern.FindString(request.URL.Path + string(body))); isFaulty {
			writer.WriteHeader(statusCode.(int))
			_, _ = io.WriteString(writer, `{"status":"pending"}`)
			return
		}
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	proxied := &devnet.Gateway{Validator: &devnet.Validator{Member: new(devnet.Member)}, Token: gateway.Token}
	proxied.AdminAddress = server.Listener.Addr().String()
	return proxied
}

func TestHubsKeepReceivingWhileDecisionsFail(t *testing.T) {
	t.Parallel()
	network, gateways := startNetworkWithGateways(t, "python3", "javac")
	python, java := buildHubs(t)
	for index, program := range [][]string{python, java} {
		payer := devnettest.NewClient(t, network, 1-index)
		debit, credit := fmt.Sprint("firm-00", 1-index, "/EUR"), fmt.Sprint("firm-00", index, "/EUR")
		var statusCodes sync.Map
		openHold := func(statusCode int, amount int64) {
			receipt, err := payer.Submit(t.Context(), client.NewHold(debit, credit, amount, "EUR", time.Hour))
			require.NoError(t, err)
			statusCodes.Store(fmt.Sprint("hold-", receipt.GetPosition().Height, "-", receipt.Index), statusCode)
		}
		openHold(http.StatusUnprocessableEntity, 1)
		openHold(http.StatusServiceUnavailable, 2)
		openHold(http.StatusAccepted, 2)
		readLine := startReceiver(t, startFaultyProxy(t, gateways[index], &statusCodes), program...)
		for range 2 { // The second one follows the page with the holds.
			_, err := payer.Submit(t.Context(), client.NewTransfer(debit, credit, 3, "EUR"))
			require.NoError(t, err)
			require.Contains(t, readLine(), " 0.03 EUR")
		}
		statusCodes.Range(func(reference, _ any) bool {
			statusCodes.CompareAndDelete(reference, http.StatusServiceUnavailable)
			statusCodes.CompareAndDelete(reference, http.StatusAccepted)
			return true
		})
		for range 2 {
			require.Contains(t, readLine(), " 0.02 EUR")
		}
	}
}

func TestPythonAndJavaHubsSendScreenAndReceive(t *testing.T) {
	t.Parallel()
	gateways := startGateways(t, "python3", "javac")
	python, java := buildHubs(t)
	readPythonLine := startReceiver(t, gateways[0], python...)
	readJavaLine := startReceiver(t, gateways[1], java...)
	runSender := func(gateway *devnet.Gateway, program []string, arguments ...string) string {
		output, err := buildHubCommand(t, gateway, append(append(program, "send"), arguments...)...).Output()
		require.NoError(t, err)
		return strings.TrimSpace(string(output))
	}
	createdAt := time.Now().UTC().Format(time.RFC3339)
	sendFromPython := func(id, memo string) string {
		return runSender(gateways[0], python, id, createdAt, "firm-000/EUR", "firm-001/EUR", "12.50", "EUR", memo)
	}
	sendFromJava := func(id, memo string) string {
		path := filepath.Join(t.TempDir(), "pacs008.xml")
		require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, pacs008Format, id, createdAt, memo), 0o600))
		return runSender(gateways[1], java, path)
	}
	require.Equal(t, "p-1 failed RR04", sendFromPython("p-1", "for a sanctioned party"))
	require.Equal(t, "p-2 settled", sendFromPython("p-2", "invoice 17"))
	require.Equal(t, "credit p-2 12.50 EUR 1000012.50", readJavaLine())
	require.Equal(t, "j-1 RJCT RR04", sendFromJava("j-1", "for a sanctioned party"))
	require.Equal(t, "j-2 ACSC", sendFromJava("j-2", "invoice 18"))
	require.Equal(t, "credit j-2 2.00 EUR 999989.50", readPythonLine())
}

const pacs008Format = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
<GrpHdr><MsgId>%[1]s</MsgId><CreDtTm>%[2]s</CreDtTm><NbOfTxs>1</NbOfTxs></GrpHdr>
<CdtTrfTxInf><PmtId><EndToEndId>%[1]s</EndToEndId><TxId>%[1]s</TxId></PmtId>
<IntrBkSttlmAmt Ccy="EUR">2.00</IntrBkSttlmAmt>
<DbtrAgt><FinInstnId><BICFI>WICKDEFF001</BICFI></FinInstnId></DbtrAgt>
<CdtrAgt><FinInstnId><BICFI>WICKDEFF000</BICFI></FinInstnId></CdtrAgt>
<RmtInf><Ustrd>%[3]s</Ustrd></RmtInf></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`
