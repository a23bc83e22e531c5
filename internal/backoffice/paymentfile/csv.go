package paymentfile

import (
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/wickerline/wickerline/client"
)

// csvColumns are the columns of a CSV payment file. All but the last are required.
var csvColumns = []string{"id", "created_at", "debit_account", "credit_account", "amount", "currency", "memo"}

// scientificNotation matches what a spreadsheet makes of a long number.
var scientificNotation = regexp.MustCompile(`^\d([.,]\d+)?[eE][+-]\d+$`)

// maxSpreadsheetDigits is the precision of a spreadsheet's numbers.
const maxSpreadsheetDigits = 15

func readCSV(source textSource, options Options, handler Handler) error {
	rows, err := openTable(source, csvColumns, len(csvColumns)-1)
	if err != nil {
		return err
	}
	if rows.ignoredColumns != nil {
		handler.HandleNotice(fmt.Sprintf("ignored the columns %.40q", rows.ignoredColumns))
	}
	var times creationTimeParser
	hasFragileID := false
	return rows.readRows(func(line int, values []string) error {
		operation := client.Operation{Kind: client.KindTransfer, ID: values[0], Debit: values[2], Credit: values[3], Memo: values[6]}
		var idErr, timeErr, memoErr error
		if strings.Contains(operation.ID, "+") && scientificNotation.MatchString(operation.ID) {
			idErr = fmt.Errorf("id %.64q looks like a number that a spreadsheet has rounded; format the column as text", operation.ID)
		}
		if id := operation.ID; !hasFragileID && len(id) > 1 && (id[0] == '0' || len(id) > maxSpreadsheetDigits) && hasOnlyDigits(id) {
			hasFragileID = true
			handler.HandleNotice(fmt.Sprintf("line %d: saving this file from a spreadsheet could change the id %.64q, and a payment with a changed id is paid again; start IDs with a letter", line, id))
		}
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
