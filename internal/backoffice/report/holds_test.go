package report

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022/iso20022test"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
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
	require.NoError(t, WritePacs008Holds(&output, func(onHold func(HoldRow) error) error {
		return onHold(FormatHold(hold, money.Currencies{currency.Code: currency}, chain.Incarnation{}))
	}, nil))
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

func TestHoldThatPacs008CannotStateIsOmittedAndBlocksNoOther(t *testing.T) {
	amounts := []int64{1001, 2000}
	readHolds := func(onHold func(HoldRow) error) (err error) {
		for _, amount := range amounts {
			hold := &history.Entry{Entry: client.Entry{
				Account: account, Counterparty: counterparty, Currency: "EUR", ID: "hold-1", HeldAmount: amount,
			}}
			err = errors.Join(err, onHold(FormatHold(hold, money.Currencies{"EUR": eightDecimals}, chain.Incarnation{})))
		}
		return err
	}
	var output bytes.Buffer
	var omittedAmounts []string
	onOmitted := func(hold HoldRow) { omittedAmounts = append(omittedAmounts, hold.Amount) }
	require.NoError(t, WritePacs008Holds(&output, readHolds, onOmitted))
	iso20022test.CheckSchema(t, "pacs.008.001.08", output.Bytes())
	require.Equal(t, []string{"0.00001001"}, omittedAmounts)
	require.Regexp(t, `(?s)<NbOfTxs>1<.*>0.00002000</IntrBkSttlmAmt>`, output.String())
	require.Equal(t, 1, strings.Count(output.String(), "<CdtTrfTxInf>"))

	amounts = amounts[:1]
	require.ErrorContains(t, WritePacs008Holds(io.Discard, readHolds, onOmitted), "cannot be empty")
}

func TestCamt053RefusesAnAmountWithASixthDecimal(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		writeStatement := func() error {
			format := StatementFormat{Currency: eightDecimals, Zone: time.UTC}
			return WriteCamt053(io.Discard, readStatement(t, network), format)
		}
		settle(t, network, 1, client.NewTransfer(counterparty, account, 2000, "EUR"))
		require.NoError(t, writeStatement())
		settle(t, network, 1, client.NewTransfer(counterparty, account, 600, "EUR"))
		require.ErrorContains(t, writeStatement(),
			"0.01002600 EUR, as it allows 18 digits and 5 decimal places; use CSV")
		settle(t, network, 1, client.NewTransfer(counterparty, account, 400, "EUR"))
		require.ErrorContains(t, writeStatement(), "0.00000600 EUR", "the balances fit, and an entry does not")
	})
}

func TestStatementSaysIfItsHoldsAreIncomplete(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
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
	})
}
