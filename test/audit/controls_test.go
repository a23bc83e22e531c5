package audit

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// This file has the preconditions of protocol 4 and the daily limits: their workload, their part of the model, and a
// check without the model.

const (
	controlScenarioPercent = 8
	dailyCurrency          = "EUR"
	dailyAmount            = 2 * maxAmount
	// formMarker is in the ID of every form of a payment. The text before it names the payment.
	formMarker = "~"
	idKeyBytes = 16
)

// setDailyLimits gives each firm's third key its daily limit.
func (a *audit) setDailyLimits() {
	a.changeMutex.Lock()
	defer a.changeMutex.Unlock()
	var height uint64
	for members := range slices.Chunk(a.members, firmsPerChange) {
		var actions []action
		for _, member := range members {
			key := getPublicKey(a.clients[member.Name].dailyKey)
			role := encoder{}.addBytes(key[:]).addUint8(3).addUint32(1).addString8(dailyCurrency).
				addInt64(0).addInt64(0).addInt64(dailyAmount)
			actions = append(actions, action{Kind: "set_key_role", Name: member.Name, Suffix: role})
		}
		height = a.submitChange(actions)
	}
	a.dailyLimitsHeight.Store(height)
	// A slow machine may not reach any limit by the sums of the workload.
	random := rand.New(rand.NewPCG(*seed, height))
	for _, member := range a.members[:min(len(a.members), 4)] {
		s := &paymentScenario{audit: a, random: deriveRandom(random), transfer: a.buildTransfer(random, member.Name)}
		s.transfer.Memo = ""
		s.transfer.Amount = dailyAmount + 1
		s.submitWithDailyLimit()
	}
}

func (a *audit) startControlScenario(random *rand.Rand) {
	s := &paymentScenario{audit: a, random: deriveRandom(random), transfer: a.buildTransfer(random, a.pickFirm(random))}
	s.transfer.Memo = ""
	if random.IntN(4) == 0 || a.sendsNoPreconditions.Load() {
		a.submitters.Go(s.submitWithDailyLimit)
	} else {
		a.submitters.Go(s.raceForms)
	}
}

func (s *paymentScenario) submitWithDailyLimit() {
	o := s.transfer
	o.Currency = dailyCurrency
	o.Debit = o.Signer + "/" + dailyCurrency
	o.Credit = getOwner(o.Credit) + "/" + dailyCurrency
	if s.random.IntN(3) == 0 {
		o.Kind = kindHold
		o.ExpiresAtMs = o.CreatedAtMs + maxHoldLifetime.Milliseconds()
	}
	s.submitWithKey(s.random, s.clients[o.Signer].dailyKey, o)
}

// raceForms submits up to three forms of one payment, as machines do that have compared the same blocks. One form has
// the shared identifier as its ID, and the others as their second ID. Some follow a receipt or race with a cancel.
func (s *paymentScenario) raceForms() {
	height := s.getKnownHeight()
	shared := operationKey{s.transfer.Signer, s.transfer.ID + formMarker}
	suffixes := []string{"", "a", "b"}
	for _, index := range s.random.Perm(len(suffixes))[:2+s.random.IntN(2)] {
		o := s.transfer
		o.ID = shared.ID + suffixes[index]
		var secondKey string
		if o.ID != shared.ID {
			secondKey = computeIDKey(shared)
		}
		if s.random.IntN(8) == 0 {
			s.submitByEither(buildCancel(o))
		}
		switch s.random.IntN(5) {
		case 0:
			o.Kind = kindHold
			o.ExpiresAtMs = o.CreatedAtMs + maxHoldLifetime.Milliseconds()
		case 1:
			o = s.buildGroup([]operation{o})
		}
		o.Precondition = string(encoder{}.addInt64(int64(height)).addString8(secondKey))
		if s.random.IntN(3) == 0 {
			<-s.submitBySDK(o)
		} else {
			s.submitByEither(o)
		}
	}
}

func computeIDKey(key operationKey) string {
	digest := computeTaggedHash("id-key", encoder{}.addString8(key.Signer).addBytes([]byte(key.ID)))
	return string(digest[:idKeyBytes])
}

type alias struct {
	signer, sharedKey string
	amount            int64
}

type aliasRecord struct {
	id     string
	height uint64
}

// conditionalPayment is the one payment of an operation of raceForms.
type conditionalPayment struct {
	alias
	id             string
	comparedHeight uint64
	hasSecondID    bool
}

func decodeConditionalPayment(o operation) conditionalPayment {
	payment := append(o.listLegs(), o)[0]
	d := decoder{data: []byte(o.Precondition)}
	height := d.readUint64()
	secondKey := d.readString8()
	return conditionalPayment{
		alias: alias{o.Signer, cmp.Or(secondKey, computeIDKey(payment.getKey())), payment.Amount},
		id:    payment.ID, comparedHeight: height, hasSecondID: secondKey != "",
	}
}

func (m *ledgerModel) isPreconditionMet(o operation, actual result) bool {
	if o.Precondition == "" {
		return true
	}
	p := decodeConditionalPayment(o)
	// The ledger also refuses a height after which it may have forgotten an ID, which it does in segments.
	if actual.Reason == reasonPreconditionFailed &&
		m.isTooOld(m.record.Chain[p.comparedHeight].TimeMs+maxSkewMs-max(m.retentionMs/16, 1000)) {
		return false
	}
	second := m.consumed[m.idsByKey[p.sharedKey]]
	if p.hasSecondID && second.Position.Height > p.comparedHeight && second.Result.Outcome != outcomeCancelled {
		return false
	}
	record := m.aliases[p.alias]
	return record.height <= p.comparedHeight || record.id == p.id
}

func (m *ledgerModel) recordAliases(o operation, height uint64, isCancelled bool) {
	if o.Precondition == "" {
		return
	}
	if p := decodeConditionalPayment(o); p.hasSecondID || isCancelled {
		m.aliases[p.alias] = aliasRecord{p.id, height}
	}
}

type dailySumKey struct {
	paymentKey hash
	day        int64
}

func (m *ledgerModel) getDailySumKey(paymentKey hash) dailySumKey {
	return dailySumKey{paymentKey, m.timeMs / (24 * time.Hour).Milliseconds()}
}

// exceedsDailyLimit covers what submitWithDailyLimit signs.
func (m *ledgerModel) exceedsDailyLimit(o operation, batchKey hash) bool {
	return m.record.PaymentKeys[batchKey].HasDailyLimit && m.dailySums[m.getDailySumKey(batchKey)]+o.Amount > dailyAmount
}

func checkPaymentForms(r *record, report reporter) {
	settledHeights := map[operationKey]uint64{}
	for _, b := range r.Chain {
		for index, o := range b.Operations {
			payment := append(o.listLegs(), o)[0]
			name, _, isForm := strings.Cut(payment.ID, formMarker)
			if !isForm || !b.Results[index].isApplied() {
				continue
			}
			key := operationKey{payment.Signer, name}
			if height, found := settledHeights[key]; found {
				report("%v settled in block %d, and another form of it in block %d", payment, b.Height, height)
			}
			settledHeights[key] = b.Height
		}
	}
}
