package restarts

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func TestDiagnosisNamesOnlyTheFirmsThatHaveLostTheirSigningLogs(t *testing.T) {
	network := devnettest.Start(t, devnet.Options{Sites: []string{"a", "b", "c", "d"}})
	running, restarted, wiped := network.Validators[0], network.Validators[1], network.Validators[2:]
	for _, validator := range network.Validators {
		devnettest.WaitForReport(t, validator, "it signs", func(r *monitor.Report) bool {
			return r.Signing && r.Height > 0
		})
	}
	require.NoError(t, errors.Join(wiped[0].Kill(), wiped[1].Kill(), restarted.Kill()))
	require.NoError(t, errors.Join(wiped[0].Wipe(), wiped[1].Wipe()))
	require.NoError(t, errors.Join(wiped[0].Start(), wiped[1].Start(), restarted.Start()))

	for _, validator := range []*devnet.Validator{running, wiped[0]} {
		devnettest.WaitForReport(t, validator, "it names only a lost log", func(r *monitor.Report) bool {
			isNotVoting := func(finding monitor.Finding) bool {
				return finding.Code == "not_voting" && strings.Contains(finding.Text, wiped[1].Name)
			}
			return r.Verdict.State == monitor.StateStalled && slices.ContainsFunc(r.Findings, isNotVoting) &&
				!strings.Contains(fmt.Sprint(r.Findings), restarted.Name)
		})
	}
}
