package audit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	paymentScenarioPercent = 20
	maxHoldLifetime        = 2500 * time.Millisecond
	longHoldExtension      = 10 * time.Second
)

// paymentScenario is a sequence of dependent operations. It runs in a goroutine of its own.
type paymentScenario struct {
	*audit
	random *rand.Rand
	// transfer is the plaintext from which the scenario derives its operations and their IDs.
	transfer       operation
	operationCount int
}

func (a *audit) startPaymentScenario(random *rand.Rand) {
	s := &paymentScenario{audit: a, random: deriveRandom(random), transfer: a.buildTransfer(random, a.pickFirm(random))}
	switch choice := random.IntN(100); {
	case choice < 35:
		a.submitters.Go(s.raceToEndHold)
	case choice < 50:
		a.submitters.Go(s.returnTransfer)
	case choice < 75:
		a.submitters.Go(s.submitGroup)
	case choice < 97:
		a.submitters.Go(s.submitAsClerk)
	default:
		a.submitters.Go(s.requireHoldsBriefly)
	}
}

func (s *paymentScenario) buildNext(kind uint8, signer string) operation {
	s.operationCount++
	return operation{Signer: signer, Kind: kind, CreatedAtMs: time.Now().UnixMilli(),
		ID: fmt.Sprintf("%s-%s-%d", s.transfer.Signer, s.transfer.ID, s.operationCount)}
}

// buildAnswer returns an accept, a reject or a return of original. A few have the wrong signer.
func (s *paymentScenario) buildAnswer(kind uint8, original operation, amount int64) operation {
	o := s.buildNext(kind, getOwner(original.Credit))
	if s.random.IntN(20) == 0 {
		o.Signer = s.pickFirm(s.random)
	}
	o.Payload, o.Amount = encodeEmbedded(original), amount
	if kind != kindAccept {
		o.Memo = "answer " + o.ID
	}
	return s.encryptMemo(o)
}

// submitByEither sends o through an SDK or through HTTP, and does not wait.
func (s *paymentScenario) submitByEither(o operation) {
	if s.random.IntN(2) == 0 {
		s.submitByAnySDK(o)
	} else {
		s.submitByHTTP(s.random, o)
	}
}

// raceToEndHold answers a hold up to three times at once, often just before its expiry, and sometimes before it opens.
func (s *paymentScenario) raceToEndHold() {
	hold := s.transfer
	hold.Kind, hold.Amount = kindHold, 1+hold.Amount/4
	hold.ExpiresAtMs = hold.CreatedAtMs + 1 + s.random.Int64N(maxHoldLifetime.Milliseconds())
	isLong := s.random.IntN(4) == 0 // It outlasts a fault, and a slow network's accept.
	if isLong {
		hold.ExpiresAtMs += longHoldExtension.Milliseconds()
	}
	hold = s.encryptMemo(hold)
	if done := s.submitByAnySDK(hold); s.random.IntN(8) > 0 {
		<-done
	}
	if !isLong && s.random.IntN(3) == 0 {
		latency := time.Since(time.UnixMilli(hold.CreatedAtMs))
		time.Sleep(time.Until(time.UnixMilli(hold.ExpiresAtMs)) - time.Duration(s.random.Int64N(1+int64(latency))))
	}
	for range s.random.IntN(3) {
		s.submitByEither(s.buildAnswer([]uint8{kindAccept, kindReject}[s.random.IntN(2)], hold, 0))
	}
	if s.random.IntN(4) > 0 {
		<-s.submitBySDK(s.buildAnswer([]uint8{kindAccept, kindReject}[s.random.IntN(2)], hold, 0))
	}
	if s.random.IntN(3) == 0 {
		s.returnConcurrently(hold)
	}
}

// returnConcurrently sends returns whose sum usually exceeds the original, or more small ones than a payment takes.
func (s *paymentScenario) returnConcurrently(original operation) {
	count, limit := 3, original.Amount
	if s.random.IntN(10) == 0 {
		count, limit = 10, 1
	}
	for range count {
		s.submitByEither(s.buildAnswer(kindReturn, original, 1+s.random.Int64N(limit)))
	}
}

func (s *paymentScenario) returnTransfer() {
	transfer := s.encryptMemo(s.transfer)
	<-s.submitBySDK(transfer)
	if s.random.IntN(10) == 0 {
		transfer.Amount *= 2 // The return claims a payment that did not settle in that form.
	}
	s.returnConcurrently(transfer)
}

// submitGroup races a group of several payers against the same leg alone, its cancel, a second group or a
// withdrawal.
func (s *paymentScenario) submitGroup() {
	legs := []operation{s.encryptMemo(s.transfer)}
	for range s.random.IntN(4) {
		previous := legs[len(legs)-1]
		leg := s.buildNext(kindTransfer, getOwner(previous.Credit))
		leg.Currency, leg.Amount, leg.Memo = currencies[s.random.IntN(len(currencies))],
			1+s.random.Int64N(maxAmount), "leg"
		leg.Debit, leg.Credit = leg.Signer+"/"+leg.Currency, s.pickFirm(s.random)+"/"+leg.Currency
		legs = append(legs, s.encryptMemo(leg))
	}
	leg := legs[s.random.IntN(len(legs))]
	group := s.buildGroup(legs)
	done := s.submitByAnySDK(group)
	switch s.random.IntN(8) {
	case 0:
		s.submitByHTTP(s.random, leg)
	case 1:
		s.submitByHTTP(s.random, buildCancel(leg))
	case 2:
		s.submitByHTTP(s.random, s.buildGroup(legs))
	case 3:
		<-done
		s.submitByEither(leg)
	case 4:
		<-done
		s.returnConcurrently(leg)
	case 5: // A payer or a payee withdraws.
		group.Signer = getOwner(leg.Credit)
		s.submitByHTTP(s.random, buildCancel(group))
	}
}

func (s *paymentScenario) buildGroup(legs []operation) operation {
	return s.buildGroupOf(s.transfer.Signer, legs)
}

// buildGroupOf has every payer approve legs, except that a few groups lack the last approval or have a wrong one.
func (s *paymentScenario) buildGroupOf(submitter string, legs []operation) operation {
	group := s.buildNext(kindGroup, submitter)
	group.Payload = encodeEmbedded(legs...)
	group.ExpiresAtMs = group.CreatedAtMs + 1 + s.random.Int64N(4*maxHoldLifetime.Milliseconds())
	var approvers []string
	for _, leg := range legs {
		if leg.Signer != group.Signer && !slices.Contains(approvers, leg.Signer) {
			approvers = append(approvers, leg.Signer)
		}
	}
	for index, approver := range approvers {
		key := s.clients[approver].http.key
		if isLast := index == len(approvers)-1; isLast && s.random.IntN(10) == 0 {
			break
		} else if isLast && s.random.IntN(10) == 0 {
			key = s.clients[group.Signer].http.key
		}
		group = s.addApproval(group, approver, key)
	}
	return group
}

// submitAsClerk signs a transfer, a hold or a group with the key that has limits, with or without a second signature.
func (s *paymentScenario) submitAsClerk() {
	o, clients := s.transfer, s.clients[s.transfer.Signer]
	switch s.random.IntN(4) {
	case 0:
		o.Kind, o.ExpiresAtMs = kindHold, o.CreatedAtMs+maxHoldLifetime.Milliseconds()
	case 1: // Each leg alone is within the limits more often than their sum.
		o.Amount, o.Memo = 1+o.Amount/2, ""
		second := o
		second.ID += "-second"
		o = s.buildGroup([]operation{o, second})
	}
	o = s.encryptMemo(o)
	switch s.random.IntN(4) {
	case 0:
		o = s.addApproval(o, o.Signer, clients.http.key)
	case 1: // The batch's own key is no second signature.
		o = s.addApproval(o, o.Signer, clients.clerkKey)
	}
	s.submitWithKey(s.random, clients.clerkKey, o)
}

func (s *paymentScenario) requireHoldsBriefly() {
	for _, kind := range []uint8{kindRequireHolds, kindAllowTransfers} {
		o := s.buildNext(kind, s.transfer.Signer)
		o.Credit = o.Signer + "/JPY"
		<-s.submitBySDK(o)
	}
}

// checkPaymentInvariants states the promises of docs/reference/guarantees.md on the chain's own results, without the
// model. That no group settles in part follows from the checks of balances and entries.
func checkPaymentInvariants(r *record, report reporter) {
	isOpen, returnableAmounts, isPaid := map[operation]bool{}, map[operation]int64{}, map[operationKey]bool{}
	for _, b := range r.Chain {
		for index, signed := range b.Operations {
			if !b.Results[index].isApplied() {
				continue
			}
			o, embedded := signed.getContent(), signed.listEmbedded()
			for _, settled := range append(o.listLegs(), o) {
				if isPaid[settled.getKey()] {
					report("%v settled again in block %d", settled, b.Height)
				}
				isPaid[settled.getKey()] = true
				if settled.Kind == kindTransfer {
					returnableAmounts[settled] = settled.Amount
				}
			}
			switch o.Kind {
			case kindHold:
				isOpen[o] = true
			case kindAccept, kindReject:
				hold := embedded[0]
				if !isOpen[hold] || b.TimeMs >= hold.ExpiresAtMs {
					report("%v in block %d ended %v, which was not open", o, b.Height, hold)
				}
				delete(isOpen, hold)
				if o.Kind == kindAccept {
					returnableAmounts[hold] = hold.Amount
				}
			case kindReturn:
				if returnableAmounts[embedded[0]] -= o.Amount; returnableAmounts[embedded[0]] < 0 {
					report("%v in block %d returned more than %v", o, b.Height, embedded[0])
				}
			}
		}
	}
}
