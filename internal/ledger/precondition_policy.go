package ledger

import (
	"errors"
	"fmt"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
	"github.com/wickerline/wickerline/internal/ledger/prepared"
)

// Under protocol 3 the precondition of a payment with a second ID misses a form that has the payment's ID as its second
// ID. The results of that protocol are frozen, so an honest proposer leaves out a batch that protocol 4 would refuse for
// this reason. The batch expires, and its sender compares again. See journal/forms-before-an-activation.md.

var errSupersededPayment = errors.New("a payment's ID is the second ID of a payment that its precondition does not cover")

// paymentForm is a payment with a second ID, whose operation has a precondition.
type paymentForm struct {
	paymentAlias
	operation *chain.Operation
	height    uint64 // That of the precondition.
	// ownAliasKey is the record that protocol 3 does not read.
	ownAliasKey idindex.Key
}

func (f *paymentForm) readsOwnAlias() bool { return f.operation.Kind != chain.KindReturn }

// listForms returns the forms of batch in order, or nil unless protocol misses their own aliases.
func listForms(batch *chain.Batch, protocol *chain.Protocol) (forms []paymentForm) {
	if !batch.RequiresProtocolV3 || protocol.BoundsPreconditions {
		return nil
	}
	for index := range batch.Operations {
		operation := &batch.Operations[index]
		if operation.Precondition == "" {
			continue
		}
		precondition := operation.GetPrecondition()
		for _, alias := range listAliases(batch.Signer, operation, precondition.SecondKeys) {
			if alias.hasSecondID() {
				ownAliasKey := computeAliasKey(batch.Signer, alias.ownKey, alias.amount)
				forms = append(forms, paymentForm{alias, operation, precondition.Height, ownAliasKey})
			}
		}
	}
	return forms
}

// removeRepeats returns signer's forms without those whose operations neither check a precondition nor record an alias.
func removeRepeats(reader idReader, signer string, forms []paymentForm) (remaining []paymentForm, err error) {
	ids := make([]scopedID, len(forms))
	for index := range forms {
		ids[index] = scopedID{signer, forms[index].operation.ID}
	}
	outcomes, err := reader.findOutcomes(ids)
	for index, outcome := range outcomes {
		if !isExecuted(outcome) {
			remaining = append(remaining, forms[index])
		}
	}
	return remaining, err
}

// findFormPair returns two operations among forms of which the earlier one records the own alias of the later, or nils.
func findFormPair(forms []paymentForm) (earlier, later *chain.Operation) {
	firstByRecordKey := make(map[idindex.Key]*chain.Operation, len(forms))
	for index := range forms {
		form := &forms[index]
		if first := firstByRecordKey[form.ownAliasKey]; first != nil && first != form.operation && form.readsOwnAlias() {
			return first, form.operation
		}
		if firstByRecordKey[form.recordKey] == nil {
			firstByRecordKey[form.recordKey] = form.operation
		}
	}
	return nil, nil
}

// checkFormsInBatch returns ErrUnacceptableBatch if batch has both forms itself, so that no later copy of it could be
// proposed either. Any other error is a failed read.
func checkFormsInBatch(reader idReader, batch *chain.Batch) error {
	forms := listForms(batch, reader.state.getProtocol())
	if earlier, _ := findFormPair(forms); earlier == nil {
		return nil
	}
	forms, err := removeRepeats(reader, batch.Signer, forms)
	if earlier, later := findFormPair(forms); earlier != nil {
		return fmt.Errorf("%w: a payment's id in operation %q is a second id in operation %q, which protocol %d cannot "+
			"compare within a batch; submit them in separate batches", ErrUnacceptableBatch, later.ID, earlier.ID,
			chain.ProtocolV3)
	}
	return err
}

// checkOwnAliases returns errSupersededPayment for such a batch, and otherwise its forms for addAliases.
func (s *Selection) checkOwnAliases(batch *chain.Batch) (forms []paymentForm, err error) {
	// Nobody pays for a batch that is left out, so it is not looked up again.
	if prepared.IsSuperseded(batch) && !s.state.getProtocol().BoundsPreconditions {
		return nil, errSupersededPayment
	}
	forms = listForms(batch, s.state.getProtocol())
	if _, err = s.checkForms(forms); !errors.Is(err, errSupersededPayment) {
		return forms, err
	}
	if forms, err = removeRepeats(s.reader, batch.Signer, forms); err != nil {
		return nil, err
	}
	isPermanent, err := s.checkForms(forms)
	if isPermanent {
		prepared.MarkSuperseded(batch)
	}
	return forms, err
}

// checkForms returns errSupersededPayment if protocol 4 would refuse one of forms for its own alias. isPermanent means
// that the cause is not another batch of this block.
func (s *Selection) checkForms(forms []paymentForm) (isPermanent bool, err error) {
	if earlier, _ := findFormPair(forms); earlier != nil {
		return true, errSupersededPayment
	}
	keys := make([]idindex.Key, len(forms))
	for index := range forms {
		keys[index] = forms[index].ownAliasKey
	}
	records, err := s.reader.findRecords(idLog, keys)
	if err != nil {
		return false, err
	}
	for index := range forms {
		form := &forms[index]
		if !form.readsOwnAlias() {
			continue
		}
		if record := records[index]; record.Position.Height > form.height && record.Content != form.getRecordContent() {
			return true, errSupersededPayment
		}
		if ownKey, isAdded := s.addedAliases[form.ownAliasKey]; isAdded && ownKey != form.ownKey {
			err = errSupersededPayment
		}
	}
	return false, err
}

func (s *Selection) addAliases(forms []paymentForm) {
	for index := range forms {
		if s.addedAliases == nil {
			s.addedAliases = make(map[idindex.Key]idindex.Key)
		}
		s.addedAliases[forms[index].recordKey] = forms[index].ownKey
	}
}
