package importer

import (
	"bytes"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
)

var suggestedElementPattern = regexp.MustCompile(`is meant, state (\w+) (\S+)$`)

// extractSuggestedElement returns the XML element that problem asks for.
func extractSuggestedElement(t *testing.T, problem string) string {
	match := suggestedElementPattern.FindStringSubmatch(problem)
	require.NotNil(t, match, problem)
	return "<" + match[1] + ">" + match[2] + "</" + match[1] + ">"
}

// startPayeeIndexAtSnapshot moves f to a new machine of the payee, and returns its directory.
func (f *fixture) startPayeeIndexAtSnapshot() string {
	f.useClient(1, nil)
	f.moveToAnotherMachine()
	f.CommitBlock()
	index := f.openIndex()
	defer index.Close()
	require.NoError(f.t, index.StartAtSnapshot(bytes.NewReader(f.Validators[0].ExportSnapshot()), f.Genesis))
	return f.machine
}

// sendOtherPayersRow sends 5 EUR with id from firm-002, and leaves f with the payee's client on machine.
func (f *fixture) sendOtherPayersRow(id, expectedOutcome, machine string) {
	f.useClient(2, nil)
	f.moveToAnotherMachine()
	require.Equal(f.t, expectedOutcome,
		f.importText(csvHeader+buildRow(id, time.Now(), "firm-002/account-0", creditAccount, "5,EUR")))
	f.useClient(1, nil)
	f.machine = machine
}

func buildAnswersAt(createdAt time.Time, content string) string {
	return strings.Replace(buildAnswers(content), "2027-01-06T09:30:00Z", createdAt.Format(time.RFC3339), 1)
}

// importAsOtherPayer imports a pacs.008 text from firm-002, and leaves f with the payee's client on its machine.
func (f *fixture) importAsOtherPayer(text string) string {
	machine := f.machine
	f.useClient(2, nil)
	f.moveToAnotherMachine()
	agents, err := paymentfile.ReadAgentMap(strings.NewReader(
		"agent,currency,account\nPAYRDEFF,EUR,firm-002/account-0\nPAYEFRPP,EUR," + creditAccount))
	require.NoError(f.t, err)
	f.options.Agents = agents
	outcome := f.importText(text)
	f.useClient(1, nil)
	f.machine = machine
	return outcome
}

func TestHoldOfASnapshotIsACandidateAndCanBeAnswered(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		for identifiers, expected := range map[string]string{
			transactionID: "fits 2 payments", transactionID + firstUETR: "a snapshot has dropped",
		} {
			f := startXMLFixture(t)
			f.options.IsHeld = true
			_, results := f.submit(t.Context(), f.validate(buildCreditTransfer(time.Now(), identifiers, "")))
			f.sendOtherPayersRow("1", "held", f.startPayeeIndexAtSnapshot())
			f.options.IsHeld = false
			f.options.AcceptsIncompleteHistory = true
			require.Contains(t, f.importText(buildAnswers(buildAnswer("1", "ACCP"))), expected)
			f.options.AcceptsIncompleteHistory = false
			position := results[0].Position
			reference := history.FormatHoldReference(client.Cursor{Height: position.Height, Index: position.Index})
			answer := buildAnswers("<OrgnlInstrId>" + reference + "</OrgnlInstrId>" + buildAnswer("1", "ACCP"))
			require.Equal(t, "settled", f.importText(answer))
			require.Equal(t, "settled earlier", f.importText(answer))
			f.requireCredited(25)
		}
	})
}

func TestReturnDoesNotSelectAmongThePaymentsAfterARecentSnapshot(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		require.Equal(t, "settled", f.importText(buildCreditTransfer(time.Now(), transactionID, "")))
		const byID = "<OrgnlTxId>1</OrgnlTxId>"
		refunds := []string{buildBareReturn(time.Now(), byID, "0.25")}
		f.sendOtherPayersRow("1", "settled", f.startPayeeIndexAtSnapshot())
		f.advanceTime(time.Minute)
		refunds = append(refunds, buildBareReturn(f.GetTime(), byID, "0.25"))
		f.options.AcceptedUntilMs = time.Now().Add(time.Minute).UnixMilli()
		var problem string
		for _, refund := range refunds { // One precedes the other payer's payment, and one follows it.
			problem = f.importText(refund)
			require.Contains(t, problem, "may precede the index")
		}
		f.requireCredited(525)
		require.Equal(t, "settled",
			f.importText(buildBareReturn(time.Now(), byID+extractSuggestedElement(t, problem), "5")))
		f.requireCredited(25)
	})
}

func TestAnswerIsRefusedIfTheIndexEndsBeforePrunedBlocks(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixtureWith(t, apitest.Options{Store: blocklog.Options{SegmentBytes: 4096}})
		f.options.IsHeld = true
		require.Equal(t, "held", f.importText(buildCreditTransfer(time.Now(), transactionID+firstUETR, "")))
		f.useClient(1, nil)
		answer := buildAnswers(buildAnswer("1", "ACCP"))
		require.Equal(t, "settled", f.importText(answer))
		require.True(t, f.runIndex())
		f.sendOtherPayersRow("1", "held", f.machine)
		f.pruneHistory()
		f.useClient(1, nil)
		for _, f.options.AcceptsIncompleteHistory = range []bool{false, true} {
			require.Contains(t, f.importText(answer), "may be in the blocks after the end of the index")
		}
		element := extractSuggestedElement(t, f.importText(answer))
		require.Equal(t, "settled earlier", f.importText(buildAnswers(element+"<TxSts>ACCP</TxSts>")))
	})
}

func TestPaymentWithAPublicMemoStaysACandidate(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		for _, outcome := range []string{"settled", "held"} {
			f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV4})
			f.options.IsHeld = outcome == "held"
			payment := f.buildKeylessPayment(buildCreditTransfer(time.Now(), transactionID+firstUETR, ""), true)
			if f.options.IsHeld {
				payment.Kind = chain.KindHold
				payment.ExpiresAtMs = time.Now().Add(time.Hour).UnixMilli()
			}
			require.True(t, f.commitOperation(0, payment).IsApplied())
			f.activateProtocol(chain.ProtocolV5)
			f.sendOtherPayersRow("1", outcome, t.TempDir())
			importReferences := func(references string) string {
				if outcome == "held" {
					return f.importText(buildAnswers(references + "<TxSts>ACCP</TxSts>"))
				}
				return f.importText(buildBareReturn(time.Now(), references, "0.25"))
			}
			const byID = "<OrgnlTxId>1</OrgnlTxId>"
			problem := importReferences(byID)
			require.Contains(t, problem, firstUETRText)
			require.Equal(t, "settled", importReferences(byID+extractSuggestedElement(t, problem)))
			require.NotContains(t, importReferences(byID+`<OrgnlIntrBkSttlmAmt Ccy="EUR">5</OrgnlIntrBkSttlmAmt>`),
				firstUETRText, "the amount excludes it")
			require.Equal(t, "settled", importReferences(byID+strings.ReplaceAll(firstUETR, "UETR", "OrgnlUETR")))
		}
	})
}

func TestAnswerThatPrecedesTheIndexDoesNotAcceptALaterHold(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		answer := buildAnswersAt(time.Now().Add(-time.Minute), buildAnswer("1", "ACCP"))
		machine := f.startPayeeIndexAtSnapshot()
		f.advanceTime(month)
		f.useClient(0, nil)
		f.moveToAnotherMachine()
		f.options.IsHeld = true
		f.options.HoldLifetime = day
		require.Equal(t, "held", f.importText(buildCreditTransfer(f.GetTime(), transactionID, "")))
		f.useClient(1, nil)
		f.machine = machine
		require.Contains(t, f.importText(answer), "may precede the index")
		f.requireCredited(0)
	})
}

func TestReturnByUETRDoesNotSelectAnotherPayerAfterASnapshot(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		require.Equal(t, "settled", f.importText(buildCreditTransfer(time.Now(), transactionID+firstUETR, "")))
		refund := buildBareReturn(time.Now(), "<OrgnlUETR>"+firstUETRText+"</OrgnlUETR>", "0.25")
		f.sendOtherPayersRow(firstUETRText, "settled", f.startPayeeIndexAtSnapshot())
		f.options.AcceptedUntilMs = time.Now().Add(time.Minute).UnixMilli()
		require.Contains(t, f.importText(refund), "may precede the index")
		f.requireCredited(525)
	})
}

func TestTransferWithAGeneratedIDDoesNotPreventAReturn(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		require.Equal(t, "settled", f.importText(buildCreditTransfer(time.Now(), transactionID, "")))
		transfer := client.NewOperation(client.KindTransfer)
		transfer.Debit, transfer.Credit = "firm-002/account-0", creditAccount
		transfer.Currency, transfer.Amount = "EUR", 500
		require.Equal(t, client.OutcomeSettled, f.commitOperation(2, transfer).Outcome)
		f.useClient(1, nil)
		f.moveToAnotherMachine()
		require.Equal(t, "settled", f.importText(buildBareReturn(time.Now(), "<OrgnlTxId>1</OrgnlTxId>", "0.25")))
		f.requireCredited(500)
	})
}

func TestLegWithAGeneratedIDDoesNotPreventAReturn(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		require.Equal(t, "settled", f.importText(buildCreditTransfer(time.Now(), transactionID, "")))
		group, err := client.NewGroup(time.Hour, client.NewTransfer("firm-002/account-0", creditAccount, 500, "EUR"))
		require.NoError(t, err)
		client.SetCreationTime(&group, time.UnixMilli(group.CreatedAtMs+1))
		require.Equal(t, client.OutcomeSettled, f.commitOperation(2, group).Outcome)
		f.useClient(1, nil)
		f.moveToAnotherMachine()
		require.Equal(t, "settled", f.importText(buildBareReturn(time.Now(), "<OrgnlTxId>1</OrgnlTxId>", "0.25")))
		f.requireCredited(500)
	})
}

func TestRepeatedReturnDoesNotSelectALaterPaymentAfterASnapshot(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		require.Equal(t, "settled", f.importText(buildCreditTransfer(time.Now(), transactionID, "")))
		snapshotMachine := f.startPayeeIndexAtSnapshot()
		f.options.AcceptedUntilMs = time.Now().Add(time.Minute).UnixMilli()
		f.advanceTime(5 * day)
		f.useClient(1, nil)
		f.moveToAnotherMachine()
		refund := buildBareReturn(f.GetTime(), "<OrgnlTxId>1</OrgnlTxId>", "0.25")
		require.Equal(t, "settled", f.importText(refund))
		f.advanceTime(4 * day)
		require.Equal(t, "settled", f.importAsOtherPayer(f.buildPayment("b", transactionID, "7")))
		f.machine = snapshotMachine
		for _, f.options.AcceptsIncompleteHistory = range []bool{false, true} {
			require.Contains(t, f.importText(refund), "may precede the index")
		}
		f.requireCredited(700)
		f.options.AcceptsIncompleteHistory = false
		require.Equal(t, "settled", f.importText(buildBareReturn(f.GetTime(), "<OrgnlTxId>1</OrgnlTxId>", "7")))
	})
}

func TestRepeatedAnswerByUETRDoesNotAcceptALaterHold(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		f.options.IsHeld = true
		f.options.HoldLifetime = day
		require.Equal(t, "held", f.importText(f.buildPayment("a", transactionID+firstUETR, "1")))
		f.useClient(1, nil)
		content := "<OrgnlUETR>" + firstUETRText + "</OrgnlUETR><TxSts>ACCP</TxSts>"
		answer := buildAnswersAt(f.GetTime(), content)
		require.Equal(t, "settled", f.importText(answer))
		f.advanceTime(month)
		f.startPayeeIndexAtSnapshot()
		require.Equal(t, "held", f.importAsOtherPayer(f.buildPayment("b", transactionID+firstUETR, "7")))
		for _, f.options.AcceptsIncompleteHistory = range []bool{false, true} {
			require.Contains(t, f.importText(answer), "may precede the index")
		}
		f.requireCredited(100)
		f.options.AcceptsIncompleteHistory = false
		f.advanceTime(time.Minute)
		f.useClient(1, nil)
		require.Equal(t, "settled", f.importText(buildAnswersAt(f.GetTime(), content)))
	})
}

func TestOpaquePaymentBeforeTheHorizonIsACandidateOfAnOlderReturn(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV4})
		payment := f.buildKeylessPayment(f.buildPayment("a", transactionID+firstUETR, "1"), true)
		require.True(t, f.commitOperation(0, payment).IsApplied())
		f.activateProtocol(chain.ProtocolV5)
		f.advanceTime(5 * day)
		refund := buildBareReturn(f.GetTime(), "<OrgnlTxId>1</OrgnlTxId>", "1")
		f.advanceTime(4 * day)
		require.Equal(t, "settled", f.importAsOtherPayer(f.buildPayment("b", transactionID, "7")))
		f.moveToAnotherMachine()
		require.Contains(t, f.importText(refund), "may be the payment \""+firstUETRText)
		f.requireCredited(800)
	})
}

func TestLaterPaymentWithTheStatedInstrIdDoesNotDisplaceAnEarlierOne(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		require.Equal(t, "settled",
			f.importText(f.buildPayment("a", "<InstrId>i1</InstrId>"+transactionID+firstUETR, "1")))
		f.advanceTime(time.Minute)
		f.useClient(1, nil)
		refund := buildBareReturn(f.GetTime(),
			"<OrgnlInstrId>i2</OrgnlInstrId>"+strings.ReplaceAll(firstUETR, "UETR", "OrgnlUETR"), "1")
		require.Equal(t, "settled", f.importText(refund))
		f.advanceTime(time.Hour)
		later := f.buildPayment("b", "<InstrId>i2</InstrId>"+transactionID+firstUETR, "7")
		require.Equal(t, "settled", f.importAsOtherPayer(later))
		require.Contains(t, f.importText(refund), "fits 2 payments")
		f.requireCredited(700)
	})
}
