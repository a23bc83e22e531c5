package importer

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
)

// checkAccountsOfPayment follows the search for originals, which may supply the accounts.
func (v *fileValidator) checkAccountsOfPayment(i *instruction) {
	operation := &i.Operation
	if operation.Debit == "" || operation.Credit == "" {
		return
	}
	if chain.GetAccountFirm(operation.Debit) != v.Signer {
		v.reportColumnProblem(i.Line, "debit_account",
			"id %q debits %s, which is not an account of the signer %q", operation.ID, operation.Debit, v.Signer)
	} else if operation.Debit == operation.Credit {
		v.reportColumnProblem(i.Line, "credit_account", "id %q debits and credits the same account, %s", operation.ID,
			operation.Debit)
	}
	if v.Client != nil {
		v.recordAccountUse(i.Line, operation.Debit, operation.Currency, operation.Amount)
		v.recordAccountUse(i.Line, operation.Credit, operation.Currency, 0)
	}
}

// checkNewPayment applies the checks that a payment with an outcome has no need of.
func (v *fileValidator) checkNewPayment(i *instruction) {
	v.firstNewLine = cmp.Or(v.firstNewLine, i.Line)
	if demand := v.accountUses[accountUse{i.Operation.Credit, i.Operation.Currency}]; demand != nil && i.Original == nil {
		demand.newCreditCount++
	}
	if column, problem := v.describeNewPaymentProblem(i); problem != "" {
		v.reportColumnProblem(i.Line, column, "id %q %s", i.Operation.ID, problem)
	} else if i.SettlementDayEndMs != 0 && i.SettlementDayEndMs <= v.nowMs {
		v.lateCount++
	}
	v.checkDailyLimit(i)
	if i.sequenceKey != "" {
		v.identifiers.checkLateReturn(i)
	}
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

func (v *fileValidator) describeNewPaymentProblem(i *instruction) (column, problem string) {
	idTimeMs, isGenerated := chain.ParseGeneratedID(i.identifiers.ID)
	switch createdAtMs := i.Operation.CreatedAtMs; {
	case i.lateReturnProblem != "":
		return "", fmt.Sprintf("returns the payment %q, which is older than the ID retention of %v, %s",
			i.Original.GetReference(), v.retention, i.lateReturnProblem)
	case len(v.options.KeyRole.Accounts) > 0 && i.Operation.Debit != "" &&
		!slices.Contains(v.options.KeyRole.Accounts, i.Operation.Debit):
		return "", "is outside the accounts of this payment key"
	case i.NotBeforeMs > v.blockTimeMs:
		return "", fmt.Sprintf("must not settle before %s, and payments settle at once; import the file from then on",
			formatTime(i.NotBeforeMs))
	case v.options.isTooLate(i, v.nowMs):
		return "", fmt.Sprintf("must settle before %s, which is past or less than %v away; a statement shows whether an "+
			"earlier import paid it", formatTime(i.DeadlineMs), v.options.DeadlineMargin)
	case createdAtMs < v.horizonMs && !v.options.SkipsAccounts:
		return "created_at", fmt.Sprintf("is dated %s, and with the ID retention of %v, the IDs before %s have expired; an "+
			"earlier import may have paid it, so check a statement before you give it a new date",
			formatTime(createdAtMs), v.retention, formatTime(v.horizonMs))
	case createdAtMs > v.nowMs:
		return "created_at", fmt.Sprintf("has the creation time %s, which is in the future", formatTime(createdAtMs))
	case isGenerated && idTimeMs != createdAtMs:
		return "id", fmt.Sprintf("has the form of an ID that was generated at %d ms, and the creation time %d ms", idTimeMs,
			createdAtMs)
	}
	return "amount", v.describeKeyRoleProblem(i.Operation.Currency, i.Operation.Amount)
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
	if err := v.checkAccounts(); err != nil {
		return err
	}
	if v.coverage.gap != "" && v.firstNewLine != 0 {
		v.reportProblem(v.firstNewLine, "cannot tell whether this payment was made before: %s", v.coverage.gap)
	}
	if v.blindingErr != nil && v.firstPaymentLine != 0 && !v.options.IsKeyless {
		v.reportProblem(v.firstPaymentLine, "%v", v.blindingErr)
	} else if v.firstPrivateLine != 0 {
		err := v.probeEncryption(v.ctx, v.Client)
		if errors.Is(err, errPublicMemos) || errors.Is(err, client.ErrNoEncryptionKey) && !v.options.IsKeyless {
			v.reportProblem(v.firstPrivateLine, "%v", err)
		}
	}
	if v.firstNewLine == 0 {
		return nil
	}
	// The count reads every open hold. A service's files are small, and the ledger gives each payment its result.
	if (v.options.IsHeld || len(v.screenedAccounts) > 0) && !v.IsService {
		if err := v.checkHoldCounts(); err != nil {
			return err
		}
	}
	if v.options.IsAtomic && v.ProblemCount == 0 {
		if _, err := v.buildGroup(v.ctx, v.lastChunk); err != nil {
			v.reportProblem(1, "the file cannot settle as one group: %v", err)
		}
		v.checkGroupTotals()
		v.checkGroupIsWhole()
	}
	return nil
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
