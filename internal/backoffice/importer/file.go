// Package importer validates a payment file as a whole and then settles its payments.
//
// The ledger's rule of one outcome per ID makes a second import of a file return the first one's results, on any
// machine. A payment that comes again with another ID or date is found through the Journal and the firm's index.
package importer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
	"github.com/wickerline/wickerline/money"
)

const (
	// maxPayments and maxProblems bound memory: a payment costs about 50 bytes during validation.
	maxPayments = 10_000_000
	maxProblems = 100_000
)

// Options configure Validate.
type Options struct {
	paymentfile.Options
	// Signer is the firm whose accounts the file debits.
	Signer string
	// Client, if not nil, lets Validate check accounts, dates and returns against the network. Submit requires that.
	Client *client.Client
	// SkipsAccounts leaves the check of accounts, and of the age of payments, to the ledger.
	SkipsAccounts bool
	// Journal and Index, where not nil, reveal earlier imports of a payment.
	Journal *Journal
	Index   *history.Index
	// OpenCurrentIndex, if not nil, returns the firm's index at a current height, or nil. Submit calls it at most once,
	// to learn how the holds of an earlier import have ended.
	OpenCurrentIndex func() *history.Index
	// IsAtomic settles all payments or none. IsPrepared means that the caller will use Prepare, not Submit.
	IsAtomic, IsPrepared bool
	// KeyRole is that of the key that signs. IsKeyless means that there is none, which a dry run allows.
	KeyRole   chain.KeyRole
	IsKeyless bool
	// IsHeld sends every payment as a hold, not only those to an account that requires it. Each lasts HoldLifetime.
	IsHeld       bool
	HoldLifetime time.Duration
	// DeadlineMargin is the longest time from the submission of a payment to its execution.
	DeadlineMargin time.Duration
	// Verifier is Client's.
	Verifier *client.Verifier
	// OnProgress, if not nil, receives the number of payments read so far.
	OnProgress func(paymentCount int)
}

// isTooLate reports whether a payment that is submitted at nowMs could execute at or after deadlineMs, if that is not
// 0.
func (o *Options) isTooLate(deadlineMs, nowMs int64) bool {
	return deadlineMs != 0 && nowMs+o.DeadlineMargin.Milliseconds() >= deadlineMs
}

// File is a payment file that has been read to its end. Its valid payments are held in a temporary
// file, so that exactly what was validated is submitted.
type File struct {
	PaymentCount int
	Totals       money.Totals
	Notices      []string
	// Problems holds the first problems, by line. ProblemCount counts all of them.
	Problems     []paymentfile.Problem
	ProblemCount int

	options                      Options
	instructions, journalRecords *spool
	// screenedAccounts holds the credit accounts of other firms that require holds.
	screenedAccounts map[string]bool
	// fundedAccounts holds the debit accounts whose available balance covers all their payments.
	fundedAccounts map[string]bool
}

// Close removes the temporary files.
func (f *File) Close() error { return errors.Join(f.instructions.close(), f.journalRecords.close()) }

// validator is the paymentfile.Handler that builds a File.
type validator struct {
	*File
	ctx context.Context
	// blockTimeMs is the time of the latest block, before which nothing can settle; nowMs is the later of it and the
	// local clock. Without a client, both are the local clock, and retention and horizonMs are zero.
	blockTimeMs, nowMs, horizonMs int64
	retention                     time.Duration
	// linesByID holds a 128-bit hash of each identifier, which takes half the memory of the text.
	linesByID map[[16]byte]int32
	accounts  map[accountUse]*accountDemand
	// lateCount counts the payments whose settlement date is over.
	lateCount int
	// firstPrivateLine is that of the first payment with a memo or details, or 0.
	firstPrivateLine int
	// hasNewPayments means that not every ID is known to be consumed.
	hasNewPayments bool
	queue          []*instruction
	buffer         []byte
}

// Validate reads input completely. Problems in the file are in the result; an error means that it
// could not be checked. The caller closes the result.
func Validate(ctx context.Context, input io.Reader, options Options) (*File, error) {
	nowMs := time.Now().UnixMilli()
	v := &validator{
		File: &File{
			Totals: make(money.Totals), options: options,
			screenedAccounts: make(map[string]bool), fundedAccounts: make(map[string]bool),
		},
		ctx: ctx, blockTimeMs: nowMs, nowMs: nowMs, linesByID: make(map[[16]byte]int32),
		accounts: make(map[accountUse]*accountDemand),
	}
	if options.Client != nil {
		latest, err := options.Client.GetCommit(ctx, 0)
		if err != nil {
			return nil, fmt.Errorf("read the latest block: %w", err)
		}
		v.blockTimeMs, v.nowMs = latest.Header.TimeMs, max(nowMs, latest.Header.TimeMs)
		v.retention = time.Duration(options.Verifier.GetLatestEpoch().Parameters.IDRetentionMs) * time.Millisecond
		v.horizonMs = v.nowMs - v.retention.Milliseconds()
	}
	var err error
	if v.instructions, err = createSpool(); err == nil {
		v.journalRecords, err = createSpool()
	}
	if err == nil {
		err = paymentfile.Read(input, options.Options, v)
	}
	if err == nil {
		err = v.flushInstructions()
	}
	if err == nil && options.Client != nil {
		err = v.checkWithNetwork()
	}
	if err != nil {
		_ = v.Close()
		return nil, err
	}
	if v.PaymentCount == 0 && v.ProblemCount == 0 {
		v.HandleProblem(paymentfile.Problem{Line: 1, Message: "the file holds no payments"})
	}
	if v.lateCount > 0 {
		v.HandleNotice(fmt.Sprintf(
			"%d payments have a settlement date that is over; those that are not paid yet settle now", v.lateCount))
	}
	slices.SortStableFunc(v.Problems, func(a, b paymentfile.Problem) int { return cmp.Compare(a.Line, b.Line) })
	return v.File, nil
}

func (v *validator) HandleNotice(notice string) { v.Notices = append(v.Notices, notice) }

func (v *validator) HandleProblem(problem paymentfile.Problem) {
	if v.ProblemCount++; v.ProblemCount <= maxProblems {
		v.Problems = append(v.Problems, problem)
	}
}

func (v *validator) reportProblem(line int, format string, arguments ...any) {
	v.HandleProblem(paymentfile.Problem{Line: line, Message: fmt.Sprintf(format, arguments...)})
}

func (v *validator) HandlePayment(payment *paymentfile.Payment) error {
	if v.PaymentCount == maxPayments {
		return &paymentfile.Problem{
			Line: payment.Line, Message: fmt.Sprintf("the file has more than %d payments; split it", maxPayments),
		}
	}
	operation := &payment.Operation
	v.PaymentCount++
	v.Totals.Add(operation.Currency, operation.Amount)
	if v.options.OnProgress != nil {
		v.options.OnProgress(v.PaymentCount)
	}
	v.checkIsUnique(payment.Line, operation.ID)
	if payment.SecondID != "" && payment.SecondID != operation.ID {
		v.checkIsUnique(payment.Line, payment.SecondID)
	}
	if chain.GetAccountFirm(operation.Debit) != v.options.Signer {
		v.reportProblem(payment.Line, "id %q debits %s, which is not an account of the signer %q", operation.ID,
			operation.Debit, v.options.Signer)
	} else if operation.Debit == operation.Credit {
		v.reportProblem(payment.Line, "id %q debits and credits the same account, %s", operation.ID, operation.Debit)
	}
	if v.firstPrivateLine == 0 && (operation.Memo != "" || operation.Details != nil) {
		v.firstPrivateLine = payment.Line
	}
	if v.options.IsAtomic && (v.PaymentCount == chain.MaxGroupLegs+1 || payment.Original != nil) {
		v.reportProblem(payment.Line, "an all-or-nothing file has at most %d payments, and no returns",
			chain.MaxGroupLegs)
	}
	v.checkDates(payment)
	if v.options.Client != nil && !v.options.SkipsAccounts {
		v.recordAccountUse(payment.Line, operation.Debit, operation.Currency, operation.Amount)
		v.recordAccountUse(payment.Line, operation.Credit, operation.Currency, 0)
	}
	return cmp.Or(v.ctx.Err(), v.queueInstruction(&instruction{Payment: *payment}))
}

// checkKeyRole keeps the ledger from consuming the ID of a payment that the key may not sign alone.
func (v *validator) checkKeyRole(line int, operation *client.Operation) {
	limit, isPermitted := v.options.KeyRole.FindLimit(operation.Currency)
	switch {
	case !isPermitted || limit.MaxAmount > 0 && operation.Amount > limit.MaxAmount:
		v.reportProblem(line, "id %q is outside the limits of this payment key", operation.ID)
	case limit.ApprovalThreshold > 0 && operation.Amount > limit.ApprovalThreshold && !v.options.IsPrepared:
		v.reportProblem(line, "id %q needs a second signature; import it with --atomic --prepare FILE", operation.ID)
	}
}

func (v *validator) checkIsUnique(line int, identifier string) {
	normalized, _ := normalizeIdentifier(identifier)
	digest := sha256.Sum256([]byte(normalized))
	if earlierLine, isRepeated := v.linesByID[[16]byte(digest[:])]; isRepeated {
		v.reportProblem(line, "id %q is already used on line %d", identifier, earlierLine)
	} else {
		v.linesByID[[16]byte(digest[:])] = int32(line)
	}
}

func formatTime(timeMs int64) string { return time.UnixMilli(timeMs).UTC().Format(time.RFC3339) }

func (v *validator) checkDates(payment *paymentfile.Payment) {
	switch line, operation := payment.Line, &payment.Operation; {
	case payment.NotBeforeMs > v.blockTimeMs:
		v.reportProblem(line,
			"id %q must not settle before %s, and payments settle at once; import the file from then on",
			operation.ID, formatTime(payment.NotBeforeMs))
	case v.options.isTooLate(payment.DeadlineMs, v.nowMs):
		v.reportProblem(line, "id %q must settle before %s, which is past or less than %v away; a statement shows "+
			"whether an earlier import paid it",
			operation.ID, formatTime(payment.DeadlineMs), v.options.DeadlineMargin)
	case operation.CreatedAtMs < v.horizonMs && !v.options.SkipsAccounts:
		v.reportProblem(line,
			"id %q is dated %s, more than the network's ID retention of %v ago; an earlier import may have paid it, "+
				"so check a statement before you give it a new date", operation.ID, formatTime(operation.CreatedAtMs),
			v.retention)
	case operation.CreatedAtMs > v.nowMs:
		v.reportProblem(line, "id %q has the creation time %s, which is in the future", operation.ID,
			formatTime(operation.CreatedAtMs))
	case payment.SettlementDayEndMs != 0 && payment.SettlementDayEndMs <= v.nowMs:
		v.lateCount++
	}
}

// checkWithNetwork finds, before anything is submitted, what would otherwise stop the import part of the way.
func (v *validator) checkWithNetwork() error {
	if err := v.checkAccounts(); err != nil {
		return err
	}
	if v.firstPrivateLine != 0 {
		probe := client.NewTransfer(v.options.Signer+"/a", v.options.Signer+"/b", 1, "EUR")
		probe.Memo = "probe"
		_, err := v.options.Client.EncryptDetails(v.ctx, probe)
		if errors.Is(err, client.ErrNoPrivateDetails) ||
			errors.Is(err, client.ErrNoEncryptionKey) && !v.options.IsKeyless {
			v.reportProblem(v.firstPrivateLine, "%v", err)
		}
	}
	if v.options.IsAtomic && v.ProblemCount == 0 && v.PaymentCount > 0 {
		if _, _, err := v.buildGroup(v.ctx, v.options.Client); err != nil {
			v.reportProblem(1, "the file cannot settle as one group: %v", err)
		}
		if v.hasNewPayments {
			v.checkGroupTotals()
		}
	}
	return nil
}

// checkGroupTotals applies the key's role to the sum per currency, as the ledger does for a group.
func (v *validator) checkGroupTotals() {
	for currency, total := range v.Totals {
		sum := total.ConvertToUnits(client.Currency{}).Num()
		if !sum.IsInt64() {
			sum.SetInt64(math.MaxInt64)
		}
		v.checkKeyRole(1, &client.Operation{ID: "total " + currency, Currency: currency, Amount: sum.Int64()})
	}
}
