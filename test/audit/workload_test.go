package audit

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
)

const (
	// openingBalance is low, so that the order of execution decides whether many transfers settle.
	openingBalance = 5000
	maxAmount      = 1000
	maxPlainAmount = 5
	// maxHTTPSubmissions bounds the concurrent HTTP submissions; the SDK carries the rest.
	maxHTTPSubmissions = 128
	maxRetryRoundDelay = 5 * time.Second
)

var currencies = []string{"EUR", "JPY"}

// signerClients holds both clients of one firm or of the issuer.
type signerClients struct {
	sdk      *client.Client
	http     *httpClient
	clerkKey ed25519.PrivateKey // A second payment key, with limits.
	dailyKey ed25519.PrivateKey // A third, with a daily limit.
}

func (a *audit) addSubmission(s submission) {
	// Submit passes on only 1 KiB a second of batches that are too old. The ID still needs a receipt from a retry.
	if strings.Contains(s.Failure, "created_too_long_ago: every operation") &&
		time.Since(time.UnixMilli(s.Operation.CreatedAtMs)) > *idRetention {
		s.Failure = ""
	}
	if s.Receipt != nil {
		a.addSighting(s.Via, s.Receipt.Position.Height, s.Receipt.BlockHash)
		s.IsTooOld = s.Receipt.Result.Reason == reasonCreatedTooLongAgo
	}
	addEntry(&a.recorder, &a.record.Submissions, s)
}

// convertReceipt copies the fields of a receipt that the SDK claims to have verified. It keeps the outcome that
// the block records.
func convertReceipt(r *client.Receipt) *receipt {
	o := r.Operation
	outcome := r.Result.Outcome
	if r.Result.IsRecordedAsSettled {
		outcome = client.OutcomeSettled
	}
	return &receipt{
		Operation: operation{Signer: r.Signer, ID: o.ID, Kind: uint8(o.Kind), CreatedAtMs: o.CreatedAtMs,
			Amount: o.Amount,
			Debit:  o.Debit, Credit: o.Credit, Currency: o.Currency, Memo: cmp.Or(o.EncryptedDetails, o.Memo),
			IsEncrypted: o.EncryptedDetails != "", ExpiresAtMs: o.ExpiresAtMs, Payload: o.Payload, Keys: o.Keys},
		Result: result{
			Outcome: uint8(outcome), Reason: uint8(r.Result.Reason),
			Original:        position{r.Result.Original.Height, r.Result.Original.Index},
			OriginalOutcome: uint8(r.Result.OriginalOutcome), OriginalKind: uint8(r.Result.OriginalKind),
			MatchIndex: r.Result.MatchIndex, RefusedBatch: batchReference(r.Result.RefusedBatch),
		},
		Position:  position{r.Commit.Header.Height, r.Index},
		BlockHash: r.Commit.Header.ComputeHash(),
	}
}

// convertOperation leaves the encryption to the SDK, whose result must equal the audit's. An approval covers the
// encrypted form, so an approved operation keeps it.
func (a *audit) convertOperation(o operation) client.Operation {
	converted := client.Operation{Kind: client.Kind(o.Kind), ID: o.ID, CreatedAtMs: o.CreatedAtMs, Debit: o.Debit,
		Credit: o.Credit, Currency: o.Currency, Amount: o.Amount, ExpiresAtMs: o.ExpiresAtMs, Payload: o.Payload,
		Approvals: o.Approvals, Precondition: o.Precondition, Keys: o.Keys, CheckedThroughMs: o.CheckedThroughMs}
	switch {
	case !o.IsEncrypted:
		converted.Memo = o.Memo
	case o.Approvals != "":
		converted.EncryptedDetails = o.Memo
	default:
		a.update(func(r *record) { converted.Memo = r.Plaintexts[o.Memo] })
		converted.Details = new(client.Details)
		converted.Details.SetText("Dbtr/Nm", debtorName)
	}
	return converted
}

func (a *audit) hasForeignApprovalKey(o operation) bool {
	approvals := (&client.Operation{Approvals: o.Approvals}).ListApprovals()
	return slices.ContainsFunc(approvals, func(approval chain.Approval) bool {
		approver, key := a.clients[approval.Approver], hash(approval.Key)
		return key != getPublicKey(approver.http.key) && key != getPublicKey(approver.clerkKey)
	})
}

// submitBySDK returns a channel that receives the recorded submission.
func (a *audit) submitBySDK(o operation) <-chan submission {
	done := make(chan submission, 1)
	o = addCheckedThrough(o)
	s := submission{Via: "SDK", Operation: o, KnownHeight: a.getKnownHeight()}
	if a.hasForeignApprovalKey(o) || isProvokedRefusal(o) { // The SDK may not send it, and the ledger must check too.
		a.submitters.Go(func() {
			sender := a.clients[o.Signer].http
			sender.submitBatch(a.t.Context(), rand.IntN(len(a.members)), sender.key, o)
			done <- s
		})
		return done
	}
	a.submitters.Add(1)
	a.backlogCount.Add(1)
	sdk := a.clients[o.Signer].sdk
	startHeight := sdk.GetVerifiedHeight()
	onResult := func(r *client.Receipt, err error) {
		defer a.submitters.Done()
		a.backlogCount.Add(-1)
		refused, isRefused := errors.AsType[*client.RefusedCopyError](err)
		if isRefused {
			r = refused.Receipt
		}
		if ended, hasEnded := errors.AsType[*client.HoldEndedError](err); hasEnded {
			r = ended.Receipt
		}
		if r != nil {
			s.Receipt = convertReceipt(r)
			a.saveReceipt(r)
		}
		if err == nil {
			a.recordSettlement(r, startHeight)
		}
		_, isPending := errors.AsType[*client.PendingError](err)
		if isPending {
			s.PendingCause = fmt.Sprintf("kind %d, ended at %s: %v", o.Kind, formatTime(time.Now()), err)
		}
		if _, isAtVolume := errors.AsType[*client.VolumeError](err); isAtVolume && !isPending {
			s.IsAtVolume = true
		}
		if err != nil && (!isPending || isRefused) && (r == nil || !isModelledRefusal(uint8(r.Result.Reason))) {
			s.Failure = err.Error()
		}
		if err != nil && r != nil && r.Result.Reason == reasonObsoleteForm {
			s.Failure = "the SDK has signed version 1: " + err.Error()
		}
		if isRefused && !isPending {
			s.Failure = "a refused copy is not a PendingError: " + err.Error()
		}
		a.addSubmission(s)
		done <- s
	}
	if err := sdk.SubmitAsync(a.convertOperation(o), onResult); err != nil {
		onResult(nil, err)
	}
	return done
}

func (a *audit) submitByHTTP(random *rand.Rand, operations ...operation) {
	a.submitWithKey(random, a.clients[operations[0].Signer].http.key, operations...)
}

// submitWithKey sends one batch to a random validator after a random delay, so that races go both ways.
func (a *audit) submitWithKey(random *rand.Rand, key ed25519.PrivateKey, operations ...operation) {
	validator, delay := random.IntN(len(a.members)), time.Duration(random.IntN(10))*time.Millisecond
	select {
	case a.httpSlots <- struct{}{}:
		a.submitters.Go(func() {
			time.Sleep(delay)
			a.clients[operations[0].Signer].http.submitBatch(a.t.Context(), validator, key, operations...)
			<-a.httpSlots
		})
	default:
		for _, o := range operations {
			a.submitBySDK(o)
		}
	}
}

func buildCancel(o operation) operation {
	return operation{Signer: o.Signer, ID: o.ID, Kind: kindCancel, CreatedAtMs: o.CreatedAtMs}
}

// pickFirm favours low indexes, so that a few accounts are much busier than the rest.
func (a *audit) pickFirm(random *rand.Rand) string {
	return devnet.GetFirmName(random.IntN(1 + random.IntN(len(a.members))))
}

// buildTransfer numbers IDs per signer, so that different signers use equal IDs.
func (a *audit) buildTransfer(random *rand.Rand, signer string) operation {
	currency := currencies[random.IntN(len(currencies))]
	a.idCountMutex.Lock()
	defer a.idCountMutex.Unlock()
	a.idCounts[signer]++
	return operation{Signer: signer, ID: fmt.Sprint("op-", a.idCounts[signer]), Kind: kindTransfer,
		CreatedAtMs: time.Now().UnixMilli(),
		Debit:       signer + "/" + currency, Credit: a.pickFirm(random) + "/" + currency, Currency: currency,
		Amount: 1 + random.Int64N(maxAmount), Memo: strings.Repeat("é", random.IntN(1+random.IntN(250)))}
}

// buildOperation returns a transfer, an issue or a redemption; some are invalid on purpose.
func (a *audit) buildOperation(random *rand.Rand) operation {
	choice := random.IntN(100)
	signer := a.pickFirm(random)
	if choice < 8 {
		signer = devnet.IssuerName
	}
	o := a.buildTransfer(random, signer)
	switch {
	case choice < 4 || choice == 8:
		o.Kind, o.Debit = kindIssue, ""
	case choice < 8 || choice == 9:
		o.Kind, o.Credit = kindRedeem, ""
	case choice < 14:
		o.Credit = devnet.IssuerName + "/" + o.Currency
	case choice == 14:
		o.Debit = a.pickFirm(random) + "/" + o.Currency
	case choice == 15:
		o.Credit = signer + "/missing"
	case choice == 16:
		o.Credit = a.pickFirm(random) + "/" + currencies[0]
	}
	return o
}

// pickSubmitted returns an earlier operation, half of the time one of the latest.
func (a *audit) pickSubmitted(random *rand.Rand) (o operation) {
	a.update(func(r *record) {
		count := len(r.Submissions)
		window := []int{count, min(count, 50)}[random.IntN(2)]
		o = r.Submissions[count-1-random.IntN(window)].Operation
	})
	return o
}

func (a *audit) submitScenario(random *rand.Rand) {
	if random.IntN(100) < paymentScenarioPercent {
		a.startPaymentScenario(random)
		return
	}
	if random.IntN(100) < controlScenarioPercent {
		a.startControlScenario(random)
		return
	}
	if random.IntN(100) < identityScenarioPercent {
		a.startIdentityScenario(random)
		return
	}
	if a.schemeHeight.Load() > 0 && random.IntN(100) < schemeScenarioPercent {
		a.startSchemeScenario(random)
		return
	}
	o := a.buildOperation(random)
	changed := o
	if random.IntN(2) == 0 || o.Memo == "" {
		changed.Amount++
	} else {
		changed.Memo = "è" + o.Memo[len("è"):] // Other details of equal length are a conflict too.
	}
	o, changed = a.encryptMemo(o), a.encryptMemo(changed)
	buildNext := func() operation { return a.encryptMemo(a.buildTransfer(random, o.Signer)) }
	switch choice := random.IntN(100); {
	case choice < 76:
		a.submitByAnySDK(o)
	case choice < 80: // A batch that mixes new operations with a retry and a copy.
		a.submitByAnySDK(o)
		second := buildNext()
		a.submitByHTTP(random, buildNext(), o, second, buildNext(), second)
	case choice < 83:
		a.submitByAnySDK(o)
		a.submitByHTTP(random, o)
		a.submitByHTTP(random, o)
	case choice < 86:
		a.submitByAnySDK(o)
		a.submitByHTTP(random, changed)
	case choice < 88:
		a.submitByAnySDK(o)
		a.submitByAnySDK(changed)
		a.submitByAnySDK(buildCancel(o))
	case choice < 91:
		a.submitByAnySDK(o)
		a.submitByHTTP(random, buildCancel(o))
	case choice < 94:
		a.submitByHTTP(random, o)
		a.submitByAnySDK(buildCancel(o))
	case choice < 97:
		a.submitByAnySDK(a.pickSubmitted(random))
	default:
		a.submitByHTTP(random, a.pickSubmitted(random))
	}
}

// runOpenLoop calls submit callsPerSecond times a second, with the number of earlier calls, until ctx ends.
func runOpenLoop(ctx context.Context, callsPerSecond float64, submit func(callCount int)) {
	start := time.Now()
	for count := 0; sleepFor(ctx, 5*time.Millisecond); {
		for ; float64(count) < time.Since(start).Seconds()*callsPerSecond && ctx.Err() == nil; count++ {
			submit(count)
		}
	}
}

func (a *audit) generateLoad(ctx context.Context, random *rand.Rand) {
	runOpenLoop(ctx, *rate, func(int) { a.submitScenario(random) })
}

// generatePlainLoad fills blocks with transfers that cost the audit little. The scenarios retry a sample of them.
func (a *audit) generatePlainLoad(ctx context.Context, random *rand.Rand) {
	runOpenLoop(ctx, *plainRate, func(callCount int) {
		signer := a.pickFirm(random)
		a.submitBySDK(operation{Signer: signer, ID: fmt.Sprint("plain-", callCount), Kind: kindTransfer,
			CreatedAtMs: time.Now().UnixMilli(), Debit: signer + "/EUR", Credit: a.pickFirm(random) + "/EUR",
			Currency: "EUR", Amount: 1 + random.Int64N(maxPlainAmount)})
	})
}

// callGroup is a WaitGroup that can be polled.
type callGroup struct {
	sync.WaitGroup
	runningCount atomic.Int64
}

func (g *callGroup) Add(count int) {
	g.runningCount.Add(int64(count))
	g.WaitGroup.Add(count)
}

func (g *callGroup) Done() { g.Add(-1) }

func (g *callGroup) Go(call func()) {
	g.Add(1)
	go func() {
		defer g.Done()
		call()
	}()
}

// waitUntilIdle reports whether every call has ended within timeout.
func (g *callGroup) waitUntilIdle(timeout time.Duration) bool {
	for start := time.Now(); g.runningCount.Load() > 0; time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > timeout {
			return false
		}
	}
	return true
}

// resolvePending submits a retry for every ID without a definite answer, until each has one or recoveryLimit has passed.
// All retries of a round leave at once. A round waits only maxRetryRoundDelay for the calls before it, since one that
// waits for its signer's quota would otherwise keep every other ID from being retried.
func (a *audit) resolvePending(buildRetry func(operation) operation) {
	retries := map[operationKey]<-chan submission{}
	startRetries := func(isDue func(previous <-chan submission) bool) (unresolvedCount int) {
		var unresolved []operation
		a.update(func(r *record) { unresolved = listUnresolved(r) })
		for _, o := range unresolved {
			if isDue(retries[o.getKey()]) {
				retries[o.getKey()] = a.submitBySDK(buildRetry(o))
			}
		}
		return len(unresolved)
	}
	for start := time.Now(); time.Since(start) < recoveryLimit; {
		isIdle := a.submitters.waitUntilIdle(maxRetryRoundDelay)
		hasEnded := func(previous <-chan submission) bool { return previous == nil || len(previous) > 0 }
		if startRetries(hasEnded) == 0 && isIdle {
			return
		}
	}
	a.submitters.Wait()
	// A scenario may have submitted its last operation since.
	startRetries(func(previous <-chan submission) bool { return previous == nil })
	a.submitters.Wait()
}
