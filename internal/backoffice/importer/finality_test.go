package importer

import (
	"fmt"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
)

const day = 24 * time.Hour

var firstUETRText = strings.TrimSuffix(strings.TrimPrefix(firstUETR, "<UETR>"), "</UETR>")

// buildPayment returns a message with one payment of customer. Its creation time changes only with advanceTime.
func (f *fixture) buildPayment(customer, identifiers, amount string) string {
	offset := time.Duration(f.ClockOffsetMs.Load()) * time.Millisecond
	text := buildCreditTransfer(f.startedAt.Add(offset-time.Minute), identifiers, "")
	return strings.NewReplacer("customer-a", customer, "0.25", amount).Replace(text)
}

// passTime advances the chain's time, and replaces the client by one whose batches are valid then.
func (f *fixture) passTime(duration time.Duration) {
	f.advanceTime(duration)
	f.useClient(0, nil)
}

func (f *fixture) setRetention(retention time.Duration) {
	result := f.commitChange(nil, governance.Action{
		Kind: governance.SetParameter, Name: "id_retention_ms", Value: uint64(retention.Milliseconds()),
	})
	require.Equal(f.t, client.OutcomeSettled, result.Outcome)
	for range 10 { // The next epoch starts.
		f.CommitBlock()
	}
}

// withdrawPrepared is `wickerline prepared withdraw`. It fails unless every payment is cancelled.
func (f *fixture) withdrawPrepared(operations []client.Operation) error {
	withdrawal, err := f.newImporter().BuildWithdrawal(f.t.Context(), operations, false)
	require.NoError(f.t, err)
	for _, cancel := range withdrawal.Cancels {
		if outcome := f.commitOperation(0, cancel).Outcome; outcome != client.OutcomeCancelled {
			return fmt.Errorf("the cancel of %q is a %s", cancel.ID, outcome)
		}
	}
	return f.newImporter().CheckWithdrawn(f.t.Context(), operations, false)
}

func TestSettledUETRWithAnotherAmountIsNotPaidUnderAnotherID(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		require.Equal(t, "settled", f.importText(f.buildPayment("a", transactionID, "1")))
		require.Equal(t, "settled earlier", f.importText(f.buildPayment("a", transactionID+firstUETR, "1")))
		f.moveToAnotherMachine()
		require.Equal(t, "conflict possible_duplicate", f.importText(f.buildPayment("a", firstUETR, "2")))
		require.Equal(t, chain.OutcomeSettled, f.cancelID(firstUETRText).OriginalOutcome,
			"the ledger must not show the UETR of a paid payment as failed")
	})
}

func TestWithdrawalBindsEveryFormAndNoOtherPayment(t *testing.T) {
	for _, isAtomic := range []bool{false, true} {
		runWithFixture(t, fmt.Sprint("atomic ", isAtomic), func(f *fixture) {
			f.options.IsAtomic = isAtomic
			for _, identifiers := range []string{transactionID + firstUETR, "<TxId>2</TxId>"} {
				require.NoError(f.t, f.withdrawPrepared(f.prepareText(f.buildPayment("a", identifiers, "1"))))
			}
			f.moveToAnotherMachine()
			require.Equal(f.t, "cancelled earlier", f.importText(f.buildPayment("a", transactionID, "1")))
			require.Equal(f.t, "cancelled earlier", f.importText(f.buildPayment("b", "<TxId>2</TxId>"+secondUETR, "2")))
			require.Equal(f.t, "settled", f.importText(f.buildPayment("b", "<TxId>3</TxId>", "2")))
			f.requireCredited(200)
		})
	}
}

func TestPreparedPaymentThatWasPaidWithAnotherTimeIsNoConflict(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		prepared := f.prepareText(buildCreditTransfer(time.Now().Add(-time.Hour), firstUETR, ""))
		f.moveToAnotherMachine()
		require.Equal(t, "settled", f.importText(buildCreditTransfer(time.Now(), firstUETR, "")))
		require.ErrorContains(t, f.checkPrepared(prepared), "may be the one")
	})
}

func TestFailedGroupStaysFailedAfterTheRetentionIsLengthened(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		buildRows := func(amount string) string {
			now := f.GetTime().Add(-time.Minute)
			return csvHeader + buildRow("a", now, debitAccount, creditAccount, "1,EUR") +
				buildRow("b", now, debitAccount, creditAccount, amount)
		}
		f.options.IsAtomic = true
		require.Regexp(t, "^rejected", f.importText(buildRows("20000,EUR")))
		f.passTime(10 * day)
		f.setRetention(month)
		f.options.IsAtomic = false
		f.moveToAnotherMachine()
		require.NotContains(t, f.importText(buildRows("1,EUR")), "settled,")
	})
}

func TestPaidPaymentIsNotCheckedAsANewOne(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		require.Equal(t, "settled", f.importText(f.buildPayment("a", transactionID, "1")))
		f.moveToAnotherMachine()
		f.options.KeyRole.Limits = []chain.KeyLimit{{Currency: "EUR", ApprovalThreshold: 1, DailyAmount: 1}}
		require.Equal(t, "settled earlier", f.importText(f.buildPayment("a", transactionID+firstUETR, "1")))
	})
}

func TestOutcomesOutliveTheirBlocks(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixtureWith(t, apitest.Options{Store: blocklog.Options{SegmentBytes: 4096}})
		f.cancelID("1")
		require.Equal(t, "cancelled earlier", f.importText(f.buildPayment("a", transactionID, "1")))
		f.cancelID("2")
		f.options.IsHeld = true
		f.options.HoldLifetime = 20 * day
		held := f.buildPayment("b", "<TxId>3</TxId>", "1")
		require.Equal(t, "held", f.importText(held))
		hold, err := f.config.Client.GetPayment(t.Context(), "firm-000", "3")
		require.NoError(t, err)
		f.options.IsHeld = false
		f.passTime(10 * day)
		for range 50 {
			f.CommitBlock()
		}
		indexedHeight := f.CommitBlock().Header.Height
		f.runIndex()
		for _, validator := range f.Validators {
			require.NoError(t, validator.Store.Prune(indexedHeight-10))
		}
		f.useClient(0, nil)

		require.Equal(t, "cancelled earlier", f.importText(f.buildPayment("c", transactionID+firstUETR, "2")))
		require.Equal(t, "cancelled earlier", f.importText(f.buildPayment("d", "<TxId>2</TxId>"+secondUETR, "2")))
		require.Equal(t, "cancelled earlier", f.importText(f.buildPayment("e", transactionID, "3")))
		require.Equal(t, "held earlier", f.importText(held))
		accept, err := chain.BuildAccept("accept", f.GetTime().UnixMilli(), hold)
		require.NoError(t, err)
		require.Equal(t, client.OutcomeSettled, f.commitOperation(1, accept).Outcome)
		require.Equal(t, "settled earlier", f.importText(held))
	})
}

func TestRedatedGroupSettlesAfterALegWasTooOld(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		buildRows := func(age time.Duration) string {
			return csvHeader + buildRow("a", f.GetTime().Add(-age), debitAccount, creditAccount, "1,EUR") +
				buildRow("b", f.GetTime().Add(-time.Minute), debitAccount, creditAccount, "1,EUR")
		}
		f.options.IsAtomic = true
		group := f.prepareText(buildRows(6 * day))[0]
		f.passTime(2 * day)
		require.Equal(t, chain.ReasonLegTooOld, f.commitOperation(0, group).Reason)
		f.moveToAnotherMachine()
		require.Equal(t, "settled, settled", f.importText(buildRows(time.Minute)))
	})
}

func TestScreenedAccountGetsAHoldWithoutNetworkChecks(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		requirement := client.NewOperation(chain.KindRequireHolds)
		requirement.Credit = creditAccount
		f.commitOperation(1, requirement)
		f.options.SkipsAccounts = true
		require.Equal(t, "held", f.importText(buildFile(1)))
	})
}

func TestPaymentIsNotSentWhileItsFundingIsUndecided(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		const emptyAccount = "firm-000/empty"
		f := startXMLFixture(t)
		opening := client.NewOperation(client.KindOpenAccount)
		opening.Credit = emptyAccount
		opening.Currency = "EUR"
		f.commitOperation(0, opening)
		f.options.SkipsAccounts = true
		buildRows := func(fundingAge time.Duration) string {
			return csvHeader + buildRow("funding", time.Now().Add(-fundingAge), debitAccount, emptyAccount, "5,EUR") +
				buildRow("funded", time.Now().Truncate(time.Hour), emptyAccount, creditAccount, "5,EUR")
		}
		require.Equal(t, "refused created_too_long_ago, not_submitted funding_pending", f.importText(buildRows(month)))
		f.moveToAnotherMachine()
		require.Equal(t, "settled, settled", f.importText(buildRows(0)))
	})
}

func TestSettledReturnIsRepeatedAfterItsOriginalIsOld(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		require.Equal(t, "settled", f.importText(f.buildPayment("a", transactionID, "1")))
		f.passTime(6 * day)
		f.useClient(1, nil)
		text := buildReturn(f.GetTime().Add(-time.Minute), "<RtrId>r</RtrId><OrgnlTxId>1</OrgnlTxId>", "0.05")
		require.Equal(t, "settled", f.importText(text))
		for _, duration := range []time.Duration{25 * time.Hour, 3 * day} { // The ledger then forgets the original.
			f.advanceTime(duration)
			f.useClient(1, nil)
			require.Equal(t, "settled earlier", f.importText(text))
			require.Contains(t, f.importText(strings.NewReplacer(">r<", ">s<", "0.05", "0.96").Replace(text)),
				"leave only 0.95 EUR")
		}
	})
}

func TestHoldsAboveTheLimitAreFoundBeforeTheyConsumeTheirIDs(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		protocol := f.Genesis.Parameters.GetProtocol()
		holdLimit := sort.Search(maxPayments, func(count int) bool {
			return ledger.IsAtHoldLimit(protocol, int64(count), 0, int64(count))
		})
		f.options.IsHeld = true
		require.Equal(t, "held", f.importText(f.buildPayment("a", transactionID, "1")))
		require.Contains(t, f.importText(buildFile(holdLimit)), fmt.Sprint("would have ", holdLimit+1, " open holds"))
		require.Empty(t, f.validate(buildFile(holdLimit-1)).Problems)
	})
}

func TestSearchesForTheLegsOfAGroupAreRepeatedIfItsCopyIsIndexedBetweenThem(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		f.options.IsAtomic = true
		text := buildFile(2)
		repeat := f.validate(text)
		require.Equal(t, "settled, settled", f.importText(text))
		require.NoError(t, repeat.importer.UseLookups(t.Context(), f.CommitBlock().Header.Height,
			func(index *history.Index) error {
				v := &fileValidator{File: repeat}
				searches := []paymentSearch{{}, v.searchPayment(repeat.lastChunk[1], index)} // The first preceded the block.
				v.repeatUnusedSearches(searches, index)
				require.Equal(t, OutcomeSettled, searches[0].found.Outcome)
				return nil
			}))
	})
}
