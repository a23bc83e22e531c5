package backofficemodel

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
)

// statusRequests is the paymentfile.Handler of a pacs.028.
type statusRequests struct{ payments []*paymentfile.Payment }

func (r *statusRequests) HandlePayment(payment *paymentfile.Payment) error {
	r.payments = append(r.payments, payment)
	return nil
}

func (*statusRequests) HandleProblem(paymentfile.Problem) {}

func (*statusRequests) HandleNotice(string) {}

// formatStatusRequest returns a pacs.028 for p. messageID may be empty.
func formatStatusRequest(p payment, messageID string) string {
	var group string
	if messageID != "" {
		group = formatElement("OrgnlMsgId", messageID) + formatElement("OrgnlMsgNmId", "pacs.008.001.08")
	}
	if strings.HasSuffix(p.id, uetrSuffix) {
		p.uetr, p.id = p.id, ""
	}
	amount := fmt.Sprintf(`<IntrBkSttlmAmt Ccy="EUR">%d.%02d</IntrBkSttlmAmt>`, p.amount/100, p.amount%100)
	header := formatElement("MsgId", "query") + formatElement("CreDtTm", time.Now().UTC().Format(time.RFC3339))
	return formatElement("FIToFIPmtStsReq", formatElement("GrpHdr", header)+formatElement("TxInf",
		formatElement("OrgnlGrpInf", group)+formatElement("OrgnlEndToEndId", p.endToEndID)+
			formatElement("OrgnlTxId", cmp.Or(p.transactionID, p.id))+formatElement("OrgnlUETR", p.uetr)+
			formatElement("OrgnlTxRef", amount+formatElement("IntrBkSttlmDt", p.date))))
}

// queryPayment asks a machine, which may lack the retired encryption keys, about p through each interface that only
// reads.
func (w *world) queryPayment(p payment, machine int) {
	allKeys := w.encryptionKeys
	lacksKeys := len(allKeys) > 1 && w.drawChance(30)
	if lacksKeys {
		w.encryptionKeys = allKeys[len(allKeys)-1:]
	}
	s := w.openSession(machine, 0)
	defer s.client.Close()
	w.encryptionKeys = allKeys
	w.recordStep("query %+v on machine %d, lacking keys %v", p, machine, lacksKeys)
	options := w.buildOptions(file{}, machine)
	isComplete := !w.hasGap && !lacksKeys && options.AcceptedUntilMs == 0
	for _, reference := range []string{p.id, p.uetr, p.transactionID} {
		if reference == "" {
			continue
		}
		var search importer.Search
		var state importer.FoundPayment
		var searchErr, stateErr error
		w.runCommand(func(ctx context.Context) {
			search, searchErr = s.FindPayments(ctx, reference, options)
			state, stateErr = s.FindState(ctx, reference, options)
		})
		err := cmp.Or(searchErr, stateErr)
		if w.recordCause(err); err == nil {
			w.recordStep("  %s is %s %s", reference, state.Outcome, state.Reason)
			w.checker.checkSearch(reference, search.Payments, isComplete)
			w.checker.checkState(reference, state, isComplete)
		}
	}
	messageID := []string{"", "m", "lost"}[w.IntN(3)]
	options.IsStatusRequest = true
	var requests statusRequests
	require.NoError(w.t,
		paymentfile.Read(strings.NewReader(formatStatusRequest(p, messageID)), options.Options, &requests))
	var results []*importer.Result
	w.runCommand(func(ctx context.Context) { results, _ = s.AnswerStatusRequests(ctx, requests.payments, options) })
	for _, result := range results {
		w.recordStep("  pacs.028 for message %q: %s %s", messageID, result.Outcome, result.Reason)
		w.checker.checkStatusReport(p, messageID, result)
	}
}

// repeatOnSnapshotIndex loses the index after a new payment, and repeats that on one which starts at a later snapshot.
// The firm accepts the gap, which is safe because the ledger remembers the payment.
func (w *world) repeatOnSnapshotIndex() {
	whole := w.drawNewPayment()
	createdAt := time.Now().Truncate(time.Second)
	f := w.drawForm(whole, createdAt)
	first := w.importOnMachine(f, 0)
	w.commitBlock()
	w.recordStep("start an index at a snapshot")
	w.addMachine()
	machine := len(w.machines) - 1
	defer func() { w.machines = w.machines[:machine] }()
	index, err := history.Open(w.t.Context(), w.machines[machine].indexPath, w.ChainID, payerFirm, func() {})
	require.NoError(w.t, err)
	require.NoError(w.t, index.StartAtSnapshot(bytes.NewReader(w.Validators[0].ExportSnapshot()), w.Genesis))
	w.machines[machine].acceptedUntilMs = index.GetState().StartMs
	require.NoError(w.t, index.Close())
	for range 3 {
		repeated := w.importOnMachine(f, machine)
		isTransfer := !f.isHeld && !f.isAtomic
		if isTransfer && len(first) == 1 && first[0] == importer.OutcomeSettled && fmt.Sprint(repeated) != fmt.Sprint(first) {
			w.checker.reportViolation("the unchanged repeat of %+v has the outcomes %v after %v", f, repeated, first)
		}
	}
	w.queryPayment(f.payments[0], machine)
}

// repeatAfterDeclaration imports a payment whose only identifier another payment has used, before and after a
// declaration.
func (w *world) repeatAfterDeclaration() {
	earlier, later := w.drawNewPayment(), w.drawNewPayment()
	earlier.date = time.Now().UTC().Add(-day).Format(time.DateOnly)
	earlier.amount = []int64{1, unfundedAmount, unfundedAmount}[w.IntN(3)]
	later.uetr, later.transactionID = "", earlier.transactionID
	w.forms = append(w.forms, earlier, later)
	f := file{createdAt: time.Now().Truncate(time.Second), payments: []payment{later}}
	w.importOnMachine(file{createdAt: f.createdAt, payments: []payment{earlier}}, 0)
	w.importOnMachine(f, 0)
	w.declareRules()
	w.importOnMachine(f, w.IntN(len(w.machines)))
}

// withdrawPrepared is `wickerline prepared withdraw`.
func (w *world) withdrawPrepared(operations []client.Operation) {
	s := w.openSession(w.IntN(len(w.machines)), 0)
	defer s.client.Close()
	var withdrawal importer.Withdrawal
	var err error
	w.runCommand(func(ctx context.Context) { withdrawal, err = s.BuildWithdrawal(ctx, operations, false) })
	if w.recordCause(err); len(withdrawal.Cancels) > 0 {
		w.commitOperations(0, withdrawal.Cancels...)
	}
}

// sendLegOfCancelledGroup lets a copy of a group follow the cancel of its ID. The leg later goes into another group.
func (w *world) sendLegOfCancelledGroup() {
	leg := client.NewTransfer(payerAccount, payeeAccount, 1, "EUR")
	leg.ID = w.drawNewPayment().transactionID
	w.recordStep("cancel a group with the leg %s", leg.ID)
	leg = w.prepareLeg(leg)
	buildGroup := func() client.Operation {
		nowMs := time.Now().UnixMilli()
		group, err := chain.BuildGroup(client.GenerateID(nowMs), nowMs, nowMs+day.Milliseconds(), []client.Operation{leg})
		require.NoError(w.t, err)
		group.CheckedThroughMs = leg.CreatedAtMs - 1
		return group
	}
	group := buildGroup()
	w.commitOperations(0, client.Operation{Kind: chain.KindCancel, ID: group.ID, CreatedAtMs: group.CreatedAtMs}, group)
	form := newPlainPayment(&leg)
	w.queryPayment(form, 0)
	if w.drawChance(50) {
		w.importOnMachine(file{format: formatCSV, createdAt: time.UnixMilli(leg.CreatedAtMs), payments: []payment{form}}, 0)
	}
	w.recordStep("  another group: %s", w.commitOperations(0, buildGroup()).Outcome)
}
