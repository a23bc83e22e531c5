package iso20022

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
)

const (
	// NamespacePrefix precedes a message's name, such as camt.056.001.08, in its namespace.
	NamespacePrefix = "urn:iso:std:iso:20022:tech:xsd:"
	// messageNameElement is the element of the business application header that holds a message's name.
	messageNameElement = "MsgDefIdr"
	// namespaceAttribute is the first child of a carried element that has another namespace than its parent.
	namespaceAttribute = "@xmlns"
	// maxAttributeCount is below the limits of common XML parsers.
	maxAttributeCount = 64
	// maxCarriedElements is the most that details can hold, at five bytes for each.
	maxCarriedElements = chain.MaxDetailsBytes / 5
)

// ErrTooWide means that a document cannot fit into the details of a message.
var ErrTooWide = fmt.Errorf("the document has more than %d elements and attributes; details have at most %d bytes",
	maxCarriedElements, chain.MaxDetailsBytes)

// carriedFamilies has the family of each root element that an operation of chain.KindMessage carries. None of them
// instructs or reports a booking, so a sender cannot put a false credit into its recipient's feed.
var carriedFamilies = map[string]string{
	"FIToFIPmtCxlReq": "camt.056", "RsltnOfInvstgtn": "camt.029",
	"CdtrPmtActvtnReq": "pain.013", "CdtrPmtActvtnReqStsRpt": "pain.014",
}

// feedElements give the feed and its bookings their structure. In a carried document, they could show a false event to
// a reader that searches by name.
var feedElements = strings.Fields(`Events Event Suspension Document BkToCstmrStmt BkToCstmrDbtCdtNtfctn Stmt Bal
	TxsSummry Ntry NtryDtls TxDtls FIToFICstmrCdtTrf CdtTrfTxInf FIToFIPmtStsRpt`)

var (
	messageNamePattern = regexp.MustCompile(`^([a-z]{4}\.\d{3})\.001\.\d{2}$`)
	// namespacePattern matches absolute URIs that every XML parser accepts as a namespace.
	namespacePattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]{0,31}:[\w.~:/=,;+-]{1,255}#?$`)
)

// GetCarriedFamily returns the family, such as camt.056, of a root element that a message can carry, or "".
func GetCarriedFamily(rootName string) string { return carriedFamilies[rootName] }

// IsSchemaAttribute reports whether attribute declares a namespace or locates a schema, and so is no content.
func IsSchemaAttribute(attribute xml.Attr) bool {
	return attribute.Name.Space == "xmlns" ||
		slices.Contains([]string{"xmlns", "schemaLocation", "noNamespaceSchemaLocation"}, attribute.Name.Local)
}

// ReadCarriedElement reads the element that start opens, with its namespaces, attributes and exact text. It drops
// comments, processing instructions and white space between elements. contentErr reports what details cannot hold.
func ReadCarriedElement(decoder *xml.Decoder, start *xml.StartElement) (root chain.Element, contentErr, err error) {
	r := carriedReader{decoder: decoder}
	if root, err = r.readElement(start, start.Name.Space, 1); r.contentErr == nil {
		r.contentErr = CheckCarriedElement(&root)
	}
	return root, r.contentErr, err
}

type carriedReader struct {
	decoder      *xml.Decoder
	contentErr   error
	elementCount int
}

func (r *carriedReader) readElement(start *xml.StartElement, parentNamespace string, depth int) (chain.Element, error) {
	element := chain.Element{Name: start.Name.Local}
	attributes := slices.DeleteFunc(start.Attr, IsSchemaAttribute)
	if r.elementCount += 1 + len(attributes); r.elementCount > maxCarriedElements {
		return element, ErrTooWide
	} else if depth > maxDepth {
		return element, ErrTooDeep
	}
	if start.Name.Space != parentNamespace {
		element.Children = []chain.Element{{Name: namespaceAttribute, Text: start.Name.Space}}
	}
	for _, attribute := range attributes {
		if attribute.Name.Space != "" {
			r.contentErr = fmt.Errorf("the attribute %.40s of %.40s has a namespace, which a message cannot carry",
				attribute.Name.Local, element.Name)
		}
		element.Children = append(element.Children, chain.Element{Name: "@" + attribute.Name.Local, Text: attribute.Value})
	}
	attributeCount := len(element.Children)
	for text := []byte(nil); ; {
		token, err := r.decoder.Token()
		switch token := token.(type) {
		case xml.CharData:
			text = append(text, token...)
		case xml.StartElement:
			var child chain.Element
			child, err = r.readElement(&token, start.Name.Space, depth+1)
			element.Children = append(element.Children, child)
		case xml.EndElement:
			if len(element.Children) == attributeCount || len(bytes.Trim(text, " \t\r\n")) > 0 {
				element.Text = string(text)
			}
			return element, nil
		}
		if err != nil {
			return element, err
		}
	}
}

// SplitAttributes returns the attributes at the start of element's children, and the other children.
func SplitAttributes(element *chain.Element) (attributes, children []chain.Element) {
	count := 0
	for count < len(element.Children) && strings.HasPrefix(element.Children[count].Name, "@") {
		count++
	}
	return element.Children[:count], element.Children[count:]
}

// CheckCarriedElement returns nil if the recipient can write element unchanged. The sender refuses any other.
func CheckCarriedElement(element *chain.Element) error {
	attributes, children := SplitAttributes(element)
	switch {
	case slices.Contains(feedElements, element.Name) && !isExtensionDocument(element) ||
		strings.HasPrefix(element.Name, "@"):
		return fmt.Errorf("a message cannot carry the element %.40s, which would look like a part of the recipient's "+
			"feed; rename or remove it", element.Name)
	case element.Text != "" && len(children) > 0:
		return fmt.Errorf("%.40s has both text and elements, which a message cannot carry", element.Name)
	case len(attributes) > maxAttributeCount:
		return fmt.Errorf("%.40s has more than %d attributes", element.Name, maxAttributeCount)
	}
	for index, attribute := range attributes {
		hasName := func(earlier chain.Element) bool { return earlier.Name == attribute.Name }
		if slices.ContainsFunc(attributes[:index], hasName) {
			return fmt.Errorf("%.40s has the attribute %.40s twice", element.Name, attribute.Name[1:])
		} else if attribute.Name == namespaceAttribute && !isPortableNamespace(attribute.Text) {
			return fmt.Errorf("%.40s has the namespace %.80q; expected an absolute URI without a query", element.Name,
				attribute.Text)
		}
	}
	for index := range children {
		if err := CheckCarriedElement(&children[index]); err != nil {
			return err
		}
	}
	return nil
}

// isExtensionDocument reports whether element is the Document of supplementary data. Its own namespace tells it from
// that of any message.
func isExtensionDocument(element *chain.Element) bool {
	namespace := GetText(element, namespaceAttribute)
	name, isStandard := strings.CutPrefix(namespace, NamespacePrefix)
	return element.Name == "Document" && namespace != "" && (!isStandard || strings.HasPrefix(name, "supl."))
}

func isPortableNamespace(namespace string) bool {
	parsed, err := url.Parse(namespace)
	isReserved := namespace == "http://www.w3.org/XML/1998/namespace" || namespace == "http://www.w3.org/2000/xmlns/"
	return namespace == "" || err == nil && !isReserved && namespacePattern.MatchString(namespace) &&
		!strings.Contains(parsed.Host, ":")
}

// BuildCarriedDetails returns the details of a message with a document. FindCarriedDocument is its inverse.
func BuildCarriedDetails(messageName string, root chain.Element) *chain.Details {
	return &chain.Details{Elements: []chain.Element{{Name: messageNameElement, Text: messageName}, root}}
}

// FindCarriedDocument returns the name and the root element of the document in details, which may be nil, or zero values.
func FindCarriedDocument(details *chain.Details) (messageName string, root *chain.Element) {
	match := messageNamePattern.FindStringSubmatch(details.GetText(messageNameElement))
	if match == nil || len(details.Elements) != 2 || carriedFamilies[details.Elements[1].Name] != match[1] {
		return "", nil
	}
	return match[0], &details.Elements[1]
}

// IsFeedElement reports whether name gives a statement or the feed its structure.
func IsFeedElement(name string) bool { return slices.Contains(feedElements, name) }

// SimplifyCarriedElement returns element as release 0.4.0 sent it, which is what ReadElement keeps.
func SimplifyCarriedElement(element chain.Element) chain.Element {
	simple := chain.Element{Name: element.Name, Text: trimText(element.Name, element.Text)}
	for _, child := range element.Children {
		if !strings.HasPrefix(child.Name, "@") || child.Name == CurrencyAttribute {
			simple.Children = append(simple.Children, SimplifyCarriedElement(child))
		}
	}
	return simple
}
