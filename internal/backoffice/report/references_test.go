package report

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

const statedUETR = "6c1d9a40-2b7e-4f35-8a19-5e0d7c3b2f01"

// exportStatement returns the CSV rows of payments by column name, and the entries of the camt.053.
func exportStatement(t *testing.T, network *apitest.Network) (rows []map[string]string, entries []string) {
	statement := readStatement(t, network)
	var output bytes.Buffer
	require.NoError(t, WriteCSVStatement(&output, statement, euroInUTC))
	records, err := csv.NewReader(&output).ReadAll()
	require.NoError(t, err)
	for _, record := range records[1:] {
		row := make(map[string]string)
		for index, name := range records[0] {
			row[name] = record[index]
		}
		if row["cursor"] != "" {
			rows = append(rows, row)
		}
	}
	return rows, strings.Split(writeValidCamt053(t, statement), "<Ntry>")[1:]
}

func addReferences(payment client.Operation) client.Operation {
	payment.ID = "payment-1"
	payment.Details = new(chain.Details)
	payment.Details.SetText("MsgId", "message-1")
	payment.Details.SetText("PmtId/InstrId", "instruction-1")
	payment.Details.SetText("PmtId/EndToEndId", "=order")
	payment.Details.SetText("PmtId/UETR", statedUETR)
	return payment
}

var expectedReferenceCells = map[string]string{
	"uetr": statedUETR, "transaction_id": "payment-1", "end_to_end_id": "'=order", "instruction_id": "instruction-1",
	"message_id": "message-1", "details_unreadable": "false",
}

const expectedReferenceElements = "<InstrId>instruction-1</InstrId><EndToEndId>=order</EndToEndId><UETR>" + statedUETR +
	"</UETR><TxId>payment-1</TxId>"

func TestAHoldKeepsItsReferencesWhenItIsAcceptedAndReturned(t *testing.T) {
	for payerIndex, accounts := range [][2]string{{account, counterparty}, {counterparty, account}} {
		payer := chain.GetAccountFirm(accounts[0])
		apitest.RunSubtest(t, "from "+payer, func(t *testing.T) {
			network := apitest.Start(t, apitest.Options{})
			hold, _ := settle(t, network, payerIndex,
				addReferences(client.NewHold(accounts[0], accounts[1], 500, "EUR", time.Hour)))
			heldRows, _ := exportStatement(t, network)
			accept, err := client.NewAccept(hold)
			require.NoError(t, err)
			settle(t, network, 1-payerIndex, accept)
			refund, err := client.NewReturn(hold, 200)
			require.NoError(t, err)
			refund.ID = "return&1"
			settle(t, network, 1-payerIndex, refund)

			rows, entries := exportStatement(t, network)
			require.Contains(t, entries[0], expectedReferenceElements+
				"<ClrSysRef>2-0</ClrSysRef><Prtry><Tp>Hold</Tp><Ref>hold-2-0</Ref>")
			require.Contains(t, entries[0], "<AddtlTxInf>"+payer+" payment-1<")
			for _, row := range []map[string]string{heldRows[0], rows[0]} {
				require.Subset(t, row, expectedReferenceCells)
				require.Subset(t, row, map[string]string{
					"signer": payer, "id": "payment-1", "height": "2", "index": "0", "hold_reference": "hold-2-0",
					"original_id": "",
				})
			}
			require.Subset(t, rows[1], expectedReferenceCells)
			require.Subset(t, rows[1], map[string]string{
				"id": "return&1", "original_signer": payer, "original_id": "payment-1", "hold_reference": "",
			})
			require.True(t, strings.HasPrefix(rows[1]["cursor"], rows[1]["height"]+"-0-"))
			require.Contains(t, entries[1], fmt.Sprintf("%s<ClrSysRef>%s-0</ClrSysRef><Prtry><Tp>RtrId</Tp><Ref>%s<",
				expectedReferenceElements, rows[1]["height"], "return&amp;1"))
		})
	}
}

func TestTheSecondAttemptAtAReturnShowsItsRtrId(t *testing.T) {
	entry := new(history.Entry)
	entry.Kind, entry.ID = chain.KindReturn, identity.ConvertToLinkKey(chain.DeriveKey("firm-001", "r-2"))
	entry.Details = &chain.Details{Elements: []chain.Element{{Name: "RtrId", Text: "r-2"}}}
	require.Equal(t, "r-2", FormatEvent(&history.Event{Entry: entry}, "", client.Currency{}, chain.Incarnation{}).ID)
}

func TestALegNamesItsGroup(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		leg := client.NewTransfer(counterparty, account, 10, "EUR")
		group, err := client.NewGroup(time.Hour, client.NewTransfer(counterparty, "firm-002/account-0", 1, "EUR"), leg)
		require.NoError(t, err)
		settle(t, network, 1, group)
		rows, entries := exportStatement(t, network)
		require.Subset(t, rows[0], map[string]string{
			"id": leg.ID, "transaction_id": leg.ID, "height": "2", "index": "0", "group_signer": "firm-001",
			"group_id": group.ID,
		})
		require.Regexp(t, "<TxId>"+leg.ID+"</TxId><ClrSysRef>2-0<.*group firm-001 "+group.ID, entries[0])
	})
}

// A return or an answer finds a payment by the UETR that its payer has stated, so every export must show that one.
func TestAStatedUETRPrecedesARandomID(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		payment := client.NewTransfer(counterparty, account, 1, "EUR")
		payment.ID = "0b7e5c1a-93d4-4f26-8a51-6c2efa84fca4"
		payment.Details = new(chain.Details)
		payment.Details.SetText("PmtId/UETR", statedUETR)
		settle(t, network, 1, payment)
		rows, entries := exportStatement(t, network)
		require.Regexp(t, "<UETR>"+statedUETR+"</UETR><ClrSysRef>.*<AddtlTxInf>firm-001 "+payment.ID, entries[0])
		require.Subset(t, rows[0], map[string]string{"id": payment.ID, "uetr": statedUETR})
	})
}

func TestAVersion7UUIDIsATxIdWithoutItsHyphens(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		payment := client.NewTransfer(counterparty, account, 1, "EUR")
		payment.ID = "018f3c9a-7b2e-7c11-8a19-5e0d7c3b2f01"
		settle(t, network, 1, payment)
		rows, entries := exportStatement(t, network)
		require.Contains(t, entries[0], "<TxId>018f3c9a7b2e7c118a195e0d7c3b2f01</TxId>")
		require.Subset(t, rows[0], map[string]string{
			"id": payment.ID, "transaction_id": "018f3c9a7b2e7c118a195e0d7c3b2f01",
		})
	})
}

func TestTheStatusOfAReturnWithoutRtrIdNamesItsOriginal(t *testing.T) {
	refund := &paymentfile.Payment{References: paymentfile.References{MessageID: "m", MessageName: "pacs.004.001.09"}}
	refund.Operation.Details = new(chain.Details)
	refund.Operation.Details.SetText("OrgnlInstrId", "hold-2-0")
	refund.Operation.Details.SetText("OrgnlTxId", "payment-1")
	var output strings.Builder
	writer := NewPacs002Results(&output, chain.Incarnation{})
	require.NoError(t,
		writer.WriteResult(&importer.Result{Payment: refund, Status: importer.Status{Outcome: "settled"}}))
	require.NoError(t, writer.Finish())
	require.Contains(t, output.String(), "<OrgnlInstrId>hold-2-0</OrgnlInstrId><OrgnlTxId>payment-1</OrgnlTxId>")
}
