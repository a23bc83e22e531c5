package payments

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/money"
)

// maxListedPayments is the largest number of operations or legs that a prepared file lists without --all.
const maxListedPayments = 10

type approvalView struct {
	Approver string          `json:"approver"`
	Key      chain.PublicKey `json:"key"`
	// Count is the number of operations that the key has approved.
	Count int `json:"count"`
}

// totalKey names the operations and legs that a preparedTotal sums. Payer and Payee are firms.
type totalKey struct {
	Kind     string `json:"kind"`
	Payer    string `json:"payer,omitempty"`
	Payee    string `json:"payee,omitempty"`
	Currency string `json:"currency,omitempty"`
}

type preparedTotal struct {
	totalKey
	Count int `json:"count"`
	// Amount is empty if the currency's decimals are unknown.
	Amount     string `json:"amount,omitempty"`
	MinorUnits string `json:"minor_units"`
	sum        money.Total
}

// preparedView is what an approver sees of a prepared file.
type preparedView struct {
	// operationView is the only operation, or holds just the submitter if there are several.
	OperationView
	Operations      []OperationView  `json:"operations,omitempty"`
	Totals          []*preparedTotal `json:"totals"`
	UnreadableCount int              `json:"unreadable_count,omitempty"`
	Approvals       []*approvalView  `json:"approvals"`
	// notes holds further labels and values of the text form.
	notes []any
}

func buildPreparedView(ctx context.Context, session *connection.Session, file *preparedFile) *preparedView {
	view := &preparedView{OperationView: OperationView{Signer: file.getSubmitter()}, Approvals: []*approvalView{}}
	totals := map[totalKey]*preparedTotal{}
	for _, prepared := range file.operations {
		content := buildContentView(ctx, session, prepared.Submitter, &prepared.Operation)
		view.Operations = append(view.Operations, content)
		view.addPayments(totals, content)
		view.addApprovals(prepared.Operation.ListApprovals())
	}
	view.Totals = slices.SortedFunc(maps.Values(totals), func(a, b *preparedTotal) int {
		return cmp.Or(cmp.Compare(a.Currency, b.Currency), cmp.Compare(a.Payer, b.Payer), cmp.Compare(a.Payee, b.Payee),
			cmp.Compare(a.Kind, b.Kind))
	})
	for _, total := range view.Totals {
		total.Count = total.sum.Count
		total.MinorUnits = total.sum.FormatSum(client.Currency{})
		if total.Currency == "" {
			continue
		}
		if currency, err := session.FindCurrency(ctx, total.Currency); err == nil {
			total.Amount = total.sum.FormatSum(currency)
		}
	}
	if len(file.operations) == 1 {
		view.OperationView = view.Operations[0]
		view.Operations = nil
		addPreparedNotes(session, view, file)
	}
	return view
}

func addPreparedNotes(session *connection.Session, view *preparedView, file *preparedFile) {
	prepared := file.operations[0]
	for _, payer := range listMissingApprovers(prepared) {
		view.notes = append(view.notes, "needs", "the approval of "+payer)
	}
	switch {
	case prepared.MayBeLeg:
		view.notes = append(view.notes, "next", `"wickerline group" to make it a leg, or `+
			`"wickerline prepared approve" to let it settle by itself`)
	case prepared.Operation.Kind == client.KindTransfer:
		view.notes = append(view.notes, "note", "it is approved as a payment of its own, not as a leg")
	case prepared.Operation.Kind == client.KindGroup:
		view.notes = append(view.notes, "to withdraw", "wickerline prepared withdraw "+file.path)
		if prepared.Submitter != session.Profile.Signer {
			view.ID = "" // A cancel of that ID would answer "cancelled" for a group that can settle or has settled.
		}
	}
}

func (v *preparedView) addPayments(totals map[totalKey]*preparedTotal, content OperationView) {
	for _, leg := range content.Legs {
		v.addPayments(totals, leg)
	}
	if len(content.Legs) > 0 {
		return
	}
	if content.HasUnreadableDetails {
		v.UnreadableCount++
	}
	key := totalKey{
		content.Kind, chain.GetAccountFirm(content.Debit), chain.GetAccountFirm(content.Credit), content.Currency,
	}
	if totals[key] == nil {
		totals[key] = &preparedTotal{totalKey: key}
	}
	totals[key].sum.Add(content.MinorUnits)
}

func (v *preparedView) addApprovals(approvals []chain.Approval) {
	for _, approval := range approvals {
		index := slices.IndexFunc(v.Approvals, func(known *approvalView) bool {
			return known.Approver == approval.Approver && known.Key == approval.Key
		})
		if index < 0 {
			index = len(v.Approvals)
			v.Approvals = append(v.Approvals, &approvalView{Approver: approval.Approver, Key: approval.Key})
		}
		v.Approvals[index].Count++
	}
}

func (t *preparedTotal) formatLine() string {
	amount := cmp.Or(t.Amount, t.MinorUnits+" minor units of")
	return fmt.Sprintf("%s %s from %s to %s; kind %s, count %d", amount, t.Currency, cmp.Or(t.Payer, "-"),
		cmp.Or(t.Payee, "-"), t.Kind, t.Count)
}

// writeFormatted prints the view. Its JSON form always has every payment.
func (v *preparedView) writeFormatted(w io.Writer, isJSON, listsAll bool) error {
	if isJSON {
		return display.WriteJSON(w, v)
	}
	paymentCount := 0
	for _, total := range v.Totals {
		paymentCount += total.Count
	}
	summary := v.OperationView
	operations := v.Operations
	var omission string
	if paymentCount > maxListedPayments && !listsAll {
		summary.Legs = nil
		operations = nil
		omission = fmt.Sprintf(`%d; "wickerline prepared show --all" lists them`, paymentCount)
	}
	var fields []any
	for _, operation := range operations {
		fields = append(fields, operation.listFields()...)
	}
	fields = append(append(fields, summary.listFields()...), "payments", omission)
	if paymentCount > 1 {
		for _, total := range v.Totals {
			fields = append(fields, "total", total.formatLine())
		}
		if v.UnreadableCount > 0 {
			fields = append(fields, "unreadable", fmt.Sprintf("%d have details for other keys", v.UnreadableCount))
		}
	}
	for _, approval := range v.Approvals {
		description := []string{approval.Approver, "with key", approval.Key.String()}
		if approval.Count < len(v.Operations) {
			description = append(description, fmt.Sprintf("(only %d of %d)", approval.Count, len(v.Operations)))
		}
		fields = append(fields, "approved by", strings.Join(description, " "))
	}
	return display.WriteFields(w, append(fields, v.notes...)...)
}

// listMissingApprovers returns the payers of a group that have not signed it.
func listMissingApprovers(prepared client.PreparedOperation) (payers []string) {
	approvals := prepared.Operation.ListApprovals()
	for _, leg := range prepared.Operation.ListLegs() {
		payer := leg.GetPayer()
		isApproved := slices.ContainsFunc(approvals,
			func(approval chain.Approval) bool { return approval.Approver == payer })
		if payer != prepared.Submitter && !isApproved && !slices.Contains(payers, payer) {
			payers = append(payers, payer)
		}
	}
	return payers
}
