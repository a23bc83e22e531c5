package importer

import (
	"cmp"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
)

// holdState is the state of a hold, with the payee's reason for a rejection. The zero value is unknown.
type holdState struct {
	status                 client.PaymentStatus
	reasonCode, reasonText string
	// acceptedAtMs starts the period in which an accepted hold can be returned.
	acceptedAtMs int64
}

// newRejectedState takes the payee's reason from the details of its reject, which may be nil.
func newRejectedState(details *chain.Details) holdState {
	state := holdState{status: client.HoldRejected}
	if details == nil {
		return state
	}
	const codeLength = 4
	if code := details.GetText("StsRsnInf/Rsn/Cd"); len(code) <= codeLength {
		state.reasonCode = code
	}
	state.reasonText = iso20022.TruncateMemo(
		cmp.Or(details.Memo, details.GetText("StsRsnInf/AddtlInf"), details.GetText("StsRsnInf/Rsn/Prtry")))
	return state
}

// findIndexedHoldState returns the state of hold at the index's last block.
func findIndexedHoldState(index *history.Index, hold *history.Payment) (holdState, error) {
	switch end, err := index.FindHoldEnd(&hold.Entry); {
	case err != nil:
		return holdState{}, err
	case end.IsExpired:
		return holdState{status: client.HoldExpired}, nil
	case end.Answer == nil:
		return holdState{status: client.HoldOpen}, nil
	case end.Answer.Kind == chain.KindAccept:
		return holdState{status: client.HoldAccepted, acceptedAtMs: end.Answer.TimeMs}, nil
	default:
		return newRejectedState(cmp.Or(end.Answer.Details, &chain.Details{Memo: end.Answer.Memo})), nil
	}
}

// resolveHoldState returns the ledger's state of a hold. The ledger cannot prove how a hold of protocol 2 has ended,
// and indexed, which may be unknown, then decides.
func resolveHoldState(state *client.PaymentState, indexed holdState) holdState {
	switch {
	case state.Status == client.HoldAccepted:
		return holdState{status: state.Status, acceptedAtMs: state.Answer.Commit.Header.TimeMs}
	case state.Status == client.HoldRejected:
		return newRejectedState(state.AnswerDetails)
	case state.Status == client.HoldEnded && indexed.status != 0 && indexed.status != client.HoldOpen:
		return indexed
	}
	return holdState{status: state.Status}
}
