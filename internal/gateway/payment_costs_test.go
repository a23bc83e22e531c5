package gateway

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/prepared"
	"github.com/wickerline/wickerline/internal/ledger/quota"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/operator"
)

const ordinaryMemo = "Invoice 4711 of January"

// ordinaryTransaction has names, a town, IBANs and one line of remittance data.
const ordinaryTransaction = `<CdtTrfTxInf><PmtId><EndToEndId>E%[1]s</EndToEndId><TxId>%[1]s</TxId><UETR>%[2]s</UETR>
</PmtId><PmtTpInf><SvcLvl><Cd>SEPA</Cd></SvcLvl>%[3]s</PmtTpInf><IntrBkSttlmAmt Ccy="EUR">1.00</IntrBkSttlmAmt>
<IntrBkSttlmDt>%.10[4]s</IntrBkSttlmDt><AccptncDtTm>%[4]s</AccptncDtTm><ChrgBr>SLEV</ChrgBr>
<InstgAgt><FinInstnId><BICFI>PAYRDEFF</BICFI></FinInstnId></InstgAgt>
<InstdAgt><FinInstnId><BICFI>PAYEFRPP</BICFI></FinInstnId></InstdAgt>
<Dbtr><Nm>Example debtor</Nm><PstlAdr><TwnNm>Berlin</TwnNm><Ctry>DE</Ctry></PstlAdr></Dbtr>
<DbtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></DbtrAcct>
<DbtrAgt><FinInstnId><BICFI>PAYRDEFF</BICFI></FinInstnId></DbtrAgt>
<CdtrAgt><FinInstnId><BICFI>PAYEFRPP</BICFI></FinInstnId></CdtrAgt>
<Cdtr><Nm>Example creditor</Nm></Cdtr><CdtrAcct><Id><IBAN>FR1420041010050500013M02606</IBAN></Id></CdtrAcct>
<RmtInf><Ustrd>` + ordinaryMemo + `</Ustrd></RmtInf></CdtTrfTxInf>`

// costMeter sends payments through the programs, and sums what their batches cost.
type costMeter struct {
	t            *testing.T
	network      *apitest.Network
	payer, payee *instance

	volume, load, blockBytes, lookupCount atomic.Int64
	firstIDCount                          int64
}

func startCostMeter(t *testing.T) *costMeter {
	m := &costMeter{t: t}
	m.network = apitest.Start(t, apitest.Options{InterceptBatch: m.chargeBatch})
	m.network.CommitContinuously(10 * time.Millisecond)
	m.payer = startInstance(t, m.network, 0)
	m.payee = startInstance(t, m.network, 1)
	m.resetSums()
	return m
}

func (m *costMeter) chargeBatch(_ *apitest.Validator, batch *chain.Batch) (isTaken bool, err error) {
	cost := prepared.GetMaxCost(batch)
	m.volume.Add(cost[quota.Volume])
	m.load.Add(cost[quota.Load] + quota.ListedHoldWeight*int64(prepared.CountHolds(batch)))
	m.blockBytes.Add(int64(len(batch.Encoded)))
	m.lookupCount.Add(int64(prepared.CountLookups(batch) + prepared.GetFoldedIDCounts(batch).All))
	return false, nil
}

func (m *costMeter) resetSums() {
	for _, sum := range []*atomic.Int64{&m.volume, &m.load, &m.blockBytes, &m.lookupCount} {
		sum.Store(0)
	}
	m.firstIDCount = m.network.Validators[0].CountIDRecords()
}

func (m *costMeter) sendTransfers(count int) {
	var submissions sync.WaitGroup
	for range count {
		transfer := client.NewTransfer(debitAccount, creditAccount, 100, "EUR")
		transfer.Memo = ordinaryMemo
		submissions.Go(func() {
			_, err := m.payer.client.Submit(m.t.Context(), transfer)
			assert.NoError(m.t, err)
		})
	}
	submissions.Wait()
}

func (m *costMeter) sendJSONPayments(count int) {
	inputs := make([]paymentInput, count)
	for index := range inputs {
		inputs[index] = buildInput(strings.ToLower(rand.Text()[:16]), "1.00")
		inputs[index].Memo = ordinaryMemo
	}
	require.Equal(m.t, http.StatusOK, m.payer.sendPayments("receipts=false", inputs...).statusCode)
}

func (m *costMeter) sendDocument(sender *instance, query, root string, transactions []string) {
	document := strings.Replace(buildMessage(root, strings.Join(transactions, "")),
		"<NbOfTxs>1<", fmt.Sprint("<NbOfTxs>", len(transactions), "<"), 1)
	received := sender.sendRequest("POST", "/v1/messages?wait=60s"+query, payToken, document)
	assert.Equal(m.t, len(transactions), strings.Count(string(received.body), "ACSC</TxSts>"), "%.900s", received.body)
}

func (m *costMeter) sendPacs008(count int, isInstant bool, query string) (uetrs []string) {
	var instrument string
	if isInstant {
		instrument = "<LclInstrm><Cd>INST</Cd></LclInstrm>"
	}
	var transactions []string
	for range count {
		entropy := make([]byte, 14)
		_, _ = rand.Read(entropy)
		uetr := fmt.Sprintf("%x-%x-40%x-80%x-%x", entropy[:4], entropy[4:6], entropy[6:7], entropy[7:8], entropy[8:])
		uetrs = append(uetrs, uetr)
		transactions = append(transactions, fmt.Sprintf(ordinaryTransaction,
			rand.Text()[:16], uetr, instrument, time.Now().UTC().Format(time.RFC3339Nano)))
	}
	m.sendDocument(m.payer, query, "FIToFICstmrCdtTrf", transactions)
	return uetrs
}

func (m *costMeter) sendAcceptedHolds(count int, onOpened func()) {
	var requests sync.WaitGroup
	requests.Go(func() { m.sendPacs008(count, true, "&hold=true") })
	events := m.payee.waitForEvents("", count, "")
	onOpened()
	for _, event := range events {
		requests.Go(func() {
			assert.Equal(m.t, http.StatusOK, m.payee.answerHold(event.HoldReference, "accept", "").statusCode)
		})
	}
	requests.Wait()
}

func (m *costMeter) sendReturns(count int) {
	var transactions []string
	for _, uetr := range m.sendPacs008(count, false, "") {
		transactions = append(transactions, "<TxInf><RtrId>"+rand.Text()[:16]+"</RtrId><OrgnlUETR>"+uetr+
			`</OrgnlUETR><RtrdIntrBkSttlmAmt Ccy="EUR">1.00</RtrdIntrBkSttlmAmt>`+
			"<RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn></RtrRsnInf></TxInf>")
	}
	m.resetSums()
	m.sendDocument(m.payee, "", "PmtRtr", transactions)
}

func TestStatedPaymentCostsAreThoseOfThePrograms(t *testing.T) {
	t.Parallel()
	senders := map[string]func(m *costMeter, count int){
		"SDK transfer":                  (*costMeter).sendTransfers,
		"CSV or JSON payment":           (*costMeter).sendJSONPayments,
		"pacs.008":                      func(m *costMeter, count int) { m.sendPacs008(count, false, "") },
		"instant pacs.008":              func(m *costMeter, count int) { m.sendPacs008(count, true, "") },
		"held pacs.008 with its accept": func(m *costMeter, count int) { m.sendAcceptedHolds(count, func() {}) },
		"accept":                        func(m *costMeter, count int) { m.sendAcceptedHolds(count, m.resetSums) },
		"return":                        (*costMeter).sendReturns,
	}
	// A stated size covers the measured one, and exceeds it by at most a fifth.
	checkSize := func(t *testing.T, name string, stated, measured int64) {
		assert.True(t, measured <= stated && stated <= measured*6/5, "%s is %d, and stated as %d", name, measured, stated)
	}
	for _, stated := range operator.ListPaymentCosts() {
		apitest.RunSubtest(t, "single "+stated.Kind, func(t *testing.T) {
			m := startCostMeter(t)
			senders[stated.Kind](m, 1)
			checkSize(t, "the volume", stated.SingleVolume, m.volume.Load())
			assert.Equal(t, stated.LookupCount, m.lookupCount.Load(), "lookups")
		})
		apitest.RunSubtest(t, "batched "+stated.Kind, func(t *testing.T) {
			const count = 50
			m := startCostMeter(t)
			senders[stated.Kind](m, count)
			checkSize(t, "the volume", stated.BatchedVolume, m.volume.Load()/count)
			checkSize(t, "the load", stated.Load, m.load.Load()/count)
			checkSize(t, "the size", stated.BlockBytes, m.blockBytes.Load()/count)
			assert.Equal(t, stated.IDCount, (m.network.Validators[0].CountIDRecords()-m.firstIDCount)/count, "IDs")
		})
	}
}
