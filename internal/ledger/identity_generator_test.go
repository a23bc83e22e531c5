package ledger

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/wickerline/wickerline/chain"
)

// addRandomIdentifiers may give signer's new operation a generated ID and keys. Identifiers collide only among
// operations with one creation time, so that the model need not forget them.
func (g *generator) addRandomIdentifiers(signer string, operation chain.Operation) chain.Operation {
	if !g.hasIdentifiers {
		return operation
	}
	if g.random.IntN(5) == 0 {
		var entropy [10]byte
		binary.BigEndian.PutUint64(entropy[:], g.random.Uint64())
		operation.ID = chain.FormatGeneratedID(operation.CreatedAtMs+int64(g.random.IntN(8)/7), entropy)
	}
	if g.random.IntN(5) == 0 {
		operation.ID = g.pickSpelledID(operation.CreatedAtMs)
	}
	if g.random.IntN(12) == 0 {
		operation.ID = g.pickSharedOrDerivedKey(operation)
	}
	keyed := operation
	for index := range g.random.IntN(1 + chain.MaxIdempotencyKeys) {
		keyed.Keys[index] = fmt.Sprint("key-", operation.CreatedAtMs, "-", g.random.IntN(6))
		if g.random.IntN(12) == 0 {
			keyed.Keys[index] = g.pickDerivedKey(operation)
		}
		if g.random.IntN(5) == 0 {
			keyed.Keys[index] = g.pickSharedOrDerivedKey(operation)
		}
		if sent := g.sent[signer]; len(sent) > 0 && g.random.IntN(4) == 0 {
			if other := pickElement(g.random, operation, sent[len(sent)-1]); other.CreatedAtMs == operation.CreatedAtMs {
				keyed.Keys[index] = other.ID
			}
		}
	}
	if keyed.Validate() != nil {
		return operation
	}
	return keyed
}

// pickSpelledID returns a spelling of one of a few IDs. Two of them are distinct long IDs with one shown form.
func (g *generator) pickSpelledID(createdAtMs int64) string {
	digits := fmt.Sprintf("%016x%015xa", createdAtMs, g.random.IntN(2))
	uuid, shown := chain.FoldSpelling(digits), "long"+digits[1:]
	return pickElement(g.random, digits, strings.ToUpper(digits), uuid, strings.ToUpper(uuid), digits+" ",
		shown, shown+" ", "-"+shown, shown+"-")
}

func (g *generator) pickDerivedKey(operation chain.Operation) string {
	return chain.DeriveKey("", fmt.Sprint(operation.CreatedAtMs, "-", g.random.IntN(24)))
}

// pickSharedOrDerivedKey returns one of the first results of pickDerivedKey, usually in its shared form.
func (g *generator) pickSharedOrDerivedKey(operation chain.Operation) string {
	key := chain.DeriveKey("", fmt.Sprint(operation.CreatedAtMs, "-", g.random.IntN(2)))
	return pickElement(g.random, key, chain.FormatSharedKey(key), chain.FormatSharedKey(key))
}

// addRandomAlias usually gives payer's operation or leg an alias if it may have one, and sometimes a stale one.
func (g *generator) addRandomAlias(payer string, operation chain.Operation) chain.Operation {
	if !g.hasIdentifiers || g.random.IntN(8) == 0 {
		return operation
	}
	prefix := chain.Declaration{BlindingKey: testKeys[payer][0].GetPublicKey()}.GetBlindingKeyPrefix()
	aliased := operation
	aliased.Alias = chain.IDAlias{Key: g.pickDerivedKey(operation), BlindingKeyPrefix: prefix + g.random.Uint32N(20)/19}
	if operation.Kind == chain.KindCancel && strings.HasPrefix(operation.ID, "group-") { // It has several creation times.
		aliased.Alias.Key = chain.DeriveKey("", fmt.Sprint(g.random.Uint64()))
	}
	if aliased.Validate() != nil {
		return operation
	}
	return aliased
}

// selectBatchVersion returns batch, or the same operations in a batch of version 2, sometimes with a declaration.
func (g *generator) selectBatchVersion(batch *chain.Batch, timeMs int64) *chain.Batch {
	isVersion2 := g.hasIdentifiers && g.random.IntN(4) > 0
	for index := range batch.Operations {
		isVersion2 = isVersion2 || batch.Operations[index].RequiresProtocolV5()
	}
	if !isVersion2 {
		return batch
	}
	operations := batch.Operations
	for index := range operations {
		operations[index] = g.addRandomAlias(batch.Signer, operations[index])
		operations[index].CheckedThroughMs = pickElement(g.random, timeMs, timeMs, timeMs, timeMs, timeMs, timeMs-1,
			timeMs-modelRetentionMs, timeMs-modelRetentionMs-1, 0)
		if hold := operations[index]; hold.Kind == chain.KindHold && g.random.IntN(8) == 0 {
			operations = append(operations, chain.Operation{
				Kind: chain.KindCancel, ID: hold.ID, CreatedAtMs: hold.CreatedAtMs, Keys: hold.Keys, Alias: hold.Alias,
				CheckedThroughMs: timeMs,
			})
		}
		// Few groups execute, so a withdraw of a random one would seldom meet an outcome or precede an execution.
		if group := operations[index]; group.Kind == chain.KindGroup && g.hasWithdraws && g.random.IntN(2) == 0 {
			operations = append(operations, mustBuild(chain.BuildWithdraw(timeMs, batch.Signer, group)))
			if g.random.IntN(4) == 0 {
				operations[index], operations[len(operations)-1] = operations[len(operations)-1], group
			}
		}
	}
	if g.random.IntN(25) == 0 {
		rules := pickElement(g.random, 0, chain.TxIDMayRepeat)
		operations = append(operations, mustBuild(chain.BuildDeclaration(fmt.Sprint(g.random.Uint64()), timeMs, rules)))
	}
	return buildBatchV2(batch.Signer, operations...)
}

// submittedGroup is a group that the generator has built, whether or not a batch has carried it.
type submittedGroup struct {
	submitter string
	group     chain.Operation
}

// replaceGroup may defer signer's new group, and return a withdraw of a recent one or an earlier group in its place.
func (g *generator) replaceGroup(signer string, group chain.Operation) chain.Operation {
	if !g.hasWithdraws {
		return group
	}
	g.groups = append(g.groups, submittedGroup{signer, group})
	recent := pickElement(g.random, g.groups[max(0, len(g.groups)-3):]...)
	switch choice := g.random.IntN(4); {
	case choice == 0 && g.hasIdentifiers:
		return mustBuild(chain.BuildWithdraw(group.CreatedAtMs, recent.submitter, recent.group))
	case choice == 1 && recent.submitter == signer:
		return recent.group
	}
	return group
}
