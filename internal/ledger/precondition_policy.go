package ledger

import (
	"errors"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
	"github.com/wickerline/wickerline/internal/ledger/prepared"
)

// Under protocol 3 the precondition of a payment with a second ID misses a form that has the payment's ID as its second
// ID. The results of that protocol are frozen, so an honest proposer leaves out a batch that protocol 4 would refuse for
// this reason. The batch expires, and its sender compares again. See journal/forms-before-an-activation.md.

var errSupersededPayment = errors.New("a payment's ID is the second ID of a payment that its precondition does not cover")

// checkOwnAliases returns errSupersededPayment for such a batch, and otherwise its aliases for addAliases.
func (s *Selection) checkOwnAliases(batch *chain.Batch) (aliases paymentAliases, err error) {
	if !batch.RequiresProtocolV3 || s.state.getProtocol().BoundsPreconditions {
		return nil, nil
	}
	if prepared.IsSuperseded(batch) { // Nobody pays for a batch that is left out, so it is not looked up again.
		return nil, errSupersededPayment
	}
	var keys []idindex.Key
	var owners []paymentAlias
	var heights []uint64
	for index := range batch.Operations {
		operation := &batch.Operations[index]
		if operation.Precondition == "" {
			continue
		}
		precondition := operation.GetPrecondition()
		for _, alias := range listAliases(batch.Signer, operation, precondition.SecondKeys) {
			aliases = append(aliases, alias)
			if alias.hasSecondID() && operation.Kind != chain.KindReturn {
				keys = append(keys, computeAliasKey(batch.Signer, alias.ownKey, alias.amount))
				owners = append(owners, alias)
				heights = append(heights, precondition.Height)
			}
		}
	}
	log := *s.logs[idLog]
	if err := log.lookUpEarlier(s.ledger.indexes[idLog], keys, s.ledger.options.Parallel); err != nil {
		return nil, err
	}
	for index, key := range keys {
		record, _ := log.find(index, key)
		if record.Position.Height > heights[index] && record.Content != owners[index].getRecordContent() {
			prepared.MarkSuperseded(batch)
			return nil, errSupersededPayment
		}
		if ownKey, isAdded := s.addedAliases[key]; isAdded && ownKey != owners[index].ownKey {
			return nil, errSupersededPayment
		}
	}
	return aliases, nil
}

func (s *Selection) addAliases(aliases paymentAliases) {
	for _, alias := range aliases {
		if !alias.hasSecondID() {
			continue
		}
		if s.addedAliases == nil {
			s.addedAliases = make(map[idindex.Key]idindex.Key)
		}
		s.addedAliases[alias.recordKey] = alias.ownKey
	}
}
