package importer

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// denyingServer says that no ID is consumed.
type denyingServer struct {
	apiv1.UnimplementedSettlementServiceHandler
	honest apiv1.SettlementServiceClient
}

func (s *denyingServer) FindConsumedIds(
	ctx context.Context, request *apiv1.FindConsumedIdsRequest,
) (*apiv1.FindConsumedIdsResponse, error) {
	response, err := s.honest.FindConsumedIds(ctx, request)
	return &apiv1.FindConsumedIdsResponse{Tip: response.GetTip()}, err
}

// startDenyingValidator returns the address of a denyingServer that forwards every other call to a validator.
func (f *fixture) startDenyingValidator() string {
	target := &url.URL{Scheme: "http", Host: f.Validators[0].GetAddress()}
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	transport := &http.Transport{Protocols: protocols}
	f.t.Cleanup(transport.CloseIdleConnections)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = transport
	honest := apiv1.NewSettlementServiceClient(&http.Client{Transport: transport}, target.String())
	servicePath, handler := apiv1.NewSettlementServiceHandler(&denyingServer{honest: honest})
	routes := http.NewServeMux()
	routes.Handle("/", proxy)
	routes.Handle(servicePath+"FindConsumedIds", handler)
	server := httptest.NewUnstartedServer(routes)
	server.Config.Protocols = protocols
	server.Start()
	f.t.Cleanup(server.Close)
	return strings.TrimPrefix(server.URL, "http://")
}

func TestValidatorThatDeniesAnIndexedPaymentCausesNoSecondPayment(t *testing.T) {
	f := startXMLFixture(t)
	createdAt := time.Now().Add(-time.Minute)
	f.publishMemos()
	require.Equal(t, "settled", f.importText(buildCreditTransfer(createdAt, transactionID+firstUETR, "")))
	address := f.startDenyingValidator()
	f.useClient(0, func(config *client.Config) {
		config.PublicMemos = true
		config.Endpoints = []string{address}
		config.DialContext = nil
	})
	require.Contains(t, f.importText(buildCreditTransfer(createdAt, transactionID, "")), "a validator denies it")
	f.requireCredited(25)
}
