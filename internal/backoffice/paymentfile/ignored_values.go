package paymentfile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

var (
	// withheldStatus and withheldTerms match the values that say not to pay, the latter except in a termsColumn.
	withheldStatus = regexp.MustCompile(`(?i)^(rejected|declined|denied|cancell?ed|void(ed)?|blocked|suspended|` +
		`pending|(pending|awaiting)[ _-]?approval|on[ _-]?hold|(un|not[ _-]?)approved|do[ _-]?not[ _-]?pay|` +
		`already[ _-]?paid)$`)
	withheldTerms = regexp.MustCompile(`(?i)^(draft|paid)$`)
	// withholdingAction matches the first word of a value in an actionColumn that says not to pay.
	withholdingAction = regexp.MustCompile(`^(cancel(l?ation)?|canc|delete|del|remove|reject|decline|deny|void|revoke|` +
		`recall|reverse|reversal|abort|stop|block|suspend|(with)?hold|wait|defer|postpone|skip|ignore|omit|exclude) `)
	// withheldAction matches the participles of those words, except as the adjective of a name like "Deferred salary".
	withheldAction = regexp.MustCompile(`^(to be )?(cancell?ed|deleted|removed|rejected|declined|denied|refused?|` +
		`voided|revoked|recalled|reversed|aborted|stopped|blocked|suspended|(with)?held|deferred|postponed|skipped|` +
		`ignored|omitted|excluded|withdrawn|paused?|discard(ed)?|deletion|removal|rejection|refusal|revocation|` +
		`suspension|waiting) ($|(by|for|until|as|due|payment|row) )`)
	// negatedAction matches the start of a value such as "do not send".
	negatedAction = regexp.MustCompile(`^(do not|don t|dont|never|no) (` + paymentVerbs + `|payment|transfer|import) `)
	// neutralAction matches the whole values that start like a withholdingAction or negatedAction, and do not withhold.
	// Its input is the trimmed cell, since splitName deletes bracketed text and punctuation.
	neutralAction = regexp.MustCompile(`(?i)^(block trade|no (payment|transfer) fees?|no import duty|` +
		`(no|(do not|don['’]?t|never) send) (payment|remittance) advice)$`)

	affirmativeValue = regexp.MustCompile(`(?i)^(y|yes|t|true|x|1|ok|on|j|ja|oui|s[ií]|wahr|vrai|✓|✔)$`)
	decliningValue   = regexp.MustCompile(`(?i)^(n|no|f|false|0|off|nein|non|nee|falsch|faux)$`)
	deferringValue   = regexp.MustCompile(`(?i)^(later|hold|wait|skip|stop|tomorrow|not .*|next .*)$`)
	// immediateValue matches what a timeColumn may hold besides a past time.
	immediateValue = regexp.MustCompile(`(?i)^(|-|n/a|null|now|today|asap|immediate(ly)?)$`)
	// durationValue matches a number with too few digits for a date or Unix time, or any number with a unit.
	durationValue = regexp.MustCompile(`(?i)^(\d{1,7}([.,]\d+)?|(\d+([.,]\d+)? ?(` + timeUnits + `|m|min|h) ?)+)$`)
	// unixTimeValue matches a Unix time in seconds, milli-, micro- or nanoseconds. Its group is the seconds.
	unixTimeValue = regexp.MustCompile(`^(\d{10})(?:\d{3}){0,3}(?:\.\d+)?$`)
	// compactClock matches a time of day without separators. Its groups are the hour, minute and optional second.
	compactClock = regexp.MustCompile(`^(\d\d)(\d\d)(\d\d)?`)

	// leadingDate matches a value that may start with a date. Its groups are the year, month and day of a date without
	// separators, or else the three fields of any other.
	leadingDate = regexp.MustCompile(`(?i)^(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*[., ]+)?(?:` +
		`(20\d\d)(\d\d)(\d\d)(?:\d{6})?|(\d\d?)([a-z]{3})(\d\d|\d{4})|` +
		`(\d{4}|\d\d?|[a-z]{3,9})(?:st|nd|rd|th)?[-/., ]+(\d\d?|[a-z]{3,9})(?:st|nd|rd|th)?[-/., ]+(\d{4}|\d\d?)` +
		`)(?:Z?$|T\d|,? \d|[+-]\d\d:\d\d$)`)
)

// maxShortDateLeadYears bounds how far ahead a date without separators or a century counts as one.
const maxShortDateLeadYears = 2

// ignoredCellChecker finds by their values the columns that say when or whether to pay, since no list of names is
// complete.
type ignoredCellChecker struct {
	rows    *table
	now     time.Time
	zone    *time.Location
	handler Handler
	columns []ignoredColumn
}

type ignoredColumn struct {
	index int
	// label is the quoted name of the column or, without one, its number.
	label       string
	needsNotice bool
	// These say which patterns match the name.
	isPeriodEnd, isTime, isPermission, isExclusion, isAction, isDecision, isCode, isTerms, hasTimeUnit bool
	// isElapsedTime, if not nil, reports whether a value is a measured duration.
	isElapsedTime func(value string) bool
	// hasMark and hasBlank mean that a row so far has an affirmativeValue, and an empty one.
	hasMark, hasBlank bool
	times             creationTimeParser
	// acceptedValue is the last value that has passed, which the next row often repeats.
	acceptedValue string
}

func newIgnoredCellChecker(rows *table, options Options, handler Handler) *ignoredCellChecker {
	checker := &ignoredCellChecker{
		rows: rows, now: time.UnixMilli(options.NowMs), zone: options.TimeZone, handler: handler,
	}
	for offset, index := range rows.ignoredIndexes {
		name := rows.ignoredColumns[offset]
		words := splitName(name)
		hasTimeUnit := isTimeColumnWithUnit(words)
		checker.columns = append(checker.columns, ignoredColumn{
			index: index, label: fmt.Sprintf("%.40q", name),
			isPeriodEnd: periodColumn.MatchString(normalizeInstructionName(name)) || endColumn.MatchString(name),
			isTime:      hasTimeUnit || timeColumn.MatchString(words), isCode: codeColumn.MatchString(words),
			isPermission: permissionColumn.MatchString(words), isExclusion: exclusionColumn.MatchString(words),
			isTerms:     termsColumn.MatchString(words) && !statusNameColumn.MatchString(words),
			hasTimeUnit: hasTimeUnit, isElapsedTime: buildElapsedTimeCheck(words),
			isAction:   actionColumn.MatchString(words),
			isDecision: strings.Contains(words, "decision ") && !strings.Contains(words, "required "),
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
		if value != "" && value == column.acceptedValue {
			continue
		}
		if column.isWithholding(value) || c.isDeferring(column, value) {
			return fmt.Errorf("the value %.40q in the column %s %s", value, column.label, instructionAdvice)
		}
		column.acceptedValue = value
		if value != "" && column.needsNotice {
			column.needsNotice = false
			c.handler.HandleNotice(fmt.Sprintf("ignored the column %s, which has no name", column.label))
		}
	}
	return nil
}

// isWithholding reports whether value, with those of the earlier rows, may say not to pay a row.
func (c *ignoredColumn) isWithholding(value string) bool {
	switch {
	case withheldStatus.MatchString(value), !c.isTerms && withheldTerms.MatchString(value):
		return true
	case c.isAction:
		return isWithholdingAction(value) || c.isDecision && value != "0" && decliningValue.MatchString(value)
	case c.isExclusion:
		return affirmativeValue.MatchString(value) || deferringValue.MatchString(value)
	case c.isPermission:
		c.hasMark = c.hasMark || affirmativeValue.MatchString(value)
		c.hasBlank = c.hasBlank || value == ""
		return c.hasMark && c.hasBlank || decliningValue.MatchString(value) || deferringValue.MatchString(value)
	}
	return false
}

// isWithholdingAction reports whether value says not to pay in any actionColumn.
func isWithholdingAction(value string) bool {
	words := splitName(value)
	return !neutralAction.MatchString(value) && (withholdingAction.MatchString(words) ||
		withheldAction.MatchString(words) || negatedAction.MatchString(words) || deferringValue.MatchString(value))
}

// isDeferring reports whether value may be a later time of payment. In a timeColumn, that is whatever is not certainly
// past. Elsewhere it is a date that has not begun in any zone, under any reading.
func (c *ignoredCellChecker) isDeferring(column *ignoredColumn, value string) bool {
	if column.isPeriodEnd || immediateValue.MatchString(value) ||
		column.isElapsedTime != nil && column.isElapsedTime(value) {
		return false
	}
	if column.hasTimeUnit {
		if value == "0" { // As a delay and as a Unix time, it is not in the future.
			return false
		}
		if match := unixTimeValue.FindStringSubmatch(value); match != nil {
			seconds, err := strconv.ParseInt(match[1], 10, 64)
			return err != nil || seconds > c.now.Unix()
		}
	}
	if column.isTime {
		if isFuture, err := c.isFutureTime(column, value); err == nil {
			return isFuture
		}
	}
	dates, isComplete := parseLeadingDate(value)
	if column.isTime {
		clock := extractClock(value)
		return dates == nil ||
			slices.ContainsFunc(dates, func(date time.Time) bool { return c.mayBeFuture(column, date, clock) })
	}
	if dates == nil || slices.ContainsFunc(dates, func(date time.Time) bool { return !date.After(c.now) }) {
		return false
	}
	isNear := dates[0].Before(c.now.AddDate(maxShortDateLeadYears, 0, 0))
	return isComplete || isNear && !column.isCode
}

// isFutureTime reports whether text is after c.now. It returns an error if creationTimeParser rejects text.
func (c *ignoredCellChecker) isFutureTime(column *ignoredColumn, text string) (bool, error) {
	timeMs, err := column.times.parse(text)
	if err != nil {
		return false, err
	}
	return timeMs > c.now.UnixMilli() || column.times.checkLocalTime(c.zone, c.now.UnixMilli()) != nil, nil
}

// mayBeFuture reports whether clock on date may be after c.now. An unparsable clock counts as the end of date, in
// the last zone to reach it if clock may name a zone.
func (c *ignoredCellChecker) mayBeFuture(column *ignoredColumn, date time.Time, clock string) bool {
	day, today := date.Format(time.DateOnly), c.now.In(cmp.Or(c.zone, time.Local)).Format(time.DateOnly)
	if clock == "" {
		return day > today
	}
	if isFuture, err := c.isFutureTime(column, day+" "+clock); err == nil {
		return isFuture
	}
	if zoneCharacter.MatchString(clock) {
		today = c.now.In(time.FixedZone("", latestOffsetHours*3600)).Format(time.DateOnly)
	}
	return day >= today
}

// extractClock returns the time of day and zone after the leadingDate of value, normalized for creationTimeParser, or
// "" if value has no time of day.
func extractClock(value string) string {
	indexes := leadingDate.FindStringSubmatchIndex(value)
	if indexes == nil {
		return ""
	}
	clock := strings.TrimLeft(strings.ToUpper(value[slices.Max(indexes[2:]):]), "T, ")
	if clock == "" || clock[0] < '0' || clock[0] > '9' {
		return ""
	}
	if match := compactClock.FindStringSubmatch(clock); match != nil {
		clock = match[1] + ":" + match[2] + ":" + cmp.Or(match[3], "00") + clock[len(match[0]):]
	}
	return normalizeZone(clock)
}

// parseLeadingDate returns the start at UTC+14 of each reading of the date with which value starts. isComplete means
// that it has separators and a century. A reference or a date of birth can have the other forms too.
func parseLeadingDate(value string) (dates []time.Time, isComplete bool) {
	match := leadingDate.FindStringSubmatch(value)
	if match == nil {
		return nil, false
	}
	fields := slices.DeleteFunc(slices.Clone(match[1:]), func(field string) bool { return field == "" })
	text := strings.Join(fields, " ")
	layouts := []string{"2006 M 2", "2 M 2006", "M 2 2006"}
	hasCentury := len(fields[0]) == len("2006") && fields[0][0] <= '9' || len(fields[2]) == len("2006")
	if !hasCentury {
		layouts = []string{"2 M 06", "M 2 06"}
	}
	if strings.HasPrefix(value, fields[0]+".") && fields[0][0] <= '9' { // No country puts the month first with dots.
		layouts = layouts[:len(layouts)-1]
	}
	for _, layout := range layouts {
		for _, month := range []string{"1", "Jan", "January"} {
			if date, err := time.ParseInLocation(strings.Replace(layout, "M", month, 1), text, earliestZone); err == nil {
				dates = append(dates, date)
			}
		}
	}
	return dates, hasCentury && match[1] == ""
}
