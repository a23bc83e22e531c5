package cli

import (
	"bufio"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/cli/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// gatewayProcess is a ready `wickerline gateway`. URL and TokensPath are from its first log record.
type gatewayProcess struct {
	URL        string `json:"url"`
	TokensPath string `json:"tokens"`
	command    *exec.Cmd
	httpClient *http.Client
}

func startGatewayProcess(t *testing.T, httpClient *http.Client, profile string, flags ...string) *gatewayProcess {
	arguments := append([]string{"gateway", "--profile", profile, "--listen", "127.0.0.1:0"}, flags...)
	p := &gatewayProcess{
		command: exec.CommandContext(t.Context(), devnettest.BuildBinary(t), arguments...), httpClient: httpClient,
	}
	log, err := p.command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, p.command.Start())
	t.Cleanup(func() { _ = p.command.Wait() })
	record, err := bufio.NewReader(log).ReadBytes('\n')
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(record, p), "%s", record)
	devnettest.WaitUntil(t, "the gateway is ready", func() bool {
		statusCode, _ := p.sendRequest(t, "GET", "/readyz", "")
		return statusCode == http.StatusOK
	})
	return p
}

// sendRequest uses the token of the right "pay".
func (p *gatewayProcess) sendRequest(t *testing.T, method, path, body string) (statusCode int, responseBody []byte) {
	tokens, err := os.ReadFile(p.TokensPath)
	require.NoError(t, err)
	_, token, _ := strings.Cut(string(tokens), "pay ")
	request, err := http.NewRequestWithContext(t.Context(), method, p.URL+path, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(token))
	request.Header.Set("Content-Type", "application/json")
	response, err := p.httpClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	responseBody, err = io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, responseBody
}

// writeTestCertificate returns the flags of httptest's certificate, and a client that trusts it.
func writeTestCertificate(t *testing.T) (flags []string, httpClient *http.Client) {
	server := httptest.NewTLSServer(nil)
	t.Cleanup(server.Close)
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	path := writeImportFile(t, string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))+
		string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})))
	return []string{"--tls-cert", path, "--tls-key", path}, server.Client()
}

func TestGatewaysAndAnImportPayOnce(t *testing.T) {
	profile := startMemberPair(t, chain.LatestProtocolVersion, 0).Members[0].GetProfilePath()
	createdAt := time.Now().Format(time.RFC3339)
	body := fmt.Sprintf(`{"created_at": %q, "debit_account": "firm-000/EUR", "credit_account": "firm-001/EUR",
		"amount": "12.50", "currency": "EUR", "memo": "rent"}`, createdAt)
	tlsFlags, tlsClient := writeTestCertificate(t)
	gateways := []*gatewayProcess{
		startGatewayProcess(t, http.DefaultClient, profile),
		startGatewayProcess(t, tlsClient, profile, append(tlsFlags, "--index", filepath.Join(t.TempDir(), "index"))...),
	}
	for _, gateway := range gateways {
		statusCode, responseBody := gateway.sendRequest(t, "PUT", "/v1/payments/invoice-1?wait=60s", body)
		require.Equal(t, http.StatusOK, statusCode, "%s", responseBody)
		var result struct{ Receipt json.RawMessage }
		require.NoError(t, json.Unmarshal(responseBody, &result))
		requireOutcome(t, "settled", 0, profile, "receipt", "verify", writeImportFile(t, string(result.Receipt)))
	}
	requireOutcomeCounts(t, map[string]any{"settled": 1.0}, 0, profile, "import", writeImportFile(t,
		"id,created_at,debit_account,credit_account,amount,currency,memo\n"+
			"invoice-1,"+createdAt+",firm-000/EUR,firm-001/EUR,12.50,EUR,rent\n"))
	requireBalance(t, "999987.50", profile, "firm-000/EUR")
	for _, gateway := range gateways {
		require.NoError(t, gateway.command.Process.Signal(syscall.SIGTERM))
		require.NoError(t, gateway.command.Wait())
	}
}

func TestGuideSendsAnInstantPaymentThroughADevnet(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip(err)
	}
	directory := t.TempDir()
	networkDirectory := filepath.Join(directory, devnet.DefaultDevnetDirectory)
	devnet, lines := startProgram(t, "devnet", "--gateways", "--validators", "2", "--first-port", "0",
		"--directory", networkDirectory)
	urls := regexp.MustCompile(`WICKDEFF00\d +(\S+)`).FindAllStringSubmatch(readUntil(t, lines, "Ctrl-C"), -1)
	guide, err := os.ReadFile("../../../docs/firms/gateway.md")
	require.NoError(t, err)
	_, script, _ := strings.Cut(string(guide), "```sh\n")
	script, _, _ = strings.Cut(script, "```")
	command := exec.CommandContext(devnettest.NewContext(t), "sh", "-ec",
		strings.NewReplacer("http://127.0.0.1:7380", urls[0][1], "http://127.0.0.1:7381", urls[1][1]).Replace(script))
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Regexp(t, `(?s)"status":"settled".*<TxSts>ACSC<.*"text":"Ada".*"balance":"1000012.50".*"receipt":`,
		string(output))

	profile := filepath.Join(networkDirectory, "firm-001", "client.toml")
	require.Regexp(t, `incoming +settled +12.50 EUR`, requireCommand(t, "find", "rent", "--profile", profile))
	var search struct {
		Payments []struct{ Receipt json.RawMessage }
	}
	require.NoError(t, json.Unmarshal([]byte(requireCommand(t, "find", "rent", "--receipts", "--profile", profile)),
		&search))
	requireOutcome(t, "hold_opened", 0, profile, "receipt", "verify",
		writeImportFile(t, string(search.Payments[0].Receipt)))
	_, err = devnettest.RunCommand(t, "find", "absent", "--profile", profile)
	require.ErrorContains(t, err, "exit status 3")
	require.NoError(t, devnet.Process.Signal(os.Interrupt))
	readUntil(t, lines, "Stopping")
	require.NoError(t, devnet.Wait())
}
