package history

import (
	"bytes"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

const (
	ownFirm      = "firm-000"
	mainAccount  = ownFirm + "/account-0"
	extraAccount = ownFirm + "/account-00" // Its name extends mainAccount's.
	otherAccount = "firm-001/account-0"
)

var euro = client.Currency{Code: "EUR", Decimals: 2}

type fixture struct {
	*apitest.Network
	t        *testing.T
	reader   *client.Client
	verifier *client.Verifier
	path     string
}

func startFixture(t *testing.T) *fixture { return startFixtureWith(t, apitest.Options{}) }

func startFixtureWith(t *testing.T, options apitest.Options) *fixture {
	network := apitest.Start(t, options)
	config := network.GetClientConfig(0)
	return &fixture{network, t, apitest.NewClient(t, config), config.Verifier, filepath.Join(t.TempDir(), "index")}
}

func (f *fixture) openIndex() *Index {
	index, err := Open(f.t.Context(), f.path, f.ChainID, ownFirm, func() {})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, index.Close()) })
	return index
}

func (f *fixture) catchUp(index *Index) {
	latest, err := f.reader.GetCommit(f.t.Context(), 0)
	require.NoError(f.t, err)
	source := Source{Client: f.reader, Verifier: f.verifier, Genesis: f.Genesis}
	require.NoError(f.t, index.CatchUp(f.t.Context(), source, latest.Header.Height))
}

// commit returns the time of a new block with operations of the firm with firmIndex.
func (f *fixture) commit(firmIndex int, operations ...client.Operation) int64 {
	return f.CommitBlock(f.SignBatch(firmIndex, operations...)).Header.TimeMs
}

func newAccountOperation(kind client.Kind, account, currency string) client.Operation {
	operation := client.NewOperation(kind)
	if kind == client.KindOpenAccount {
		operation.Credit, operation.Currency = account, currency
	} else {
		operation.Debit = account
	}
	return operation
}

func (f *fixture) describeStatement(index *Index, account string, period Period) string {
	statement, err := index.BuildStatement(f.t.Context(), account, period)
	require.NoError(f.t, err)
	description := fmt.Sprint(statement.Currency, " ", statement.OpeningBalance)
	require.NoError(f.t, statement.ReadEntries(func(entry *Entry) error {
		description += fmt.Sprintf(" %+d", entry.Amount)
		return nil
	}))
	return fmt.Sprint(description, " = ", statement.ClosingBalance)
}

func TestStatementsAndPositionsOfPeriods(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		payment := client.NewTransfer(mainAccount, otherAccount, 100, "EUR")
		firstMs := f.commit(0, payment, newAccountOperation(client.KindOpenAccount, extraAccount, "EUR"),
			client.NewTransfer(mainAccount, extraAccount, 5, "EUR"))
		index := f.openIndex()
		f.catchUp(index)
		require.NoError(t, index.Close())
		// A repeat and a rejection.
		secondMs := f.commit(0, payment, client.NewTransfer(mainAccount, otherAccount, 1<<40, "EUR"))
		thirdMs := f.commit(1, client.NewTransfer(otherAccount, mainAccount, 30, "EUR"),
			client.NewTransfer(otherAccount, "firm-002/account-0", 7, "EUR"))
		index = f.openIndex()
		f.catchUp(index)

		for period, expected := range map[Period]string{
			{}:                           "EUR 1000000 -100 -5 +30 = 999925",
			{1, firstMs}:                 "EUR 1000000 = 1000000",
			{firstMs, thirdMs}:           "EUR 1000000 -100 -5 = 999895",
			{secondMs, thirdMs}:          "EUR 999895 = 999895",
			{firstMs + 1, thirdMs + 1}:   "EUR 999895 +30 = 999925",
			{thirdMs + 1, thirdMs + 1e6}: "EUR 999925 = 999925",
		} {
			require.Equal(t, expected, f.describeStatement(index, mainAccount, period), period)
		}
		require.Equal(t, "EUR 0 +5 = 5", f.describeStatement(index, extraAccount, Period{}))
		account, _, err := f.reader.GetAccount(t.Context(), mainAccount)
		require.NoError(t, err)
		require.EqualValues(t, 999925, account.Balance)

		for period, expected := range map[Period]string{{}: "-0.70", {FromMs: secondMs}: "0.30"} {
			positions, err := index.ListPositions(period)
			require.NoError(t, err)
			require.Len(t, positions, 1)
			require.Equal(t, []string{"firm-001", "0.30", expected},
				[]string{positions[0].Firm, positions[0].Received.FormatSum(euro), positions[0].Net.FormatSum(euro)})
		}
		_, err = index.BuildStatement(t.Context(), otherAccount, Period{})
		require.ErrorContains(t, err, "firm-000 has no account")
		_, err = index.BuildStatement(t.Context(), mainAccount, Period{FromMs: thirdMs + 2})
		require.ErrorContains(t, err, "after the last indexed block")
	})
}

func TestPagesHaveNoGapOrRepeat(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		f.commit(0, newAccountOperation(client.KindOpenAccount, extraAccount, "EUR"))
		for amount := int64(1); amount < 10; amount += 3 {
			f.commit(0, client.NewTransfer(mainAccount, extraAccount, amount, "EUR"), client.NewTransfer(mainAccount,
				extraAccount, amount+1, "EUR"), client.NewTransfer(extraAccount, mainAccount, amount+2, "EUR"))
		}
		index := f.openIndex()
		f.catchUp(index)
		for account, expected := range map[string][]int64{mainAccount: {9, -8, -7, 6, -5, -4, 3, -2, -1},
			extraAccount: {-9, 8, 7, -6, 5, 4, -3, 2, 1, 0}} {
			var amounts []int64
			var before *client.Cursor
			for hasMore := true; hasMore; {
				var page []*Entry
				var err error
				page, hasMore, err = index.ListEntries(account, before, 2)
				require.NoError(t, err)
				for _, entry := range page {
					amounts, before = append(amounts, entry.Amount), &entry.Cursor
				}
			}
			require.Equal(t, expected, amounts)
		}
	})
}

func TestClosedAccountKeepsItsStatement(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		f.commit(0, newAccountOperation(client.KindOpenAccount, extraAccount, "EUR"),
			client.NewTransfer(mainAccount, extraAccount, 5, "EUR"),
			client.NewTransfer(extraAccount, mainAccount, 5, "EUR"),
			newAccountOperation(client.KindCloseAccount, extraAccount, ""))
		index := f.openIndex()
		f.catchUp(index)
		require.Equal(t, "EUR 0 +5 -5 = 0", f.describeStatement(index, extraAccount, Period{}))
	})
}

func TestStartAtSnapshotTakesVerifiedOpeningBalances(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f, closedAccount := startFixture(t), ownFirm+"/closed"
		openedMs := f.commit(0, newAccountOperation(client.KindOpenAccount, closedAccount, "EUR"),
			newAccountOperation(client.KindCloseAccount, closedAccount, ""),
			newAccountOperation(client.KindOpenAccount, extraAccount, "EUR"),
			client.NewTransfer(mainAccount, extraAccount, 3, "EUR"))
		snapshot, index := f.Validators[0].ExportSnapshot(), f.openIndex()
		altered := bytes.Clone(snapshot)
		altered[len(altered)-1]++ // The last balance.
		require.ErrorIs(t, index.StartAtSnapshot(bytes.NewReader(altered), f.Genesis), ledger.ErrInvalidPart)
		require.NoError(t, index.StartAtSnapshot(bytes.NewReader(snapshot), f.Genesis))
		require.EqualValues(t, 2, index.GetState().AccountCount)
		f.commit(0, client.NewTransfer(mainAccount, extraAccount, 1, "EUR"))
		f.catchUp(index)
		require.Equal(t, "EUR 3 +1 = 4", f.describeStatement(index, extraAccount, Period{}))
		require.Equal(t, fmt.Sprintf("EUR %d -1 = %d", ledgertest.OpeningBalance-3, ledgertest.OpeningBalance-4),
			f.describeStatement(index, mainAccount, Period{}))
		_, err := index.BuildStatement(t.Context(), mainAccount, Period{FromMs: openedMs})
		require.ErrorContains(t, err, "and the index only at")
		require.ErrorContains(t, index.StartAtSnapshot(bytes.NewReader(snapshot), f.Genesis), "needs a new file")
	})
}

func TestSnapshotOfAnotherHistoryOfTheSameKeysIsNotContinued(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		forged := apitest.Start(t, apitest.Options{Genesis: f.Genesis})
		forged.CommitBlock(forged.SignBatch(0, apitest.NewTransfer(0, 5)))
		index := f.openIndex()
		require.NoError(t, index.StartAtSnapshot(bytes.NewReader(forged.Validators[0].ExportSnapshot()), f.Genesis))
		f.CommitBlock()
		source := Source{Client: f.reader, Verifier: f.verifier, Genesis: f.Genesis}
		require.ErrorContains(t, index.CatchUp(t.Context(), source, f.CommitBlock().Header.Height), "does not continue")
	})
}

func TestOpenWaitsForTheFileAndChecksItsOwner(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		index := f.openIndex()
		f.catchUp(index)
		_, err := Open(t.Context(), f.path, f.ChainID, "firm-001", func() { require.NoError(t, index.Close()) })
		require.ErrorContains(t, err, "belongs to firm-000")
		_, err = Open(t.Context(), f.path, chain.Hash{1}, ownFirm, func() {})
		require.ErrorContains(t, err, "on chain "+f.ChainID.String())
	})
}

func TestParsePeriodIncludesTheLastDate(t *testing.T) {
	period, err := ParsePeriod("2027-01-06T12:00:00+01:00", "2027-01-06", "UTC")
	require.NoError(t, err)
	require.Equal(t, Period{time.Date(2027, 1, 6, 11, 0, 0, 0, time.UTC).UnixMilli(),
		time.Date(2027, 1, 7, 0, 0, 0, 0, time.UTC).UnixMilli()}, period)
	_, err = ParsePeriod("01/02/2027", "", "UTC")
	require.ErrorContains(t, err, `--from "01/02/2027" must be a date`)
}

func TestParsePeriodStartsEachDayAtItsFirstInstant(t *testing.T) {
	for _, day := range []struct{ zone, date, expectedStart, expectedEnd string }{
		{"Europe/Berlin", "2024-03-31", "2024-03-30T23:00:00Z", "2024-03-31T22:00:00Z"},
		// Daylight saving time skips midnight.
		{"America/Santiago", "2024-09-07", "2024-09-07T04:00:00Z", "2024-09-08T04:00:00Z"},
		{"America/Santiago", "2024-09-08", "2024-09-08T04:00:00Z", "2024-09-09T03:00:00Z"},
		{"Africa/Cairo", "2024-04-26", "2024-04-25T22:00:00Z", "2024-04-26T21:00:00Z"},
		// The hour before or after midnight occurs twice.
		{"America/Santiago", "2024-04-06", "2024-04-06T03:00:00Z", "2024-04-07T04:00:00Z"},
		{"America/Havana", "2024-11-03", "2024-11-03T04:00:00Z", "2024-11-04T05:00:00Z"},
		{"Asia/Amman", "2021-10-29", "2021-10-28T21:00:00Z", "2021-10-29T22:00:00Z"},
	} {
		period, err := ParsePeriod(day.date, day.date, day.zone)
		require.NoError(t, err)
		expected, err := ParsePeriod(day.expectedStart, day.expectedEnd, "UTC")
		require.NoError(t, err)
		assert.Equal(t, expected, period, day)
	}
}

func FuzzDecodeEntry(f *testing.F) {
	key := buildEntryKey(mainAccount, client.Cursor{Height: 1, Side: client.SideDebit})
	details := &chain.Details{Memo: "b", Elements: []chain.Element{{Name: "MsgId", Text: "c"}}}
	seed, err := encodeEntry(&Entry{
		Entry: client.Entry{ID: "a", Memo: "b", Details: details, HeldAmount: 1, GroupID: "d"},
	})
	require.NoError(f, err)
	f.Add(key, seed)
	f.Fuzz(func(t *testing.T, key, value []byte) {
		if entry, _ := decodeEntry(mainAccount, key, value, true); entry != nil {
			encoded, err := encodeEntry(entry)
			require.NoError(t, err)
			decoded, err := decodeEntry(mainAccount, key, encoded, true)
			require.NoError(t, err)
			require.Equal(t, entry, decoded)
		}
	})
}

// useOtherFirmsKeys makes the index read blocks with a client that cannot decrypt the firm's details.
func (f *fixture) useOtherFirmsKeys() {
	config := f.GetClientConfig(2)
	f.reader = apitest.NewClient(f.t, config)
	f.verifier = config.Verifier
}
