package paymentfile

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
)

// foldMessageName makes "PACS008" and "pacs.008" equal.
var foldMessageName = strings.NewReplacer(".", "", " ", "", "_", "", "-", "").Replace

// findOriginalFamily returns the one of k.originalFamilies to which the message with name belongs, or "".
func (k *messageKind) findOriginalFamily(name string) string {
	folded := foldMessageName(strings.TrimPrefix(strings.ToLower(name), iso20022.NamespacePrefix))
	index := slices.IndexFunc(k.originalFamilies, func(family string) bool {
		return strings.HasPrefix(folded, foldMessageName(strings.ToLower(family)))
	})
	if index < 0 {
		return ""
	}
	return k.originalFamilies[index]
}

// checkOriginalMessage refuses a transaction that may refer to another kind of message than m.kind can act on. A recall
// has the references of its payment, so only the name of the message tells a status of one from that of the other.
func (m *message) checkOriginalMessage(transaction *chain.Element) error {
	isStated := false
	checkName := func(parent *chain.Element, path string) error {
		name := iso20022.GetText(parent, path)
		if name == "" || iso20022.IsPlaceholder(name) {
			return nil
		}
		if isStated = true; m.kind.findOriginalFamily(name) != "" {
			return nil
		}
		return fmt.Errorf("%s is %.40q, and a %s can refer only to a payment; expected one of %s", path, name,
			m.kind.family, strings.Join(m.kind.originalFamilies, ", "))
	}
	err := checkName(transaction, "OrgnlGrpInf/OrgnlMsgNmId")
	for _, group := range m.listOriginalGroups(transaction) {
		err = cmp.Or(err, checkName(group, "OrgnlMsgNmId"))
	}
	// A status may follow a request for it.
	const relatedPath = "Rltd/MsgDefIdr"
	if !isStated && m.kind == statusKind &&
		!strings.HasPrefix(iso20022.GetText(m.businessHeader, relatedPath), statusRequestKind.family) {
		return checkName(m.businessHeader, relatedPath)
	}
	return err
}
