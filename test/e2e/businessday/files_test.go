package businessday

import (
	"bytes"
	"encoding/csv"
	"encoding/xml"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const agentsFile = "agent,currency,account\nPAYRDEFF,EUR,firm-000/EUR\nPAYEFRPP,EUR,firm-001/EUR\n"

// references has the element names of both PmtId in a pacs.008 and Refs in a camt.053.
type references struct {
	InstructionID string `xml:"InstrId"`
	EndToEndID    string `xml:"EndToEndId"`
	TransactionID string `xml:"TxId"`
	UETR          string `xml:"UETR"`
}

// creditTransfer is a transaction of a pacs.008.
type creditTransfer struct {
	References references `xml:"PmtId"`
	Amount     string     `xml:"IntrBkSttlmAmt"`
	Debtor     string     `xml:"Dbtr>Nm"`
	Creditor   string     `xml:"Cdtr>Nm"`
	Remittance string     `xml:"RmtInf>Ustrd"`
}

// transactionStatus is a transaction of a pacs.002.
type transactionStatus struct {
	InstructionID     string   `xml:"OrgnlInstrId"`
	EndToEndID        string   `xml:"OrgnlEndToEndId"`
	TransactionID     string   `xml:"OrgnlTxId"`
	UETR              string   `xml:"OrgnlUETR"`
	Status            string   `xml:"TxSts"`
	ReasonCode        string   `xml:"StsRsnInf>Rsn>Cd"`
	ReasonTexts       []string `xml:"StsRsnInf>AddtlInf"`
	ClearingReference string   `xml:"ClrSysRef"`
}

func (s transactionStatus) getReferences() references {
	return references{s.InstructionID, s.EndToEndID, s.TransactionID, s.UETR}
}

func formatCents(cents int) string { return fmt.Sprintf("%d.%02d", cents/100, cents%100) }

func parseCents(t *testing.T, amount string) int {
	cents, err := strconv.Atoi(strings.Replace(amount, ".", "", 1))
	require.NoError(t, err)
	return cents
}

// formatElements returns an element for each text of r that is not empty. Each name starts with prefix.
func (r references) formatElements(prefix string) (elements string) {
	for _, field := range [][2]string{
		{"InstrId", r.InstructionID}, {"EndToEndId", r.EndToEndID}, {"TxId", r.TransactionID}, {"UETR", r.UETR},
	} {
		if field[1] != "" {
			elements += fmt.Sprintf("<%s>%s</%[1]s>", prefix+field[0], field[1])
		}
	}
	return elements
}

// formatMessage returns a document whose MsgId is its messageName.
func formatMessage(messageName, root, headerElements string, transactions []string) string {
	return fmt.Sprintf(`<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:%[1]s"><%[2]s>
<GrpHdr><MsgId>%[1]s</MsgId><CreDtTm>%[3]s</CreDtTm>%[4]s</GrpHdr>
%[5]s
</%[2]s></Document>
`, messageName, root, time.Now().Format(time.RFC3339), headerElements, strings.Join(transactions, "\n"))
}

func formatSettlementHeader(transactionCount int) string {
	return fmt.Sprintf("<NbOfTxs>%d</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>", transactionCount)
}

const pacs008Name = "pacs.008.001.08"

func formatPacs008(payments []creditTransfer) string {
	var transactions []string
	for _, p := range payments {
		transactions = append(transactions, fmt.Sprintf(`<CdtTrfTxInf><PmtId>%s</PmtId>
<IntrBkSttlmAmt Ccy="EUR">%s</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>
<Dbtr><Nm>%s</Nm></Dbtr><DbtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></DbtrAcct>
<DbtrAgt><FinInstnId><BICFI>PAYRDEFF</BICFI></FinInstnId></DbtrAgt>
<CdtrAgt><FinInstnId><BICFI>PAYEFRPP</BICFI></FinInstnId></CdtrAgt>
<Cdtr><Nm>%s</Nm></Cdtr><CdtrAcct><Id><IBAN>FR1420041010050500013M02606</IBAN></Id></CdtrAcct>
<RmtInf><Ustrd>%s</Ustrd></RmtInf></CdtTrfTxInf>`,
			p.References.formatElements(""), p.Amount, p.Debtor, p.Creditor, p.Remittance))
	}
	return formatMessage(pacs008Name, "FIToFICstmrCdtTrf", formatSettlementHeader(len(payments)), transactions)
}

func formatPacs002(answers []transactionStatus) string {
	var transactions []string
	for _, answer := range answers {
		var reason string
		if answer.ReasonCode != "" {
			reason = fmt.Sprintf("<StsRsnInf><Rsn><Cd>%s</Cd></Rsn><AddtlInf>%s</AddtlInf></StsRsnInf>",
				answer.ReasonCode, answer.ReasonTexts[0])
		}
		transactions = append(transactions, fmt.Sprintf("<TxInfAndSts>%s<TxSts>%s</TxSts>%s</TxInfAndSts>",
			answer.getReferences().formatElements("Orgnl"), answer.Status, reason))
	}
	return formatMessage("pacs.002.001.10", "FIToFIPmtStsRpt", "", transactions)
}

// paymentReturn is a transaction of a pacs.004. It has no RtrId.
type paymentReturn struct {
	original references
	amount   string
}

const returnReasonCode = "MD06"

func formatPacs004(returns []paymentReturn) string {
	var transactions []string
	for _, r := range returns {
		transactions = append(transactions, fmt.Sprintf(`<TxInf>%s
<RtrdIntrBkSttlmAmt Ccy="EUR">%s</RtrdIntrBkSttlmAmt><RtrRsnInf><Rsn><Cd>%s</Cd></Rsn></RtrRsnInf></TxInf>`,
			r.original.formatElements("Orgnl"), r.amount, returnReasonCode))
	}
	return formatMessage("pacs.004.001.09", "PmtRtr", formatSettlementHeader(len(returns)), transactions)
}

func (m machine) readPacs008(name string) []creditTransfer {
	var document struct {
		Transactions []creditTransfer `xml:"FIToFICstmrCdtTrf>CdtTrfTxInf"`
	}
	require.NoError(m.t, xml.Unmarshal(m.readFile(name), &document))
	return document.Transactions
}

func (m machine) readPacs002(name string) []transactionStatus {
	var document struct {
		Transactions []transactionStatus `xml:"FIToFIPmtStsRpt>TxInfAndSts"`
	}
	require.NoError(m.t, xml.Unmarshal(m.readFile(name), &document))
	return document.Transactions
}

// readCSV returns the cells of each row by column name.
func (m machine) readCSV(name string) (rows []map[string]string) {
	records, err := csv.NewReader(bytes.NewReader(m.readFile(name))).ReadAll()
	require.NoError(m.t, err)
	for _, record := range records[1:] {
		row := make(map[string]string, len(record))
		for index, column := range records[0] {
			row[column] = record[index]
		}
		rows = append(rows, row)
	}
	return rows
}

// camt053Entry is an Ntry.
type camt053Entry struct {
	Amount     string `xml:"Amt"`
	Indicator  string `xml:"CdtDbtInd"`
	References struct {
		references
		MessageID         string `xml:"MsgId"`
		ClearingReference string `xml:"ClrSysRef"`
		Proprietary       string `xml:"Prtry>Ref"`
	} `xml:"NtryDtls>TxDtls>Refs"`
	Debtor       string `xml:"NtryDtls>TxDtls>RltdPties>Dbtr>Pty>Nm"`
	Creditor     string `xml:"NtryDtls>TxDtls>RltdPties>Cdtr>Pty>Nm"`
	Remittance   string `xml:"NtryDtls>TxDtls>RmtInf>Ustrd"`
	ReturnReason string `xml:"NtryDtls>TxDtls>RtrInf>Rsn>Cd"`
}

func (m machine) readCamt053(name string) (balances []string, entries []camt053Entry) {
	var document struct {
		Balances []string       `xml:"BkToCstmrStmt>Stmt>Bal>Amt"`
		Entries  []camt053Entry `xml:"BkToCstmrStmt>Stmt>Ntry"`
	}
	require.NoError(m.t, xml.Unmarshal(m.readFile(name), &document))
	return document.Balances, document.Entries
}
