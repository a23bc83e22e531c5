package paymentfile

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
)

const (
	// maxEnvelopeDepth bounds the decoder's stack in envelopes.
	maxEnvelopeDepth = 100
	// maxEnvelopePathBytes bounds the path of an element in an envelope.
	maxEnvelopePathBytes = maxUnknownNameBytes
	maxNotices           = 20
)

var (
	// messagePart matches the elements that only a message has, whatever its namespace.
	messagePart      = regexp.MustCompile(`^(GrpHdr|MsgHdr|Assgnmt|PmtInf|PmtId|\w*TxInf\w*|\w*SttlmAmt)$`)
	knownMessageName = regexp.MustCompile(`^(head\.|pacs\.00[248])`)
)

// xmlReader finds the messages that its options accept, of every version, at any depth of an envelope.
type xmlReader struct {
	source  textSource
	input   *xmlSource
	decoder *xml.Decoder
	options Options
	// hasDirectoryAgents means that options.Agents is the result of options.FindAgents.
	hasDirectoryAgents bool
	handler            *countingHandler
	// envelope holds the open elements around a message.
	envelope []string
	checker  envelopeChecker
	// isElementEmpty means that the last of them has had no text or child yet.
	isElementEmpty bool
	// businessHeader is the AppHdr that waits for its message, or nil.
	businessHeader *chain.Element
	messageCount   int
	notices        []string
	// clearingSystems holds the clearing system with which the file first used a member ID.
	clearingSystems map[string]string
	// encodingLabel names the declared encoding from which input decodes the rest of the file, or is "".
	encodingLabel string
	// carried is the result of ReadCarriedDocument.
	carried *chain.Details
}

func readXML(source textSource, options Options, handler Handler) error {
	return newXMLReader(source, options, handler).readFile()
}

func newXMLReader(source textSource, options Options, handler Handler) *xmlReader {
	families, _ := options.describeMessageKinds()
	input := &xmlSource{Reader: source.Reader}
	r := &xmlReader{
		source: source, input: input, decoder: xml.NewDecoder(input), options: options,
		handler:         &countingHandler{Handler: handler},
		clearingSystems: make(map[string]string), checker: envelopeChecker{rules: options.Rules, families: families},
	}
	r.decoder.CharsetReader = func(label string, _ io.Reader) (io.Reader, error) {
		// UTF-16 without a byte order mark does not get here.
		if source.hasKnownEncoding || r.encodingLabel != "" || strings.HasPrefix(strings.ToUpper(label), "UTF-16") {
			return input, nil
		}
		decoded, err := decodeCharset(label, input.Reader)
		if err == nil {
			r.encodingLabel = label
			input.Reader = decoded
		}
		return input, err
	}
	return r
}

func (r *xmlReader) readFile() error {
	families, rootElements := r.options.describeMessageKinds()
	err := r.readEnvelope()
	line := r.getLine()
	if syntaxError, isMalformed := errors.AsType[*xml.SyntaxError](err); isMalformed {
		return newMalformedProblem(syntaxError.Line+r.input.skippedLineCount, syntaxError)
	} else if problem, isProblem := errors.AsType[*Problem](err); isProblem {
		return problem
	}
	switch {
	// encoding/xml has no type for its other errors about the text, such as an unsupported version.
	case errors.Is(err, errRecordTooLong), errors.Is(err, iso20022.ErrTooDeep), errors.Is(err, iso20022.ErrTooWide),
		strings.HasPrefix(err.Error(), "xml: "):
		return &Problem{line, fmt.Sprintf("%.200v", err)}
	case !errors.Is(err, io.EOF):
		return err
	case r.messageCount == 0:
		return &Problem{1, fmt.Sprintf("the XML has no element %s, so it is not a %s message", rootElements, families)}
	case r.businessHeader != nil:
		return &Problem{line, "an AppHdr has no message after it"}
	}
	return r.checker.checkUnknownElements()
}

func newMalformedProblem(line int, err *xml.SyntaxError) *Problem {
	if strings.HasSuffix(err.Msg, fmt.Sprintf("%U", undecodableRune)) {
		return &Problem{line, "the text has bytes that are not valid in its stated encoding; state the right one"}
	}
	return &Problem{line, fmt.Sprintf("malformed XML: %.200s", err.Msg)}
}

func (r *xmlReader) getLine() int {
	line, _ := r.decoder.InputPos()
	return line + r.input.skippedLineCount
}

func (r *xmlReader) readToken() (token xml.Token, line int, err error) {
	r.source.startRecord()
	line = r.getLine()
	if err = r.checkProgress(line); err == nil {
		token, err = r.decoder.Token()
	}
	return token, line, err
}

func (r *xmlReader) checkProgress(line int) error {
	if r.options.CheckProgress == nil {
		return nil
	}
	return r.options.CheckProgress(Progress{line, r.handler.paymentCount, r.handler.problemCount})
}

func (r *xmlReader) addNotice(format string, arguments ...any) {
	if notice := fmt.Sprintf(format, arguments...); len(r.notices) < maxNotices && !slices.Contains(r.notices, notice) {
		r.notices = append(r.notices, notice)
		r.handler.HandleNotice(notice)
	}
}

// readEnvelope returns io.EOF at the end of a well-formed file.
func (r *xmlReader) readEnvelope() error {
	for {
		token, line, err := r.readToken()
		switch token := token.(type) {
		case xml.StartElement:
			err = r.openElement(&token, line)
		case xml.EndElement:
			err = r.closeElement(line)
		case xml.CharData:
			err = r.checkEnvelopeText(string(bytes.TrimSpace(token)), line)
		case xml.ProcInst:
			if token.Target == "xml" &&
				!strings.Contains(strings.ToUpper(string(token.Inst)), strings.ToUpper(r.encodingLabel)) {
				err = &Problem{line, fmt.Sprintf("the file joins a document in %.40s and one in another encoding; "+
					"import them apart", r.encodingLabel)}
			}
		}
		if err != nil {
			return err
		}
	}
}

func (r *xmlReader) getParentName() string {
	if len(r.envelope) == 0 {
		return ""
	}
	return r.envelope[len(r.envelope)-1]
}

func (c *envelopeChecker) newOtherMessageProblem(line int, name string) *Problem {
	return &Problem{line, fmt.Sprintf("%.60s is not a %s message, and the import would skip it; remove it from the file",
		name, c.families)}
}

func (r *xmlReader) openElement(start *xml.StartElement, line int) error {
	name, kind := start.Name.Local, r.options.findMessageKind(start.Name.Local)
	messageName, isISO := strings.CutPrefix(start.Name.Space, iso20022.NamespacePrefix)
	hasCurrency := slices.ContainsFunc(start.Attr, func(attribute xml.Attr) bool {
		return attribute.Name.Local == "Ccy"
	})
	r.isElementEmpty = false
	parentPath := r.getEnvelopePath()
	isCarriedRoot := r.options.isCarriedDocument && iso20022.GetCarriedFamily(name) != ""
	if kind != nil || isCarriedRoot || name == "AppHdr" {
		r.checker.checkContainer(parentPath, line)
	} else if err := r.checker.openElement(parentPath+"/"+name, line); err != nil {
		return err
	}
	if len(parentPath)+len(name) >= maxEnvelopePathBytes {
		return &Problem{line, fmt.Sprintf("the path of %.40s has more than %d bytes", name, maxEnvelopePathBytes)}
	}
	if err := r.checker.checkAttributes(parentPath+"/"+name, start.Attr, line); err != nil {
		return err
	}
	switch {
	case kind != nil:
		if !isISO || !strings.HasPrefix(messageName, kind.family) || len(messageName) > iso20022.MaxReferenceLength {
			messageName = kind.defaultName
		}
		return r.readMessage(&message{reader: r, kind: kind, name: messageName, line: line})
	case isCarriedRoot:
		return r.readCarriedRoot(start, line)
	case name == "AppHdr":
		return r.readBusinessHeader(start, line)
	case r.getParentName() == "Document" && isISO:
		return r.checker.newOtherMessageProblem(line, fmt.Sprintf("%.30s (%s)", name, messageName))
	case r.getParentName() == "Document" || hasCurrency || messagePart.MatchString(name):
		return r.checker.newOtherMessageProblem(line, r.getParentName()+"/"+name)
	case len(r.envelope) == maxEnvelopeDepth:
		return &Problem{line, fmt.Sprintf("elements are nested more than %d deep", maxEnvelopeDepth)}
	case isISO && name != "Document" && !knownMessageName.MatchString(messageName):
		return r.checker.newOtherMessageProblem(line, fmt.Sprintf("%.30s (%s)", name, messageName))
	}
	r.envelope = append(r.envelope, name)
	r.isElementEmpty = true
	return nil
}

func (r *xmlReader) closeElement(line int) (err error) {
	if r.isElementEmpty {
		err = r.checker.checkValue(r.getEnvelopePath(), "", line)
	}
	r.isElementEmpty = false
	err = cmp.Or(err, r.checker.closeElement(r.getEnvelopePath(), line))
	r.envelope = r.envelope[:len(r.envelope)-1]
	return err
}

// getEnvelopePath returns the absolute path of the innermost open element, or "" outside the root element.
func (r *xmlReader) getEnvelopePath() string {
	return strings.Join(append([]string{""}, r.envelope...), "/")
}

func (r *xmlReader) checkEnvelopeText(text string, line int) error {
	if text == "" || text == "\x1a" || text == "\ufeff" {
		return nil
	}
	r.isElementEmpty = false
	return r.checker.checkValue(r.getEnvelopePath(), text, line)
}

// readKnownElement reads the element that start opens. A problem with its content is in contentErr.
func readKnownElement(
	decoder *xml.Decoder, start *xml.StartElement, typeName string,
) (element *chain.Element, contentErr, err error) {
	read, err := iso20022.ReadElement(decoder, start)
	if err != nil {
		return nil, nil, err
	}
	contentErr = iso20022.GetType(typeName).Normalize(&read)
	return &read, cmp.Or(contentErr, findTestMark(&read, typeName == "AppHdr"), findRefusedElement(&read)), nil
}

func (r *xmlReader) readBusinessHeader(start *xml.StartElement, line int) error {
	if r.businessHeader != nil {
		return &Problem{line, "the AppHdr before this one has no message"}
	}
	header, contentErr, err := readKnownElement(r.decoder, start, "AppHdr")
	if mark := iso20022.GetText(header, "CpyDplct"); mark != "" && mark != "DUPL" {
		contentErr = fmt.Errorf("AppHdr/CpyDplct is %.10q: the message is a copy for information, not an instruction",
			mark)
	}
	if r.businessHeader = header; contentErr != nil {
		return &Problem{line, contentErr.Error()}
	}
	return err
}

// loadDirectory sets options.Agents to the chain's directory, unless that is empty or the options have agents.
func (r *xmlReader) loadDirectory() error {
	if r.options.Agents != nil || r.options.FindAgents == nil {
		return nil
	}
	agents, err := r.options.FindAgents()
	if err != nil {
		return fmt.Errorf("read the directory of agents: %w", err)
	}
	if r.options.FindAgents = nil; len(agents) > 0 {
		r.options.Agents, r.hasDirectoryAgents = agents, true
	}
	return nil
}

// readMessage reads up to the end of the message's root element.
func (r *xmlReader) readMessage(m *message) error {
	if m.kind == creditTransferKind || m.kind == statusRequestKind {
		if err := r.loadDirectory(); err != nil {
			return err
		}
	}
	if r.options.Agents == nil && m.kind == creditTransferKind {
		return &Problem{
			m.line, "an ISO 20022 file needs --agents, the file that maps each BIC or member ID to an account, " +
				"unless the chain has a directory of agents",
		}
	}
	m.businessHeader, r.businessHeader = r.businessHeader, nil
	for r.messageCount++; ; {
		token, line, err := r.readToken()
		switch token := token.(type) {
		case xml.StartElement:
			err = m.readChild(&token, line)
		case xml.EndElement:
			if err = m.flushTransactions(); err == nil {
				m.checkTotals()
			}
			return err
		case xml.CharData:
			if text := bytes.TrimSpace(token); len(text) > 0 {
				err = &Problem{line, fmt.Sprintf("the message has the text %.40q between its elements", text)}
			}
		}
		if err != nil {
			return cmp.Or(m.flushTransactions(), err)
		}
	}
}
