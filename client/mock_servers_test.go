package client_test

import (
	"net/http"
	"net/http/httputil"
	"net/url"
	"path"
	"testing"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// startMockServer serves handler over plaintext HTTP/2, and returns its URL.
func startMockServer(t *testing.T, handler http.Handler) string {
	server := apitest.NewUnstartedServer(t, handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	return server.URL
}

// startMockService is startMockServer for an implementation of the API.
func startMockService(t *testing.T, service apiv1.SettlementServiceHandler) string {
	_, handler := apiv1.NewSettlementServiceHandler(service)
	return startMockServer(t, handler)
}

func newPlaintextTransport(t *testing.T) *http.Transport {
	transport := &http.Transport{Protocols: new(http.Protocols), DialContext: apitest.DialContext}
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return transport
}

// newServiceClient calls the plaintext server at address without the SDK.
func newServiceClient(t *testing.T, address string) apiv1.SettlementServiceClient {
	return apiv1.NewSettlementServiceClient(&http.Client{Transport: newPlaintextTransport(t)}, "http://"+address)
}

func newValidatorProxy(t *testing.T, validator *apitest.Validator) *httputil.ReverseProxy {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: validator.GetAddress()})
	proxy.Transport = newPlaintextTransport(t)
	proxy.FlushInterval = -1
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	return proxy
}

// startProxy forwards each call to validator, unless intercept, which receives its method, returns another handler.
func startProxy(t *testing.T, validator *apitest.Validator, intercept func(method string) http.Handler) string {
	proxy := newValidatorProxy(t, validator)
	return startMockServer(t, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if handler := intercept(path.Base(request.URL.Path)); handler != nil {
			handler.ServeHTTP(w, request)
		} else {
			proxy.ServeHTTP(w, request)
		}
	}))
}

// overrideMethods returns an interceptor that passes methods to server.
func overrideMethods(server apiv1.SettlementServiceHandler, methods ...string) func(string) http.Handler {
	_, handler := apiv1.NewSettlementServiceHandler(server)
	handlers := map[string]http.Handler{}
	for _, method := range methods {
		handlers[method] = handler
	}
	return func(method string) http.Handler { return handlers[method] }
}

// getConfigWithEndpoints returns the configuration of the first firm's client, which asks only endpoints.
func getConfigWithEndpoints(network *apitest.Network, endpoints ...string) client.Config {
	config := network.GetClientConfig(0)
	config.Endpoints = endpoints
	config.DialContext = apitest.DialContext
	return config
}

func newClientOf(t *testing.T, network *apitest.Network, endpoints ...string) *client.Client {
	return apitest.NewClient(t, getConfigWithEndpoints(network, endpoints...))
}
