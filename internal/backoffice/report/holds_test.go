package report

import (
	"bytes"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022/iso20022test"
	"github.com/wickerline/wickerline/internal/server/api/apitest"
	"github.com/wickerline/wickerline/money"
)

var eightDecimals = client.Currency{Code: "EUR", Decimals: 8}

// writeValidHold returns the pacs.008 of one incoming hold, after checking it against its schema.
func writeValidHold(t *testing.T, currency client.Currency, amount int64, details *chain.Details) string {
	hold := &history.Entry{Entry: client.Entry{
		Account: account, Counterparty: counterparty, Currency: currency.Code, ID: "hold-1", HeldAmount: amount,
		Memo: details.Memo, Details: details,
	}}
	var output bytes.Buffer
	require.NoError(t, WritePacs008Holds(&output, 1, func(onHold func(HoldRow) error) error {
		return onHold(FormatHold(hold, money.Currencies{currency.Code: currency}))
	}))
	iso20022test.CheckSchema(t, "pacs.008.001.08", output.Bytes())
	return output.String()
}

func TestRemittanceOfAHoldStaysBesideAnyMemo(t *testing.T) {
	for memo, expected := range map[string]string{"": "", "Invoice 77": "", "Thanks": "<Ustrd>Thanks</Ustrd>"} {
		details := &chain.Details{Memo: memo}
		details.SetText("RmtInf/Ustrd", "Invoice 77")
		document := writeValidHold(t, euro, 1, details)
		require.Contains(t, document, "<RmtInf>"+expected+"<Ustrd>Invoice 77</Ustrd></RmtInf>")
		require.NotContains(t, document, "SplmtryData")
	}
}

func TestTimeWithALongFractionGoesToTheSupplement(t *testing.T) {
	for digitCount, isSupplement := range map[int]bool{12: false, 20: true} {
		details := new(chain.Details)
		details.SetText("AccptncDtTm", "2027-01-06T09:30:59."+strings.Repeat("9", digitCount)+"Z")
		require.Equal(t, isSupplement, strings.Contains(writeValidHold(t, euro, 1, details), "SplmtryData"))
	}
}

func TestHoldWithASixthDecimalIsListedWithItsExactAmount(t *testing.T) {
	require.Regexp(t, `>0.00001000</IntrBkSttlmAmt>.*The exact amount is 0.00001001<`,
		writeValidHold(t, eightDecimals, 1001, new(chain.Details)))
}

func TestCamt053WithASixthDecimalAddsUpAndStatesTheExactAmounts(t *testing.T) {
	network := apitest.Start(t, apitest.Options{})
	for _, amount := range []int64{600, 2000, 600} {
		settle(t, network, 1, client.NewTransfer(counterparty, account, amount, "EUR"))
	}
	settle(t, network, 0, client.NewTransfer(account, counterparty, 1, "EUR"))
	var output bytes.Buffer
	require.NoError(t,
		WriteCamt053(&output, readStatement(t, network), StatementFormat{Currency: eightDecimals, Zone: time.UTC}))
	iso20022test.CheckSchema(t, "camt.053.001.08", output.Bytes())
	var amounts []string
	pattern := regexp.MustCompile(`(?:<Amt Ccy="EUR">|<Sum>|exact amount )(-?[\d.]+)`)
	for _, match := range pattern.FindAllStringSubmatch(output.String(), -1) {
		amounts = append(amounts, match[1])
	}
	require.Equal(t, []string{
		"0.01000000", "0.01003000", // The balances.
		"0.00003000", "0.00000000", // The sums.
		"0.00000000", "0.00000600", "0.00002000", "0.00001000", "0.00000600", "0.00000000", "-0.00000001",
	}, amounts)
	require.Contains(t, output.String(), "Exact balances: opening 0.01000000, closing 0.01003199")
}

func TestStatementSaysIfItsHoldsAreIncomplete(t *testing.T) {
	network := apitest.Start(t, apitest.Options{})
	settle(t, network, 0, client.NewHold(account, counterparty, 500, "EUR", time.Hour))
	statement := readStatement(t, network)
	statement.HasAllHolds = false
	var output bytes.Buffer
	require.NoError(t, WriteCSVStatement(&output, statement, euroInUTC))
	require.Regexp(t, "\nheld,.*\navailable,.*,EUR,,,,unknown,", output.String())
	document := writeValidCamt053(t, statement)
	require.NotContains(t, document, "ITAV")
	require.Contains(t, document, "Holds from before the start of the index may be open")
}
