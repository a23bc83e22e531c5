package watch

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

const mainAccount, extraAccount, otherAccount = "firm-000/account-0", "firm-000/extra", "firm-001/account-0"

func newWatcher(t *testing.T, network *apitest.Network) *Watcher {
	config := network.GetClientConfig(0)
	findCurrency := func(_ context.Context, code string) (client.Currency, error) {
		return client.Currency{Code: code, Decimals: 2}, nil
	}
	return &Watcher{
		Client: apitest.NewClient(t, config), Verifier: config.Verifier, Firm: config.Signer,
		FindCurrency: findCurrency,
	}
}

func readEntryLines(t *testing.T, path string) (lines []Line) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	for text := range bytes.Lines(data[:bytes.LastIndexByte(data, '\n')+1]) {
		var line Line
		if require.NoError(t, json.Unmarshal(text, &line)); line.Type != TypeCheckpoint {
			lines = append(lines, line)
		}
	}
	return lines
}

// startWatching resumes path, or starts it at genesis, until the returned function is called.
func startWatching(t *testing.T, watcher *Watcher, path string) (stop func()) {
	file, last, err := watcher.OpenFile(path)
	require.NoError(t, err)
	if last == nil {
		last = new(Position)
	}
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- watcher.Run(ctx, *last, file) }()
	return func() {
		cancel()
		require.ErrorIs(t, <-result, context.Canceled)
		require.NoError(t, file.Close())
	}
}

func waitForEntries(t *testing.T, path string, count int) {
	apitest.WaitUntil(t, func() bool { return len(readEntryLines(t, path)) >= count })
}

func TestFileResumesWithoutGapOrRepeatFromAnyCrashPoint(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network, path := apitest.Start(t, apitest.Options{}), filepath.Join(t.TempDir(), "entries.jsonl")
		watcher := newWatcher(t, network)
		opening, payment := client.NewOperation(client.KindOpenAccount),
			client.NewTransfer(otherAccount, mainAccount, 3, "EUR")
		opening.Credit, opening.Currency = extraAccount, "EUR"
		network.CommitBlock(network.SignBatch(0, opening, client.NewTransfer(mainAccount, extraAccount, 1, "EUR"),
			client.NewTransfer(mainAccount, otherAccount, 2, "EUR")))
		network.CommitBlock(network.SignBatch(1, client.NewTransfer(otherAccount, mainAccount, 1<<40, "EUR"), payment,
			payment, client.NewTransfer(otherAccount, mainAccount, 4, "EUR")))

		stop := startWatching(t, watcher, path)
		waitForEntries(t, path, 5)
		_, _, err := watcher.OpenFile(path)
		require.ErrorContains(t, err, "another process writes")
		stop()
		expected := readEntryLines(t, path)
		var summaries []string
		for _, line := range expected {
			summaries = append(summaries, line.Cursor+" "+line.Amount)
		}
		require.Equal(t, []string{"2-1-debit -0.01", "2-1-credit 0.01", "2-2-debit -0.02", "3-1-credit 0.03",
			"3-3-credit 0.04"}, summaries)

		complete, err := os.ReadFile(path)
		require.NoError(t, err)
		for length := range complete {
			if length < 3 || length%97 == 0 || complete[length] == '\n' || complete[length-1] == '\n' {
				require.NoError(t, os.WriteFile(path, complete[:length], 0o600))
				stop := startWatching(t, watcher, path)
				waitForEntries(t, path, len(expected))
				stop()
				require.Equal(t, expected, readEntryLines(t, path), length)
			}
		}
	})
}

func TestEntriesSurviveFailoverAndCarryVerifiableReceipts(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network, path := apitest.Start(t, apitest.Options{}), filepath.Join(t.TempDir(), "entries.jsonl")
		watcher := newWatcher(t, network)
		watcher.HasReceipts = true
		defer startWatching(t, watcher, path)()
		for index, validator := range network.Validators {
			network.CommitBlock(network.SignBatch(1,
				client.NewTransfer(otherAccount, mainAccount, int64(index+1), "EUR")))
			if waitForEntries(t, path, index+1); index+1 < len(network.Validators) {
				validator.Stop()
			}
		}
		verifier, err := client.NewVerifier(network.Genesis)
		require.NoError(t, err)
		lines := readEntryLines(t, path)
		require.Len(t, lines, len(network.Validators))
		for index, line := range lines {
			receipt, err := verifier.ImportReceipt(line.Receipt)
			require.NoError(t, err)
			require.Equal(t, line.ID, receipt.Operation.ID)
			require.EqualValues(t, index+1, receipt.Operation.Amount)
		}
	})
}

func TestOpenFileRefusesALaterVersion(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		watcher, path := newWatcher(t, apitest.Start(t, apitest.Options{})), filepath.Join(t.TempDir(), "entries.jsonl")
		checkpoint := watcher.buildCheckpoint(Position{})
		checkpoint.Version++
		data, err := json.Marshal(checkpoint)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, append(data, '\n'), 0o600))
		_, _, err = watcher.OpenFile(path)
		require.ErrorContains(t, err, "it has version 2")
	})
}

func TestOpenFileDoesNotModifyAForeignFile(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		watcher, path := newWatcher(t, apitest.Start(t, apitest.Options{})), filepath.Join(t.TempDir(), "notes.txt")
		for _, text := range []string{"notes", "notes\nmore",
			`{"type":"checkpoint","cursor":"5","firm":"firm-001"}` + "\n{"} {
			require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
			_, _, err := watcher.OpenFile(path)
			require.ErrorContains(t, err, "is not a checkpoint of firm-000")
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, text, string(data))
		}
	})
}

func TestOnlyLinesThatMoveMoneyAreCreditsOrDebits(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		accepted := client.NewHold("firm-000/account-0", "firm-001/account-0", 500, "EUR", time.Hour)
		rejected := client.NewHold("firm-000/account-0", "firm-001/account-0", 70, "EUR", time.Hour)
		accepted.ID, rejected.ID = "first", "second"
		accept, acceptErr := client.NewAccept(accepted)
		reject, rejectErr := client.NewReject(rejected)
		refund, refundErr := client.NewReturn(accepted, 200)
		require.NoError(t, errors.Join(acceptErr, rejectErr, refundErr))
		block := network.CommitBlock(network.SignBatch(0, accepted, rejected),
			network.SignBatch(1, accept, reject, refund))
		var descriptions []string
		for _, entry := range client.ListEntries(block, "firm-001") {
			line := NewLine(&entry, client.Currency{Code: "EUR", Decimals: 2})
			descriptions = append(descriptions,
				strings.Join([]string{line.Type, line.Kind, line.Amount, line.HeldAmount, line.OriginalID}, ","))
		}
		require.Equal(t, []string{
			"hold,hold,0.00,5.00,", "hold,hold,0.00,0.70,", "credit,accept,5.00,5.00,first",
			"release,reject,0.00,0.70,second",
			"debit,return,-2.00,,first",
		}, descriptions)
	})
}

func TestCheckpointCursorOfAnAbandonedBranchIsRefused(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		abandoned := apitest.Start(t, apitest.Options{})
		kept := apitest.Start(t, apitest.Options{Genesis: abandoned.Genesis})
		block := abandoned.CommitBlock(abandoned.SignBatch(1, client.NewTransfer(otherAccount, mainAccount, 3, "EUR")))
		kept.CommitBlock(kept.SignBatch(1, client.NewTransfer(otherAccount, mainAccount, 4, "EUR")))
		end := Position{Cursor: client.Cursor{Height: block.Header.Height}, BlockHash: block.Certificate.BlockHash}
		checkpoint := newWatcher(t, abandoned).buildCheckpoint(end)
		for _, text := range []string{checkpoint.Cursor, checkpoint.Cursor + "@" + checkpoint.BlockHash.String()} {
			position, err := ParsePosition(text)
			require.NoError(t, err)
			require.Equal(t, end, position)
			require.ErrorIs(t, newWatcher(t, kept).Run(t.Context(), position, new(bytes.Buffer)), client.ErrOtherBranch)
		}
	})
}

func TestPrintedCursorOfAnAbandonedBranchIsRefusedWithoutItsHash(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		abandoned := apitest.Start(t, apitest.Options{})
		kept := apitest.Start(t, apitest.Options{Genesis: abandoned.Genesis})
		block := abandoned.CommitBlock(abandoned.SignBatch(1, client.NewTransfer(otherAccount, mainAccount, 3, "EUR")))
		other := kept.CommitBlock(kept.SignBatch(1, client.NewTransfer(otherAccount, mainAccount, 4, "EUR")))
		kept.CommitBlock(kept.SignBatch(1, client.NewTransfer(otherAccount, mainAccount, 5, "EUR")))
		path := filepath.Join(t.TempDir(), "cache", "printed")
		openWatcher := func(network *apitest.Network) *Watcher {
			printed, err := OpenPrintedBlocks(path)
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, printed.Close()) })
			watcher := newWatcher(t, network)
			watcher.Printed = printed
			return watcher
		}
		watchUntilCredit(t, openWatcher(abandoned), Position{})
		require.Contains(t, watchUntilCredit(t, openWatcher(kept), Position{}), `"amount":"0.04"`) // Another consumer.

		height := block.Header.Height
		for _, cursor := range []client.Cursor{{Height: height}, {Height: height, Side: client.SideCredit}} {
			_, err := openWatcher(kept).checkBranch(t.Context(), Position{Cursor: cursor})
			require.ErrorIs(t, err, client.ErrOtherBranch)
			advised := cursor.String() + "@" + other.Certificate.BlockHash.String()
			require.ErrorContains(t, err, advised)
			position, err := ParsePosition(advised)
			require.NoError(t, err)
			require.Contains(t, watchUntilCredit(t, openWatcher(kept), position), `"amount":"0.05"`)
			_, err = openWatcher(abandoned).checkBranch(t.Context(), Position{Cursor: cursor})
			require.NoError(t, err)
		}
	})
}

// Another machine has printed both positions, and neither identifies its branch.
func TestCursorWithoutItsHashIsRefusedAboveAFork(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		abandoned := apitest.Start(t, apitest.Options{})
		kept := apitest.Start(t, apitest.Options{Genesis: abandoned.Genesis})
		block := abandoned.CommitBlock(abandoned.SignBatch(1, client.NewTransfer(otherAccount, mainAccount, 3, "EUR")))
		other := kept.CommitBlock(kept.SignBatch(1, client.NewTransfer(otherAccount, mainAccount, 4, "EUR")))
		require.NotEqual(t, block.Certificate.BlockHash, other.Certificate.BlockHash)
		height := block.Header.Height
		for _, cursor := range []client.Cursor{{Height: height}, {Height: height, Side: client.SideCredit}} {
			position, err := ParsePosition(cursor.String())
			require.NoError(t, err)
			genesis := *kept.Genesis
			genesis.Restarts = []*chain.RestartRecord{{
				Previous: kept.ChainID, CommonHeight: height - 1,
				KeptBlocks: []chain.KeptBlock{{Height: height, Hash: other.Certificate.BlockHash}},
			}}
			watcher := newWatcher(t, kept)
			watcher.Verifier, err = client.NewVerifier(&genesis)
			require.NoError(t, err)
			require.NoError(t, watcher.Verifier.VerifyReceipt(other.BuildReceipt(0)))
			require.ErrorContains(t, watcher.Verifier.VerifyReceipt(block.BuildReceipt(0)), "invalid signature")
			_, err = watcher.checkBranch(t.Context(), position)
			require.ErrorContains(t, err, "block_hash")
		}
	})
}

func TestFileOfAnAbandonedBranchIsRefused(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		abandoned, path := apitest.Start(t, apitest.Options{}), filepath.Join(t.TempDir(), "entries.jsonl")
		kept := apitest.Start(t, apitest.Options{Genesis: abandoned.Genesis})
		payment := client.NewTransfer(otherAccount, mainAccount, 3, "EUR")
		abandoned.CommitBlock(abandoned.SignBatch(1, payment))
		stop := startWatching(t, newWatcher(t, abandoned), path)
		waitForEntries(t, path, 1)
		stop()
		kept.CommitBlock(kept.SignBatch(1, client.NewTransfer(otherAccount, mainAccount, 4, "EUR")))
		kept.CommitBlock(kept.SignBatch(1, payment)) // The payer submits it again.

		current, err := os.ReadFile(path)
		require.NoError(t, err)
		// As release 0.2.0 wrote it.
		withoutHashes := regexp.MustCompile(`"block_hash":"\w+",|@\w+`).ReplaceAll(current, nil)
		for _, content := range [][]byte{current, withoutHashes} {
			require.NoError(t, os.WriteFile(path, content, 0o600))
			watcher := newWatcher(t, kept)
			file, last, err := watcher.OpenFile(path)
			require.NoError(t, err)
			var output bytes.Buffer
			require.ErrorIs(t, watcher.Run(t.Context(), *last, &output), client.ErrOtherBranch)
			require.Empty(t, output.String())
			require.NoError(t, file.Close())
		}

		stop = startWatching(t, newWatcher(t, abandoned), path)
		abandoned.CommitBlock(abandoned.SignBatch(1, client.NewTransfer(otherAccount, mainAccount, 5, "EUR")))
		waitForEntries(t, path, 2)
		stop()
	})
}

func TestEachExpiryHasOneLineWhereverTheFileResumes(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network, path := apitest.Start(t, apitest.Options{}), filepath.Join(t.TempDir(), "entries.jsonl")
		buildHold := func(id, debit, credit string, lifetime time.Duration) client.Operation {
			hold := client.NewHold(debit, credit, 7, "EUR", lifetime)
			hold.ID = id
			return hold
		}
		const lifetime = 2 * time.Second
		accepted := buildHold("accepted", otherAccount, mainAccount, lifetime)
		accept, err := client.NewAccept(accepted)
		require.NoError(t, err)
		network.CommitBlock(
			network.SignBatch(1, accepted, buildHold("incoming", otherAccount, mainAccount, lifetime),
				buildHold("open", otherAccount, mainAccount, time.Hour)),
			network.SignBatch(0, buildHold("outgoing", mainAccount, otherAccount, lifetime+time.Millisecond), accept))
		watcher := newWatcher(t, network)
		stop := startWatching(t, watcher, path)
		waitForEntries(t, path, 5)
		lastExpiry := time.Now().Add(lifetime + time.Millisecond)
		apitest.WaitUntil(t, func() bool { return time.Now().After(lastExpiry) })
		network.CommitBlock(network.SignBatch(1, client.NewTransfer(otherAccount, mainAccount, 1, "EUR")))
		network.CommitContinuously(50 * time.Millisecond)
		waitForEntries(t, path, 8)
		stop()
		expected := readEntryLines(t, path)
		var summaries []string
		for _, line := range expected[5:] {
			summaries = append(summaries,
				strings.Join([]string{line.Type, line.Cursor, line.OriginalID, line.HeldAmount}, " "))
		}
		require.Equal(t, []string{
			"expiry 3-0-expiry incoming 0.07", "expiry 3-1-expiry outgoing -0.07", "credit 3-0-credit  ",
		}, summaries)

		complete, err := os.ReadFile(path)
		require.NoError(t, err)
		for length, character := range complete {
			if character == '\n' {
				require.NoError(t, os.WriteFile(path, complete[:length+1], 0o600))
				stop := startWatching(t, watcher, path)
				waitForEntries(t, path, len(expected))
				stop()
				require.Equal(t, expected, readEntryLines(t, path), length)
			}
		}
	})
}
