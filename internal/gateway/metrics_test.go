package gateway

import (
	"bytes"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

func TestMetricsHaveTheBalancesThatTheAlertRulesUse(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		i := startInstance(t, startNetwork(t), 0)
		decodeResponse[resultView](t, i.sendPayment(buildInput("a", "1"), ""), http.StatusOK)
		metrics := i.sendRequest("GET", "/metrics", readToken, "").body
		require.Contains(t, string(metrics), `wickerline_gateway_results_total{status="settled"} 1`)
		require.Contains(t, string(metrics), `wickerline_gateway_low_balance{account="`+debitAccount+`"} 2.5`)
		require.Contains(t, string(metrics),
			`wickerline_gateway_available_balance{account="`+debitAccount+`",currency="EUR"} `)
		rules, err := os.ReadFile("../../deploy/gateway-alerts.yml")
		require.NoError(t, err)
		for _, name := range regexp.MustCompile(metricPrefix+`\w+`).FindAllString(string(rules), -1) {
			require.Regexp(t, `\n`+name+`[ {]`, string(metrics))
		}
		promtool, err := exec.LookPath("promtool")
		if err != nil {
			t.Skip(err)
		}
		for _, arguments := range []string{"check metrics", "test rules testdata/alerts_test.yml"} {
			command := exec.CommandContext(t.Context(), promtool, strings.Fields(arguments)...)
			command.Stdin = bytes.NewReader(metrics)
			output, err := command.CombinedOutput()
			require.NoError(t, err, "promtool %s: %s", arguments, output)
		}
	})
}
