package importer

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

func TestTransactionIDThatIsUniquePerDateRecursOnlyOnAnotherDate(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		f.declareRules(chain.TxIDIsUniquePerDate)
		first := f.buildDatedPayment(transactionID, 3*day)
		require.Equal(t, "settled", f.importText(first))
		require.Equal(t, possibleDuplicateText,
			f.importText(changeMemo(f.buildDatedPayment(transactionID+firstUETR, 3*day))))
		nextDay := f.buildDatedPayment(transactionID+secondUETR, 2*day)
		require.Equal(t, "settled", f.importText(nextDay))
		require.Equal(t, "settled", f.importText(f.buildDatedPayment(transactionID, day)))
		require.Contains(t, f.importText(f.buildPayment("a", transactionID, "1")), "no IntrBkSttlmDt")
		f.declareRules(0) // A payment keeps its own result under stricter rules.
		require.Equal(t, "settled earlier", f.importText(first))
		require.Equal(t, "settled earlier", f.importText(nextDay))
		f.requireCredited(75)
	})
}

func TestWeeklySeriesWithOneTransactionIDIsPaidIfTransactionIDsMayRepeat(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		f.declareRules(chain.TxIDMayRepeat)
		require.Equal(t, "settled", f.importText(f.buildPayment("a", transactionID+firstUETR, "1")))
		require.Equal(t, "settled earlier", f.importText(f.buildPayment("a", secondTransactionID+firstUETR, "1")))
		f.passTime(7 * day)
		require.Equal(t, "settled", f.importText(f.buildPayment("a", transactionID+secondUETR, "1")))
		require.Contains(t, f.importText(f.buildPayment("a", transactionID, "1")), "nothing identifies the payment")
		f.requireCredited(200)
	})
}

func TestDeclaredEndToEndIDIdentifiesAPayment(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		onlyEndToEndID := f.buildPayment("E123", "", "1")
		require.Contains(t, f.importText(onlyEndToEndID), "wickerline identifiers declare")
		require.Equal(t, "settled", f.importText(f.buildPayment("earlier", transactionID, "1")))
		f.declareRules(chain.EndToEndIDIsUnique)
		concurrent := f.validate(f.buildPayment("E123", secondTransactionID+firstUETR, "2"))
		require.Equal(t, "settled", f.importText(onlyEndToEndID))
		require.Equal(t, "settled earlier", f.importText(onlyEndToEndID))
		require.Equal(t, possibleDuplicateText, f.submitFile(concurrent))
		require.Equal(t, possibleDuplicateText, f.importText(f.buildPayment("earlier", secondUETR, "2")))
		// Results name the first of those payments by its EndToEndId, and the second by its TxId.
		require.Equal(t, possibleDuplicateText, f.importText(f.buildPayment("another", "<TxId>E123</TxId>", "1")))
		require.Equal(t, "settled", f.importText(f.buildPayment("other", "<TxId>earlier</TxId>", "1")))
		twice := buildMessage("FIToFICstmrCdtTrf", time.Now(), buildTransaction("<TxId>3</TxId>", ""),
			buildTransaction("<TxId>4</TxId>", ""))
		require.Contains(t, f.importText(twice), `id "customer-a" is already used`)
		f.requireCredited(300)
	})
}

func TestFileOfPossibleDuplicatesIsPaidAfterTheDeclaration(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		for _, rules := range []chain.IdentifierRules{chain.TxIDIsUniquePerDate, chain.TxIDMayRepeat} {
			f := startXMLFixture(t)
			require.Equal(t, "settled", f.importText(f.buildDatedPayment(transactionID+firstUETR, 2*day)))
			nextDay := f.buildDatedPayment(transactionID+secondUETR, day)
			require.Contains(t, strings.Join(f.validate(nextDay).Notices, ""),
				"1 payments have an identifier of another")
			require.Equal(t, possibleDuplicateText, f.importText(nextDay))
			f.declareRules(rules)
			require.Equal(t, "settled", f.importText(nextDay))
			f.requireCredited(50)
		}
	})
}

func TestFileFromBeforeADeclarationKeepsTheUsesOfItsTransactionID(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		require.Equal(t, "settled", f.importText(buildCreditTransfer(time.Now().Add(-time.Hour), transactionID, "")))
		withUETR := buildCreditTransfer(time.Now().Add(-time.Hour), transactionID+firstUETR, "")
		withdrawn := f.buildPayment("a", secondTransactionID+secondUETR, "1")
		require.NoError(t, f.withdrawPrepared(f.prepareText(f.buildPayment("a", secondTransactionID, "1"))))
		f.declareRules(chain.TxIDMayRepeat)
		require.Equal(t, possibleDuplicateText, f.importText(withUETR))
		require.Regexp(t, "^cancelled", f.importText(withdrawn))
		f.requireCredited(25)
	})
}

func TestDeclarationRefusesThePaymentsThatWereValidatedBeforeIt(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		f.declareRules(chain.TxIDMayRepeat)
		text := f.buildPayment("a", transactionID+firstUETR, "1")
		validated := f.validate(text)
		prepared := f.prepareText(text)
		f.declareRules(0)
		require.Equal(t, "refused history_not_checked", f.submitFile(validated))
		require.ErrorContains(t, f.checkPrepared(prepared), "prepare its file again")
		require.Equal(t, "settled", f.importText(text))
	})
}

func TestIdentifiersOutliveTheirBlindingKey(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		now := time.Now()
		require.Equal(t, "settled", f.importText(buildCreditTransfer(now, firstUETR, "")))
		require.Equal(t, "settled earlier", f.importText(buildCreditTransfer(now, transactionID+firstUETR, "")))
		f.publishEncryptionKey(0, encryptionKey)
		f.declareRules(0)
		f.useClient(0, nil)
		require.Contains(t, f.importText(buildFile(1)), "blinding key")
		f.useClient(0, addEncryptionKey)
		require.Equal(t, "settled earlier", f.importText(buildCreditTransfer(now, transactionID, "")))
		f.requireCredited(25)
	})
}

func TestPreparedPaymentIsSubmittedWithoutTheEncryptionKey(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		f.publishEncryptionKey(0, encryptionKey)
		f.declareRules(0)
		f.passTime(time.Hour)
		f.useClient(0, addEncryptionKey)
		unpaid := f.prepareText(f.buildPayment("a", secondTransactionID+secondUETR, "1"))
		paid := f.prepareText(f.buildPayment("a", transactionID+firstUETR, "1"))
		require.Equal(t, "settled", f.importText(f.buildPayment("a", transactionID, "1")))
		f.moveToAnotherMachine()
		f.useClient(0, nil)
		require.ErrorContains(t, f.checkPrepared(paid), "may be the one")
		require.NoError(t, f.checkPrepared(unpaid))
		require.Equal(t, client.OutcomeSettled, f.commitOperation(0, unpaid[0]).Outcome)
	})
}

func TestUndatedTransactionIDStopsTheDateOfItsSettlement(t *testing.T) {
	for _, identifiers := range []string{transactionID, transactionID + firstUETR} {
		runWithFixture(t, identifiers, func(f *fixture) {
			paidAt := f.GetTime()
			require.Equal(f.t, "settled", f.importText(f.buildPayment("a", identifiers, "1")))
			f.declareRules(chain.TxIDIsUniquePerDate)
			f.passTime(3 * day)
			corrected := buildCreditTransfer(f.GetTime().Add(-time.Minute), transactionID+secondUETR, buildDate(paidAt))
			require.Equal(f.t, possibleDuplicateText, f.importText(changeMemo(corrected)))
			require.Equal(f.t, "settled", f.importText(f.buildDatedPayment(transactionID, day)))
			f.requireCredited(125)
		})
	}
}
