// Package importer validates a payment file as a whole and then settles its payments.
//
// The ledger's rule of one outcome per ID makes a second import of a file return the first one's results, on any
// machine. A payment that comes again with another ID or date is found through the firm's index, which has what any
// machine has committed, and the Journal, which has what this one was about to submit. They only supply candidate IDs:
// the answer for each is the ledger's. A precondition covers what another machine commits after the validation.
package importer

import (
	"cmp"
	"context"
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
	// Journal and Index reveal earlier forms of a payment. Validate brings Index up to date, from Genesis if it is new.
	// Either may be nil, which leaves a gap in the history.
	Journal *Journal
	Index   *history.Index
	Genesis *client.Genesis
	// ReopenIndex, if not nil, opens Index after the caller has closed it, to explain the rejection of a group.
	ReopenIndex func() (*history.Index, error)
	// AcceptsIncompleteHistory pays although earlier payments are missing from Index or unreadable. It is off because
	// one of them may be repeated; turn it on after a check of the file against statements. AcceptedUntilMs accepts
	// only the payments up to that time.
	AcceptsIncompleteHistory bool
	AcceptedUntilMs          int64
	// IdentifierRules has the scope in which the firm's TxIds are unique.
	IdentifierRules chain.IdentifierRules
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
	// OnIndexProgress, if not nil, is called after each block that the index reads.
	OnIndexProgress func(height, lastHeight uint64)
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
	// legIDs and legTimesMs hold the submitted IDs and creation times, up to one more than a group can have.
	// groupID is the ID of the file as one group, and consumedGroupIDs are its IDs that have an outcome.
	legIDs           []string
	legTimesMs       []int64
	groupID          string
	consumedGroupIDs []string
	coverage         coverage
	// blockTimeMs is the time of the latest block at validation, before which nothing can settle.
	blockTimeMs int64
	// latestHeight is the height of that block.
	latestHeight uint64
	// horizonMs is the time before which the ledger may have forgotten IDs, or 0.
	horizonMs int64
	// protocol has the rules of the next block.
	protocol chain.Protocol
	// comparedHeight is latestHeight, or 0 if the chain's protocol has no preconditions.
	comparedHeight uint64
	// hasPublicMemos means that the client publishes memos, and sends no elements.
	hasPublicMemos bool
}

// Close removes the temporary files.
func (f *File) Close() error { return errors.Join(f.instructions.close(), f.journalRecords.close()) }

// fileValidator is the paymentfile.Handler that builds a File.
type fileValidator struct {
	recordSearch
	ctx context.Context
	// nowMs is the later of blockTimeMs and the local clock. Without a client, both are the local clock, and retention
	// is zero.
	nowMs       int64
	retention   time.Duration
	identifiers identifierLines
	accounts    map[accountUse]*accountDemand
	// oldestNewMs is the earliest creation time of a new payment that is no return, or 0.
	oldestNewMs int64
	// newAmounts holds the minor units of the new payments by currency, until they exceed the key's daily limit.
	newAmounts map[string]uint64
	// encryptionErr is why the client cannot send a memo, or nil.
	encryptionErr error
	// lateCount counts the payments whose settlement date is over.
	lateCount int
	// firstPrivateLine is that of the first payment with a memo or details, firstNewLine that of the first whose ID is
	// not known to be consumed, and firstPartyLine that of the first such payment with parties. Each may be 0.
	firstPrivateLine, firstNewLine, firstPartyLine int
	queue                                          []*paymentQuery
	buffer                                         []byte
	// received is nil until the first return or answer.
	received *receivedPayments
	// unlinkedPayments caches the results of listUnlinkedPayments for the queue.
	unlinkedPayments map[chain.Terms][]unlinkedPayment
}

// Validate reads input completely. Problems in the file are in the result; an error means that it
// could not be checked. The caller closes the result.
func Validate(ctx context.Context, input io.Reader, options Options) (*File, error) {
	nowMs := time.Now().UnixMilli()
	v := &fileValidator{
		recordSearch: recordSearch{&File{
			Totals: make(money.Totals), options: options, blockTimeMs: nowMs,
			screenedAccounts: make(map[string]bool), fundedAccounts: make(map[string]bool),
		}},
		ctx: ctx, nowMs: nowMs,
		accounts: make(map[accountUse]*accountDemand), newAmounts: make(map[string]uint64),
	}
	v.identifiers = identifierLines{lines: make(map[[16]byte]int32), reportProblem: v.reportProblem}
	if options.Client != nil {
		if err := v.readNetworkState(); err != nil {
			return nil, err
		}
		v.probeEncryption()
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

func (v *fileValidator) readNetworkState() error {
	payer := v.options.Client
	if v.options.Index != nil {
		payer.AdvanceHeight(v.options.Index.GetState().Height)
	}
	latest, err := payer.GetCommit(v.ctx, 0)
	if err == nil {
		_, err = payer.FetchLatestEpoch(v.ctx) // A vote may have changed the ID retention.
	}
	if err != nil {
		return fmt.Errorf("read the latest block: %w", err)
	}
	if err := v.updateIndex(latest.Header.Height); err != nil {
		return err
	}
	v.latestHeight = latest.Header.Height
	v.blockTimeMs = latest.Header.TimeMs
	v.protocol = v.options.findProtocol(v.latestHeight + 1)
	if v.protocol.HasPreconditions {
		v.comparedHeight = v.latestHeight
	}
	v.nowMs = max(time.Now().UnixMilli(), v.blockTimeMs)
	v.retention = time.Duration(v.options.Verifier.GetLatestEpoch().Parameters.IDRetentionMs) * time.Millisecond
	v.horizonMs = max(v.nowMs-v.retention.Milliseconds(), v.options.Verifier.ComputeIDHorizonMs(v.nowMs))
	return v.findCoverage()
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

func (v *fileValidator) HandlePayment(payment *paymentfile.Payment) error {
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
	return cmp.Or(v.ctx.Err(), v.queueInstruction(&instruction{Payment: *payment}))
}

// checkAccountsOfPayment follows the search for originals, which may supply the accounts.
func (v *fileValidator) checkAccountsOfPayment(i *instruction) {
	operation := &i.Operation
	if operation.Debit == "" || operation.Credit == "" {
		return
	}
	if chain.GetAccountFirm(operation.Debit) != v.options.Signer {
		v.reportProblem(i.Line, "id %q debits %s, which is not an account of the signer %q", operation.ID,
			operation.Debit, v.options.Signer)
	} else if operation.Debit == operation.Credit {
		v.reportProblem(i.Line, "id %q debits and credits the same account, %s", operation.ID, operation.Debit)
	}
	if v.options.Client != nil {
		v.recordAccountUse(i.Line, operation.Debit, operation.Currency, operation.Amount)
		v.recordAccountUse(i.Line, operation.Credit, operation.Currency, 0)
	}
}

// checkNewPayment applies the checks that a payment with an outcome has no need of.
func (v *fileValidator) checkNewPayment(i *instruction) {
	v.firstNewLine = cmp.Or(v.firstNewLine, i.Line)
	if i.Original == nil {
		v.oldestNewMs = min(cmp.Or(v.oldestNewMs, i.submittedAtMs), i.submittedAtMs)
		if demand := v.accounts[accountUse{i.Operation.Credit, i.Operation.Currency}]; demand != nil {
			demand.newCreditCount++
		}
	}
	hasElement := func(path string) bool { return i.Operation.Details.FindElement(path) != nil }
	if slices.ContainsFunc([]string{"Dbtr", "Cdtr", "RtrChain/Dbtr", "RtrChain/Cdtr"}, hasElement) {
		v.firstPartyLine = cmp.Or(v.firstPartyLine, i.Line)
	}
	if problem := v.describeNewPaymentProblem(i); problem != "" {
		v.reportProblem(i.Line, "id %q %s", i.Operation.ID, problem)
	} else if i.SettlementDayEndMs != 0 && i.SettlementDayEndMs <= v.nowMs {
		v.lateCount++
	}
	v.checkDailyLimit(i)
}

// checkDailyLimit reports the payment with which the new ones exceed the key's daily limit. The ledger would pay
// only a part of the file. For a prepared file, the approver's limits may apply instead.
func (v *fileValidator) checkDailyLimit(i *instruction) {
	currency := i.Operation.Currency
	limit, _ := v.options.KeyRole.FindLimit(currency)
	total := v.newAmounts[currency]
	if limit.DailyAmount == 0 || v.options.IsPrepared || total > uint64(limit.DailyAmount) {
		return
	}
	total += uint64(i.Operation.Amount)
	v.newAmounts[currency] = total
	if total > uint64(limit.DailyAmount) {
		v.reportProblem(i.Line, "the new payments in %s up to this one exceed the daily limit of this payment key; "+
			"split the file, or use another key", currency)
	}
}

func (v *fileValidator) describeNewPaymentProblem(i *instruction) string {
	switch createdAtMs := i.Operation.CreatedAtMs; {
	case i.original != nil && !v.protocol.HasPaymentOperations:
		return fmt.Sprintf("is a return, and %v, which has no returns; pay it back as a new payment", client.ErrProtocolV1)
	case i.hasOldOriginal:
		return fmt.Sprintf("returns the payment %q, which %s", i.Original.GetReference(), v.describeOldOriginal())
	case i.NotBeforeMs > v.blockTimeMs:
		return fmt.Sprintf("must not settle before %s, and payments settle at once; import the file from then on",
			formatTime(i.NotBeforeMs))
	case v.options.isTooLate(i.DeadlineMs, v.nowMs):
		return fmt.Sprintf("must settle before %s, which is past or less than %v away; a statement shows whether an "+
			"earlier import paid it", formatTime(i.DeadlineMs), v.options.DeadlineMargin)
	case createdAtMs < v.horizonMs && !v.options.SkipsAccounts:
		return fmt.Sprintf("is dated %s, and the network's ID retention of %v has forgotten the IDs before %s; an "+
			"earlier import may have paid it, so check a statement before you give it a new date",
			formatTime(createdAtMs), v.retention, formatTime(v.horizonMs))
	case max(createdAtMs, i.submittedAtMs) > v.nowMs:
		return fmt.Sprintf("has the creation time %s, which is in the future", formatTime(max(createdAtMs, i.submittedAtMs)))
	}
	return v.describeKeyRoleProblem(i.Operation.Currency, i.Operation.Amount)
}

// describeKeyRoleProblem keeps the ledger from consuming the ID of a payment that the key may not sign alone.
func (v *fileValidator) describeKeyRoleProblem(currency string, amount int64) string {
	switch limit, isPermitted := v.options.KeyRole.FindLimit(currency); {
	case v.options.KeyRole.IsReadOnly || v.options.KeyRole.IsScreeningOnly:
		return "needs another key, since this one is read-only or screening-only"
	case !isPermitted || limit.MaxAmount > 0 && amount > limit.MaxAmount:
		return "is outside the limits of this payment key"
	case limit.ApprovalThreshold > 0 && amount > limit.ApprovalThreshold && !v.options.IsPrepared:
		return "needs a second signature; import the file with --prepare FILE"
	}
	return ""
}

func formatTime(timeMs int64) string { return time.UnixMilli(timeMs).UTC().Format(time.RFC3339) }

// checkWithNetwork finds, before anything is submitted, what would otherwise stop the import part of the way.
func (v *fileValidator) checkWithNetwork() error {
	if err := cmp.Or(v.checkAccounts(), v.findEarlierGroups()); err != nil {
		return err
	}
	v.checkCoverage()
	if (v.options.IsHeld || v.options.IsAtomic || v.options.IsPrepared) && !v.protocol.HasPaymentOperations &&
		v.firstNewLine != 0 {
		v.reportProblem(v.firstNewLine, "%v, which has no holds, groups or approvals; import the file without --hold, "+
			"--atomic and --prepare", client.ErrProtocolV1)
		return nil
	}
	if v.firstPrivateLine != 0 {
		v.checkEncryption()
	}
	if (v.options.IsHeld || len(v.screenedAccounts) > 0) && v.oldestNewMs != 0 {
		v.checkHoldLifetime()
		if err := v.checkHoldCounts(); err != nil {
			return err
		}
	}
	if v.options.IsAtomic && v.ProblemCount == 0 && v.firstNewLine != 0 {
		instructions, err := v.listInstructions()
		if err != nil {
			return err
		}
		if _, err := v.buildGroup(v.ctx, v.options.Client, instructions); err != nil {
			v.reportProblem(1, "the file cannot settle as one group: %v", err)
		}
		v.checkGroupTotals()
	}
	return nil
}

// checkHoldLifetime finds out whether the client sends holds of the file's lifetime.
func (v *fileValidator) checkHoldLifetime() {
	probe := client.NewHold(v.options.Signer+"/a", v.options.Signer+"/b", 1, "EUR", v.options.HoldLifetime)
	probe.CreatedAtMs = min(probe.CreatedAtMs, v.oldestNewMs)
	if _, err := v.options.Client.EncryptDetails(v.ctx, probe); errors.Is(err, client.ErrHoldOutlivesID) {
		v.reportProblem(v.firstNewLine, "%v, counted from the creation time; shorten --hold-for", err)
	}
}

// probeEncryption finds out how the client sends details.
func (v *fileValidator) probeEncryption() {
	probe := client.NewTransfer(v.options.Signer+"/a", v.options.Signer+"/b", 1, "EUR")
	probe.Memo = "probe"
	probe, v.encryptionErr = v.options.Client.EncryptDetails(v.ctx, probe)
	v.hasPublicMemos = v.encryptionErr == nil && probe.Memo != ""
}

// checkEncryption applies to a file with a memo or details.
func (v *fileValidator) checkEncryption() {
	err := v.encryptionErr
	if errors.Is(err, client.ErrNoPrivateDetails) || errors.Is(err, client.ErrNoEncryptionKey) && !v.options.IsKeyless {
		v.reportProblem(v.firstPrivateLine, "%v", err)
	}
	if !v.hasPublicMemos || v.firstPartyLine == 0 {
		return
	}
	if _, err := v.options.Client.ListMembers(v.ctx); errors.Is(err, client.ErrProtocolV1) {
		v.HandleNotice("the payee will not receive the parties and references: protocol 1 carries only a public memo")
	} else {
		v.reportProblem(v.firstPartyLine, "the payment has parties or a reason, which a public memo would drop; "+
			"import the file without --public-memo and without public_memos in the profile")
	}
}

// checkGroupTotals applies the key's role to the sum per currency, as the ledger does for a group.
func (v *fileValidator) checkGroupTotals() {
	for currency, total := range v.Totals {
		sum := total.ConvertToUnits(client.Currency{}).Num()
		if !sum.IsInt64() {
			sum.SetInt64(math.MaxInt64)
		}
		if problem := v.describeKeyRoleProblem(currency, sum.Int64()); problem != "" {
			v.reportProblem(1, "the total in %s %s", currency, problem)
		}
	}
}
