package report

import (
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
)

// FormatCarriedDocument returns the ISO 20022 document in the details of a message, or "" if they have none.
func FormatCarriedDocument(details *chain.Details) string {
	if name, _ := iso20022.FindCarriedDocument(details); name == "" {
		return ""
	}
	var text strings.Builder
	_ = newXMLWriter(&text, smallBufferBytes).writeCarriedDocument(details) // A strings.Builder never fails.
	return text.String()
}

// writeCarriedDocument writes nothing if details have no document.
func (w xmlWriter) writeCarriedDocument(details *chain.Details) error {
	name, root := iso20022.FindCarriedDocument(details)
	if root == nil {
		return nil
	}
	w.writeMarkup(`<Document xmlns="`, iso20022.NamespacePrefix, name, "\">\n<", root.Name, ">\n")
	if iso20022.CheckCarriedElement(root) == nil {
		_, children := iso20022.SplitAttributes(root)
		w.writeUnchanged(children)
	} else { // A program has sent what the commands and the gateway refuse.
		w.writeChildren(root.Children)
	}
	return w.finishDocument(root.Name)
}

// writeUnchanged takes elements that iso20022.CheckCarriedElement accepts.
func (w xmlWriter) writeUnchanged(elements []chain.Element) {
	for index := range elements {
		element := &elements[index]
		attributes, children := iso20022.SplitAttributes(element)
		w.writeMarkup("<", element.Name)
		for _, attribute := range attributes {
			w.writeMarkup(" ", attribute.Name[1:], `="`)
			w.writeText(attribute.Text)
			w.writeMarkup(`"`)
		}
		w.writeMarkup(">")
		w.writeText(element.Text)
		w.writeUnchanged(children)
		w.writeMarkup("</", element.Name, ">")
	}
}
