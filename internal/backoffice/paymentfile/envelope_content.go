package paymentfile

import (
	"encoding/xml"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
)

// standardContainers holds the paths at which ISO 20022 (head.002, head.003), SWIFT and RTP put a message or AppHdr.
var standardContainers = []string{
	"", "/Xchg/Pyld", "/BizMsgEnvlp/Hdr", "/BizMsgEnvlp/Doc", "/Envelope", "/RequestPayload", "/DataPDU/Body",
	"/BizMsgEnvlp", "/Message", "/Message/CreditTransfer",
}

// In an envelope of SWIFT Alliance Access, only a Message in its original context is an instruction.
const (
	allianceHeaderPrefix = "/DataPDU/Header/"
	allianceContextPath  = allianceHeaderPrefix + "Message/InterfaceInfo/MessageContext"
)

// embeddedMessage matches the start of an XML or SWIFT MT message in text.
var embeddedMessage = regexp.MustCompile(`<\w|\{[14]:|:20:`)

// envelopeChecker applies client.FileRules to everything in an XML file that is outside its messages.
type envelopeChecker struct {
	// families names the accepted messages.
	families string
	rules    client.FileRules
	unknown  unknownNames
	// missingPaths holds the paths with a required value that an open element has not had yet.
	missingPaths []string
}

func isAtOrBelow(valuePath, elementPath string) bool {
	return strings.HasPrefix(valuePath+"/", elementPath+"/")
}

// openElement expects each required value at or below elementPath, also if an earlier sibling has had it.
func (c *envelopeChecker) openElement(elementPath string, line int) error {
	for _, required := range slices.Sorted(maps.Keys(c.rules.RequiredValues)) {
		switch normalized := "/" + strings.ToLower(strings.TrimPrefix(required, "/")); {
		case isAtOrBelow(required, elementPath):
			if !slices.Contains(c.missingPaths, required) {
				c.missingPaths = append(c.missingPaths, required)
			}
		case strings.Contains(required, "/") && isAtOrBelow(normalized, strings.ToLower(elementPath)):
			return &Problem{line, fmt.Sprintf("the required path %q must start with exactly %q", required, elementPath)}
		}
	}
	return nil
}

func (c *envelopeChecker) closeElement(elementPath string, line int) error {
	for _, missing := range c.missingPaths {
		if isAtOrBelow(missing, elementPath) {
			return &Problem{line, fmt.Sprintf("the envelope lacks %q, which has a required value", missing)}
		}
	}
	return nil
}

// checkContainer checks the path of the parent of a message or an AppHdr.
func (c *envelopeChecker) checkContainer(parentPath string, line int) {
	parentPath = strings.TrimSuffix(parentPath, "/Document")
	if !slices.Contains(standardContainers, parentPath) && !slices.Contains(c.rules.IgnoredElements, parentPath) {
		c.unknown.addName(parentPath, line)
	}
}

func (c *envelopeChecker) checkAttributes(elementPath string, attributes []xml.Attr, line int) error {
	for _, attribute := range attributes {
		if iso20022.IsSchemaAttribute(attribute) {
			continue
		}
		valuePath := elementPath + "/@" + attribute.Name.Local
		if err := c.checkValue(valuePath, strings.TrimSpace(attribute.Value), line); err != nil {
			return err
		}
	}
	return nil
}

// checkValue checks an attribute, an element's text, or an element without content, whose value is "".
func (c *envelopeChecker) checkValue(valuePath, value string, line int) error {
	headerPath, isInAllianceHeader := strings.CutPrefix(valuePath, allianceHeaderPrefix)
	headerKind, _, _ := strings.Cut(headerPath, "/")
	_, isRequired := c.rules.RequiredValues[valuePath]
	switch name := path.Base(valuePath); {
	case valuePath == "" || embeddedMessage.MatchString(value):
		return c.newOtherMessageProblem(line, fmt.Sprintf("the text %.40q", value))
	case isEnvelopeTestMark(name, value):
		return &Problem{line, newTestMarkError(name, value).Error()}
	case isInAllianceHeader && headerKind != "Message":
		return &Problem{line, fmt.Sprintf("the envelope is a %.40s of SWIFT, not an instruction", headerKind)}
	case valuePath == allianceContextPath && value != "Original":
		return &Problem{line, fmt.Sprintf("MessageContext is %.40q, so the message is not an instruction", value)}
	case isRequired:
		c.missingPaths = slices.DeleteFunc(c.missingPaths, func(missing string) bool { return missing == valuePath })
		if err := checkRequiredValue(c.rules, valuePath, value); err != nil {
			return &Problem{line, err.Error()}
		}
	case !slices.Contains(c.rules.IgnoredElements, valuePath):
		c.unknown.addName(valuePath, line)
	}
	return nil
}

func (c *envelopeChecker) checkUnknownElements() error {
	return c.unknown.buildProblem("some elements of the envelope", "ignore_elements", c.rules.IgnoredElements)
}
