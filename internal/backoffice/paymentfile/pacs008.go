package paymentfile

import (
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strings"

	"golang.org/x/text/encoding/htmlindex"
)

const (
	namespacePrefix = "urn:iso:std:iso:20022:tech:xsd:"
	// defaultMessageName stands in for the version of a message without a namespace.
	defaultMessageName = "pacs.008.001.08"
	// maxElementDepth bounds the decoder's stack in envelopes.
	maxElementDepth = 100
)

// pacs008Reader finds FIToFICstmrCdtTrf elements at any depth, so it accepts every envelope and version.
type pacs008Reader struct {
	source  textSource
	decoder *xml.Decoder
	options Options
	handler Handler
	// message is the open FIToFICstmrCdtTrf element, or nil.
	message      *message
	messageCount int
	depth        int
}

func readPacs008(source textSource, options Options, handler Handler) error {
	r := &pacs008Reader{source: source, decoder: xml.NewDecoder(source.Reader), options: options, handler: handler}
	r.decoder.CharsetReader = func(label string, input io.Reader) (io.Reader, error) {
		if strings.EqualFold(label, "UTF-16") { // The source has decoded it, by its byte order mark.
			return input, nil
		}
		encoding, err := htmlindex.Get(label)
		if err != nil {
			return nil, &Problem{1, fmt.Sprintf("the encoding %.40q is not supported; use UTF-8", label)}
		}
		return encoding.NewDecoder().Reader(input), nil
	}
	err := r.readTokens()
	line, _ := r.decoder.InputPos()
	if syntaxError, isMalformed := errors.AsType[*xml.SyntaxError](err); isMalformed {
		return &Problem{syntaxError.Line, fmt.Sprintf("malformed XML: %.200s", syntaxError.Msg)}
	}
	switch {
	case errors.Is(err, errRecordTooLong):
		return &Problem{line, err.Error()}
	case !errors.Is(err, io.EOF):
		return err
	case r.messageCount == 0:
		return &Problem{1, "the XML has no FIToFICstmrCdtTrf element, so it is not a pacs.008 message"}
	}
	return nil
}

// readTokens returns io.EOF at the end of a well-formed file.
func (r *pacs008Reader) readTokens() error {
	for {
		r.source.startRecord()
		line, _ := r.decoder.InputPos()
		token, err := r.decoder.Token()
		switch token := token.(type) {
		case xml.StartElement:
			err = r.readElement(&token, line)
		case xml.EndElement:
			if r.depth--; r.message != nil {
				r.message.checkTotals(r.options, r.handler)
				r.message = nil
			}
		}
		if err != nil {
			return err
		}
	}
}

// readElement consumes a child of a message entirely. It descends into any other element.
func (r *pacs008Reader) readElement(element *xml.StartElement, line int) error {
	switch name := element.Name.Local; {
	case r.message == nil:
		return r.openElement(element, line)
	case name == "GrpHdr" && r.message.header == nil:
		header := new(xmlGroupHeader)
		if err := r.decoder.DecodeElement(header, element); err != nil {
			return err
		}
		if err := r.message.setHeader(header); err != nil {
			return &Problem{line, err.Error()}
		}
		return nil
	case name == "CdtTrfTxInf" && r.message.header != nil:
		var transaction xmlTransaction
		if err := r.decoder.DecodeElement(&transaction, element); err != nil {
			return err
		}
		payment, fieldErrors := r.message.convertTransaction(&transaction, r.options)
		payment.Line = line
		return reportPayment(r.handler, payment, fieldErrors...)
	case name == "SplmtryData":
		return r.decoder.Skip()
	default:
		return &Problem{line, fmt.Sprintf("unexpected element %.40s; a message has one GrpHdr and then CdtTrfTxInf elements", name)}
	}
}

func (r *pacs008Reader) openElement(element *xml.StartElement, line int) error {
	if r.depth++; r.depth > maxElementDepth {
		return &Problem{line, fmt.Sprintf("elements are nested more than %d deep", maxElementDepth)}
	}
	if element.Name.Local != "FIToFICstmrCdtTrf" {
		return nil
	}
	if r.options.Agents == nil {
		return &Problem{line, "a pacs.008 file needs --agents, the file that maps each BIC or member ID to an account"}
	}
	r.messageCount++
	r.message = &message{line: line, name: defaultMessageName}
	if name, isISO := strings.CutPrefix(element.Name.Space, namespacePrefix); isISO && len(name) <= MaxReferenceLength {
		r.message.name = name
	}
	return nil
}
