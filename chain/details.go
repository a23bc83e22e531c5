package chain

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// Limits of payment details.
const (
	// MaxDetailsBytes bounds the encoding of Details.
	MaxDetailsBytes = 16_000
	// MaxEncryptedDetailsBytes bounds Operation.EncryptedDetails.
	MaxEncryptedDetailsBytes = 16 << 10

	maxElementDepth     = 16
	maxElementNameBytes = 64
)

// Details is what only the payer and the payee learn about a payment. The payee receives it as the
// payer's statement: no validator can check it.
type Details struct {
	Memo string `json:"memo,omitempty"`
	// Elements holds parties, their accounts and agents, references and remittance data, under the
	// names that they have in a transaction of ISO 20022 (CdtTrfTxInf of pacs.008, TxInf of pacs.004).
	Elements []Element `json:"elements,omitempty"`
}

// Element is an ISO 20022 element, such as Dbtr with the child Nm. An XML attribute is a child without
// children whose name starts with "@", such as "@Ccy". Order is kept. Names may repeat, but see CheckParties.
type Element struct {
	Name     string    `json:"name"`
	Text     string    `json:"text,omitempty"`
	Children []Element `json:"children,omitempty"`
}

// Clone returns a deep copy. d may be nil.
func (d *Details) Clone() *Details {
	if d == nil {
		return nil
	}
	return &Details{Memo: d.Memo, Elements: cloneElements(d.Elements)}
}

func cloneElements(elements []Element) []Element {
	elements = slices.Clone(elements)
	for index := range elements {
		elements[index].Children = cloneElements(elements[index].Children)
	}
	return elements
}

// FindElement returns the first element at path, such as "Dbtr/PstlAdr", or nil. d may be nil.
func (d *Details) FindElement(path string) *Element {
	if d == nil {
		return nil
	}
	return findElement(d.Elements, path)
}

func findElement(elements []Element, path string) *Element {
	name, rest, hasRest := strings.Cut(path, "/")
	for index := range elements {
		if element := &elements[index]; element.Name == name && !hasRest {
			return element
		} else if element.Name == name {
			if descendant := findElement(element.Children, rest); descendant != nil {
				return descendant
			}
		}
	}
	return nil
}

// GetText returns the text of the first element at path, such as "PmtId/EndToEndId", or "". d may be nil.
func (d *Details) GetText(path string) string {
	if element := d.FindElement(path); element != nil {
		return element.Text
	}
	return ""
}

// SetText sets the text of the first element at path, and appends the elements that the path lacks.
func (d *Details) SetText(path, text string) {
	var element *Element
	siblings := &d.Elements
	for name := range strings.SplitSeq(path, "/") {
		index := slices.IndexFunc(*siblings, func(sibling Element) bool { return sibling.Name == name })
		if index < 0 {
			index, *siblings = len(*siblings), append(*siblings, Element{Name: name})
		}
		element = &(*siblings)[index]
		siblings = &element.Children
	}
	element.Text = text
}

// Encode validates the details and returns their encoding.
func (d *Details) Encode() ([]byte, error) { return d.appendEncoded(nil) }

func (d *Details) appendEncoded(buffer []byte) ([]byte, error) {
	if !utf8.ValidString(d.Memo) {
		return nil, fmt.Errorf("memo %.32q is not valid UTF-8", d.Memo)
	}
	if err := validateElements(d.Elements, 1); err != nil {
		return nil, err
	}
	w := codec.Writer{Buffer: slices.Grow(buffer, 2+len(d.Memo)+128*len(d.Elements))}
	w.PutString16(d.Memo)
	encodeElements(&w, d.Elements)
	// The limit also covers a length or count that overflowed its field.
	if size := len(w.Buffer) - len(buffer); size > MaxDetailsBytes {
		return nil, fmt.Errorf("details have %d bytes; the limit is %d", size, MaxDetailsBytes)
	}
	return w.Buffer, nil
}

func encodeElements(w *codec.Writer, elements []Element) {
	for _, element := range elements {
		w.PutString8(element.Name)
		w.PutString16(element.Text)
		encodeElements(w, element.Children)
		w.PutUint8(0)
	}
}

// DecodeDetails is the inverse of Details.Encode. The result does not alias data.
func DecodeDetails(data []byte) (*Details, error) {
	if len(data) > MaxDetailsBytes {
		return nil, fmt.Errorf("details have %d bytes; the limit is %d", len(data), MaxDetailsBytes)
	}
	r := codec.NewReader(data)
	details := &Details{Memo: r.ReadString16()}
	for r.GetError() == nil && r.CountRemainingBytes() > 0 {
		details.Elements = append(details.Elements, readElement(r, r.ReadString8(), 1))
	}
	if !utf8.ValidString(details.Memo) {
		r.Fail("memo is not valid UTF-8")
	}
	if err := errors.Join(r.Finish(), validateElements(details.Elements, 1)); err != nil {
		return nil, err
	}
	return details, nil
}

func readElement(r *codec.Reader, name string, depth int) Element {
	if depth > maxElementDepth {
		r.Fail("elements are nested deeper than %d levels", maxElementDepth)
	}
	element := Element{Name: name, Text: r.ReadString16()}
	for childName := r.ReadString8(); childName != ""; childName = r.ReadString8() {
		element.Children = append(element.Children, readElement(r, childName, depth+1))
	}
	return element
}

func validateElements(elements []Element, depth int) error {
	for index := range elements {
		element := &elements[index]
		name, isAttribute := strings.CutPrefix(element.Name, "@")
		switch {
		case depth > maxElementDepth:
			return fmt.Errorf("element %.64q is nested deeper than %d levels", element.Name, maxElementDepth)
		case !isName(name, maxElementNameBytes) || name[0] < 'A':
			return fmt.Errorf("element name %.80q must be a letter and up to %d of the characters A-Z a-z 0-9 -",
				element.Name, maxElementNameBytes-1)
		case isAttribute && (depth == 1 || len(element.Children) > 0):
			return fmt.Errorf("attribute %s must have a parent and no children", element.Name)
		case !isXMLText(element.Text):
			return fmt.Errorf("text %.32q of element %s has a character that XML forbids", element.Text, element.Name)
		}
		if err := validateElements(element.Children, depth+1); err != nil {
			return err
		}
	}
	return nil
}

func isXMLText(text string) bool {
	for index := range len(text) {
		if text[index] < ' ' || text[index] >= utf8.RuneSelf {
			return utf8.ValidString(text) && !strings.ContainsFunc(text, isForbiddenInXML)
		}
	}
	return true
}

func isForbiddenInXML(character rune) bool {
	return character < ' ' && !strings.ContainsRune("\t\n\r", character) || character == 0xfffe || character == 0xffff
}

// AppendPlaintext appends the encoded Details that Memo and Details form together, unless both are empty.
func (o *Operation) AppendPlaintext(buffer []byte) ([]byte, error) {
	details := Details{Memo: o.Memo}
	if o.Details != nil {
		if o.Memo != "" && o.Details.Memo != "" && o.Memo != o.Details.Memo {
			return nil, fmt.Errorf("operation has the memo %.32q and its details have the memo %.32q", o.Memo,
				o.Details.Memo)
		}
		details.Elements = o.Details.Elements
		if o.Memo == "" {
			details.Memo = o.Details.Memo
		}
	}
	if details.Memo == "" && len(details.Elements) == 0 {
		return buffer, nil
	}
	if err := details.CheckParties(); err != nil {
		return nil, err
	}
	return details.appendEncoded(buffer)
}

// isIdentifyingElement reports whether name is that of a party, an account, an agent or the payment's references.
func isIdentifyingElement(name string) bool {
	switch strings.TrimRight(strings.TrimSuffix(name, "Acct"), "123") {
	case "PmtId", "Dbtr", "Cdtr", "UltmtDbtr", "UltmtCdtr", "InitgPty", "DbtrAgt", "CdtrAgt", "InstgAgt", "InstdAgt",
		"IntrmyAgt", "PrvsInstgAgt":
		return true
	}
	return false
}

// CheckParties fails if a party, an account, an agent, PmtId or an element within one occurs twice where ISO 20022
// allows it once. One reader would screen the first and another would book the second.
func (d *Details) CheckParties() error { return checkRepeatedElements(d.Elements, "", false) }

func checkRepeatedElements(elements []Element, parentName string, isInParty bool) error {
	singleNames := make(map[string]bool)
	for index := range elements {
		element := &elements[index]
		isParty := isInParty || isIdentifyingElement(element.Name)
		mayRepeat := element.Name == "AdrLine" ||
			element.Name == "Othr" && (parentName == "OrgId" || parentName == "PrvtId" || parentName == "CtctDtls")
		if isParty && !mayRepeat && len(elements) > 1 {
			if singleNames[element.Name] {
				return fmt.Errorf("element %.64s occurs twice in one parent; a party has one of it", element.Name)
			}
			singleNames[element.Name] = true
		}
		if len(element.Children) > 0 {
			if err := checkRepeatedElements(element.Children, element.Name, isParty); err != nil {
				return err
			}
		}
	}
	return nil
}
