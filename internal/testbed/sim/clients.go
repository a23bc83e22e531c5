package sim

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/validator/batches"
)

const (
	batchLifetime = 20 * time.Second
	maxRetryDelay = time.Second
)

// clients submit operations and retry them at random validators until each has a verified outcome.
type clients struct {
	cluster      *cluster
	nextID       int
	pendingCount int
	isLoadOn     bool
	// maxPendingCount, if positive, suspends the load during a stall, whose retries would be most of the cost of a run.
	maxPendingCount int
	// isPaused holds back submissions, each of which would wake a validator.
	isPaused bool
	// reusableIdentifiers holds each payer's latest chosen IDs and keys.
	reusableIdentifiers [payerCount][]string
}

func (c *cluster) getTimeMs() int64 { return startTime.Add(c.now).UnixMilli() }

// startLoad submits a transfer at a mean interval until stopLoad.
func (s *clients) startLoad(interval time.Duration) {
	s.isLoadOn = true
	var submitNext func()
	submitNext = func() {
		if !s.isLoadOn {
			return
		}
		if !s.isSaturated() {
			s.submitRandomTransfer()
		}
		s.cluster.scheduleAfter(s.cluster.drawDuration(0, 2*interval), submitNext)
	}
	submitNext()
}

func (s *clients) isSaturated() bool {
	return s.maxPendingCount > 0 && s.pendingCount >= s.maxPendingCount
}

func (s *clients) stopLoad() { s.isLoadOn = false }

func (s *clients) buildOperation(kind chain.Kind) chain.Operation {
	s.nextID++
	operation := chain.Operation{Kind: kind, ID: fmt.Sprint("id-", s.nextID), CreatedAtMs: s.cluster.getTimeMs()}
	if s.usesPaymentIdentity() && s.cluster.drawChance(0.4) {
		operation.ID = s.generateID(operation.CreatedAtMs)
	}
	return operation
}

// buildTransfer returns a transfer that may lack funds or name the same account twice.
func (s *clients) buildTransfer(firm int) chain.Operation {
	c := s.cluster
	transfer := s.buildOperation(chain.KindTransfer)
	transfer.Currency, transfer.Amount = drawElement(c.random, currencies...), 1+c.random.Int64N(openingBalance/2)
	transfer.Debit, transfer.Credit = getAccountName(firm, transfer.Currency),
		getAccountName(c.random.IntN(payerCount), transfer.Currency)
	return transfer
}

func (s *clients) signBatch(firm int, operations ...chain.Operation) *chain.Batch {
	return s.signBatchWithLifetime(firm, batchLifetime, operations)
}

func (s *clients) signBatchWithLifetime(firm int, lifetime time.Duration, operations []chain.Operation) *chain.Batch {
	c := s.cluster
	deadlineMs := c.getTimeMs() + lifetime.Milliseconds()
	if height := c.history.getHeight(); height > 0 { // Wrong clocks may have moved the block time ahead.
		deadlineMs = max(deadlineMs, c.history.blocks[height-1].Header.TimeMs+lifetime.Milliseconds())
	}
	var batch *chain.Batch
	var err error
	if s.usesPaymentIdentity() {
		batch, err = s.signIdentityBatch(firm, deadlineMs, operations)
	} else {
		batch, err = ledgertest.SignBatch(
			c.history.getNextProtocol(), c.chainID, getFirmName(firm), getPaymentKey(firm), deadlineMs, operations)
	}
	c.checkSetup(err)
	c.recordBatch(batch)
	return batch
}

// buildLargeBatch returns a batch of about 560 bytes per operation that does not expire during a run.
func (s *clients) buildLargeBatch(firm, operationCount int) *chain.Batch {
	operations := make([]chain.Operation, operationCount)
	for index := range operations {
		operations[index] = s.buildTransfer(firm)
		operations[index].Memo = strings.Repeat("m", chain.MaxMemoBytes)
	}
	return s.signBatchWithLifetime(firm, time.Hour, operations)
}

// submitRandomTransfer sometimes follows the transfer with a retry, a cancel or other content under its ID.
func (s *clients) submitRandomTransfer() {
	c := s.cluster
	firm := c.random.IntN(payerCount)
	transfer := s.buildTransfer(firm)
	s.addKeys(firm, &transfer, keyReuseRate)
	s.submitUntilFinal(firm, transfer, nil)
	if s.usesPaymentIdentity() && c.drawChance(0.15) {
		s.submitRedatedTransfer(firm, transfer)
	}
	if c.config.hasLargeBatches && c.drawChance(0.02) {
		s.submitAnywhere(s.buildLargeBatch(firm, 30+c.random.IntN(30)))
	}
	second := transfer
	switch c.random.IntN(10) {
	case 0:
		second.Amount++
	case 1:
		second = chain.Operation{
			Kind: chain.KindCancel, ID: transfer.ID, CreatedAtMs: transfer.CreatedAtMs, Keys: transfer.Keys,
		}
	case 2:
	default:
		return
	}
	c.scheduleAfter(c.drawSkewedDuration(8*time.Second), func() { s.submitAnywhere(s.signBatch(firm, second)) })
}

// drawEndpoint returns a random machine. Like the SDK, it skips those that are down permanently.
func (s *clients) drawEndpoint() *machine {
	machines := s.cluster.machines
	first := s.cluster.random.IntN(len(machines))
	for offset := range machines {
		if m := machines[(first+offset)%len(machines)]; !m.isKeptDown && (offset == 0 || m.isHonest()) {
			return m
		}
	}
	return machines[first]
}

func (s *clients) submitAnywhere(batch *chain.Batch) {
	if m := s.drawEndpoint(); m.isReady() && !s.isPaused {
		_ = m.submit(batch) // A refusal has the same effect as a lost request.
	}
}

func (m *machine) submit(batch *chain.Batch) (err error) {
	p := m.process
	p.deliverInput(func() { err = p.submitBatch(batch) })
	return err
}

func (p *process) submitBatch(batch *chain.Batch) error {
	return p.replica.Submit(batches.PrepareBatches(p.replica.GetLedger(), batch)[0])
}

// submitUntilFinal calls onFinal, if it is not nil, once the operation has an outcome or can get none.
func (s *clients) submitUntilFinal(firm int, operation chain.Operation, onFinal func()) {
	c := s.cluster
	s.pendingCount++
	batch := s.signBatch(firm, operation)
	var retry func()
	retry = func() {
		m := s.drawEndpoint()
		if m.isHonest() && m.isReady() &&
			(m.readOutcome(batch.Signer, operation) || c.money.hasEndedWithoutRecord(batch.Signer, operation.ID)) {
			s.scheduleKeyLookups(batch.Signer, operation)
			if s.pendingCount--; onFinal != nil {
				onFinal()
			}
			return
		}
		if c.drawChance(0.2) {
			batch = s.signBatch(firm, operation)
		}
		s.submitAnywhere(batch)
		c.scheduleAfter(c.drawDuration(maxRetryDelay/4, maxRetryDelay), retry)
	}
	s.submitAnywhere(batch)
	c.scheduleAfter(c.drawDuration(0, maxRetryDelay), retry)
}

// readOutcome reads an ID as the API does, checks the answer, and reports whether it is final.
func (m *machine) readOutcome(signerName string, operation chain.Operation) bool {
	c, ledger := m.cluster, m.process.replica.GetLedger()
	expected, isConsumed := c.money.outcomes[operationKey{signerName, operation.ID}]
	position, found, err := ledger.LookUpID(signerName, operation.ID)
	var block *chain.CommittedBlock
	if found {
		block, err = m.process.replica.GetStore().ReadBlock(position.Height)
	}
	isForgettable := operation.CreatedAtMs < ledger.GetIDHorizonMs()
	switch {
	case found && position != expected.position:
		c.reportViolation(promiseMoney, "%s locates %s at %v; expected %v",
			m, operation.ID, position, expected.position)
	case errors.Is(err, blocklog.ErrPruned):
		c.coverage["outcomes in pruned blocks"]++
		return true
	case m.hasDamage && errors.Is(err, idindex.ErrDamaged):
	case errors.Is(err, blocklog.ErrDamaged) && isBlockDamaged(m, c.history.hashes[position.Height-1]):
	case err != nil:
		c.reportViolation(promiseDurability, "%s cannot read the outcome of %s: %v", m, operation.ID, err)
	case found:
		receipt := block.BuildReceipt(position.Index)
		if receipt.VerifyInclusion() != nil || receipt.Result.Outcome != expected.outcome ||
			block.Header.ComputeHash() != c.history.hashes[position.Height-1] {
			c.reportViolation(promiseDurability, "the receipt of %s from %s differs from the committed one",
				operation.ID, m)
		}
		c.coverage["receipts"]++
		return true
	case isConsumed && expected.position.Height <= m.getHeight() && !isForgettable:
		c.reportViolation(promiseMoney, "%s at height %d has forgotten %s of height %d",
			m, m.getHeight(), operation.ID, expected.position.Height)
	}
	return isForgettable
}

// buildChange returns an operation that carries actions, signed by every key that may have to approve them.
func (s *clients) buildChange(actions ...governance.Action) chain.Operation {
	c := s.cluster
	change, err := governance.NewChange(c.chainID, "", startTime.Add(c.now+time.Hour), actions...)
	c.checkSetup(err)
	for _, validator := range c.history.epochs[len(c.history.epochs)-1].Validators {
		change.Sign(fakeKey(validator.ConsensusKey))
	}
	for _, action := range actions {
		for _, key := range append([]chain.PublicKey{action.ConsensusKey, action.Key}, action.PaymentKeys...) {
			if key != (chain.PublicKey{}) {
				change.Sign(fakeKey(key))
			}
		}
	}
	operation := s.buildOperation(chain.KindGovern)
	operation.Payload = change.EncodePayload()
	return operation
}

// submitChanges submits each change after the previous one has settled.
func (s *clients) submitChanges(changes []governance.Action) {
	if len(changes) == 0 || !s.isLoadOn {
		return
	}
	operation := s.buildChange(changes[0])
	s.cluster.writeTrace("change %s: %s of %s", operation.ID, changes[0].Kind, changes[0].Name)
	s.submitUntilFinal(0, operation, func() {
		if s.cluster.money.outcomes[operationKey{getFirmName(0), operation.ID}].outcome == chain.OutcomeSettled {
			s.submitChanges(changes[1:])
		}
	})
}
