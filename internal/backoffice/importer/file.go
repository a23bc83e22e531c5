package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
	"github.com/wickerline/wickerline/money"
)

const (
	// maxPayments and maxProblems bound memory: a payment costs about 50 bytes during validation.
	maxPayments = 10_000_000
	maxProblems = 100_000
	// chunkSize payments are looked up together. A file of at most one chunk needs no temporary file.
	chunkSize = 4096
)

// Options configure the import of one file.
type Options struct {
	paymentfile.Options
	// SkipsAccounts leaves the check of accounts, and of the age of payments, to the ledger.
	SkipsAccounts bool
	// AcceptsIncompleteHistory pays although earlier payments are missing from the index or unreadable. It is off because
	// one of them may be repeated; turn it on after a check of the file against statements. AcceptedUntilMs accepts
	// only the payments up to that time.
	AcceptsIncompleteHistory bool
	AcceptedUntilMs          int64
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
	// RejectsLatePayments gives the ledger the deadline of each transfer, so that a late one has a final result. It is off
	// for files, whose late payments are better corrected and sent again under their IDs. See journal/decisions/clients/gateway.md.
	RejectsLatePayments bool
	// ReserveMemory, if not nil, receives the size of each earlier payment that a search keeps. An error ends the search.
	ReserveMemory func(byteCount int) error
	// OnProgress, if not nil, receives the number of payments read so far.
	OnProgress func(paymentCount int)
	// OnVolumeWait, if not nil, receives the cause when payments first wait for the firm's volume beyond a timeout.
	OnVolumeWait func(error)
}

// hasLedgerDeadline reports whether the ledger rejects payment after its deadline. A return has no expiry.
func (o *Options) hasLedgerDeadline(payment *paymentfile.Payment) bool {
	return o.RejectsLatePayments && payment.DeadlineMs != 0 && payment.Original == nil
}

// getLastBlockTimeMs returns the deadline of the batches that carry payment, if only that can enforce its own, or else 0.
func (o *Options) getLastBlockTimeMs(payment *paymentfile.Payment) int64 {
	if !o.RejectsLatePayments || o.IsAtomic || payment.DeadlineMs == 0 || o.hasLedgerDeadline(payment) {
		return 0
	}
	return payment.DeadlineMs - 1
}

// isTooLate reports whether the payment of i, if it is submitted at nowMs, could execute at or after its deadline.
func (o *Options) isTooLate(i *instruction, nowMs int64) bool {
	if o.getLastBlockTimeMs(&i.Payment) == 0 {
		nowMs += o.DeadlineMargin.Milliseconds()
	}
	return i.DeadlineMs != 0 && !o.hasLedgerDeadline(&i.Payment) && nowMs >= i.DeadlineMs
}

// File is a payment file that has been read to its end. It keeps its valid payments, so that exactly what was validated
// is submitted.
type File struct {
	PaymentCount int
	Totals       money.Totals
	Notices      []string
	// Problems holds the first problems, by line. ProblemCount counts all of them.
	Problems     []paymentfile.Problem
	ProblemCount int
	// ProblemColumns names the CSV column that a problem concerns, if that is known.
	ProblemColumns map[paymentfile.Problem]string

	*view
	importer *Importer
	options  Options
	coverage coverage
	// spooled holds the instructions before lastChunk, and is nil if there are none.
	spooled   *spool
	lastChunk []*instruction
	// screenedAccounts holds the credit accounts of other firms that require holds.
	screenedAccounts map[string]bool
	// fundedAccounts holds the debit accounts whose available balance covers all their payments.
	fundedAccounts map[string]bool
	// siblingMarkers holds the results of deriveSiblingMarker that are to be cancelled.
	siblingMarkers []string
}

// Close removes the temporary file.
func (f *File) Close() error { return f.spooled.close() }

// fileValidator is the paymentfile.Handler that builds a File.
type fileValidator struct {
	*File
	*Config
	ctx context.Context
	// nowMs is the later of blockTimeMs and the local clock.
	nowMs int64
	// horizonMs is the time before which the ledger may have forgotten IDs, or 0.
	horizonMs   int64
	identifiers identifierLines
	accountUses map[accountUse]*accountDemand
	// newAmounts holds the minor units of the new payments by currency, until they exceed the key's daily limit.
	newAmounts map[string]uint64
	// lateCount counts the new payments whose settlement date is over, and duplicateCount the possible duplicates.
	lateCount, duplicateCount int
	hasInterimStatus          bool
	// firstPaymentLine is that of the first instruction that is no answer, firstPrivateLine that of the first with a memo
	// or details, and firstNewLine that of the first payment whose identifiers are unused. Each may be 0.
	firstPaymentLine, firstPrivateLine, firstNewLine int
}

// Validate reads input completely. Problems in the file are in the result; an error means that it could not be checked.
// The caller closes the result.
func (m *Importer) Validate(ctx context.Context, input io.Reader, options Options) (*File, error) {
	return m.validateSource(ctx, options, func(v *fileValidator) error {
		return paymentfile.Read(input, v.options.Options, v)
	})
}

// ValidatePayments is Validate for payments that are valid as paymentfile.Read would return them, with lines from 1.
func (m *Importer) ValidatePayments(
	ctx context.Context, payments []paymentfile.Payment, options Options,
) (*File, error) {
	return m.validateSource(ctx, options, func(v *fileValidator) (err error) {
		for index := 0; index < len(payments) && err == nil; index++ {
			err = v.HandlePayment(&payments[index])
		}
		return err
	})
}

func (m *Importer) validateSource(
	ctx context.Context, options Options, readPayments func(*fileValidator) error,
) (*File, error) {
	defer m.RetainIndex()()
	view, err := m.loadView(ctx)
	if err != nil {
		return nil, err
	}
	v := &fileValidator{
		File: &File{
			Totals: make(money.Totals), view: view, importer: m, options: options,
			screenedAccounts: make(map[string]bool), fundedAccounts: make(map[string]bool),
		},
		Config: &m.config, ctx: ctx, nowMs: max(time.Now().UnixMilli(), view.blockTimeMs),
		accountUses: make(map[accountUse]*accountDemand), newAmounts: make(map[string]uint64),
	}
	v.identifiers = identifierLines{lines: make(map[[16]byte]int32), reportProblem: v.reportColumnProblem}
	// Without a client the declaration is unknown, and may allow such a payment.
	v.options.HasUniqueEndToEndIDs = v.Client == nil || view.scheme.Declaration.Rules&chain.EndToEndIDIsUnique != 0
	if v.Client != nil {
		v.horizonMs = max(v.nowMs-view.retention.Milliseconds(), v.Verifier.ComputeIDHorizonMs(v.nowMs))
		v.coverage = view.computeCoverage(&options)
	}
	if err = readPayments(v); err == nil {
		v.shareDeadline()
		err = v.checkChunk()
	}
	if err == nil && v.Client != nil {
		err = v.checkWithNetwork()
	}
	if err != nil {
		return nil, errors.Join(err, v.Close())
	}
	v.summarizeFile()
	return v.File, nil
}

func (v *fileValidator) summarizeFile() {
	isAcknowledgement := v.hasInterimStatus && !v.options.IsAtomic && !v.options.IsPrepared
	if v.PaymentCount == 0 && v.ProblemCount == 0 && !isAcknowledgement {
		v.reportProblem(1, "the file holds no payments")
	}
	if v.lateCount > 0 {
		v.HandleNotice(fmt.Sprintf(
			"%d payments have a settlement date that is over; those that are not paid yet settle now", v.lateCount))
	}
	if v.duplicateCount > 0 {
		v.HandleNotice(fmt.Sprintf(
			"%d payments have an identifier of another paid or held payment, and are not sent", v.duplicateCount))
	}
	slices.SortStableFunc(v.Problems, func(a, b paymentfile.Problem) int { return cmp.Compare(a.Line, b.Line) })
}

func (v *fileValidator) HandleNotice(notice string) { v.Notices = append(v.Notices, notice) }

func (v *fileValidator) HandleProblem(problem paymentfile.Problem) {
	if v.ProblemCount++; v.ProblemCount <= maxProblems {
		v.Problems = append(v.Problems, problem)
	}
}

func (v *fileValidator) reportProblem(line int, format string, arguments ...any) {
	v.HandleProblem(paymentfile.Problem{Line: line, Message: fmt.Sprintf(format, arguments...)})
}

func (v *fileValidator) reportColumnProblem(line int, column, format string, arguments ...any) {
	problem := paymentfile.Problem{Line: line, Message: fmt.Sprintf(format, arguments...)}
	if v.ProblemCount < maxProblems {
		if v.ProblemColumns == nil {
			v.ProblemColumns = make(map[paymentfile.Problem]string)
		}
		v.ProblemColumns[problem] = column
	}
	v.HandleProblem(problem)
}

func (v *fileValidator) HandlePayment(payment *paymentfile.Payment) error {
	if payment.IsInterim {
		v.hasInterimStatus = true
		return nil
	}
	if v.PaymentCount == maxPayments {
		return &paymentfile.Problem{
			Line: payment.Line, Message: fmt.Sprintf("the file has more than %d payments; split it", maxPayments),
		}
	}
	operation := &payment.Operation
	v.PaymentCount++
	if v.options.OnProgress != nil {
		v.options.OnProgress(v.PaymentCount)
	}
	if v.firstPrivateLine == 0 && (operation.Memo != "" || operation.Details != nil) {
		v.firstPrivateLine = payment.Line
	}
	if v.options.IsAtomic && (v.PaymentCount == chain.MaxGroupLegs+1 || payment.Original != nil) {
		v.reportProblem(payment.Line, "an all-or-nothing file has at most %d payments, and no returns or answers",
			chain.MaxGroupLegs)
	}
	if len(v.lastChunk) == chunkSize {
		if err := cmp.Or(v.ctx.Err(), v.checkChunk()); err != nil {
			return err
		}
		if err := v.spoolChunk(); err != nil {
			return err
		}
	}
	i := &instruction{Payment: *payment}
	v.dateBeforeDeadline(i)
	v.lastChunk = append(v.lastChunk, i)
	if err := v.waitForCreationTime(payment.WrittenAtMs); err != nil {
		return err
	}
	return v.waitForStartTime(i)
}

// dateBeforeDeadline lets the ledger reject a late payment. An expiry must follow the creation time, and by 1 ms it
// marks a copy of release 0.3.0.
func (v *fileValidator) dateBeforeDeadline(i *instruction) {
	if v.options.hasLedgerDeadline(&i.Payment) {
		i.Operation.CreatedAtMs = min(i.Operation.CreatedAtMs, i.DeadlineMs-2)
	}
}

// runInParallel calls visit for each index below count, on several cores if there are many.
func runInParallel(count int, visit func(index int)) {
	const indexesPerJob = 512
	visitRange := func(start int) error {
		for index := start; index < min(start+indexesPerJob, count); index++ {
			visit(index)
		}
		return nil
	}
	var jobs errgroup.Group
	for start := indexesPerJob; start < count; start += indexesPerJob {
		jobs.Go(func() error { return visitRange(start) })
	}
	_ = errors.Join(visitRange(0), jobs.Wait()) // No job fails.
}

// spoolChunk moves lastChunk to the temporary file.
func (v *fileValidator) spoolChunk() (err error) {
	if v.spooled == nil {
		if v.spooled, err = createSpool(); err != nil {
			return err
		}
	}
	records := make([][]byte, len(v.lastChunk))
	encodingErrors := make([]error, len(records))
	runInParallel(len(records), func(index int) {
		records[index], encodingErrors[index] = v.lastChunk[index].encodeRecord()
	})
	for index := 0; index < len(records) && err == nil; index++ {
		err = cmp.Or(encodingErrors[index], v.spooled.appendRecord(records[index]))
	}
	v.lastChunk = v.lastChunk[:0]
	return err
}

// checkChunk completes the instructions of lastChunk from the index, and checks them.
func (v *fileValidator) checkChunk() error {
	if err := v.findOriginals(); err != nil {
		return err
	}
	checkInstructions := func(index *history.Index) (err error) {
		searches := make([]paymentSearch, len(v.lastChunk))
		runInParallel(len(searches), func(offset int) { searches[offset] = v.searchPayment(v.lastChunk[offset], index) })
		if v.options.IsAtomic {
			v.repeatUnusedSearches(searches, index)
		}
		removeExcludedSharedKeys(v.lastChunk)
		for offset := 0; offset < len(searches) && err == nil; offset++ {
			err = v.checkInstruction(v.lastChunk[offset], &searches[offset], index)
		}
		return err
	}
	if v.Client == nil {
		return checkInstructions(nil)
	}
	return v.importer.UseLookups(v.ctx, 0, checkInstructions)
}

// paymentSearch is what the index says about an instruction. identifierErr is the error of selectIdentifiers.
type paymentSearch struct {
	found              finding
	identifierErr, err error
}

// searchPayment changes only i, so it runs beside those of other instructions. index is nil without a client.
func (v *fileValidator) searchPayment(i *instruction, index *history.Index) (search paymentSearch) {
	if i.isAnswer() {
		return search
	}
	if search.identifierErr = i.selectIdentifiers(v.scheme); search.identifierErr == nil && index != nil {
		search.found, search.err = resolver{index, v.scheme}.resolveWithOriginalAccounts(i)
		if search.err == nil && !search.found.hasUse() {
			search.err = v.addNamingKey(i, index)
		}
	}
	return search
}

// checkInstruction takes the result of searchPayment. index is nil without a client.
func (v *fileValidator) checkInstruction(i *instruction, search *paymentSearch, index *history.Index) (err error) {
	if i.Operation.Currency != "" {
		v.Totals.Add(i.Operation.Currency, i.Operation.Amount)
	}
	if i.isAnswer() {
		if i.original != nil {
			v.checkAnswer(i)
		}
		return nil
	}
	v.firstPaymentLine = cmp.Or(v.firstPaymentLine, i.Line)
	if search.identifierErr != nil && v.Client != nil {
		v.reportProblem(i.Line, "id %q %v", i.Operation.ID, search.identifierErr)
		return nil
	} else if search.err != nil {
		return search.err
	}
	isFirstOfItsAmount := v.identifiers.checkPayment(i, v.scheme)
	if err := v.planSiblingMarker(i, index); err != nil {
		return err
	}
	found := &search.found
	if i.AccountProblem != "" {
		v.reportProblem(i.Line, "%s", i.AccountProblem)
		return nil
	} else if !found.isEqual { // The accounts of a repeat may have been closed since.
		v.checkAccountsOfPayment(i)
	}
	i.earlier = v.coverage.limitResolution(found.resolution)
	if isResumed, err := v.resumeReturn(i, index); isResumed || err != nil {
		return err
	}
	if found.Reason == ReasonPossibleDuplicate {
		v.duplicateCount++
	}
	if found.hasUse() {
		return nil
	}
	if isFirstOfItsAmount && index != nil {
		uses, err := resolver{index, v.scheme}.findUses(v.scheme.DeriveLookupKey(i.deriveReturnID()), endOfHistory)
		if err != nil {
			return err
		}
		i.takesReturnKey = len(uses) == 0
	}
	if problem := v.coverage.describeUnknownHistory(i, found); problem != "" {
		v.reportProblem(i.Line, "%s", problem)
	}
	v.checkNewPayment(i)
	if index != nil {
		err = cmp.Or(resolver{index, v.scheme}.replaceLinkedIdentifiers(i), v.adoptGeneratedID(i, index))
	}
	return err
}
