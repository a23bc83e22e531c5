package gateway

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

const (
	originalUETR  = "<OrgnlUETR>" + testUETR + "</OrgnlUETR>"
	originalTxID  = "<OrgnlTxId>t-1</OrgnlTxId>"
	differentText = "PDNG possible_duplicate"
)

func buildReturnTransaction(references, amount string) string {
	return "<TxInf>" + references + `<RtrdIntrBkSttlmAmt Ccy="EUR">` + amount + "</RtrdIntrBkSttlmAmt></TxInf>"
}

func TestReturnDoesNotAnswerForATransactionIDThatMayRepeat(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startNetwork(t)
		timeMs := network.GetTime().UnixMilli()
		declaration, err := chain.BuildDeclaration(client.GenerateID(timeMs), timeMs, chain.TxIDIsUniquePerDate)
		require.NoError(t, err)
		require.True(t, network.CommitBlock(network.SignBatch(1, declaration)).Results[0].IsApplied())
		payer, payee := startInstance(t, network, 0), startInstance(t, network, 1)
		require.Contains(t, string(payer.sendMessage(buildPacs008()).body), "ACSC")
		returned := buildMessage("PmtRtr", buildReturnTransaction("<RtrId>1001</RtrId>"+originalUETR, "1.00"))
		require.Contains(t, string(payee.sendMessage(returned).body), "ACSC")

		const id = "<OrgnlTxId>1001</OrgnlTxId>"
		date := "<IntrBkSttlmDt>" + time.Now().UTC().Format(time.DateOnly) + "</IntrBkSttlmDt>"
		datedID := id + "<OrgnlTxRef>" + date + "</OrgnlTxRef>"
		require.Equal(t, "PDNG not_found", payee.requestStatus(datedID))
		require.Equal(t, "ACSC", payee.requestStatus(formatOriginalGroup("m", "pacs.004.001.09")+id))
		require.Equal(t, "ACSC", payee.requestStatus(id+originalUETR))

		payment := strings.NewReplacer("t-1</TxId><UETR>"+testUETR+"</UETR>", "1001</TxId>", "e-1", "e-2", "<DbtrAgt>",
			date+"<DbtrAgt>", "PAYRDEFF", "PAYEFRPP", "PAYEFRPP", "PAYRDEFF", "1.00", excessiveAmount).Replace(buildPacs008())
		require.Contains(t, string(payee.sendMessage(payment).body), "AM04")
		require.Equal(t, "RJCT insufficient_funds", payee.requestStatus(datedID))
		require.Equal(t, "RJCT insufficient_funds", payee.requestStatus(formatOriginalGroup("m", "pacs.008.001.08")+datedID))
	})
}

func TestStatusRequestCountsTheRejectedReturnsOfAMessage(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startNetwork(t)
		payer, payee := startInstance(t, network, 0), startInstance(t, network, 1)
		require.Contains(t, string(payer.sendMessage(buildPacs008()).body), "ACSC")
		both := buildMessage("PmtRtr", buildReturnTransaction(originalTxID, "0.60")+buildReturnTransaction(originalUETR, "0.50"))
		body := string(payee.sendMessage(strings.Replace(both, "<NbOfTxs>1", "<NbOfTxs>2", 1)).body)
		require.Regexp(t, "(?s)ACSC.*RJCT", body)
		alone := buildMessage("PmtRtr", buildReturnTransaction(originalTxID, "0.70"))
		require.Contains(t, string(payee.sendMessage(strings.Replace(alone, "<MsgId>m", "<MsgId>alone", 1)).body), "RJCT")
		for _, reference := range []string{originalTxID, originalUETR} {
			require.Equal(t, "PDNG not_found", payee.requestStatus(formatOriginalGroup("m", "pacs.004.001.09")+reference))
		}
		require.Equal(t, "RJCT return_exceeds_original",
			payee.requestStatus(formatOriginalGroup("alone", "pacs.004.001.09")+originalTxID))
	})
}

func TestStatusRequestAboutAnUnsentReturnIsNotAnsweredFromItsSibling(t *testing.T) {
	t.Parallel()
	for name, returnID := range map[string]string{"without an RtrId": "", "with an RtrId": "<RtrId>r-1</RtrId>"} {
		apitest.RunSubtest(t, name, func(t *testing.T) {
			batches := make(chan *chain.Batch, 1)
			network := apitest.Start(t, apitest.Options{
				InterceptBatch: func(_ *apitest.Validator, batch *chain.Batch) (bool, error) {
					isReturn := batch.Operations[0].Kind == chain.KindReturn
					if isReturn && len(batches) == 0 {
						batches <- batch
					}
					return isReturn, nil
				},
			})
			network.CommitContinuously(100 * time.Millisecond)
			payer, payee := startInstance(t, network, 0), startInstance(t, network, 1)
			require.Contains(t, string(payer.sendMessage(buildPacs008()).body), "ACSC")
			both := buildMessage("PmtRtr",
				buildReturnTransaction(returnID+originalTxID, "0.60")+buildReturnTransaction(originalUETR, "0.30"))
			response := payee.sendMessage(strings.Replace(both, "<NbOfTxs>1", "<NbOfTxs>2", 1))
			require.Equal(t, http.StatusAccepted, response.statusCode)
			network.CommitBlock(network.SignBatch(1, (<-batches).Operations[0]))
			payer.requireCredited(40)
			message := formatOriginalGroup("m", "pacs.004.001.09")
			require.Equal(t, "PDNG not_found", payee.requestStatus(message+originalUETR))
			if returnID != "" {
				require.Equal(t, "ACSC", payee.requestStatus(message+"<OrgnlTxId>r-1</OrgnlTxId>"))
			}
		})
	}
}

// Release 0.4.0 sends a message with returns of 0.60 and 0.30 without a marker, and only the first reaches a block.
// Expected: a request that may concern the second stays PDNG.
func TestKnownIssueUnsentReturnOfRelease040IsAnsweredFromItsSibling(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startNetwork(t)
		payer, payee := startInstance(t, network, 0), startInstance(t, network, 1)
		require.Contains(t, string(payer.sendMessage(buildPacs008()).body), "ACSC")
		sender := apitest.NewClient(t, network.GetClientConfig(1))
		original, err := sender.GetPayment(t.Context(), "firm-000", testUETR)
		require.NoError(t, err)
		first, err := chain.BuildReturn(identity.DeriveReturnID("firm-000", testUETR, 60), network.GetTime().UnixMilli(),
			original, 60)
		require.NoError(t, err)
		first.Details = &chain.Details{Elements: []chain.Element{{Name: "MsgId", Text: "m"}, {Name: "OrgnlTxId", Text: "t-1"}}}
		_, err = sender.Submit(t.Context(), first)
		require.NoError(t, err)
		payer.requireCredited(40)
		require.Equal(t, "ACSC", payee.requestStatus(formatOriginalGroup("m", "pacs.004.001.09")+originalUETR))
	})
}

// A return that is alone in its block stands for one that release 0.4.0 has sent without its sibling, or a marker.
func TestPartialReturnOfProtocolV5IsNamedOnlyByItsAmountOrRtrID(t *testing.T) {
	t.Parallel()
	const amountFormat = `<OrgnlTxRef><IntrBkSttlmAmt Ccy="EUR">%s</IntrBkSttlmAmt></OrgnlTxRef>`
	for name, row := range map[string]struct{ returnID, amount, withoutAmount, withAmount string }{
		"partial":               {"", "0.60", "PDNG not_found", "ACSC"},
		"partial with an RtrId": {"<RtrId>r-1</RtrId>", "0.60", "PDNG not_found", "PDNG not_found"},
		"whole":                 {"", "1.00", "ACSC", "ACSC"},
	} {
		apitest.RunSubtest(t, name, func(t *testing.T) {
			network := apitest.Start(t, apitest.Options{ProtocolVersion: chain.ProtocolV5})
			network.CommitContinuously(100 * time.Millisecond)
			payer, payee := startInstance(t, network, 0), startInstance(t, network, 1)
			require.Contains(t, string(payer.sendMessage(buildPacs008()).body), "ACSC")
			sent := buildMessage("PmtRtr", buildReturnTransaction(row.returnID+originalUETR, row.amount))
			require.Contains(t, string(payee.sendMessage(sent).body), "ACSC")
			request := formatOriginalGroup("m", "pacs.004.001.09") + originalUETR
			require.Equal(t, row.withoutAmount, payee.requestStatus(request))
			require.Equal(t, row.withAmount, payee.requestStatus(request+fmt.Sprintf(amountFormat, row.amount)))
		})
	}
}

func formatCreationTime(createdAt string) string {
	return strings.Replace(formatOriginalGroup("m", "pacs.008.001.08"), "</OrgnlGrpInf>",
		"<OrgnlCreDtTm>"+createdAt+"</OrgnlCreDtTm></OrgnlGrpInf>", 1)
}

func TestStatusRequestFindsAPaymentWhoseOperationHasAnotherTime(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		i := startInstance(t, startNetwork(t), 0)
		generatedID := client.GenerateID(time.Now().Add(-time.Hour).UnixMilli())
		for uetr, row := range map[string][2]string{
			testUETR:  {buildInstantPacs008(time.Now().Add(-time.Hour)), "RJCT expired"},
			otherUETR: {strings.NewReplacer("t-1", generatedID, testUETR, otherUETR).Replace(buildPacs008()), "ACSC"},
		} {
			require.Equal(t, http.StatusOK, i.sendMessage(row[0]).statusCode)
			createdAt := regexp.MustCompile(`<CreDtTm>([^<]*)`).FindStringSubmatch(row[0])[1]
			require.Equal(t, row[1], i.requestStatus(formatCreationTime(createdAt)+"<OrgnlUETR>"+uetr+"</OrgnlUETR>"))
		}
		earlier := formatCreationTime(time.Now().Add(-2 * time.Hour).Format(time.RFC3339))
		require.Equal(t, differentText, i.requestStatus(earlier+originalUETR))
	})
}

func TestStatusRequestMayCopyValuesThatTheDetailsLack(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		i := startInstance(t, startNetwork(t), 0)
		const serviceLevel, purpose = "<SvcLvl><Cd>SEPA</Cd></SvcLvl>", "<CtgyPurp><Cd>SALA</Cd></CtgyPurp>"
		message := strings.NewReplacer("</GrpHdr>", "<PmtTpInf>"+serviceLevel+"</PmtTpInf></GrpHdr>",
			"</PmtId>", "</PmtId><PmtTpInf>"+purpose+"</PmtTpInf>").Replace(buildPacs008())
		require.Contains(t, string(i.sendMessage(message).body), "ACSC")
		for content, expected := range map[string]string{
			`<Amt><InstdAmt Ccy="EUR">1.0</InstdAmt></Amt>`:           "ACSC",
			`<Amt><InstdAmt Ccy="EUR">2.00</InstdAmt></Amt>`:          differentText,
			"<PmtTpInf>" + serviceLevel + purpose + "</PmtTpInf>":     "ACSC",
			"<PmtTpInf><CtgyPurp><Cd>PENS</Cd></CtgyPurp></PmtTpInf>": differentText,
		} {
			require.Equal(t, expected, i.requestStatus(originalTxID+"<OrgnlTxRef>"+content+"</OrgnlTxRef>"), content)
		}
	})
}
