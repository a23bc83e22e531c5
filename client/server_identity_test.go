package client_test

import (
	"context"
	"crypto/tls"
	"net/http"
	"path"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

const (
	// denialDelay makes the client repeat a lookup on a spare connection.
	denialDelay = time.Second
	// secondAnswerDelay is longer than any denial takes, and shorter than the client waits for a second validator.
	secondAnswerDelay = 4 * time.Second
)

// newSlowLookupHandler forwards to validator, but passes lookups to lookupHandler, if that is not nil, after delay.
func newSlowLookupHandler(
	t *testing.T, validator *apitest.Validator, delay time.Duration, lookupHandler http.Handler,
) http.Handler {
	proxy := newValidatorProxy(t, validator)
	if lookupHandler == nil {
		lookupHandler = proxy
	}
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if path.Base(request.URL.Path) != "GetOperationStatus" {
			proxy.ServeHTTP(w, request)
			return
		}
		time.Sleep(delay)
		lookupHandler.ServeHTTP(w, request)
	})
}

func newDenyingHandler(state apiv1.State) http.Handler {
	_, handler := apiv1.NewSettlementServiceHandler(denyingServer{state: state})
	return handler
}

// namingServer calls itself firm-000 on its first connection, and laterName on all others, after laterDelay.
type namingServer struct {
	apiv1.UnimplementedSettlementServiceHandler
	laterName  string
	laterDelay time.Duration

	firstOnce sync.Once
	firstPeer string
}

func (s *namingServer) GetNodeStatus(ctx context.Context, _ *apiv1.GetNodeStatusRequest) (*client.NodeStatus, error) {
	call, _ := connect.CallInfoForHandlerContext(ctx)
	s.firstOnce.Do(func() { s.firstPeer = call.Peer().Addr })
	if call.Peer().Addr == s.firstPeer {
		return &client.NodeStatus{Name: "firm-000"}, nil
	}
	time.Sleep(s.laterDelay)
	return &client.NodeStatus{Name: s.laterName}, nil
}

// startPlaintextDenier returns the URL of a first validator that denies every ID, and whose name comes from names.
func startPlaintextDenier(t *testing.T, network *apitest.Network, names *namingServer) string {
	routes := http.NewServeMux()
	routes.Handle("/",
		newSlowLookupHandler(t, network.Validators[0], denialDelay, newDenyingHandler(apiv1.State_STATE_PENDING)))
	_, nameHandler := apiv1.NewSettlementServiceHandler(names)
	routes.Handle(apiv1.SettlementServiceGetNodeStatusProcedure, nameHandler)
	return startMockServer(t, routes)
}

// startTLSDenier returns the URL of a first validator that denies every ID, and holds key.
func startTLSDenier(t *testing.T, network *apitest.Network, key *chain.PrivateKey) string {
	certificate, err := credential.BuildCertificate(network.Validators[0].Name, key)
	require.NoError(t, err)
	server := apitest.NewUnstartedServer(t,
		newSlowLookupHandler(t, network.Validators[0], denialDelay, newDenyingHandler(apiv1.State_STATE_PENDING)))
	server.EnableHTTP2 = true
	server.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	server.StartTLS()
	return server.URL
}

func TestOneValidatorDoesNotConfirmItsOwnDenial(t *testing.T) {
	t.Parallel()
	for name, startDenier := range map[string]func(*testing.T, *apitest.Network) (urls []string){
		"late name on the spare connection": func(t *testing.T, network *apitest.Network) []string {
			return []string{startPlaintextDenier(t, network, &namingServer{laterName: "firm-000", laterDelay: time.Minute})}
		},
		"other name on the spare connection": func(t *testing.T, network *apitest.Network) []string {
			return []string{startPlaintextDenier(t, network, &namingServer{laterName: "firm-002"})}
		},
		"late name at a second address": func(t *testing.T, network *apitest.Network) []string {
			names := &namingServer{laterName: "firm-000", laterDelay: time.Minute}
			return []string{startPlaintextDenier(t, network, names), startPlaintextDenier(t, network, names)}
		},
		"current and announced key": func(t *testing.T, network *apitest.Network) []string {
			currentKey := ledgertest.GetConsensusKey(network.Validators[0].Name)
			announcedKey := announceConsensusKey(t, network, 0)
			return []string{startTLSDenier(t, network, currentKey), startTLSDenier(t, network, announcedKey)}
		},
	} {
		apitest.RunSubtest(t, name, func(t *testing.T) {
			for expectedError, secondLookup := range map[error]http.Handler{
				nil: nil, client.ErrPruned: newDenyingHandler(apiv1.State_STATE_PRUNED),
			} {
				network := apitest.Start(t, apitest.Options{})
				transfer := apitest.NewTransfer(0, 6)
				network.CommitBlock(network.SignBatch(0, transfer))
				second := startMockServer(t, newSlowLookupHandler(t, network.Validators[1], secondAnswerDelay, secondLookup))
				c := newClientOf(t, network, append(startDenier(t, network), second)...)
				_, err := c.GetOperationStatus(t.Context(), client.LookupKey{Signer: payerFirm, ID: transfer.ID})
				require.ErrorIs(t, err, expectedError)
			}
		})
	}
}
