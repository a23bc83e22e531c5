package report

import (
	"encoding/csv"
	"io"
	"strings"

	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/money"
)

// WriteCSVStatement writes an opening row, one row per entry and per open hold, and a closing row.
func WriteCSVStatement(output io.Writer, statement *history.Statement, format StatementFormat) error {
	writer, account, currency := csv.NewWriter(output), escapeText(statement.Account), format.Currency
	// A write error recurs at the end.
	_ = writer.Write(
		strings.Split("record,time,account,currency,amount,balance,counterparty,kind,signer,id,cursor,memo", ","))
	writeBalance := func(record string, timeMs, balance int64, kind string) {
		_ = writer.Write([]string{
			record, format.formatTime(timeMs), account, currency.Code, "", money.FormatAmount(balance, currency), "",
			kind, "", "", "", "",
		})
	}
	writeEntry := func(record string, entry *history.Entry, amount string, balance int64) error {
		return writer.Write([]string{
			record, format.formatTime(entry.TimeMs), account, currency.Code, amount,
			money.FormatAmount(balance, currency),
			escapeText(entry.Counterparty), entry.Kind.String(), escapeText(entry.Signer), escapeText(entry.ID),
			entry.Cursor.String(), escapeMemo(entry.Memo),
		})
	}
	writeBalance("opening", statement.Period.FromMs, statement.OpeningBalance, "")
	err := statement.ReadEntries(func(entry *history.Entry) error {
		return writeEntry(entry.Cursor.Side.String(), entry, money.FormatAmount(entry.Amount, currency), entry.Balance)
	})
	if err != nil {
		return err
	}
	// A hold books nothing, so it stays out of the column that adds up to the closing balance.
	for _, hold := range statement.OpenHolds {
		_ = writeEntry("held", hold, "", hold.HeldAmount)
	}
	if statement.HeldAmount > 0 {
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
