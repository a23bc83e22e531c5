package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

const (
	firstSeriesPayment  = "<InstrId>i1</InstrId>" + transactionID + firstUETR
	secondSeriesPayment = "<InstrId>i2</InstrId>" + transactionID + secondUETR
	seriesReferences    = "<OrgnlEndToEndId>a</OrgnlEndToEndId><OrgnlTxId>1</OrgnlTxId>"
	acceptedStatus      = "<TxSts>ACCP</TxSts>"
	// zonelessError is how early a CreDtTm in UTC is read if it has no zone.
	zonelessError = 14 * time.Hour
)

func (f *fixture) advanceTimeAsPayee(duration time.Duration) {
	f.advanceTime(duration)
	f.useClient(1, nil)
}

func TestRepeatedReturnNeverPaysALaterPayer(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		for _, creationError := range []time.Duration{0, zonelessError} {
			for references, expected := range map[string]string{
				seriesReferences: "fits 2 payments",
				"<OrgnlInstrId>i1</OrgnlInstrId>" + seriesReferences: "settled earlier",
			} {
				f := startXMLFixture(t)
				require.Equal(t, "settled", f.importText(f.buildPayment("a", firstSeriesPayment, "1")))
				f.advanceTimeAsPayee(time.Minute)
				refund := buildBareReturn(f.GetTime().Add(-creationError), references, "1")
				require.Equal(t, "settled", f.importText(refund))
				require.Equal(t, "settled", f.importAsOtherPayer(f.buildPayment("a", secondSeriesPayment, "7")))
				require.Contains(t, f.importText(refund), expected)
				f.requireCredited(700)
			}
		}
	})
}

func TestRepeatedAnswerNeverAcceptsALaterHold(t *testing.T) {
	for name, endHold := range map[string]func(*fixture){
		"accepted": func(*fixture) {},
		"expired":  func(f *fixture) { f.advanceTime(2 * time.Hour) },
		"rejected": func(f *fixture) { f.rejectHold(firstUETRText) },
	} {
		for _, creationError := range []time.Duration{0, zonelessError} {
			runWithFixture(t, fmt.Sprint(name, creationError), func(f *fixture) {
				t := f.t
				f.options.IsHeld = true
				require.Equal(t, "held", f.importText(f.buildPayment("a", firstSeriesPayment, "1")))
				endHold(f)
				f.advanceTimeAsPayee(time.Minute)
				createdAt := f.GetTime().Add(-creationError)
				answer := buildAnswersAt(createdAt, seriesReferences+acceptedStatus)
				require.Regexp(t, "^(settled|rejected hold_released)", f.importText(answer))
				require.Equal(t, "held", f.importAsOtherPayer(f.buildPayment("a", secondSeriesPayment, "7")))
				require.Contains(t, f.importText(answer), "fits 2 payments")
				byUETR := seriesReferences + strings.ReplaceAll(secondUETR, "UETR", "OrgnlUETR")
				require.Equal(t, "settled", f.importText(buildAnswersAt(createdAt, byUETR+acceptedStatus)))
			})
		}
	}
}

func TestMessageIDOrDateSelectsAHoldWhoseReferencesAnEndedOneHad(t *testing.T) {
	today := apitest.StartTime.Add(-time.Minute)
	for name, element := range map[string]string{
		"MsgId": "<OrgnlGrpInf><OrgnlMsgId>n</OrgnlMsgId></OrgnlGrpInf>",
		"date":  "<OrgnlTxRef>" + buildDate(today) + "</OrgnlTxRef>",
	} {
		runWithFixture(t, name, func(f *fixture) {
			f.declareRules(chain.TxIDIsUniquePerDate)
			f.options.IsHeld = true
			first := buildCreditTransfer(today, transactionID+firstUETR, buildDate(today.Add(-day)))
			require.Equal(f.t, "held", f.importText(first))
			f.rejectHold(firstUETRText)
			require.Equal(f.t, "held",
				f.importText(changeMessageID(buildCreditTransfer(today, transactionID, buildDate(today)))))
			f.useClient(1, nil)
			answer := buildAnswersAt(today.Add(-zonelessError),
				"<OrgnlEndToEndId>customer-a</OrgnlEndToEndId><OrgnlTxId>1</OrgnlTxId>"+acceptedStatus+element)
			require.Equal(f.t, "settled", f.importText(answer))
			require.Equal(f.t, "settled earlier", f.importText(answer))
			f.requireCredited(25)
		})
	}
}

func TestReleasedHoldIsNoCandidateOfAReturn(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		f.options.IsHeld = true
		require.Equal(t, "held", f.importText(f.buildPayment("a", firstSeriesPayment, "1")))
		f.options.IsHeld = false
		require.Equal(t, "settled", f.importAsOtherPayer(f.buildPayment("a", secondSeriesPayment, "7")))
		refund := buildBareReturn(f.GetTime(), seriesReferences, "7")
		require.Contains(t, f.importText(refund), "fits 2 payments")
		f.advanceTimeAsPayee(2 * time.Hour)
		require.Equal(t, "settled", f.importText(refund))
		f.requireCredited(0)
	})
}

func TestAnswerIsRefusedBeforeItsCreationTime(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		f.options.IsHeld = true
		f.options.HoldLifetime = day
		require.Equal(t, "held", f.importText(f.buildPayment("a", firstSeriesPayment, "1")))
		f.advanceTimeAsPayee(time.Minute)
		answer := buildAnswersAt(f.GetTime().Add(2*time.Hour), seriesReferences+acceptedStatus)
		require.Contains(t, f.importText(answer), "is in the future")
		f.advanceTimeAsPayee(3 * time.Hour)
		require.Equal(t, "settled", f.importText(answer))
	})
}

func TestAcceptedGapDoesNotLetAnAnswerSelectAHold(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		machine := f.startPayeeIndexAtSnapshot()
		createdAt := f.GetTime().Truncate(time.Second).Add(time.Minute)
		f.advanceTime(createdAt.Sub(f.GetTime()) + time.Millisecond)
		hold := client.NewHold(debitAccount, creditAccount, 1, "EUR", time.Hour)
		hold.ID = "1"
		require.True(t, f.commitOperation(0, hold).IsApplied())
		f.advanceTimeAsPayee(time.Minute)
		f.machine = machine
		f.options.AcceptsIncompleteHistory = true
		require.Contains(t, f.importText(buildAnswersAt(createdAt, buildAnswer("1", "ACCP"))), "may precede the index")
		problem := f.importText(buildAnswersAt(f.GetTime(), buildAnswer("1", "ACCP")))
		require.Contains(t, problem, "may precede the index")
		require.Equal(t, "settled",
			f.importText(buildAnswersAt(f.GetTime(), extractSuggestedElement(t, problem)+buildAnswer("1", "ACCP"))))
	})
}

func TestUnreadablePaymentWithTheStatedTermsIsACandidate(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		require.Equal(t, "settled", f.importText(f.buildPayment("a", transactionID, "1")))
		unreadable := client.NewTransfer("firm-002/account-0", creditAccount, 100, "EUR")
		unreadable.ID = chain.DeriveKey("firm-002", "1")
		unreadable.EncryptedDetails = strings.Repeat("x", 256)
		require.True(t, f.commitOperation(2, unreadable).IsApplied())
		f.advanceTimeAsPayee(time.Minute)
		for _, f.options.AcceptsIncompleteHistory = range []bool{false, true} {
			require.Contains(t, f.importText(buildBareReturn(f.GetTime(), seriesReferences, "1")),
				"no configured key decrypts")
		}
		require.Equal(t, "settled", f.importText(buildReturn(f.GetTime(), seriesReferences, "1")), "it names the payer")
	})
}

func (f *fixture) rejectHold(id string) { f.answerHold(id, client.NewReject) }

func TestReturnFromBeforeProtocolV5KeepsItsForwardedOriginal(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV4})
		payment := f.buildKeylessPayment(f.buildPayment("a", firstSeriesPayment, "1"), false)
		require.True(t, f.commitOperation(0, payment).IsApplied())
		refund := buildBareReturn(f.GetTime(), "<OrgnlInstrId>i2</OrgnlInstrId>"+seriesReferences, "1")
		f.advanceTime(time.Minute)
		f.activateProtocol(chain.ProtocolV5)
		f.useClient(1, nil)
		require.Equal(t, "settled", f.importText(refund))
		require.Equal(t, "settled", f.importAsOtherPayer(f.buildPayment("a", secondSeriesPayment, "7")))
		require.Contains(t, f.importText(refund), "fits 2 payments")
		f.requireCredited(700)
	})
}
