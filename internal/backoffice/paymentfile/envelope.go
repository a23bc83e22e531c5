package paymentfile

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/htmlindex"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
)

const (
	namespacePrefix = "urn:iso:std:iso:20022:tech:xsd:"
	// maxEnvelopeDepth bounds the decoder's stack in envelopes.
	maxEnvelopeDepth = 100
	// maxEnvelopeTextBytes is more than a transport header needs, and less than an encoded message.
	maxEnvelopeTextBytes = 200
	maxNotices           = 20
)

var (
	// messagePart matches the elements that only a message has, whatever its namespace.
	messagePart      = regexp.MustCompile(`^(GrpHdr|MsgHdr|Assgnmt|PmtInf|PmtId|\w*TxInf\w*|\w*SttlmAmt)$`)
	knownMessageName = regexp.MustCompile(`^(head\.|pacs\.00[248])`)
	// embeddedMessage matches the start of an XML or SWIFT MT message in text.
	embeddedMessage = regexp.MustCompile(`<\w|\{[14]:|:20:`)
	// settlementTime matches the ISO 20022 spellings of a requested time of settlement.
	settlementTime = regexp.MustCompile(`(Exctn|Sttlm|Val|Due|Prcg)(Dt|Tm|DtTm)$`)
)

// xmlReader finds pacs.008, pacs.004 and pacs.002 messages at any depth, so it accepts every envelope and version.
type xmlReader struct {
	source  textSource
	input   *xmlSource
	decoder *xml.Decoder
	options Options
	handler Handler
	// envelope holds the open elements around a message.
	envelope []string
	// isElementEmpty means that the last of them has had no text, child or attribute yet.
	isElementEmpty bool
	// businessHeader is the AppHdr that waits for its message, or nil.
	businessHeader *chain.Element
	messageCount   int
	notices        []string
	// clearingSystems holds the clearing system with which the file first used a member ID.
	clearingSystems map[string]string
	// encodingLabel names the declared encoding from which input decodes the rest of the file, or is "".
	encodingLabel string
}

func readXML(source textSource, options Options, handler Handler) error {
	input := &xmlSource{Reader: source.Reader}
	r := &xmlReader{
		source: source, input: input, decoder: xml.NewDecoder(input), options: options, handler: handler,
		clearingSystems: make(map[string]string),
	}
	r.decoder.CharsetReader = func(label string, _ io.Reader) (io.Reader, error) {
		// A byte order mark overrides the declaration, and UTF-16 without one does not get here.
		if source.hasByteOrderMark || r.encodingLabel != "" || strings.HasPrefix(strings.ToUpper(label), "UTF-16") {
			return input, nil
		}
		encoding, err := htmlindex.Get(label)
		if err != nil {
			return nil, &Problem{1, fmt.Sprintf("the encoding %.40q is not supported; use UTF-8", label)}
		}
		r.encodingLabel = label
		input.Reader = bufio.NewReader(encoding.NewDecoder().Reader(input.Reader))
		return input, nil
	}
	err := r.readEnvelope()
	line := r.getLine()
	if syntaxError, isMalformed := errors.AsType[*xml.SyntaxError](err); isMalformed {
		return newMalformedProblem(syntaxError.Line+input.skippedLineCount, syntaxError)
	}
	switch {
	case errors.Is(err, errRecordTooLong), errors.Is(err, iso20022.ErrTooDeep):
		return &Problem{line, err.Error()}
	case !errors.Is(err, io.EOF):
		return err
	case r.messageCount == 0:
		return &Problem{
			1, "the XML has no element FIToFICstmrCdtTrf, PmtRtr or FIToFIPmtStsRpt, so it is not a " +
				"pacs.008, pacs.004 or pacs.002 message",
		}
	case r.businessHeader != nil:
		return &Problem{line, "an AppHdr has no message after it"}
	}
	return nil
}

func newMalformedProblem(line int, err *xml.SyntaxError) *Problem {
	return &Problem{line, fmt.Sprintf("malformed XML: %.200s", err.Msg)}
}

func (r *xmlReader) getLine() int {
	line, _ := r.decoder.InputPos()
	return line + r.input.skippedLineCount
}

func (r *xmlReader) readToken() (token xml.Token, line int, err error) {
	r.source.startRecord()
	line = r.getLine()
	token, err = r.decoder.Token()
	return token, line, err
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
			if r.isElementEmpty {
				err = r.checkTestMark("", line)
			}
			r.isElementEmpty = false
			r.envelope = r.envelope[:len(r.envelope)-1]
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

func newOtherMessageProblem(line int, name string) *Problem {
	return &Problem{line, fmt.Sprintf("%.60s is not a pacs.008, pacs.004 or pacs.002 message, and the import would "+
		"skip it; remove it from the file", name)}
}

func (r *xmlReader) openElement(start *xml.StartElement, line int) error {
	name, kind := start.Name.Local, messageKinds[start.Name.Local]
	messageName, isISO := strings.CutPrefix(start.Name.Space, namespacePrefix)
	hasCurrency := slices.ContainsFunc(start.Attr, func(attribute xml.Attr) bool {
		return attribute.Name.Local == "Ccy"
	})
	r.isElementEmpty = false
	if err := checkAttributes(start); err != nil {
		return &Problem{line, err.Error()}
	}
	switch {
	case kind != nil:
		if !isISO || !strings.HasPrefix(messageName, kind.family) || len(messageName) > iso20022.MaxReferenceLength {
			messageName = kind.defaultName
		}
		return r.readMessage(&message{reader: r, kind: kind, name: messageName, line: line})
	case name == "AppHdr":
		return r.readBusinessHeader(start, line)
	case r.getParentName() == "Document" && isISO:
		return newOtherMessageProblem(line, fmt.Sprintf("%.30s (%s)", name, messageName))
	case r.getParentName() == "Document" || hasCurrency || messagePart.MatchString(name):
		return newOtherMessageProblem(line, r.getParentName()+"/"+name)
	case len(r.envelope) == maxEnvelopeDepth:
		return &Problem{line, fmt.Sprintf("elements are nested more than %d deep", maxEnvelopeDepth)}
	case isISO && name != "Document" && !knownMessageName.MatchString(messageName):
		return newOtherMessageProblem(line, fmt.Sprintf("%.30s (%s)", name, messageName))
	}
	r.envelope = append(r.envelope, name)
	r.isElementEmpty = len(start.Attr) == 0
	return nil
}

func checkAttributes(start *xml.StartElement) error {
	for _, attribute := range start.Attr {
		name, value := attribute.Name.Local, strings.TrimSpace(attribute.Value)
		if name == "xmlns" || attribute.Name.Space == "xmlns" || strings.HasSuffix(name, "chemaLocation") {
			continue
		}
		if isTestMark(start.Name.Local, name, value) || name == "value" && isTestMark("", start.Name.Local, value) {
			return newTestMarkError(start.Name.Local+"/@"+name, value)
		}
	}
	return nil
}

// checkTestMark judges text as the content of the innermost open element of the envelope.
func (r *xmlReader) checkTestMark(text string, line int) error {
	name := r.getParentName()
	parentName := "Envelope"
	if depth := len(r.envelope); depth > 1 {
		parentName = r.envelope[depth-2]
	}
	isInFlag := text != "" && testFlagName.MatchString(normalizeColumnName(parentName)) &&
		isTestMark("", parentName, text)
	if isInFlag || isTestMark(parentName, name, text) {
		return &Problem{line, newTestMarkError(name, text).Error()}
	}
	return nil
}

// isInstructionElement leaves out test indicators, which are judged by their value.
func isInstructionElement(name string) bool {
	normalized := normalizeInstructionName(name)
	isNamedLikeColumn := instructionColumn.MatchString(normalized) && !testFlagName.MatchString(normalized)
	return isNamedLikeColumn || settlementTime.MatchString(name)
}

func (r *xmlReader) checkEnvelopeText(text string, line int) error {
	if text == "" || text == "\x1a" || text == "\ufeff" {
		return nil
	}
	r.isElementEmpty = false
	switch parent, markErr := r.getParentName(), r.checkTestMark(text, line); {
	case parent == "" || len(text) > maxEnvelopeTextBytes || embeddedMessage.MatchString(text):
		return newOtherMessageProblem(line, fmt.Sprintf("the text %.40q", text))
	case markErr != nil:
		return markErr
	case slices.ContainsFunc(r.envelope, isInstructionElement):
		return &Problem{line,
			fmt.Sprintf("the envelope's element %.40s may say when or whether to pay, and the import "+
				"pays at once; remove it if the file is to be paid now", parent)}
	default:
		r.addNotice("ignored the envelope's element %.40s", parent)
	}
	return nil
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

// readMessage reads up to the end of the message's root element.
func (r *xmlReader) readMessage(m *message) error {
	if r.options.Agents == nil && m.kind == creditTransferKind {
		return &Problem{
			m.line, "an ISO 20022 file needs --agents, the file that maps each BIC or member ID to an account",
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
