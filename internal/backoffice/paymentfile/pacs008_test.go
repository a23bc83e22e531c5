package paymentfile

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
)

const (
	testUETR   = "0b9f2d4e-1c3a-4e5f-8a7b-6c5d4e3f2a1b"
	testAgents = "agent,currency,account\nACMEDEFFXXX,EUR,acme/EUR\nACMEDEFF,JPY,acme/JPY\n" +
		"betafrpp,eur,beta/EUR\nBETAFRPP,JPY,beta/JPY\n0042,EUR,gamma/EUR\n"
)

func readTestAgents(t testing.TB) AgentMap {
	agents, err := ReadAgentMap(strings.NewReader(testAgents))
	require.NoError(t, err)
	return agents
}

// buildTransaction returns one line.
func buildTransaction(identifiers, currency, amount, extra string) string {
	return fmt.Sprintf(
		`<CdtTrfTxInf><PmtId><EndToEndId>e2e</EndToEndId>%s</PmtId><IntrBkSttlmAmt Ccy="%s">%s</IntrBkSttlmAmt>%s`+
			"<DbtrAgt><FinInstnId><BICFI>ACMEDEFF</BICFI></FinInstnId></DbtrAgt><CdtrAgt><FinInstnId>"+
			"<BICFI>BETAFRPPXXX</BICFI></FinInstnId></CdtrAgt></CdtTrfTxInf>\n",
		identifiers, currency, amount, extra)
}

// buildMessage has its first transaction on line 3.
func buildMessage(headerExtra string, count int, transactions ...string) string {
	return fmt.Sprintf("<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:pacs.008.001.13\"><FIToFICstmrCdtTrf>\n"+
		"<GrpHdr><MsgId>m-1</MsgId><CreDtTm>2027-01-06T09:30:00Z</CreDtTm>"+
		"<NbOfTxs>%d</NbOfTxs>%s</GrpHdr>\n%s</FIToFICstmrCdtTrf></Document>\n",
		count, headerExtra, strings.Join(transactions, ""))
}

func TestPacs008EnvelopesGiveTheSameTransfers(t *testing.T) {
	plain := buildMessage("<CtrlSum>512.50</CtrlSum>", 2,
		buildTransaction("<TxId>t-1</TxId><UETR>"+strings.ToUpper(testUETR)+"</UETR>", "EUR", " 12.50\n",
			"<RmtInf><Ustrd>Müller &amp; Co</Ustrd><Ustrd>rent</Ustrd></RmtInf>"),
		buildTransaction("<TxId>t-2</TxId>", "JPY", "500.00", ""))
	createdAtMs := time.Date(2027, 1, 6, 9, 30, 0, 0, time.UTC).UnixMilli()
	expected := []client.Operation{
		{Kind: client.KindTransfer, ID: testUETR, CreatedAtMs: createdAtMs, Debit: "acme/EUR", Credit: "beta/EUR",
			Amount: 1250, Currency: "EUR", Memo: "Müller & Co rent"},
		{Kind: client.KindTransfer, ID: "t-2", CreatedAtMs: createdAtMs, Debit: "acme/JPY", Credit: "beta/JPY",
			Amount: 500, Currency: "JPY", Memo: "e2e"},
	}
	expectedDetails := readText(t, plain, Options{Agents: readTestAgents(t)}).payments[0].Operation.Details
	require.Equal(t, "BETAFRPPXXX", expectedDetails.GetText("CdtrAgt/FinInstnId/BICFI"))
	for name, text := range map[string]string{
		"plain": plain,
		"envelope": "\ufeff<?xml version=\"1.0\"?>\n<!-- note " +
			"--><Envelope><AppHdr><BizMsgIdr>other</BizMsgIdr></AppHdr>" + plain + "</Envelope>",
		"prefixed":   strings.NewReplacer("</", "</p:", "<", "<p:", "xmlns=", "xmlns:p=").Replace(plain),
		"version 02": strings.ReplaceAll(plain, "BICFI", "BIC"),
		"UTF-16":     encodeUTF16(`<?xml version="1.0" encoding="UTF-16"?>` + plain),
		"Latin-1":    `<?xml version="1.0" encoding="ISO-8859-1"?>` + strings.Replace(plain, "ü", "\xfc", 1),
	} {
		actual := readText(t, text, Options{Agents: readTestAgents(t)})
		require.Empty(t, actual.problems, name)
		operations := actual.listOperations()
		require.Equal(t, expectedDetails, operations[0].Details, name)
		operations[0].Details, operations[1].Details = nil, nil
		require.Equal(t, expected, operations, name)
		require.Equal(t, References{"m-1", "pacs.008.001.13", "", "e2e", "t-1", testUETR},
			actual.payments[0].References, name)
	}
	require.Len(t, readText(t, "<Bulk>"+plain+plain+"</Bulk>", Options{Agents: readTestAgents(t)}).payments, 4)
}

func TestInstructedAgentTakesPrecedence(t *testing.T) {
	const instructed = "<InstdAgt><FinInstnId><ClrSysMmbId><MmbId>0042</MmbId></ClrSysMmbId></FinInstnId></InstdAgt>"
	for _, text := range []string{
		buildMessage(instructed, 1, buildTransaction("<TxId>a</TxId>", "EUR", "1", "")),
		buildMessage("", 1, buildTransaction("<TxId>a</TxId>", "EUR", "1", instructed)),
	} {
		require.Equal(t, "gamma/EUR",
			readText(t, text, Options{Agents: readTestAgents(t)}).payments[0].Operation.Credit)
	}
}

func TestPacs008AmountsAreExactOrRefusedWithTheirPosition(t *testing.T) {
	var transactions []string
	for _, amount := range [][2]string{{"EUR", "33.95"}, {"EUR", "0.29"}, {"EUR", "1.005"}, {"JPY", "1.5"},
		{"EUR", "92233720368547758.08"}, {"EUR", "1,000.00"}} {
		transactions = append(transactions, buildTransaction("<TxId>a</TxId>", amount[0], amount[1], ""))
	}
	actual := readText(t, buildMessage("", 6, transactions...), Options{Agents: readTestAgents(t)})
	require.Len(t, actual.payments, 2)
	require.EqualValues(t, 3395, actual.payments[0].Operation.Amount)
	require.EqualValues(t, 29, actual.payments[1].Operation.Amount)
	requireProblems(t, actual, `line 5: transaction 3: amount "1.005" has 3 decimal places`,
		`line 6: transaction 4: amount "1.5"`,
		"line 7: transaction 5: amount", `line 8: transaction 6: amount "1,000.00"`)
}

func TestPacs008ProblemsNameTheirCause(t *testing.T) {
	valid := buildTransaction("<TxId>a</TxId>", "EUR", "10.00", "")
	for expected, text := range map[string]string{
		`NbOfTxs is "2", and the message has 1`:               buildMessage("", 2, valid),
		`CtrlSum is "1.0", and the transactions add up to 10`: buildMessage("<CtrlSum>1.0</CtrlSum>", 1, valid),
		`TtlIntrBkSttlmAmt is in "USD"`: buildMessage(
			`<TtlIntrBkSttlmAmt Ccy="USD">10</TtlIntrBkSttlmAmt>`, 1, valid),
		"neither UETR nor TxId": buildMessage(
			"", 1, buildTransaction("", "EUR", "1", "")),
		`TxId "NOTPROVIDED" is a placeholder`: buildMessage(
			"", 1, buildTransaction("<TxId>NOTPROVIDED</TxId>", "EUR", "1", "")),
		"must be a version 4 UUID": buildMessage(
			"", 1, buildTransaction("<UETR>17</UETR>", "EUR", "1", "")),
		"IntrBkSttlmAmt is one element too many": buildMessage("", 1,
			buildTransaction("<TxId>a</TxId>", "EUR", "1", `<IntrBkSttlmAmt Ccy="EUR">2</IntrBkSttlmAmt>`)),
		`"OTHRFRPPXXX" has no EUR account`: buildMessage("", 1, strings.Replace(valid, "BETA", "OTHR", 1)),
		"by its BIC and gamma/EUR by its member ID": buildMessage("", 1,
			strings.Replace(valid, "</BICFI>", "</BICFI><ClrSysMmbId><MmbId>0042</MmbId></ClrSysMmbId>", 1)),
		"line 2: CreDtTm": strings.Replace(buildMessage("", 1, valid), "2027-01-06T", "", 1),
		"line 4: malformed XML: unexpected EOF": strings.TrimSuffix(buildMessage("", 1, valid),
			"</FIToFICstmrCdtTrf></Document>\n"),
		"unexpected element CdtTrfTxInf":               "<FIToFICstmrCdtTrf>" + valid,
		"not a pacs.008, pacs.004 or pacs.002 message": "<Document><FIToFIPmtRvsl/></Document>",
		"invalid character entity":                     `<!DOCTYPE a [<!ENTITY b "c">]><a>&b;</a>`,
		"nested more than":                             strings.Repeat("<a>", 1000),
		"line 1: the record has more":                  "<a>" + strings.Repeat("b", 2*maxRecordBytes),
		"the record has more than":                     "<a" + strings.Repeat("b", 2*maxRecordBytes),
	} {
		requireProblems(t, readText(t, text, Options{Agents: readTestAgents(t)}), expected)
	}
	requireProblems(t, readText(t, buildMessage("", 1, valid), Options{}), "needs --agents")
}

func TestAgentMapRefusesTwoAccountsForOneAgent(t *testing.T) {
	_, err := ReadAgentMap(strings.NewReader(testAgents + "ACMEDEFF,EUR,acme/other\n"))
	require.EqualError(t, err, "line 7: agent ACMEDEFF already has the EUR account acme/EUR")
}

func TestPublishedSamples(t *testing.T) {
	directory := os.Getenv("WICKERLINE_ISO20022_DIRECTORY")
	if directory == "" {
		t.Skip("WICKERLINE_ISO20022_DIRECTORY does not name a directory of ISO 20022 samples")
	}
	agentRows := "agent,currency,account\n"
	for _, agent := range strings.Fields(
		"DEUTDEFF COBADEFF AAAAGB2L BBBBDEFF BBBBUS33 DEUTDEDB BNPAFRPP 234567891 000000010") {
		agentRows += fmt.Sprintf("%[1]s,EUR,%[1]s/a\n%[1]s,USD,%[1]s/a\n", agent)
	}
	agents, err := ReadAgentMap(strings.NewReader(agentRows))
	require.NoError(t, err)
	for name, expected := range map[string]string{
		"02-plain":        "TX-001 DEUTDEFF/a COBADEFF/a 100000 EUR",
		"08-plain":        "128551e7-3799-41b3-b82b-f87a59e8345f DEUTDEFF/a COBADEFF/a 100000 EUR",
		"08-header":       "TX-0001 AAAAGB2L/a BBBBDEFF/a 100000 EUR",
		"08-rtp-prefixed": "20230713234567891T1BCXIA01868416991 234567891/a 000000010/a 4615449 USD",
		"13-sepa":         "97ed4827-7b6f-4491-a06f-b548d5a7512d DEUTDEDB/a BNPAFRPP/a 50000 EUR",
		"13-header":       "97ed4827-7b6f-4491-a06f-b548d5a7512d AAAAGB2L/a BBBBUS33/a 5000000 USD",
	} {
		data, err := os.ReadFile(filepath.Join(directory, "pacs.008.001."+name+".xml"))
		require.NoError(t, err)
		actual := readText(t, string(data), Options{Agents: agents})
		require.Empty(t, actual.problems, name)
		require.Len(t, actual.payments, 1)
		o := actual.payments[0].Operation
		require.Equal(t, expected, fmt.Sprintf("%s %s %s %d %s", o.ID, o.Debit, o.Credit, o.Amount, o.Currency))
	}
}

func BenchmarkReadPacs008(b *testing.B) {
	const transactionCount = 10_000
	parties := "<ChrgBr>SLEV</ChrgBr><Dbtr><Nm>Debtor</Nm></Dbtr><DbtrAcct><Id><IBAN>DE00000000000000000000</IBAN>" +
		"</Id></DbtrAcct>" +
		"<Cdtr><Nm>Creditor</Nm></Cdtr><CdtrAcct><Id><IBAN>DE00000000000000000001</IBAN></Id></CdtrAcct><RmtInf>" +
		"<Ustrd>Invoice 17</Ustrd></RmtInf>"
	text := buildMessage("", transactionCount,
		strings.Repeat(buildTransaction("<UETR>"+testUETR+"</UETR>", "EUR", "12.50", parties), transactionCount))
	for b.Loop() {
		require.Len(b, readText(b, text, Options{Agents: readTestAgents(b)}).payments, transactionCount)
	}
	b.ReportMetric(float64(b.N*transactionCount)/b.Elapsed().Seconds(), "transactions/s")
}

func TestTransactionsEndAtTheirEndTagsAndKeepTheirLines(t *testing.T) {
	const endTag = "</CdtTrfTxInf>"
	transactions := slices.Repeat([]string{buildTransaction("<TxId>a</TxId>", "EUR", "1", "")}, 5000)
	transactions[1] = buildTransaction("<TxId>b</TxId>", "EUR", "1",
		"<!--> "+endTag+" --><?note "+endTag+"?><RmtInf><Ustrd><![CDATA["+endTag+"]]></Ustrd></RmtInf>")
	transactions[2] = strings.Replace(transactions[2], endTag, "\n</CdtTrfTxInf\t>", 1)
	transactions[4000] = "<CdtTrfTxInf/>\n"
	transactions[4001] = strings.Replace(transactions[4001], "</PmtId>", "\n</PmtID>", 1)
	actual := readText(t, buildMessage("", 5000, transactions...), Options{Agents: readTestAgents(t)})
	require.Len(t, actual.payments, 4000)
	require.Equal(t, endTag, actual.payments[1].Operation.Memo)
	requireProblems(t, actual, "line 4004: transaction 4001", "line 4004: transaction 4001", "line 4006: malformed XML")

	for _, unclosed := range []string{"<CdtTrfTxInf><PmtId>", "<CdtTrfTxInf><!-- " + endTag, "<CdtTrfTxInf><"} {
		text := strings.TrimSuffix(buildMessage("", 1, unclosed), "</FIToFICstmrCdtTrf></Document>\n")
		requireProblems(t, readText(t, text, Options{Agents: readTestAgents(t)}), "line 3: malformed XML")
		requireProblems(t, readText(t, text+strings.Repeat("a", 2*maxRecordBytes), Options{Agents: readTestAgents(t)}),
			"the record has more than")
	}
}
