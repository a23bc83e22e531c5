package ledger

import (
	"github.com/wickerline/wickerline/chain"
)

func getDeclaration(records *recordWriter, member string) chain.Declaration {
	value, _ := records.get(chain.GetDeclarationKey(member))
	return chain.DecodeDeclaration(value)
}

func applyDeclaration(r *blockRun, signer string, operation *chain.Operation) {
	putDeclaration(r, signer, operation.GetDeclaredRules())
}

// putDeclaration gives member a declaration with rules and its present encryption key. A change restarts the ledger's
// memory of the member's keys. The first record does not, since no key can have been derived without it.
func putDeclaration(r *blockRun, member string, rules chain.IdentifierRules) {
	previous := getDeclaration(&r.records, member)
	next := chain.Declaration{Rules: rules, BlindingKey: r.rules.GetEncryptionKey(member), TimeMs: r.timeMs}
	switch {
	case next.Rules == previous.Rules && next.BlindingKey == previous.BlindingKey:
		return
	case next.Rules == 0 && previous == chain.Declaration{}:
		next.TimeMs = 0
	}
	r.records.put(chain.GetDeclarationKey(member), next.EncodeValue())
}

// addMissingDeclarations gives a declaration to each member that has none, and a blinding key of its own to one that
// has just received a removed member's name. It runs before the block updates the members' records.
func addMissingDeclarations(r *blockRun) {
	for name := range r.rules.IterateMembers() {
		declaration := getDeclaration(&r.records, name)
		if _, wasMember := r.records.get(chain.GetMemberRecordKey(name)); !wasMember || declaration == (chain.Declaration{}) {
			putDeclaration(r, name, declaration.Rules)
		}
	}
}
