package paymentfile

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
)

const shortHeader = "<GrpHdr><MsgId>m-2</MsgId><CreDtTm>2027-01-06T09:31:00Z</CreDtTm>%s</GrpHdr>"

func formatOriginalGroup(elementName, messageID, messageName string) string {
	return fmt.Sprintf("<%s><OrgnlMsgId>%s</OrgnlMsgId><OrgnlMsgNmId>%s</OrgnlMsgNmId></%[1]s>", elementName, messageID,
		messageName)
}

// Each message that refers to another, with each name of that one in each place.
func TestOnlyAPaymentCanBeTheOriginalMessage(t *testing.T) {
	const reference = "<OrgnlUETR>" + testUETR + "</OrgnlUETR>"
	paymentNames := []string{"pacs.008.001.08", "pacs.008", "PACS008", "MT103", "NOTPROVIDED"}
	otherNames := []string{
		"camt.056.001.08", "camt.029.001.09", "pain.013.001.07", "pacs.003.001.08", "pacs.009.001.08", "pacs.002.001.10",
		"pacs.004.001.09", "camt.054.001.08", "recall",
	}
	for _, row := range []struct{ root, header, group, transaction, content, furtherName string }{
		{"FIToFIPmtStsRpt", "", "OrgnlGrpInfAndSts", "TxInfAndSts", "<TxSts>ACCP</TxSts>", ""},
		{"FIToFIPmtStsRpt", "", "OrgnlGrpInfAndSts", "TxInfAndSts", "<TxSts>RJCT</TxSts>", ""},
		{"FIToFIPmtStsReq", "", "OrgnlGrpInf", "TxInf", "", "pacs.004.001.09"},
		{"PmtRtr", "<NbOfTxs>1</NbOfTxs>", "OrgnlGrpInf", "TxInf",
			`<RtrdIntrBkSttlmAmt Ccy="EUR">1</RtrdIntrBkSttlmAmt>`, "camt.054.001.08"},
	} {
		for index, name := range append(paymentNames, otherNames...) {
			inMessage := formatOriginalGroup(row.group, "m-1", name)
			inTransaction := formatOriginalGroup("OrgnlGrpInf", "m-1", name)
			for _, groups := range [][2]string{
				{inMessage, ""}, {"", inTransaction}, {inMessage, formatOriginalGroup("OrgnlGrpInf", "m-1", "pacs.008")},
			} {
				text := fmt.Sprintf("<%s>%s%s<%s>%s</%[4]s></%[1]s>", row.root, fmt.Sprintf(shortHeader, row.header),
					groups[0], row.transaction, groups[1]+reference+row.content)
				actual := readText(t, text, Options{IsStatusRequest: row.root == "FIToFIPmtStsReq"})
				if index < len(paymentNames) || name == row.furtherName {
					require.Empty(t, actual.problems, text)
					require.Len(t, actual.payments, 1)
				} else {
					requireProblems(t, actual, "can refer only to a payment")
					require.Empty(t, actual.payments, text)
				}
			}
		}
	}
	for name, expectedCount := range map[string]int{"camt.056.001.08": 0, "pacs.008.001.08": 1, "pacs.028.001.03": 1} {
		text := "<Envelope><AppHdr><Rltd><MsgDefIdr>" + name + "</MsgDefIdr></Rltd></AppHdr><FIToFIPmtStsRpt>" +
			fmt.Sprintf(shortHeader, "") + "<TxInfAndSts>" + reference +
			"<TxSts>ACCP</TxSts></TxInfAndSts></FIToFIPmtStsRpt></Envelope>"
		require.Len(t, readText(t, text, Options{}).payments, expectedCount, name)
	}
}

// Each value of a status request, as the payment has it and with a difference.
func TestEveryValueOfAStatusRequestIsCompared(t *testing.T) {
	options := Options{Agents: readTestAgents(t)}
	operation := readText(t, buildMessage("<PmtTpInf><SvcLvl><Cd>SEPA</Cd></SvcLvl></PmtTpInf>", 1, buildTransaction(
		"<InstrId>i-1</InstrId><TxId>t-1</TxId>", "EUR", "5", `<AccptncDtTm>2027-01-06T09:29:59Z</AccptncDtTm>
		<InstdAmt Ccy="USD">6.5</InstdAmt><Dbtr><Nm>Ada</Nm><CtryOfRes>DE</CtryOfRes></Dbtr>
		<CdtrAcct><Id><IBAN>DE01</IBAN></Id></CdtrAcct><RmtInf><Ustrd>rent</Ustrd><Ustrd>May</Ustrd></RmtInf>`)),
		options).payments[0].Operation
	sent := SentPayment{
		Kind: operation.Kind, Terms: operation.GetTerms(), Details: operation.Details, CreatedAtMs: operation.CreatedAtMs,
		Position: chain.Position{Height: 12, Index: 3},
	}
	options.IsStatusRequest = true
	findDifference := func(content string, payment SentPayment) string {
		actual := readText(t, "<FIToFIPmtStsReq>"+fmt.Sprintf(shortHeader, "")+"<TxInf><OrgnlTxId>t-1</OrgnlTxId>"+content+
			"</TxInf></FIToFIPmtStsReq>", options)
		require.Empty(t, actual.problems, content)
		return actual.payments[0].Query.FindDifference(&payment)
	}
	const agent = "<FinInstnId><BICFI>%s</BICFI></FinInstnId>"
	const otherMember = "<FinInstnId><ClrSysMmbId><MmbId>0042</MmbId></ClrSysMmbId></FinInstnId>"
	for _, row := range [][4]string{
		{"OrgnlMsgId", formatOriginalGroup("OrgnlGrpInf", "%s", "pacs.008"), "m-1", "m-2"},
		{"OrgnlMsgNmId", formatOriginalGroup("OrgnlGrpInf", "m-1", "%s"), "pacs.008.001.13", "pacs.004.001.09"},
		{"OrgnlCreDtTm", "<OrgnlGrpInf><OrgnlCreDtTm>%s</OrgnlCreDtTm></OrgnlGrpInf>", "2027-01-06T10:30:00+01:00",
			"2027-01-07T09:30:00Z"},
		{"OrgnlInstrId", "<OrgnlInstrId>%s</OrgnlInstrId>", "i-1", "i-2"},
		{"AccptncDtTm", "<AccptncDtTm>%s</AccptncDtTm>", "2027-01-06T09:29:59.000Z", "2027-01-06T09:29:58Z"},
		{"ClrSysRef", "<ClrSysRef>%s</ClrSysRef>", "12-3", "12-4"},
		{"InstgAgt", "<InstgAgt>%s</InstgAgt>", acmeAgent, otherMember},
		{"InstdAgt", "<InstdAgt>%s</InstdAgt>", betaAgent, otherMember},
		{"InstdAgt", "<InstdAgt>" + agent + "</InstdAgt>", "CLEARING", "ACMEDEFF"},
		{"OrgnlTxRef/DbtrAgt", "<DbtrAgt>" + agent + "</DbtrAgt>", "ACMEDEFFXXX", "BETAFRPP"},
		{"OrgnlTxRef/CdtrAgt", "<CdtrAgt>%s</CdtrAgt>", betaAgent, otherMember},
		{"OrgnlTxRef/Dbtr", "<Dbtr><Pty><Nm>%s</Nm></Pty></Dbtr>", "Ada", "Ben"},
		{"OrgnlTxRef/Cdtr", "<Cdtr><Nm>%s</Nm></Cdtr>", "NOTPROVIDED", "Ben"},
		{"OrgnlTxRef/CdtrAcct", "<CdtrAcct><Id><IBAN>%s</IBAN></Id></CdtrAcct>", "DE01", "DE02"},
		{"OrgnlTxRef/InstdAmt", `<Amt><InstdAmt Ccy="USD">%s</InstdAmt></Amt>`, "6.50", "6.51"},
		{"OrgnlTxRef/InstdAmt", `<Amt><InstdAmt Ccy="%s">6.5</InstdAmt></Amt>`, "USD", "EUR"},
		{"OrgnlTxRef/PmtTpInf", "<PmtTpInf><SvcLvl><Cd>%s</Cd></SvcLvl></PmtTpInf>", "SEPA", "URGP"},
		{"OrgnlTxRef/RmtInf", "<RmtInf><Ustrd>%s</Ustrd></RmtInf>", "May", "June"},
	} {
		name, template := row[0], row[1]
		if strings.HasPrefix(name, "OrgnlTxRef/") {
			template = "<OrgnlTxRef>" + template + "</OrgnlTxRef>"
		}
		require.Empty(t, findDifference(fmt.Sprintf(template, row[2]), sent), name)
		require.Equal(t, name, findDifference(fmt.Sprintf(template, row[3]), sent))
	}

	sent.Details = nil // As that of a CSV row.
	const creditorAgent = "<OrgnlTxRef><CdtrAgt>%s</CdtrAgt></OrgnlTxRef>"
	group := formatOriginalGroup("OrgnlGrpInf", "m-1", "pacs.008")
	require.Empty(t, findDifference(fmt.Sprintf(creditorAgent, betaAgent), sent))
	require.Equal(t, "OrgnlMsgId", findDifference(group, sent))
	sent.HasStatedUETR = true
	require.Empty(t, findDifference(group, sent))
	require.Equal(t, "OrgnlTxRef/CdtrAgt", findDifference(fmt.Sprintf(creditorAgent, otherMember), sent))
}

// Each place of the local instrument, with each time from which the deadline can count.
func TestInstantPaymentHasADeadlineWhereverItIsMarked(t *testing.T) {
	const byCode = "<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>"
	const byName = "<PmtTpInf><LclInstrm><Prtry>INST</Prtry></LclInstrm></PmtTpInf>"
	const purpose = "<PmtTpInf><CtgyPurp><Cd>SALA</Cd></CtgyPurp></PmtTpInf>"
	const accepted = "<AccptncDtTm>2027-01-06T09:29:00Z</AccptncDtTm>"
	options := Options{Agents: readTestAgents(t), InstantTimeout: 10 * time.Second, TimeZone: time.FixedZone("", 3600)}
	readPayment := func(types [2]string, createdAt, times string) *contents {
		text := buildMessage(types[0], 1, buildTransaction("<TxId>a</TxId>", "EUR", "1", types[1]+times))
		return readText(t, strings.Replace(text, "09:30:00Z", createdAt, 1), options)
	}
	for _, types := range [][2]string{
		{byCode, ""}, {byName, ""}, {"", byCode}, {"", byName}, {byCode, purpose}, {purpose, byName},
		{byCode, strings.Replace(byCode, "INST", "CORE", 1)}, {"", strings.Replace(byName, "INST", "inst", 1)},
	} {
		for _, row := range [][3]string{
			{"09:30:00.5Z", "", "09:30:10.5"},
			{"10:30:00", "", "09:30:10"},
			{"11:30:00+0200", "", "09:30:10"},
			{"09:30:00Z", accepted, "09:29:10"},
			{"09:30:00Z", "<AccptncDtTm>2027-01-06T10:29:00</AccptncDtTm>", "09:29:10"},
			{"09:30:00Z", strings.Replace(accepted, ":29", ":30", 1) + "<AddtlDtTm>" + accepted + "</AddtlDtTm>", "09:29:10"},
			{"09:30:00Z", "<AddtlDtTm><XpryDtTm>2027-01-06T09:30:05Z</XpryDtTm></AddtlDtTm>", "09:30:05"},
			{"09:30:00Z", "<AddtlDtTm><XpryDtTm>2027-01-05T24:00:00Z</XpryDtTm></AddtlDtTm>", "00:00:00"},
		} {
			actual := readPayment(types, row[0], row[1])
			require.Empty(t, actual.problems)
			require.Equal(t, "2027-01-06T"+row[2]+"Z",
				time.UnixMilli(actual.payments[0].DeadlineMs).UTC().Format(time.RFC3339Nano), "%q %q", types, row)
		}
	}
	require.Zero(t, readPayment([2]string{purpose, purpose}, "09:30:00Z", accepted).payments[0].DeadlineMs)
	options.TimeZone = nil
	requireProblems(t, readPayment([2]string{byCode, ""}, "09:30:00", ""), "has no zone")
}

func FuzzReadCarriedDocument(f *testing.F) {
	f.Add([]byte(`<Envelope><AppHdr/><Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.056.001.08"><FIToFIPmtCxlReq>
<OrgnlIntrBkSttlmAmt Ccy="EUR">1.5</OrgnlIntrBkSttlmAmt><Flag xmlns="urn:a"/></FIToFIPmtCxlReq></Document></Envelope>`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if details, err := ReadCarriedDocument(text, Options{}); err == nil {
			messageName, root := iso20022.FindCarriedDocument(details)
			require.NotEmpty(t, messageName)
			require.NoError(t, iso20022.CheckCarriedElement(root))
		}
	})
}
