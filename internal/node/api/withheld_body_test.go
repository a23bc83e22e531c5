package api_test

import (
	"crypto/tls"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

func TestReadIsRefusedIfItsKeyIsRevokedBeforeItsBodyArrives(t *testing.T) {
	t.Parallel()
	for procedure, body := range map[string]string{
		apiv1.SettlementServiceGetAccountProcedure: `{"name":"firm-000/account-0"}`,
		apiv1.SettlementServiceGetBlockProcedure:   `{"height":1}`,
	} {
		for isRevoked, expectedStatusCode := range map[bool]int{false: http.StatusOK, true: http.StatusForbidden} {
			apitest.RunInVirtualTime(t, func(t *testing.T) {
				network := startTLSNetwork(t, api.Limits{})
				certificate, err := credential.BuildCertificate("firm-001", ledgertest.GetPaymentKey("firm-001"))
				require.NoError(t, err)
				httpClient := apitest.NewHTTPClient(t, &http.Transport{TLSClientConfig: &tls.Config{
					Certificates: []tls.Certificate{certificate}, InsecureSkipVerify: true,
				}})
				reader, writer := io.Pipe()
				go func() {
					defer writer.Close()
					_, _ = io.WriteString(writer, body[:1])
					time.Sleep(time.Second) // The server has authenticated the request by then.
					if isRevoked {
						replacePaymentKey(t, network, "firm-001")
					}
					_, _ = io.WriteString(writer, body[1:])
				}()
				url := "https://" + network.Validators[0].GetAddress() + procedure
				response, err := httpClient.Post(url, "application/json", reader)
				require.NoError(t, err)
				defer response.Body.Close()
				require.Equal(t, expectedStatusCode, response.StatusCode, procedure)
			})
		}
	}
}
