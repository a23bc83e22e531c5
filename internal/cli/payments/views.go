package payments

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/cli/exit"
	"github.com/wickerline/wickerline/money"
)

// OperationView is the printed form of an operation and its result.
type OperationView struct {
	Outcome string `json:"outcome,omitempty"`
	Reason  string `json:"reason,omitempty"`
	// IsRepeat means that an earlier submission had this outcome, and that this one changed nothing.
	IsRepeat bool `json:"repeat,omitempty"`
	// IsRepeatUnknown means that either this submission or an overlapping one has executed the operation.
	IsRepeatUnknown bool   `json:"repeat_unknown,omitempty"`
	Signer          string `json:"signer"`
	ID              string `json:"id"`
	CreatedAt       string `json:"created_at,omitempty"`
	Kind            string `json:"kind,omitempty"`
	Debit           string `json:"debit,omitempty"`
	Credit          string `json:"credit,omitempty"`
	Amount          string `json:"amount,omitempty"`
	MinorUnits      int64  `json:"minor_units,omitempty,string"`
	Currency        string `json:"currency,omitempty"`
	Memo            string `json:"memo,omitempty"`
	// Details holds the elements of the details, if the profile's keys can read them.
	Details              []client.Element `json:"details,omitempty"`
	HasUnreadableDetails bool             `json:"unreadable_details,omitempty"`
	ExpiresAt            string           `json:"expires_at,omitempty"`
	// OriginalSigner and OriginalID identify the hold or transfer of an accept, reject or return, or the group of a
	// withdraw.
	OriginalSigner string          `json:"original_signer,omitempty"`
	OriginalID     string          `json:"original_id,omitempty"`
	Legs           []OperationView `json:"legs,omitempty"`
	// HoldState is the present status of the hold that the operation is, answers or cancels.
	HoldState string `json:"hold_state,omitempty"`
	// Answer is the payee's accept or reject.
	Answer *OperationView `json:"answer,omitempty"`
	// Returned is the sum of the payment's returns, or with IsReturnedInexact a lower bound of it.
	Returned          string `json:"returned,omitempty"`
	IsReturnedInexact bool   `json:"returned_is_lower_bound,omitempty"`
	// Position is that of the operation that consumed the ID.
	Position *positionView `json:"position,omitempty"`
	// SettledGroup is the position of another firm's group with the same ID, which Outcome does not cover.
	SettledGroup *positionView `json:"settled_group,omitempty"`
}

type positionView struct {
	Height uint64 `json:"height"`
	Index  int    `json:"index"`
}

func buildOperationView(
	ctx context.Context, session *connection.Session, signer string, operation *client.Operation, result client.Result,
	position client.Position,
) OperationView {
	if result.IsRepeat() {
		position = result.Original
	}
	result = result.LabelOpenedHold(operation.Kind)
	view := buildContentView(ctx, session, signer, operation)
	view.Outcome, view.Reason = result.Outcome.String(), result.Reason.String()
	view.Position = &positionView{position.Height, position.Index}
	view.IsRepeat = result.IsRepeat() && canRepeat(result.Outcome) && !view.isLateCancel()
	return view
}

// canRepeat reports whether an outcome with an original is that operation's own.
func canRepeat(outcome client.Outcome) bool {
	return outcome != client.OutcomeConflict && outcome != client.OutcomeDuplicate
}

// buildContentView returns the view of an operation without a result.
func buildContentView(
	ctx context.Context, session *connection.Session, signer string, operation *client.Operation,
) OperationView {
	terms, original := operation.GetTerms(), operation.GetOriginal()
	view := OperationView{
		Signer: signer, ID: operation.ID, CreatedAt: display.FormatTimeMs(operation.CreatedAtMs),
		Kind:  operation.Kind.String(),
		Debit: terms.Debit, Credit: terms.Credit, MinorUnits: terms.Amount, Currency: terms.Currency,
		OriginalSigner: original.GetPayer(), OriginalID: original.ID,
	}
	legs := operation.ListLegs()
	if submitter, group := operation.GetWithdrawnGroup(); submitter != "" {
		view.OriginalSigner = submitter
		view.OriginalID = group.ID
		legs = group.ListLegs()
	}
	if terms.Amount != 0 {
		// Without the currency's decimals, the view shows minor units only.
		if currency, err := session.FindCurrency(ctx, terms.Currency); err == nil {
			view.Amount = money.FormatAmount(terms.Amount, currency)
		}
	}
	if operation.ExpiresAtMs != 0 {
		view.ExpiresAt = display.FormatTimeMs(operation.ExpiresAtMs)
	}
	details, err := session.Keyring.Decrypt(signer, operation)
	if view.HasUnreadableDetails = err != nil; details != nil {
		view.Memo, view.Details = details.Memo, details.Elements
	}
	for _, leg := range legs {
		view.Legs = append(view.Legs, buildContentView(ctx, session, leg.GetPayer(), &leg))
	}
	return view
}

// listFields returns the labels and values of the operation's content, for writeFields.
func (v OperationView) listFields() []any {
	amountLabel := "amount"
	if v.MinorUnits == 0 { // Opening an account names only a currency.
		amountLabel = "currency"
	}
	fields := []any{"kind", v.Kind, "debit", v.Debit, "credit", v.Credit, amountLabel, v.describeAmount()}
	fields = v.appendDetailFields(fields)
	if v.OriginalID != "" {
		fields = append(fields, "original", fmt.Sprintf("%q of %s", v.OriginalID, v.OriginalSigner))
	}
	for _, leg := range v.Legs {
		description := fmt.Sprintf("%s from %s to %s, id %q", leg.describeAmount(), leg.Debit, leg.Credit, leg.ID)
		fields = leg.appendDetailFields(append(fields, "leg", description))
	}
	return append(fields, "signer", v.Signer, "id", v.ID, "created at", v.CreatedAt, "expires at", v.ExpiresAt)
}

func (v OperationView) appendDetailFields(fields []any) []any {
	if v.Memo != "" {
		fields = append(fields, "memo", strconv.Quote(v.Memo))
	}
	if v.HasUnreadableDetails {
		fields = append(fields, "details", "encrypted for other keys")
	}
	return appendElementFields(fields, "", v.Details)
}

func appendElementFields(fields []any, parentPath string, elements []client.Element) []any {
	for _, element := range elements {
		if element.Text != "" {
			fields = append(fields, "detail", parentPath+element.Name+"="+strconv.Quote(element.Text))
		}
		fields = appendElementFields(fields, parentPath+element.Name+"/", element.Children)
	}
	return fields
}

func (v OperationView) describeAmount() string {
	if v.Amount == "" && v.MinorUnits != 0 {
		return fmt.Sprintf("%d minor units of %s", v.MinorUnits, v.Currency)
	}
	return strings.TrimSpace(v.Amount + " " + v.Currency)
}

// isLateCancel reports whether the view is a cancel or withdraw of an operation that had already executed.
func (v OperationView) isLateCancel() bool {
	hasExecuted := v.Outcome == client.OutcomeSettled.String() || v.Outcome == client.OutcomeRejected.String() ||
		v.Outcome == client.OutcomeHoldOpened.String()
	return hasExecuted && (v.Kind == client.KindCancel.String() || v.Kind == client.KindWithdraw.String())
}

func (v OperationView) DescribeOutcome() string {
	description := v.Outcome
	if v.Reason != "" {
		description += " (" + v.Reason + ")"
	}
	switch {
	case v.SettledGroup != nil:
		description += fmt.Sprintf(", but another firm's group with this ID has settled in block %d",
			v.SettledGroup.Height)
	case v.Outcome == client.OutcomeConflict.String() && v.Kind == client.KindCancel.String():
		description += ": no operation of this signer pays under the ID, but another firm's group with it has settled"
	case v.Outcome == client.OutcomeConflict.String():
		description += " (the ID was consumed by an operation with other content; this one moved nothing)"
	case v.Outcome == client.OutcomeDuplicate.String():
		description += " (the ID or a key belongs to an operation with another ID; this one moved nothing)"
	case v.isLateCancel():
		description += ", which is the original's outcome; the " + v.Kind + " had no effect"
	case v.IsRepeat:
		description += " earlier; this repeat of the ID moved nothing"
	case v.IsRepeatUnknown:
		description += ", by this run or by an overlapping one"
	}
	return description
}

func buildReceiptView(ctx context.Context, session *connection.Session, receipt *client.Receipt) OperationView {
	return buildOperationView(ctx, session, receipt.Signer, &receipt.Operation, receipt.Result, receipt.GetPosition())
}

const cancelScope = "a cancel covers only its signer's own ID; for another firm's group, use " +
	`"wickerline prepared withdraw"`

// settledEffects explains the kinds whose success does not mean that their amount has moved.
var settledEffects = map[client.Kind]string{
	client.KindHold:   "the amount was reserved, not paid; \"wickerline status\" shows what has become of it",
	client.KindReject: "the hold was released, and nothing was paid",
}

func writeReceiptView(w io.Writer, view OperationView, receipt *client.Receipt, isJSON bool) error {
	header, certificate := receipt.Commit.Header, receipt.Commit.Certificate
	if isJSON {
		return display.WriteJSON(w, struct {
			OperationView
			ProofHeight uint64      `json:"proof_height"`
			BlockHash   client.Hash `json:"block_hash"`
			BlockTime   string      `json:"block_time"`
		}{view, header.Height, certificate.BlockHash, display.FormatTimeMs(header.TimeMs)})
	}
	fields := []any{"outcome", view.DescribeOutcome()}
	if effect := settledEffects[receipt.Operation.Kind]; effect != "" && view.HoldState == "" &&
		receipt.Result.Outcome.IsSuccess() {
		fields = append(fields, "effect", effect)
	}
	if receipt.Operation.Kind == client.KindCancel {
		fields = append(fields, "scope", cancelScope)
	}
	fields = append(fields, view.listStateFields()...)
	proof := fmt.Sprintf("%d precommits", len(certificate.Signatures))
	if certificate.Ancestry != nil {
		proof = "an ancestry proof"
	}
	return display.WriteFields(w, append(append(fields, view.listFields()...),
		"position", fmt.Sprintf("block %d, index %d", view.Position.Height, view.Position.Index),
		"proof", fmt.Sprintf("verified: %s for block %d at %s", proof, header.Height,
			display.FormatTimeMs(header.TimeMs)))...)
}

// formatLookupFlags returns the flags that repeat an operation, quoted for a shell.
func formatLookupFlags(id string, createdAtMs int64) string {
	return fmt.Sprintf("--id '%s' --created-at %s", strings.ReplaceAll(id, "'", `'\''`),
		display.FormatTimeMs(createdAtMs))
}

// reportUnknownOutcome prints the lookup key for scripts, and returns err with the exit code for pending.
func reportUnknownOutcome(w io.Writer, outcome string, key client.LookupKey, isJSON bool, err error) error {
	view := OperationView{Outcome: outcome, Signer: key.Signer, ID: key.ID}
	if key.CreatedAtMs != 0 {
		view.CreatedAt = display.FormatTimeMs(key.CreatedAtMs)
		err = fmt.Errorf("%w\nlookup key: %s", err, formatLookupFlags(key.ID, key.CreatedAtMs))
	}
	if isJSON {
		_ = display.WriteJSON(w, view)
	}
	return exit.WithCode(err, exit.Pending)
}
