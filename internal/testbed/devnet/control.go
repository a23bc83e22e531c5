package devnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/wickerline/wickerline/internal/testbed/wan"
	"github.com/wickerline/wickerline/internal/testbed/workload"
)

const (
	controlSocketName = "control.sock"
	// slowAction is the only validator action with a value.
	slowAction = string(workload.ActionSlow)
)

var validatorActions = map[string]func(*Validator) error{
	"start": (*Validator).Start, "stop": (*Validator).Stop, "kill": (*Validator).Kill,
	"pause": (*Validator).Pause, "resume": (*Validator).Resume,
	"wipe": (*Validator).Wipe, "backup": (*Validator).CreateBackup, "restore": (*Validator).Restore,
}

// ApplyAction runs a validator action on the firm, observer, remote signer or gateway called target, or a wan.Action
// on the links that it names.
func (n *Network) ApplyAction(action, target, value string) error {
	run := validatorActions[action]
	if action == slowAction {
		run = func(v *Validator) error {
			percent, err := workload.ParseSpeed(value)
			if err == nil {
				v.SetSpeed(percent)
			}
			return err
		}
	}
	if run != nil {
		for _, other := range slices.Concat(n.ObserverNodes, n.listSigners(), n.gateways) {
			if other.Name == target {
				return run(other)
			}
		}
		index, err := n.FindMember(target)
		if err != nil {
			return err
		}
		return run(n.Validators[index])
	}
	change := wan.Change{Action: wan.Action(action), Target: target}
	if !slices.Contains(wan.Actions, change.Action) {
		return fmt.Errorf("unknown action %q; a firm takes %q, and links take %q", action,
			append(slices.Sorted(maps.Keys(validatorActions)), slowAction), wan.Actions)
	}
	var err error
	if change.Value, err = change.Action.ParseValue(value); err != nil {
		return err
	}
	return n.ChangeLinks(change)
}

// ServeControl lets SendAction reach the network from other processes of the same user, through a
// socket in its directory, until the returned server is closed.
func (n *Network) ServeControl() (io.Closer, error) {
	path := filepath.Join(n.Directory, controlSocketName)
	_ = os.Remove(path) // A killed run leaves its socket; the port reservation shows that none is running.
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, fmt.Errorf("create control socket (its path may have about 100 bytes at most): %w", err)
	}
	if err := os.Chmod(path, 0o600); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	handler := http.NewServeMux()
	handler.HandleFunc("POST /v1/action", func(response http.ResponseWriter, request *http.Request) {
		if err := n.ApplyAction(request.FormValue("action"), request.FormValue("target"),
			request.FormValue("value")); err != nil {
			http.Error(response, err.Error(), http.StatusBadRequest)
		}
	})
	server := &http.Server{Handler: handler, ReadTimeout: 10 * time.Second}
	go func() { _ = server.Serve(listener) }() // Serve returns when the server is closed.
	return server, nil
}

// SendAction calls ApplyAction on the network that runs in directory.
func SendAction(ctx context.Context, directory, action, target, value string) error {
	transport := &http.Transport{DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", filepath.Join(directory, controlSocketName))
		}}
	query := url.Values{"action": {action}, "target": {target}, "value": {value}}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://devnet/v1/action?"+query.Encode(), nil)
	if err != nil {
		return err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return fmt.Errorf("no devnet answers in %s: %w", directory, err)
	}
	defer response.Body.Close()
	message, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		return errors.New(strings.TrimSpace(string(message)))
	}
	return err
}
