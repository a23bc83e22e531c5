package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
)

// findReturnedPayment sets the payment that a return names, unless that is unknown or contradicts the return.
func (v *validator) findReturnedPayment(ctx context.Context, i *instruction) (problem string, err error) {
	stated, refund := i.Original, &i.Operation
	payer := chain.GetAccountFirm(refund.Credit)
	for _, id := range []string{stated.UETR, stated.TransactionID} {
		if chain.ValidateID(id) != nil {
			continue
		}
		// Without a creation time, an unknown ID counts as pruned once the chain has forgotten any.
		receipt, err := v.options.Client.GetOperationStatus(ctx,
			client.LookupKey{Signer: payer, ID: id, CreatedAtMs: v.nowMs})
		_, isUnknown := errors.AsType[*client.PendingError](err)
		if isUnknown && !errors.Is(err, client.ErrStale) || errors.Is(err, client.ErrPruned) {
			continue
		} else if err != nil {
			return "", fmt.Errorf("line %d: look up the returned payment: %w", i.Line, err)
		}
		original, _ := receipt.FindOperation(payer, id)
		details, _ := v.options.Client.GetKeyring().Decrypt(payer, &original) // Unreadable details contradict nothing.
		if mismatch := describeMismatch(i, receipt.Result, &original, details); mismatch != "" {
			return fmt.Sprintf("return %q names the payment %q of %s, which %s", refund.ID, id, payer, mismatch), nil
		}
		original.Approvals, i.returned = "", &original
		return "", nil
	}
	return fmt.Sprintf("return %q names the payment %q of %s, which the network does not know; a payment can be "+
		"returned for %v, and after that only paid back as a new one",
		refund.ID, cmp.Or(stated.UETR, stated.TransactionID), payer, v.retention), nil
}

func describeMismatch(i *instruction, result client.Result, original *chain.Operation, details *chain.Details) string {
	stated, refund := i.Original, &i.Operation
	differs := func(stated, path string) bool {
		actual := details.GetText(path)
		return stated != "" && actual != "" && stated != actual && !iso20022.IsPlaceholder(stated) &&
			!iso20022.IsPlaceholder(actual)
	}
	switch amount := (paymentfile.Amount{MinorUnits: original.Amount, Currency: original.Currency}); {
	case result.Outcome != client.OutcomeSettled ||
		original.Kind != chain.KindTransfer && original.Kind != chain.KindHold:
		return fmt.Sprintf("is a %s with the outcome %s", original.Kind, result.Outcome)
	case original.Debit != refund.Credit || original.Credit != refund.Debit:
		return fmt.Sprintf("went from %s to %s", original.Debit, original.Credit)
	case original.Currency != refund.Currency || original.Amount < refund.Amount:
		return "has a smaller amount or another currency"
	case stated.Amount.Currency != "" && stated.Amount != amount:
		return "has another amount than OrgnlIntrBkSttlmAmt"
	case differs(stated.UETR, "PmtId/UETR"), differs(stated.TransactionID, "PmtId/TxId"),
		differs(stated.EndToEndID, "PmtId/EndToEndId"):
		return "has another UETR, TxId or EndToEndId"
	}
	return ""
}
