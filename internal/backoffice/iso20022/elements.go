package iso20022

import (
	"cmp"
	"encoding/xml"
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
)

// MaxReferenceLength is the length of ISO 20022's Max35Text.
const MaxReferenceLength = 35

// maxDepth bounds the recursion of ReadElement. The schemas nest about 12 levels.
const maxDepth = 32

// ErrTooDeep means that elements are nested beyond any schema.
var ErrTooDeep = errors.New("elements are nested more than 32 deep")

// IsUETR reports whether text is a lower-case version 4 UUID, the only form that ISO 20022 allows in a UETR.
func IsUETR(text string) bool {
	if len(text) != 36 || text[14] != '4' || !strings.Contains("89ab", text[19:20]) {
		return false
	}
	for index, character := range []byte(text) {
		isDigit := character >= '0' && character <= '9' || character >= 'a' && character <= 'f'
		isSeparator := index == 8 || index == 13 || index == 18 || index == 23
		if isSeparator && character != '-' || !isSeparator && !isDigit {
			return false
		}
	}
	return true
}

var placeholderWord = regexp.MustCompile(
	`(?i)^(not[ _-]?(provided|available|used)|no[n ]?ref|#?n[/.]?a\.?|none|null|nil|unknown|undefined|tbd|[-?.*x ]+)$`)

// IsPlaceholder reports whether a reference only says that there is none, such as NOTPROVIDED or a UUID of zeros.
func IsPlaceholder(reference string) bool {
	if len(reference) == 36 && reference[14] == '4' {
		return strings.Trim(reference[:14]+reference[15:19]+reference[20:], reference[:1]+"-") == ""
	}
	return !strings.ContainsAny(reference, "0123456789") && placeholderWord.MatchString(reference)
}

// ReadElement reads the element that start opens, without namespaces. It trims text, except that of Ustrd, whose
// lines are cut at a fixed length. Of the attributes it keeps Ccy, the only one that ISO 20022 has.
func ReadElement(decoder *xml.Decoder, start *xml.StartElement) (chain.Element, error) {
	return readElement(decoder, start, 1)
}

func readElement(decoder *xml.Decoder, start *xml.StartElement, depth int) (chain.Element, error) {
	element := chain.Element{Name: start.Name.Local}
	if depth > maxDepth {
		return element, ErrTooDeep
	}
	for _, attribute := range start.Attr {
		if attribute.Name.Local == CurrencyAttribute[1:] {
			element.Children = append(element.Children, chain.Element{
				Name: CurrencyAttribute, Text: strings.TrimSpace(attribute.Value),
			})
		}
	}
	var buffer [64]byte
	for text := buffer[:0]; ; {
		token, err := decoder.Token()
		switch token := token.(type) {
		case xml.CharData:
			text = append(text, token...)
		case xml.StartElement:
			var child chain.Element
			child, err = readElement(decoder, &token, depth+1)
			element.Children = append(element.Children, child)
		case xml.EndElement:
			element.Text = trimText(element.Name, string(text))
			return element, nil
		}
		if err != nil {
			return element, err
		}
	}
}

func trimText(elementName, text string) string {
	if trimmed := strings.TrimSpace(text); trimmed == "" || elementName != "Ustrd" {
		return trimmed
	}
	return text
}

// FindChild returns the first element at path below parent, or nil. parent may be nil.
func FindChild(parent *chain.Element, path string) *chain.Element {
	if parent == nil {
		return nil
	}
	return (&chain.Details{Elements: parent.Children}).FindElement(path)
}

// GetText returns the text of FindChild(parent, path), or "".
func GetText(parent *chain.Element, path string) string {
	if child := FindChild(parent, path); child != nil {
		return child.Text
	}
	return ""
}

// DeriveMemo returns the one line that stands for a transaction: its remittance text, else its creditor references,
// else its EndToEndId. It is cut at the size of a memo.
func DeriveMemo(transaction []chain.Element) string {
	var words, referenceWords []string
	parent := &chain.Element{Children: transaction}
	if remittance := FindChild(parent, "RmtInf"); remittance != nil {
		for index := range remittance.Children {
			child := &remittance.Children[index]
			words = slices.AppendSeq(words, strings.FieldsSeq(child.Text))
			referenceWords = slices.AppendSeq(referenceWords, strings.FieldsSeq(GetText(child, "CdtrRefInf/Ref")))
		}
	}
	memo := cmp.Or(strings.Join(words, " "), strings.Join(referenceWords, " "), GetText(parent, "PmtId/EndToEndId"))
	return TruncateMemo(memo)
}

// TruncateMemo returns the whole characters in the first chain.MaxMemoBytes of text.
func TruncateMemo(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), chain.MaxMemoBytes)], "")
}
