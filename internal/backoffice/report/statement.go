package report

import (
	"encoding/csv"
	"io"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/money"
)

// WriteCSVStatement writes an opening row, one row per entry and a closing row.
func WriteCSVStatement(output io.Writer, statement *history.Statement, currency client.Currency) error {
	writer, account := csv.NewWriter(output), escapeText(statement.Account)
	// A write error recurs at the end.
	_ = writer.Write([]string{"record", "time", "account", "currency", "amount", "balance", "counterparty", "kind", "signer", "id", "cursor", "memo"})
	writeBalance := func(record string, timeMs, balance int64) {
		_ = writer.Write([]string{record, FormatTime(timeMs), account, currency.Code, "", money.FormatAmount(balance, currency), "", "", "", "", "", ""})
	}
	writeBalance("opening", statement.Period.FromMs, statement.OpeningBalance)
	err := statement.ReadEntries(func(entry *history.Entry) error {
		return writer.Write([]string{
			entry.Cursor.Side.String(), FormatTime(entry.TimeMs), account, currency.Code, money.FormatAmount(entry.Amount, currency), money.FormatAmount(entry.Balance, currency),
			escapeText(entry.Counterparty), entry.Kind.String(), escapeText(entry.Signer), escapeText(entry.ID), entry.Cursor.String(), escapeMemo(entry.Memo),
		})
	})
	if err != nil {
		return err
	}
	writeBalance("closing", statement.Period.ToMs, statement.ClosingBalance)
	writer.Flush()
	return writer.Error()
}
