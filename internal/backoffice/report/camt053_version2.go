package report

import (
	"regexp"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
)

// laterElements holds, as PARENT/CHILD or as CHILD under any parent, what version 02 lacks or gives another form.
var laterElements = strings.Fields(`LEI Prxy CtctDtls BrnchId AdrTp BldgNm Flr PstBx Room TwnLctnNm DstrctNm
	DbtrAcct/Tp CdtrAcct/Tp RfrdDocInf/LineDtls RfrdDocInf/Tp RfrdDocAmt/DscntApldAmt
	RfrdDocAmt/TaxAmt TaxRmt GrnshmtRmt`)

var version2Names = map[string]string{"BICFI": "BIC", "AnyBIC": "BICOrBEI"}

// version2BIC is narrower than the pattern of later versions.
var version2BIC = regexp.MustCompile(`^[A-Z]{6}[A-Z2-9][A-NP-Z0-9]([A-Z0-9]{3})?$`)

// convertToVersion2 returns as much of an element that is valid in camt.053.001.08 as camt.053.001.02 can hold.
func convertToVersion2(element chain.Element) *chain.Element {
	converted := &chain.Element{Name: element.Name, Text: element.Text}
	for _, child := range element.Children {
		if name, isBIC := version2Names[child.Name]; isBIC && version2BIC.MatchString(child.Text) {
			child.Name = name
		} else if isBIC || slices.Contains(laterElements, child.Name) ||
			slices.Contains(laterElements, element.Name+"/"+child.Name) {
			continue
		}
		if child = *convertToVersion2(child); hasContent(child) {
			converted.Children = append(converted.Children, child)
		}
	}
	return converted
}
