package report

import (
	"bytes"
	"encoding/csv"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022/iso20022test"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

// writeValidCamt053 returns version 08, after checking both versions against their schemas.
func writeValidCamt053(t *testing.T, statement *history.Statement) string {
	var output bytes.Buffer
	for _, version := range []string{"02", "08"} {
		output.Reset()
		require.NoError(t, WriteCamt053(&output, statement,
			StatementFormat{Currency: euro, Zone: time.UTC, IsVersion2: version == "02"}))
		iso20022test.CheckSchema(t, "camt.053.001."+version, output.Bytes())
	}
	return output.String()
}

// settle commits an operation of the firm with firmIndex, with its details encrypted. It returns its form on the chain.
func settle(
	t *testing.T, network *apitest.Network, firmIndex int, operation client.Operation,
) (client.Operation, int64) {
	operation, err := apitest.NewClient(t, network.GetClientConfig(firmIndex)).EncryptDetails(t.Context(), operation)
	require.NoError(t, err)
	block := network.CommitBlock(network.SignBatch(firmIndex, operation))
	require.True(t, block.Results[0].IsApplied(), "%s has the result %v", operation.Kind, block.Results[0])
	return operation, block.Header.TimeMs
}

func visitLeaves(element *chain.Element, visit func(leaf *chain.Element)) {
	if element.Text != "" {
		visit(element)
	}
	for index := range element.Children {
		visitLeaves(&element.Children[index], visit)
	}
}

func TestEveryElementOfAPaymentReachesTheStatement(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		expectedCounts, transactionType := make(map[string]int), iso20022.GetType("CdtTrfTxInf")
		for variant := range 2 {
			// A whole sample exceeds the size of details.
			for elements := range slices.Chunk(iso20022test.BuildSample("", transactionType, variant).Children, 6) {
				payment := client.NewTransfer(counterparty, account, 1, "EUR")
				payment.Details = &chain.Details{Elements: elements}
				settle(t, network, 1, payment)
				visitLeaves(&chain.Element{Children: elements}, func(leaf *chain.Element) {
					expectedCounts[strings.ReplaceAll(leaf.Text, "&", "&amp;")]++
				})
			}
		}
		document := writeValidCamt053(t, readStatement(t, network))
		for text, expectedCount := range expectedCounts {
			require.GreaterOrEqual(t, strings.Count(document, ">"+text+"<")+strings.Count(document, `"`+text+`"`),
				expectedCount, text)
		}
		supplements := strings.Join(regexp.MustCompile("<Details .*</Details>").FindAllString(document, -1), "")
		require.Contains(t, supplements, "<InstrForCdtrAgt>")
		require.NotRegexp(t, "<(Dbtr|Cdtr|DbtrAcct|CdtrAcct|UltmtCdtr|CdtrAgt|RmtInf|Purp|Tax|EndToEndId)>",
			supplements)
	})
}

func TestInvalidDetailsOfAnotherFirmLeaveTheStatementValid(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network, payment := apitest.Start(t, apitest.Options{}), client.NewTransfer(counterparty, account, 1, "EUR")
		payment.Details = &chain.Details{Memo: "memo", Elements: []chain.Element{{
			Name: "InstdAmt", Text: "1",
			Children: []chain.Element{
				{Name: "@Ccy", Text: `"`}, {Name: "@Ccy", Text: "B"}, {Name: "@xmlns", Text: "a"},
			},
		}, {Name: "DbtrAgt", Children: []chain.Element{{Name: "FinInstnId"}}}}}
		for path, text := range map[string]string{
			"Dbtr/Nm": strings.Repeat("n", 141), "Cdtr/Unknown": "</Cdtr>", "CdtrAcct/Id/IBAN": "not an IBAN",
			"IntrBkSttlmDt": "today",
			"PmtId/UETR":    "not a UETR", "RmtInf/Ustrd": strings.Repeat("u", 300),
		} {
			payment.Details.SetText(path, text)
		}
		settle(t, network, 1, payment)
		document := writeValidCamt053(t, readStatement(t, network))
		require.Contains(t, document, "<Refs><AcctSvcrRef>2-0-credit</AcctSvcrRef><TxId>"+payment.ID+"</TxId>")
		require.Contains(t, document, "<RmtInf><Ustrd>memo</Ustrd><Ustrd>uuu")
		require.Regexp(t, "<Details .*not an IBAN", document)
	})
}

// Many readers find an element by its name alone, at any depth and in any namespace.
func TestDetailsOfAnotherFirmCannotImitateAnEntryOrABalance(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network, payment := apitest.Start(t, apitest.Options{}), client.NewTransfer(counterparty, account, 1, "EUR")
		payment.Details = &chain.Details{Elements: []chain.Element{
			{Name: "Other", Children: []chain.Element{{Name: "@Ntry", Text: "1"}}},
		}}
		payment.Details.SetText("Document/BkToCstmrStmt/Stmt/Ntry/NtryDtls/TxDtls/Amt", "1000000")
		payment.Details.SetText("Bal/Amt", "2000000")
		settle(t, network, 1, payment)
		document := writeValidCamt053(t, readStatement(t, network))
		for name, expectedCount := range map[string]int{
			"Document": 1, "BkToCstmrStmt": 1, "Stmt": 1, "Bal": 2, "Ntry": 1, "NtryDtls": 1, "TxDtls": 1,
		} {
			require.Equal(t, expectedCount, strings.Count(document, "</"+name+">"), name)
		}
		require.Contains(t, document, "<StatedBal><Amt>2000000</Amt></StatedBal>")
	})
}

func TestHoldsReturnsAndGroupsInStatementsAndPositions(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		requireOperation := func(operation client.Operation, err error) client.Operation {
			require.NoError(t, err)
			return operation
		}
		accepted := client.NewHold(account, counterparty, 500, "EUR", time.Hour)
		accepted.Details = new(chain.Details)
		accepted.Details.SetText("Cdtr/Nm", "Customer")
		accepted, _ = settle(t, network, 0, accepted)
		rejected, _ := settle(t, network, 0, client.NewHold(account, counterparty, 70, "EUR", time.Hour))
		expiring, _ := settle(t, network, 0, client.NewHold(account, counterparty, 3, "EUR", 20*time.Second))
		_, heldAtMs := settle(t, network, 1, client.NewHold(counterparty, account, 9, "EUR", time.Hour))
		settle(t, network, 1, requireOperation(client.NewAccept(accepted)))
		settle(t, network, 1, requireOperation(client.NewReject(rejected)))
		refund := requireOperation(client.NewReturn(accepted, 200))
		refund.Details = new(chain.Details)
		refund.Details.SetText("RtrRsnInf/Rsn/Cd", "AC04")
		settle(t, network, 1, refund)
		legs := []client.Operation{
			client.NewTransfer(account, counterparty, 10, "EUR"),
			client.NewTransfer(account, "firm-002/account-0", 20, "EUR"),
		}
		settle(t, network, 0, requireOperation(client.NewGroup(time.Hour, legs...)))
		network.ClockOffsetMs.Store(21_000)
		index := readIndex(t, network)

		describeRows := func(toMs int64) (description []string, statement *history.Statement) {
			statement, err := index.BuildStatement(t.Context(), account, history.Period{ToMs: toMs})
			require.NoError(t, err)
			var output bytes.Buffer
			require.NoError(t, WriteCSVStatement(&output, statement, euroInUTC))
			rows, err := csv.NewReader(&output).ReadAll()
			require.NoError(t, err)
			for _, row := range rows[2:] {
				description = append(description, strings.Join([]string{row[0], row[7], row[4], row[5]}, ","))
			}
			return description, statement
		}
		rows, statement := describeRows(heldAtMs + 1)
		require.ElementsMatch(t, []string{
			"held,hold,,-5.00", "held,hold,,-0.70", "held,hold,,-0.03", "held,hold,,0.09", "available,,,9994.27",
			"closing,,,10000.00",
		}, rows)
		require.Regexp(t, `CLAV.*>9994.27<(?s:.*)3 outgoing of 5.73, 1 incoming of 0.09`,
			writeValidCamt053(t, statement))
		rows, _ = describeRows(expiring.ExpiresAtMs)
		require.Contains(t, rows, "available,,,9996.67")
		rows, statement = describeRows(expiring.ExpiresAtMs + 1)
		require.Equal(t, []string{
			"debit,accept,-5.00,9995.00", "credit,return,2.00,9997.00", "debit,transfer,-0.10,9996.90",
			"debit,transfer,-0.20,9996.70",
			"held,hold,,0.09", "closing,,,9996.70",
		}, rows)
		entries := strings.Split(writeValidCamt053(t, statement), "<Ntry>")[1:]
		require.Regexp(t, "<TxId>"+accepted.ID+".*<Cdtr><Pty><Nm>Customer<", entries[0])
		require.Regexp(t, "CRDT.*ICDT.*RRTN.*<TxId>"+accepted.ID+".*<Cdtr><Pty><Nm>Customer<.*<RtrInf><Rsn><Cd>AC04<",
			entries[1])
		require.Regexp(t, `-0\.2-debit.*<TxId>`+legs[1].ID+".*group firm-000 ", entries[3])

		positions, err := index.ListPositions(history.Period{})
		require.NoError(t, err)
		require.Equal(t, []Position{
			{"firm-001", "EUR", 1, "2.00", 2, "5.10", "-3.10"}, {"firm-002", "EUR", 0, "0.00", 1, "0.20", "-0.20"},
		},
			FormatPositions(positions, map[string]client.Currency{"EUR": euro}))
	})
}

func TestExportsOfAPeriodAreStableAndSayWhetherItIsOver(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		_, paidAtMs := settle(t, network, 1, client.NewTransfer(counterparty, account, 1, "EUR"))
		index := readIndex(t, network)
		berlin, err := time.LoadLocation("Europe/Berlin")
		require.NoError(t, err)
		export := func(period history.Period) string {
			statement, err := index.BuildStatement(t.Context(), account, period)
			require.NoError(t, err)
			var output bytes.Buffer
			require.NoError(t, WriteCamt053(&output, statement, StatementFormat{Currency: euro, Zone: berlin}))
			return regexp.MustCompile("<CreDtTm>.*?</CreDtTm>").ReplaceAllString(output.String(), "")
		}
		period, err := history.ParsePeriod("2020-01-06", "", "Europe/Berlin")
		require.NoError(t, err)
		for _, period.ToMs = range []int64{0, paidAtMs + time.Hour.Milliseconds()} {
			require.Contains(t, export(period), "ITBD")
			require.NotContains(t, export(period), "CLBD")
		}
		period.ToMs = paidAtMs + 1
		closed := export(period)
		require.Equal(t, closed, export(period))
		require.Regexp(t, `<Id>firm-000/account-0</Id>(?s:.*)OPBD.*<DtTm>2020-01-06T00:00:00.000\+01:00<.*\n.*CLBD`,
			closed)
		findID := regexp.MustCompile("<Stmt><Id>.*?<").FindString
		require.NotEqual(t, findID(closed), findID(export(history.Period{ToMs: period.ToMs})))

		longName := strings.Repeat("f", 32) + "/" + strings.Repeat("a", 33)
		require.Len(t, formatAccountID(longName+"1"), maxAccountIDLength)
		require.NotEqual(t, formatAccountID(longName+"1"), formatAccountID(longName+"2"))
	})
}

func TestDetailsIndexedWithoutTheirKeyAreReadLater(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network, payment := apitest.Start(t, apitest.Options{}), client.NewTransfer(counterparty, account, 1, "EUR")
		payment.Memo = "private"
		settle(t, network, 1, payment)
		index := readIndexAs(t, network, 2)
		entries, _, err := index.ListEntries(account, nil, 1)
		require.NoError(t, err)
		require.True(t, entries[0].HasUnreadableDetails)
		index.UseKeyring(apitest.NewClient(t, network.GetClientConfig(0)).GetKeyring())
		entries, _, err = index.ListEntries(account, nil, 1)
		require.NoError(t, err)
		require.Equal(t, "private", entries[0].Memo)
	})
}
