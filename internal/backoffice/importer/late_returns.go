package importer

import (
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
	"github.com/wickerline/wickerline/internal/backoffice/original"
	"github.com/wickerline/wickerline/money"
)

// A late return pays back a payment that the ledger has forgotten. It is a transfer, so the firm's index bounds the sum.
// Attempt n at a late return of one original has that original's sequence key n, and is sent only by an import that has
// the outcomes of all earlier attempts. The ledger executes one operation per key, so two machines never both spend the
// same remainder. See journal/decisions/clients/late-returns.md.

// maxLateReturnAttempts bounds the sequence keys of one original, failed attempts included.
const maxLateReturnAttempts = 100

const originalPositionElement = "OrgnlClrSysRef"

// formatSequenceKey takes the cursor of the original's credit entry. The key is not blinded, so that a machine without the
// firm's earlier blinding keys still finds every attempt.
func formatSequenceKey(cursor client.Cursor, attempt int) string {
	return fmt.Sprintf("late-%d-%d-%d-%d", cursor.Height, cursor.Index, cursor.Leg, attempt)
}

// addOriginalPosition returns the details of a late return, which name the position of its original.
func addOriginalPosition(details *chain.Details, position client.Position) *chain.Details {
	elements := slices.DeleteFunc(slices.Clone(getElements(details)), func(element chain.Element) bool {
		return element.Name == originalPositionElement
	})
	return &chain.Details{Elements: append(elements, chain.Element{
		Name: originalPositionElement, Text: fmt.Sprintf("%d-%d", position.Height, position.Index),
	})}
}

// planLateReturn sets the sequenceKey of i, or else its lateReturnProblem. It precedes the search for the uses of i,
// which therefore finds i if it is among the attempts counted here.
func (v *fileValidator) planLateReturn(r resolver, i *instruction, match *original.Match, latestHeight uint64) error {
	state := r.index.GetState()
	switch {
	case i.References.TransactionID == "":
		i.lateReturnProblem = "and so needs an RtrId"
	case state.Height < latestHeight || !state.StartsAtGenesis && match.Entry.TimeMs < state.StartMs:
		i.lateReturnProblem = "and the index lacks blocks that may have returns of it; use the firm's complete index"
	case i.WrittenAtMs < state.Protocol5StartMs:
		i.lateReturnProblem = "and an earlier release may have advised to pay it back as a new payment; if that was not " +
			"done, give the file a new CreDtTm"
	case match.GetReturnPeriodStartMs() >= v.cutoffMs:
		i.lateReturnProblem = "but was not yet in the last block that the import has read; try again shortly"
	default:
		return v.selectSequenceKey(r, i, match.Entry)
	}
	return nil
}

func (v *fileValidator) selectSequenceKey(r resolver, i *instruction, entry *client.Entry) error {
	returnedAmount, err := r.index.SumReturns(entry)
	if err != nil {
		return err
	}
	remainder := max(i.original.Amount-returnedAmount, 0)
	for attempt := range maxLateReturnAttempts {
		key := formatSequenceKey(entry.Cursor, attempt)
		uses, err := r.findUses(r.scheme.DeriveLookupKey(key), endOfHistory)
		if err != nil {
			return err
		}
		if len(uses) == 0 && i.Operation.Amount <= remainder {
			i.sequenceKey = key
			return nil
		} else if len(uses) == 0 {
			i.lateReturnProblem = fmt.Sprintf("and its earlier returns leave only %s %s",
				money.FormatAmount(remainder, v.options.Currencies[entry.Currency]), entry.Currency)
			return nil
		}
		for _, use := range uses {
			status, err := r.findStatus(use)
			if err != nil {
				return err
			}
			if use.Result.IsApplied() && !status.hasFailed() { // An open hold counts.
				remainder = max(remainder-identity.GetEntryTerms(&use.Entry).Amount, 0)
			}
		}
	}
	i.lateReturnProblem = fmt.Sprintf("and has had the limit of %d late returns, failed ones included", maxLateReturnAttempts)
	return nil
}

// checkLateReturn reports a file's second new late return of one original, whose limit depends on the first's outcome.
func (l identifierLines) checkLateReturn(i *instruction) {
	if earlierLine := l.addIdentifier(i.Line, i.sequenceKey); earlierLine != 0 {
		l.reportProblem(i.Line, "id", "id %q and line %d return the same payment, which is older than the ID retention; "+
			"import them in separate files", i.Operation.ID, earlierLine)
	}
}
