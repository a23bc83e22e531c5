package importer

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/money"
)

const (
	csvHeader     = "id,created_at,debit_account,credit_account,amount,currency\n"
	debitAccount  = "firm-000/account-0"
	creditAccount = "firm-001/account-0"
)

type fixture struct {
	*apitest.Network
	t       testing.TB
	config  Config
	options Options
	// machine is the directory of the index.
	machine   string
	startedAt time.Time
	// isPruned means that the validators have removed blocks. Until then no error may name pruning.
	isPruned bool
}

func startFixture(t testing.TB) *fixture { return newFixture(t, apitest.Start(t, apitest.Options{})) }

func newFixture(t testing.TB, network *apitest.Network) *fixture {
	f := &fixture{Network: network, t: t, machine: t.TempDir(), config: Config{Genesis: network.Genesis}}
	f.startedAt = time.Now()
	f.options.Currencies = money.Currencies{"EUR": {Code: "EUR", Decimals: 2}, "JPY": {Code: "JPY"}}
	f.useClient(0, nil)
	return f
}

func buildRow(id string, createdAt time.Time, debit, credit, amount string) string {
	return fmt.Sprintf("%s,%s,%s,%s,%s\n", id, createdAt.Format(time.RFC3339), debit, credit, amount)
}

// buildFile returns rowCount payments of one cent.
func buildFile(rowCount int) string {
	var text strings.Builder
	for index := range rowCount {
		text.WriteString(buildRow(fmt.Sprint("row-", index), time.Now(), debitAccount, creditAccount, "0.01,EUR"))
	}
	return csvHeader + text.String()
}

// newImporter returns an importer with the present client and machine.
func (f *fixture) newImporter() *Importer {
	config := f.config
	machine := *f
	config.OpenIndex = func(context.Context) (*history.Index, error) { return machine.openIndex(), nil }
	return New(config)
}

func (f *fixture) validate(text string) *File {
	file, err := f.newImporter().Validate(f.t.Context(), strings.NewReader(text), f.options)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, file.Close()) })
	return file
}

func (f *fixture) openIndex() *history.Index {
	index, err := history.Open(f.t.Context(), filepath.Join(f.machine, f.config.Signer), f.ChainID, f.config.Signer,
		func() {})
	require.NoError(f.t, err)
	return index
}

func (f *fixture) submit(ctx context.Context, file *File) (summary Summary, results []Result) {
	summary, err := file.Submit(ctx, func(result *Result) error {
		results = append(results, *result)
		return nil
	})
	require.NoError(f.t, err)
	return summary, results
}

func (f *fixture) requireCredited(expected int) {
	account, _, err := f.config.Client.GetAccount(f.t.Context(), creditAccount)
	require.NoError(f.t, err)
	require.EqualValues(f.t, expected, account.Balance-ledgertest.OpeningBalance)
}

func TestOneProblemPreventsEverySubmission(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f, now := startFixture(t), time.Now()
		file := f.validate(buildFile(1) +
			buildRow("row-0", now, debitAccount, creditAccount, "1,EUR") +
			buildRow("b", now, creditAccount, debitAccount, "1,EUR") +
			buildRow("c", now, debitAccount, debitAccount, "1,EUR") +
			buildRow("d", now, debitAccount, "firm-001/Account-0", "1,EUR") +
			buildRow("e", now, debitAccount, "zeta/a", "1,EUR") +
			buildRow("f", now.Add(time.Hour), debitAccount, creditAccount, "1,EUR") +
			buildRow("g", now, debitAccount, creditAccount, "1,JPY"))
		expected := []string{
			`line 3: id "row-0" is already used on line 2`,
			`line 4: id "b" debits firm-001/account-0, which is not an account of the signer`,
			`line 5: id "c" debits and credits the same account`, "line 6: account firm-001/Account-0 does not exist",
			"line 7: account zeta/a does not exist",
			"which is in the future", "line 9: account firm-000/account-0 holds EUR",
			"line 9: account firm-001/account-0 holds EUR",
		}
		require.Len(t, file.Problems, len(expected))
		for index, text := range expected {
			require.ErrorContains(t, &file.Problems[index], text)
		}
		_, err := file.Submit(t.Context(), nil)
		require.ErrorContains(t, err, "nothing was submitted")
		require.Zero(t, f.GetPendingCount())
		require.Equal(t, "the file holds no payments", f.validate(csvHeader).Problems[0].Message)
	})
}

func TestSecondImportReturnsTheFirstResults(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		f.CommitContinuously(5 * time.Millisecond)
		text := buildFile(3000) + buildRow("large", time.Now(), debitAccount, creditAccount, "92233720368547758.07,EUR")
		file := f.validate(text)
		require.Equal(t, "92233720368547788.07", file.Totals["EUR"].FormatSum(f.options.Currencies["EUR"]))
		summary, first := f.submit(t.Context(), file)
		require.Equal(t, Summary{Outcomes: map[string]int{"settled": 3000, "rejected": 1}}, summary)
		require.Equal(t, chain.ReasonInsufficientFunds.String(), first[3000].Reason)

		summary, second := f.submit(t.Context(), f.validate(strings.Replace(text, "0.01", "0.02", 1)))
		require.Equal(t,
			Summary{Outcomes: map[string]int{"conflict": 1, "settled": 2999, "rejected": 1}, RepeatCount: 2999},
			summary)
		for index, result := range second {
			require.Equal(t, index+2, result.Line)
			require.Equal(t, first[index].Position, result.Position)
		}
		f.requireCredited(3000)
	})
}

func TestPaymentToARemovedFirmIsReportedAsRejectedAndMovesNothing(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		file := f.validate(buildFile(1))
		removal, err := ledgertest.BuildGovernance(f.ChainID, "remove", time.Now().UnixMilli(), 4, nil,
			governance.Action{Kind: governance.RemoveFirm, Name: "firm-001"})
		require.NoError(t, err)
		require.Equal(t, client.OutcomeSettled, f.CommitBlock(f.SignBatch(0, removal)).Results[0].Outcome)
		f.CommitContinuously(5 * time.Millisecond)
		summary, results := f.submit(t.Context(), file)
		require.Equal(t, map[string]int{"rejected": 1}, summary.Outcomes)
		require.Equal(t, chain.ReasonUnknownCreditAccount.String(), results[0].Reason)
		f.requireCredited(0)
	})
}

func TestImportAMonthLaterPaysNothing(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f, text := startFixture(t), buildFile(10)
		f.CommitContinuously(5 * time.Millisecond)
		summary, _ := f.submit(t.Context(), f.validate(text))
		require.Equal(t, 10, summary.Outcomes["settled"])

		old := csvHeader + buildRow("old", time.Now().AddDate(0, -1, 0), debitAccount, creditAccount, "1,EUR")
		require.ErrorContains(t, &f.validate(old).Problems[0], "an earlier import may have paid it")
		f.options.SkipsAccounts = true
		_, results := f.submit(t.Context(), f.validate(old))
		f.options.SkipsAccounts = false
		require.False(t, results[0].IsFinal())
		require.Equal(t, OutcomeRefused, results[0].Outcome)
		require.Equal(t, chain.ReasonCreatedTooLongAgo.String(), results[0].Reason)

		f.ClockOffsetMs.Store(31 * 24 * time.Hour.Milliseconds())
		f.CommitBlock()
		f.useClient(0, nil)
		require.Equal(t, strings.Repeat(", settled earlier", 10)[2:], f.importText(text))
		f.requireCredited(10)
	})
}

func TestInterruptedImportIsCompletedByTheNext(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		const rowCount = windowSize + 5000
		f := startFixture(t)
		file := f.validate(buildFile(rowCount))
		ctx, interrupt := context.WithCancel(t.Context())
		go func() {
			defer interrupt()
			for f.GetPendingCount() == 0 {
				time.Sleep(time.Millisecond)
			}
		}()
		summary, results := f.submit(ctx, file)
		require.Len(t, results, rowCount)
		require.ErrorIs(t, summary.StopCause, context.Canceled)
		require.NotZero(t, summary.Outcomes[OutcomePending])
		require.NotZero(t, summary.Outcomes[OutcomeNotSubmitted])

		f.CommitBlock()
		f.CommitContinuously(5 * time.Millisecond)
		summary, _ = f.submit(t.Context(), file)
		require.Equal(t, map[string]int{"settled": rowCount}, summary.Outcomes)
		require.NotZero(t, summary.RepeatCount)
		f.requireCredited(rowCount)
	})
}

func TestTimeoutAndOutputErrorEndTheImport(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		f.useClient(0, func(config *client.Config) { config.Timeout = 2 * time.Second })
		diskFull := errors.New("disk full")
		summary, err := f.validate(buildFile(1)).Submit(t.Context(), func(*Result) error { return diskFull })
		require.ErrorIs(t, err, diskFull)
		require.Equal(t, map[string]int{OutcomePending: 1}, summary.Outcomes)
		require.ErrorAs(t, summary.StopCause, new(*client.PendingError))
	})
}

func TestPaymentWaitsForTheEarlierRowThatFundsIt(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		const emptyAccount = "firm-000/empty"
		f, now, opening := startFixture(t), time.Now(), client.NewOperation(client.KindOpenAccount)
		opening.Credit, opening.Currency = emptyAccount, "EUR"
		f.CommitBlock(f.SignBatch(0, opening))
		f.CommitContinuously(100 * time.Millisecond)
		_, results := f.submit(t.Context(), f.validate(csvHeader+
			buildRow("funding", now, debitAccount, emptyAccount, "5,EUR")+
			buildRow("funded", now, emptyAccount, creditAccount, "5,EUR")))
		require.Less(t, results[0].Position.Height, results[1].Position.Height)
		f.requireCredited(500)
	})
}
