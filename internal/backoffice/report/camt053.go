package report

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
	"github.com/wickerline/wickerline/money"
)

const (
	camt053Root = "BkToCstmrStmt"
	// maxAccountIDLength is that of Max34Text.
	maxAccountIDLength = 34
)

// ErrCamt053Amount means that a statement has an amount that only CSV can show.
var ErrCamt053Amount = errors.New("camt.053 cannot hold the amount")

// StatementFormat says how a statement shows its amounts, times and positions.
type StatementFormat struct {
	Currency    client.Currency
	Zone        *time.Location
	Incarnation chain.Incarnation
	// IsVersion2 selects camt.053.001.02, which many accounting systems require, in place of camt.053.001.08.
	IsVersion2 bool
}

func (f StatementFormat) formatTime(timeMs int64) string {
	return time.UnixMilli(timeMs).In(f.Zone).Format(timeLayout)
}

type camt053Writer struct {
	xmlWriter
	StatementFormat
}

// CheckCamt053 returns the error that WriteCamt053 would have for an amount. It reads the entries only if one of them
// may exceed the schema.
func CheckCamt053(statement *history.Statement, format StatementFormat) error {
	const maxDigitCount = 18
	// No amount or balance exceeds the opening balance plus the credits.
	digitCount := max(len(money.FormatAmount(statement.OpeningBalance, format.Currency)),
		len(statement.Credits.FormatSum(format.Currency)))
	if format.Currency.Decimals <= iso20022.MaxAmountDecimals && digitCount < maxDigitCount {
		return nil
	}
	return WriteCamt053(io.Discard, statement, format)
}

// WriteCamt053 writes a statement as camt.053. It fails on an amount that the schema cannot hold.
func WriteCamt053(output io.Writer, statement *history.Statement, format StatementFormat) error {
	period, messageName := statement.Period, "camt.053.001.08"
	if format.IsVersion2 {
		messageName = "camt.053.001.02"
	}
	// Every export of a period has the same ID, so that an accounting system recognizes a second one.
	digest := sha256.Sum256(fmt.Appendln(nil, statement.ChainID, statement.Account, period, statement.IsFinal))
	id, createdAt := fmt.Sprintf("S%X", digest[:16]), format.formatTime(time.Now().UnixMilli())
	w := camt053Writer{startFile(output, largeBufferBytes), format}
	w.startDocument(messageName, camt053Root, id, createdAt)
	// ToDtTm is inclusive, and the period's end is not.
	firstTime, lastTime := w.formatTime(period.FromMs), w.formatTime(max(period.ToMs-1, period.FromMs))
	w.writeMarkup("<Stmt><Id>", id, "</Id><CreDtTm>", createdAt, "</CreDtTm>")
	w.writeMarkup("<FrToDt><FrDtTm>", firstTime, "</FrDtTm><ToDtTm>", lastTime, "</ToDtTm></FrToDt>\n<Acct>")
	w.writeLedgerAccount(statement.Account)
	w.writeMarkup("<Ownr><Nm>", chain.GetAccountFirm(statement.Account), "</Nm></Ownr>")
	w.writeMarkup("<Svcr><FinInstnId><Nm>Wickerline</Nm><Othr><Id>W", statement.ChainID.String()[:32], "</Id></Othr>")
	w.writeMarkup("</FinInstnId></Svcr></Acct>\n")
	bookedCode, availableCode := "ITBD", "ITAV"
	if statement.IsFinal {
		bookedCode, availableCode = "CLBD", "CLAV"
	}
	err := cmp.Or(w.writeBalance("OPBD", statement.OpeningBalance, firstTime),
		w.writeBalance(bookedCode, statement.ClosingBalance, lastTime))
	if err == nil && statement.HeldAmount > 0 && statement.HasAllHolds {
		err = w.writeBalance(availableCode, statement.ClosingBalance-statement.HeldAmount, lastTime)
	}
	if err != nil {
		return err
	}
	w.writeMarkup("<TxsSummry><TtlNtries><NbOfNtries>", strconv.Itoa(statement.Credits.Count+statement.Debits.Count))
	w.writeMarkup("</NbOfNtries></TtlNtries>")
	w.writeTotal("TtlCdtNtries", &statement.Credits)
	w.writeTotal("TtlDbtNtries", &statement.Debits)
	w.writeMarkup("</TxsSummry>\n")
	if err := w.readStatementRows(statement, w.writeEntry); err != nil {
		return err
	}
	w.writeElement("AddtlStmtInf", w.describeStatement(statement))
	w.writeMarkup("</Stmt>\n")
	return w.finishDocument(camt053Root)
}

// formatAccountID returns FIRM/NAME or, if that is too long for ISO 20022, its start and a hash of it.
func formatAccountID(account string) string {
	if len(account) <= maxAccountIDLength {
		return account
	}
	digest := sha256.Sum256([]byte(account))
	return fmt.Sprintf("%s.%x", account[:maxAccountIDLength-17], digest[:8])
}

func (w camt053Writer) writeLedgerAccount(account string) {
	w.writeMarkup("<Id><Othr><Id>", formatAccountID(account), "</Id><Issr>", chain.GetAccountFirm(account),
		"</Issr></Othr></Id>")
	w.writeMarkup("<Ccy>", w.Currency.Code, "</Ccy><Nm>", account, "</Nm>")
}

func (w camt053Writer) writeAmount(magnitude int64, isDebit bool) error {
	decimal, indicator := money.FormatAmount(magnitude, w.Currency), "CRDT"
	if isDebit {
		indicator = "DBIT"
	}
	if !iso20022.IsAmount(decimal) {
		return fmt.Errorf("%w %s %s, as it allows 18 digits and %d decimal places; use CSV",
			ErrCamt053Amount, decimal, w.Currency.Code, iso20022.MaxAmountDecimals)
	}
	w.writeMarkup(`<Amt Ccy="`, w.Currency.Code, `">`, decimal, "</Amt><CdtDbtInd>", indicator, "</CdtDbtInd>")
	return nil
}

func (w camt053Writer) writeBalance(code string, balance int64, formattedTime string) error {
	w.writeMarkup("<Bal><Tp><CdOrPrtry><Cd>", code, "</Cd></CdOrPrtry></Tp>")
	err := w.writeAmount(max(balance, -balance), balance < 0)
	w.writeMarkup("<Dt><DtTm>", formattedTime, "</DtTm></Dt></Bal>\n")
	return err
}

func (w camt053Writer) writeTotal(element string, total *money.Total) {
	w.writeMarkup("<", element, "><NbOfNtries>", strconv.Itoa(total.Count), "</NbOfNtries>")
	if sum := total.FormatSum(w.Currency); iso20022.IsAmount(sum) { // Sum is optional.
		w.writeElement("Sum", sum)
	}
	w.writeMarkup("</", element, ">")
}

// describeStatement returns what the balances and entries do not show. Open holds are no entries: camt.053 lists booked
// ones only, and readers that ignore the status would book these.
func (f StatementFormat) describeStatement(statement *history.Statement) string {
	var facts []string
	if outgoing, incoming := &statement.OutgoingHolds, &statement.IncomingHolds; outgoing.Count+incoming.Count > 0 {
		facts = append(facts, fmt.Sprintf("Open holds: %d outgoing of %s, %d incoming of %s",
			outgoing.Count, outgoing.FormatSum(f.Currency), incoming.Count, incoming.FormatSum(f.Currency)))
	}
	if !statement.HasAllHolds {
		facts = append(facts, "Holds from before the start of the index may be open")
	}
	return strings.Join(facts, "; ")
}

func (w camt053Writer) writeEntry(row *statementRow) error {
	entry := row.Entry
	cursor := entry.Cursor.String()
	w.writeMarkup("<Ntry><NtryRef>", cursor, "</NtryRef>")
	if err := w.writeAmount(max(entry.Amount, -entry.Amount), entry.Amount < 0); err != nil {
		return err
	}
	// A return belongs to the family of the payment that it returns.
	status, bookingTime, family, subfamily := "<Cd>BOOK</Cd>", w.formatTime(entry.TimeMs), "RCDT", "BOOK"
	if isOriginalPayer(entry) {
		family = "ICDT"
	}
	if entry.Kind == chain.KindReturn {
		subfamily = "RRTN"
	}
	if w.IsVersion2 {
		status = "BOOK"
	}
	w.writeMarkup("<Sts>", status, "</Sts><BookgDt><DtTm>", bookingTime, "</DtTm></BookgDt><ValDt><DtTm>", bookingTime,
		"</DtTm></ValDt>")
	w.writeMarkup("<AcctSvcrRef>", cursor, "</AcctSvcrRef><BkTxCd><Domn><Cd>PMNT</Cd><Fmly><Cd>", family,
		"</Cd><SubFmlyCd>", subfamily)
	w.writeMarkup("</SubFmlyCd></Fmly></Domn><Prtry><Cd>", entry.Kind.String(),
		"</Cd></Prtry></BkTxCd><NtryDtls><TxDtls>")
	w.writeTransaction(row)
	w.writeMarkup("</TxDtls></NtryDtls>")
	w.writeElement("AddtlNtryInf", describeEntry(entry))
	_, err := w.WriteString("</Ntry>\n")
	return err
}

func isOriginalPayer(entry *history.Entry) bool {
	return entry.Amount < 0 != (entry.Kind == chain.KindReturn)
}

// describeEntry returns what the ledger has verified about an entry, as opposed to the details that its sender states.
func describeEntry(entry *history.Entry) string {
	var facts []string
	if entry.Counterparty != "" {
		facts = append(facts, "counterparty "+entry.Counterparty)
	}
	if entry.OriginalID != "" {
		facts = append(facts, "original "+entry.OriginalSigner+" "+entry.OriginalID)
	}
	if entry.GroupID != "" {
		facts = append(facts, "group "+entry.GroupSigner+" "+entry.GroupID)
	}
	if entry.HasUnreadableDetails {
		facts = append(facts, "details unreadable")
	}
	return strings.Join(facts, "; ")
}
