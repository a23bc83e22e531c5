package paymentfile

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
)

const plainRow = "inv-1,2027-01-06,acme/a,beta/a,1,EUR,"

func TestUnquotedCommaInAGroupedAmountIsRefused(t *testing.T) {
	const start = "id,created_at,debit_account,credit_account,currency,amount,memo\na,2027-01-06,acme/a,beta/a,EUR,"
	for _, cells := range []string{"1 234,50", "1'234,50", "1\u00a0234,5", "+1234,50", "1234,50 ", "1.234.567,50"} {
		requireProblems(t, readText(t, start+cells, Options{}), "may be the one amount")
	}
	requireProblems(t, readText(t, start+"1.234,50", Options{DecimalSeparator: ","}), `write "1234,0"`)
	requireProblems(t, readText(t,
		"created_at,debit_account,credit_account,currency,amount,id,memo\n2027-01-06,acme/a,beta/a,EUR,12,50,inv-1",
		Options{}), "may be the one amount")
	for cells, separator := range map[string]string{`"1234,0",50`: ",", "1 234.0,50": "", `"1,234",50`: "."} {
		actual := readText(t, start+cells, Options{DecimalSeparator: separator})
		requireProblems(t, actual)
		require.EqualValues(t, 123400, actual.payments[0].Operation.Amount)
	}
}

func TestRowThatMayBeCommentedOutIsRefused(t *testing.T) {
	for _, marker := range []string{"#", "# ", " // ", "-- ", "; ", "REM "} {
		requireProblems(t, readText(t, csvHeader+marker+plainRow, Options{AllowsNumericIDs: true}), "commented out")
		requireProblems(t, readText(t, "note,"+csvHeader+marker+"a,"+plainRow,
			Options{Rules: client.FileRules{IgnoredColumns: []string{"note"}}}), "commented out")
	}
	actual := readText(t, "created_at,id,debit_account,credit_account,amount,currency\n"+
		"2027-01-06,#1001,acme/a,beta/a,1,EUR", Options{})
	require.Equal(t, "#1001", actual.payments[0].Operation.ID)
}

func TestIDsThatASpreadsheetEvaluatesAreRefused(t *testing.T) {
	readID := func(id string) *contents {
		return readText(t, "created_at,id,debit_account,credit_account,amount,currency\n2027-01-06,\""+
			strings.ReplaceAll(id, `"`, `""`)+"\",acme/a,beta/a,1,EUR", Options{})
	}
	for _, id := range []string{
		"2027-01-08 09:30:00", `="inv-1"`, "'inv-2", "$1003", "2027-01-08T09:30:00Z", "100:30", "1001+", "=inv1",
		"#NAME?", "#REF!", "#VALUE!", "(12)", "1 1/2", "9:30 AM", "8-Jan-2027 9:30", "-inv1", "1 234", "1-PM",
		"30 08:", "12e1230", "12.Jan",
	} {
		require.Empty(t, readID(id).payments, id)
	}
	for _, id := range []string{"inv-2027-01-08T09:30:00Z", "2027-01-08-17", "1001-A", "A$1", "17:A", "PO 1001"} {
		require.Len(t, readID(id).payments, 1, id)
	}
}

func TestIDsOfOnlyTheTokensOfADateAreRefusedUnlessStable(t *testing.T) {
	// Gnumeric or LibreOffice saves each of these as a fraction or a date.
	for _, id := range []string{
		"08 08/ 30", "Jan/12/", "Jan.12123", "MAR-204530", "26.MAR-16", "10/4.1", "10/5 2025", "11/7/00102",
		"Mon Sept-25", ".08/27", "57-08-10-",
	} {
		require.ErrorContains(t, Options{}.checkCSVID(id), "--allow-numeric-ids", id)
	}
	for _, id := range []string{
		"2027-000123", "2027/000123", "100001-1", "2027-01-00001", "2027-JAN-0001", "JAN-2027-001", "MAY2027-0001",
		"DEC123456", "E-1001", "E1001", "20270108-17", "2027-01-08-17", "1001_2", "MARK-12", "inv-Jan/12/",
		"12345678-1234-4234-8234-12345678e012", "12e45678-1234-4234-8234-123456789012",
	} {
		require.NoError(t, Options{}.checkCSVID(id), id)
	}
}

func TestRowWithoutAZoneIsNotPaidBeforeItsLocalTime(t *testing.T) {
	nowMs := time.Date(2027, 1, 8, 19, 0, 0, 0, time.UTC).UnixMilli()
	readRow := func(createdAt string, zone *time.Location) *contents {
		return readText(t, csvHeader+strings.Replace(plainRow, "2027-01-06", createdAt, 1),
			Options{NowMs: nowMs, TimeZone: zone})
	}
	for _, createdAt := range []string{"2027-01-09", "2027-01-08 19:01"} {
		requireProblems(t, readRow(createdAt, time.UTC), "is in the future")
		requireProblems(t, readRow(createdAt, time.FixedZone("", 9*3600)))
	}
	for _, createdAt := range []string{"2027-01-08", "2027-01-08 19:00", "2027-01-09T04:00:00+09:00"} {
		requireProblems(t, readRow(createdAt, time.UTC))
	}
	localNow := time.UnixMilli(nowMs)
	requireProblems(t, readRow(localNow.Format(time.DateOnly), nil))
	requireProblems(t, readRow(localNow.AddDate(0, 0, 1).Format(time.DateOnly), nil), "--time-zone")
}

func TestXMLIsDecodedOnce(t *testing.T) {
	message := buildMessage("", 1, buildTransaction("<TxId>a</TxId>", "EUR", "1", "<Dbtr><Nm>Jörg</Nm></Dbtr>"))
	addDeclaration := func(label string) string { return `<?xml version="1.0" encoding="` + label + `"?>` + message }
	latin1 := strings.Replace(addDeclaration("ISO-8859-1"), "ö", "\xf6", 1)
	options := Options{Agents: readTestAgents(t)}
	for _, text := range []string{
		"\ufeff" + addDeclaration("ISO-8859-1"), encodeUTF16(addDeclaration("ISO-8859-1")),
		encodeUTF16(addDeclaration("UTF-16LE")), latin1 + latin1,
	} {
		actual := readText(t, text, options)
		requireProblems(t, actual)
		require.Equal(t, "Jörg", actual.payments[len(actual.payments)-1].Operation.Details.GetText("Dbtr/Nm"))
	}
	requireProblems(t, readText(t, latin1+addDeclaration("UTF-8"), options), "one in another encoding")
	for _, text := range []string{message, csvHeader + plainRow} {
		requireProblems(t, readText(t, encodeUTF16(text)[2:], options), "UTF-16 without a byte order mark")
	}
}

func TestOrdinaryCSVEndingsAreAccepted(t *testing.T) {
	const lines = "Positions\n1, 2, 3, INV/2027"
	for ending, expectedMemo := range map[string]string{
		"Rent\r\n\x1a": "Rent", "Rent\x1a": "Rent", `"` + lines + `"`: lines,
	} {
		actual := readText(t, csvHeader+plainRow+ending, Options{})
		requireProblems(t, actual)
		require.Equal(t, expectedMemo, actual.payments[0].Operation.Memo)
	}
}

func TestEachAnswerTakesTheStatusOfItsOwnGroup(t *testing.T) {
	readAnswer := func(content string) *contents {
		return readText(t, "<FIToFIPmtStsRpt><GrpHdr><MsgId>s</MsgId><CreDtTm>2027-01-06T09:30:00Z</CreDtTm></GrpHdr>"+
			"<OrgnlGrpInfAndSts><OrgnlMsgId>m1</OrgnlMsgId><GrpSts>ACCP</GrpSts></OrgnlGrpInfAndSts>"+
			"<OrgnlGrpInfAndSts><OrgnlMsgId>m2</OrgnlMsgId><GrpSts>RJCT</GrpSts></OrgnlGrpInfAndSts>"+
			"<TxInfAndSts><OrgnlTxId>a</OrgnlTxId>"+content+"</TxInfAndSts></FIToFIPmtStsRpt>", Options{})
	}
	for id, expected := range map[string]chain.Kind{"m1": chain.KindAccept, "m2": chain.KindReject} {
		actual := readAnswer("<OrgnlGrpInf><OrgnlMsgId>" + id + "</OrgnlMsgId></OrgnlGrpInf>")
		requireProblems(t, actual)
		require.Equal(t, expected, actual.payments[0].Operation.Kind)
	}
	requireProblems(t, readAnswer(""), `TxSts is ""`)
	requireProblems(t, readAnswer("<TxSts>ACCP</TxSts>"), "GrpSts is RJCT")
	requireProblems(t, readAnswer("<TxSts>RJCT</TxSts>"))
}
