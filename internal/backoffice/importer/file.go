// Package importer validates a payment file as a whole and then settles its payments.
//
// It keeps no record of earlier imports. The ledger's rule of one outcome per ID makes a second import
// return the first one's results, and its limit on an operation's age covers IDs that it has forgotten.
package importer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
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
	// Client, if not nil, lets Validate check accounts and dates against the network.
	Client *client.Client
	// Verifier is Client's.
	Verifier *client.Verifier
	// OnProgress, if not nil, receives the number of payments read so far.
	OnProgress func(paymentCount int)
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

	spool *spool
}

// Close removes the temporary file.
func (f *File) Close() error { return f.spool.close() }

// validator is the paymentfile.Handler that builds a File.
type validator struct {
	*File
	ctx     context.Context
	options Options
	// nowMs and retention are zero without a client.
	nowMs     int64
	retention time.Duration
	// linesByID holds a 128-bit hash of each ID, which takes half the memory of the text.
	linesByID map[[16]byte]int
	accounts  map[accountUse]int // The line of the first use.
}

// Validate reads input completely. Problems in the file are in the result; an error means that it
// could not be checked. The caller closes the result.
func Validate(ctx context.Context, input io.Reader, options Options) (*File, error) {
	v := &validator{
		File: &File{Totals: make(money.Totals)}, ctx: ctx, options: options,
		linesByID: make(map[[16]byte]int), accounts: make(map[accountUse]int),
	}
	if options.Client != nil {
		latest, err := options.Client.GetCommit(ctx, 0)
		if err != nil {
			return nil, fmt.Errorf("read the latest block: %w", err)
		}
		v.nowMs = max(time.Now().UnixMilli(), latest.Header.TimeMs)
		v.retention = time.Duration(options.Verifier.GetLatestEpoch().Parameters.IDRetentionMs) * time.Millisecond
	}
	var err error
	if v.spool, err = createSpool(); err != nil {
		return nil, err
	}
	if err = paymentfile.Read(input, options.Options, v); err == nil && options.Client != nil {
		err = v.checkAccounts()
	}
	if err != nil {
		_ = v.Close()
		return nil, err
	}
	if v.PaymentCount == 0 && v.ProblemCount == 0 {
		v.HandleProblem(paymentfile.Problem{Line: 1, Message: "the file holds no payments"})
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
		return &paymentfile.Problem{Line: payment.Line, Message: fmt.Sprintf("the file has more than %d payments; split it", maxPayments)}
	}
	operation := &payment.Operation
	v.PaymentCount++
	v.Totals.Add(operation.Currency, operation.Amount)
	if v.options.OnProgress != nil {
		v.options.OnProgress(v.PaymentCount)
	}
	digest := sha256.Sum256([]byte(operation.ID))
	if earlierLine, isRepeated := v.linesByID[[16]byte(digest[:])]; isRepeated {
		v.reportProblem(payment.Line, "id %q is already used on line %d", operation.ID, earlierLine)
	} else {
		v.linesByID[[16]byte(digest[:])] = payment.Line
	}
	if chain.GetAccountFirm(operation.Debit) != v.options.Signer {
		v.reportProblem(payment.Line, "id %q debits %s, which is not an account of the signer %q", operation.ID, operation.Debit, v.options.Signer)
	} else if operation.Debit == operation.Credit {
		v.reportProblem(payment.Line, "id %q debits and credits the same account, %s", operation.ID, operation.Debit)
	}
	if v.options.Client != nil {
		v.checkDates(payment)
		v.recordAccountUse(payment.Line, operation.Debit, operation.Currency)
		v.recordAccountUse(payment.Line, operation.Credit, operation.Currency)
	}
	return cmp.Or(v.ctx.Err(), v.spool.appendPayment(payment))
}

func (v *validator) checkDates(payment *paymentfile.Payment) {
	formatTime := func(timeMs int64) string { return time.UnixMilli(timeMs).UTC().Format(time.RFC3339) }
	switch operation := &payment.Operation; {
	case operation.CreatedAtMs < v.nowMs-v.retention.Milliseconds():
		v.reportProblem(payment.Line, "id %q was created at %s, more than the network's ID retention of %v ago; an earlier import may have paid it, so check a statement before you give it a new date",
			operation.ID, formatTime(operation.CreatedAtMs), v.retention)
	case operation.CreatedAtMs > v.nowMs:
		v.reportProblem(payment.Line, "id %q has the creation time %s, which is in the future", operation.ID, formatTime(operation.CreatedAtMs))
	case payment.NotBeforeMs > v.nowMs:
		v.reportProblem(payment.Line, "id %q has a settlement date in the future, and transfers settle at once; import the file on that date", operation.ID)
	}
}
