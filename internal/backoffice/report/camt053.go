package report

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
	"github.com/wickerline/wickerline/money"
)

// Limits of camt.053's types.
const (
	maxAmountDigits       = 18
	maxFractionDigits     = 5
	maxRemittanceRunes    = 140
	camt053Root           = "BkToCstmrStmt"
	indicatorCredit       = "CRDT"
	indicatorDebit        = "DBIT"
	familyReceivedPayment = "RCDT"
	familyIssuedPayment   = "ICDT"
)

type camt053Writer struct {
	xmlWriter
	currency client.Currency
}

// WriteCamt053 writes a camt.053.001.08 statement. It fails on an amount that the schema cannot hold.
func WriteCamt053(output io.Writer, statement *history.Statement, currency client.Currency) error {
	w := camt053Writer{startDocument(output, "camt.053.001.08", camt053Root), currency}
	w.writeMarkup("<Stmt><Id>", rand.Text(), "</Id>")
	// ToDtTm is inclusive, and the period's end is not.
	lastMs := max(statement.Period.ToMs-1, statement.Period.FromMs)
	w.writeMarkup("<FrToDt><FrDtTm>", FormatTime(statement.Period.FromMs), "</FrDtTm><ToDtTm>", FormatTime(lastMs), "</ToDtTm></FrToDt>\n<Acct>")
	w.writeAccountID(statement.Account)
	w.writeMarkup("<Ccy>", currency.Code, "</Ccy></Acct>\n")
	err := cmp.Or(w.writeBalance("OPBD", statement.OpeningBalance, statement.Period.FromMs), w.writeBalance("CLBD", statement.ClosingBalance, lastMs))
	if err != nil {
		return err
	}
	w.writeMarkup("<TxsSummry>")
	w.writeTotal("TtlCdtNtries", &statement.Credits)
	w.writeTotal("TtlDbtNtries", &statement.Debits)
	w.writeMarkup("</TxsSummry>\n")
	if err := statement.ReadEntries(w.writeEntry); err != nil {
		return err
	}
	w.writeMarkup("</Stmt>\n")
	return w.finishDocument(camt053Root)
}

// writeAccountID splits FIRM/NAME, since the identifier holds only the 34 characters of NAME.
func (w camt053Writer) writeAccountID(account string) {
	firm, name, _ := strings.Cut(account, "/")
	w.writeMarkup("<Id><Othr><Id>", name, "</Id><Issr>", firm, "</Issr></Othr></Id>")
}

func fitsAmountType(decimal string) bool {
	whole, fraction, _ := strings.Cut(decimal, ".")
	fraction = strings.TrimRight(fraction, "0")
	return len(fraction) <= maxFractionDigits && len(whole)+len(fraction) <= maxAmountDigits
}

func (w camt053Writer) writeAmount(minorUnits int64) error {
	decimal, indicator := money.FormatAmount(max(minorUnits, -minorUnits), w.currency), indicatorCredit
	if minorUnits < 0 {
		indicator = indicatorDebit
	}
	if !fitsAmountType(decimal) {
		return fmt.Errorf("camt.053 cannot hold the amount %s %s, as it allows %d digits and %d decimal places; use CSV", decimal, w.currency.Code, maxAmountDigits, maxFractionDigits)
	}
	w.writeMarkup(`<Amt Ccy="`, w.currency.Code, `">`, decimal, "</Amt><CdtDbtInd>", indicator, "</CdtDbtInd>")
	return nil
}

func (w camt053Writer) writeBalance(code string, balance, timeMs int64) error {
	w.writeMarkup("<Bal><Tp><CdOrPrtry><Cd>", code, "</Cd></CdOrPrtry></Tp>")
	err := w.writeAmount(balance)
	w.writeMarkup("<Dt><DtTm>", FormatTime(timeMs), "</DtTm></Dt></Bal>\n")
	return err
}

func (w camt053Writer) writeTotal(element string, total *money.Total) {
	w.writeMarkup("<", element, "><NbOfNtries>", strconv.Itoa(total.Count), "</NbOfNtries>")
	if sum := total.FormatSum(w.currency); fitsAmountType(sum) { // Sum is optional.
		w.writeElement("Sum", sum)
	}
	w.writeMarkup("</", element, ">")
}

func (w camt053Writer) writeEntry(entry *history.Entry) error {
	w.writeMarkup("<Ntry><NtryRef>", entry.Cursor.String(), "</NtryRef>")
	if err := w.writeAmount(entry.Amount); err != nil {
		return err
	}
	bookingTime, family, counterpartyElement := FormatTime(entry.TimeMs), familyReceivedPayment, "DbtrAcct"
	if entry.Amount < 0 {
		family, counterpartyElement = familyIssuedPayment, "CdtrAcct"
	}
	w.writeMarkup("<Sts><Cd>BOOK</Cd></Sts><BookgDt><DtTm>", bookingTime, "</DtTm></BookgDt><ValDt><DtTm>", bookingTime, "</DtTm></ValDt>")
	w.writeMarkup("<BkTxCd><Domn><Cd>PMNT</Cd><Fmly><Cd>", family, "</Cd><SubFmlyCd>BOOK</SubFmlyCd></Fmly></Domn><Prtry><Cd>", entry.Kind.String(), "</Cd></Prtry></BkTxCd>")
	w.writeMarkup("<NtryDtls><TxDtls><Refs>")
	if paymentfile.IsUETR(entry.ID) {
		w.writeElement("UETR", entry.ID)
	} else if len(entry.ID) <= paymentfile.MaxReferenceLength {
		w.writeElement("TxId", entry.ID)
	}
	w.writeElement("ClrSysRef", strings.TrimSuffix(entry.Cursor.String(), "-"+entry.Cursor.Side.String()))
	w.writeMarkup("</Refs>")
	if entry.Counterparty != "" {
		w.writeMarkup("<RltdPties><", counterpartyElement, ">")
		w.writeAccountID(entry.Counterparty)
		w.writeMarkup("</", counterpartyElement, "></RltdPties>")
	}
	w.writeRemittance(entry.Memo)
	w.writeElement("AddtlTxInf", entry.Signer+" "+entry.ID)
	_, err := w.WriteString("</TxDtls></NtryDtls></Ntry>\n")
	return err
}

func (w camt053Writer) writeRemittance(memo string) {
	if memo == "" {
		return
	}
	w.writeMarkup("<RmtInf>")
	start, runeCount := 0, 0
	for offset := range memo {
		if runeCount++; runeCount > maxRemittanceRunes {
			w.writeElement("Ustrd", memo[start:offset])
			start, runeCount = offset, 1
		}
	}
	w.writeElement("Ustrd", memo[start:])
	w.writeMarkup("</RmtInf>")
}
