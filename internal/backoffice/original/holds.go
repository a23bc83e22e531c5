package original

import (
	"cmp"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
)

// HoldState is the state of a hold, with the payee's reason for a rejection. It is zero for any other payment.
type HoldState struct {
	Status                 client.PaymentStatus
	ReasonCode, ReasonText string
	// AcceptedAtMs starts the period in which an accepted hold can be returned.
	AcceptedAtMs int64
}

// NewRejectedState takes the payee's reason from the details of its reject.
func NewRejectedState(details *chain.Details) HoldState {
	state := HoldState{Status: client.HoldRejected}
	const codeLength = 4
	if code := details.GetText("StsRsnInf/Rsn/Cd"); len(code) <= codeLength {
		state.ReasonCode = code
	}
	state.ReasonText = iso20022.TruncateMemo(
		cmp.Or(details.Memo, details.GetText("StsRsnInf/AddtlInf"), details.GetText("StsRsnInf/Rsn/Prtry")))
	return state
}

// FindHoldState returns the state, at the last block of index, of the hold that an entry has opened.
func FindHoldState(index *history.Lookups, hold *client.Entry) (HoldState, error) {
	end, err := index.FindHoldEnd(hold)
	return ConvertHoldEnd(end), err
}

// ConvertHoldEnd returns the state of a hold that has end.
func ConvertHoldEnd(end history.HoldEnd) HoldState {
	switch {
	case end.IsExpired:
		return HoldState{Status: client.HoldExpired}
	case end.Answer == nil:
		return HoldState{Status: client.HoldOpen}
	case end.Answer.Kind == chain.KindAccept:
		return HoldState{Status: client.HoldAccepted, AcceptedAtMs: end.Answer.TimeMs}
	}
	return NewRejectedState(cmp.Or(end.Answer.Details, &chain.Details{Memo: end.Answer.Memo}))
}

// ConvertPaymentState returns the state of a hold as the ledger proves it, and the zero HoldState for a transfer.
func ConvertPaymentState(state *client.PaymentState) HoldState {
	switch {
	case state.Operation.Kind != chain.KindHold:
		return HoldState{}
	case state.Status == client.HoldAccepted:
		return HoldState{Status: state.Status, AcceptedAtMs: state.Answer.Commit.Header.TimeMs}
	case state.Status == client.HoldRejected:
		return NewRejectedState(cmp.Or(state.AnswerDetails, new(chain.Details)))
	}
	return HoldState{Status: state.Status}
}
