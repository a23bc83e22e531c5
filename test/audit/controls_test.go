package audit

import (
	"math/rand/v2"
	"slices"
	"time"
)

// This file has the daily limits: their workload, and their part of the model.

const (
	controlScenarioPercent = 8
	dailyCurrency          = "EUR"
	dailyAmount            = 2 * maxAmount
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
	a.submitters.Go(s.submitWithDailyLimit)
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
