package cli

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

func TestStockTLSClientsConnectWithTheFilesOfKeysTLS(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(
		t,
		devnet.Options{ValidatorCount: 2, ConfigOverrides: []string{"api.require_tls = true"}},
	)
	validator, directory := network.Validators[0], filepath.Join(t.TempDir(), "tls")
	_, err := devnettest.RunCommand(t, "keys", "tls", directory,
		"--profile", validator.GetProfilePath(), "--endpoint", "https://"+validator.APIAddress)
	require.NoError(t, err)
	caPath, certificatePath := filepath.Join(directory, "ca.pem"), filepath.Join(directory, "client.pem")
	keyPath := filepath.Join(directory, "client.key")
	issued, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	require.NoError(t, err)
	authority, err := os.ReadFile(caPath)
	require.NoError(t, err)
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(authority))
	readStatus := func(address, serverName string, certificate tls.Certificate) error {
		config := &tls.Config{RootCAs: roots, ServerName: serverName, Certificates: []tls.Certificate{certificate}}
		httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
		_, err := apiv1.NewSettlementServiceClient(httpClient, "https://"+address).
			GetNodeStatus(t.Context(), &apiv1.GetNodeStatusRequest{})
		return err
	}
	require.NoError(t, readStatus(validator.APIAddress, "", issued))
	require.NoError(t, readStatus(validator.APIAddress, "validator.example", issued))
	require.ErrorContains(t, readStatus(network.Validators[1].APIAddress, "", issued), "unknown authority")

	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	delegate := func(signer string, paymentKey *chain.PrivateKey, lifetime time.Duration) [][]byte {
		certificates, err := credential.IssueDelegation(
			signer,
			credential.ConvertKey(paymentKey),
			key.Public(),
			time.Now().Add(lifetime),
		)
		require.NoError(t, err)
		return certificates
	}
	unknown := delegate(validator.Name, chain.GeneratePrivateKey(), time.Hour)
	for name, certificates := range map[string][][]byte{
		"unknown payment key":                  unknown,
		"a member's issuer, not its signature": {unknown[0], issued.Certificate[1]},
		"another firm's name":                  delegate(network.Members[1].Name, validator.PaymentKey, time.Hour),
		"expired":                              delegate(validator.Name, validator.PaymentKey, -time.Minute),
		"no issuer":                            delegate(validator.Name, validator.PaymentKey, time.Hour)[:1],
		"another key's certificate":            issued.Certificate,
	} {
		require.Error(
			t,
			readStatus(validator.APIAddress, "", tls.Certificate{Certificate: certificates, PrivateKey: key}),
			name,
		)
	}

	// The authority is derived from the consensus key, so the files stay valid without the data directory.
	require.NoError(t, validator.Stop())
	require.NoError(t, validator.Wipe())
	require.NoError(t, validator.Start())
	require.Eventually(
		t,
		func() bool { return readStatus(validator.APIAddress, "", issued) == nil },
		devnettest.Timeout,
		20*time.Millisecond,
	)

	// Go's client always offers Ed25519. This one offers what BoringSSL does by default.
	if _, err := exec.LookPath("openssl"); err != nil {
		t.Skip(err)
	}
	command := exec.CommandContext(
		devnettest.NewContext(t),
		"openssl",
		"s_client",
		"-quiet",
		"-connect",
		validator.APIAddress,
		"-sigalgs",
		"ecdsa_secp256r1_sha256:rsa_pss_rsae_sha256",
		"-verify_return_error",
		"-verify_ip",
		"127.0.0.1",
		"-CAfile",
		caPath,
		"-cert",
		certificatePath,
		"-cert_chain",
		certificatePath,
		"-key",
		keyPath,
	)
	command.Stdin = strings.NewReader("POST " + apiv1.SettlementServiceGetNodeStatusProcedure +
		" HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n" +
		"Content-Type: application/json\r\nContent-Length: 2\r\n\r\n{}")
	output, _ := command.CombinedOutput()
	require.Contains(t, string(output), "200 OK")
}
