package paymentfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

const scheduleWords = `value|execution|execute|settlement|settle|payment|payout|pay|due|release|send|effective|` +
	`processing|process|transfer|disbursement|remittance|debit|credit`

// Names are matched after normalizeInstructionName.
var (
	// instructionColumn matches the names of columns and envelope elements that say when or whether to pay.
	instructionColumn = regexp.MustCompile(`(` + scheduleWords + `)(date|day|time)|date(of)?(` + scheduleWords + `)|` +
		`^(` + scheduleWords + `|hold|onhold|defer(red)?|delay(ed)?|wait)(at|on|after|until|till|before)(utc|gmt)?$|` +
		`^(due|(pay|due)by|(valid|effective)from|notbefore\w*|scheduled?\w*|(payment)?status|` +
		`(is)?(cancell?ed|approved|paid|onhold|hold|skip|test))$`)
	// statusColumn matches the further names of columns that say whether to pay.
	statusColumn = regexp.MustCompile(`status(code)?$|^(payment|approval|transfer|payout)state$|^approval$|` +
		`^(is)?(rejected|declined|void(ed)?|blocked|authori[sz]ed|released|excluded?|draft|donotpay|(ok|ready)topay)$`)
	// periodColumn matches the names of columns whose future dates end a period, and say nothing about the payment.
	periodColumn = regexp.MustCompile(
		`period|expir|(week|month|quarter|year|term|contract)end(date)?$|maturity|valid(to|until)`)
	// endColumn matches, before normalization, a name whose last word but "date" is "end", and so not "send".
	endColumn      = regexp.MustCompile(`((^|\PL)(?i:end)|\p{Ll}End)\PL*(?i:date)?\PL*(\(.*\)|\[.*\])?$`)
	nameDecoration = regexp.MustCompile(`\(.*?\)|\[.*?\]|[^\pL]`)

	// withheldStatus matches the values that say not to pay.
	withheldStatus = regexp.MustCompile(`(?i)^(rejected|declined|denied|cancell?ed|void(ed)?|draft|blocked|suspended|` +
		`pending|(pending|awaiting)[ _-]?approval|on[ _-]?hold|(un|not[ _-]?)approved|do[ _-]?not[ _-]?pay|` +
		`(already[ _-]?)?paid)$`)
	// leadingDate matches the start of a value that may be in one of dateLayouts.
	leadingDate = regexp.MustCompile(`^(\d{4}[-/.]\d\d?[-/.]\d\d?|\d\d?[-/. ](\d\d?|[A-Za-z]{3,9})[-/. ]\d{4}|` +
		`[A-Za-z]{3,9} \d\d?, \d{4})(?:Z?$|[T ]\d|[+-]\d\d:\d\d$)`)
)

// normalizeInstructionName makes "Value Date (UTC)" equal to "valuedate".
func normalizeInstructionName(name string) string {
	return strings.ToLower(nameDecoration.ReplaceAllString(name, ""))
}

const instructionAdvice = "may say when or whether to pay, and the import pays every row at once; remove the rows " +
	"that are not to be paid now, and then the column"

func checkIgnoredColumnNames(rows *table) error {
	for _, column := range rows.ignoredColumns {
		if name := normalizeInstructionName(column); instructionColumn.MatchString(name) ||
			statusColumn.MatchString(name) {
			return &Problem{rows.headerLine, fmt.Sprintf("the column %.40q %s", column, instructionAdvice)}
		}
	}
	return nil
}

// ignoredCellChecker finds by their values the columns that say when or whether to pay, since no list of names is
// complete.
type ignoredCellChecker struct {
	rows    *table
	nowMs   int64
	handler Handler
	columns []ignoredColumn
}

type ignoredColumn struct {
	index int
	// label is the quoted name of the column or, without one, its number.
	label                    string
	needsNotice, isPeriodEnd bool
}

func newIgnoredCellChecker(rows *table, nowMs int64, handler Handler) *ignoredCellChecker {
	checker := &ignoredCellChecker{rows: rows, nowMs: nowMs, handler: handler}
	for offset, index := range rows.ignoredIndexes {
		name := rows.ignoredColumns[offset]
		checker.columns = append(checker.columns, ignoredColumn{
			index: index, label: fmt.Sprintf("%.40q", name),
			isPeriodEnd: periodColumn.MatchString(normalizeInstructionName(name)) || endColumn.MatchString(name),
		})
	}
	for _, index := range rows.unnamedIndexes {
		checker.columns = append(checker.columns,
			ignoredColumn{index: index, label: fmt.Sprint(index + 1), needsNotice: true})
	}
	return checker
}

func (c *ignoredCellChecker) checkRow() error {
	for offset := range c.columns {
		column := &c.columns[offset]
		value := strings.TrimSpace(c.rows.cells[column.index])
		if withheldStatus.MatchString(value) || !column.isPeriodEnd && c.isFutureDate(value) {
			return fmt.Errorf("the value %.40q in the column %s %s", value, column.label, instructionAdvice)
		}
		if value != "" && column.needsNotice {
			column.needsNotice = false
			c.handler.HandleNotice(fmt.Sprintf("ignored the column %s, which has no name", column.label))
		}
	}
	return nil
}

// isFutureDate reports whether value starts with a date that has not begun in any zone, under any reading.
func (c *ignoredCellChecker) isFutureDate(value string) bool {
	match := leadingDate.FindStringSubmatch(value)
	if match == nil {
		return false
	}
	instants := parseWithEachDateLayout(match[1], "")
	return instants != nil &&
		!slices.ContainsFunc(instants, func(instant time.Time) bool { return instant.UnixMilli() <= c.nowMs })
}
