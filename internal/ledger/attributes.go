package ledger

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/ledger/statetree"
)

// attributeFilter tells which owners may have accounts with attributes, so that a transfer between
// other owners reads no record. It lasts for one block.
type attributeFilter struct {
	isUsed bool // Some account has attributes.
	owners map[string]bool
}

func hasAccountRecords(tree *recordTree, namePrefix string) bool {
	start := chain.GetAccountRecordKey(namePrefix)
	return len(statetree.Records.List(tree, start, start+"\xff", 1)) > 0
}

func newAttributeFilter(tree *recordTree) attributeFilter {
	return attributeFilter{isUsed: hasAccountRecords(tree, ""), owners: map[string]bool{}}
}

func (r *blockRun) getAttributes(account string) chain.AccountAttributes {
	if !r.attributeFilter.isUsed {
		return chain.AccountAttributes{}
	}
	owner := chain.GetAccountFirm(account)
	hasRecords, isKnown := r.attributeFilter.owners[owner]
	if !isKnown {
		hasRecords = hasAccountRecords(r.records.tree, owner+"/")
		r.attributeFilter.owners[owner] = hasRecords
	}
	if !hasRecords {
		return chain.AccountAttributes{}
	}
	value, _ := r.records.get(chain.GetAccountRecordKey(account))
	return chain.DecodeAccountAttributes(value)
}

func (r *blockRun) setAttributes(account string, attributes chain.AccountAttributes) {
	if key := chain.GetAccountRecordKey(account); attributes == (chain.AccountAttributes{}) {
		r.records.delete(key)
	} else {
		r.records.put(key, string(codec.Encode(attributes)))
		r.attributeFilter.isUsed, r.attributeFilter.owners[chain.GetAccountFirm(account)] = true, true
	}
}

func (s *state) getAttributes(account string) chain.AccountAttributes {
	value, _ := statetree.FindRecord(s.records, chain.GetAccountRecordKey(account))
	return chain.DecodeAccountAttributes(value)
}
