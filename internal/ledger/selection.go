package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
	"github.com/wickerline/wickerline/internal/ledger/prepared"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

var (
	// ErrInvalidBlock means that a block has a batch that its protocol or a quota does not allow.
	ErrInvalidBlock = errors.New("invalid block")
	// ErrRequiresLaterProtocol means that the protocol in force cannot decode a batch.
	ErrRequiresLaterProtocol = errors.New("batch has an operation that requires protocol")

	errActivationInProgress = errors.New("changes wait until the announced protocol version has started")
)

// CheckBatchProtocol returns ErrRequiresLaterProtocol, followed by the version, if protocol cannot decode batch.
func CheckBatchProtocol(batch *chain.Batch, protocol chain.Protocol) error {
	switch {
	case batch.IsVersion2 && !protocol.HasPaymentIdentity:
		return fmt.Errorf("%w %d", ErrRequiresLaterProtocol, chain.ProtocolV5)
	case batch.RequiresProtocolV3 && !protocol.HasPreconditions:
		return fmt.Errorf("%w %d", ErrRequiresLaterProtocol, chain.ProtocolV3)
	case batch.RequiresProtocolV2 && !protocol.HasPaymentOperations:
		return fmt.Errorf("%w %d", ErrRequiresLaterProtocol, chain.ProtocolV2)
	}
	return nil
}

// Selection decides which batches a block may hold. A proposer adds batches to it in block order, and
// Execute applies the same rules to a proposal. It is valid until the next Commit.
type Selection struct {
	ledger *Ledger
	input  Input
	state  *state // At the start of the block.
	logs   [logCount]*logWriter
	meter  *quota.Meter // Nil under protocol 1.
	// signerCosts has one element per added batch; it is zero if the proposer paid.
	signerCosts []quota.Cost
	changes     blockChanges
	// isActivating means that the epoch of a later protocol is announced, and has not started.
	isActivating bool
}

// BeginSelection starts the block that input describes, without its batches, on top of parent.
func (l *Ledger) BeginSelection(parent *Execution, input Input) (*Selection, error) {
	base, branch, err := l.findBase(parent, input.Height)
	if err != nil {
		return nil, err
	}
	next, rules := l.beginState(base, input)
	s := l.newSelection(next, branch, input, 0)
	s.isActivating = rules.Parameters.ProtocolVersion > rules.Protocol.Version
	return s, nil
}

func (l *Ledger) newSelection(next *state, branch []*Execution, input Input, operationCount int) *Selection {
	s := &Selection{ledger: l, input: input, state: next, signerCosts: make([]quota.Cost, 0, len(input.Batches))}
	for kind, expectedCount := range [logCount]int{idLog: operationCount, batchLog: len(input.Batches)} {
		s.logs[kind] = newLogWriter(kind, next.logs[kind], branch, expectedCount)
	}
	if next.getProtocol().HasQuotas {
		s.meter = next.usage.BeginBlock(next.registry.governance, input.TimeMs)
	}
	return s
}

// Add appends batch to the block, or changes nothing and returns why it is invalid or an honest proposer leaves it out.
// isCommitted is the result of FindCommittedBatches, so that Add reads no disk.
func (s *Selection) Add(batch *chain.Batch, isCommitted bool) error {
	rules := s.state.registry.governance
	charge := s.computeCharge(batch, isCommitted)
	if rules.Protocol.HasPaymentIdentity {
		charge.operationCount += countPreconditionLookups(&rules.Protocol, batch)
	}
	err := cmp.Or(s.checkCharge(batch, charge), checkAcceptable(s.ledger, batch, s.state),
		s.checkReserve(batch, charge), s.checkBlockChanges(batch))
	if err != nil {
		return err
	}
	if charge.cost[quota.Cancels] > 0 && charge.cost[quota.Volume] == 0 && !hasReliefCost(batch) {
		return &quota.ExceededError{Member: batch.Signer, Quota: quota.Volume.String()}
	}
	// A change could neither postpone the activation any more, nor have its stake counted for the declarations.
	if s.isActivating && slices.ContainsFunc(batch.Operations, isChange) {
		return errActivationInProgress
	}
	if cost := charge.cost[quota.Replay]; cost > 0 &&
		!s.ledger.replayShares.tryCharge(s.meter, charge.payer, batch.Signer, cost, rules.CountMembers(), s.input.TimeMs) {
		return &quota.ExceededError{Member: batch.Signer, Quota: quota.Replay.String()}
	}
	s.applyCharge(batch, charge)
	return nil
}

// addInput adds the batches of the block. It looks them up together, so that the cache misses overlap.
func (s *Selection) addInput() error {
	var firstLive [logCount]uint64
	for kind, log := range s.logs {
		firstLive[kind] = log.firstLive
	}
	heights := make([]uint64, len(s.input.Batches))
	if s.meter != nil {
		var err error
		if heights, err = s.ledger.indexes.findBatchHeights(s.input.Batches, firstLive); err != nil {
			s.ledger.recordDamage("look up a batch", err)
			return fmt.Errorf("look up the batches of block %d: %w", s.input.Height, err)
		}
	}
	for index, batch := range s.input.Batches {
		charge := s.computeCharge(batch, heights[index] > 0)
		if s.input.IsProposal {
			if err := s.checkCharge(batch, charge); err != nil {
				return err
			}
		}
		s.applyCharge(batch, charge)
	}
	return nil
}

func (s *Selection) applyCharge(batch *chain.Batch, charge batchCharge) {
	if s.meter == nil {
		return
	}
	s.changes.addBatch(batch)
	if charge.cost[quota.Governance] > 0 && charge.cost[quota.Volume] == 0 && s.state.getProtocol().ChargesStoredBytes {
		charge.cost[quota.Volume] = quota.ComputeChangeVolume(batch) // checkReserve has allowed an overdraft.
	}
	s.meter.Charge(charge.payer, charge.cost, charge.operationCount)
	if charge.cost[quota.Replay] > 0 {
		charge.cost = quota.Cost{}
	} else {
		record := idindex.Record{Key: getBatchKey(batch), Position: chain.Position{Height: s.input.Height}}
		s.logs[selectBatchLog(batch)].getBlockTable().Add(&record)
	}
	s.signerCosts = append(s.signerCosts, charge.cost)
}

type batchCharge struct {
	payer          string
	cost           quota.Cost
	operationCount int
}

func (s *Selection) computeCharge(batch *chain.Batch, isCommitted bool) (charge batchCharge) {
	if s.meter == nil {
		return charge
	}
	charge.payer = batch.Signer
	charge.cost, charge.operationCount = prepared.GetCost(batch)
	var foldedIDs quota.FoldedIDCounts
	if s.state.getProtocol().FoldsIDs {
		foldedIDs = prepared.GetFoldedIDCounts(batch)
		charge.cost.Add(foldedIDs.ComputeCost(), 1)
	}
	if isCommitted || s.isReplay(batch) {
		charge.payer, charge.cost = s.input.Proposer, charge.cost.ConvertToReplay()
	} else if relief, hasRelief := s.state.findReliefCost(batch); hasRelief {
		if s.meter.IsWithoutCapacity(charge.payer) {
			charge.cost = relief
		}
	} else if s.state.getProtocol().HasPaymentRecords {
		charge.cost[quota.Load] += quota.ListedHoldWeight * int64(prepared.CountHolds(batch))
	}
	if s.state.getProtocol().HasDiskBudget {
		charge.operationCount = prepared.CountLookups(batch) + foldedIDs.All
	}
	return charge
}

// findReliefCost returns what the signer of batch pays if its Load or Volume is empty, unless it must wait.
func (s *state) findReliefCost(batch *chain.Batch) (relief quota.Cost, found bool) {
	cost, operationCount := prepared.GetCost(batch)
	switch protocol := s.getProtocol(); {
	case cost[quota.Cancels] == 0:
		return quota.Cost{}, false
	case protocol.ChargesStoredBytes:
		return prepared.GetReliefCost(batch), hasReliefCost(batch)
	default:
		return cost.ConvertToCancels(), protocol.HasQuotaRelief && cost.HasOnlyCancels(operationCount)
	}
}

// hasReliefCost reports whether protocol 6 lets batch pay from Cancels alone. Validators propose no other that would.
func hasReliefCost(batch *chain.Batch) bool { return prepared.GetReliefCost(batch) != quota.Cost{} }

func (s *Selection) checkCharge(batch *chain.Batch, charge batchCharge) error {
	err := CheckBatchProtocol(batch, *s.state.getProtocol())
	if err == nil && s.meter != nil {
		err = s.meter.Check(charge.payer, charge.cost, charge.operationCount)
	}
	if err == nil && s.state.getProtocol().ReservesOwnChanges {
		err = s.checkReserve(batch, charge)
	}
	if err == nil && s.state.getProtocol().BoundsBlockChanges {
		err = s.checkBlockChanges(batch)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidBlock, err)
	}
	return nil
}

// checkReserve refuses a batch that would take from the reserves for its signer's own changes.
func (s *Selection) checkReserve(batch *chain.Batch, charge batchCharge) error {
	amount := charge.cost[quota.Governance]
	if amount == 0 {
		return nil
	}
	return s.meter.CheckChanges(buildChangeCharge(s.ledger, s.state.registry.governance, batch, amount, s.input.TimeMs))
}

func (s *Selection) checkBlockChanges(batch *chain.Batch) error {
	return s.changes.checkBatch(batch, quota.ComputeBlockChangeLimit(s.state.registry.governance.CountEntries()))
}

// isReplay reports whether the proposer pays for a batch that no committed block holds. A signer pays once for each batch
// that it has signed and that can still execute; otherwise a proposer could empty its buckets with its old batches.
func (s *Selection) isReplay(batch *chain.Batch) bool {
	rules := s.state.registry.governance
	if isObsolete(batch, rules, s.input.TimeMs, s.state.horizonMs) ||
		rules.Protocol.ReservesOwnChanges && misusesScreeningKey(batch, rules) {
		return true
	}
	log := s.logs[selectBatchLog(batch)]
	_, isInBranch := idindex.Find(log.tables, getBatchKey(batch), log.firstLive)
	return isInBranch
}

func isObsolete(batch *chain.Batch, rules *governance.State, timeMs, horizonMs int64) bool {
	return batch.DeadlineMs < timeMs || prepared.GetLatestCreationMs(batch) < horizonMs ||
		!rules.HasPaymentKey(batch.Signer, batch.Key)
}

func getBatchKey(batch *chain.Batch) idindex.Key { return idindex.Key(batch.ID[:]) }

// selectBatchLog returns the log that remembers batch until it is obsolete. Most batches expire soon
// after their operations were created, and need not be kept for the whole ID retention.
func selectBatchLog(batch *chain.Batch) int {
	if batch.DeadlineMs-prepared.GetLatestCreationMs(batch) <= batchRetentionMs/2 {
		return batchLog
	}
	return idLog
}

// finishUsage returns the buckets after the block, which r has executed.
func (s *Selection) finishUsage(r *blockRun) quota.Usage {
	start := 0
	for index, batch := range s.input.Batches {
		if batchResults := r.Results[start:][:len(batch.Operations)]; s.state.getProtocol().HasDiskBudget {
			s.meter.ChargeLookups(batch, s.signerCosts[index], prepared.CountLookups(batch), batchResults,
				func(offset int) int { return countOldRecords(r, start+offset, batch.Signer, &batch.Operations[offset]) })
		} else {
			s.meter.ChargeWaste(batch.Signer, s.signerCosts[index], batchResults)
		}
		start += len(batch.Operations)
	}
	return s.meter.Finish()
}
