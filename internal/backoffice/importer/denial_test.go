package importer

import (
	"net/http"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// startProxy returns the address of a proxy to the first validator, which passes every lookup of an ID to handleLookup.
func (f *fixture) startProxy(handleLookup http.HandlerFunc) string {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	transport := &http.Transport{Protocols: protocols, DialContext: apitest.DialContext}
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: f.Validators[0].GetAddress()})
	proxy.Transport = transport
	proxy.FlushInterval = -1
	mux := http.NewServeMux()
	mux.Handle("/", proxy)
	for _, procedure := range []string{
		apiv1.SettlementServiceFindConsumedIdsProcedure, apiv1.SettlementServiceGetOperationStatusProcedure,
		apiv1.SettlementServiceGetPaymentStateProcedure,
	} {
		mux.Handle(procedure, handleLookup)
	}
	server := apitest.NewUnstartedServer(f.t, mux)
	server.Config.Protocols = protocols
	server.Start()
	f.t.Cleanup(transport.CloseIdleConnections)
	return server.Listener.Addr().String()
}

// The firm's only endpoint denies every ID, or fails every lookup. A payment returns without its UETR.
func TestDeniedIdentifiersAreNotPaidAgain(t *testing.T) {
	for faultName, handleLookup := range map[string]http.HandlerFunc{
		"denial": func(w http.ResponseWriter,
			r *http.Request) {
			w.Header()["Content-Type"] = r.Header["Content-Type"]
		},
		"reset": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
	} {
		for _, delay := range []time.Duration{0, month} {
			runWithFixture(t, faultName+" after "+delay.String(), func(f *fixture) {
				const secondPaymentIDs = secondTransactionID + secondUETR
				require.Equal(f.t, "settled", f.importText(f.buildPayment("a", transactionID+firstUETR, "1")))
				require.NoError(f.t, f.withdrawPrepared(f.prepareText(f.buildPayment("b", secondPaymentIDs, "2"))))
				paid := f.buildPayment("a", transactionID, "1")
				cancelled := f.buildPayment("b", secondTransactionID, "2")
				f.advanceTime(delay)
				address := f.startProxy(handleLookup)
				f.useClient(0, func(config *client.Config) {
					config.Endpoints = []string{address}
					config.DialContext = apitest.DialContext
				})
				for range 2 {
					require.Equal(f.t, "settled earlier", f.importText(paid))
					require.Equal(f.t, "cancelled earlier", f.importText(cancelled))
					require.Equal(f.t, possibleDuplicateText, f.importText(f.buildPayment("c", transactionID, "3")))
					f.moveToAnotherMachine()
				}
				f.requireCredited(100)
			})
		}
	}
}
