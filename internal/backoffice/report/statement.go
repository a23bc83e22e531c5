package report

import (
	"encoding/csv"
	"io"
	"strconv"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/money"
)

var statementColumns = strings.Fields(`record time account currency amount balance counterparty kind signer id cursor
	memo height index uetr transaction_id end_to_end_id instruction_id message_id hold_reference original_signer
	original_id group_signer group_id details_unreadable`)

// WriteCSVStatement writes an opening row, one row per entry and per open hold, and a closing row.
func WriteCSVStatement(output io.Writer, statement *history.Statement, format StatementFormat) error {
	writer := csv.NewWriter(output)
	account := escapeText(statement.Account)
	currency := format.Currency
	// A write error recurs at the end.
	_ = writer.Write(statementColumns)
	writeSummary := func(record string, timeMs int64, balance, kind string) {
		cells := make([]string, len(statementColumns))
		copy(cells, []string{record, format.formatTime(timeMs), account, currency.Code, "", balance, "", kind})
		_ = writer.Write(cells)
	}
	writeBalance := func(record string, timeMs, balance int64, kind string) {
		writeSummary(record, timeMs, money.FormatAmount(balance, currency), kind)
	}
	cells := make([]string, 0, len(statementColumns))
	writeRow := func(record string, row *statementRow, amount string, balance int64) error {
		cells = append(cells[:0], record, format.formatTime(row.TimeMs), account, currency.Code, amount,
			money.FormatAmount(balance, currency), escapeText(row.Counterparty), row.Kind.String(),
			escapeText(row.payer), escapeText(row.paymentID), row.Cursor.String(), escapeMemo(row.Memo))
		return writer.Write(appendReferenceCells(cells, row))
	}
	writeBalance("opening", statement.Period.FromMs, statement.OpeningBalance, "")
	err := format.readStatementRows(statement, func(row *statementRow) error {
		return writeRow(row.Cursor.Side.String(), row, money.FormatAmount(row.Amount, currency), row.Balance)
	})
	if err != nil {
		return err
	}
	// A hold books nothing, so it stays out of the column that adds up to the closing balance.
	err = statement.ReadOpenHolds(func(hold *history.Entry) error {
		row, err := format.buildStatementRow(statement, hold)
		if err != nil {
			return err
		}
		return writeRow("held", row, "", hold.HeldAmount)
	})
	if err != nil {
		return err
	}
	if !statement.HasAllHolds {
		writeSummary("available", statement.Period.ToMs, "", "unknown")
	} else if statement.HeldAmount > 0 {
		writeBalance("available", statement.Period.ToMs, statement.ClosingBalance-statement.HeldAmount, "")
	}
	closingKind := "interim"
	if statement.IsFinal {
		closingKind = ""
	}
	writeBalance("closing", statement.Period.ToMs, statement.ClosingBalance, closingKind)
	writer.Flush()
	return writer.Error()
}

// appendReferenceCells appends the columns from height on. The position has two, as in the results of an import, since
// a spreadsheet would read HEIGHT-INDEX as a date.
func appendReferenceCells(cells []string, row *statementRow) []string {
	var height, index, originalSigner, originalID string
	if row.position.Height != 0 {
		height = strconv.FormatUint(row.position.Height, 10)
		index = strconv.Itoa(row.position.Index)
	}
	if row.Kind == chain.KindReturn {
		originalSigner = row.OriginalSigner
		originalID = row.OriginalID
	}
	references := readReferences(row.getCustomerPayment())
	cells = append(cells, height, index, references.UETR)
	for _, text := range [...]string{
		references.TransactionID, references.EndToEndID, references.InstructionID, references.MessageID,
		row.formatHoldReference(), originalSigner, originalID, row.GroupSigner, row.GroupID,
	} {
		cells = append(cells, escapeText(text))
	}
	return append(cells, strconv.FormatBool(row.HasUnreadableDetails))
}
