// Package original finds the received payment that a return or an answer to a hold names.
//
// It needs a unique reference, or exactly one match among candidates that are known to be complete. See
// journal/decisions/protocol-5/one-exact-match.md.
package original

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// maxLedgerReads bounds the concurrent reads of payments that the index lacks.
const maxLedgerReads = 32

// Index is the part of a firm's index that a search reads. *history.Lookups implements it.
type Index interface {
	GetState() history.State
	ReadReceived(ctx context.Context, references []string, visitor history.ReceivedVisitor) error
	FindReceivedWith(reference string, position client.Position) ([]*history.Received, error)
	FindReceivedAt(position client.Position) ([]*history.Received, error)
	ReadOpaquePayments(ctx context.Context, payerAccount string, sinceMs int64, visitor history.ReceivedVisitor) error
	GetReceipt(cursor client.Cursor) (*client.Receipt, error)
}

// Source is where the payments to a firm are found.
type Source struct {
	Index  Index
	Client *client.Client
	// Verifier is Client's.
	Verifier *client.Verifier
	// LatestHeight is that of a current block. An index below it has a gap.
	LatestHeight uint64
	// HorizonMs is the time before which a payment can no longer be returned, and MaxRetentionMs the longest ID
	// retention that the chain has had.
	HorizonMs, MaxRetentionMs int64
	// ReserveMemory, if not nil, receives the size of each Match.Content with the copies that a submission makes.
	ReserveMemory func(byteCount int) error
}

// Match is the payment that a return or an answer names.
type Match struct {
	// Content is the transfer, leg or hold, as a return or an answer embeds it.
	Content  *chain.Operation
	Position client.Position
	Hold     HoldState
	// Entry is the payment's credit entry, without its details.
	Entry *client.Entry
	// IsTooOld means that the ledger may refuse an operation of the kind return for the payment.
	IsTooOld bool
	// Problem, unless empty, completes the sentence "it names a payment, which ...". The other fields are then zero.
	Problem string
}

// GetReturnPeriodStartMs returns the time from which the ledger counts the period for returns of the payment.
func (m *Match) GetReturnPeriodStartMs() int64 {
	return cmp.Or(m.Hold.AcceptedAtMs, m.Content.CreatedAtMs)
}

// search is the state of one query.
type search struct {
	*query
	Match
	selected *history.Received
}

// FindOriginals returns a Match for each of payments, which are returns and answers.
func (s *Source) FindOriginals(ctx context.Context, payments []*paymentfile.Payment) ([]Match, error) {
	searches := make([]*search, len(payments))
	isMemberByName, err := s.findMembers(ctx, payments)
	if err != nil {
		return nil, err
	}
	for index, payment := range payments {
		searches[index] = &search{query: newQuery(payment, s.Index.GetState().Protocol5StartMs, s.Verifier.GetIncarnation())}
		searches[index].namesMemberAccount = isMemberByName[chain.GetAccountFirm(payment.Original.SettlementAccount)]
		if err := cmp.Or(ctx.Err(), s.searchIndex(ctx, searches[index])); err != nil {
			return nil, err
		}
	}
	if err := s.loadOperations(ctx, searches); err != nil {
		return nil, err
	}
	for _, found := range searches {
		found.IsTooOld = !found.isAnswer() && found.Content != nil && found.GetReturnPeriodStartMs() < s.HorizonMs
	}
	if err := s.checkCompleteness(ctx, searches); err != nil {
		return nil, err
	}
	matches := make([]Match, len(searches))
	for index, found := range searches {
		if problem := cmp.Or(found.Problem, found.describeUnusablePayment()); problem != "" {
			matches[index].Problem = problem
			continue
		}
		found.Position = getPosition(found.selected.Cursor)
		found.Entry = &found.selected.Entry
		matches[index] = found.Match
	}
	return matches, nil
}

// findMembers reports, for the owner of each stated settlement account that may be in an agent's own books, whether it is
// or was a member. Each such member has a declaration.
func (s *Source) findMembers(ctx context.Context, payments []*paymentfile.Payment) (map[string]bool, error) {
	isMemberByName := make(map[string]bool)
	for _, payment := range payments {
		owner := chain.GetAccountFirm(payment.Original.SettlementAccount)
		if _, isRead := isMemberByName[owner]; isRead || owner == "" || payment.Original.IsSettlementAccountKnown {
			continue
		}
		if _, isMemberByName[owner] = s.Verifier.GetLatestEpoch().FindValidator(owner); isMemberByName[owner] {
			continue
		}
		declaration, _, err := s.Client.GetDeclaration(ctx, owner)
		if err != nil {
			return nil, fmt.Errorf("find out whether %s, the owner of SttlmAcct, is a member: %w", owner, err)
		}
		isMemberByName[owner] = declaration != client.Declaration{}
	}
	return isMemberByName, nil
}

func (s *Source) searchIndex(ctx context.Context, found *search) error {
	if found.mayBeOrphaned && found.Original.UETR == "" {
		found.Problem = "has a position that may be on another branch of a fork; find the payment in the present feed, " +
			"statement or list of holds, and state the reference that it has there, or OrgnlUETR"
		return nil
	}
	selection := &selection{query: found.query}
	if err := s.visitCandidates(ctx, selection); err != nil {
		return err
	}
	found.selected, found.Problem = selection.getResult()
	if found.selected != nil && found.selected.Kind == chain.KindHold {
		found.Hold = ConvertHoldEnd(found.selected.End)
	} else if found.selected != nil && found.isAnswer() { // A status of a transfer must not select another payer's hold.
		found.selected, found.Problem = nil, "is not among the holds to this firm, but a transfer that has settled"
	}
	if found.selected != nil {
		found.selected = removeDetails(found.selected)
	}
	return nil
}

// removeDetails returns a copy of payment without the details, which may have hundreds of kilobytes.
func removeDetails(payment *history.Received) *history.Received {
	bare := *payment
	bare.Details = nil
	if answer := bare.End.Answer; answer != nil {
		bare.End.Answer = &history.Entry{Entry: client.Entry{Kind: answer.Kind}}
	}
	return &bare
}

func getPosition(cursor client.Cursor) client.Position {
	return client.Position{Height: cursor.Height, Index: cursor.Index}
}

// visitCandidates passes payments that include each candidate to selection.
func (s *Source) visitCandidates(ctx context.Context, selection *selection) error {
	var texts []string
	if unique := cmp.Or(selection.holdReference, selection.Original.UETR); unique != "" {
		texts = []string{unique}
	} else {
		for _, r := range selection.references {
			texts = append(texts, r.text)
		}
	}
	payments, err := s.findAtPosition(selection.query, texts)
	if err != nil || len(payments) > 0 || selection.holdReference != "" {
		selection.visitPayments(payments)
		return err
	}
	return s.Index.ReadReceived(ctx, texts, selection)
}

// findAtPosition returns the payments at the position or the hold reference that q states. Without a proof of that
// operation, it finds them by one of references.
func (s *Source) findAtPosition(q *query, references []string) (payments []*history.Received, err error) {
	if cursor, parseErr := client.ParseCursor(q.position + "-credit"); parseErr == nil {
		payments, err = s.Index.FindReceivedAt(getPosition(cursor))
	}
	position := cmp.Or(strings.TrimPrefix(q.holdReference, history.HoldReferencePrefix), q.position)
	cursor, parseErr := client.ParseCursor(position + "-credit")
	for index := 0; index < len(references) && len(payments) == 0 && cmp.Or(err, parseErr) == nil; index++ {
		payments, err = s.Index.FindReceivedWith(references[index], getPosition(cursor))
	}
	return payments, err
}

// describeUnusablePayment returns why the selected payment, or its absence, allows no return or answer, or "".
func (f *search) describeUnusablePayment() string {
	switch {
	case f.selected == nil && f.isAnswer():
		return "is not among the holds to this firm in its index; check its references"
	case f.selected == nil:
		return "the network does not know; check its references"
	case f.isAnswer():
	case f.Hold.Status == client.HoldOpen:
		return "is an open hold, and has paid nothing yet; reject it, or accept it first"
	case f.Hold.Status == client.HoldRejected || f.Hold.Status == client.HoldExpired:
		return "is a hold that was rejected or has expired, and has paid nothing"
	case f.Content.Amount < f.Operation.Amount || f.Content.Currency != f.Operation.Currency:
		return "has a smaller amount or another currency"
	}
	return ""
}

func (s *Source) isIndexCurrent() bool { return s.Index.GetState().Height >= s.LatestHeight }

// loadOperations sets the operation of each selected payment from its proof in the index or else from the ledger, which
// also has the recent payments from a gap of the index.
func (s *Source) loadOperations(ctx context.Context, searches []*search) error {
	indexed := slices.DeleteFunc(slices.Clone(searches), func(found *search) bool { return found.selected == nil })
	// The index decodes the proofs of a whole block at once.
	slices.SortFunc(indexed, func(a, b *search) int { return history.CompareCursors(a.selected.Cursor, b.selected.Cursor) })
	for _, found := range indexed {
		receipt, err := s.Index.GetReceipt(found.selected.Cursor)
		if errors.Is(err, history.ErrNoProof) {
			continue
		} else if err != nil {
			return err
		}
		operation, _ := receipt.FindOperation(found.selected.Signer, found.selected.ID)
		if found.Content, err = s.copyContent(&operation); err != nil {
			return err
		}
		if err := cmp.Or(ctx.Err(), ProvePublicMemo(ctx, s.Client, s.Verifier, receipt, found.Content)); err != nil {
			return err
		}
	}
	isCurrent := s.isIndexCurrent()
	hasGap := !isCurrent || !s.Index.GetState().StartsAtGenesis
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxLedgerReads)
	for _, found := range searches {
		mayBeAccepted := !isCurrent && !found.isAnswer() && found.Hold.Status != 0 && found.selected.End.Answer == nil
		if found.selected != nil && (found.Content == nil || mayBeAccepted) {
			reads.Go(func() error { return s.loadFromLedger(ctx, found) })
		} else if found.selected == nil && found.Problem == "" && hasGap && !found.isAnswer() {
			reads.Go(func() error { return s.searchLedger(ctx, found) })
		}
	}
	return reads.Wait()
}

// copyContent returns the content of operation, whose texts share the memory of its whole block.
func (s *Source) copyContent(operation *chain.Operation) (*chain.Operation, error) {
	const copyCount = 6 // The content, the operation that embeds it, its batch, its request and its receipt, with slack.
	encoded := codec.Encode(new(operation.GetContent()))
	content, err := codec.Decode(encoded, chain.ReadOperation)
	if err == nil && s.ReserveMemory != nil {
		err = s.ReserveMemory(copyCount * len(encoded))
	}
	return &content, err
}

// ProvePublicMemo verifies the index's receipt of payment if that has a plaintext memo. c embeds such a payment only
// once verifier has seen it in a block, and the validators may have pruned that.
func ProvePublicMemo(
	ctx context.Context, c *client.Client, verifier *client.Verifier, receipt *client.Receipt, payment *chain.Operation,
) error {
	if payment.Memo == "" {
		return nil
	}
	err := verifier.VerifyReceipt(receipt)
	if errors.Is(err, client.ErrRetiredKeys) {
		_, err = client.ConfirmReceipt(ctx, c, receipt)
	}
	if err != nil {
		return fmt.Errorf("verify the receipt of the payment %q: %w", payment.ID, err)
	}
	return nil
}

// fetchState returns nil if the ledger proves no payment of payer with id. That only ever refuses a file.
func (s *Source) fetchState(ctx context.Context, found *search, payer, id string) (*client.PaymentState, error) {
	if isValid := payer != "" && chain.ValidateID(id) == nil; !isValid {
		return nil, nil
	}
	state, err := s.Client.GetPaymentState(ctx, client.LookupKey{Signer: payer, ID: id})
	_, isUnknown := errors.AsType[*client.PendingError](err)
	if isUnknown && !errors.Is(err, client.ErrStale) || errors.Is(err, client.ErrPruned) {
		return nil, ctx.Err()
	} else if err != nil {
		return nil, fmt.Errorf("line %d: look up the payment %q: %w", found.Line, id, err)
	}
	return state, nil
}

// loadFromLedger completes a payment that the index has from a snapshot or from release 0.1.0, or before a gap.
func (s *Source) loadFromLedger(ctx context.Context, found *search) error {
	entry := &found.selected.Entry
	if found.isAnswer() && found.Hold.Status != client.HoldOpen { // Nothing is sent, so the snapshot's record suffices.
		terms := identity.GetEntryTerms(entry)
		found.Content = &chain.Operation{
			Kind: chain.KindHold, ID: entry.ID, ExpiresAtMs: entry.ExpiresAtMs,
			CreatedAtMs: max(entry.TimeMs, entry.ExpiresAtMs-chain.MaxExpiryMs),
			Debit:       terms.Debit, Credit: terms.Credit, Currency: terms.Currency, Amount: terms.Amount,
		}
		return nil
	}
	state, err := s.fetchState(ctx, found, entry.Signer, entry.ID)
	switch {
	case state != nil && state.Receipt.GetPosition() == getPosition(entry.Cursor):
		found.Content = new(state.Operation.GetContent())
		if state.Status == client.HoldAccepted {
			found.Hold = ConvertPaymentState(state)
		}
	case found.Content != nil:
	case found.isAnswer():
		found.Problem = "is a hold from before the index, and no endpoint has its block; use the firm's older index or " +
			"an archive validator as --endpoint, or pass its receipt to `wickerline accept` or `reject` with --original"
	case cmp.Or(found.Hold.AcceptedAtMs, entry.TimeMs) < s.HorizonMs:
		found.Problem = "is older than the ID retention, and the index has no proof of it; use the firm's complete " +
			"index or, if it was not returned yet, pay it back as a new one"
	default:
		found.Problem = "is in a pruned block, and the index has no proof of it; pass an archive validator as --endpoint"
	}
	return err
}

// searchLedger finds a payment from a gap of the index, if the return names its payer and its ID.
func (s *Source) searchLedger(ctx context.Context, found *search) error {
	payer := chain.GetAccountFirm(found.terms.Debit)
	state, err := s.fetchState(ctx, found, payer, cmp.Or(found.Original.UETR, found.Original.TransactionID))
	if state == nil || state.Operation.Kind != chain.KindTransfer && state.Operation.Kind != chain.KindHold {
		return err
	}
	var payments []*history.Received
	for _, entry := range client.DecryptEntries(state.Receipt, s.Index.GetState().Firm, s.Client.GetKeyring()) {
		if entry.Cursor.Side == client.SideCredit && entry.Signer == payer && entry.ID == state.Operation.ID {
			payments = append(payments, &history.Received{Entry: entry})
		}
	}
	selection := &selection{query: found.query}
	selection.visitPayments(payments)
	if found.selected, found.Problem = selection.getResult(); found.selected == nil {
		return nil
	}
	found.Content = new(state.Operation.GetContent())
	found.Hold = ConvertPaymentState(state)
	if state.Status == client.HoldEnded {
		found.Problem = "is a hold of which the ledger does not show whether it has paid; use the firm's complete index"
	}
	return nil
}
