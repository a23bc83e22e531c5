package sim

import (
	"time"

	"github.com/wickerline/wickerline/chain"
)

// startPaymentLoad adds holds, returns and groups at a mean interval, for as long as the load is on.
func (s *clients) startPaymentLoad(interval time.Duration) {
	c := s.cluster
	if !s.isLoadOn {
		return
	}
	epochs := c.history.epochs
	if epochs[len(epochs)-1].Parameters.GetProtocol().HasPaymentOperations && !s.isSaturated() {
		drawElement(c.random, s.submitHold, s.submitHold, s.submitReturnedTransfer, s.submitGroup)(
			c.random.IntN(payerCount),
		)
		if s.usesPaymentIdentity() && c.drawChance(0.05) {
			s.submitDeclaration(c.random.IntN(payerCount))
		}
	}
	c.scheduleAfter(c.drawDuration(0, 2*interval), func() { s.startPaymentLoad(interval) })
}

// submitAnswer makes the payee of original submit what build returns, after a random delay.
func (s *clients) submitAnswer(
	original chain.Operation, build func(id string, createdAtMs int64) (chain.Operation, error),
) {
	c := s.cluster
	c.scheduleAfter(c.drawSkewedDuration(2*time.Second), func() {
		base := s.buildOperation(chain.KindAccept)
		answer, err := build(base.ID, base.CreatedAtMs)
		if c.checkSetup(err); s.isLoadOn {
			s.submitUntilFinal(c.firmsByName[chain.GetAccountFirm(original.Credit)], answer, nil)
		}
	})
}

// submitReturns races returns whose sum may exceed the original.
func (s *clients) submitReturns(original chain.Operation) {
	for range s.cluster.random.IntN(4) {
		s.submitAnswer(original, func(id string, createdAtMs int64) (chain.Operation, error) {
			answer, err := chain.BuildReturn(id, createdAtMs, original, 1+s.cluster.random.Int64N(original.Amount))
			s.addKeys(s.cluster.firmsByName[chain.GetAccountFirm(original.Credit)], &answer, keyReuseRate)
			return answer, err
		})
	}
}

// submitHold races accepts, a reject and the expiry, at different validators.
func (s *clients) submitHold(firm int) {
	c := s.cluster
	hold := s.buildTransfer(firm)
	hold.Kind, hold.ExpiresAtMs = chain.KindHold, hold.CreatedAtMs+1+c.random.Int64N(5000)
	s.addKeys(firm, &hold, keyReuseRate)
	s.submitUntilFinal(firm, hold, func() {
		for range c.random.IntN(4) {
			build := drawElement(c.random, chain.BuildAccept, chain.BuildAccept, chain.BuildReject)
			s.submitAnswer(hold,
				func(id string, createdAtMs int64) (chain.Operation, error) { return build(id, createdAtMs, hold) })
		}
		s.submitReturns(hold)
	})
}

func (s *clients) submitReturnedTransfer(firm int) {
	transfer := s.buildTransfer(firm)
	s.addKeys(firm, &transfer, keyReuseRate)
	s.submitUntilFinal(firm, transfer, func() { s.submitReturns(transfer) })
}

// submitGroup submits legs of several firms and currencies. An approval may be missing, and a payer may
// race the group with its own leg.
func (s *clients) submitGroup(submitter int) {
	c := s.cluster
	payers, legs := make([]int, 2+c.random.IntN(3)), []chain.Operation{}
	for index := range payers {
		payers[index] = c.random.IntN(payerCount)
		legs = append(legs, s.buildTransfer(payers[index]))
		s.addKeys(payers[index], &legs[index], 0) // The group's creation time states that the leg's keys are unused.
	}
	base := s.buildOperation(chain.KindGroup)
	aliasedLegs := make([]chain.Operation, len(legs))
	for index, leg := range legs {
		aliasedLegs[index] = s.addAlias(leg.GetPayer(), leg)
	}
	group, err := chain.BuildGroup(base.ID, base.CreatedAtMs, base.CreatedAtMs+1+c.random.Int64N(10_000), aliasedLegs)
	c.checkSetup(err)
	for _, payer := range payers {
		name, key := getFirmName(payer), getPaymentKey(payer)
		signature := key.Sign(chain.BuildApprovalMessage(c.chainID, group.ComputeDigest(getFirmName(submitter)), name))
		if c.drawChance(0.95) {
			c.checkSetup(
				group.AddApproval(chain.Approval{Approver: name, Key: key.GetPublicKey(), Signature: signature}),
			)
		}
	}
	if c.drawChance(0.2) {
		s.submitAnywhere(s.signBatch(payers[0], legs[0]))
	}
	s.submitUntilFinal(submitter, group, func() { s.submitReturns(legs[0]) })
	if s.usesPaymentIdentity() {
		s.submitWithdraws(submitter, group)
	}
}
