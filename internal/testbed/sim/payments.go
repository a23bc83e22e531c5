package sim

import (
	"time"

	"github.com/wickerline/wickerline/chain"
)

// startPaymentLoad adds holds, returns and groups at a mean interval, for as long as the load is on.
func (c *cluster) startPaymentLoad(interval time.Duration) {
	if !c.clients.isLoadOn {
		return
	}
	if epochs := c.history.epochs; epochs[len(epochs)-1].Parameters.UsesProtocolV2() {
		drawElement(c.random, c.submitHold, c.submitHold, c.submitReturnedTransfer, c.submitGroup)(
			c.random.IntN(payerCount),
		)
	}
	c.scheduleAfter(c.drawDuration(0, 2*interval), func() { c.startPaymentLoad(interval) })
}

// submitAnswer makes the payee of original submit what build returns, after a random delay.
func (c *cluster) submitAnswer(
	original chain.Operation, build func(id string, createdAtMs int64) (chain.Operation, error),
) {
	c.scheduleAfter(c.drawSkewedDuration(2*time.Second), func() {
		base := c.buildOperation(chain.KindAccept)
		answer, err := build(base.ID, base.CreatedAtMs)
		if c.checkSetup(err); c.clients.isLoadOn {
			c.submitUntilFinal(c.firmsByName[chain.GetAccountFirm(original.Credit)], answer, nil)
		}
	})
}

// submitReturns races returns whose sum may exceed the original.
func (c *cluster) submitReturns(original chain.Operation) {
	for range c.random.IntN(4) {
		c.submitAnswer(original, func(id string, createdAtMs int64) (chain.Operation, error) {
			return chain.BuildReturn(id, createdAtMs, original, 1+c.random.Int64N(original.Amount))
		})
	}
}

// submitHold races accepts, a reject and the expiry, at different validators.
func (c *cluster) submitHold(firm int) {
	hold := c.buildTransfer(firm)
	hold.Kind, hold.ExpiresAtMs = chain.KindHold, hold.CreatedAtMs+1+c.random.Int64N(5000)
	c.submitUntilFinal(firm, hold, func() {
		for range c.random.IntN(4) {
			build := drawElement(c.random, chain.BuildAccept, chain.BuildAccept, chain.BuildReject)
			c.submitAnswer(hold,
				func(id string, createdAtMs int64) (chain.Operation, error) { return build(id, createdAtMs, hold) })
		}
		c.submitReturns(hold)
	})
}

func (c *cluster) submitReturnedTransfer(firm int) {
	transfer := c.buildTransfer(firm)
	c.submitUntilFinal(firm, transfer, func() { c.submitReturns(transfer) })
}

// submitGroup submits legs of several firms and currencies. An approval may be missing, and a payer may
// race the group with its own leg.
func (c *cluster) submitGroup(submitter int) {
	payers, legs := make([]int, 2+c.random.IntN(3)), []chain.Operation{}
	for index := range payers {
		payers[index] = c.random.IntN(payerCount)
		legs = append(legs, c.buildTransfer(payers[index]))
	}
	base := c.buildOperation(chain.KindGroup)
	group, err := chain.BuildGroup(base.ID, base.CreatedAtMs, base.CreatedAtMs+1+c.random.Int64N(10_000), legs)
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
		c.submitAnywhere(c.signBatch(payers[0], legs[0]))
	}
	c.submitUntilFinal(submitter, group, func() { c.submitReturns(legs[0]) })
}
