package firmindex

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
)

func TestPeriodBeforeAGapInTheHistoryIsReportedWithAWarning(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{Store: blocklog.Options{SegmentBytes: 1}})
		timesMs := make([]int64, 30)
		for index := range timesMs {
			time.Sleep(time.Second)
			timesMs[index] = network.CommitBlock().Header.TimeMs
		}
		network.PruneWithHistory(10)
		network.Validators[0].PruneBlocks(15)
		network.PruneWithHistory(20)
		index, err := history.Open(t.Context(), filepath.Join(t.TempDir(), "index"), network.ChainID, "firm-000", func() {})
		require.NoError(t, err)
		config, warnings := network.GetClientConfig(0), new(strings.Builder)
		session := &Session{Command: new(cobra.Command), Options: new(Options), Index: index, Session: &connection.Session{
			Client: apitest.NewClient(t, config), Verifier: config.Verifier, Genesis: network.Genesis,
		}}
		defer session.CloseIndex()
		session.Command.SetContext(t.Context())
		session.Command.SetErr(warnings)
		prepareUntil := func(endMs int64) error {
			options := PeriodOptions{to: time.UnixMilli(endMs).Format(time.RFC3339Nano), Zone: "UTC"}
			_, err := options.PreparePeriod(session)
			return err
		}
		require.NoError(t, prepareUntil(timesMs[5]))
		require.Contains(t, warnings.String(), "which may omit some")
		require.NotContains(t, warnings.String(), "1970")
		require.ErrorIs(t, prepareUntil(timesMs[12]), client.ErrPruned)
	})
}
