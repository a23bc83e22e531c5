package iso20022

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	"github.com/wickerline/wickerline/chain"
)

const (
	// NamespacePrefix precedes a message's name, such as camt.056.001.08, in its namespace.
	NamespacePrefix = "urn:iso:std:iso:20022:tech:xsd:"
	// messageNameElement is the element of the business application header that holds a message's name.
	messageNameElement = "MsgDefIdr"
)

// carriedRoots has the root element of each family that an operation of chain.KindMessage carries. None of them
// instructs or reports a booking, so a sender cannot put a false credit into its recipient's feed.
var carriedRoots = map[string]string{
	"camt.056": "FIToFIPmtCxlReq", "camt.029": "RsltnOfInvstgtn",
	"pain.013": "CdtrPmtActvtnReq", "pain.014": "CdtrPmtActvtnReqStsRpt",
}

var messageNamePattern = regexp.MustCompile(`^([a-z]{4}\.\d{3})\.001\.\d{2}$`)

// ReadCarriedDocument converts a camt.056, camt.029, pain.013 or pain.014 in UTF-8 to the details of a message.
func ReadCarriedDocument(text []byte) (*chain.Details, error) {
	decoder := xml.NewDecoder(bytes.NewReader(text))
	details := new(chain.Details)
	for {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		if start, isStart := token.(xml.StartElement); isStart {
			document, err := ReadElement(decoder, &start)
			if err != nil {
				return nil, err
			}
			name := chain.Element{Name: messageNameElement, Text: strings.TrimPrefix(start.Name.Space, NamespacePrefix)}
			details.Elements = append(append(details.Elements, name), document.Children...)
		}
	}
	if name, _ := FindCarriedDocument(details); name == "" {
		return nil, fmt.Errorf("expected one Document of camt.056, camt.029, pain.013 or pain.014, without an envelope; "+
			"the first element has the namespace %.80q", details.GetText(messageNameElement))
	}
	return details, nil
}

// FindCarriedDocument returns the name and the root element of the document in details, which may be nil, or zero values.
func FindCarriedDocument(details *chain.Details) (messageName string, root *chain.Element) {
	match := messageNamePattern.FindStringSubmatch(details.GetText(messageNameElement))
	if match == nil || len(details.Elements) != 2 || details.Elements[1].Name != carriedRoots[match[1]] {
		return "", nil
	}
	return match[0], &details.Elements[1]
}
