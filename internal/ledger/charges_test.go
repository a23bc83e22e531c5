package ledger

import (
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/ledger/prepared"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

// These tests measure the process's allocations, so none of them is parallel.

func getParticipantName(index int) string { return fmt.Sprintf("%028s%04d", "participant-", index) }

func getLongAccount(member string) string {
	return member + "/" + strings.Repeat("a", chain.MaxAccountNameLength)
}

// newCrowdedHarness returns a chain with the most participants, each with the longest name, keyCount keys and an
// account, and with the most currencies that a role can limit. Only the volume differs from the default quotas.
func newCrowdedHarness(t *testing.T, protocolVersion uint32, keyCount int) *harness {
	genesis := ledgertest.NewGenesis(testFirmCount, 8)
	genesis.Parameters.ProtocolVersion = protocolVersion
	for index := len(genesis.Currencies); index < chain.MaxKeyLimits; index++ {
		genesis.Currencies = append(genesis.Currencies, chain.Currency{Code: fmt.Sprintf("A%c%c", 'A'+index/8, 'A'+index%8)})
	}
	keys := []chain.PublicKey{crowdKey.GetPublicKey()}
	for len(keys) < keyCount {
		keys = append(keys, ledgertest.DeriveKey(fmt.Sprint("crowd ", len(keys))).GetPublicKey())
	}
	for index := range chain.MaxParticipants {
		name := getParticipantName(index)
		genesis.Participants = append(genesis.Participants, chain.Participant{Name: name, Sponsor: firmA, PaymentKeys: keys})
		genesis.EncryptionKeys = append(genesis.EncryptionKeys, chain.GenesisEncryptionKey{Member: name, Key: keys[0]})
		genesis.Accounts = append(genesis.Accounts,
			chain.GenesisAccount{Account: getLongAccount(name), Currency: "EUR", Balance: 1 << 40})
	}
	genesis.Quotas = []chain.QuotaSetting{{Name: "volume_per_second", Value: 1 << 10}}
	h := newBudgetHarness(t, genesis, 5*terabyte)
	h.commitInput(Input{})
	return h
}

// crowdKey is the first payment key of every participant of newCrowdedHarness.
var crowdKey = ledgertest.DeriveKey("crowd")

// formBuilder builds the largest operations of signer, each with new identifiers.
type formBuilder struct {
	*harness
	signer  string
	idCount *int
	// hasUnfoldedIDs selects identifiers that have no folded form.
	hasUnfoldedIDs bool
}

func (b formBuilder) buildID() string {
	*b.idCount++
	if b.hasUnfoldedIDs {
		return fmt.Sprintf("%0*d", chain.MaxIDLength, *b.idCount)
	}
	return fmt.Sprintf(" %0*d", chain.MaxIDLength-1, *b.idCount) // The ledger also consumes it without its padding.
}

func (b formBuilder) buildOperation(kind chain.Kind) chain.Operation {
	return chain.Operation{Kind: kind, ID: b.buildID(), CreatedAtMs: b.timeMs, CheckedThroughMs: b.timeMs}
}

func (b formBuilder) addIdentifiers(operation chain.Operation) chain.Operation {
	operation.Keys = chain.IdempotencyKeys{b.buildID(), b.buildID()}
	operation.Alias = chain.IDAlias{Key: chain.DeriveKey("", b.buildID())}
	operation.CheckedThroughMs = b.timeMs
	return operation
}

func (b formBuilder) buildPayment(kind chain.Kind, payer, payee string) chain.Operation {
	payment := b.addIdentifiers(b.buildOperation(kind))
	payment.Debit, payment.Credit = getLongAccount(payer), getLongAccount(payee)
	payment.Currency, payment.Amount = "EUR", 1
	if kind == chain.KindHold {
		payment.ExpiresAtMs = b.timeMs + dayMs
	}
	return payment
}

// buildLargestGroup returns the signer's group with a leg to each of the most payees.
func (b formBuilder) buildLargestGroup() chain.Operation {
	legs := make([]chain.Operation, chain.MaxGroupLegs)
	for index := range legs {
		legs[index] = b.buildPayment(chain.KindTransfer, b.signer, getParticipantName(chain.MaxParticipants-1-index))
	}
	for ; ; legs = legs[:len(legs)*15/16] {
		if group, err := chain.BuildGroup(b.buildID(), b.timeMs, b.timeMs+dayMs, legs); err == nil {
			group.CheckedThroughMs = b.timeMs
			return group
		}
	}
}

// commitIncoming commits a payment of kind to the signer, and returns it.
func (b formBuilder) commitIncoming(kind chain.Kind) chain.Operation {
	payer := getParticipantName(chain.MaxParticipants - 1)
	payment := b.buildPayment(kind, payer, b.signer)
	batch := ledgertest.BuildUnsignedBatch(payer, crowdKey.GetPublicKey(), b.timeMs, payment)
	batch.IsVersion2 = true
	require.True(b.t, b.commitInput(Input{Batches: []*chain.Batch{batch}}).Results[0].IsApplied())
	return payment
}

// buildOwnActions returns the signer's own change with actionCount copies of action.
func (b formBuilder) buildOwnActions(action governance.Action, actionCount int) chain.Operation {
	action.Name = b.signer
	*b.idCount++
	expiresAt := time.UnixMilli(b.timeMs + hourMs + int64(*b.idCount))
	actions := slices.Repeat([]governance.Action{action}, actionCount)
	change, err := governance.NewChange(b.chainID, b.signer, expiresAt, actions...)
	require.NoError(b.t, err)
	change.Sign(crowdKey)
	operation := b.buildOperation(chain.KindGovern)
	operation.Payload = change.EncodePayload()
	return operation
}

func (b formBuilder) addApprovals(operation chain.Operation) chain.Operation {
	digest := operation.ComputeDigest(b.signer)
	for index := range chain.MaxApprovals {
		approver := getParticipantName(index)
		require.NoError(b.t, operation.AddApproval(chain.Approval{
			Approver: approver, Key: crowdKey.GetPublicKey(),
			Signature: crowdKey.Sign(chain.BuildApprovalMessage(b.chainID, digest, approver)),
		}))
	}
	return operation
}

func (b formBuilder) signOperations(operations ...chain.Operation) *chain.Batch {
	batch, err := chain.SignBatchV2(b.chainID, b.signer, crowdKey, b.timeMs+30_000, chain.BatchNonce{}, operations)
	require.NoError(b.t, err)
	return batch
}

// useUpVolume leaves the signer's volume just below empty.
func (b formBuilder) useUpVolume() {
	action := buildQuotaAction(b.signer, quota.VolumeBurst, 1<<10)
	require.Equal(b.t, chain.ReasonNone, b.submitVote(nil, action))
	transfer := b.buildPayment(chain.KindTransfer, b.signer, getParticipantName(chain.MaxParticipants-1))
	transfer.EncryptedDetails = strings.Repeat("x", chain.MaxEncryptedDetailsBytes)
	require.Len(b.t, b.proposeBlock(b.signOperations(transfer)), 1)
}

// listLargestForms returns, by name, a builder of each kind's operations that cost the most bytes, records, lookups or
// time for their charge.
func listLargestForms() map[string]func(b formBuilder) chain.Operation {
	const maxActions = 256
	payee := getParticipantName(chain.MaxParticipants - 1)
	buildOnAccount := func(kind chain.Kind) func(formBuilder) chain.Operation {
		return func(b formBuilder) chain.Operation {
			operation := b.buildOperation(kind)
			if kind == chain.KindCloseAccount || kind == chain.KindRedeem {
				operation.Debit = getLongAccount(b.signer)
			} else {
				operation.Credit = getLongAccount(b.signer)
			}
			if kind == chain.KindIssue || kind == chain.KindRedeem {
				operation.Currency, operation.Amount = "EUR", 1
			}
			return operation
		}
	}
	buildChange := func(action governance.Action, actionCount int) func(formBuilder) chain.Operation {
		return func(b formBuilder) chain.Operation { return b.buildOwnActions(action, actionCount) }
	}
	key, role := crowdKey.GetPublicKey(), new(chain.KeyRole)
	return map[string]func(b formBuilder) chain.Operation{
		"transfer": func(b formBuilder) chain.Operation { return b.buildPayment(chain.KindTransfer, b.signer, payee) },
		"hold":     func(b formBuilder) chain.Operation { return b.buildPayment(chain.KindHold, b.signer, payee) },
		"cancel":   func(b formBuilder) chain.Operation { return b.addIdentifiers(b.buildOperation(chain.KindCancel)) },
		"group":    formBuilder.buildLargestGroup,
		"withdraw": func(b formBuilder) chain.Operation {
			return mustBuild(chain.BuildWithdraw(b.timeMs, b.signer, b.buildLargestGroup()))
		},
		"accept": func(b formBuilder) chain.Operation {
			return mustBuild(chain.BuildAccept(b.buildID(), b.timeMs, b.commitIncoming(chain.KindHold)))
		},
		"reject": func(b formBuilder) chain.Operation {
			return mustBuild(chain.BuildReject(b.buildID(), b.timeMs, b.commitIncoming(chain.KindHold)))
		},
		"return": func(b formBuilder) chain.Operation {
			return b.addIdentifiers(mustBuild(chain.BuildReturn(b.buildID(), b.timeMs, b.commitIncoming(chain.KindTransfer), 1)))
		},
		"message": func(b formBuilder) chain.Operation {
			message := b.buildOperation(chain.KindMessage)
			message.Debit, message.Credit = getLongAccount(b.signer), getLongAccount(payee)
			message.EncryptedDetails = strings.Repeat("x", chain.MaxEncryptedDetailsBytes)
			return message
		},
		"open_account": func(b formBuilder) chain.Operation {
			opening := b.buildOperation(chain.KindOpenAccount)
			opening.Credit, opening.Currency = b.signer+"/"+b.buildID()[2:], "EUR"
			return opening
		},
		"declare_identifiers": func(b formBuilder) chain.Operation {
			return mustBuild(chain.BuildDeclaration(b.buildID(), b.timeMs, chain.TxIDMayRepeat))
		},
		"close_account": buildOnAccount(chain.KindCloseAccount), "issue": buildOnAccount(chain.KindIssue),
		"redeem": buildOnAccount(chain.KindRedeem), "require_holds": buildOnAccount(chain.KindRequireHolds),
		"allow_transfers": buildOnAccount(chain.KindAllowTransfers),
		"govern": func(b formBuilder) chain.Operation {
			malformed := b.buildOperation(chain.KindGovern)
			malformed.Payload = strings.Repeat("x", chain.MaxPayloadBytes)
			return malformed
		},
		"one action":     buildChange(governance.Action{Kind: governance.SetEncryptionKey, Key: key}, 1),
		"encryption key": buildChange(governance.Action{Kind: governance.SetEncryptionKey, Key: key}, maxActions),
		"key role":       buildChange(governance.Action{Kind: governance.SetKeyRole, Key: key, Role: role}, maxActions),
		"key accounts":   buildChange(governance.Action{Kind: governance.SetKeyAccounts, Key: key}, maxActions),
		"suspension":     buildChange(buildSuspension("", chain.ScopeCredits), maxActions),
		"precondition": func(b formBuilder) chain.Operation {
			group, precondition := b.buildLargestGroup(), chain.Precondition{Height: 1}
			for range group.CountLegs() {
				precondition.SecondKeys = append(precondition.SecondKeys, chain.ComputeIDKey(b.signer, b.buildID()))
			}
			return mustBuild(group, group.SetPrecondition(precondition))
		},
	}
}

func measureAllocatedBytes(run func()) int64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return int64(after.TotalAlloc - before.TotalAlloc)
}

// getUsedAmounts returns what the signer has taken from each bucket.
func (b formBuilder) getUsedAmounts() (used quota.Cost) {
	limits := b.state.registry.governance.GetQuotas(b.signer)
	for _, status := range b.state.usage.ListStatuses(b.state.registry.governance) {
		for bucket := range quota.BucketCount {
			if status.Member == b.signer && status.Quota == bucket.String() {
				used[bucket] = int64(status.UsedFraction*float64(limits.GetBurst(bucket)) + 0.5)
			}
		}
	}
	return used
}

// checkCharge executes a valid block with batch, unless that has to wait, and compares its use with its charge.
func (b formBuilder) checkCharge(t *testing.T, batch *chain.Batch, isWithoutVolume bool) {
	const (
		// A record is in a segment and in a run. Each unit of Cancels pays for a record that stays, and its cancel.
		storedRecordBytes, storedBytesPerCancel = idindex.RecordBytes + 12, 256
		// A leg is looked up in two logs, and so is its payee's withdrawal.
		lookupsPerCountedLookup = 3
		// A block has a fixed cost. A change copies the governance state, and its block encodes that.
		allocatedBlockBytes, allocatedBytesPerLoad, allocatedBytesPerEntry = 64 << 10, 48, 400
	)
	input := Input{Height: b.GetHeight() + 1, TimeMs: b.timeMs - 100, Proposer: firmB, IsProposal: true}
	input.Batches = []*chain.Batch{batch} // It has its parent's time, so no bucket refills.
	var execution *Execution
	var err error
	allocatedBytes := measureAllocatedBytes(func() { execution, err = b.Execute(nil, input) })
	if err != nil {
		require.ErrorContains(t, err, "quota volume")
		require.True(t, isWithoutVolume)
		require.True(t, batch.Operations[0].Approvals != "" || !slices.Contains(
			[]chain.Kind{chain.KindCancel, chain.KindWithdraw, chain.KindGovern}, batch.Operations[0].Kind))
		return
	}
	charge := b.getUsedAmounts()
	b.commitExecution(input, execution)
	usedAfter := b.getUsedAmounts()
	for bucket := range charge {
		charge[bucket] = usedAfter[bucket] - charge[bucket]
	}
	recordCount := execution.tables[idLog].GetCount() + execution.tables[cancelLog].GetCount()
	// A hold pays in advance for the records that renew its identifiers at its end.
	renewalCount := len(execution.openedHoldIDs) - len(execution.endedHoldIDs)
	storedBytes := len(batch.Encoded) + (recordCount+renewalCount)*storedRecordBytes
	for _, result := range execution.Results {
		storedBytes += len(codec.Encode(result))
	}
	// The disk bound is 1.05 times the budget.
	require.LessOrEqual(t, int64(storedBytes), charge[quota.Volume]*105/100+charge[quota.Cancels]*storedBytesPerCancel,
		"stored bytes")
	require.LessOrEqual(t, execution.tables[cancelLog].GetCount(), int(charge[quota.Cancels]), "permanent records")
	require.LessOrEqual(t, recordCount, execution.workCount, "records until a checkpoint")
	require.LessOrEqual(t, execution.lookupCount, lookupsPerCountedLookup*prepared.CountLookups(batch), "lookups")
	if batch.Operations[0].Precondition != "" {
		spellingCount := 2 // The ID and its folded form.
		if b.hasUnfoldedIDs {
			spellingCount = 1
		}
		require.Equal(t, spellingCount*len(batch.Operations), execution.lookupCount, "lookups of a refused operation")
	}
	maxBytes := allocatedBlockBytes + allocatedBytesPerLoad*(charge[quota.Load]+charge[quota.Cancels]*storedBytesPerCancel)
	if changeCount := int64(len(batch.Operations)); charge[quota.Governance] > 0 {
		const blockChangeCount = 10
		entryCount := int64(b.state.registry.governance.CountEntries())
		maxBytes += allocatedBytesPerLoad*charge[quota.Governance] +
			allocatedBytesPerEntry*entryCount*(changeCount+blockChangeCount)
	}
	require.LessOrEqual(t, allocatedBytes, maxBytes, "allocated bytes")
}

func TestLargestFormOfEachOperationStaysWithinItsCharge(t *testing.T) {
	t.Run("folded IDs", func(t *testing.T) { checkLargestForms(t, false) })
	t.Run("unfolded IDs", func(t *testing.T) { checkLargestForms(t, true) })
}

func checkLargestForms(t *testing.T, hasUnfoldedIDs bool) {
	const operationsPerBatch = 8
	h, forms := newCrowdedHarness(t, chain.LatestProtocolVersion, 1), listLargestForms()
	for kind := chain.Kind(1); kind.String() != "unknown"; kind++ {
		require.Contains(t, forms, kind.String())
	}
	idCount, signerCount := 0, chain.MaxApprovals
	for _, name := range slices.Sorted(maps.Keys(forms)) {
		for _, variant := range []string{"plain", "with approvals", "without volume", "with approvals and without volume"} {
			t.Run(name+" "+variant, func(t *testing.T) {
				h.t = t
				signerCount++
				b := formBuilder{h, getParticipantName(signerCount), &idCount, hasUnfoldedIDs}
				var operations []chain.Operation
				for byteCount := 0; len(operations) < operationsPerBatch && byteCount < chain.MaxBatchBytes/3; {
					operation := forms[name](b)
					if strings.Contains(variant, "approvals") {
						operation = b.addApprovals(operation)
					}
					operations, byteCount = append(operations, operation), byteCount+len(codec.Encode(&operation))
				}
				isWithoutVolume := strings.Contains(variant, "without volume")
				if isWithoutVolume {
					b.useUpVolume()
				}
				b.checkCharge(t, b.signOperations(operations...), isWithoutVolume)
			})
		}
	}
}

func TestOneMembersHoldsStayWithinTheDocumentedMemory(t *testing.T) {
	const sampleCount, maxBytes = 2000, 300_000_000
	const filterBytesPerIdentifier, returnedAmountBytes = 32, 200
	const maxKeyCount = chain.MaxIdempotencyKeys + 2 // With the alias and the folded ID.
	h := newCrowdedHarness(t, chain.LatestProtocolVersion, 1)
	b := formBuilder{harness: h, signer: getParticipantName(0), idCount: new(int)}
	// measureHoldBytes returns the memory of an open and of an expired hold with keyCount further keys.
	measureHoldBytes := func(keyCount int64) (openBytes, expiredBytes int64) {
		holds := make([]chain.Operation, sampleCount)
		for index := range holds {
			holds[index] = b.buildPayment(chain.KindHold, b.signer, getParticipantName(1+index%100))
			if clear(holds[index].Keys[min(max(0, keyCount-1), chain.MaxIdempotencyKeys):]); keyCount == 0 {
				holds[index].Alias = chain.IDAlias{}
			}
			if keyCount < maxKeyCount { // This ID has no folded form.
				holds[index].ID = strings.ReplaceAll(holds[index].ID, " ", "0")
			}
		}
		initialBytes := measureTreeBytes(h.state.records)
		batch := ledgertest.BuildUnsignedBatch(b.signer, crowdKey.GetPublicKey(), h.timeMs, holds...)
		batch.IsVersion2 = true
		require.True(t, h.commitInput(Input{Batches: []*chain.Batch{batch}}).Results[0].IsApplied())
		openBytes = (measureTreeBytes(h.state.records)-initialBytes)/sampleCount + (1+keyCount)*filterBytesPerIdentifier
		h.advanceTime(dayMs)
		return openBytes, (measureTreeBytes(h.state.records) - initialBytes) / sampleCount
	}
	var openBytes [maxKeyCount + 1]int64
	var expiredBytes int64
	for keyCount := range openBytes {
		openBytes[keyCount], expiredBytes = measureHoldBytes(int64(keyCount))
	}
	for firstKeyCount := range int64(len(openBytes)) {
		// The payer fills one payee after the other. Once keys no longer reduce the number of its holds, each has all.
		var holdCount, keyCount int64
		totalBytes := maxListRecords * (expiredBytes + returnedAmountBytes)
		isAtLimit := func(payeeCount int64) bool {
			return IsAtHoldLimit(*h.state.getProtocol(), holdCount, keyCount, payeeCount)
		}
		for range h.state.registry.governance.CountMembers() + chain.MaxValidators {
			for payeeCount := int64(0); !isAtLimit(payeeCount); payeeCount++ {
				addedKeyCount := firstKeyCount
				if isAtLimit(memoryTiers[len(memoryTiers)-1].payeeCount) {
					addedKeyCount = maxKeyCount
				}
				holdCount, keyCount, totalBytes = holdCount+1, keyCount+addedKeyCount, totalBytes+openBytes[addedKeyCount]
			}
		}
		t.Logf("%d holds, at first of %d bytes, take %d bytes", holdCount, openBytes[firstKeyCount], totalBytes)
		require.LessOrEqual(t, totalBytes, int64(maxBytes))
	}
}

// measureTreeBytes returns the live memory of a copy of tree.
func measureTreeBytes(tree *recordTree) int64 {
	measureHeap := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	before := measureHeap()
	var writer recordWriter
	for record := range tree.IterateFrom(0) {
		writer.put(record.Key, record.Value)
	}
	clone := writer.applyChanges()
	byteCount := measureHeap() - before
	runtime.KeepAlive(clone)
	runtime.KeepAlive(tree)
	return byteCount
}

// buildRoleVotes returns votes that give limitCount daily limits to each participant from firstIndex to endIndex.
func (h *harness) buildRoleVotes(firstIndex, endIndex, limitCount int) (votes []chain.Operation) {
	var actions []governance.Action
	for _, participant := range h.genesis.Participants[firstIndex:endIndex] {
		for keyIndex, remainingCount := 1, limitCount; remainingCount > 0; keyIndex++ {
			role := new(chain.KeyRole)
			for _, currency := range h.genesis.Currencies[:min(remainingCount, chain.MaxKeyLimits)] {
				role.Limits = append(role.Limits, chain.KeyLimit{Currency: currency.Code, DailyAmount: 1})
			}
			remainingCount -= len(role.Limits)
			actions = append(actions, governance.Action{
				Kind: governance.SetKeyRole, Name: participant.Name, Key: participant.PaymentKeys[keyIndex], Role: role,
			})
		}
	}
	for chunk := range slices.Chunk(actions, 120) {
		votes = append(votes, h.buildGovernance(fmt.Sprint("roles-", h.GetHeight(), "-", len(votes)), nil, chunk...))
	}
	return votes
}

func TestListOfMembersFitsOneResponseWhateverRolesTheySet(t *testing.T) {
	const (
		maxMemberLimits = (chain.MaxPaymentKeys - 1) * chain.MaxKeyLimits
		// The response also has each member's name and encryption key in text, and a commit.
		textBytesPerMember, commitBytes, maxResponseBytes = 108, 256 << 10, 3 * chain.MaxBlockBytesLimit
	)
	for version, sharedCount := range map[uint32]int{chain.ProtocolV5: 220_000, chain.ProtocolV6: 1 << 19} {
		h := newCrowdedHarness(t, version, chain.MaxPaymentKeys)
		commitVotes := func(votes []chain.Operation) {
			for _, result := range h.commitInput(Input{Batches: []*chain.Batch{buildBatch(firmA, votes...)}}).Results {
				require.Equal(t, settledResult, result)
			}
		}
		measureResponse := func() int {
			proof, err := h.ProveMembers()
			require.NoError(t, err)
			return len(proof.Encoded) + textBytesPerMember*h.state.registry.governance.CountMembers() + commitBytes
		}
		emptyBytes, fullCount := measureResponse(), sharedCount/maxMemberLimits
		commitVotes(h.buildRoleVotes(0, fullCount, maxMemberLimits))
		excessive := h.buildRoleVotes(fullCount, fullCount+1, maxMemberLimits)[0]
		if version == chain.ProtocolV5 {
			h.requireUnacceptable(h.prepareBatch(firmB, excessive), "can have 24, not 480")
		} else {
			h.requireReason(chain.ReasonInvalidChange, firmA, excessive)
		}
		sharedBytes := measureResponse()
		commitVotes(h.buildRoleVotes(fullCount, chain.MaxParticipants, 24))
		commitVotes(h.buildRoleVotes(0, 1, maxMemberLimits)) // A member keeps what it has.
		memberBytes := (emptyBytes-commitBytes)/chain.MaxParticipants +
			(measureResponse()-sharedBytes)/(chain.MaxParticipants-fullCount)
		const maxFurtherMembers = chain.MaxValidators + 256
		require.Less(t, measureResponse()+maxFurtherMembers*memberBytes, maxResponseBytes, "protocol %d", version)

		proof, _ := h.ProveMembers()
		members, err := chain.VerifyMembers(proof.Header, proof.Encoded)
		require.NoError(t, err)
		expected, _ := h.state.registry.governance.FindMember(getParticipantName(0))
		require.Equal(t, expected.Roles[1:], members[getParticipantName(0)].Roles[1:])
	}
}

func TestBlockHoldsFewChangesOfALargeState(t *testing.T) {
	action := governance.Action{Kind: governance.SetEncryptionKey, Key: crowdKey.GetPublicKey()}
	for _, version := range []uint32{chain.ProtocolV5, chain.ProtocolV6} {
		h, idCount := newCrowdedHarness(t, version, 1), 0
		signChanges := func(signerIndex, changeCount int) *chain.Batch {
			b := formBuilder{harness: h, signer: getParticipantName(signerIndex), idCount: &idCount}
			changes := make([]chain.Operation, changeCount)
			for index := range changes {
				changes[index] = b.buildOwnActions(action, 1)
			}
			return b.signOperations(changes...)
		}
		var ofOneSigner, ofManySigners []*chain.Batch
		for index := range 100 {
			ofOneSigner, ofManySigners = append(ofOneSigner, signChanges(100, 1)), append(ofManySigners, signChanges(index, 1))
		}
		for _, batches := range [][]*chain.Batch{ofOneSigner, ofManySigners, {signChanges(0, 100)}} {
			require.Equal(t, version == chain.ProtocolV6, errors.Is(h.checkProposal(batches...), ErrInvalidBlock))
		}
		require.ErrorContains(t, h.CheckPending(signChanges(0, 100), quota.Cost{}), "submit them singly")
		require.Len(t, h.proposeBlock(append(ofOneSigner, ofManySigners[0], h.signTransfers(1))...), 15+2)
		require.Len(t, h.proposeBlock(ofManySigners[1:]...), 62)
	}
}

func TestGroupsStartACheckpointAsTheirLegsWouldAsTransfers(t *testing.T) {
	const legCount = 100
	h := newSmallHarness(t, Options{CheckpointOperations: 10 * legCount})
	for groupIndex := 0; len(h.jobs) == 0; groupIndex++ {
		require.Less(t, groupIndex, 10)
		legs := make([]chain.Operation, legCount)
		for index := range legs {
			legs[index] = h.buildTransfer(fmt.Sprint(groupIndex, "-", index), 1)
		}
		h.requireReason(chain.ReasonNone, firmA, h.buildGroup(fmt.Sprint(groupIndex), legs...))
	}
}
