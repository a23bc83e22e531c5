package paymentfile

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/wickerline/wickerline/chain"
)

// No standard says how a file is marked as a test, so these patterns cover the conventions of several networks.
// journal/iso20022-elements.md lists them. Names are matched after normalizeColumnName.
const testWords = `test(ing)?|tst|pilot|training|tng|sandbox|simulation|uat|sit|staging|dummy|demo|dry.?run|` +
	`cert(ification)?|homolog\w*|pre.?prod\w*|non.?prod\w*`

var (
	// testFlagName matches a name whose mere presence, or any value but productionValue, marks a test: TstCode, isTest.
	testFlagName = regexp.MustCompile(`^(is|msg|message|file|prod(uction)?(or)?)?(` +
		`test(ing)?|tst|pilot|training|tng|sandbox|simulation|dryrun)` +
		`(andtraining|(or)?prod(uction)?|live)?` +
		`(code|cd|ind|indctr|indicator|flag|flg|mode|msg|message|file|run|only|data)?$`)
	productionValue = regexp.MustCompile(`(?i)^(p|prod(uction)?|prd|l|live|n|no|f|false|0|off)$`)
	// productionFlagName matches a name that marks a test by negativeValue: <Production>false</Production>.
	productionFlagName = regexp.MustCompile(`^(is)?(prod(uction)?|live)(code|ind|indicator|flag|mode)?$`)
	negativeValue      = regexp.MustCompile(`(?i)^(t|n|no|false|0|off)$`)
	// environmentName matches a name whose value names an environment or service: Environment, BizSvc, UsageIndicator.
	environmentName = regexp.MustCompile(`env|mode|usage|stage|svc|srvc|service|action|system|network|channel|` +
		`nature|purpose|type$|tp$|queue|domain`)
	// modeName matches the names for which the single letter T stands for test.
	modeName = regexp.MustCompile(`env|mode|usage`)
	testWord = regexp.MustCompile(`(?i)(^|[^a-z])(` + testWords + `)($|[^a-z])`)
	// testTitle matches a value that says nothing but "test".
	testTitle = regexp.MustCompile(`(?i)^\W*(` + testWords + `)[ _-]?(file|data|run|only|message|payments?)?\W*$`)
	// pilotService matches the SWIFTNet names of pilot (!p, !pc, !pf, !pu) and integration (!x) services.
	pilotService = regexp.MustCompile(`(?i)\w\.[\w.]+![px]\w{0,3}$`)
	// addressName matches the names of a sender or receiver.
	addressName = regexp.MustCompile(`bic|inst$|sender|sndr|sndg|receiver|rcvr|rcvg|recipient|requestor|responder|` +
		`origin|destination|address|party|^(x1|dn|lt|fr|from|to)$`)
	// testAddress matches a BIC whose eighth character is 0: alone, with a terminal code, or in a distinguished name.
	testAddress = regexp.MustCompile(`^[A-Z]{6}[A-Z0-9]0([A-Z0-9]{3,4})?$|(?i:\bo=[a-z]{6}[a-z0-9]0\b)`)
)

// isTestMark reports whether an envelope's element or attribute, or a CSV cell, marks its file as a test. parentName is
// that of the enclosing element, or "".
func isTestMark(parentName, name, value string) bool {
	name = normalizeColumnName(name)
	switch {
	case testFlagName.MatchString(name):
		return !productionValue.MatchString(value)
	case productionFlagName.MatchString(name) && negativeValue.MatchString(value):
		return true
	case modeName.MatchString(name) && strings.EqualFold(value, "T"):
		return true
	}
	path := normalizeColumnName(parentName) + name
	isAddress := addressName.MatchString(name) || addressName.MatchString(normalizeColumnName(parentName))
	return pilotService.MatchString(value) || isAddress && testAddress.MatchString(value) ||
		(isAddress || environmentName.MatchString(path)) && testWord.MatchString(value) ||
		parentName != "" && testTitle.MatchString(value)
}

func newTestMarkError(name, value string) error {
	return fmt.Errorf("%.60s is %.60q, which marks the file as a test, and the import moves real money", name, value)
}

// findTestMark searches an element of a message or its header. References, names and remittance text are the
// customers' words, and mark nothing.
func findTestMark(element *chain.Element, isInHeader bool) error {
	for index := range element.Children {
		child := &element.Children[index]
		var isMark bool
		switch child.Name {
		case "RmtInf", "Sgntr":
			continue
		case "BICFI", "AnyBIC":
			isMark = len(child.Text) >= 8 && child.Text[7] == '0' &&
				testAddress.MatchString(strings.ToUpper(child.Text))
		case "Cd", "Prtry", "MmbId":
			isMark = isTestCode(child.Text) || isInHeader && testWord.MatchString(child.Text)
		case "BizSvc", "Id", "Regy":
			isMark = isInHeader && (testWord.MatchString(child.Text) || pilotService.MatchString(child.Text) ||
				testAddress.MatchString(child.Text) || child.Name == "BizSvc" && child.Text == "T")
		}
		if isMark {
			return newTestMarkError(element.Name+"/"+child.Name, child.Text)
		}
		if err := findTestMark(child, isInHeader || child.Name == "ClrSys"); err != nil {
			return err
		}
	}
	return nil
}

func isTestCode(text string) bool {
	return strings.EqualFold(text, "TEST") || strings.EqualFold(text, "TST")
}

// isTestTitle reports whether a line above the header row of a CSV file is, or starts with, a test mark.
func isTestTitle(title string) bool {
	cells := strings.FieldsFunc(title,
		func(character rune) bool { return strings.ContainsRune(",;|\t:=-\"", character) })
	if len(cells) == 2 && isTestMark("", cells[0], strings.TrimSpace(cells[1])) {
		return true
	}
	return len(cells) > 0 && testTitle.MatchString(cells[0]) &&
		(len(cells) == 1 || !productionValue.MatchString(strings.TrimSpace(cells[1])))
}

// testMarkColumns checks the ignored columns of a CSV file whose names say that they may hold a test mark.
type testMarkColumns struct {
	rows    *table
	offsets []int
}

func findTestMarkColumns(rows *table) testMarkColumns {
	columns := testMarkColumns{rows: rows}
	for offset, name := range rows.ignoredColumns {
		name = normalizeColumnName(name)
		if testFlagName.MatchString(name) || productionFlagName.MatchString(name) || modeName.MatchString(name) {
			columns.offsets = append(columns.offsets, offset)
		}
	}
	return columns
}

func (c testMarkColumns) checkRow() error {
	for _, offset := range c.offsets {
		name := c.rows.ignoredColumns[offset]
		value := strings.TrimSpace(c.rows.cells[c.rows.ignoredIndexes[offset]])
		if value != "" && isTestMark("", name, value) {
			return newTestMarkError(name, value)
		}
	}
	return nil
}
