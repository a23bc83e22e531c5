package paymentfile

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/wickerline/wickerline/chain"
)

// testWords holds the names that networks give their test services in a business header or a clearing system.
// journal/decisions/clients/iso20022-elements.md lists the networks.
const testWords = `test(ing)?|tst|pilot|training|tng|sandbox|simulation|uat|sit|staging|dummy|demo|dry.?run|` +
	`cert(ification)?|homolog\w*|pre.?prod\w*|non.?prod\w*`

var (
	testWord = regexp.MustCompile(`(?i)(^|[^a-z])(` + testWords + `)($|[^a-z])`)
	// ambiguousWord matches the test words that also abbreviate others in the name of a product, as in CERT-CHQ.
	ambiguousWord = regexp.MustCompile(`(?i)(^|[^a-z])(cert|sit|tng)([^a-z]+[a-z])`)
	// pilotService matches the SWIFTNet names of pilot (!p, !pc, !pf, !pu) and integration (!x) services.
	pilotService = regexp.MustCompile(`(?i)\w\.[\w.]+![px]\w{0,3}$`)
	// bicElement matches the elements in which the envelopes of SWIFT and EBA Clearing state a BIC.
	bicElement = regexp.MustCompile(`BIC|^(SndgInst|RcvgInst|X1|DN|Requestor|Responder)$`)
	// testAddress matches a BIC whose eighth character is 0: alone, with a terminal code, or in a distinguished name.
	testAddress = regexp.MustCompile(`^[A-Z]{6}[A-Z0-9]0([A-Z0-9]{3,4})?$|(?i:\bo=[a-z]{6}[a-z0-9]0\b)`)
)

// isEnvelopeTestMark reports whether an element or attribute of an envelope has a test mark that a network defines. No
// rule can ignore such a mark.
func isEnvelopeTestMark(name, value string) bool {
	return name == "TstCode" && value != "P" || pilotService.MatchString(value) ||
		bicElement.MatchString(name) && testAddress.MatchString(value)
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
			text := child.Text
			if element.Name == "SvcLvl" || element.Name == "LclInstrm" {
				text = ambiguousWord.ReplaceAllString(text, "$1$3")
			}
			isMark = isTestCode(text) || isInHeader && testWord.MatchString(text)
		case "BizSvc", "Id", "Regy":
			isMark = isInHeader && (testWord.MatchString(child.Text) || pilotService.MatchString(child.Text) ||
				testAddress.MatchString(child.Text) || child.Name == "BizSvc" && child.Text == "T")
		}
		if isMark {
			return newTestMarkError(element.Name+"/"+child.Name, child.Text)
		}
		namesService := child.Name == "ClrSys" || child.Name == "SvcLvl" || child.Name == "LclInstrm"
		if err := findTestMark(child, isInHeader || namesService); err != nil {
			return err
		}
	}
	return nil
}

func isTestCode(text string) bool {
	return strings.EqualFold(text, "TEST") || strings.EqualFold(text, "TST")
}
