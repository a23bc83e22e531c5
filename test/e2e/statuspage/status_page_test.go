package statuspage

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/testbed/browsertest"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

const zeroRate = `Operations per second</dt><dd class="value">0<`

// startNetwork starts six validators, of which any one may stop, and returns the handler of the first one's page.
func startNetwork(t *testing.T) (*devnet.Network, http.Handler) {
	browsertest.FindBrowser(t)
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{
		ValidatorCount: 6, ConfigOverrides: []string{`consensus.block_pace = "50ms"`},
		Sites: []string{"na-east", "na-west", "eu-west", "eu-central", "asia-south", "asia-east"},
	})
	load := devnettest.StartLoad(t, network, 0)
	load.MayStall.Store(true) // A stall lasts for as long as the browser takes.
	load.WaitForTransfers(100)
	return network, httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: network.Validators[0].AdminAddress})
}

// waitForPage returns the page at phone width once it holds every text of expected. It checks the desktop layout too.
func waitForPage(t *testing.T, network *devnet.Network, page http.Handler, state string, expected ...string) string {
	t.Helper()
	devnettest.WaitForReport(t, network.Validators[0], state, func(r *monitor.Report) bool {
		return r.Verdict.State == state
	})
	browsertest.RenderPage(t, page, browsertest.DesktopWidth)
	for ctx := devnettest.NewContext(t); ; {
		document, missingText := browsertest.RenderPage(t, page, browsertest.PhoneWidth), ""
		for _, text := range expected {
			if !strings.Contains(document, text) {
				missingText = text
			}
		}
		if missingText == "" {
			return document
		}
		require.NoError(t, ctx.Err(), "the page lacks %q:\n%s", missingText, document)
	}
}

func TestPageOfAHealthyADegradedAndAStalledChain(t *testing.T) {
	for name, testCase := range map[string]struct {
		fail, recover func(*devnet.Validator) error
		peerState     string
	}{
		"killed": {(*devnet.Validator).Kill, (*devnet.Validator).Start, "disconnected"},
		"paused": {(*devnet.Validator).Pause, (*devnet.Validator).Resume, "not answering"},
	} {
		t.Run(name, func(t *testing.T) {
			network, page := startNetwork(t)
			document := waitForPage(t, network, page, monitor.StateHealthy,
				`class="healthy"><strong>The chain is healthy: 6 of 6`, "Any 1 of them may stop")
			require.NotContains(t, document, zeroRate)

			require.NoError(t, testCase.fail(network.Validators[5]))
			waitForPage(t, network, page, monitor.StateDegraded,
				`class="warning"><strong>The chain is committing, with problems: 5 of 6`,
				"No further validator may stop.", `title="firm-005: `+testCase.peerState)

			require.NoError(t, testCase.fail(network.Validators[4]))
			waitForPage(t, network, page, monitor.StateStalled,
				`class="critical"><strong>The chain is stalled`, "Only 4 of 6 validators answer", ">4 of 6<", zeroRate,
				`title="firm-004: `+testCase.peerState, `title="firm-005: `+testCase.peerState)

			require.NoError(t, testCase.recover(network.Validators[4]))
			require.NoError(t, testCase.recover(network.Validators[5]))
			waitForPage(t, network, page, monitor.StateHealthy, "The chain is healthy: 6 of 6")
		})
	}
}

func TestValidatorThatRestartsInAStallNamesOnlyTheStoppedFirms(t *testing.T) {
	network, page := startNetwork(t)
	validators := network.Validators
	// It is a few blocks behind when the chain stalls, and downloads those after its restart.
	require.NoError(t, validators[0].Kill())
	height := devnettest.WaitForReport(t, validators[1], "it answers", func(*monitor.Report) bool { return true }).Height
	devnettest.WaitForReport(t, validators[1], "blocks commit", func(r *monitor.Report) bool {
		return r.Height > height+5
	})
	require.NoError(t, errors.Join(validators[4].Kill(), validators[5].Kill(), validators[1].Kill()))
	require.NoError(t, validators[1].Start())
	before := devnettest.WaitForReport(t, validators[2], "the chain stalls", func(r *monitor.Report) bool {
		return r.Verdict.State == monitor.StateStalled
	})
	require.NoError(t, validators[0].Start())
	report := devnettest.WaitForReport(t, validators[0], "it sees the stall", func(r *monitor.Report) bool {
		return r.Verdict.State == monitor.StateStalled && r.Height >= before.Height && r.Quorum.SpareStake >= -1
	})
	require.GreaterOrEqual(t, report.CommitAgeMs, before.CommitAgeMs+4000, "the stall is older than the restart")
	require.NotRegexp(t, `firm-00[0-3]`, fmt.Sprint(report.Findings))
	waitForPage(t, network, page, monitor.StateStalled, "This validator does not vote. The chain is stalled",
		"a quorum needs stake 1 more", `Spare stake</dt><dd class="value">-1<`)
}

func TestPageOfAKilledValidatorGivesTheAgeOfItsFigures(t *testing.T) {
	network, page := startNetwork(t)
	var reportCount atomic.Int64
	document := browsertest.RenderPage(t, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/status.json" && reportCount.Add(1) == 2 {
			assert.NoError(t, network.Validators[0].Kill())
		}
		page.ServeHTTP(w, request)
	}), browsertest.PhoneWidth)
	require.Contains(t, document, `class="critical"><strong>This validator does not answer`)
	require.Regexp(t, `The figures below are [\d.]+ s old`, document)
}
