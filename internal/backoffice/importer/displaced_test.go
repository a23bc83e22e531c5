package importer

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
)

const (
	firstSeriesPayment  = "<InstrId>i1</InstrId>" + transactionID + firstUETR
	secondSeriesPayment = "<InstrId>i2</InstrId>" + transactionID + secondUETR
	secondReferences    = "<OrgnlInstrId>i2</OrgnlInstrId><OrgnlEndToEndId>a</OrgnlEndToEndId><OrgnlTxId>1</OrgnlTxId>"
	// zonelessError is how early a CreDtTm in UTC is read if it has no zone.
	zonelessError = 14 * time.Hour
)

func (f *fixture) advanceTimeAsPayee(duration time.Duration) {
	f.advanceTime(duration)
	f.useClient(1, nil)
}

func TestRepeatedReturnWithAnEarlyCreationTimeDoesNotPayALaterPayer(t *testing.T) {
	f := startXMLFixture(t)
	require.Equal(t, "settled", f.importText(f.buildPayment("a", firstSeriesPayment, "1")))
	f.advanceTime(time.Minute)
	f.useClient(1, nil)
	refund := buildBareReturn(f.getTime().Add(-zonelessError), secondReferences, "1")
	require.Equal(t, "settled", f.importText(refund))
	f.advanceTime(time.Hour)
	require.Equal(t, "settled", f.importAsOtherPayer(f.buildPayment("a", secondSeriesPayment, "7")))
	require.Contains(t, f.importText(refund), "fits 2 payments")
	f.requireCredited(700)
}

func TestRepeatedAnswerWithAnEarlyCreationTimeDoesNotAcceptALaterHold(t *testing.T) {
	f := startXMLFixture(t)
	f.options.IsHeld = true
	f.options.HoldLifetime = day
	require.Equal(t, "held", f.importText(f.buildPayment("a", firstSeriesPayment, "1")))
	f.advanceTimeAsPayee(time.Minute)
	answer := buildAnswersAt(f.getTime().Add(-zonelessError), secondReferences+"<TxSts>ACCP</TxSts>")
	require.Equal(t, "settled", f.importText(answer))
	f.advanceTime(time.Hour)
	require.Equal(t, "held", f.importAsOtherPayer(f.buildPayment("a", secondSeriesPayment, "7")))
	require.Contains(t, f.importText(answer), "fits 2 payments")
	f.requireCredited(100)
}

func TestReleasedHoldDoesNotLetALaterPaymentDisplaceAnOriginal(t *testing.T) {
	f := startXMLFixture(t)
	f.declareRulesOf(2, chain.TxIDMayRepeat)
	require.Equal(t, "settled", f.importText(f.buildPayment("a", firstSeriesPayment, "1")))
	f.advanceTime(time.Minute)
	refund := buildBareReturn(f.getTime(), secondReferences, "1")
	f.advanceTime(time.Hour)
	f.options.IsHeld = true
	f.options.HoldLifetime = time.Hour
	require.Equal(t, "held", f.importAsOtherPayer(f.buildPayment("a", secondSeriesPayment, "7")))
	f.advanceTime(day)
	f.options.IsHeld = false
	retry := "<InstrId>i2</InstrId>" + transactionID + "<UETR>3f2b8c1e-5d4a-4b6c-9e7f-0a1b2c3d4e5f</UETR>"
	require.Equal(t, "settled", f.importAsOtherPayer(f.buildPayment("a", retry, "8")))
	require.Contains(t, f.importText(refund), "fits 2 payments")
	f.requireCredited(900)
}

func TestOldPaymentOfASeriesDoesNotPreventAReturnWithAnEarlyCreationTime(t *testing.T) {
	f := startXMLFixture(t)
	f.declareRules(chain.TxIDMayRepeat)
	require.Equal(t, "settled", f.importText(f.buildPayment("a", firstSeriesPayment, "1")))
	f.advanceTimeAsPayee(time.Minute)
	require.Equal(t, "settled",
		f.importText(buildBareReturn(f.getTime(), strings.Replace(secondReferences, "i2", "i1", 1), "1")))
	f.passTime(month)
	require.Equal(t, "settled", f.importText(f.buildPayment("a", secondSeriesPayment, "1")))
	f.advanceTimeAsPayee(time.Minute)
	refund := buildBareReturn(f.getTime().Add(-zonelessError), secondReferences, "1")
	for _, expected := range []string{"settled", "settled earlier"} {
		require.Equal(t, expected, f.importText(refund))
		f.requireCredited(0)
	}
}

func TestReturnOfAnotherPaymentOfASeriesDoesNotPreventAReturn(t *testing.T) {
	f := startXMLFixture(t)
	require.Equal(t, "settled", f.importText(f.buildPayment("a", firstSeriesPayment, "1")))
	require.Equal(t, "settled", f.importAsOtherPayer(f.buildPayment("a", secondSeriesPayment, "1")))
	createdAt := f.getTime().Add(-zonelessError)
	for _, expected := range []string{"settled", "settled earlier"} {
		for _, references := range []string{strings.Replace(secondReferences, "i2", "i1", 1), secondReferences} {
			require.Equal(t, expected, f.importText(buildBareReturn(createdAt, references, "1")))
		}
		f.requireCredited(0)
	}
}

func TestAnswerIsRefusedBeforeItsCreationTime(t *testing.T) {
	f := startXMLFixture(t)
	f.options.IsHeld = true
	f.options.HoldLifetime = day
	require.Equal(t, "held", f.importText(f.buildPayment("a", firstSeriesPayment, "1")))
	f.advanceTimeAsPayee(time.Minute)
	answer := buildAnswersAt(f.getTime().Add(2*time.Hour), secondReferences+"<TxSts>ACCP</TxSts>")
	require.Contains(t, f.importText(answer), "is in the future")
	f.advanceTimeAsPayee(3 * time.Hour)
	require.Equal(t, "settled", f.importText(answer))
	require.Equal(t, "held", f.importAsOtherPayer(f.buildPayment("a", secondSeriesPayment, "7")))
	require.Contains(t, f.importText(answer), "fits 2 payments")
	f.requireCredited(100)
}

// advanceToNextSecond returns the start of a second that follows every block so far, and has just begun.
func (f *fixture) advanceToNextSecond() time.Time {
	start := f.getTime().Truncate(time.Second).Add(time.Minute)
	f.advanceTimeAsPayee(start.Sub(f.getTime()) + time.Millisecond)
	return start
}

// On a slow machine the later hold misses the second of the CreDtTm, with the same expected result.
func TestRepeatedAnswerDoesNotAcceptAHoldFromTheSecondOfItsCreationTime(t *testing.T) {
	f := startXMLFixture(t)
	f.options.IsHeld = true
	require.Equal(t, "held", f.importText(f.buildPayment("a", firstSeriesPayment, "1")))
	answer := buildAnswersAt(f.advanceToNextSecond(), secondReferences+"<TxSts>ACCP</TxSts>")
	require.Equal(t, "settled", f.importText(answer))
	require.Equal(t, "held", f.importAsOtherPayer(f.buildPayment("a", secondSeriesPayment, "7")))
	require.Contains(t, f.importText(answer), "fits 2 payments")
	f.requireCredited(100)
}

var holdEndActions = map[string]func(*fixture){
	"expired":  func(f *fixture) { f.advanceTime(2 * time.Hour) },
	"rejected": func(f *fixture) { f.rejectHold(firstUETRText) },
}

func TestRepeatedAnswerToAnEndedHoldDoesNotAcceptAHoldFromTheSecondOfItsCreationTime(t *testing.T) {
	for name, endHold := range holdEndActions {
		t.Run(name, func(t *testing.T) {
			f := startXMLFixture(t)
			f.options.IsHeld = true
			require.Equal(t, "held", f.importText(f.buildPayment("a", firstSeriesPayment, "1")))
			endHold(f)
			answer := buildAnswersAt(f.advanceToNextSecond(), secondReferences+"<TxSts>ACCP</TxSts>")
			require.Contains(t, f.importText(answer), "rejected hold_released")
			require.Equal(t, "held", f.importAsOtherPayer(f.buildPayment("a", secondSeriesPayment, "7")))
			require.Contains(t, f.importText(answer), "fits 2 payments")
			f.requireCredited(0)
		})
	}
}

func TestRepeatedAnswerToAnEndedHoldWithAnEarlyCreationTimeDoesNotAcceptALaterHold(t *testing.T) {
	for name, endHold := range holdEndActions {
		t.Run(name, func(t *testing.T) {
			f := startXMLFixture(t)
			f.options.IsHeld = true
			require.Equal(t, "held", f.importText(f.buildPayment("a", firstSeriesPayment, "1")))
			endHold(f)
			f.advanceTimeAsPayee(time.Minute)
			createdAt := f.getTime().Add(-zonelessError)
			answer := buildAnswersAt(createdAt, secondReferences+"<TxSts>ACCP</TxSts>")
			require.Contains(t, f.importText(answer), "rejected hold_released")
			require.Equal(t, "held", f.importAsOtherPayer(f.buildPayment("a", secondSeriesPayment, "7")))
			require.Contains(t, f.importText(answer), "fits 2 payments")
			f.requireCredited(0)

			uniqueReferences := secondReferences + strings.ReplaceAll(secondUETR, "UETR", "OrgnlUETR")
			require.Equal(t, "settled", f.importText(buildAnswersAt(createdAt, uniqueReferences+"<TxSts>ACCP</TxSts>")))
			f.requireCredited(700)
		})
	}
}

func (f *fixture) rejectHold(id string) {
	f.answerHold(id, func(hold client.Operation) (client.Operation, error) {
		return chain.BuildReject("reject", f.getTime().UnixMilli(), hold)
	})
}
