package paymentfile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
)

// csvColumns are the columns of a CSV payment file. All but the last are required.
var csvColumns = []string{"id", "created_at", "debit_account", "credit_account", "amount", "currency", "memo"}

const amountColumn = 4

// amountRemainder matches what follows the comma in 12,50 or 1,234.50.
var amountRemainder = regexp.MustCompile(`^(\d{1,3}|\d{3}\.\d+)$`)

// checkSplitAmount detects an unquoted comma in an amount where the row also omits its last cell, so that the count
// of cells is right.
func (o Options) checkSplitAmount(rows *table) error {
	index := rows.cellIndexes[amountColumn]
	lastRequiredIndex := slices.Max(rows.cellIndexes[:len(csvColumns)-1])
	// Of the required columns, only id can take the remainder as its value, and pass its own to the next cell.
	mayShiftID := lastRequiredIndex == index+1 && lastRequiredIndex == rows.cellIndexes[0] &&
		index+2 < len(rows.cells) && strings.TrimSpace(rows.cells[index+2]) != ""
	if rows.reader.Comma != ',' || index+1 == len(rows.cells) || index != lastRequiredIndex && !mayShiftID {
		return nil
	}
	amount := strings.TrimSpace(rows.cells[index])
	next := strings.TrimSpace(rows.cells[index+1])
	separator := cmp.Or(o.DecimalSeparator, ".")
	whole, isValid := normalizeAmount(amount, ",")
	// An amount with a comma was quoted, and one with the decimal point is complete.
	if !isValid || strings.ContainsAny(amount, ","+o.DecimalSeparator) || !amountRemainder.MatchString(next) {
		return nil
	}
	return fmt.Errorf(`amount %.40[1]q and the next cell may be the one amount "%.40[1]s,%[2]s"; quote that, or `+
		`write "%.40[3]s%[4]s0"`, amount, next, whole, separator)
}

// commentMarker matches how text editors and query tools start a comment.
var commentMarker = regexp.MustCompile(`^(#|//|/\*|--|[;%]|(?i:rem)\s)`)

// checkCommentMarker refuses a row that may be commented out. CSV has no comments, and a value may start that way too,
// so the row can be neither paid nor skipped.
func checkCommentMarker(rows *table) error {
	if marker := commentMarker.FindString(strings.TrimSpace(rows.cells[0])); marker != "" {
		return fmt.Errorf("the row starts with %q, and may be commented out; delete it or, if it is a payment, make "+
			"created_at the first column", marker)
	}
	return nil
}

// checkCSVID refuses an id that a spreadsheet has changed or would change. The change cannot be
// detected afterwards, and a payment with a changed id is paid again.
func (o Options) checkCSVID(id string) error {
	switch {
	case iso20022.IsPlaceholder(id) || spreadsheetError.MatchString(id):
		return fmt.Errorf("id %.64q is a placeholder, which cannot identify a payment", id)
	case strings.Contains(id, "+") && scientificNotation.MatchString(id):
		return fmt.Errorf("id %.64q looks like a number that a spreadsheet has rounded; format the column as text", id)
	case !o.AllowsNumericIDs && isIDChangedBySpreadsheet(id):
		return fmt.Errorf("id %.64q would change if a spreadsheet saved this file, and be paid again; give new "+
			"payments an id such as \"inv-%.32s\", "+
			"or pass --allow-numeric-ids if no spreadsheet opens the file", id, id)
	}
	return nil
}

func readCSV(source textSource, options Options, handler Handler) error {
	rows, err := openTable(source, csvColumns, len(csvColumns)-1, options.Rules)
	if err != nil {
		return err
	}
	options.NowMs = cmp.Or(options.NowMs, time.Now().UnixMilli())
	var times creationTimeParser
	return rows.readRows(func(line int, values []string) error {
		operation := client.Operation{
			Kind: client.KindTransfer, ID: values[0], Debit: values[2], Credit: values[3], Memo: values[6],
		}
		idErr := options.checkCSVID(operation.ID)
		var timeErr, memoErr error
		if operation.CreatedAtMs, timeErr = times.parse(values[1]); timeErr == nil {
			timeErr = times.checkLocalTime(options.TimeZone, options.NowMs)
		}
		if timeErr != nil && !strings.Contains(operation.Debit+operation.Credit, "/") {
			handler.HandleProblem(Problem{line, "the row has no account and no valid created_at, so it is no payment; " +
				"delete any row of totals, units or repeated column names"})
			return nil
		} else if timeErr != nil {
			timeErr = fmt.Errorf("created_at %w", timeErr)
		}
		if !utf8.ValidString(operation.Memo) {
			memoErr = fmt.Errorf(`memo %.40q is not UTF-8; save the file as "CSV UTF-8"`, operation.Memo)
		}
		currency, amountErr := options.findCurrency(values[5])
		if operation.Currency = currency.Code; amountErr == nil {
			operation.Amount, amountErr = parseSpreadsheetAmount(values[amountColumn], options.DecimalSeparator,
				currency)
		}
		payment := &Payment{Line: line, Operation: operation, WrittenAtMs: operation.CreatedAtMs}
		return reportPayment(handler, payment, cmp.Or(idErr, checkCommentMarker(rows)), timeErr,
			cmp.Or(amountErr, options.checkSplitAmount(rows)), memoErr, rows.checkFurtherCells())
	}, handler.HandleProblem)
}
