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

// buildAnswers returns a pacs.002 message with one TxInfAndSts element per content.
func buildAnswers(contents ...string) string {
	return "<FIToFIPmtStsRpt><GrpHdr><MsgId>s</MsgId><CreDtTm>2027-01-06T09:30:00Z</CreDtTm></GrpHdr><TxInfAndSts>" +
		strings.Join(contents, "</TxInfAndSts><TxInfAndSts>") + "</TxInfAndSts></FIToFIPmtStsRpt>"
}

func buildAnswer(id, status string) string {
	return "<OrgnlTxId>" + id + "</OrgnlTxId><TxSts>" + status + "</TxSts>"
}

func TestPayeeAnswersHoldsByFile(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		f.options.IsHeld = true
		payments := buildFile(4)
		require.Equal(t, "held, held, held, held", f.importText(payments))
		f.useClient(1, nil)
		const reason = "<StsRsnInf><Rsn><Cd>AC04</Cd></Rsn><AddtlInf>Closed</AddtlInf><AddtlInf>in " +
			"May</AddtlInf></StsRsnInf>"
		answers := buildAnswers(buildAnswer("row-0", "ACCP"), buildAnswer("row-1", "RJCT")+reason,
			buildAnswer("row-2", "PDNG"))
		require.Equal(t, "settled, rejected hold_released", f.importText(answers))
		f.moveToAnotherMachine()
		require.Equal(t, "settled earlier, rejected hold_released earlier", f.importText(answers))
		_, results := f.submit(t.Context(),
			f.validate(buildAnswers(buildAnswer("row-0", "RJCT"), buildAnswer("row-1", "RJCT"))))
		require.Equal(t, []bool{false, true}, []bool{results[0].IsAsRequested(), results[1].IsAsRequested()})

		late := f.validate(buildAnswers(buildAnswer("row-3", "ACCP")))
		f.answerHold("row-3", client.NewReject)
		_, results = f.submit(t.Context(), late)
		require.False(t, results[0].IsAsRequested())
		f.advanceTime(2 * time.Hour)
		f.useClient(1, nil)
		require.Equal(t, "rejected hold_released earlier", f.importText(buildAnswers(buildAnswer("row-2", "ACCP"))))

		f.useClient(0, nil)
		_, results = f.submit(t.Context(), f.validate(payments))
		require.Equal(t, []string{"AC04", "Closed in May"}, []string{results[1].ReasonCode, results[1].ReasonText})
		require.Equal(t, "AB05", results[2].ReasonCode)
		f.requireCredited(1)
	})
}

func TestAnswerThatNamesNoSingleHoldMakesTheFileInvalid(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		f.declareRules(chain.TxIDMayRepeat)
		now := time.Now()
		require.Equal(t, "settled", f.importText(buildFile(1)))
		f.options.IsHeld = true
		require.Equal(t, "held", f.importText(buildCreditTransfer(now, transactionID+firstUETR, "")))
		require.Equal(t, "held", f.importText(buildCreditTransfer(now, transactionID+secondUETR,
			"<Cdtr><Nm>B</Nm></Cdtr>")))
		byUETR := strings.ReplaceAll(firstUETR, "UETR", "OrgnlUETR") + "<TxSts>ACSC</TxSts>"
		require.Contains(t, f.importText(buildAnswers(byUETR)), "is not among the holds to this firm")
		f.useClient(1, nil)
		for expected, contents := range map[string][]string{
			"is not among the holds":  {byUETR, buildAnswer("row-0", "ACCP")},
			"fits 2 payments":         {buildAnswer("1", "ACCP")},
			"is already used on line": {byUETR, strings.Replace(byUETR, "ACSC", "RJCT", 1)},
			`TxSts is "ACWC"`:         {strings.Replace(byUETR, "ACSC", "ACWC", 1)},
			"has another amount": {
				byUETR + `<OrgnlTxRef><IntrBkSttlmAmt Ccy="EUR">1</IntrBkSttlmAmt></OrgnlTxRef>`,
			},
		} {
			require.Contains(t, f.importText(buildAnswers(contents...)), expected)
		}
		f.requireCredited(1)
	})
}

func TestReturnWithoutAgentsReversesTheAccountsOfItsPayment(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		require.Equal(t, "settled", f.importText(buildCreditTransfer(time.Now(), transactionID+firstUETR, "")))
		f.useClient(1, nil)
		f.options.Agents = nil
		text := buildMessage("PmtRtr", time.Now(),
			`<TxInf><OrgnlTxId>1</OrgnlTxId><RtrdIntrBkSttlmAmt Ccy="EUR">0.25</RtrdIntrBkSttlmAmt></TxInf>`)
		require.Equal(t, "settled", f.importText(text))
		require.Equal(t, "settled earlier", f.importText(strings.Replace(text, ">m<", ">n<", 1)))
		f.requireCredited(0)
	})
}

func TestAnswerStatesTheExactAmountOfItsHold(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		f.options.Currencies["EUR"] = client.Currency{Code: "EUR", Decimals: 6}
		f.options.IsHeld = true
		require.Equal(t, "held, held", f.importText(csvHeader+
			buildRow("large", time.Now(), debitAccount, creditAccount, "0.000078,EUR")+
			buildRow("small", time.Now(), debitAccount, creditAccount, "0.000001,EUR")))
		f.useClient(1, nil)
		importAnswer := func(id, amount string) string {
			return f.importText(buildAnswers(buildAnswer(id, "ACCP") +
				`<OrgnlTxRef><IntrBkSttlmAmt Ccy="EUR">` + amount + "</IntrBkSttlmAmt></OrgnlTxRef>"))
		}
		for _, amount := range []string{"0.00007", "0.00008", "0.000077"} {
			require.Contains(t, importAnswer("large", amount), "has another amount")
		}
		require.Contains(t, importAnswer("small", "0.00000"), "has another amount")
		require.Equal(t, "settled", importAnswer("large", "0.000078"))
		f.requireCredited(78)
	})
}

func TestAnswerAfterAConcurrentAnswerIsMarkedAsARepeat(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		f.options.IsHeld = true
		require.Equal(t, "held, held", f.importText(buildFile(2)))
		f.useClient(1, nil)
		answers := buildAnswers(buildAnswer("row-0", "ACCP"), buildAnswer("row-1", "RJCT"))
		concurrent := f.validate(answers)
		f.moveToAnotherMachine()
		require.Equal(t, "settled, rejected hold_released", f.importText(answers))
		summary, results := f.submit(t.Context(), concurrent)
		require.Equal(t, Summary{Outcomes: map[string]int{"settled": 1, "rejected": 1}, RepeatCount: 1}, summary)
		require.True(t, results[0].IsRepeat)
		require.True(t, results[1].IsRepeat)
		f.requireCredited(1)
	})
}
