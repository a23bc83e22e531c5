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
	for index, child := range root.Children {
		if child.Name == "GrpHdr" { // writeChildren would rename it.
			w.writeNested(&child, child.Name)
		} else {
			w.writeChildren(root.Children[index : index+1])
		}
	}
	return w.finishDocument(root.Name)
}
