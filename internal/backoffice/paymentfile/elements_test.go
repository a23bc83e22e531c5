package paymentfile

import (
	"cmp"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022/iso20022test"
)

const (
	acmeAgent = "<FinInstnId><BICFI>ACMEDEFF</BICFI></FinInstnId>"
	betaAgent = "<FinInstnId><BICFI>BETAFRPP</BICFI></FinInstnId>"
	// The templates have {TYPE} where a further child of that type can go.
	headerTemplate = "<MsgId>m-1</MsgId><CreDtTm>2027-01-06T09:30:00Z</CreDtTm><NbOfTxs>1</NbOfTxs>" +
		"<SttlmInf>{SttlmInf}</SttlmInf>"
	creditTemplate = "<Envelope><AppHdr>{AppHdr}</AppHdr><FIToFICstmrCdtTrf><GrpHdr>" + headerTemplate +
		"{GrpHdr}</GrpHdr><CdtTrfTxInf>" +
		`<PmtId><TxId>a</TxId>{PmtId}</PmtId><IntrBkSttlmAmt ` +
		`Ccy="EUR">1</IntrBkSttlmAmt><SttlmTmReq>{SttlmTmReq}</SttlmTmReq>` +
		"<AddtlDtTm>{AdditionalTimes}</AddtlDtTm><DbtrAgt>" + acmeAgent + "</DbtrAgt><CdtrAgt>" + betaAgent +
		"</CdtrAgt>" +
		"{CdtTrfTxInf}</CdtTrfTxInf>{Message}</FIToFICstmrCdtTrf>{Envelope}</Envelope>"
	returnTemplate = "<PmtRtr><GrpHdr>" + headerTemplate +
		"{ReturnGrpHdr}</GrpHdr><TxInf><RtrId>r</RtrId><OrgnlTxId>a</OrgnlTxId>" +
		`<RtrdIntrBkSttlmAmt Ccy="EUR">1</RtrdIntrBkSttlmAmt><InstgAgt>` + betaAgent + "</InstgAgt><InstdAgt>" +
		acmeAgent + "</InstdAgt>" +
		"{TxInf}</TxInf></PmtRtr>"
	statusHeader   = "<GrpHdr><MsgId>m-1</MsgId><CreDtTm>2027-01-06T09:30:00Z</CreDtTm></GrpHdr>"
	statusTemplate = "<FIToFIPmtStsRpt>" + statusHeader +
		"<TxInfAndSts><OrgnlTxId>a</OrgnlTxId><TxSts>ACCP</TxSts>{TxInfAndSts}</TxInfAndSts></FIToFIPmtStsRpt>"
	statusRequestTemplate = "<FIToFIPmtStsReq>" + statusHeader +
		"<TxInf><OrgnlTxId>a</OrgnlTxId>{StatusRequestTxInf}</TxInf></FIToFIPmtStsReq>"
)

// readTemplate reads a valid message with additions, which alternate between a type's name and its further children.
func readTemplate(t *testing.T, options Options, additions ...string) *contents {
	text := creditTemplate
	switch additions[0] {
	case "ReturnGrpHdr", "TxInf":
		text = returnTemplate
	case "TxInfAndSts":
		text = statusTemplate
	case "StatusRequestTxInf":
		text, options.IsStatusRequest = statusRequestTemplate, true
	}
	for index := 0; index < len(additions); index += 2 {
		text = strings.Replace(text, "{"+additions[index]+"}", additions[index+1], 1)
	}
	options.Agents = readTestAgents(t)
	return readText(t, regexp.MustCompile(`\{\w+\}`).ReplaceAllString(text, ""), options)
}

// readTreatments returns the documented treatment of each element, by the name of its parent's type.
func readTreatments(t *testing.T) map[string]map[string]string {
	page, err := os.ReadFile("../../../docs/reference/payment-file-elements.md")
	require.NoError(t, err)
	treatments, namePattern := make(map[string]map[string]string), regexp.MustCompile("`(\\w+)`")
	var section map[string]string
	for line := range strings.Lines(string(page)) {
		if strings.HasPrefix(line, "## ") {
			section = make(map[string]string)
			treatments[namePattern.FindStringSubmatch(line)[1]] = section
		} else if cells := strings.Split(line, "|"); strings.HasPrefix(line, "| `") {
			for _, match := range namePattern.FindAllStringSubmatch(cells[1], -1) {
				require.NotContains(t, section, match[1])
				section[match[1]] = strings.TrimSpace(cells[2])
			}
		}
	}
	return treatments
}

func TestEveryElementIsTreatedAsDocumented(t *testing.T) {
	treatments := readTreatments(t)
	typeNames := strings.Fields(
		"AppHdr GrpHdr SttlmInf CdtTrfTxInf PmtId SttlmTmReq AdditionalTimes ReturnGrpHdr TxInf " +
			"TxInfAndSts StatusRequestTxInf")
	require.Len(t, treatments, len(typeNames))
	describeSettlement := func(p Payment) []any {
		return []any{
			p.Operation.ID, p.Operation.CreatedAtMs, p.Operation.GetTerms(), p.NotBeforeMs, p.DeadlineMs, p.Original,
			p.Operation.Kind, p.Query,
		}
	}
	for _, typeName := range typeNames {
		fields, expected := iso20022.GetType(typeName).Fields, readTemplate(t, Options{}, typeName, "")
		require.Empty(t, expected.problems)
		require.Len(t, treatments[typeName], len(fields), typeName)
		for _, field := range fields {
			sample := iso20022test.FormatXML(iso20022test.BuildSample(field.Name, field.Type, 0))
			switch actual := readTemplate(t, Options{}, typeName, sample); treatments[typeName][field.Name] {
			case "refused":
				requireProblems(t, actual, field.Name+" is refused")
			case "harmless":
				require.Empty(t, actual.problems, field.Name)
				require.Equal(t, describeSettlement(expected.payments[0]), describeSettlement(actual.payments[0]),
					field.Name)
			case "used":
				require.NotContains(t, refusedElements, field.Name)
			default:
				t.Errorf("the documentation has no treatment of %s in %s", field.Name, typeName)
			}
		}
		requireProblems(t, readTemplate(t, Options{}, typeName, "<Unknown>1</Unknown>"), "/Unknown is not an element")
	}
}

func TestInstructionsThatCannotBeHonouredAreProblems(t *testing.T) {
	const otherDocument = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.009.001.08"><FICdtTrf/></Document>`
	const date, memberAgent = "<IntrBkSttlmDt>2027-01-06</IntrBkSttlmDt>",
		"<FinInstnId><ClrSysMmbId><MmbId>0042</MmbId></ClrSysMmbId></FinInstnId>"
	for expected, additions := range map[string][]string{
		"FICdtTrf (pacs.009.001.08) is not a pacs.008": {"Envelope", otherDocument},
		"FIDrctDbt/GrpHdr is not":                      {"Envelope", "<FIDrctDbt><GrpHdr/></FIDrctDbt>"},
		"Document/Other is not":                        {"Envelope", "<Document><Other/></Document>"},
		"Order/Sum is not":                             {"Envelope", `<Order><Sum Ccy="EUR">5</Sum></Order>`},
		`the text "<Document`:                          {"Envelope", "<Body><![CDATA[" + otherDocument + "]]></Body>"},
		`the text "{1:F01`:                             {"Envelope", "<Body>{1:F01ACMEDEFF}</Body>"},
		"/Envelope/ReqdExctnDt/Dt":                     {"Envelope", "<ReqdExctnDt><Dt>2099-01-01</Dt></ReqdExctnDt>"},
		"/Envelope/ValueDate":                          {"Envelope", "<ValueDate>2099-01-01</ValueDate>"},
		"marks the file as a test":                     {"Envelope", "<TstCode>T</TstCode>"},
		"AppHdr has no message after it":               {"Envelope", "<AppHdr/>"},
		"a copy for information":                       {"AppHdr", "<CpyDplct>COPY</CpyDplct>"},
		`MsgDefIdr is "camt.056.001.08"`:               {"AppHdr", "<MsgDefIdr>camt.056.001.08</MsgDefIdr>"},
		"COVE is refused":                              {"SttlmInf", "<SttlmMtd>COVE</SttlmMtd>"},
		"SplmtryData is refused": {
			"Message", "<SplmtryData><Envlp>" + otherDocument + "</Envlp></SplmtryData>",
		},
		"GrpRtr is refused":                  {"ReturnGrpHdr", "<GrpRtr>true</GrpRtr>"},
		"PmtId/TxId is one element too many": {"PmtId", "<TxId>b</TxId>"},
		"Cdtr/PstlAdr/Planet is not an element": {
			"CdtTrfTxInf", "<Cdtr><PstlAdr><Planet>Mars</Planet></PstlAdr></Cdtr>",
		},
		"is a placeholder":               {"PmtId", "<UETR>00000000-0000-4000-8000-000000000000</UETR>"},
		"has IntrmyAgt1 but no InstdAgt": {"CdtTrfTxInf", "<IntrmyAgt1>" + memberAgent + "</IntrmyAgt1>"},
		"has PrvsInstgAgt1 but no InstgAgt": {
			"CdtTrfTxInf", "<PrvsInstgAgt1>" + memberAgent + "</PrvsInstgAgt1>",
		},
		`CdtrAgtAcct "beta/savings" is the account beta/savings, and the agents settle on beta/EUR`: {
			"CdtTrfTxInf", "<CdtrAgtAcct><Id><Othr><Id>beta/savings</Id></Othr></Id></CdtrAgtAcct>",
		},
		`SttlmAcct "0042" is the account gamma/EUR`: {
			"SttlmInf", "<SttlmAcct><Id><Othr><Id>0042</Id></Othr></Id></SttlmAcct>",
		},
		"needs an IntrBkSttlmDt":            {"SttlmTmReq", "<FrTm>10:00:00Z</FrTm>"},
		"has no zone":                       {"SttlmTmReq", "<FrTm>10:00:00</FrTm>", "GrpHdr", date},
		`IntrBkSttlmDt "2027-01-0612" must`: {"CdtTrfTxInf", "<IntrBkSttlmDt>2027-01-0612</IntrBkSttlmDt>"},
		`and "2027-01-06" in the GrpHdr`: {
			"GrpHdr", date, "CdtTrfTxInf", strings.Replace(date, "06", "05", 1),
		},
		"are different agents": {
			"GrpHdr", "<InstdAgt>" + betaAgent + "</InstdAgt>", "CdtTrfTxInf",
			"<InstdAgt>" + memberAgent + "</InstdAgt>",
		},
	} {
		requireProblems(t, readTemplate(t, Options{}, additions...), expected)
	}
}

func TestSettlementTimes(t *testing.T) {
	loadZone := func(name string) *time.Location {
		zone, err := time.LoadLocation(name)
		require.NoError(t, err)
		return zone
	}
	formatTime := func(timeMs int64) string { return time.UnixMilli(timeMs).UTC().Format("01-02 15:04") }
	for _, row := range []struct {
		date, times                    string
		zone                           *time.Location
		createdAt, notBefore, deadline string
	}{
		{"2027-01-06", "", nil, "01-06 09:30", "01-06 00:00", ""},
		{"2027-01-20", "", nil, "01-19 10:00", "01-20 00:00", ""},
		{"2027-01-20-05:00", "", nil, "01-19 10:00", "01-20 05:00", ""},
		{"2027-01-20", "", loadZone("Asia/Tokyo"), "01-19 10:00", "01-19 15:00", ""},
		{"2027-09-05", "", loadZone("America/Santiago"), "09-04 10:00", "09-05 04:00", ""},
		{"2027-01-06", "<TillTm>17:00:00+01:00</TillTm><FrTm>12:00:00Z</FrTm><RjctTm>18:00:00Z</RjctTm>", nil,
			"01-06 09:30", "01-06 12:00", "01-06 16:00"},
		{"2027-01-06", "<CLSTm>12:00:00.5</CLSTm>", loadZone("Europe/Berlin"), "01-06 09:30", "01-05 23:00",
			"01-06 11:00"},
	} {
		actual := readTemplate(t, Options{TimeZone: row.zone}, "GrpHdr", "<IntrBkSttlmDt>"+row.date+"</IntrBkSttlmDt>",
			"SttlmTmReq", row.times)
		require.Empty(t, actual.problems)
		payment := actual.payments[0]
		require.Equal(t, []string{row.createdAt, row.notBefore, cmp.Or(row.deadline, formatTime(0))},
			[]string{formatTime(payment.Operation.CreatedAtMs), formatTime(payment.NotBeforeMs),
				formatTime(payment.DeadlineMs)}, row.date)
	}
	payment := readTemplate(t, Options{}, "AppHdr", "<BizPrcgDt>2027-01-08T08:00:00Z</BizPrcgDt>", "GrpHdr",
		"<XpryDtTm>2027-01-09T08:00:00Z</XpryDtTm>").payments[0]
	require.Equal(t, "01-08 08:00 01-09 08:00", formatTime(payment.NotBeforeMs)+" "+formatTime(payment.DeadlineMs))

	written := strings.Replace(buildMessage("<IntrBkSttlmDt>2027-01-07</IntrBkSttlmDt>", 1,
		buildTransaction("<TxId>a</TxId>", "EUR", "1", "")), "00Z", "00-08:00", 1)
	require.Equal(t, "01-07 08:00",
		formatTime(readText(t, written, Options{Agents: readTestAgents(t)}).payments[0].NotBeforeMs))
}

func TestMemberIDsOfTwoClearingSystemsAreTwoAgents(t *testing.T) {
	buildPayment := func(system string) string {
		return buildTransaction("<TxId>a</TxId>", "EUR", "1",
			"<InstdAgt><FinInstnId><ClrSysMmbId><ClrSysId><Cd>"+system+
				"</Cd></ClrSysId><MmbId>0042</MmbId></ClrSysMmbId></FinInstnId></InstdAgt>")
	}
	text := buildMessage("", 2, buildPayment("DEBLZ"), buildPayment("ATBLZ"))
	requireProblems(t, readText(t, text, Options{Agents: readTestAgents(t)}), `"ATBLZ:0042" may be another bank`)
	agents, err := ReadAgentMap(strings.NewReader(testAgents + "ATBLZ:0042,EUR,delta/EUR\n"))
	require.NoError(t, err)
	operations := readText(t, text, Options{Agents: agents}).listOperations()
	require.Equal(t, []string{"gamma/EUR", "delta/EUR"}, []string{operations[0].Credit, operations[1].Credit})
}

func TestFourFullRemittanceLinesAreCarriedWhole(t *testing.T) {
	line := " " + strings.Repeat("é", 139)
	actual := readTemplate(t, Options{}, "CdtTrfTxInf",
		"<RmtInf>"+strings.Repeat("<Ustrd>"+line+"</Ustrd>", 4)+"</RmtInf>")
	require.Empty(t, actual.problems)
	lines := actual.payments[0].Operation.Details.FindElement("RmtInf").Children
	require.Len(t, lines, 4)
	require.Equal(t, line, lines[3].Text)
	tooLong := readTemplate(t, Options{}, "CdtTrfTxInf",
		"<RmtInf>"+strings.Repeat("<Ustrd>"+line+"</Ustrd>", 60)+"</RmtInf>")
	requireProblems(t, tooLong, "the limit is 16000")
}

func TestValidFormsThatChangeNoSettlementAreAccepted(t *testing.T) {
	const lei, account = "529900T8BM49AURSDO55", "<Id><IBAN>DE00</IBAN></Id>"
	agents, err := ReadAgentMap(strings.NewReader(testAgents + lei + ",EUR,beta/EUR\n"))
	require.NoError(t, err)
	for _, additions := range [][2]string{
		{"<SttlmInf><SttlmMtd>INDA</SttlmMtd><SttlmAcct>" + account + "</SttlmAcct></SttlmInf>", ""},
		{"", "<CdtrAgtAcct>" + account + "</CdtrAgtAcct>"},
		{"", "<InstdAgt><FinInstnId><LEI>" + lei + "</LEI></FinInstnId></InstdAgt>"},
		{"", `<RmtInf><Strd><RfrdDocAmt><DscntApldAmt Ccy="EUR">2</DscntApldAmt><TaxAmt Ccy="EUR">1</TaxAmt>` +
			"</RfrdDocAmt></Strd></RmtInf>"},
	} {
		text := buildMessage(additions[0], 1, buildTransaction("<TxId>a</TxId>", "EUR", "1", additions[1]))
		actual := readText(t, text, Options{Agents: agents})
		require.Empty(t, actual.problems, additions)
		require.Equal(t, "beta/EUR", actual.payments[0].Operation.Credit)
	}
}
