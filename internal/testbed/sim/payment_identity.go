package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
)

const (
	// With a probability of keyReuseRate, a key repeats one of its firm's last reusableIdentifierCount identifiers.
	keyReuseRate            = 0.25
	reusableIdentifierCount = 24
	// An operation is abandoned after maxHistoryRefusals results of history_not_checked or alias_required.
	maxHistoryRefusals = 2
)

// usesPaymentIdentity reports whether the clients use the forms of protocol 5.
func (s *clients) usesPaymentIdentity() bool {
	c := s.cluster
	return c.config.hasIdentityLoad && c.history.getNextProtocol().HasPaymentIdentity
}

func (h *history) getNextProtocol() chain.Protocol {
	return h.getEpoch(h.getHeight() + 1).Parameters.GetProtocol()
}

// generateID returns the generated ID of the operation with sequence number s.nextID.
func (s *clients) generateID(createdAtMs int64) string {
	var entropy [10]byte
	binary.BigEndian.PutUint64(entropy[:], uint64(s.nextID))
	return chain.FormatGeneratedID(createdAtMs, entropy)
}

// addKeys gives half of the payments one or two idempotency keys. With a probability of reuseRate, a key is an ID or a
// key of an earlier payment, which the ledger may have forgotten.
func (s *clients) addKeys(firm int, payment *chain.Operation, reuseRate float64) {
	c := s.cluster
	if !s.usesPaymentIdentity() {
		return
	}
	reusable := s.reusableIdentifiers[firm]
	for index := range drawElement(c.random, 0, 0, 1, 2) {
		key := chain.DeriveKey(getFirmName(firm), payment.ID+string(rune('a'+index)))
		if len(reusable) > 0 && c.drawChance(reuseRate) {
			if earlier := drawElement(c.random, reusable...); !payment.HasIdentifier(earlier) {
				key = earlier
			}
		}
		payment.Keys[index] = key
	}
	for _, identifier := range payment.ListIdentifiers() {
		if _, isGenerated := chain.ParseGeneratedID(identifier); !isGenerated {
			reusable = append(reusable, identifier)
		}
	}
	s.reusableIdentifiers[firm] = reusable[max(0, len(reusable)-reusableIdentifierCount):]
}

// addAlias returns payer's operation or leg with the alias of its ID, if it needs one.
func (s *clients) addAlias(payer string, operation chain.Operation) chain.Operation {
	if s.usesPaymentIdentity() && operation.NeedsIDAlias() && !operation.HasReferenceKey() {
		operation.Alias.Key = chain.DeriveKey(payer, operation.ID)
	}
	return operation
}

// signIdentityBatch signs version 2, except for some batches of plain transfers, as older clients send them.
func (s *clients) signIdentityBatch(firm int, deadlineMs int64, operations []chain.Operation) (*chain.Batch, error) {
	c := s.cluster
	name := getFirmName(firm)
	hasOnlyPlainTransfers := !slices.ContainsFunc(operations, func(operation chain.Operation) bool {
		return operation.Kind != chain.KindTransfer || operation.RequiresProtocolV5()
	})
	version1Chance := 0.4
	if c.money.model.ProtocolVersion >= chain.ProtocolV6 {
		version1Chance = 0.05 // Those with chosen IDs are refused, and so add no payments to the load.
	}
	if hasOnlyPlainTransfers && c.drawChance(version1Chance) {
		return chain.SignBatch(c.chainID, name, getPaymentKey(firm), deadlineMs, operations)
	}
	operations = slices.Clone(operations)
	for index := range operations {
		operations[index] = s.addAlias(name, operations[index])
		if operation := &operations[index]; operation.NeedsCheckedThrough(name) {
			operation.CheckedThroughMs = s.computeCheckedThroughMs(name, operation)
		}
	}
	var nonce chain.BatchNonce
	binary.BigEndian.PutUint64(nonce[:], c.random.Uint64())
	return chain.SignBatchV2(c.chainID, name, getPaymentKey(firm), deadlineMs, nonce, operations)
}

// computeCheckedThroughMs returns the latest block time through which the history has no use of the identifiers of
// signer's operation. The model forgets nothing, so it detects a ledger that accepts this time and has forgotten a use.
func (s *clients) computeCheckedThroughMs(signer string, operation *chain.Operation) int64 {
	c := s.cluster
	checkedThroughMs := startTime.UnixMilli()
	if height := c.history.getHeight(); height > 0 {
		checkedThroughMs = c.history.blocks[height-1].Header.TimeMs
	}
	identifiers := operation.ListIdentifiers()
	for _, leg := range operation.ListLegs() {
		identifiers = append(identifiers, leg.ListIdentifiers()...)
	}
	for _, identifier := range identifiers {
		if first, isUsed := c.money.outcomes[operationKey{signer, identifier}]; isUsed {
			checkedThroughMs = min(checkedThroughMs, c.history.blocks[first.position.Height-1].Header.TimeMs-1)
		}
	}
	return checkedThroughMs
}

// submitRedatedTransfer sends the chosen ID of transfer with a later creation time, as a second import of a file does.
func (s *clients) submitRedatedTransfer(firm int, transfer chain.Operation) {
	c := s.cluster
	if _, isGenerated := chain.ParseGeneratedID(transfer.ID); isGenerated {
		return
	}
	c.scheduleAfter(c.drawDuration(0, 10*time.Second), func() {
		transfer.CreatedAtMs = c.getTimeMs()
		transfer.CheckedThroughMs = s.computeCheckedThroughMs(getFirmName(firm), &transfer) // Excludes version 1.
		s.submitAnywhere(s.signBatch(firm, transfer))
	})
}

// submitWithdraws races submitter's group with withdraws of random firms, which need not be parties.
func (s *clients) submitWithdraws(submitter int, group chain.Operation) {
	c := s.cluster
	for range drawElement(c.random, 0, 0, 1, 2) {
		c.scheduleAfter(c.drawSkewedDuration(2*time.Second), func() {
			withdraw, err := chain.BuildWithdraw(c.getTimeMs(), getFirmName(submitter), group)
			c.checkSetup(err)
			if s.isLoadOn {
				s.submitUntilFinal(c.random.IntN(payerCount), withdraw, nil)
			}
		})
	}
}

// submitDeclaration moves the start of the ledger's memory of firm's keys, if the drawn rules are new.
func (s *clients) submitDeclaration(firm int) {
	base := s.buildOperation(chain.KindDeclareIdentifiers)
	rules := drawElement(s.cluster.random, 0, chain.TxIDIsUniquePerDate)
	declaration, err := chain.BuildDeclaration(base.ID, base.CreatedAtMs, rules)
	s.cluster.checkSetup(err)
	s.submitUntilFinal(firm, declaration, nil)
}

// scheduleKeyLookups looks up each key of an operation within the shortest ID retentions of a random run. A lookup
// must return the operation that first carried the key, until the last one that carried it is older than the horizon.
func (s *clients) scheduleKeyLookups(signerName string, operation chain.Operation) {
	c := s.cluster
	for _, key := range operation.ListIdentifiers()[1:] {
		c.scheduleAfter(c.drawDuration(0, drawElement(c.random, time.Second, 5*time.Second)), func() {
			m := s.drawEndpoint()
			first, isUsed := c.money.outcomes[operationKey{signerName, key}]
			if isUsed && m.isHonest() && m.isReady() {
				c.coverage["lookups of keys"]++
				m.readOutcome(signerName, chain.Operation{ID: key, CreatedAtMs: first.createdAtMs})
			}
		})
	}
}

// startBarrierReads reads the present from random machines, for as long as the load is on.
func (s *clients) startBarrierReads(interval time.Duration) {
	c := s.cluster
	if !s.isLoadOn {
		return
	}
	if m := drawElement(c.random, c.machines...); m.process != nil && m.process.replica != nil && !s.isPaused {
		c.startRead(m)
	}
	c.scheduleAfter(c.drawDuration(0, 2*interval), func() { s.startBarrierReads(interval) })
}
