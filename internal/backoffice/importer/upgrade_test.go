package importer

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
)

// releasedDirectory is frozen. The back office of release 0.2.0 wrote it on a chain of protocol 2, whose IDs are kept
// for ten years. firm-000 imported payment.xml, holds.csv with --hold and group.csv with --atomic, which was rejected.
// firm-001 accepted the first hold, rejected the second and imported return.xml. Each firm's index is named after it,
// and that of firm-000 was built without its encryption key.
const releasedDirectory = "testdata/release-0.2.0"

func readReleasedFile(t testing.TB, name string) string {
	data, err := os.ReadFile(filepath.Join(releasedDirectory, name))
	require.NoError(t, err)
	return string(data)
}

// startReleasedFixture continues the released chain from the time of its last block.
func startReleasedFixture(t *testing.T) *fixture {
	return startReleasedFixtureWith(t, blocklog.Options{})
}

func startReleasedFixtureWith(t *testing.T, storeOptions blocklog.Options) *fixture {
	genesis, err := chain.ParseGenesis([]byte(readReleasedFile(t, "genesis.json")))
	require.NoError(t, err)
	blocks, err := codec.Decode([]byte(readReleasedFile(t, "blocks.bin")), func(r *codec.Reader) []*chain.Block {
		return codec.ReadList(r, 1, chain.ReadBlock)
	})
	require.NoError(t, err)
	age := time.Since(time.UnixMilli(blocks[len(blocks)-1].Header.TimeMs))
	f := startXMLFixtureWith(t, apitest.Options{Genesis: genesis, Blocks: blocks, Age: age, Store: storeOptions})
	require.NoError(t, os.CopyFS(f.machine, os.DirFS(releasedDirectory)))
	f.activateProtocol(chain.ProtocolV5)
	return f
}

func (f *fixture) copyReleasedJournal() {
	index := f.openIndex()
	defer index.Close()
	require.NoError(f.t, index.CopyJournal(f.t.Context(), filepath.Join(f.machine, "journal"), func() {}))
}

func TestReleasedIndexesAndJournalWorkAfterTheUpgradeAndTheActivation(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		for _, hasJournal := range []bool{true, false} {
			f := startReleasedFixture(t)
			if hasJournal {
				f.copyReleasedJournal()
			}
			checkReleasedPayments(f)
		}
	})
}

func checkReleasedPayments(f *fixture) {
	t := f.t
	useFirm := func(firmIndex int) {
		f.useClient(firmIndex, func(config *client.Config) {
			config.MaxBlockAge = math.MaxInt64
			config.BatchLifetime = 0
			addEncryptionKey(config)
		})
	}
	useFirm(0)
	payment := readReleasedFile(t, "payment.xml")
	require.Equal(t, "settled earlier", f.importText(strings.Replace(payment, firstUETR, "", 1)))
	require.Equal(t, "settled earlier", f.importText(payment))
	holds := readReleasedFile(t, "holds.csv")
	require.Equal(t, "settled earlier, rejected hold_released earlier, held earlier", f.importText(holds))
	f.answerHold("row-2", func(hold client.Operation) (client.Operation, error) {
		return chain.BuildAccept("late", f.GetTime().UnixMilli(), hold)
	})
	require.Equal(t, "settled earlier, rejected hold_released earlier, settled earlier", f.importText(holds))
	group := readReleasedFile(t, "group.csv")
	require.Equal(t, 2, strings.Count(f.importText(group), "rejected "))
	rows := strings.SplitAfter(group, "\n")
	slices.Reverse(rows[1:])
	require.Regexp(t, "^(rejected|cancelled)[^,]*, (rejected|cancelled)", f.importText(strings.Join(rows, "")))

	useFirm(1)
	refund := readReleasedFile(t, "return.xml")
	require.Equal(t, "settled earlier", f.importText(refund))
	require.Equal(t, "conflict possible_duplicate", f.importText(strings.Replace(refund, "<RtrId>r</RtrId>", "", 1)))
	for id, amount := range map[string]string{"1": "0.10", "row-0": "0.01"} {
		require.Equal(t, "settled", f.importText(buildReturn(f.Genesis.Time, "<OrgnlTxId>"+id+"</OrgnlTxId>", amount)))
	}
	f.requireCredited(25 + 2 - 5 - 11)
}

func TestReleasedIndexLearnsTheFailedPaymentsThatItLacks(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startReleasedFixture(t)
		f.useClient(0, func(config *client.Config) {
			config.MaxBlockAge = math.MaxInt64
			config.BatchLifetime = 0
			addEncryptionKey(config)
		})
		rows := strings.SplitAfter(readReleasedFile(t, "group.csv"), "\n")
		for _, row := range rows[1:3] {
			require.Regexp(t, "^rejected (group_rejected|insufficient_funds) earlier$", f.importText(rows[0]+row))
		}
	})
}

// startPrunedReleasedFixture has no journal, and has pruned the blocks of the released index a minute before its last
// block. It returns the header and a row of the rejected group.
func startPrunedReleasedFixture(t *testing.T) (f *fixture, header, row string) {
	f = startReleasedFixtureWith(t, blocklog.Options{SegmentBytes: 4096})
	configure := func(config *client.Config) {
		config.MaxBlockAge = math.MaxInt64
		config.BatchLifetime = 0
		addEncryptionKey(config)
	}
	f.useClient(0, configure)
	for range 50 {
		f.CommitBlock()
	}
	indexedHeight := f.CommitBlock().Header.Height
	f.runIndex()
	for _, validator := range f.Validators {
		require.NoError(t, validator.Store.Prune(indexedHeight))
	}
	f.advanceTime(time.Minute)
	f.useClient(0, configure)
	rows := strings.SplitAfter(readReleasedFile(t, "group.csv"), "\n")
	return f, rows[0], rows[1]
}

func TestPaymentThatAPrunedBlockOfAReleasedIndexMayHaveRejectedIsRefused(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f, header, row := startPrunedReleasedFixture(t)
		for range 2 {
			require.Contains(t, f.importText(header+row), "was rejected or cancelled before")
		}
		require.Equal(t, "settled earlier", f.importText(readReleasedFile(t, "payment.xml")))
		f.copyReleasedJournal()
		require.Equal(t, "settled",
			f.importText(csvHeader+buildRow("new", f.GetTime(), debitAccount, creditAccount, "1,EUR")))
		f.options.AcceptsIncompleteHistory = true
		require.Equal(t, "settled", f.importText(header+row))
	})
}

// redateRow returns row as a new export after the pruned blocks would have it.
func (f *fixture) redateRow(row string) string {
	cells := strings.Split(row, ",")
	cells[1] = f.GetTime().Format(time.RFC3339)
	return strings.Join(cells, ",")
}

func TestJournalRefusesAPrunedRejectionOfAReleasedIndexWithALaterDate(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f, header, row := startPrunedReleasedFixture(t)
		f.copyReleasedJournal()
		require.Contains(t, f.importText(header+f.redateRow(row)), IncompleteHistoryFlag)
	})
}

func TestPrunedRejectionOfAReleasedIndexIsPaidWithALaterDateOnlyByConsent(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f, header, row := startPrunedReleasedFixture(t)
		problem := f.importText(header + f.redateRow(row))
		_, timeText, _ := strings.Cut(problem, "--"+AcceptedUntilFlag+" ")
		acceptedUntil, err := time.Parse(time.RFC3339, timeText)
		require.NoError(t, err, problem)
		f.options.AcceptedUntilMs = acceptedUntil.UnixMilli()
		require.Equal(t, "settled", f.importText(header+f.redateRow(row)))
	})
}
