package ledger

import (
	"fmt"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/prepared"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

// checkLaterRules returns why batch would meet a fault of protocol 5 that protocol 6 corrects, or could not enter a
// block of protocol 6.
func checkLaterRules(s *state, batch *chain.Batch) error {
	rules := s.registry.governance
	cost, _ := prepared.GetCost(batch)
	if cost[quota.Governance] > 0 {
		if limit := quota.ComputeBlockChangeLimit(rules.CountEntries()); cost[quota.Governance] > limit {
			return fmt.Errorf("its changes cost %d, and those of a block at most %d; submit them singly",
				cost[quota.Governance], limit)
		}
		for _, change := range prepared.ListChanges(batch) {
			if err := governance.CheckNewChange(rules, change); err != nil {
				return err
			}
		}
	}
	if !rules.Protocol.HasPaymentIdentity || rules.Protocol.BoundsPayerHolds ||
		cost[quota.Cancels] == 0 && prepared.CountHolds(batch) == 0 {
		return nil
	}
	return checkHoldsAndWithdraws(s, batch)
}

// checkHoldsAndWithdraws is the part of checkLaterRules that reads the open holds of protocol 5.
func checkHoldsAndWithdraws(s *state, batch *chain.Batch) error {
	rules, records := s.registry.governance, &recordWriter{tree: s.records}
	laterProtocol := chain.GetProtocol(chain.ProtocolV6)
	holdCount := records.getInteger(holdCountPrefix + batch.Signer)
	for index := range batch.Operations {
		switch operation := &batch.Operations[index]; {
		case operation.Kind == chain.KindWithdraw:
			if _, isAmbiguous := findAmbiguousHold(&rules.Protocol, records, batch.Signer, operation.ID); isAmbiguous {
				return fmt.Errorf("withdraw %s has the ID of an open hold of %s, so it cannot stop its group",
					operation.ID, batch.Signer)
			}
		case operation.Kind != chain.KindHold:
		case !rules.ReceivesPayments(batch.Signer) && rules.IsAdministered(batch.Signer):
			return fmt.Errorf("an administrator's hold cannot be accepted before protocol %d; pay by a transfer, or "+
				"by a group that the payee approves", chain.ProtocolV6)
		case mayReachMemoryTier(holdCount) && records.isAtHoldLimit(laterProtocol, operation, s.records) &&
			!records.isAtHoldLimit(rules.Protocol, operation, s.records):
			return fmt.Errorf("%s has %d open holds, and can open hold %s once some have ended", batch.Signer,
				holdCount, operation.ID)
		}
	}
	return nil
}

// countPreconditionLookups returns the most records that a block reads for the preconditions of batch, which no limit
// of protocol 5 counts.
func countPreconditionLookups(protocol *chain.Protocol, batch *chain.Batch) (count int) {
	const lookupsPerPayment = 3
	if !batch.RequiresProtocolV3 || protocol.SkipsPreconditionLookups {
		return 0
	}
	for index := range batch.Operations {
		if operation := &batch.Operations[index]; operation.Precondition != "" {
			count += lookupsPerPayment * len(operation.GetPrecondition().SecondKeys)
		}
	}
	return count
}
