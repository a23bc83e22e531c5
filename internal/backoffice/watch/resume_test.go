package watch

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
)

type writerFunc func(data []byte) error

func (f writerFunc) Write(data []byte) (int, error) { return len(data), f(data) }

var errComplete = errors.New("the output is complete")

// watchUntilCredit returns the output after position, up to the first credit.
func watchUntilCredit(t *testing.T, watcher *Watcher, position Position) (output string) {
	require.ErrorIs(t, watcher.Run(t.Context(), position, writerFunc(func(data []byte) error {
		if output += string(data); strings.Contains(output, `"type":"credit"`) {
			return errComplete
		}
		return nil
	})), errComplete)
	return output
}

// commitDroppedExpiries writes a file with two open holds and a rejected one. Then the two expire, the ledger drops
// them from its lists, and a credit follows.
func commitDroppedExpiries(t *testing.T) (network *apitest.Network, watcher *Watcher, path string) {
	const age = time.Hour
	genesis := ledgertest.NewGenesis(4, 4)
	genesis.Time = time.Now().Add(-age - time.Second)
	genesis.Parameters.IDRetentionMs = time.Minute.Milliseconds()
	network = apitest.Start(t, apitest.Options{Genesis: genesis, Age: age, Store: blocklog.Options{SegmentBytes: 1}})
	buildHold := func(debit, credit string, lifetime time.Duration) client.Operation {
		hold := client.NewHold(debit, credit, 7, "EUR", lifetime)
		client.SetCreationTime(&hold, network.GetTime())
		return hold
	}
	rejected := buildHold(otherAccount, mainAccount, time.Minute)
	reject, err := client.NewReject(rejected)
	require.NoError(t, err)
	client.SetCreationTime(&reject, time.UnixMilli(rejected.CreatedAtMs))
	network.CommitBlock(network.SignBatch(1, rejected, buildHold(otherAccount, mainAccount, time.Minute)),
		network.SignBatch(0, reject, buildHold(mainAccount, otherAccount, 2*time.Minute)))
	watcher, path = newWatcher(t, network), filepath.Join(t.TempDir(), "entries.jsonl")
	stop := startWatching(t, watcher, path)
	waitForEntries(t, path, 4)
	stop()
	network.CommitBlock()
	network.CommitBlock()
	for range 8 {
		network.ClockOffsetMs.Add(5 * time.Minute.Milliseconds())
		network.CommitBlock()
		network.CommitBlock(network.SignBatch(1, buildHold(otherAccount, "firm-002/account-0", time.Minute)))
	}
	network.ClockOffsetMs.Store(0)
	network.CommitBlock()
	network.CommitBlock(network.SignBatch(1, client.NewTransfer(otherAccount, mainAccount, 1, "EUR")))
	network.CommitContinuously(50 * time.Millisecond)
	return network, watcher, path
}

func TestResumedFileHasTheExpiriesThatTheLedgerHasDropped(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		_, watcher, path := commitDroppedExpiries(t)
		watcher.OnUnknownHolds = func() { t.Error("the file has every hold") }
		resumeFile := func() []Line {
			defer startWatching(t, watcher, path)()
			apitest.WaitUntil(t, func() bool {
				lines := readEntryLines(t, path)
				return lines[len(lines)-1].Type == "credit"
			})
			return readEntryLines(t, path)
		}
		expected := resumeFile()
		var summaries []string
		for _, line := range expected[4:] {
			summaries = append(summaries, line.Type+" "+line.HeldAmount)
		}
		require.Equal(t, []string{"expiry 0.07", "expiry -0.07", "credit "}, summaries)

		complete, err := os.ReadFile(path)
		require.NoError(t, err)
		start := bytes.Index(complete, []byte(`"type":"expiry"`))
		require.NoError(t, os.Truncate(path, int64(start+bytes.IndexByte(complete[start:], '\n')+1)))
		require.Equal(t, expected, resumeFile())
	})
}

func TestCursorWithoutAFileHasTheExpiriesThatTheLedgerHasDropped(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		_, watcher, path := commitDroppedExpiries(t)
		watcher.OnUnknownHolds = func() { t.Error("the validators keep every block") }
		readLines := func(cursor string) []Line {
			position, err := ParsePosition(cursor)
			require.NoError(t, err)
			outputPath := filepath.Join(t.TempDir(), "output.jsonl")
			require.NoError(t, os.WriteFile(outputPath, []byte(watchUntilCredit(t, watcher, position)), 0o600))
			return readEntryLines(t, outputPath)
		}
		expected := readLines("0")
		require.Len(t, expected, 7)
		require.Equal(t, readEntryLines(t, path), expected[:4])
		for index, line := range expected[:6] {
			require.Equal(t, expected[index+1:], readLines(line.Cursor), line.Cursor)
		}
	})
}

func TestCursorWithoutAFileGetsTheDroppedExpiryOfAPrunedHold(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network, watcher, _ := commitDroppedExpiries(t)
		position := Position{Cursor: client.Cursor{Height: 4}} // After the holds' block, and before their expiries.
		expected := watchUntilCredit(t, watcher, position)
		require.Contains(t, expected, `"type":"expiry"`)
		network.PruneWithHistory(position.Cursor.Height)
		watcher.OnUnknownHolds = func() { t.Error("OnUnknownHolds was called") }
		require.Equal(t, expected, watchUntilCredit(t, watcher, position))
	})
}

func TestHoldsInAGapOfTheHistoryAreReportedAsUnknown(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network, watcher, _ := commitDroppedExpiries(t)
		const cursorHeight = 4 // After the holds' block, and before their expiries.
		for _, validator := range network.Validators {
			require.NoError(t, validator.Store.Prune(cursorHeight))
		}
		hasWarned := false
		watcher.OnUnknownHolds = func() { hasWarned = true }
		output := watchUntilCredit(t, watcher, Position{Cursor: client.Cursor{Height: cursorHeight}})
		require.NotContains(t, output, `"type":"expiry"`)
		require.True(t, hasWarned)
		require.Contains(t, output, `"may_omit_expiries":true`)
	})
}

func TestLinesOfALargeBlockAreWrittenInBoundedParts(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		legs := make([]client.Operation, 200)
		for index := range legs {
			legs[index] = client.NewTransfer(otherAccount, mainAccount, 1, "EUR")
			legs[index].Memo = strings.Repeat("m", chain.MaxMemoBytes)
		}
		group, err := client.NewGroup(time.Hour, legs...)
		require.NoError(t, err)
		network.CommitBlock(network.SignBatch(1, group))
		watcher := newWatcher(t, network)
		watcher.HasReceipts = true
		var receiptCount, byteCount, maxWriteBytes int
		require.ErrorIs(t, watcher.Run(t.Context(), Position{}, writerFunc(func(data []byte) error {
			byteCount, maxWriteBytes = byteCount+len(data), max(maxWriteBytes, len(data))
			if receiptCount += bytes.Count(data, []byte(`"receipt":{`)); receiptCount >= len(legs) {
				return errComplete
			}
			return nil
		})), errComplete)
		require.Greater(t, byteCount, 2*maxBufferedBytes)
		require.Less(t, maxWriteBytes, 2*maxBufferedBytes)
	})
}

func TestCursorWaitsForAStoppedArchive(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{Store: blocklog.Options{SegmentBytes: 1}})
		position := Position{Cursor: client.Cursor{Height: network.CommitBlock().Header.Height}}
		network.CommitBlock(network.SignBatch(1, client.NewTransfer(otherAccount, mainAccount, 1, "EUR")))
		for range 20 {
			network.CommitBlock()
		}
		archive := network.Validators[0]
		for _, validator := range network.Validators[1:] {
			require.NoError(t, validator.Store.Prune(10))
		}
		archive.Stop()
		network.CommitContinuously(50 * time.Millisecond)
		retryCtx, reportRetry := context.WithCancel(t.Context())
		defer context.AfterFunc(retryCtx, archive.Start)()
		config := network.GetClientConfig(0)
		config.OnRetry = func(error) { reportRetry() }
		watcher := newWatcher(t, network)
		watcher.Client, watcher.Verifier = apitest.NewClient(t, config), config.Verifier
		require.Contains(t, watchUntilCredit(t, watcher, position), `"amount":"0.01"`)
	})
}
