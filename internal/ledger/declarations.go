package ledger

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/prepared"
)

func getDeclaration(records *recordWriter, member string) chain.Declaration {
	value, _ := records.get(chain.GetDeclarationKey(member))
	return chain.DecodeDeclaration(value)
}

func applyDeclaration(r *blockRun, signer string, operation *chain.Operation) {
	putDeclaration(r, signer, operation.GetDeclaredRules())
	// Other rules can make an identifier of a reference that an import has sent without a derived key.
	recordReferenceUse(r, signer, prepared.ReferenceUse{HasDerivedKey: true})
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
	if r.protocol.RecordsFormerBlindingKeys && previous != (chain.Declaration{}) &&
		previous.BlindingKey != next.BlindingKey {
		key := chain.GetFormerBlindingKeysKey(member)
		value, _ := r.records.get(key)
		r.records.put(key,
			chain.AppendFormerBlindingKey(value, chain.FormerBlindingKey{EndMs: r.timeMs, Key: previous.BlindingKey}))
	}
}

// updateBlindingKeys gives its encryption key as the blinding key to each member that is new, has no declaration, or
// has had only a payment key for that. Not every machine of a member may hold a payment key, and one may be revoked.
// It runs before the block updates the members' records.
func updateBlindingKeys(r *blockRun) {
	for name := range r.rules.IterateMemberNames() {
		declaration := getDeclaration(&r.records, name)
		if declaration.BlindingKey == r.rules.GetEncryptionKey(name) {
			continue
		}
		value, wasMember := r.records.get(chain.GetMemberRecordKey(name))
		previous, _ := codec.Decode([]byte(value), chain.ReadMember) // Zero for a new member.
		isPaymentKey := slices.Contains(previous.PaymentKeys, declaration.BlindingKey)
		if !wasMember || declaration == (chain.Declaration{}) || isPaymentKey {
			putDeclaration(r, name, declaration.Rules)
		}
	}
}
