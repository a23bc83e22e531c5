package paymentfile

import (
	"cmp"
	"strings"
	"testing"
	"time"
	"unicode/utf16"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/money"
)

const csvHeader = "id,created_at,debit_account,credit_account,amount,currency,memo\n"

var testCurrencies = money.Currencies{
	"EUR": {Code: "EUR", Decimals: 2}, "USD": {Code: "USD", Decimals: 2}, "JPY": {Code: "JPY"},
	"KWD": {Code: "KWD", Decimals: 3},
}

type contents struct {
	payments []Payment
	problems []string
	notices  []string
}

func (c *contents) HandleProblem(problem Problem) { c.problems = append(c.problems, problem.Error()) }
func (c *contents) HandleNotice(notice string)    { c.notices = append(c.notices, notice) }

func (c *contents) HandlePayment(payment *Payment) error {
	c.payments = append(c.payments, *payment)
	return nil
}

func (c *contents) listOperations() (operations []client.Operation) {
	for _, payment := range c.payments {
		operations = append(operations, payment.Operation)
	}
	return operations
}

func readText(t testing.TB, text string, options Options) *contents {
	result := new(contents)
	options.Currencies = testCurrencies
	options.NowMs = cmp.Or(options.NowMs, time.Date(2027, 2, 1, 12, 0, 0, 0, time.UTC).UnixMilli())
	require.NoError(t, Read(strings.NewReader(text), options, result))
	return result
}

func requireProblems(t *testing.T, actual *contents, expected ...string) {
	t.Helper()
	require.Len(t, actual.problems, len(expected), "%q", actual.problems)
	for index, text := range expected {
		require.Contains(t, actual.problems[index], text)
	}
}

func encodeUTF16(text string) string {
	var encoded []byte
	for _, unit := range utf16.Encode([]rune("\ufeff" + text)) {
		encoded = append(encoded, byte(unit), byte(unit>>8))
	}
	return string(encoded)
}

func TestSpreadsheetFormsGiveTheSameTransfers(t *testing.T) {
	const plain = csvHeader + "a-1,2027-01-26,acme/EUR,beta/EUR,1234.50,EUR,\"Müller, rent\"\na-2,2027-01-26 " +
		"09:30,acme/JPY,beta/JPY,500,JPY,\n"
	midnightMs := time.Date(2027, 1, 25, 10, 0, 0, 0, time.UTC).UnixMilli()
	expected := []client.Operation{
		{Kind: client.KindTransfer, ID: "a-1", CreatedAtMs: midnightMs, Debit: "acme/EUR", Credit: "beta/EUR",
			Amount: 123450, Currency: "EUR", Memo: "Müller, rent"},
		{Kind: client.KindTransfer, ID: "a-2", CreatedAtMs: midnightMs + 34_200_000, Debit: "acme/JPY",
			Credit: "beta/JPY", Amount: 500, Currency: "JPY"},
	}
	for name, text := range map[string]string{
		"plain":                    plain,
		"byte order mark and CRLF": "\ufeff" + strings.ReplaceAll(plain, "\n", "\r\n"),
		"UTF-16":                   encodeUTF16(plain),
		"no final line break":      strings.TrimSpace(plain),
		"title and blank rows": "\nPayments \"January\",,,,,,\nExported 26/01/2027\n,,,,,,\n" +
			strings.ReplaceAll(plain, "\n", "\n,,,,,,\n\n"),
		"German": "sep=;\nID;Created At;Debit Account;Credit Account;Amount;Currency;Memo\n" +
			"a-1;26.01.2027;acme/EUR;beta/EUR;1.234,5;eur;Müller, rent\na-2;26.01.2027 " +
			"09:30:00;acme/JPY;beta/JPY;500,00;jpy;\n",
		"American, with tabs and other column order": "MEMO\tCURRENCY\tAMOUNT\tCREDIT_ACCOUNT\t" +
			"DEBIT_ACCOUNT\tCREATED_AT\tID\t\n" +
			"Müller, rent\tEUR\t1,234.50\tbeta/EUR\tacme/EUR\t1/26/2027\ta-1\t\n\tJPY\t 500 " +
			"\tbeta/JPY\tacme/JPY\t1/26/2027 9:30 AM\ta-2\t\n",
	} {
		titles := []string{"Payments January", "Exported 1/1/2027"}
		actual := readText(t, text, Options{Rules: client.FileRules{IgnoredTitles: titles}})
		require.Empty(t, actual.problems, name)
		require.Equal(t, expected, actual.listOperations(), name)
	}
}

func TestCSVAmountsAreExactOrRefusedWithTheirLine(t *testing.T) {
	text := csvHeader
	for _, amount := range []string{"33.95,EUR", "0.29,EUR", "1.005,EUR", "1.5,JPY", "92233720368547758.08,EUR"} {
		text += "id,2027-01-06,acme/a,beta/a," + amount + ",\n"
	}
	for _, separator := range []string{"", "."} {
		actual := readText(t, text, Options{DecimalSeparator: separator})
		require.Len(t, actual.payments, 2)
		require.EqualValues(t, 3395, actual.payments[0].Operation.Amount)
		require.EqualValues(t, 29, actual.payments[1].Operation.Amount)
		requireProblems(t, actual, `line 4: amount "1.005"`, `line 5: amount "1.5" has 1 decimal places; JPY has 0`,
			`line 6: amount "92233720368547758.08" exceeds`)
	}
}

func TestParseSpreadsheetAmount(t *testing.T) {
	for _, row := range []struct {
		text, separator, currency string
		expected                  int64
		message                   string
	}{
		{text: "1 234 567,8", currency: "EUR", expected: 123456780},
		{text: "1'234.50", currency: "EUR", expected: 123450},
		{text: "1.234.567", currency: "JPY", expected: 1234567},
		{text: "0,290", currency: "EUR", expected: 29},
		{text: ".5", currency: "EUR", expected: 50},
		{text: "1234.567", currency: "KWD", expected: 1234567},
		{text: "92233720368547758.07", currency: "EUR", expected: 1<<63 - 1},
		{text: "1.250", separator: ".", currency: "KWD", expected: 1250},
		{text: "1.250", separator: ",", currency: "KWD", expected: 1250000},
		{text: "1.250", currency: "KWD", message: "ambiguous"},
		{text: "1,000", currency: "EUR", message: "it is 1000 with a decimal point and 1 with a decimal comma"},
		{text: "1.500", currency: "JPY", message: "ambiguous"},
		{text: "12,50", separator: ".", currency: "EUR", message: "positive decimal number"},
		{text: "12,34,567.00", currency: "EUR", message: "positive decimal number"},
		{text: "1,234,567,89", currency: "EUR", message: "positive decimal number"},
		{text: "1.2E+11", currency: "EUR", message: "scientific notation"},
		{text: "-5", currency: "EUR", message: "positive decimal number"},
		{text: "", currency: "EUR", message: "positive decimal number"},
	} {
		amount, err := parseSpreadsheetAmount(row.text, row.separator, testCurrencies[row.currency])
		if row.message != "" {
			require.ErrorContains(t, err, row.message, row.text)
		} else {
			require.NoError(t, err, row.text)
			require.Equal(t, row.expected, amount, row.text)
		}
	}
}

func TestCreationTimeDoesNotDependOnEarlierRows(t *testing.T) {
	shared := new(creationTimeParser)
	for text, expected := range map[string]string{
		"2027-01-06T09:30:00.25Z":   "2027-01-06T09:30:00.25Z",
		"2027-01-06 09:30:00+02:00": "2027-01-06T07:30:00Z",
		"2027-01-06 09:30:00 UTC":   "2027-01-06T09:30:00Z",
		"2027-01-06T09:30:00":       "2027-01-05T19:30:00Z",
		"02.01.2027":                "2027-01-01T10:00:00Z",
		"3/3/2027 1:00 PM":          "2027-03-02T23:00:00Z",
		"6-Jan-2027":                "2027-01-05T10:00:00Z",
		"01/02/2027":                "is ambiguous; write it as 2027-02-01 or as 2027-01-02",
		"26/01/27":                  "four-digit year",
		"46393":                     "four-digit year",
		"2027-02-30":                "four-digit year",
		"":                          "four-digit year",
	} {
		for _, parser := range []*creationTimeParser{shared, new(creationTimeParser)} {
			if timeMs, err := parser.parse(text); err != nil {
				require.ErrorContains(t, err, expected)
			} else {
				require.Equal(t, expected, time.UnixMilli(timeMs).UTC().Format(time.RFC3339Nano))
			}
		}
	}
}

func TestEveryCSVProblemNamesItsLine(t *testing.T) {
	actual := readText(t, "\n"+csvHeader+strings.Join([]string{
		"a,2027-01-06,acme/a,beta/a,1,EUR,\"two\nlines\"",
		"b,2027-01-06,acme/a,beta/a,12,50,EUR,",
		"1.23457E+17,tomorrow,acme/a,beta/a,1,XYZ,M\xfcller",
		"d,2027-01-06,acme,beta/a,1,EUR,",
		"e,2027-01-06,acme/a,beta/a,0.00,EUR,",
		"f,2027-01-06,acme/a,beta/a,1,EUR,5\" disk",
		",2027-01-06,acme/a,beta/a,1,EUR,",
		"h,2027-01-06,acme/a,beta/a,1,EUR,",
	}, "\n"), Options{})
	requireProblems(t, actual, "line 5: the row has 8 cells", "line 6: id", "line 6: created_at",
		`line 6: currency "XYZ"`, "line 6: memo",
		"line 7: debit account", "line 8: amount 0 must be positive", "line 9: malformed CSV", `line 10: id ""`)
	require.Len(t, actual.payments, 2)
	require.Equal(t, 11, actual.payments[1].Line)
}

func TestBrokenCSVStructure(t *testing.T) {
	const row = "a,2027-01-06,acme/a,beta/a,1,EUR,\n"
	for text, expected := range map[string]string{
		"":              "line 1: the file is empty",
		"Payments\n":    "line 1: found no header row",
		row + csvHeader: "line 1: a data row comes before",
		"\nid,debit_account,amount,currency\n": "line 2: the header row lacks the required columns: " +
			"created_at, credit_account",
		strings.ReplaceAll(csvHeader+row, "\n", "\r"):            "carriage return alone",
		"Amount," + csvHeader:                                    "the column amount twice",
		csvHeader + `"` + strings.Repeat(row, maxRecordBytes/10): "line 2: ",
	} {
		actual := readText(t, text, Options{})
		require.NotEmpty(t, actual.problems)
		require.Contains(t, actual.problems[0], expected)
		require.Empty(t, actual.payments)
	}
}

func TestIDsThatASpreadsheetChangesAreRefused(t *testing.T) {
	readID := func(id string, options Options) *contents {
		return readText(t, csvHeader+id+",2027-01-06,acme/a,beta/a,1,EUR,\n", options)
	}
	for _, id := range []string{"007", "1234567890123456", "1.10", "+7", "12e3", "2027-01", "1/2027", "3-4-27", "9:30",
		"MAR1", "1-Dec", "march-2027", "true"} {
		refused := readID(id, Options{})
		require.Empty(t, refused.payments, id)
		require.Contains(t, refused.problems[0], "--allow-numeric-ids")
		require.Len(t, readID(id, Options{AllowsNumericIDs: true}).payments, 1, id)
	}
	for _, id := range []string{"7", "0", "123456789012345", "inv-007", "2027-000123", "20270106-01", "market1",
		"0e1f2a3b-0000-4000-8000-123456789012"} {
		require.Len(t, readID(id, Options{}).payments, 1, id)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(csvHeader + "a,6.1.2027 9:30,acme/a,beta/a,\"1.234,5\",EUR,memo\n")
	f.Add(buildMessage("<CtrlSum>1.5</CtrlSum>", 1, buildTransaction("<TxId>a</TxId>", "EUR", "1.5", "")))
	agents := readTestAgents(f)
	f.Fuzz(func(t *testing.T, text string) {
		for _, operation := range readText(t, text, Options{Agents: agents}).listOperations() {
			require.NoError(t, operation.Validate())
		}
	})
}

func TestTypingSlipsThatShiftOrSwallowRowsAreProblems(t *testing.T) {
	const start = "a,2027-01-06,acme/a,beta/a,"
	for text, expected := range map[string]string{
		csvHeader + start + "1,EUR,\"Order 17\n" + start +
			"2000,EUR,Monitor 27\"\n": "line 2: a quoted value continues",
		csvHeader + start +
			"1,EUR,\"Order 17\r\nb,,acme/a,27\"\n": "line 2: a quoted value continues",
		"note," + csvHeader + "\"x," + start + "1,EUR,\ny\"," + start +
			"1,EUR,\n": "line 2: a quoted value continues",
		"id,created_at,debit_account,credit_account,currency,amount,memo\n" + start +
			"EUR,12,50": `the one amount "12,50"`,
		"Value Date," + csvHeader: `does not know the columns ["Value Date"]`,
		csvHeader + "#N/" + strings.ToUpper(start[:1]) + start[1:] + "1,EUR,": "is a placeholder",
	} {
		actual := readText(t, text, Options{Rules: client.FileRules{IgnoredColumns: []string{"note"}}})
		requireProblems(t, actual, expected)
		require.Empty(t, actual.payments)
	}
	address := readText(t, csvHeader+start+"1,EUR,\"Acme Ltd\n1 High Street, Leeds, UK\"\n", Options{})
	require.Len(t, address.payments, 1)
}
