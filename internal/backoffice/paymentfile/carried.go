package paymentfile

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"fmt"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
)

// ReadCarriedDocument converts one camt.056, camt.029, pain.013 or pain.014 to the details of a message. It takes the
// envelopes and encodings that Read takes, and of options the Rules, the Charset and CheckProgress. Every other error
// than that of CheckProgress is one of text.
func ReadCarriedDocument(text []byte, options Options) (*chain.Details, error) {
	options.isCarriedDocument = true
	source, err := openTextSource(bytes.NewReader(text), options.Charset)
	if err != nil {
		return nil, err
	}
	r := newXMLReader(source, options, nil)
	if err := r.readFile(); err != nil {
		return nil, err
	}
	return r.carried, nil
}

// readCarriedRoot reads up to the end of the root element that start opens.
func (r *xmlReader) readCarriedRoot(start *xml.StartElement, line int) error {
	if r.messageCount++; r.messageCount > 1 {
		return &Problem{line, "a message carries one document, and this is the second"}
	}
	root, contentErr, err := iso20022.ReadCarriedElement(r.decoder, start)
	if err != nil {
		return err
	}
	family := iso20022.GetCarriedFamily(root.Name)
	definition := iso20022.GetText(r.businessHeader, "MsgDefIdr")
	r.businessHeader = nil
	name := cmp.Or(strings.TrimPrefix(start.Name.Space, iso20022.NamespacePrefix), definition)
	r.carried = iso20022.BuildCarriedDetails(name, root)
	if validName, _ := iso20022.FindCarriedDocument(r.carried); validName == "" {
		contentErr = fmt.Errorf("%s has the namespace %.80q; expected %s%s.001 and a version", root.Name,
			start.Name.Space, iso20022.NamespacePrefix, family)
	}
	if contentErr = cmp.Or(contentErr, checkDefinition(definition, family)); contentErr != nil {
		return &Problem{line, contentErr.Error()}
	}
	return nil
}
