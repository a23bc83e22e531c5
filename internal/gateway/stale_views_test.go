package gateway

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

func TestPositionFromBeforeAForkSelectsNoPayment(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		earlier := apitest.Start(t, apitest.Options{})
		firstHash := earlier.CommitBlock().Header.ParentHash
		genesis := *earlier.Genesis
		genesis.Restarts = []*chain.RestartRecord{{
			Previous: earlier.ChainID, KeptBlocks: []chain.KeptBlock{{Height: 1, Hash: firstHash}},
		}}
		network := apitest.Start(t, apitest.Options{Genesis: &genesis})
		network.CommitContinuously(10 * time.Millisecond)
		payer, payee := startInstance(t, network, 0), startInstance(t, network, 1)
		reference, responses := sendHold(payer, payee, buildInput("a", "2"))
		earlierReference, _, hasIncarnation := strings.Cut(reference, ".")
		require.True(t, hasIncarnation, reference)
		for _, answer := range []string{"accept", "reject"} {
			require.Equal(t, http.StatusConflict, payee.answerHold(earlierReference, answer, "").statusCode)
		}
		buildAnswer := func(reference string) string {
			return buildPacs002("a", "<OrgnlInstrId>"+reference+"</OrgnlInstrId><TxSts>ACCP</TxSts>")
		}
		require.Contains(t, string(payee.sendMessage(buildAnswer(earlierReference)).body), "another branch")
		payer.requireCredited(0)
		report := string(payee.sendMessage(buildAnswer(reference)).body)
		position := decodeResponse[resultView](t, <-responses, http.StatusOK).Position
		require.Equal(t, "hold-"+position, reference)
		require.Contains(t, report, "<TxSts>ACSC</TxSts><ClrSysRef>"+position+"<")
		require.Equal(t, http.StatusOK, payee.answerHold(reference, "accept", "").statusCode)
		statement := payee.sendRequest("GET", "/v1/statements?account="+creditAccount, readToken, "", "Accept", mediaTypeXML)
		require.Contains(t, string(statement.body), "<ClrSysRef>"+position+"<")

		sendReturn := func(position string) string {
			return string(payee.sendMessage(buildMessage("PmtRtr", "<TxInf><OrgnlTxId>a</OrgnlTxId><OrgnlClrSysRef>"+position+
				`</OrgnlClrSysRef><RtrdIntrBkSttlmAmt Ccy="EUR">2</RtrdIntrBkSttlmAmt></TxInf>`)).body)
		}
		require.Contains(t, sendReturn(strings.TrimPrefix(earlierReference, "hold-")), "another branch")
		payer.requireCredited(200)
		require.Contains(t, sendReturn(position), "ACSC")
	})
}

func TestInstanceWithoutTheNewEncryptionKeyServesNoUnreadableDetails(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"/v1/events", "/v1/payments?reference=a", "/v1/statements?account=" + creditAccount} {
		apitest.RunSubtest(t, path, func(t *testing.T) {
			network, key := startNetwork(t), ledgertest.DeriveKey("encryption")
			i := startInstance(t, network, 1)
			network.CommitVote(t, []*chain.PrivateKey{key, ledgertest.GetPaymentKey("firm-001")},
				governance.Action{Kind: governance.SetEncryptionKey, Name: "firm-001", Key: key.GetPublicKey()})
			payment := client.NewTransfer(debitAccount, creditAccount, 1, "EUR")
			payment.ID, payment.Memo = "a", "rent"
			_, err := apitest.NewClient(t, network.GetClientConfig(0)).Submit(t.Context(), payment)
			require.NoError(t, err)
			refusal := decodeResponse[requestError](t, i.sendRequest("GET", path, readToken, ""), http.StatusServiceUnavailable)
			require.Contains(t, refusal.Message, "encryption key")
		})
	}
}
