package ledger

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

const testUUID = "0b9f2d4e-1c3a-4e5f-8a7b-6c5d4e3f2a1b"

func (h *harness) buildImport(transactionID string) chain.Operation {
	return h.buildKeyedTransfer(testUUID, chain.DeriveKey(firmA, transactionID))
}

func (h *harness) buildAliasedTransfer(id string) chain.Operation {
	transfer := h.buildKeyedTransfer(id)
	transfer.Alias = chain.IDAlias{Key: chain.DeriveKey(firmA, id)}
	return transfer
}

func TestFirstImportEndsPaymentsWithoutAnAlias(t *testing.T) {
	h := newSmallHarness(t, Options{})
	earlier := h.buildKeyedTransfer("earlier")
	for _, transfer := range []chain.Operation{h.buildAliasedTransfer("aliased"), h.buildKeyedTransfer("a", "own"), earlier} {
		require.True(t, h.submitV2(firmA, transfer).IsApplied(), "the firm has not imported")
	}
	require.True(t, h.submitV2(firmA, h.buildImport("T1")).IsApplied())

	group := mustBuild(chain.BuildGroup("group", h.timeMs, h.timeMs+1000, []chain.Operation{h.buildTransfer("T1", 1)}))
	group.CheckedThroughMs = h.timeMs
	for _, operation := range []chain.Operation{
		h.buildKeyedTransfer("T1"), h.buildKeyedTransfer("T1", "other"), h.buildKeyedCancel("T1"), group,
		h.buildKeyedTransfer(strings.ToUpper(strings.Replace(testUUID, "0b", "2b", 1))),
	} {
		requireRefusal(t, chain.ReasonAliasRequired, h.submitV2(firmA, operation))
	}
	require.Equal(t, chain.OutcomeDuplicate, h.submitV2(firmA, h.buildAliasedTransfer("T1")).Outcome)
	require.Equal(t, chain.OutcomeSettled, h.submitV2(firmA, earlier).Outcome, "a retry gets its original's result")
	otherUUID := strings.Replace(testUUID, "0b", "1b", 1)
	require.True(t, h.submitV2(firmA, h.buildKeyedTransfer(otherUUID)).IsApplied())
	require.True(t, h.submitV2(firmA, h.buildAliasedTransfer("T2")).IsApplied())
	require.Equal(t, chain.OutcomeCancelled, h.submitV2(firmB, h.buildKeyedCancel("T1")).Outcome)
}

func TestPaymentWithoutAnAliasRefusesTheFirstImportThatWasCheckedBeforeIt(t *testing.T) {
	h := newSmallHarness(t, Options{})
	imported := h.buildImport("T1")
	h.advanceTime(1000)
	require.True(t, h.submitV2(firmA, h.buildKeyedTransfer("T1")).IsApplied())
	requireRefusal(t, chain.ReasonHistoryNotChecked, h.submitV2(firmA, imported))

	imported = h.buildImport("T2")
	h.advanceTime(1000)
	requireRefusal(t, chain.ReasonAliasRequired, h.submitV2(firmA, h.buildKeyedTransfer("T2")))
	require.True(t, h.submitV2(firmA, imported).IsApplied())
}

func TestDeclarationRefusesAChosenIDThatWasCheckedBeforeIt(t *testing.T) {
	h := newSmallHarness(t, Options{})
	aliased := h.buildAliasedTransfer("T1")
	h.advanceTime(1000)
	declaration := mustBuild(chain.BuildDeclaration("rules", h.timeMs, chain.TxIDMayRepeat))
	batch := buildBatchV2(firmA, declaration, h.buildKeyedTransfer("T2"))
	requireRefusal(t, chain.ReasonAliasRequired, h.commitInput(Input{Batches: []*chain.Batch{batch}}).Results[1])
	requireRefusal(t, chain.ReasonHistoryNotChecked, h.submitV2(firmA, aliased))
	require.True(t, h.submitV2(firmA, h.buildAliasedTransfer("T1")).IsApplied())
}
