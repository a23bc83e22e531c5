package watch

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

func TestEntriesInAHoleOfTheLastWriteAreWrittenAgain(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		const entryCount, pageBytes = 100, 4096
		network := apitest.Start(t, apitest.Options{})
		var credits []client.Operation
		for range entryCount {
			credits = append(credits, client.NewTransfer(otherAccount, mainAccount, 1, "EUR"))
		}
		network.CommitBlock(network.SignBatch(1, credits...))
		watcher := newWatcher(t, network)
		path := filepath.Join(t.TempDir(), "entries.jsonl")
		stop := startWatching(t, watcher, path)
		waitForEntries(t, path, entryCount)
		stop()
		expected := readEntryLines(t, path)
		intact, err := os.ReadFile(path)
		require.NoError(t, err)

		for offset := pageBytes; offset < len(intact); offset += pageBytes {
			damaged := bytes.Clone(intact)
			clear(damaged[offset:min(offset+pageBytes, len(damaged))])
			require.NoError(t, os.WriteFile(path, damaged, 0o600))
			stop := startWatching(t, watcher, path)
			waitForEntries(t, path, entryCount)
			stop()
			require.Equal(t, expected, readEntryLines(t, path), "hole at byte %d", offset)
		}
	})
}

func TestFileResumesAfterALineOfAnyLength(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		watcher := newWatcher(t, apitest.Start(t, apitest.Options{}))
		var data bytes.Buffer
		long := Line{Type: "credit", Cursor: "7-0-credit", BlockHash: client.Hash{1}, Memo: strings.Repeat("x", 17<<20)}
		for _, line := range []Line{watcher.buildCheckpoint(Position{}), long} {
			require.NoError(t, json.NewEncoder(&data).Encode(line))
		}
		path := filepath.Join(t.TempDir(), "entries.jsonl")
		require.NoError(t, os.WriteFile(path, data.Bytes(), 0o600))
		file, position, err := watcher.OpenFile(path)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		require.Equal(t, long.Cursor, position.Cursor.String())
	})
}
