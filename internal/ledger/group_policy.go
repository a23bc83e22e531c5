package ledger

import (
	"errors"
	"fmt"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/prepared"
)

// Under protocol 3 an approver that has used a group's ID cannot cancel the group, and gets the outcome of its own
// operation. The results of that protocol are frozen, so honest validators neither admit nor propose such a group. See
// journal/pooled-group-settles-after-cancel.md.

var errGroupIDUsed = errors.New("an approver uses the ID of a group in this block or an earlier one")

func sharesGroupIDs(protocol *chain.Protocol) bool {
	return protocol.HasFinalGroups && !protocol.SeparatesGroupIDs
}

// listApproverIDs returns the ID of each group of batch in the scope of each of its approvers but the signer.
func listApproverIDs(batch *chain.Batch) (ids []scopedID) {
	for index := range batch.Operations {
		group := &batch.Operations[index]
		if group.Kind != chain.KindGroup {
			continue
		}
		for _, approval := range group.ListApprovals() {
			if approval.Approver != batch.Signer {
				ids = append(ids, scopedID{approval.Approver, group.ID})
			}
		}
	}
	return ids
}

// checkGroupIDs returns ErrUnacceptableBatch if batch has a new group whose ID one of its approvers has used. A
// cancelled ID does not count, since the ledger rejects that group. Any other error is a failed read.
func checkGroupIDs(reader idReader, batch *chain.Batch) error {
	if !sharesGroupIDs(reader.state.getProtocol()) {
		return nil
	}
	approverIDs := listApproverIDs(batch)
	outcomes, err := reader.findOutcomes(approverIDs)
	if err != nil {
		return err
	}
	var usedIDs, submitterIDs []scopedID
	for index, id := range approverIDs {
		if isExecuted(outcomes[index]) {
			usedIDs = append(usedIDs, id)
			submitterIDs = append(submitterIDs, scopedID{batch.Signer, id.id})
		}
	}
	if outcomes, err = reader.findOutcomes(submitterIDs); err != nil {
		return err
	}
	for index, used := range usedIDs {
		if outcomes[index] == 0 {
			return fmt.Errorf("%w: %s has used the id %q, so it could not cancel that group before protocol %d; "+
				"make the group again with another id", ErrUnacceptableBatch, used.signer, used.id, chain.ProtocolV4)
		}
	}
	return nil
}

// checkApprovers applies checkGroupIDs to a batch that follows the added ones.
func (s *Selection) checkApprovers(batch *chain.Batch) error {
	if !sharesGroupIDs(s.state.getProtocol()) {
		return nil
	}
	approverIDs := listApproverIDs(batch)
	if len(approverIDs) == 0 {
		return nil
	}
	if prepared.IsSuperseded(batch) {
		return errGroupIDUsed
	}
	for _, id := range approverIDs {
		if s.addedIDs.containsID(id) {
			return errGroupIDUsed
		}
	}
	err := checkGroupIDs(s.reader, batch)
	if errors.Is(err, ErrUnacceptableBatch) {
		prepared.MarkSuperseded(batch)
	}
	return err
}

// signerIDSet holds the IDs that batches can consume for their own signers, other than by a cancel. It indexes a
// signer's batches at the first lookup, so a block without groups pays for none.
type signerIDSet struct {
	unindexedBatches map[string][]*chain.Batch // By signer.
	ids              map[scopedID]bool
}

func (s *signerIDSet) addBatch(batch *chain.Batch) {
	if s.ids == nil {
		s.ids = map[scopedID]bool{}
		s.unindexedBatches = map[string][]*chain.Batch{}
	}
	s.unindexedBatches[batch.Signer] = append(s.unindexedBatches[batch.Signer], batch)
}

func (s *signerIDSet) containsID(id scopedID) bool {
	for _, batch := range s.unindexedBatches[id.signer] {
		for index := range batch.Operations {
			s.indexOperation(id.signer, &batch.Operations[index])
		}
	}
	delete(s.unindexedBatches, id.signer)
	return s.ids[id]
}

func (s *signerIDSet) indexOperation(signer string, operation *chain.Operation) {
	if operation.Kind != chain.KindCancel {
		s.ids[scopedID{signer, operation.ID}] = true
	}
	if operation.Kind != chain.KindGroup {
		return
	}
	for _, leg := range operation.ListLegs() {
		if leg.GetPayer() == signer {
			s.ids[scopedID{signer, leg.ID}] = true
		}
	}
}
