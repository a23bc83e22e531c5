package audit

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/testbed/workload"
)

func listKinds(findings *Findings) (kinds []Kind) {
	for _, violation := range findings.List() {
		if !slices.Contains(kinds, violation.Kind) {
			kinds = append(kinds, violation.Kind)
		}
	}
	return kinds
}

// buildHistory returns a correct run that each test case corrupts in one way.
func buildHistory() (*workload.Workload, *History) {
	const large = 1<<53 + 1
	settled, rejected, conflict := chain.OutcomeSettled, chain.OutcomeRejected, chain.OutcomeConflict
	rows := []struct {
		originalRow             int
		debit, credit, currency string
		amount                  int64
		record                  Record
	}{
		{0, "b/x", "a/x", "EUR", 30, Record{2, 1, settled, 0}}, // Funded by row 1, which executes first.
		{1, "a/x", "b/x", "EUR", 100, Record{2, 0, settled, 0}},
		{1, "a/x", "b/x", "EUR", 100, Record{2, 0, settled, 0}},
		{1, "a/x", "b/x", "EUR", 101, Record{2, 0, conflict, 0}},
		{4, "b/x", "a/x", "EUR", 71, Record{3, 0, rejected, chain.ReasonInsufficientFunds}},
		{5, "a/x", "b/y", "EUR", 1, Record{3, 1, rejected, chain.ReasonCurrencyMismatch}},
		{6, "a/x", "b/z", "EUR", 1, Record{3, 2, rejected, chain.ReasonUnknownCreditAccount}},
		{7, "a/x", "b/x", "EUR", 5, Record{4, 0, conflict, 0}}, // Overtaken by row 8.
		{7, "a/x", "b/x", "EUR", 6, Record{4, 0, settled, 0}},
		{9, "a/x", "b/x", "EUR", 7, Record{}},
	}
	w, h := &workload.Workload{}, &History{}
	for index, name := range []string{"a/x", "b/x", "b/y"} {
		account := chain.GenesisAccount{
			Account: name, Currency: []string{"EUR", "EUR", "JPY"}[index], Balance: []int64{large, 0, 9}[index],
		}
		w.Accounts = append(w.Accounts, account)
		account.Balance += []int64{-76, 76, 0}[index]
		h.Balances = append(h.Balances, Balance{account, 5})
	}
	for _, row := range rows {
		h.Records = append(h.Records, row.record)
	}
	w.VisitTransfers = func(visit workload.Visitor) (err error) {
		for index, row := range rows {
			err = visit(&workload.Transfer{
				Row: index, OriginalRow: row.originalRow, ID: fmt.Sprint(row.originalRow),
				Debit: row.debit, Credit: row.credit, Currency: row.currency, Amount: row.amount,
			})
		}
		return err
	}
	return w, h
}

func TestReplayFindsEachKindOfViolation(t *testing.T) {
	for name, test := range map[string]struct {
		corrupt  func(*History)
		expected []Kind
	}{
		"correct history":              {func(*History) {}, nil},
		"balance of an earlier height": {func(h *History) { h.Balances[1].Height, h.Balances[1].Balance = 3, 70 }, nil},
		"settled without funds": {func(h *History) {
			h.Records[4] = Record{3, 0, chain.OutcomeSettled, 0}
		}, []Kind{KindWrongOutcome}},
		"rejected despite funds": {func(h *History) {
			h.Records[0].Outcome = chain.OutcomeRejected
		}, []Kind{KindWrongOutcome}},
		"wrong reason": {func(h *History) {
			h.Records[5].Reason = chain.ReasonInsufficientFunds
		}, []Kind{KindWrongOutcome}},
		"two IDs at one position": {func(h *History) { h.Records[6].Index = 1 }, []Kind{KindForgedReceipt}},
		"retry settled again":     {func(h *History) { h.Records[2].Height = 5 }, []Kind{KindDoubleSettlement}},
		"retry with another outcome": {func(h *History) {
			h.Records[2].Outcome = chain.OutcomeRejected
		}, []Kind{KindChangedReceipt}},
		"other content accepted": {func(h *History) {
			h.Records[3].Outcome = chain.OutcomeSettled
		}, []Kind{KindWrongOutcome}},
		"equal content in conflict": {func(h *History) {
			h.Records[2].Outcome = chain.OutcomeConflict
		}, []Kind{KindWrongOutcome}},
		"conflict without an original": {func(h *History) {
			h.Records[9] = Record{4, 1, chain.OutcomeConflict, 0}
		}, []Kind{KindWrongOutcome}},
		"money moved twice under one receipt": {
			func(h *History) { h.Balances[0].Balance -= 100; h.Balances[1].Balance += 100 }, []Kind{KindWrongBalance},
		},
		"pending row in an unread block": {func(h *History) {
			h.Records[8] = Record{}
			h.FirstUnreadHeight = 4
		}, []Kind{KindIncomplete}},
		"unread blocks above every balance": {func(h *History) { h.FirstUnreadHeight = 6 }, nil},
		"wrong outcome below the unread blocks": {func(h *History) {
			h.Records[0].Outcome = chain.OutcomeRejected
			h.FirstUnreadHeight = 3
		}, []Kind{KindWrongOutcome, KindIncomplete}},
		"money created in an unread block": {func(h *History) {
			h.Balances[0].Balance++
			h.FirstUnreadHeight = 4
		}, []Kind{KindIncomplete, KindNotConserved}},
		"money created":   {func(h *History) { h.Balances[0].Balance++ }, []Kind{KindWrongBalance, KindNotConserved}},
		"account missing": {func(h *History) { h.Balances = h.Balances[1:] }, []Kind{KindIncomplete}},
	} {
		t.Run(name, func(t *testing.T) {
			w, h := buildHistory()
			test.corrupt(h)
			findings := new(Findings)
			require.NoError(t, Replay(w, *h, findings))
			require.Equal(t, test.expected, listKinds(findings), "%v", findings.List())
		})
	}
}

func TestCheckReceiptFindsForgeries(t *testing.T) {
	operation := chain.Operation{
		Kind: chain.KindTransfer, ID: "1", CreatedAtMs: 1, Debit: "a/x", Credit: "b/x", Currency: "EUR", Amount: 5,
	}
	batch, err := chain.SignBatch(chain.Hash{}, "a", chain.GeneratePrivateKey(), 1, []chain.Operation{operation})
	require.NoError(t, err)
	batches := []*chain.Batch{batch}
	results := []chain.Result{{Outcome: chain.OutcomeRejected, Reason: chain.ReasonInsufficientFunds}}
	header := &chain.Header{
		Height: 7, OperationCount: 1, ResultsRoot: chain.BuildResultsTree(batches, results).GetRoot(),
	}
	block := &chain.CommittedBlock{
		Block: &chain.Block{Manifest: &chain.Manifest{Header: header}, Batches: batches}, Results: results,
		Certificate: &chain.Certificate{Ballot: chain.Ballot{BlockHash: header.ComputeHash()}},
	}
	checkReceipt := func(signer string, heightBefore uint64, corrupt func(*chain.Receipt)) []Kind {
		findings, receipt := new(Findings), block.BuildReceipt(0)
		checker := NewChainChecker(findings)
		checker.AddHeader("validator", header)
		corrupt(receipt)
		checker.CheckReceipt(signer, nil, &operation, heightBefore, receipt)
		return listKinds(findings)
	}
	findings, changed := new(Findings), block.BuildReceipt(0)
	changed.Index++
	for _, actual := range []*chain.Receipt{block.BuildReceipt(0), changed, nil} {
		NewChainChecker(findings).CheckLookup(block.BuildReceipt(0), actual)
	}
	require.Len(t, findings.List(), 2, "a status query that changes or lacks the receipt is a violation")

	keepReceipt := func(*chain.Receipt) {}
	require.Empty(t, checkReceipt("a", 6, keepReceipt))
	require.Equal(t, []Kind{KindForgedReceipt}, checkReceipt("b", 6, keepReceipt))
	require.Equal(t, []Kind{KindHeightRegression}, checkReceipt("a", 7, keepReceipt))
	require.Equal(t, []Kind{KindForgedReceipt}, checkReceipt("a", 6, func(r *chain.Receipt) {
		r.Result = chain.Result{Outcome: chain.OutcomeSettled}
	}))
	require.Equal(t, []Kind{KindFork}, checkReceipt("a", 6, func(r *chain.Receipt) {
		forged := *header
		r.Result = chain.Result{Outcome: chain.OutcomeSettled}
		forged.ResultsRoot = chain.BuildResultsTree(batches, []chain.Result{r.Result}).GetRoot()
		r.Commit.Header = &forged
	}))
}

func TestChainCheckerFindsForksAndRegressions(t *testing.T) {
	findings := new(Findings)
	checker := NewChainChecker(findings)
	first := &chain.Header{Height: 1}
	second := &chain.Header{Height: 2, ParentHash: first.ComputeHash()}
	checker.AddHeader("a", second)
	checker.AddStatus("b", 2, second.ComputeHash())
	checker.ResetHeight("b")
	checker.AddStatus("b", 1, first.ComputeHash())
	checker.AddStatus("b", 2, second.ComputeHash())
	require.Empty(t, findings.List())

	checker.AddStatus("b", 1, first.ComputeHash())
	require.Equal(t, []Kind{KindHeightRegression}, listKinds(findings))
	checker.AddStatus("c", 1, chain.Hash{1})
	require.Equal(t, []Kind{KindHeightRegression, KindFork}, listKinds(findings))
}

func TestVoteCheckerFindsConflictsAcrossRestarts(t *testing.T) {
	formatVote := func(round int, step, block string) string {
		return fmt.Sprintf(
			`{"time":"2027-01-01T00:00:00Z","msg":"vote sent","height":4,"round":%d,"step":%q,"block":%q}`+"\n", round,
			step, block,
		)
	}
	findings := new(Findings)
	checker := NewVoteChecker("a", findings)
	log := formatVote(0, "prevote", "aa") + "panic: text\n" + formatVote(0, "precommit", "") + formatVote(0, "prevote",
		"aa") + formatVote(1, "prevote", "bb")
	require.NoError(t, checker.ReadLog(strings.NewReader(log)))
	require.Len(t, checker.Times, 3)
	require.Empty(t, findings.List())

	require.NoError(
		t, checker.ReadLog(
			strings.NewReader(`{"time":"2027-01-01T00:00:00Z","msg":"vote s`+formatVote(0, "precommit", "aa")),
		),
	)
	require.Equal(t, []Kind{KindConflictingVotes}, listKinds(findings))
}

func TestFindingsAreBoundedPerKind(t *testing.T) {
	findings := new(Findings)
	for range maxViolationsPerKind + 5 {
		findings.Add(KindFork, "detail")
	}
	require.Len(t, findings.List(), maxViolationsPerKind+1)
	require.Equal(t, "5 more of this kind", findings.List()[maxViolationsPerKind].Detail)
}
