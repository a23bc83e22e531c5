package ledger

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

// signWithKey returns a batch of firmA under its key at keyIndex in testKeys.
func (h *harness) signWithKey(keyIndex int, operations ...chain.Operation) *chain.Batch {
	batch, err := ledgertest.SignBatch(h.getProtocolAt(h.GetHeight()+1), h.chainID,
		firmA, testKeys[firmA][keyIndex], h.timeMs+30_000, operations)
	require.NoError(h.t, err)
	return batch
}

// buildOwnChange returns a change that firmA has authored with its consensus key and its first payment key.
func (h *harness) buildOwnChange(id string, action governance.Action) chain.Operation {
	change, err := governance.NewChange(h.chainID, firmA, time.UnixMilli(h.timeMs).Add(time.Hour), action)
	require.NoError(h.t, err)
	change.Sign(ledgertest.GetConsensusKey(firmA))
	change.Sign(testKeys[firmA][0])
	return chain.Operation{Kind: chain.KindGovern, ID: id, CreatedAtMs: h.timeMs, Payload: change.EncodePayload()}
}

func (h *harness) buildOwnRevocation() chain.Operation {
	return h.buildOwnChange("revocation", governance.Action{
		Kind: governance.SetPaymentKeys, Name: firmA, PaymentKeys: []chain.PublicKey{testKeys[firmA][0].GetPublicKey()},
	})
}

func (h *harness) buildInvalidChanges(count, payloadBytes int) (operations []chain.Operation) {
	for index := range count {
		operations = append(operations, chain.Operation{
			Kind: chain.KindGovern, ID: fmt.Sprint(h.timeMs, "-", index), CreatedAtMs: h.timeMs,
			Payload: strings.Repeat("x", payloadBytes),
		})
	}
	return operations
}

func TestPaymentKeyCannotSpendWhatItsRevocationCosts(t *testing.T) {
	for _, version := range []uint32{chain.ProtocolV3, chain.ProtocolV4} {
		h := newSmallHarnessAt(t, version)
		h.registerTestKeys()
		h.advanceTime(dayMs)
		largest := h.signWithKey(0, h.buildInvalidChanges(chain.MaxBatchOperations, 0)...)
		require.ErrorIs(t, h.CheckPending(largest, quota.Cost{}), ErrUnacceptableBatch)
		require.Empty(t, h.proposeBlock(largest))
		for _, count := range []int{100, 10, 1} {
			for len(h.proposeBlock(h.signWithKey(0, h.buildInvalidChanges(count, 0)...))) > 0 {
				require.Less(t, h.getUsedFraction(firmA, quota.Governance), 1.0)
			}
		}
		further := h.signWithKey(0, h.buildInvalidChanges(1, 0)...)
		require.Error(t, h.CheckPending(further, quota.Cost{}))
		require.False(t, h.BuildQuotaTest(nil, h.timeMs)(further))
		require.Equal(t, version == chain.ProtocolV4, h.checkProposal(further) != nil)

		revocation := h.signWithKey(0, h.buildOwnRevocation())
		h.PrepareBatch(revocation)
		require.NoError(t, h.CheckPending(revocation, quota.Cost{}))
		require.True(t, h.BuildQuotaTest(nil, h.timeMs)(revocation))
		require.Equal(t, []*chain.Batch{revocation}, h.proposeBlock(further, revocation))
		require.False(t, h.CheckSigner(firmA, testKeys[firmA][1].GetPublicKey()))
		copied := revocation.Operations[0]
		copied.ID = "copy"
		require.Empty(t, h.proposeBlock(h.signWithKey(0, copied)))
	}
}

func TestStrandedChangesDoNotRefuseARevocation(t *testing.T) {
	h := newSmallHarness(t, Options{})
	h.registerTestKeys()
	h.advanceTime(dayMs)
	// The peers' batches arrive after the clients', and count two thirds.
	var pending quota.Cost
	invalid := h.signWithKey(0, h.buildInvalidChanges(75, 1)...)
	cost, _ := quota.ComputeCost(invalid)
	for _, thirdCount := range []int64{3, 2} {
		var admitted quota.Cost
		for h.CheckPending(invalid, quota.Cost{quota.Governance: admitted[quota.Governance] * thirdCount / 3}) == nil {
			admitted.Add(cost, 1)
		}
		pending.Add(admitted, 1)
	}
	for len(h.proposeBlock(h.signWithKey(0, h.buildInvalidChanges(75, 1)...))) > 0 {
		require.Less(t, h.getUsedFraction(firmA, quota.Governance), 1.0)
	}
	revocation := h.signWithKey(0, h.buildOwnRevocation())
	h.PrepareBatch(revocation)
	require.NoError(t, h.CheckPending(revocation, pending))
	pending.Add(pending, 1)
	require.ErrorContains(t, h.CheckPending(revocation, pending), "quota governance", "own changes are bounded too")
}

func TestRejectedChangesDoNotRefuseARevocationInTheirBlock(t *testing.T) {
	for version, expected := range map[uint32]chain.Reason{
		chain.ProtocolV3: chain.ReasonChangeLimit, chain.ProtocolV4: chain.ReasonNone,
	} {
		h := newSmallHarnessAt(t, version)
		h.registerTestKeys()
		results := h.commitInput(Input{Batches: []*chain.Batch{
			h.signWithKey(1, h.buildInvalidChanges(2, maxRejectedChangeBytes)...), h.signWithKey(0, h.buildOwnRevocation()),
		}}).Results
		require.Equal(t, chain.ReasonChangeLimit, results[1].Reason)
		require.Equal(t, expected, results[2].Reason)
	}
}

func TestScreeningKeyCostsItsFirmNoChangesOrCancels(t *testing.T) {
	h := newSmallHarness(t, Options{})
	h.registerTestKeys()
	h.requireReason(chain.ReasonNone, firmB, h.buildGovernance("role", nil, governance.Action{
		Kind: governance.SetKeyRole, Name: firmA, Key: testKeys[firmA][1].GetPublicKey(),
		Role: &chain.KeyRole{IsScreeningOnly: true},
	}))
	h.advanceTime(dayMs)
	reject := h.buildReject(h.buildHold("absent", 1, 1000))
	for _, operation := range append(h.buildInvalidChanges(1, 0),
		chain.Operation{Kind: chain.KindCancel, ID: "cancel", CreatedAtMs: h.timeMs}) {
		batch := h.signWithKey(1, reject, operation)
		require.ErrorIs(t, h.CheckPending(batch, quota.Cost{}), ErrUnacceptableBatch)
		require.Empty(t, h.proposeBlock(batch))
		h.commitInput(Input{Batches: []*chain.Batch{batch}, Proposer: firmB, IsProposal: true})
		require.Zero(t, h.getUsedFraction(firmA, quota.Governance)+h.getUsedFraction(firmA, quota.Cancels))
	}
}

func TestRejectionOfASignedChangeIsFinal(t *testing.T) {
	for version, expected := range map[uint32]chain.Reason{
		chain.ProtocolV3: chain.ReasonNone, chain.ProtocolV4: chain.ReasonInvalidChange,
	} {
		h := newSmallHarnessAt(t, version)
		change := h.buildOwnChange("early", governance.Action{
			Kind: governance.SetKeyRole, Name: firmA, Key: testKeys[firmA][0].GetPublicKey(),
			Role: &chain.KeyRole{Limits: []chain.KeyLimit{{Currency: "CHF", MaxAmount: 1}}},
		})
		h.requireReason(chain.ReasonInvalidChange, firmA, change)
		currency := governance.Action{Kind: governance.AddCurrency, Name: "CHF", Value: 2}
		// A copy that lacks signatures decides nothing, since anyone can make one.
		partial := mustBuild(ledgertest.BuildGovernance(h.chainID, "partial", h.timeMs, 1, nil, currency))
		complete := h.buildGovernance("complete", nil, currency)
		h.requireReason(chain.ReasonInsufficientApproval, firmB, partial)
		h.requireReason(chain.ReasonNone, firmB, complete)
		h.writeCheckpoint()
		h.restart()
		h.requireReason(expected, firmB, change)
	}
}
