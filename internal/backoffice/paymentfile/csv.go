package paymentfile

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/wickerline/wickerline/client"
)

// csvColumns are the columns of a CSV payment file. All but the last are required.
var csvColumns = []string{"id", "created_at", "debit_account", "credit_account", "amount", "currency", "memo"}

// checkCSVID refuses an id that a spreadsheet has changed or would change. The change cannot be
// detected afterwards, and a payment with a changed id is paid again.
func (o Options) checkCSVID(id string) error {
	switch {
	case strings.Contains(id, "+") && scientificNotation.MatchString(id):
		return fmt.Errorf("id %.64q looks like a number that a spreadsheet has rounded; format the column as text", id)
	case !o.AllowsNumericIDs && IsChangedBySpreadsheet(id):
		return fmt.Errorf("id %.64q would change if a spreadsheet saved this file, and be paid again; give new payments an id such as \"inv-%.32s\", "+
			"or pass --allow-numeric-ids if no spreadsheet opens the file", id, id)
	}
	return nil
}

func readCSV(source textSource, options Options, handler Handler) error {
	rows, err := openTable(source, csvColumns, len(csvColumns)-1)
	if err != nil {
		return err
	}
	if rows.ignoredColumns != nil {
		handler.HandleNotice(fmt.Sprintf("ignored the columns %.40q", rows.ignoredColumns))
	}
	var times creationTimeParser
	return rows.readRows(func(line int, values []string) error {
		operation := client.Operation{Kind: client.KindTransfer, ID: values[0], Debit: values[2], Credit: values[3], Memo: values[6]}
		idErr := options.checkCSVID(operation.ID)
		var timeErr, memoErr error
		if operation.CreatedAtMs, timeErr = times.parse(values[1]); timeErr != nil {
			timeErr = fmt.Errorf("created_at %w", timeErr)
		}
		if !utf8.ValidString(operation.Memo) {
			memoErr = fmt.Errorf(`memo %.40q is not UTF-8; save the file as "CSV UTF-8"`, operation.Memo)
		}
		currency, amountErr := options.findCurrency(values[5])
		if operation.Currency = currency.Code; amountErr == nil {
			operation.Amount, amountErr = parseSpreadsheetAmount(values[4], options.DecimalSeparator, currency)
		}
		return reportPayment(handler, &Payment{Line: line, Operation: operation}, idErr, timeErr, amountErr, memoErr)
	}, handler.HandleProblem)
}
