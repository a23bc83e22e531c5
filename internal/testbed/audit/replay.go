package audit

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"math"
	"math/big"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/testbed/workload"
)

// Record is what a receipt said about one row. The zero Record means that the row has no outcome.
type Record struct {
	// Height and Index are the position of the operation that consumed the ID.
	Height, Index uint32
	Outcome       chain.Outcome
	Reason        chain.Reason
}

// NewRecord returns the record of result at the position that consumed its ID.
func NewRecord(result chain.Result, position chain.Position) Record {
	return Record{
		Height: uint32(position.Height), Index: uint32(position.Index), Outcome: result.Outcome, Reason: result.Reason,
	}
}

func (r Record) String() string {
	return fmt.Sprintf("%s %q at height %d index %d", r.Outcome, r.Reason, r.Height, r.Index)
}

func (r Record) getPosition() uint64 { return uint64(r.Height)<<32 | uint64(r.Index) }

// Balance is an account as the API returned it, with the height of the response.
type Balance struct {
	chain.GenesisAccount
	Height uint64
}

// execution is the one copy of an ID that the ledger executed.
type execution struct {
	modelTransfer
	record      Record
	row         uint32
	contentHash uint64
}

// History is what a run observed of the chain.
type History struct {
	// Records has one element per row.
	Records  []Record
	Balances []Balance
	// FirstUnreadHeight, if not 0, is the lowest height at which a row without a record may have executed. The model
	// does not know the balances from that height on.
	FirstUnreadHeight uint64
}

func (h History) isModelled(height uint64) bool {
	return h.FirstUnreadHeight == 0 || height < h.FirstUnreadHeight
}

// Replay executes the rows that have a record on the model, in the order of their positions, and
// checks each outcome, each retry and each balance.
func Replay(w *workload.Workload, history History, findings *Findings) error {
	m := newModel(w.Accounts)
	executions, err := collectExecutions(m, w, history, findings)
	if err != nil {
		return err
	}
	slices.SortFunc(executions, func(a, b execution) int {
		return cmp.Compare(a.record.getPosition(), b.record.getPosition())
	})
	balances := slices.SortedStableFunc(slices.Values(history.Balances), func(a, b Balance) int {
		return cmp.Compare(a.Height, b.Height)
	})
	unchecked := balances
	var skippedOutcomeCount, skippedBalanceCount int
	checkBalancesBelow := func(height uint64) {
		for ; len(unchecked) > 0 && unchecked[0].Height < height; unchecked = unchecked[1:] {
			if history.isModelled(unchecked[0].Height) {
				checkBalance(m, unchecked[0], findings)
			} else {
				skippedBalanceCount++
			}
		}
	}
	for index, e := range executions {
		checkBalancesBelow(uint64(e.record.Height))
		if index > 0 && executions[index-1].record.getPosition() == e.record.getPosition() {
			findings.Add(KindForgedReceipt, "rows %d and %d have different IDs and one position: %s",
				executions[index-1].row, e.row, e.record)
		}
		if history.isModelled(uint64(e.record.Height)) {
			checkOutcome(m, e, findings)
		} else {
			skippedOutcomeCount++
		}
	}
	// Balances that were read at heights between executions form no single state, so they have no
	// meaningful sum. Each is still compared with the model at its own height.
	isSingleState := len(unchecked) == len(balances)
	checkBalancesBelow(math.MaxUint64)
	if skippedOutcomeCount+skippedBalanceCount > 0 {
		findings.Add(KindIncomplete, "%d outcomes and %d balances were not compared with the model: "+
			"pending rows may have executed in the blocks from height %d, which were not read",
			skippedOutcomeCount, skippedBalanceCount, history.FirstUnreadHeight)
	}
	if checkCoverage(m, balances, findings) && isSingleState {
		checkConservation(w.Accounts, balances, findings)
	}
	return nil
}

// collectExecutions returns one execution per ID, and checks the other rows of that ID against it.
func collectExecutions(m *model, w *workload.Workload, history History, findings *Findings) ([]execution, error) {
	type repeat struct {
		execution
		originalRow int
	}
	var repeats []repeat
	byOriginalRow, seed := make([]execution, len(history.Records)), maphash.MakeSeed()
	err := w.VisitTransfers(func(transfer *workload.Transfer) error {
		record := history.Records[transfer.Row]
		if record.Outcome == 0 {
			return nil
		}
		e := execution{
			m.reduceTransfer(transfer), record, uint32(transfer.Row),
			maphash.Comparable(seed, transfer.BuildOperation(0)),
		}
		// A retry can overtake its original, so the executed copy is not always the first row.
		if record.Outcome != chain.OutcomeConflict && byOriginalRow[transfer.OriginalRow].record.Outcome == 0 {
			byOriginalRow[transfer.OriginalRow] = e
		} else {
			repeats = append(repeats, repeat{e, transfer.OriginalRow})
		}
		return nil
	})
	for _, r := range repeats {
		executed := byOriginalRow[r.originalRow]
		if executed.record.Outcome == 0 && !history.isModelled(uint64(r.record.Height)) {
			findings.Add(KindIncomplete, "row %d is a conflict with height %d, which was not read", r.row, r.record.Height)
		} else {
			checkRepeat(executed, r.execution, findings)
		}
	}
	return slices.DeleteFunc(byOriginalRow, func(e execution) bool { return e.record.Outcome == 0 }), err
}

func checkRepeat(executed, repeat execution, findings *Findings) {
	isConflict := repeat.record.Outcome == chain.OutcomeConflict
	isSameContent := repeat.contentHash == executed.contentHash
	var kind Kind
	switch {
	case executed.record.Outcome == 0:
		findings.Add(KindWrongOutcome, "row %d is a conflict, but no row with its ID executed", repeat.row)
		return
	case !isConflict && repeat.record.getPosition() != executed.record.getPosition():
		kind = KindDoubleSettlement
	case isConflict == isSameContent:
		kind = KindWrongOutcome
	case repeat.record.getPosition() != executed.record.getPosition() ||
		!isConflict && repeat.record != executed.record:
		kind = KindChangedReceipt
	default:
		return
	}
	findings.Add(kind, "rows %d and %d have one ID (equal content: %t), with outcomes %s and %s",
		executed.row, repeat.row, isSameContent, executed.record, repeat.record)
}

func checkOutcome(m *model, e execution, findings *Findings) {
	reasons := m.listRejectionReasons(e.modelTransfer)
	if len(reasons) == 0 {
		if e.record.Outcome != chain.OutcomeSettled || e.record.Reason != chain.ReasonNone {
			findings.Add(KindWrongOutcome, "row %d is %s; the model settles it", e.row, e.record)
		}
		m.settleTransfer(e.modelTransfer)
	} else if e.record.Outcome != chain.OutcomeRejected || !slices.Contains(reasons, e.record.Reason) {
		findings.Add(KindWrongOutcome, "row %d is %s; the model rejects it with one of %v", e.row, e.record, reasons)
	}
}

func checkBalance(m *model, balance Balance, findings *Findings) {
	index := m.findAccount(balance.Account)
	if index == absentAccount {
		findings.Add(KindWrongBalance, "the API lists account %s, which the workload does not open", balance.Account)
	} else if expected := m.accounts[index]; balance.GenesisAccount != expected {
		findings.Add(KindWrongBalance, "account %s holds %d %s at height %d; the model has %d %s",
			balance.Account, balance.Balance, balance.Currency, balance.Height, expected.Balance, expected.Currency)
	}
}

// checkCoverage reports whether every account has a balance.
func checkCoverage(m *model, balances []Balance, findings *Findings) bool {
	isListed := make([]bool, len(m.accounts))
	for _, balance := range balances {
		if index := m.findAccount(balance.Account); index != absentAccount {
			isListed[index] = true
		}
	}
	index := slices.Index(isListed, false)
	if index >= 0 {
		findings.Add(KindIncomplete, "the API returned %d of %d accounts; the first missing one is %s",
			len(balances), len(m.accounts), m.accounts[index].Account)
	}
	return index < 0
}

func checkConservation(opening []chain.GenesisAccount, balances []Balance, findings *Findings) {
	var currencies []string
	changes, amount := make(map[string]*big.Int), new(big.Int)
	addAmount := func(currency string, value int64) {
		if changes[currency] == nil {
			changes[currency], currencies = new(big.Int), append(currencies, currency)
		}
		changes[currency].Add(changes[currency], amount.SetInt64(value))
	}
	for _, account := range opening {
		addAmount(account.Currency, -account.Balance)
	}
	for _, balance := range balances {
		addAmount(balance.Currency, balance.Balance)
	}
	for _, currency := range currencies {
		if changes[currency].Sign() != 0 {
			findings.Add(KindNotConserved, "the supply of %s changed by %s minor units", currency, changes[currency])
		}
	}
}
