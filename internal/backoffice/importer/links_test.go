package importer

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
)

// requireLinked checks that the SDK reports no failure for id in a lookup or for an operation of each of kinds.
func (f *fixture) requireLinked(id string, kinds ...client.Kind) {
	payer := f.config.Client
	state, err := payer.GetPaymentState(f.t.Context(), client.LookupKey{Signer: f.config.Signer, ID: id})
	require.NoError(f.t, err)
	require.Equal(f.t, client.PaymentDuplicate, state.Status)
	_, err = payer.GetOperationStatus(f.t.Context(), client.LookupKey{Signer: f.config.Signer, ID: id})
	if state.Receipt.Result.OriginalOutcome.IsSuccess() {
		require.NoError(f.t, err)
	} else {
		require.ErrorIs(f.t, err, client.ErrLinkedIdentifier)
	}
	for _, kind := range kinds {
		operation := client.NewTransfer(debitAccount, creditAccount, 100, "EUR")
		operation.ID, operation.CreatedAtMs = id, f.GetTime().UnixMilli()
		if kind == client.KindCancel {
			operation = payer.BuildCancel(operation)
		}
		_, err = payer.Submit(f.t.Context(), operation)
		require.ErrorIs(f.t, err, client.ErrLinkedIdentifier, kind)
		operation.CheckedThroughMs = operation.CreatedAtMs
		require.Equal(f.t, client.OutcomeRefused, f.commitOperation(0, operation).Outcome, "for a program without an SDK")
	}
}

func TestSDKReportsNoFailureForALinkedUETRThatPaysAfterADeclaration(t *testing.T) {
	runWithFixture(t, "UETR", func(f *fixture) {
		require.Equal(f.t, "settled", f.importText(f.buildPayment("a", transactionID, "1")))
		f.passTime(month)
		require.Equal(f.t, possibleDuplicateText, f.importText(f.buildPayment("b", transactionID+firstUETR, "2")))
		f.requireLinked(firstUETRText)
		f.declareRules(chain.TxIDMayRepeat)
		f.passTime(time.Hour)
		require.Equal(f.t, "settled", f.importText(f.buildPayment("b", transactionID+firstUETR, "2")))
		f.requireLinked(firstUETRText, client.KindTransfer, client.KindCancel)
		f.requireCredited(300)
	})
}

func TestSDKReportsNoFailureForANewIdentifierOfAForgottenPayment(t *testing.T) {
	for _, expected := range []string{"settled earlier", possibleDuplicateText} {
		runWithFixture(t, expected, func(f *fixture) {
			createdAt := f.GetTime()
			require.Equal(f.t, "settled", f.importText(buildCreditTransfer(createdAt, transactionID, "")))
			f.passTime(month)
			text := buildCreditTransfer(createdAt, transactionID+firstUETR, "")
			if expected == possibleDuplicateText {
				text = f.buildPayment("b", transactionID+firstUETR, "1")
			}
			require.Equal(f.t, expected, f.importText(text))
			f.requireLinked(firstUETRText, client.KindTransfer, client.KindCancel)
			f.requireCredited(25)
		})
	}
}

func TestKeyThatIsTheAliasOfACancelStaysADuplicateOfThatCancel(t *testing.T) {
	runWithFixture(t, "alias", func(f *fixture) {
		transfer := client.NewTransfer(debitAccount, creditAccount, 100, "EUR")
		_, err := f.config.Client.Submit(f.t.Context(),
			client.Operation{Kind: client.KindCancel, ID: "order", CreatedAtMs: transfer.CreatedAtMs})
		require.NoError(f.t, err)
		transfer.Keys[0], err = f.config.Client.DeriveReferenceKey(f.t.Context(), "order")
		require.NoError(f.t, err)
		receipt, err := f.config.Client.Submit(f.t.Context(), transfer)
		require.NoError(f.t, err)
		require.Equal(f.t, client.OutcomeCancelled, receipt.Result.OriginalOutcome)
	})
}

func TestSpooledInstructionKeepsTheKeyOfItsOriginal(t *testing.T) {
	expected := resolution{unboundMask: 1, originalKey: "key", respelledIndex: 1}
	record, err := (&instruction{earlier: expected}).encodeRecord()
	require.NoError(t, err)
	decoded, err := decodeInstruction(record)
	require.NoError(t, err)
	require.Equal(t, expected, decoded.earlier)
}

func TestUETRBesideARespelledTransactionIDStaysUnpaidUntilThatMayRepeat(t *testing.T) {
	compact := strings.ReplaceAll(version7UUID, "-", "")
	upperCase := strings.ToUpper(compact)
	for _, spellings := range [][2]string{{compact, upperCase}, {upperCase, compact}} {
		for _, age := range []time.Duration{time.Hour, month} {
			runWithFixture(t, spellings[0]+","+age.String(), func(f *fixture) {
				require.Equal(f.t, "settled", f.importText(f.buildPayment("a", "<TxId>"+spellings[0]+"</TxId>"+secondUETR, "1")))
				f.passTime(age)
				respelled := "<TxId>" + spellings[1] + "</TxId>" + firstUETR
				require.Equal(f.t, possibleDuplicateText, f.importText(f.buildPayment("a", respelled, "1")))
				require.Equal(f.t, possibleDuplicateText, f.importText(f.buildPayment("a", firstUETR, "1")))
				f.requireLinked(firstUETRText)
				f.requireCredited(100)

				f.declareRules(chain.TxIDMayRepeat)
				f.passTime(time.Hour)
				require.Equal(f.t, "settled", f.importText(f.buildPayment("a", respelled, "1")))
				f.requireCredited(200)
			})
		}
	}
}

func TestWithdrawnIDInTheFormOfALinkKeyIsCancelled(t *testing.T) {
	runWithFixture(t, "withdrawal", func(f *fixture) {
		id := chain.LinkKeyPrefix + strings.Repeat("a", 32)
		text := csvHeader + buildRow(id, f.GetTime(), debitAccount, creditAccount, "1,EUR")
		prepared := f.prepareText(text)
		for range 2 {
			require.NoError(f.t, f.withdrawPrepared(prepared))
			require.Regexp(f.t, "^cancelled", f.importText(text))
			require.Equal(f.t, "failed", f.describeState(id))
			require.Equal(f.t, client.OutcomeCancelled, f.commitOperation(0, prepared[0]).Outcome)
		}
	})
}

func TestLateWithdrawalCancelsNoPaidIDInTheFormOfALinkKey(t *testing.T) {
	runWithFixture(t, "withdrawal", func(f *fixture) {
		id := chain.LinkKeyPrefix + strings.Repeat("a", 32)
		prepared := f.prepareText(csvHeader + buildRow(id, f.GetTime(), debitAccount, creditAccount, "1,EUR"))
		require.True(f.t, f.commitOperation(0, prepared[0]).IsApplied())
		f.passTime(month)
		require.Error(f.t, f.withdrawPrepared(prepared))
		_, err := f.config.Client.GetOperationStatus(f.t.Context(), client.LookupKey{Signer: f.config.Signer, ID: id})
		require.ErrorIs(f.t, err, client.ErrPruned)
		require.Equal(f.t, "settled", f.describeState(id))
	})
}

func TestOverlappingImportsMeetUnderTheRandomUUIDOfATransactionID(t *testing.T) {
	digits := strings.ReplaceAll(firstUETRText, "-", "")
	for _, spelling := range []string{digits, strings.ToUpper(digits)} {
		for _, isUETRFirst := range []bool{false, true} {
			runWithFixture(t, spelling, func(f *fixture) {
				texts := []string{f.buildPayment("a", "<TxId>"+spelling+"</TxId>"+secondUETR, "1"), f.buildPayment("a", firstUETR, "1")}
				if isUETRFirst {
					slices.Reverse(texts)
				}
				overlapping := f.validate(texts[1])
				require.Equal(f.t, "settled", f.importText(texts[0]))
				require.Equal(f.t, possibleDuplicateText, f.submitFile(overlapping))
				require.Equal(f.t, "settled earlier", f.importText(texts[0]))
				f.requireCredited(100)
			})
		}
	}
}

func TestProgramCannotPayTheUUIDOfATransactionIDThatAnImportHasBound(t *testing.T) {
	digits := "<TxId>" + strings.ReplaceAll(version7UUID, "-", "") + "</TxId>"
	for earlier, expected := range map[string]string{"": "settled earlier", transactionID: possibleDuplicateText} {
		for _, age := range []time.Duration{time.Hour, month} {
			runWithFixture(t, expected+","+age.String(), func(f *fixture) {
				require.Equal(f.t, "settled", f.importText(f.buildPayment("a", earlier+firstUETR, "1")))
				repeat := f.buildPayment("a", digits+firstUETR, "1")
				f.passTime(age)
				for range 2 {
					require.Equal(f.t, expected, f.importText(repeat))
				}
				transfer := client.NewTransfer(debitAccount, creditAccount, 100, "EUR")
				transfer.ID = version7UUID
				transfer.CreatedAtMs = f.GetTime().UnixMilli()
				transfer.CheckedThroughMs = transfer.CreatedAtMs
				result := f.commitOperation(0, transfer)
				require.True(f.t, result.OriginalOutcome == client.OutcomeSettled ||
					result.Reason == chain.ReasonPreconditionFailed, result)
				require.Equal(f.t, "settled", f.describeState(firstUETRText))
				f.requireCredited(100)
			})
		}
	}
}
