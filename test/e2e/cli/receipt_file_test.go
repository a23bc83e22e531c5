package cli

import (
	"path/filepath"
	"testing"

	"github.com/wickerline/wickerline/chain"
)

func TestRepeatedCommandAcceptsTheReceiptThatItSaved(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	payer := network.Members[0].GetProfilePath()
	payee := network.Members[1].GetProfilePath()
	directory := t.TempDir()
	legPath := filepath.Join(directory, "leg.json")
	requireCommandSuccess(t, payer, buildInvoicePayment("leg-17", "--prepare", legPath)...)
	requireCommandSuccess(t, payer, "group", legPath)
	hold := requireOutcome(t, "hold_opened", 0, payer, "hold", "firm-000/EUR", "firm-001/EUR", "10", "EUR")
	holdID := hold["id"].(string)
	requireCommandSuccess(t, payee, "accept", "firm-000", holdID)
	legReceipt := filepath.Join(directory, "leg-receipt.json")
	answerReceipt := filepath.Join(directory, "answer-receipt.json")
	secondAccept := appendPresentTime("accept", "firm-000", holdID, "--id", "accept-2", "--receipt", answerReceipt)
	for range 2 {
		requireCommandSuccess(t, payer, "status", "leg-17", "--receipt", legReceipt)
		requireCommandSuccess(t, payee, secondAccept...)
	}
	requireCommandError(t, "would replace", payee, "reject", "firm-000", holdID, "--receipt", answerReceipt)
	requireCommandError(t, "would replace", payer, "status", "leg-18", "--receipt", legReceipt)
	requireCommandError(t, "would replace", payer, "status", "leg-17", "--receipt", answerReceipt)
}
