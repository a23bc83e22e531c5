package audit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// This file has the workload of protocol 5: idempotency keys, generated IDs and withdraw.

const identityScenarioPercent = 8

func (a *audit) startIdentityScenario(random *rand.Rand) {
	s := &paymentScenario{audit: a, random: deriveRandom(random), transfer: a.buildTransfer(random, a.pickFirm(random))}
	s.transfer.Memo = ""
	switch choice := random.IntN(10); {
	case choice < 5:
		a.submitters.Go(s.raceKeys)
	case choice < 8:
		a.submitters.Go(s.raceWithdraw)
	default:
		a.submitters.Go(s.submitGeneratedID)
	}
}

// raceKeys submits operations at once that draw their IDs and keys from the same few identifiers.
func (s *paymentScenario) raceKeys() {
	const identifierCount, operationCount = 5, 4
	for range operationCount {
		var identifiers []string
		for _, suffix := range s.random.Perm(identifierCount)[:1+s.random.IntN(3)] {
			identifiers = append(identifiers, fmt.Sprint(s.transfer.ID, "-key-", suffix))
		}
		o := s.transfer
		o.ID = identifiers[0]
		copy(o.Keys[:], identifiers[s.random.IntN(2):]) // A key may equal the ID.
		o.Amount = 1 + s.random.Int64N(2)
		switch s.random.IntN(10) {
		case 0:
			keys := o.Keys
			o = buildCancel(o)
			o.Keys = keys
		case 1:
			o.Kind = kindHold
			o.ExpiresAtMs = o.CreatedAtMs + maxHoldLifetime.Milliseconds()
		case 2:
			o.Amount = 1 << 50 // More than the supply.
		case 3:
			o = s.buildGroup([]operation{o})
		case 4:
			unchecked := o
			unchecked.CheckedThroughMs = o.CreatedAtMs - 2*idRetention.Milliseconds()
			s.submitByHTTP(s.random, unchecked)
		}
		o.CheckedThroughMs = time.Now().UnixMilli()
		for range 1 + s.random.IntN(2) {
			s.submitByEither(o)
		}
	}
}

// raceWithdraw sends withdraws of a group before it, at the same time or after it. A few come from no party.
func (s *paymentScenario) raceWithdraw() {
	first := s.transfer
	first.Amount = 1 + first.Amount/10
	second := s.buildNext(kindTransfer, getOwner(first.Credit))
	second.Debit = first.Credit
	second.Credit = s.pickFirm(s.random) + "/" + first.Currency
	second.Currency = first.Currency
	second.Amount = first.Amount
	group := s.buildGroup([]operation{first, second})
	buildWithdraw := func(signer string) operation {
		return operation{Signer: signer, ID: computeWithdrawalID(group), Kind: kindWithdraw,
			CreatedAtMs: time.Now().UnixMilli(),
			Payload:     string(encoder{}.addString8(group.Signer).addOperation(group.getContent()))}
	}
	pickParty := func() string { return group.listParties()[s.random.IntN(len(group.listParties()))] }
	if s.random.IntN(4) == 0 {
		<-s.submitBySDK(buildWithdraw(pickParty()))
	}
	done := s.submitByAnySDK(group)
	s.submitByHTTP(s.random, buildWithdraw(s.pickFirm(s.random)))
	<-done
	s.submitByEither(buildWithdraw(pickParty()))
}

// submitGeneratedID also sends the ID with a later creation time, with which it would outlive the ledger's memory.
func (s *paymentScenario) submitGeneratedID() {
	o := s.transfer
	o.ID = fmt.Sprintf("wl.%012x.%019x", o.CreatedAtMs, s.random.Uint64())
	s.submitBySDK(o)
	o.CreatedAtMs++
	s.submitByHTTP(s.random, o)
}

// isProvokedRefusal reports whether the workload has built o so that every block refuses it.
func isProvokedRefusal(o operation) bool {
	return o.hasIDTimeMismatch() ||
		o.CheckedThroughMs > 0 && o.CheckedThroughMs < o.CreatedAtMs-idRetention.Milliseconds() ||
		o.Kind == kindWithdraw && !slices.Contains(o.getWithdrawnGroup().listParties(), o.Signer)
}

func (o operation) requiresVersion2() bool {
	return o.Kind == kindWithdraw || o.hasKeys() || o.hasGeneratedID() || o.CheckedThroughMs > 0 ||
		slices.ContainsFunc(o.listEmbedded(), operation.hasKeys)
}

// selectBatchVersion takes version 1 for half of the batches of plain transfers, as a program of an earlier release
// sends them.
func selectBatchVersion(operations []operation) uint8 {
	isPlain := !slices.ContainsFunc(operations, func(o operation) bool {
		return o.Kind != kindTransfer || o.requiresVersion2()
	})
	if isPlain && rand.IntN(2) == 0 {
		return 1
	}
	return 2
}

// addCheckedThrough states the present time, which is true because the workload never gives an ID a later creation time.
func addCheckedThrough(o operation) operation {
	if o.CheckedThroughMs == 0 && o.needsCheckedThrough() {
		o.CheckedThroughMs = time.Now().UnixMilli()
	}
	return o
}
