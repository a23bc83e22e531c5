package bench

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/sdk/submission"
)

// identityKeys are the keys of config.toml that differ between validators or name files.
var identityKeys = []string{
	"version", "name", "genesis_file", "data_directory", "peer.listen_address", "api.listen_address",
	"admin.listen_address", "remote_signer.address", "remote_signer.tls_key",
}

// readSettings returns the keys of the first validator's config.toml, whoever set them, with the genesis parameters and
// the clients' settings.
func (s *session) readSettings() (map[string]string, error) {
	var config, parameters map[string]any
	configText, err := os.ReadFile(filepath.Join(s.network.Members[0].Directory, home.ConfigFileName))
	if err != nil {
		return nil, err
	}
	parameterText, err := json.Marshal(s.network.Genesis.Parameters)
	decoder := json.NewDecoder(bytes.NewReader(parameterText))
	decoder.UseNumber()
	if err = errors.Join(err, decoder.Decode(&parameters), toml.Unmarshal(configText, &config)); err != nil {
		return nil, err
	}
	defaults, settings := submission.GetDefaultConfig(), make(map[string]string)
	addSettings(settings, "", config)
	addSettings(settings, "genesis.", parameters)
	addSettings(settings, "", map[string]any{
		"genesis.pipeline_depth":      s.network.Genesis.PipelineDepth,
		"client.min_batch_gap":        cmp.Or(s.plan.BatchGap, defaults.MinBatchGap),
		"client.max_batch_operations": cmp.Or(s.plan.MaxBatchOperations, defaults.MaxBatchOperations),
		"client.public_memos":         s.plan.Scenario.PublicMemos,
	})
	for _, setting := range s.plan.Quotas {
		if setting.Member == "" {
			settings["quota."+setting.Name] = fmt.Sprint(setting.Value)
		}
	}
	maps.DeleteFunc(settings, func(key, _ string) bool { return slices.Contains(identityKeys, key) })
	return settings, nil
}

// addSettings adds the values of table, and of the tables in it, under dotted keys that begin with prefix.
func addSettings(settings map[string]string, prefix string, table map[string]any) {
	for key, value := range table {
		if nested, isTable := value.(map[string]any); isTable {
			addSettings(settings, prefix+key+".", nested)
		} else {
			settings[prefix+key] = fmt.Sprint(value)
		}
	}
}

// Scheduling is how the kernel and the Go runtime were told to run a process, as read from the process.
type Scheduling struct {
	Nice   int    `json:"nice"`
	Policy string `json:"policy"`
	// CoreCount is the number of cores on which the process may run.
	CoreCount int `json:"cores"`
	// TimerSlackNs is 0 if the load generator may not read it.
	TimerSlackNs int64 `json:"timer_slack_ns,omitempty"`
	// Environment holds the variables that configure the Go runtime.
	Environment string `json:"environment"`
}

func (s Scheduling) String() string {
	text := fmt.Sprintf("nice %d, policy %s, cores %d", s.Nice, s.Policy, s.CoreCount)
	if s.TimerSlackNs > 0 {
		text += fmt.Sprintf(", timer slack %s", time.Duration(s.TimerSlackNs))
	}
	return strings.TrimSpace(text + " " + s.Environment)
}

// countSchedulings returns the number of processes for each role and Scheduling.
func (r *Report) countSchedulings() map[string]int {
	counts := make(map[string]int)
	for _, validator := range r.Validators {
		for _, scheduling := range validator.Schedulings {
			counts["validator: "+scheduling.String()]++
		}
	}
	for _, generator := range r.Generators {
		for _, scheduling := range generator.Schedulings {
			counts["load generator: "+scheduling.String()]++
		}
	}
	return counts
}
