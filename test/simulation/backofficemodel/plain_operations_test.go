package backofficemodel

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
)

// newPlainPayment returns the form of an operation whose only reference is its ID.
func newPlainPayment(operation *client.Operation) payment {
	p := payment{id: operation.ID, amount: operation.Amount}
	if lowerCaseID := strings.ToLower(p.id); strings.HasSuffix(lowerCaseID, uetrSuffix) {
		p.id = lowerCaseID
	}
	return p
}

// sendPlainOperation has a program pay or cancel the chosen ID, at once or in a later step. The program searches no
// index: it states the time at which the ID was drawn, so only the ledger can keep it from paying beside an import.
func (w *world) sendPlainOperation(id string) {
	operation := client.NewTransfer(payerAccount, payeeAccount, 1+w.Int64N(3), "EUR")
	operation.ID = id
	description := "transfer " + id
	switch w.IntN(6) {
	case 0, 1:
		operation = client.Operation{Kind: chain.KindCancel, ID: id, CreatedAtMs: operation.CreatedAtMs}
		description = "cancel " + id
	case 2:
		var err error
		operation, err = chain.BuildGroup(client.GenerateID(operation.CreatedAtMs), operation.CreatedAtMs,
			operation.CreatedAtMs+day.Milliseconds(), []client.Operation{w.prepareLeg(operation)})
		require.NoError(w.t, err)
		description = "send a group with the leg " + id
	}
	operation.CheckedThroughMs = w.firstDrawnMs[newPlainPayment(&client.Operation{ID: id}).id] - 1
	send := func() {
		w.recordPlainResult(operation, w.commitOperations(0, operation), w.checker.omitsUUIDAlias(&operation))
	}
	if w.drawChance(35) {
		description += " without the secret"
	} else {
		endpointIndexes := [][]int{{0}, {0}, {faultyIndex, 0}, {faultyIndex}}[w.IntN(4)]
		description += fmt.Sprint(" through ", endpointIndexes)
		s := w.openSession(0, endpointIndexes...)
		send = func() { w.submitPlainOperation(s, operation) }
	}
	if w.drawChance(50) {
		w.delayStep(description, send)
		return
	}
	w.recordStep("%s", description)
	send()
}

// prepareLeg gives leg its alias, unless the machine lacks the secret.
func (w *world) prepareLeg(leg client.Operation) client.Operation {
	if w.drawChance(30) {
		return leg
	}
	s := w.openSession(0, 0)
	defer s.client.Close()
	var err error
	w.runCommand(func(ctx context.Context) { leg, err = s.client.EncryptDetails(ctx, leg) })
	require.NoError(w.t, err)
	return leg
}

func (w *world) submitPlainOperation(s session, operation client.Operation) {
	defer s.client.Close()
	var receipt *client.Receipt
	var err error
	w.runCommand(func(ctx context.Context) { receipt, err = s.client.Submit(ctx, operation) })
	if err != nil {
		w.recordStep("  no result")
		w.recordCause(err)
		return
	}
	w.recordPlainResult(operation, receipt.Result, false)
}

// recordPlainResult checks that the first answer "cancelled" is true of every form of the payment.
func (w *world) recordPlainResult(operation client.Operation, result client.Result, omitsAlias bool) {
	w.recordStep("  %s %s", result.Outcome, result.Reason)
	sent := &execution{payment: newPlainPayment(&operation), operation: operation, omitsAlias: omitsAlias}
	if omitsAlias && slices.ContainsFunc(w.checker.executions, func(e *execution) bool {
		return w.checker.findSharedIdentifier(sent.payment, e.payment) != "" && isUnmatchedByLedger(sent, e)
	}) {
		return
	}
	if operation.Kind == chain.KindCancel && result.Outcome == chain.OutcomeCancelled && !result.IsRepeat() {
		status := importer.Status{Outcome: importer.OutcomeCancelled, Position: client.Position{Height: 1}}
		w.checker.checkResult(sent.payment, &importer.Result{Status: status}, true)
	}
}
