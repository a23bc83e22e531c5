package operator_test

import (
	"bytes"
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
)

// Every validator must restart once without a failed round. With this propose_timeout a slow proposal fails none, but a
// process that waits for a core or its disk is still skipped, and can split its round with its substitute. Only that
// cause, which the logs must show, repeats a restart. TestGracefulStopAtAnyTimeFailsNoRound has no such pauses.
func TestGracefulRestartsFailNoRound(t *testing.T) {
	const maxAttemptCount, stalledDecisionMicros = 4, 300_000
	c := startCluster(t, devnet.Options{
		ConfigOverrides: []string{`consensus.propose_timeout = "20s"`, `log.level = "DEBUG"`},
	})
	c.waitUntilVoting(c.Validators...)
	logs := logReader{t: t, validators: c.Validators, offsets: make([]int, len(c.Validators))}
	logs.readNewRecords()
	for _, validator := range c.Validators[1:] {
		for attempt := 1; ; attempt++ {
			require.NoError(t, c.restartSafely(validator, 0))
			c.waitUntilVoting(validator)
			records := logs.readNewRecords()
			index := slices.IndexFunc(records, func(r logRecord) bool { return r.Message == "height needed several rounds" })
			if index < 0 {
				break
			}
			failed := records[index]
			hasStalled := slices.ContainsFunc(records, func(r logRecord) bool {
				return r.Height < failed.Height && r.Height+chain.MaxPipelineDepth >= failed.Height &&
					r.DecidedMicros >= stalledDecisionMicros
			})
			require.True(t, hasStalled && attempt < maxAttemptCount, "%+v in restart %d of %s", failed, attempt, validator.Name)
		}
	}
	c.auditRun(c.Validators)
}

type logRecord struct {
	Message       string `json:"msg"`
	FirstProposer string `json:"first_proposer"`
	Height        uint64 `json:"height"`
	// DecidedMicros is the time from the proposal to the decision of Height.
	DecidedMicros int64 `json:"decided"`
}

// logReader returns each complete line of the validators' logs once.
type logReader struct {
	t          *testing.T
	validators []*devnet.Validator
	offsets    []int
}

func (r *logReader) readNewRecords() (records []logRecord) {
	for index, validator := range r.validators {
		data, err := os.ReadFile(validator.GetLogPath())
		require.NoError(r.t, err)
		end := bytes.LastIndexByte(data, '\n') + 1
		for line := range bytes.Lines(data[r.offsets[index]:end]) {
			var record logRecord
			require.NoError(r.t, json.Unmarshal(line, &record), "%s", line)
			records = append(records, record)
		}
		r.offsets[index] = end
	}
	return records
}
