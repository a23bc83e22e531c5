package backofficemodel

import (
	"fmt"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
)

// execution is a payment that has paid or reserved money.
type execution struct {
	payment
	position client.Position
	// operation is the transfer, leg, hold or return.
	operation client.Operation
	rules     chain.IdentifierRules
	// isAccepted is for a hold.
	isAccepted bool
	omitsAlias bool
}

// omitsUUIDAlias reports whether operation has a UUID in upper case as its ID, and not its lower case as an identifier.
func (c *checker) omitsUUIDAlias(operation *client.Operation) bool {
	lowerCaseID, isUUID := chain.NormalizeUUID(operation.ID)
	return isUUID && !c.foldsIDs && !operation.HasIdentifier(lowerCaseID)
}

// isUnmatchedByLedger reports whether a and b, in either order, are a pair of
// TestKnownIssueTwoSpellingsOfAnIDPayUnderProtocolV5. A derived key must exclude an omitted alias.
func isUnmatchedByLedger(a, b *execution) bool {
	return a.operation.ID != b.operation.ID &&
		(a.omitsAlias && !b.operation.HasDerivedKey() || b.omitsAlias && !a.operation.HasDerivedKey())
}

func (e *execution) hasPaid() bool { return e.operation.Kind != chain.KindHold || e.isAccepted }

// finalResult is a result that an import has reported as final.
type finalResult struct {
	payment
	outcome string
	// failedCount is the length of checker.failedForms before the result.
	failedCount int
}

// checker knows only the blocks, the files and the reported results.
type checker struct {
	// foldsIDs means that the chain has protocol 6.
	foldsIDs bool
	keyring  *client.Keyring
	// publicForms has, by ID, what a payment from before protocol 5 has hidden and yet recorded.
	publicForms map[string]payment
	isActivated bool
	rules       chain.IdentifierRules
	executions  []*execution
	// finalResults holds those since the last change of rules.
	finalResults []finalResult
	// failedForms holds the payments that were reported as failed under any rules.
	failedForms []payment
	violations  []string
}

func (c *checker) reportViolation(format string, arguments ...any) {
	c.violations = append(c.violations, fmt.Sprintf(format, arguments...))
}

func (c *checker) findSharedIdentifier(a, b payment) string {
	others := b.listIdentifiers(c.rules)
	for _, identifier := range a.listIdentifiers(c.rules) {
		if slices.Contains(others, identifier) {
			return identifier
		}
	}
	return ""
}

func (c *checker) checkBlock(block *chain.CommittedBlock) {
	index := 0
	for _, batch := range block.Batches {
		for _, operation := range batch.Operations {
			if block.Results[index].IsApplied() {
				c.applyOperation(batch.Signer, operation, client.Position{Height: block.Header.Height, Index: index})
			} else if result := block.Results[index]; result.Outcome == chain.OutcomeCancelled && !result.IsRepeat() {
				c.checkCancel(&operation)
			}
			index++
		}
	}
}

// checkCancel checks that a cancel which the firm has derived from its index names no identifier that has paid.
func (c *checker) checkCancel(cancel *client.Operation) {
	for _, e := range c.executions {
		for _, identifier := range []string{cancel.ID, cancel.Keys[0], cancel.Keys[1]} {
			// A payment may execute between the search of the index and the cancel, but the ledger then remembers it.
			if cancel.HasKeys() && identifier != "" && e.hasPaid() && e.operation.HasIdentifier(identifier) {
				c.reportViolation("the ledger has cancelled %q, with which %+v has paid", identifier, e.payment)
			}
		}
	}
}

func (c *checker) applyOperation(signer string, operation client.Operation, position client.Position) {
	switch {
	case operation.Kind == chain.KindDeclareIdentifiers && operation.GetDeclaredRules() != c.rules:
		c.rules = operation.GetDeclaredRules()
		c.finalResults = nil
	case operation.Kind == chain.KindAccept:
		for _, hold := range c.executions {
			hold.isAccepted = hold.isAccepted || hold.operation == operation.GetOriginal()
		}
	case signer == payerFirm:
		for _, leg := range operation.ListPayments() {
			c.checkExecution(&execution{
				payment: c.readPayment(&leg), position: position, operation: leg.GetContent(), rules: c.rules,
				omitsAlias: c.omitsUUIDAlias(&leg),
			})
		}
	}
}

// readPayment returns the references that an executed payment has shown to its payee.
func (c *checker) readPayment(operation *client.Operation) payment {
	if form, isPublic := c.publicForms[operation.ID]; isPublic && operation.EncryptedDetails == "" && !operation.HasKeys() {
		return form
	}
	details, err := c.keyring.Decrypt(payerFirm, operation)
	if err != nil {
		c.reportViolation("payment %q is unreadable: %v", operation.ID, err)
	}
	if details.FindElement("PmtId") == nil {
		return newPlainPayment(operation)
	}
	p := payment{
		uetr: details.GetText("PmtId/UETR"), transactionID: details.GetText("PmtId/TxId"),
		endToEndID: details.GetText("PmtId/EndToEndId"), date: details.GetText("IntrBkSttlmDt"), amount: operation.Amount,
	}
	if p.endToEndID == "NOTPROVIDED" {
		p.endToEndID = ""
	}
	return p
}

// checkExecution counts a hold as a payment, whatever its end, since its payee decides that.
func (c *checker) checkExecution(later *execution) {
	for _, earlier := range c.executions {
		shared := c.findSharedIdentifier(earlier.payment, later.payment)
		if shared != "" && c.isActivated && !isUnmatchedByLedger(earlier, later) {
			c.reportViolation("paid twice: %+v at %v and %+v at %v share %q", earlier.payment, earlier.position,
				later.payment, later.position, shared)
		}
	}
	for _, result := range c.finalResults {
		// A row repeats the rejection of an equal payment whose TxId is no identifier, and leaves that ID unused.
		isOther := result.outcome == importer.OutcomeRejected && result.amount != later.amount &&
			!later.operation.HasKeys() && c.rules&(chain.TxIDMayRepeat|chain.TxIDIsUniquePerDate) != 0
		if shared := c.findSharedIdentifier(result.payment, later.payment); shared != "" && !isOther {
			c.reportViolation("%+v is paid after %+v, with %q, was reported as %s", later.payment, result.payment, shared,
				result.outcome)
		}
	}
	for _, form := range c.failedForms {
		if form.memo = ""; form == later.payment && later.operation.HasKeys() {
			c.reportViolation("%+v is paid after it was reported as failed", form)
		}
	}
	c.executions = append(c.executions, later)
}

// checkResult checks the result of p, which an import has validated under the present rules if hasPresentRules.
func (c *checker) checkResult(p payment, result *importer.Result, hasPresentRules bool) {
	isReported := func(e *execution) bool {
		return e.position == result.Position && e.amount == p.amount &&
			(e.hasPaid() || result.Outcome == importer.OutcomeHeld)
	}
	isPaid := result.Outcome == importer.OutcomeSettled || result.Outcome == importer.OutcomeHeld
	if isPaid && !slices.ContainsFunc(c.executions, isReported) {
		c.reportViolation("%+v is reported as %s at %v, where nothing of its amount is", p, result.Outcome,
			result.Position)
	}
	if !result.IsFinal() || !hasPresentRules {
		return
	}
	c.finalResults = append(c.finalResults, finalResult{p, result.Outcome, len(c.failedForms)})
	if !isPaid {
		c.failedForms = append(c.failedForms, p)
	}
	for _, e := range c.executions {
		// A payment keeps its own rejection if what has paid is another one, or paid under other rules.
		isOther := e.amount != p.amount || e.uetr != p.uetr || e.rules != c.rules || !e.operation.HasKeys()
		isExempt := isOther && result.Outcome == importer.OutcomeRejected
		if shared := c.findSharedIdentifier(p, e.payment); shared != "" && !isPaid && e.hasPaid() && !isExempt {
			c.reportViolation("%+v is reported as %s, and %+v has paid with %q", p, result.Outcome, e.payment, shared)
		}
	}
}

// checkSearch checks the sent payments that a search for reference has found. isComplete means that the machine has
// every block and key.
func (c *checker) checkSearch(reference string, found []importer.FoundPayment, isComplete bool) {
	for index, p := range found {
		// A payment can follow the cancel of its TxId while that is no identifier. The search then lists both.
		isFollowed := slices.ContainsFunc(found[:index], func(later importer.FoundPayment) bool {
			return later.GetState() == importer.StateSettled
		})
		isAtPosition := func(e *execution) bool { return e.position == p.Position && e.hasPaid() }
		switch state := p.GetState(); {
		case p.Entry.Cursor.Side != client.SideDebit:
		case state == importer.StateSettled && !slices.ContainsFunc(c.executions, isAtPosition):
			c.reportViolation("%q is found as settled at %v, where nothing has paid", reference, p.Position)
		case state == importer.StateFailed && slices.ContainsFunc(c.executions, isAtPosition):
			c.reportViolation("%q is found as %s at %v, which has paid", reference, p.Outcome, p.Position)
		case state == importer.StateFailed && p.Outcome == importer.OutcomeCancelled && p.Entry.ID == reference &&
			!isFollowed:
			c.checkResult(payment{id: reference}, &importer.Result{Status: p.Status}, true)
		}
	}
	for _, e := range c.executions {
		isReported := func(p importer.FoundPayment) bool {
			return p.Position == e.position && p.GetState() == importer.StateSettled
		}
		if isComplete && e.hasPaid() && e.operation.ID == reference && !slices.ContainsFunc(found, isReported) {
			c.reportViolation("%+v has paid at %v, and a search for %q does not say so", e.payment, e.position, reference)
		}
	}
}

// checkState checks the state by which the commands confirm the ledger's answer for identifier.
func (c *checker) checkState(identifier string, state importer.FoundPayment, isComplete bool) {
	hasIdentifier := func(p payment) bool { return slices.Contains(p.listIdentifiers(c.rules), identifier) }
	hasPaid := func(e *execution) bool { return e.hasPaid() && hasIdentifier(e.payment) }
	// An identifier that has failed stays so, although a later form has it beside one that has paid.
	first := slices.IndexFunc(c.finalResults, func(result finalResult) bool { return hasIdentifier(result.payment) })
	isHeld := func(e *execution) bool { return !e.hasPaid() && hasIdentifier(e.payment) } // Its hold may have ended.
	isPaid := slices.ContainsFunc(c.executions, hasPaid) ||
		first >= 0 && c.finalResults[first].outcome == importer.OutcomeSettled &&
			!slices.ContainsFunc(c.executions, isHeld) &&
			!slices.ContainsFunc(c.failedForms[:c.finalResults[first].failedCount], hasIdentifier)
	if isPaid && isComplete && state.GetState() == importer.StateFailed {
		c.reportViolation("%q identifies a paid payment, and its state is %s", identifier, state.Outcome)
	}
	if state.Entry != nil {
		c.checkSearch(identifier, []importer.FoundPayment{state}, false)
	}
}

// checkStatusReport checks the answer to a pacs.028 for p. Every payment's message has the ID "m".
func (c *checker) checkStatusReport(p payment, messageID string, result *importer.Result) {
	if result.Outcome == importer.OutcomeSettled && messageID == "lost" && p.uetr == "" &&
		!strings.HasSuffix(p.id, uetrSuffix) {
		c.reportViolation("%+v of a message that was never sent is reported as settled", p)
	}
	c.checkResult(p, result, true)
}
