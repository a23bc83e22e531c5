package watch

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

func TestCheckpointsShowASuspensionAndItsEnd(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network, path := apitest.Start(t, apitest.Options{}), filepath.Join(t.TempDir(), "entries.jsonl")
		network.CommitContinuously(100 * time.Millisecond)
		watcher := newWatcher(t, network)
		requireLine := func(lineNumber, expectedCount int) {
			t.Helper()
			var texts [][]byte
			apitest.WaitUntil(t, func() bool {
				data, err := os.ReadFile(path)
				texts = bytes.Split(data, []byte("\n"))
				return err == nil && len(texts) > lineNumber
			})
			var line Line
			require.NoError(t, json.Unmarshal(texts[lineNumber-1], &line))
			require.Equal(t, TypeCheckpoint, line.Type)
			require.NotNil(t, line.Suspensions)
			require.Len(t, line.Suspensions, expectedCount)
			for _, suspension := range line.Suspensions {
				require.Contains(t, suspension.Reason, "Insolvent")
			}
		}
		var suspend, resume []governance.Action
		for index := range 4 {
			member := fmt.Sprintf("firm-%03d", index)
			resume = append(resume, governance.Action{Kind: governance.Resume, Name: member})
			suspend = append(suspend, governance.Action{
				Kind: governance.Suspend, Name: member, Scope: chain.ScopeAll, Reason: "Insolvent",
			})
		}
		stop := startWatching(t, watcher, path)
		requireLine(1, 0)
		startedAt := time.Now()
		network.CommitVote(t, nil, suspend...)
		requireLine(2, 4)
		stop()
		defer startWatching(t, watcher, path)()
		requireLine(3, 4)
		network.CommitVote(t, nil, resume...)
		requireLine(4, 0)
		require.Less(t, time.Since(startedAt), checkpointInterval)
	})
}
