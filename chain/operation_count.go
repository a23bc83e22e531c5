package chain

// OperationCount is the certified number of a member's operations, with which it can tell that a history omits none.
// See journal/decisions/protocol-6/operation-counts.md.
type OperationCount struct {
	// FirstHeight is that of the first block that Count includes, or 0.
	FirstHeight uint64
	Count       uint64
}

// GetOperationCountKey returns the key of the record of member's OperationCount.
func GetOperationCountKey(member string) string {
	return SchemeRecordPrefix + OperationCountRecords + member + "/"
}

// EncodeValue returns the value of the count's record.
func (c OperationCount) EncodeValue() string {
	return EncodeRecordInteger(int64(c.FirstHeight)) + EncodeRecordInteger(int64(c.Count))
}

// DecodeOperationCount decodes the value of a record of a ledger or of a verified proof, which is empty if it is absent.
func DecodeOperationCount(value string) OperationCount {
	return OperationCount{uint64(DecodeRecordInteger(value)), uint64(DecodeRecordInteger(value[len(value)/2:]))}
}

// VisitCountedMembers calls visit once for each operation and each member whose OperationCount includes it: its signer,
// unless it is refused, and the owners of its accounts, if it is applied. It skips the zero results of a sparse block.
func VisitCountedMembers(batches []*Batch, results []Result, visit func(member string)) {
	for _, batch := range batches {
		for index := range batch.Operations {
			result := &results[index]
			if result.Outcome != 0 && result.Outcome != OutcomeRefused {
				visit(batch.Signer)
			}
			if result.IsApplied() {
				visitOtherOwners(batch.Signer, &batch.Operations[index], visit)
			}
		}
		results = results[len(batch.Operations):]
	}
}

func visitOtherOwners(signer string, operation *Operation, visit func(member string)) {
	if operation.Kind != KindGroup {
		terms := operation.GetTerms()
		payer, payee := GetAccountFirm(terms.Debit), GetAccountFirm(terms.Credit)
		if payer != signer && payer != "" {
			visit(payer)
		}
		if payee != signer && payee != payer && payee != "" {
			visit(payee)
		}
		return
	}
	isVisited := map[string]bool{signer: true}
	for _, leg := range operation.ListLegs() {
		visitOtherOwners(signer, &leg, func(member string) {
			if !isVisited[member] {
				isVisited[member] = true
				visit(member)
			}
		})
	}
}

// CountMemberOperations returns what block adds to the OperationCount of member, if its protocol has one.
func CountMemberOperations(block *CommittedBlock, member string) (count uint64) {
	VisitCountedMembers(block.Batches, block.Results, func(counted string) {
		if counted == member {
			count++
		}
	})
	return count
}
