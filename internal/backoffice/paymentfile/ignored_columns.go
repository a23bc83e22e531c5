package paymentfile

import (
	"fmt"
	"regexp"
	"strings"
)

const scheduleWords = `value|execution|execute|settlement|settle|payment|payout|pay|due|release|send|effective|` +
	`processing|process|transfer|disbursement|remittance|debit|credit`

const timeUnits = `[mµun]?s|(milli|micro|nano)(s|secs?|seconds)|m?secs?|seconds`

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
	// durationColumn matches the names that instructionColumn takes for a time of payment, and that state none.
	durationColumn = regexp.MustCompile(`^creditdays|time(` + timeUnits + `|zone|out)$`)
	// wordBoundary matches where a word in camel case starts.
	wordBoundary = regexp.MustCompile(`(\p{Ll})(\p{Lu})`)
)

const (
	paymentVerbs = `pay|send|execute|release|process|settle|submit|post|run|disburse|remit`
	fillerWords  = `is|to|be|do|should|this|in|for|of|now|today|flag|y|n|yn|row|line|payment|next|planned|requested|target|utc`
	timeWords    = `when|date|day|time|timestamp|datetime|on|at|after|start|earliest`
)

// These match the result of splitName as a whole, so that "send_email" and "credit_note_date" are other columns.
var (
	// timeColumn matches the further names that say only when to pay.
	timeColumn = regexp.MustCompile(`^(` + buildWordPattern(`when`, timeWords) + `|` +
		buildWordPattern(`(`+paymentVerbs+`|`+scheduleWords+`) ((`+fillerWords+`) )*(`+timeWords+`)`, timeWords) + `|` +
		buildWordPattern(`(`+timeWords+`) ((`+fillerWords+`) )*(`+paymentVerbs+`|`+scheduleWords+`)`, timeWords) + `)$`)
	// permissionColumn and exclusionColumn match the names of flags that say to pay, and not to pay.
	permissionColumn = regexp.MustCompile(`^` + buildWordPattern(paymentVerbs+`|payable|to be paid|included?|`+
		`selected|select|approve|authori[sz]e|confirm(ed)?|verified|ok|ready|active|enabled`, paymentVerbs) + `$`)
	exclusionColumn = regexp.MustCompile(`^` + buildWordPattern(`skip(ped)?|ignored?|omit(ted)?|excluded?|stop(ped)?|`+
		`block(ed)?|(on )?hold|held|withhold|withheld|defer(red)?|suspend(ed)?|frozen|disputed?|deleted?|cancel|inactive|`+
		`disabled|duplicate|already paid|(no|not|don t|dont) (`+paymentVerbs+`)`, paymentVerbs) + `$`)
	// actionColumn matches the names of columns whose value is a command for the row.
	actionColumn = regexp.MustCompile(`^` + buildWordPattern(`action|operation|op|instruction|command|decision`,
		`type|code|name|record|transaction|transfer|approval|required`) + `$`)
	// codeColumn matches the end of a name whose values are references, however much they resemble a date.
	codeColumn = regexp.MustCompile(`(id|no|nr|num|number|ref|reference|code|account|invoice|order|po|phone|zip|` +
		`amount|total|balance) $`)
	// termsColumn matches the end of a name under which "Draft" and "Paid" are no status.
	termsColumn = regexp.MustCompile(`(instrument|method|freight|shipping|carriage|postage|duty|name) $`)
	// statusNameColumn matches the exceptions to termsColumn.
	statusNameColumn = regexp.MustCompile(`(status|state|stage) ?((display|code) ?)?name $`)
	// timeUnitSuffix matches the unit of a duration or Unix time at the end of a name.
	timeUnitSuffix = regexp.MustCompile(`( |time)(` + timeUnits + `) $`)
	// unixTimeWord matches a word that says that the values are Unix times.
	unixTimeWord = regexp.MustCompile(`\b((unix|epoch|posix)(time(stamp)?)?|ts) `)
	// elapsedTimeColumn matches the names under which a duration is a measurement, and no delay.
	elapsedTimeColumn = regexp.MustCompile(`((processing|process|\brun) ?|` +
		`\b(total|avg|average|mean|median|elapsed|measured) ?(` + scheduleWords + `|` + paymentVerbs + `) ?)` +
		`time ?(in )?(` + timeUnits + `) $`)
	// ambiguousTimeColumn matches the names under which a duration may be either, and captures their unit.
	ambiguousTimeColumn = regexp.MustCompile(`(?:execution|settlement|transfer|payment) ?time ?(?:in )?(` + timeUnits + `) $`)
	// delayWord matches the exceptions to both, also in a name without word boundaries.
	delayWord = regexp.MustCompile(`schedul|delay|defer|postpon|wait|hold|until|before|after|earliest|start|next|` +
		`plan|request(ed|.?(exec|settle|pay|transfer))|reqd|desired|target|future|offset|\b(due|till|not|to|at|from) `)
)

// buildWordPattern matches requiredWords among any number of otherWords and fillerWords.
func buildWordPattern(requiredWords, otherWords string) string {
	others := `((` + otherWords + `|` + fillerWords + `) )*`
	return others + `(` + requiredWords + `) ` + others
}

// splitName turns "dateToSend (UTC)" into "date to send ".
func splitName(name string) string {
	words := strings.Fields(nameDecoration.ReplaceAllString(wordBoundary.ReplaceAllString(name, "$1 $2"), " "))
	return strings.ToLower(strings.Join(words, " ")) + " "
}

// isTimeColumnWithUnit reports whether words, a result of splitName, is a payment time with a timeUnitSuffix or a
// unixTimeWord.
func isTimeColumnWithUnit(words string) bool {
	if strings.HasSuffix(words, " on us ") { // An on-us payment stays within one bank.
		return false
	}
	unitless := splitName(timeUnitSuffix.ReplaceAllString(words, "$1"))
	prefix := unixTimeWord.ReplaceAllString(unitless, "")
	return prefix != words && (timeColumn.MatchString(unixTimeWord.ReplaceAllString(unitless, "time ")) ||
		instructionColumn.MatchString(normalizeInstructionName(prefix)))
}

// normalizeInstructionName makes "Value Date (UTC)" equal to "valuedate".
func normalizeInstructionName(name string) string {
	return strings.ToLower(nameDecoration.ReplaceAllString(name, ""))
}

const instructionAdvice = "may say when or whether to pay, and the import pays every row at once; remove the rows " +
	"that are not to be paid now, and then the column"

func checkIgnoredColumnNames(rows *table) error {
	for _, column := range rows.ignoredColumns {
		name := normalizeInstructionName(column)
		if instructionColumn.MatchString(name) && !durationColumn.MatchString(name) || statusColumn.MatchString(name) {
			return &Problem{rows.headerLine, fmt.Sprintf("the column %.40q %s", column, instructionAdvice)}
		}
	}
	return nil
}
