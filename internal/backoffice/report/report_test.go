package report

import (
	"bytes"
	"encoding/csv"
	"encoding/xml"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022/iso20022test"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/money"
)

const account, counterparty = "firm-000/account-0", "firm-001/account-0"

var (
	euro      = client.Currency{Code: "EUR", Decimals: 2}
	euroInUTC = StatementFormat{Currency: euro, Zone: time.UTC}
	longID    = strings.Repeat("<", chain.MaxIDLength)
	longMemo  = strings.Repeat("é&", 160)
)

func TestMemosStayTextInASpreadsheet(t *testing.T) {
	for memo, expected := range map[string]string{
		"": "", "Müller, rent": "Müller, rent", "a=b; c-d": "a=b; c-d",
		"=1+1": "'=1+1", "+49 30": "'+49 30", "-5": "'-5", "@SUM(A1)": "'@SUM(A1)", " =1": "' =1", "\t=1": "'\t'=1",
		"'a":    "''a",
		"00123": "'00123", "1/2": "'1/2", "rent;=1+1": "rent;'=1+1", "rent\n\"@a": "rent\n\"'@a",
		"Jan 2027": "'Jan 2027", "March 5": "'March 5", "true": "'true", "Rent March 2027": "Rent March 2027",
	} {
		require.Equal(t, expected, escapeMemo(memo))
	}
}

func TestNamesAndIDsOfOtherFirmsStayTextInASpreadsheet(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		var transfers []client.Operation
		for _, id := range []string{"007", "12345678901234567890", "2027-01", "17", "7f3a-01"} {
			transfer := client.NewTransfer(counterparty, account, 1, "EUR")
			transfer.ID = id
			transfers = append(transfers, transfer)
		}
		network.CommitBlock(network.SignBatch(1, transfers...))
		var output bytes.Buffer
		require.NoError(t, WriteCSVStatement(&output, readStatement(t, network), euroInUTC))
		rows, err := csv.NewReader(&output).ReadAll()
		require.NoError(t, err)
		var ids []string
		for _, row := range rows {
			ids = append(ids, row[9])
		}
		require.Equal(t, []string{"id", "", "'007", "'12345678901234567890", "'2027-01", "17", "7f3a-01", ""}, ids)

		require.NoError(t, WriteCSVPositions(&output, []Position{{Firm: "007"}}))
		require.Contains(t, output.String(), "\n'007,")
	})
}

func writeResults(t *testing.T, writer ResultWriter) {
	position := client.Position{Height: 7, Index: 3}
	references := paymentfile.References{
		MessageID: "m&1", MessageName: "pacs.008.001.08", InstructionID: "i", EndToEndID: "e", TransactionID: "t",
	}
	for index, status := range []importer.Status{
		{Outcome: "settled", Position: position},
		{Outcome: "rejected", Reason: chain.ReasonInsufficientFunds.String(), Position: position},
		{Outcome: "conflict", Position: position},
		{Outcome: "cancelled", Position: position},
		{Outcome: importer.OutcomeRefused, Reason: chain.ReasonCreatedTooLongAgo.String()},
		{Outcome: importer.OutcomeNotSubmitted},
		{Outcome: "conflict", Reason: importer.ReasonPossibleDuplicate, Position: position},
		{Outcome: importer.OutcomeHeld, Position: position},
	} {
		result := importer.Result{Status: status, IsRepeat: index == 0}
		result.Payment = &paymentfile.Payment{
			Line: index + 2, Operation: client.NewTransfer("acme/a", "beta/a", 1250, "EUR"),
		}
		if index < 3 {
			result.Operation.ID = []string{"=1", "t", longID}[index]
		}
		if index == 1 {
			result.References = references
		}
		require.NoError(t, writer.WriteResult(&result))
	}
	require.NoError(t, writer.Finish())
}

func TestCSVResults(t *testing.T) {
	var output strings.Builder
	writeResults(t, NewCSVResults(&output, money.Currencies{"EUR": euro}))
	lines := strings.Split(output.String(), "\n")
	require.Equal(t, "2,'=1,settled,,7,3,true,acme/a,beta/a,12.50,EUR,,", lines[1])
	require.Equal(t, "3,t,rejected,insufficient_funds,7,3,false,acme/a,beta/a,12.50,EUR,,", lines[2])
	require.Contains(t, lines[6], ",not_submitted,,,,,acme/a")
}

func TestPacs002RejectsOnlyFinalOutcomes(t *testing.T) {
	var output bytes.Buffer
	writeResults(t, NewPacs002Results(&output, chain.Incarnation{}))
	var document struct {
		Statuses   []string `xml:"FIToFIPmtStsRpt>TxInfAndSts>TxSts"`
		Reasons    []string `xml:"FIToFIPmtStsRpt>TxInfAndSts>StsRsnInf>Rsn>Cd"`
		Details    []string `xml:"FIToFIPmtStsRpt>TxInfAndSts>StsRsnInf>AddtlInf"`
		MessageIDs []string `xml:"FIToFIPmtStsRpt>TxInfAndSts>OrgnlGrpInf>OrgnlMsgId"`
	}
	require.NoError(t, xml.Unmarshal(output.Bytes(), &document))
	require.Equal(t, []string{"ACSC", "RJCT", "RJCT", "RJCT", "PDNG", "PDNG", "PDNG", "PDNG"}, document.Statuses)
	require.Equal(t, []string{"AM04", "AM05", "DS02", "NARR", "NARR", "NARR", "NARR"}, document.Reasons)
	require.Contains(t, document.Details, "id "+longID)
	require.Equal(t, []string{"m&1"}, document.MessageIDs)
	iso20022test.CheckSchema(t, "pacs.002.001.10", output.Bytes())
}

func buildStatement(t *testing.T) *history.Statement {
	network := apitest.Start(t, apitest.Options{})
	debit, credit, plain := client.NewTransfer(account, counterparty, 1250, "EUR"),
		client.NewTransfer(counterparty, account, 29, "EUR"), client.NewTransfer(counterparty, account, 1, "EUR")
	debit.ID, debit.Memo, credit.Memo, plain.ID = longID, longMemo, "=1+1\x00", "plain"
	network.CommitBlock(network.SignBatch(0, debit), network.SignBatch(1, credit, plain))
	return readStatement(t, network)
}

func readIndex(t *testing.T, network *apitest.Network) *history.Index {
	return readIndexAs(t, network, 0)
}

// readIndexAs returns the index of firm-000, built with the keys of the firm with firmIndex.
func readIndexAs(t testing.TB, network *apitest.Network, firmIndex int) *history.Index {
	index, err := history.Open(t.Context(), filepath.Join(t.TempDir(), "index"), network.ChainID, "firm-000", func() {})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, index.Close()) })
	config := network.GetClientConfig(firmIndex)
	source := history.Source{Client: apitest.NewClient(t, config), Verifier: config.Verifier, Genesis: network.Genesis}
	require.NoError(t, index.CatchUp(t.Context(), source, network.CommitBlock().Header.Height))
	return index
}

func readStatement(t *testing.T, network *apitest.Network) *history.Statement {
	statement, err := readIndex(t, network).BuildStatement(t.Context(), account, history.Period{})
	require.NoError(t, err)
	return statement
}

func TestCSVStatementAddsUp(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		var output bytes.Buffer
		require.NoError(t, WriteCSVStatement(&output, buildStatement(t), euroInUTC))
		rows, err := csv.NewReader(&output).ReadAll()
		require.NoError(t, err)
		var summaries [][4]string
		for _, row := range rows[1:] {
			summaries = append(summaries, [4]string{row[0], row[4], row[5], row[11]})
		}
		require.Equal(t, [][4]string{
			{"opening", "", "10000.00", ""}, {"debit", "-12.50", "9987.50", longMemo},
			{"credit", "0.29", "9987.79", "'=1+1\x00"},
			{"credit", "0.01", "9987.80", ""}, {"closing", "", "9987.80", ""},
		}, summaries)
	})
}

func TestCamt053AddsUp(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		var output bytes.Buffer
		statement := buildStatement(t)
		require.NoError(t, WriteCamt053(&output, statement, euroInUTC))
		var document struct {
			Balances   []string `xml:"BkToCstmrStmt>Stmt>Bal>Amt"`
			Amounts    []string `xml:"BkToCstmrStmt>Stmt>Ntry>Amt"`
			Indicators []string `xml:"BkToCstmrStmt>Stmt>Ntry>CdtDbtInd"`
			Credits    string   `xml:"BkToCstmrStmt>Stmt>TxsSummry>TtlCdtNtries>Sum"`
			Memos      []string `xml:"BkToCstmrStmt>Stmt>Ntry>NtryDtls>TxDtls>RmtInf>Ustrd"`
		}
		require.NoError(t, xml.Unmarshal(output.Bytes(), &document))
		require.Equal(t, []string{"10000.00", "9987.80"}, document.Balances)
		require.Equal(t, []string{"12.50", "0.29", "0.01"}, document.Amounts)
		require.Equal(t, []string{"DBIT", "CRDT", "CRDT"}, document.Indicators)
		require.Equal(t, "0.30", document.Credits)
		require.Equal(t, longMemo+"=1+1\ufffd", strings.Join(document.Memos, ""))
		iso20022test.CheckSchema(t, "camt.053.001.08", output.Bytes())

		statement.OpeningBalance = 1<<63 - 1
		require.ErrorContains(t, WriteCamt053(&output, statement, euroInUTC),
			"cannot hold the amount 92233720368547758.07 EUR")
	})
}
