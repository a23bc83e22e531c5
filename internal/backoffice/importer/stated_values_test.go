package importer

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

func TestStatusOfAnotherPayersPaymentAnswersNoHold(t *testing.T) {
	for _, hasAgents := range []bool{false, true} {
		runWithFixture(t, map[bool]string{false: "without agents", true: "with agents"}[hasAgents], func(f *fixture) {
			f.options.IsHeld = true
			f.sendOtherPayersRow("1", "held", t.TempDir())
			if !hasAgents {
				f.options.Agents = nil
			}
			requireRefusal := func(expected string) {
				addressee := "<InstdAgt>" + payerAgent + "</InstdAgt>"
				for _, status := range []string{"ACCP", "RJCT"} {
					answer := buildAnswers(buildAnswer("1", status))
					for _, end := range []string{"</GrpHdr>", "</TxInfAndSts>"} {
						require.Contains(f.t, f.importText(strings.Replace(answer, end, addressee+end, 1)), expected)
					}
				}
			}
			requireRefusal("InstdAgt is not known")
			transfer := client.NewTransfer(debitAccount, creditAccount, 1, "EUR")
			transfer.ID = "1"
			require.True(f.t, f.commitOperation(0, transfer).IsApplied())
			require.Contains(f.t, f.importText(buildAnswers(buildAnswer("1", "ACCP"))), "fits 2 payments")
			requireRefusal(map[bool]string{false: "InstdAgt is not known", true: "a transfer that has settled"}[hasAgents])
			f.requireCredited(1)
			const agents = "<InstgAgt>" + payeeAgent + "</InstgAgt>" +
				"<InstdAgt><FinInstnId><Nm>firm-002/account-0</Nm></FinInstnId></InstdAgt>"
			require.Equal(f.t, "settled", f.importText(buildAnswers(buildAnswer("1", "ACCP")+agents)))
		})
	}
}

// Expected: the hold settles. Nothing tells a clearing system from a payer whose payment the index lacks.
func TestKnownIssueAnswerToAClearingSystemNeedsAUniqueReference(t *testing.T) {
	runWithFixture(t, "accept", func(f *fixture) {
		f.options.IsHeld = true
		f.sendOtherPayersRow("1", "held", t.TempDir())
		const addressee = "<InstdAgt><FinInstnId><BICFI>CLRGDEFF</BICFI></FinInstnId></InstdAgt>"
		require.Contains(f.t, f.importText(buildAnswers(buildAnswer("1", "ACCP")+addressee)), "InstdAgt is not known")
	})
}

func TestAnswerDoesNotSettleBeforeItsProcessingDate(t *testing.T) {
	runWithFixture(t, "accept", func(f *fixture) {
		f.options.IsHeld = true
		f.sendOtherPayersRow("1", "held", t.TempDir())
		importFrom := func(start time.Time) string {
			return f.importText("<Envelope><AppHdr><BizPrcgDt>" + start.Format(time.RFC3339) + "</BizPrcgDt></AppHdr>" +
				buildAnswers(buildAnswer("1", "ACCP")) + "</Envelope>")
		}
		require.Contains(f.t, importFrom(time.Now().Add(day)), "must not settle before")
		require.Equal(f.t, "settled", importFrom(time.Now().Add(-time.Minute)))
	})
}

func TestSettlementAccountOfAReturnIsComparedWithItsOriginal(t *testing.T) {
	runWithFixture(t, "no agent in the return", func(f *fixture) {
		f.receivePayment()
		importReturn := func(account string) string {
			text := buildBareReturn(f.GetTime(), "<RtrId>"+f.GetTime().Format("150405.000")+"</RtrId>"+originalReference, "0.01")
			return f.importText(strings.Replace(text, "</GrpHdr>",
				"<SttlmInf><SttlmAcct><Id><Othr><Id>"+account+"</Id></Othr></Id></SttlmAcct></SttlmInf></GrpHdr>", 1))
		}
		for _, f.options.Agents = range []paymentfile.AgentMap{f.options.Agents, nil} {
			require.Contains(f.t, importReturn("firm-001/savings"), "SttlmAcct is firm-001/savings")
			require.Contains(f.t, importReturn("firm-002/account-0"), "SttlmAcct is firm-002/account-0")
			for _, account := range []string{creditAccount, debitAccount, "nostro/17"} {
				require.Equal(f.t, "settled", importReturn(account), account)
			}
		}
	})
}

func TestPaymentWaitsForTheEarlierAcceptThatFundsIt(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		const emptyAccount = "firm-000/empty"
		opening := client.NewOperation(client.KindOpenAccount)
		opening.Credit, opening.Currency = emptyAccount, "EUR"
		f.CommitBlock(f.SignBatch(0, opening))
		hold := client.NewHold(creditAccount, emptyAccount, 25, "EUR", time.Hour)
		hold.ID = "funding"
		f.CommitBlock(f.SignBatch(1, hold))
		f.CommitContinuously(time.Second) // A payment that does not wait is in the block of the accept.
		var err error
		f.options.Agents, err = paymentfile.ReadAgentMap(strings.NewReader(
			"agent,currency,account\nPAYRDEFF,EUR," + emptyAccount + "\nPAYEFRPP,EUR," + creditAccount))
		require.NoError(f.t, err)
		_, results := f.submit(f.t.Context(), f.validate("<Envelope>"+buildAnswers(buildAnswer("funding", "ACCP"))+
			buildCreditTransfer(time.Now(), transactionID, "")+"</Envelope>"))
		require.Less(f.t, results[0].Receipt.Commit.Header.Height, results[1].Position.Height)
		require.Equal(f.t, OutcomeSettled, results[1].Outcome)
	})
}
