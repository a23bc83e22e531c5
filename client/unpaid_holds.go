package client

import "github.com/wickerline/wickerline/chain"

// provesUnpaidHold reports whether the receipt of an accept or reject shows, without a read, that its hold had not paid
// at its block. From protocol 3 on, the reason is hold_accepted for as long as the ledger remembers the accept.
func provesUnpaidHold(v *Verifier, answer *Receipt) bool {
	header := answer.Commit.Header
	// An epoch that is announced and not yet verified may have shortened the ID retention.
	knowsRetention := header.NextEpochHash == header.EpochHash
	earliestAcceptMs := answer.Operation.GetOriginal().CreatedAtMs - chain.MaxCreationLeadMs
	return answer.Result.Reason == ReasonHoldNotOpen && knowsRetention &&
		v.getProtocol(header.Height).HasPaymentRecords && earliestAcceptMs >= v.ComputeIDHorizonMs(header.TimeMs)
}
