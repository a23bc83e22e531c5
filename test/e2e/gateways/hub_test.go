// Package gateways tests a firm's gateways behind a load balancer, against the blocks of the chain.
package gateways

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

const retryDelay = 20 * time.Millisecond

// hub is a firm's payment hub, which knows only the address of the load balancer.
type hub struct {
	t          *testing.T
	instances  []*devnet.Gateway
	url        string
	httpClient *http.Client

	mutex  sync.Mutex
	events []event
}

type result struct{ Status, Reason, Position string }

type event struct {
	Cursor, Type, Entry, Direction, ID, Amount, Balance, Memo string
	HoldReference                                             string `json:"hold_reference"`
}

// startHub starts two gateways of the firm at firmIndex behind HAProxy, with the configuration of deploy/.
func startHub(t *testing.T, network *devnet.Network, firmIndex int) *hub {
	program, err := exec.LookPath("haproxy")
	if err != nil {
		t.Skip(err)
	}
	h := &hub{t: t, httpClient: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}}
	h.instances, err = network.StartGateways(devnettest.NewContext(t), []int{firmIndex, firmIndex}, 0)
	require.NoError(t, err)
	config, err := os.ReadFile("../../../deploy/haproxy-gateway.cfg")
	require.NoError(t, err)
	configPath := filepath.Join(t.TempDir(), "haproxy.cfg")
	require.NoError(t, os.WriteFile(configPath, bytes.ReplaceAll(config, []byte(" check-ssl "), []byte(" ")), 0o600))

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	socket, err := listener.(*net.TCPListener).File()
	require.NoError(t, err)
	defer socket.Close()
	h.url = "http://" + listener.Addr().String()
	command := exec.CommandContext(t.Context(), program, "-db", "-n", "500", "-f", configPath)
	command.Env = []string{
		"GATEWAY_ADDRESS=fd@3", "GATEWAY_A=" + h.instances[0].AdminAddress, "GATEWAY_B=" + h.instances[1].AdminAddress,
	}
	command.ExtraFiles = []*os.File{socket}
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return h
}

var errTemporary = errors.New("the request has no answer")

// sendRequest decodes a response with the status 200 or 202. Any error that a repeat cannot cure fails the test.
func (h *hub) sendRequest(ctx context.Context, method, path, body string, response any) error {
	request, err := http.NewRequestWithContext(ctx, method, h.url+path, bytes.NewBufferString(body))
	require.NoError(h.t, err)
	request.Header.Set("Authorization", "Bearer "+h.instances[0].Token)
	request.Header.Set("Content-Type", "application/json")
	received, err := h.httpClient.Do(request)
	if err == nil {
		defer received.Body.Close()
		var text []byte
		text, err = io.ReadAll(received.Body)
		if err == nil && received.StatusCode != http.StatusServiceUnavailable {
			if assert.Less(h.t, received.StatusCode, http.StatusMultipleChoices, "%s %s: %s", method, path, text) {
				return json.Unmarshal(text, response)
			}
		}
	}
	select {
	case <-time.After(retryDelay):
	case <-ctx.Done():
	}
	return errors.Join(errTemporary, err)
}

// repeatUntilFinal returns every result that the request has received, the final one last, unless ctx ends.
func (h *hub) repeatUntilFinal(ctx context.Context, method, path, body string) (results []result) {
	for ctx.Err() == nil {
		var received result
		if h.sendRequest(ctx, method, path, body, &received) != nil {
			continue
		}
		results = append(results, received)
		if received.Status == "settled" || received.Status == "failed" {
			break
		}
	}
	return results
}

// readFeed records the events from the start of the chain until ctx ends. It resumes from the last event on every second
// page, as a hub does that has stored only that.
func (h *hub) readFeed(ctx context.Context, onEvent func(event)) {
	for after, pageCount := "", 0; ctx.Err() == nil; pageCount++ {
		var page struct {
			Events []event
			Next   string
		}
		path := fmt.Sprintf("/v1/events?limit=%d&wait=1s&after=%s", 1+pageCount%100, url.QueryEscape(after))
		if h.sendRequest(ctx, http.MethodGet, path, "", &page) != nil {
			continue
		}
		after = page.Next
		for _, received := range page.Events {
			h.mutex.Lock()
			h.events = append(h.events, received)
			h.mutex.Unlock()
			onEvent(received)
			if pageCount%2 == 0 {
				after = received.Cursor
			}
		}
	}
}

func (h *hub) listEvents() []event {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.events
}
