package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
	"github.com/wickerline/wickerline/internal/ledger/prepared"
)

// MaxClockSkewMs is how far after the block time an operation's creation time may lie.
const MaxClockSkewMs = 5000

// ErrStaleBranch means that an execution does not descend from the committed state.
var ErrStaleBranch = errors.New("execution does not extend the committed state")

// Input is the content of a block. Its batch and evidence signatures have been verified.
type Input struct {
	Height   uint64
	TimeMs   int64
	Batches  []*chain.Batch
	Evidence []chain.Evidence
	// Epoch certifies Height. Nil stands for the latest epoch of the state, from its start height on.
	Epoch *chain.Epoch
	// Proposer is the name of the firm that built the block.
	Proposer string
	// IsProposal means that the block has no certificate, which would prove that it is within the quotas.
	IsProposal bool
	// AncestorHash is that of the block chain.MountainRangeLag below Height. It may be zero if that block is committed.
	AncestorHash chain.Hash
}

// NewInput returns the content of a block that epoch certifies.
func NewInput(block *chain.Block, epoch *chain.Epoch) Input {
	header := block.Header
	return Input{
		Height: header.Height, TimeMs: header.TimeMs, Batches: block.Batches, Evidence: block.Evidence,
		Epoch: epoch, Proposer: epoch.Validators[header.Proposer].Name,
	}
}

// Execution is the uncommitted outcome of a block. Drop it if the block loses.
type Execution struct {
	Results   []chain.Result
	Tree      *chain.MerkleTree
	StateHash chain.Hash
	// NextEpoch certifies Height + PipelineDepth. It is the parent's pointer unless the block changed it.
	NextEpoch *chain.Epoch
	// HasUnreleasedHolds means that more holds have expired than the block could release.
	HasUnreleasedHolds bool

	parent        *Execution // Nil once committed, so that history is not retained.
	parentHash    chain.Hash
	state         *state
	changes       []balanceChange
	openedRecords [][]byte
	// openedHoldIDs and endedHoldIDs are those of listed holds.
	openedHoldIDs, endedHoldIDs []holdID
	tables                      [logCount]*idindex.Table // The records that the block adds to each log.
	ambiguousWithdraws          []ambiguousWithdraw
	// lookupCount counts the keys that the block has searched in the ID indexes. workCount is about the time to replay
	// it, in transfers.
	lookupCount, workCount int
}

// listBranch returns the uncommitted executions from the committed state up to tip.
func (l *Ledger) listBranch(tip *Execution) ([]*Execution, error) {
	var branch []*Execution
	for execution := tip; execution != nil && execution.state.height > l.state.height; execution = execution.parent {
		branch = append(branch, execution)
	}
	slices.Reverse(branch)
	if len(branch) > 0 && branch[0].parentHash != l.state.hash ||
		len(branch) == 0 && tip != nil && tip.StateHash != l.state.hash {
		return nil, fmt.Errorf("%w: its height is %d and the committed height is %d",
			ErrStaleBranch, tip.state.height, l.state.height)
	}
	return branch, nil
}

// findBase returns the state that a block at height on top of parent starts from, and its uncommitted ancestors.
func (l *Ledger) findBase(parent *Execution, height uint64) (base *state, branch []*Execution, err error) {
	if branch, err = l.listBranch(parent); err != nil {
		return nil, nil, err
	}
	if base = l.state; len(branch) > 0 {
		base = parent.state
	}
	if height != base.height+1 {
		return nil, nil, fmt.Errorf("%w: block %d cannot follow height %d", ErrStaleBranch, height, base.height)
	}
	return base, branch, nil
}

// Execute runs a block on top of parent, or of the committed state if parent is nil. It changes
// nothing that the read methods show. Invalid operations fail in Results; an error means a failed
// read of an ID index, ErrStaleBranch or, for a proposal, ErrInvalidBlock.
func (l *Ledger) Execute(parent *Execution, input Input) (*Execution, error) {
	base, branch, err := l.findBase(parent, input.Height)
	if err != nil {
		return nil, err
	}
	run := l.beginBlock(base, branch, input)
	l.buffers.fillFromBatches(input.Batches, transferResolver{l.names, run.state.registry}, l.options.Parallel)
	if err := run.selection.addInput(); err != nil {
		return nil, err
	}
	for _, kind := range []int{idLog, cancelLog} {
		if err := run.logs[kind].lookUpEarlier(l.indexes[kind], l.buffers.keys, l.options.Parallel); err != nil {
			return nil, fmt.Errorf("look up the IDs of block %d: %w", input.Height, err)
		}
	}
	if run.prefetched, err = prefetchRecords(run, input.Batches); err != nil {
		return nil, fmt.Errorf("look up the related IDs of block %d: %w", input.Height, err)
	}
	run.lookupCount = len(l.buffers.keys) + len(run.prefetched)
	l.workspace.switchBranch(branch)
	l.workspace.applied = append(branch, run.Execution)
	l.workspace.loadRecords(l.state.records)
	run.oldHoldIDs = l.workspace.openHoldIDs.listForgettable(run.state.horizonMs)
	run.hasDroppedAncestorIDs = run.logs[idLog].firstLive > l.state.logs[idLog].GetEnd()
	if run.protocol.BoundsPreconditions {
		run.forgottenHeight = updateForgottenHeight(&run.records, base, run.state)
	}
	if err := migrateCancels(run, base); err != nil {
		return nil, fmt.Errorf("search the inherited IDs for cancels in block %d: %w", input.Height, err)
	}
	if previous := base.getProtocol(); run.protocol.SeparatesGroupIDs && previous.HasFinalGroups &&
		!previous.SeparatesGroupIDs {
		recordGroupActivation(run)
	}
	if run.protocol.HasPaymentIdentity && !base.getProtocol().HasPaymentIdentity {
		recordIdentityActivation(run)
		run.activatesIdentity = true
	}
	run.activatesRecordForm = run.protocol.BoundsKeyLimits && !base.getProtocol().BoundsKeyLimits
	if err := extendMountainRange(run, input); err != nil {
		return nil, err
	}
	run.lists = paymentLists{records: &run.records, grownPrefixes: map[string]bool{}}
	if run.protocol.HasPaymentRecords && !base.getProtocol().HasPaymentRecords {
		run.lists.countUnlistedHolds()
	}
	run.dailyTotals = beginDailyTotals(&run.records, input.TimeMs)
	releaseExpiredHolds(run)
	for _, batch := range input.Batches {
		run.executeBatch(batch)
	}
	updateShortenedRetention(run, base)
	if err := run.finishBlock(input); err != nil {
		return nil, fmt.Errorf("execute block %d: %w", input.Height, err)
	}
	return run.Execution, nil
}

// PrepareBatch computes what executing batch needs and its position in a block does not change. It is safe from any
// goroutine, while no other uses batch.
func (l *Ledger) PrepareBatch(batch *chain.Batch) {
	prepared.PrepareBatch(batch)
	prepared.StoreOwnChange(batch, l.options.Verifier)
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	prepared.StoreTransfers(batch, transferResolver{l.names, l.state.registry})
}

// blockRun is an Execution in progress.
type blockRun struct {
	*Execution
	ledger   *Ledger
	accounts *workspace
	timeMs   int64
	rules    *governance.State
	protocol *chain.Protocol
	// ownsSupply is set once state.supply is no longer the parent's map.
	ownsSupply bool
	// activatesIdentity means that the block is the first of protocol 5 after an earlier protocol.
	activatesIdentity bool
	// activatesRecordForm means that the members' records take the form of protocol 6 in this block.
	activatesRecordForm bool
	// changedNames holds the names in the actions that the block has applied.
	changedNames []string
	// rejectedChangeBytes is indexed by signer.
	rejectedChangeBytes map[string]int

	records     recordWriter
	lists       paymentLists
	dailyTotals dailyTotals
	// unreleased is nil if the block has released every expired hold, and before protocol 6.
	unreleased *unreleasedHolds
	// oldHoldIDs holds at least the IDs of the committed open holds that idLog has forgotten.
	oldHoldIDs map[idindex.Key]struct{}
	// hasDroppedAncestorIDs means that idLog has forgotten records of uncommitted blocks, after a long halt.
	hasDroppedAncestorIDs bool
	// forgottenHeight is a height above which idLog has every record. It is 0 before protocol 4.
	forgottenHeight uint64
	prefetched      prefetchedRecords
	// readError is a failed read of an index while an operation executed.
	readError error
	selection *Selection
	logs      [logCount]*logWriter // Those of selection.
	// keys is indexed like Results.
	keys []idindex.Key
}

// beginState returns the state in which input, a child of base, starts to execute, and its rules.
func (l *Ledger) beginState(base *state, input Input) (*state, *governance.State) {
	rules, next := base.registry.governance.BeginBlock(input.Height), *base
	if protocol := base.selectProtocol(input); protocol.Version != base.getProtocol().Version {
		upgraded := *base.registry
		upgraded.governance = upgraded.governance.StartProtocol(protocol)
		next.registry = sealRegistry(upgraded)
		rules = upgraded.governance.BeginBlock(input.Height)
	}
	rules = rules.EndLapsedSuspensions(input.TimeMs)
	retentionMs := rules.Parameters.IDRetentionMs
	next.height, next.groups = input.Height, slices.Clone(base.groups)
	next.horizonMs = max(base.horizonMs, input.TimeMs-retentionMs)
	next.logs = base.logs.advance(next.getProtocol(), input.TimeMs, computeExpiryHorizon(base, &next, input.TimeMs),
		retentionMs, l.options.SegmentRecords, countRetainedRecords(base, &next))
	return &next, rules
}

func (l *Ledger) beginBlock(base *state, branch []*Execution, input Input) *blockRun {
	next, rules := l.beginState(base, input)
	count := l.buffers.resizeForBatches(input.Batches, next.getProtocol())
	run := &blockRun{
		Execution: &Execution{
			Results: make([]chain.Result, 0, count), parentHash: base.hash, state: next,
			changes: make([]balanceChange, 0, 2*count),
		},
		ledger: l, accounts: l.workspace, timeMs: input.TimeMs, rules: rules, keys: l.buffers.keys[:count],
		protocol: next.getProtocol(), rejectedChangeBytes: map[string]int{}, records: recordWriter{tree: base.records},
	}
	if len(branch) > 0 {
		run.parent = branch[len(branch)-1]
	}
	run.selection = l.newSelection(next, branch, input, len(l.buffers.keys))
	for kind, log := range run.selection.logs {
		run.logs[kind], run.tables[kind] = log, log.getBlockTable()
	}
	return run
}

// checkBatchKey returns the role of the batch's key at this point of the block, or the reason to refuse its operations.
func checkBatchKey(r *blockRun, batch *chain.Batch) (role chain.KeyRole, refusal chain.Reason) {
	switch {
	case !r.rules.HasPaymentKey(batch.Signer, batch.Key):
		refusal = chain.ReasonUnknownKey
	case batch.DeadlineMs < r.timeMs:
		refusal = chain.ReasonBatchExpired
	}
	return r.rules.GetKeyRole(batch.Signer, batch.Key), refusal
}

func (r *blockRun) executeBatch(batch *chain.Batch) {
	role, batchRefusal := checkBatchKey(r, batch)
	buffers := &r.ledger.buffers
	hasAcceptedReferences := batchRefusal == chain.ReasonNone && beginBatchReferences(r, batch, role)
	isUnconditional := hasAcceptedReferences && !role.IsRestricted() &&
		prepared.GetEarliestCreationMs(batch) >= r.state.horizonMs &&
		hasCurrentIdentifiers(r, batch) &&
		prepared.GetLatestCreationMs(batch) <= r.timeMs+MaxClockSkewMs
	for index := range batch.Operations {
		if position := len(r.Results); position%prefetchOperations == 0 {
			end := min(position+prefetchOperations, len(r.keys))
			r.accounts.balances.prefetchBalances(buffers.transfers[position:end])
			r.tables[idLog].PrefetchBuckets(r.keys[position:end])
		}
		if isUnconditional && r.settleTransfer() {
			r.Results = append(r.Results, chain.Result{Outcome: chain.OutcomeSettled})
			continue
		}
		operation, result := &batch.Operations[index], chain.Result{Outcome: chain.OutcomeRefused}
		identityRefusal := checkIdentity(r, batch, operation)
		switch {
		case batchRefusal != chain.ReasonNone:
			result.Reason = batchRefusal
		case role.IsScreeningOnly && !operation.Kind.IsHoldAnswer():
			result.Reason = chain.ReasonNotAuthorized
		case operation.CreatedAtMs < r.state.horizonMs:
			result.Reason = chain.ReasonCreatedTooLongAgo
		case operation.CreatedAtMs > r.timeMs+MaxClockSkewMs:
			result.Reason = chain.ReasonCreatedInFuture
		case identityRefusal != chain.ReasonNone:
			result.Reason = identityRefusal
		case operation.Kind == chain.KindWithdraw:
			result = executeWithdraw(r, batch.Signer, operation, buffers.contents[len(r.Results)])
		case operation.Kind == chain.KindCancel && r.protocol.SeparatesGroupIDs && !r.protocol.HasPaymentIdentity:
			result = executeCancel(r, batch, operation, buffers.contents[len(r.Results)])
		default:
			result = r.executeOnce(batch, operation, buffers.contents[len(r.Results)])
		}
		if result.Outcome == chain.OutcomeRefused {
			result.RefusedBatch = batch.GetReference()
		}
		r.Results = append(r.Results, result)
		if operation.Kind == chain.KindGovern && result.IsApplied() && r.protocol.ChecksKeyPerOperation {
			role, batchRefusal = checkBatchKey(r, batch)
			isUnconditional = false
		}
		isUnconditional = isUnconditional && operation.Kind != chain.KindDeclareIdentifiers
	}
}

func (r *blockRun) finishBlock(input Input) (err error) {
	if r.readError != nil {
		return r.readError
	}
	next := r.state
	hasNewRules := r.rules != next.registry.governance
	r.workCount += countBlockWork(r, hasNewRules)
	if r.protocol.HasQuotas {
		next.usage = r.selection.finishUsage(r)
	}
	if r.protocol.HasQuotaRelief && hasNewRules {
		next.usage = next.usage.ClampToLimits(next.registry.governance, r.rules)
	}
	if r.protocol.HasPaymentIdentity && (hasNewRules || next.records == nil || r.activatesIdentity) {
		updateBlindingKeys(r)
	}
	if r.protocol.HasSchemeControls && (r.ownsSupply || next.records == nil || r.activatesIdentity) {
		recordSupplies(r)
	}
	if r.protocol.HasStateProofs && (hasNewRules || next.records == nil || r.activatesRecordForm) {
		if next.records == nil || r.activatesRecordForm {
			r.changedNames = slices.AppendSeq(r.changedNames, r.rules.IterateMemberNames())
		}
		r.records.putMembers(r.rules, r.changedNames)
	}
	if next.registry, err = next.registry.applyBlock(input.Height, r.rules, input.Evidence); err != nil {
		return err
	}
	runner := r.ledger.options.Parallel
	jobs := []func(){
		func() {
			for kind, table := range r.tables {
				next.logs[kind] = next.logs[kind].Append(input.TimeMs, table)
			}
		},
		func() { r.updateTrees(input.Batches) },
		func() { next.setBalanceRoots(&r.accounts.balances, runner) },
		func() { r.Tree = chain.BuildResultsTreeInParallel(input.Batches, r.Results, runner) },
	}
	runner.RunJobs(len(r.Results), len(jobs), func(index int) { jobs[index]() })
	next.computeHash()
	r.StateHash, r.NextEpoch = next.hash, next.registry.nextEpoch
	return nil
}

// updateTrees adds the block's accounts to the name index, and its changes to the records.
func (r *blockRun) updateTrees(batches []*chain.Batch) {
	next, openedCount := r.state, len(r.openedRecords)
	if openedCount > 0 {
		schema := newNameSchema(r.accounts.getRecord)
		next.nameIndex = next.nameIndex.addSlots(schema, next.accountCount-openedCount, next.accountCount)
	}
	if r.protocol.HasStateProofs && (openedCount > 0 || next.roots.Names.IsZero()) {
		next.roots.Names = next.nameIndex().GetHash()
	}
	if r.protocol.CountsMemberOperations {
		addOperationCounts(r, batches)
	}
	r.lists.trimLists(next.horizonMs)
	next.setRecords(r.records.applyChanges())
}
