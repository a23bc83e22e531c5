package gateways

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

const callerCount = 1000

// The formats take a UETR, the time and a number.
const (
	jsonFormat = `{"id": %[1]q, "created_at": %[2]q, "debit_account": "firm-000/EUR", "credit_account": "firm-001/EUR",
"amount": "0.01", "currency": "EUR", "memo": "Invoice %[3]d"}`
	pacs008Format = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
<GrpHdr><MsgId>m-%[3]d</MsgId><CreDtTm>%[2]s</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
<CdtTrfTxInf><PmtId><EndToEndId>e-%[3]d</EndToEndId><TxId>t-%[3]d</TxId><UETR>%[1]s</UETR></PmtId>
<PmtTpInf><LclInstrm><Cd>CORE</Cd></LclInstrm></PmtTpInf><IntrBkSttlmAmt Ccy="EUR">0.01</IntrBkSttlmAmt>
<AccptncDtTm>%[2]s</AccptncDtTm><ChrgBr>SLEV</ChrgBr>
<Dbtr><Nm>Ada Lovelace</Nm></Dbtr><DbtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></DbtrAcct>
<DbtrAgt><FinInstnId><BICFI>WICKDEFF000</BICFI></FinInstnId></DbtrAgt>
<CdtrAgt><FinInstnId><BICFI>WICKDEFF001</BICFI></FinInstnId></CdtrAgt>
<Cdtr><Nm>Charles Babbage</Nm></Cdtr><CdtrAcct><Id><IBAN>FR1420041010050500013M02606</IBAN></Id></CdtrAcct>
<RmtInf><Ustrd>Invoice %[3]d</Ustrd></RmtInf></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`
)

// BenchmarkSinglePayments saturates one instance of four threads in a closed loop. Use -benchtime 200000x.
func BenchmarkSinglePayments(b *testing.B) {
	for _, test := range []struct{ name, format, expectedText string }{
		{"JSON", jsonFormat, `"status":"settled"`},
		{"pacs.008", pacs008Format, "<TxSts>ACSC<"},
		{"instant", strings.Replace(pacs008Format, "CORE", "INST", 1), "<TxSts>ACSC<"},
	} {
		b.Run(test.name, func(b *testing.B) {
			network := devnettest.Start(b, devnet.Options{ValidatorCount: 2})
			gateways, err := network.StartGateways(devnettest.NewContext(b), []int{0}, 0)
			require.NoError(b, err)
			httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: callerCount}}
			defer httpClient.CloseIdleConnections()
			var requestCount atomic.Int64
			var callers sync.WaitGroup
			b.ResetTimer()
			for range callerCount {
				callers.Go(func() {
					for number := requestCount.Add(1); number <= int64(b.N) && !b.Failed(); number = requestCount.Add(1) {
						response, err := sendSinglePayment(httpClient, gateways[0], test.format, number)
						assert.NoError(b, err)
						assert.Contains(b, response, test.expectedText)
					}
				})
			}
			callers.Wait()
			b.StopTimer()
			process, err := procfs.NewProc(gateways[0].GetPID())
			require.NoError(b, err)
			stat, statErr := process.Stat()
			status, statusErr := process.NewStatus()
			require.NoError(b, errors.Join(statErr, statusErr))
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "requests/s")
			b.ReportMetric(1e6*stat.CPUTime()/float64(b.N), "cpu-µs/request")
			b.ReportMetric(float64(status.VmHWM>>20), "peak-MiB")
		})
	}
}

func sendSinglePayment(httpClient *http.Client, gateway *devnet.Gateway, format string, number int64) (string, error) {
	id := uuid.NewString()
	method, path, mediaType := http.MethodPost, "/v1/messages", "application/xml"
	if format == jsonFormat {
		method, path, mediaType = http.MethodPut, "/v1/payments/"+id, "application/json"
	}
	body := fmt.Sprintf(format, id, time.Now().Format(time.RFC3339Nano), number)
	request, err := http.NewRequest(method, gateway.GetURL()+path, strings.NewReader(body))
	if err != nil {
		return "", err
	}
	request.Header.Set("Authorization", "Bearer "+gateway.Token)
	request.Header.Set("Content-Type", mediaType)
	response, err := httpClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return string(text), err
}
