package paymentfile

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
)

// maxTitleLines is the number of non-blank lines that may precede the header row.
const maxTitleLines = 20

// table is a CSV file as spreadsheets save it: any common delimiter, title rows above the header,
// blank rows, and columns in any order and letter case.
type table struct {
	source     textSource
	reader     *csv.Reader
	headerLine int
	rules      client.FileRules
	// cellCount is that of the header row, and rowCellCount that of the first row with all named columns, or 0.
	cellCount, rowCellCount int
	// minCellCount is cellCount without the unnamed columns at the end.
	minCellCount int
	// cellIndexes holds, for each requested column, its index in a row, or -1 if it is absent.
	cellIndexes []int
	// constrainedColumns holds the columns with a required value.
	constrainedColumns []constrainedColumn
	// unnamedIndexes holds the indexes of the columns whose header is empty.
	unnamedIndexes []int
	// cells is the current row, and values its requested columns.
	cells, values []string
}

type constrainedColumn struct {
	name  string
	index int
}

// normalizeColumnName makes "Debit Account" equal to "debit_account".
func normalizeColumnName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsSpace(character) || character == '_' || character == '-' {
			return -1
		}
		return unicode.ToLower(character)
	}, name)
}

func findColumn(columns []string, cell string) int {
	return slices.IndexFunc(columns, func(column string) bool {
		return normalizeColumnName(column) == normalizeColumnName(cell)
	})
}

// splitHeader returns line's cells under the delimiter with which most of them are column names.
func splitHeader(line string, columns []string) (cells []string, delimiter rune, matchCount int) {
	for _, candidate := range ",;\t|" {
		reader := csv.NewReader(strings.NewReader(line))
		reader.Comma, reader.TrimLeadingSpace = candidate, candidate != '\t'
		candidateCells, _ := reader.Read() // A line that is not CSV is a title.
		matches := slices.DeleteFunc(slices.Clone(candidateCells), func(cell string) bool {
			return findColumn(columns, cell) < 0
		})
		if len(matches) > matchCount {
			cells, delimiter, matchCount = candidateCells, candidate, len(matches)
		}
	}
	return cells, delimiter, matchCount
}

// openTable finds the header row. The first requiredCount columns must be present.
func openTable(source textSource, columns []string, requiredCount int, rules client.FileRules) (*table, error) {
	var unknownTitles unknownNames
	for lineNumber, titleCount := 1, 0; titleCount <= maxTitleLines; lineNumber++ {
		line, err := source.ReadString('\n')
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, errRecordTooLong) {
			return nil, err
		}
		if strings.Contains(strings.TrimRight(line, "\r\n"), "\r") {
			return nil, &Problem{lineNumber, `lines end with a carriage return alone; save the file as "CSV UTF-8"`}
		}
		if cells, delimiter, matchCount := splitHeader(line, columns); 2*matchCount >= requiredCount {
			t := &table{
				source: source, reader: csv.NewReader(source.Reader), headerLine: lineNumber, cellCount: len(cells),
				rules: rules,
			}
			t.reader.Comma, t.reader.TrimLeadingSpace, t.reader.FieldsPerRecord, t.reader.ReuseRecord = delimiter,
				delimiter != '\t', -1, true
			return t, cmp.Or(t.assignColumns(cells, columns, requiredCount), t.applyColumnRules(cells, columns),
				unknownTitles.buildProblem("some rows above the header row", "ignore_titles", rules.IgnoredTitles))
		}
		if err != nil {
			break
		}
		if strings.Contains(line, "/") && isDataRow(line, requiredCount) {
			return nil, &Problem{
				lineNumber, fmt.Sprintf("a data row comes before any header row with the columns %s",
					strings.Join(columns, ", ")),
			}
		}
		// Excel reads "sep=;" as the delimiter.
		if title := joinTitleCells(line); title != "" && title != "sep=" && !isTitleIgnored(rules, title) {
			unknownTitles.addName(title, lineNumber)
		}
		if strings.TrimSpace(line) != "" {
			titleCount++
		}
	}
	return nil, &Problem{1, fmt.Sprintf("found no header row with the columns %s", strings.Join(columns, ", "))}
}

// isDataRow reports whether line has too many values for a title, so that skipping it could lose a payment.
func isDataRow(line string, requiredCount int) bool {
	return len(strings.FieldsFunc(line,
		func(character rune) bool { return strings.ContainsRune(",;\t|\r\n", character) })) >= requiredCount
}

func (t *table) assignColumns(cells, columns []string, requiredCount int) error {
	t.cellIndexes, t.values = slices.Repeat([]int{-1}, len(columns)), make([]string, len(columns))
	for index, cell := range cells {
		switch column := findColumn(columns, cell); {
		case column >= 0 && t.cellIndexes[column] >= 0:
			return &Problem{t.headerLine, fmt.Sprintf("the header row has the column %s twice", columns[column])}
		case column >= 0:
			t.cellIndexes[column] = index
		}
	}
	var missing []string
	for column, name := range columns[:requiredCount] {
		if t.cellIndexes[column] < 0 {
			missing = append(missing, name)
		}
	}
	if missing != nil {
		return &Problem{
			t.headerLine, fmt.Sprintf("the header row lacks the required columns: %s", strings.Join(missing, ", ")),
		}
	}
	return nil
}

// applyColumnRules refuses a header row with a cell that is neither one of columns nor named by t.rules.
func (t *table) applyColumnRules(cells, columns []string) error {
	constrainedNames, _ := listRequiredNames(t.rules)
	knownNames := slices.Concat(columns, t.rules.IgnoredColumns, constrainedNames)
	var unknown unknownNames
	for index, cell := range cells {
		if cell = strings.TrimSpace(cell); cell == "" {
			t.unnamedIndexes = append(t.unnamedIndexes, index)
			continue
		}
		t.minCellCount = index + 1
		if findColumn(knownNames, cell) < 0 {
			unknown.addName(cell, t.headerLine)
		}
		for _, name := range constrainedNames {
			if normalizeColumnName(name) == normalizeColumnName(cell) {
				t.constrainedColumns = append(t.constrainedColumns, constrainedColumn{name, index})
			}
		}
	}
	for _, name := range constrainedNames {
		if !slices.ContainsFunc(t.constrainedColumns, func(c constrainedColumn) bool { return c.name == name }) {
			return &Problem{
				t.headerLine, fmt.Sprintf("the header row lacks the column %q, which has a required value", name),
			}
		}
	}
	return unknown.buildProblem(fmt.Sprintf("the columns %.40q", unknown.names), "ignore_columns",
		t.rules.IgnoredColumns)
}

// checkFurtherCells checks the current row's cells in unnamed columns and in those with a required value.
func (t *table) checkFurtherCells() error {
	for _, index := range t.unnamedIndexes {
		if index < len(t.cells) && strings.TrimSpace(t.cells[index]) != "" {
			return fmt.Errorf("column %d has the value %.40q and no name in the header row; name or delete it",
				index+1, t.cells[index])
		}
	}
	for _, column := range t.constrainedColumns {
		if err := checkRequiredValue(t.rules, column.name, t.cells[column.index]); err != nil {
			return err
		}
	}
	return nil
}

// checkCellCount requires one count in all rows, since another is the only sign of an unquoted 12,50 in a file that is
// delimited by commas. The rows may omit the unnamed columns at the end of the header row.
func (t *table) checkCellCount(count int) error {
	if t.rowCellCount == 0 && count >= t.minCellCount && count <= t.cellCount {
		t.rowCellCount = count
	}
	switch expected := cmp.Or(t.rowCellCount, t.cellCount); {
	case count > expected:
		return fmt.Errorf("the row has %d cells instead of %d; quote any value that contains %[3]q, and remove a "+
			"surplus %[3]q at its end", count, expected, t.reader.Comma)
	case count < expected:
		return fmt.Errorf("the row has %d cells instead of %d; add the missing ones, empty ones too, or delete the "+
			"row if it is a total or a note", count, expected)
	}
	return nil
}

// hasSwallowedRow reports whether a cell has several lines, one of which has nearly the cells of a row or, after a
// delimiter, an account of a firm that the current row names.
func (t *table) hasSwallowedRow(cell string) bool {
	if !strings.ContainsAny(cell, "\r\n") {
		return false
	}
	rowFirms := make(map[string]bool)
	for _, index := range t.cellIndexes {
		if index >= 0 && index < len(t.cells) && chain.ValidateAccount("", strings.TrimSpace(t.cells[index])) == nil {
			rowFirms[chain.GetAccountFirm(strings.TrimSpace(t.cells[index]))] = true
		}
	}
	for line := range strings.FieldsFuncSeq(cell,
		func(character rune) bool { return character == '\r' || character == '\n' }) {
		parts := strings.Split(line, string(t.reader.Comma))
		isAccount := func(part string) bool {
			firm, _, isQualified := strings.Cut(strings.TrimSpace(part), "/")
			return isQualified && strings.ContainsFunc(firm, unicode.IsLetter) && rowFirms[firm]
		}
		if len(parts) >= max(t.cellCount-1, 2) || len(parts) >= 3 && slices.ContainsFunc(parts[1:], isAccount) {
			return true
		}
	}
	return false
}

// readRows calls onRow with the trimmed values of the requested columns of each non-blank row, and
// onProblem for each malformed row. The slice of values is reused.
func (t *table) readRows(onRow func(line int, values []string) error, onProblem func(Problem)) error {
	for line := t.headerLine; ; {
		t.source.startRecord()
		cells, err := t.reader.Read()
		if parseError, isMalformed := errors.AsType[*csv.ParseError](err); isMalformed {
			line = t.headerLine + parseError.StartLine
			onProblem(Problem{line, fmt.Sprintf("malformed CSV: %v", parseError.Err)})
			continue
		}
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case errors.Is(err, errRecordTooLong):
			return &Problem{line + 1, err.Error() + "; look for a quote that is not closed"}
		case err != nil:
			return err
		}
		line, _ = t.reader.FieldPos(0)
		line += t.headerLine
		if !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" }) {
			continue
		}
		if t.cells = cells; slices.ContainsFunc(cells, t.hasSwallowedRow) {
			onProblem(Problem{
				line, "a quoted value continues over lines that look like rows; look for a quote that is not closed",
			})
			continue
		}
		if err := t.checkCellCount(len(cells)); err != nil {
			onProblem(Problem{line, err.Error()})
			continue
		}
		for column, index := range t.cellIndexes {
			if index >= 0 {
				t.values[column] = strings.TrimSpace(cells[index])
			}
		}
		if err := onRow(line, t.values); err != nil {
			return err
		}
	}
}
