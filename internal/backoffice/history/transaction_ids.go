package history

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
)

func buildTransactionIDText(transactionID string) string { return "\x02" + transactionID }

// buildDatedTransactionIDText ignores the zone of settlementDate, which may be empty.
func buildDatedTransactionIDText(transactionID, settlementDate string) string {
	return "\x03" + transactionID + "\x00" + settlementDate[:min(len(settlementDate), len(time.DateOnly))]
}

// listTransactionIDTexts returns the lookup texts of a sent payment with details, which may be nil, that do not depend
// on its amount.
func listTransactionIDTexts(details *chain.Details) []string {
	transactionID := details.GetText("PmtId/TxId")
	if transactionID == "" || iso20022.IsPlaceholder(transactionID) {
		return nil
	}
	return []string{
		buildTransactionIDText(transactionID), buildDatedTransactionIDText(transactionID, details.GetText("IntrBkSttlmDt")),
	}
}

// FindTransactionIDUses returns the firm's executed payments, of any amount, that have transactionID as their TxId or
// ID. With a settlementDate, it returns those that have that TxId, and state that date or none.
func FindTransactionIDUses(x *Index, transactionID, settlementDate string) ([]*Payment, error) {
	texts := []string{buildTransactionIDText(transactionID), transactionID}
	if settlementDate != "" {
		texts[0] = buildDatedTransactionIDText(transactionID, settlementDate)
		texts[1] = buildDatedTransactionIDText(transactionID, "")
	}
	var uses []*Payment
	for _, text := range texts {
		payments, err := x.findPayments(text, prefixIdentifier)
		if err != nil {
			return nil, err
		}
		uses = slices.Concat(uses, payments)
	}
	return uses, nil
}
