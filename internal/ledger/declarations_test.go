package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
)

func (h *harness) getDeclaration(member string) chain.Declaration {
	value, _ := h.GetRecord(chain.GetDeclarationKey(member))
	return chain.DecodeDeclaration(value)
}

func TestBlindingKeyOutlastsAnEncryptionKeyUntilTheNextDeclaration(t *testing.T) {
	for _, version := range []uint32{chain.ProtocolV4, chain.ProtocolV5} {
		h := newSmallHarnessAt(t, version)
		if version < chain.ProtocolV5 {
			h.activateProtocol(chain.ProtocolV5)
		}
		h.commitInput(Input{})
		require.Equal(t, chain.Declaration{BlindingKey: testKeys[firmA][0].GetPublicKey()}, h.getDeclaration(firmA))
		publishKey := func(label string) chain.Declaration {
			key := ledgertest.DeriveKey(label)
			declaration := chain.Declaration{BlindingKey: key.GetPublicKey(), TimeMs: h.timeMs}
			action := governance.Action{Kind: governance.SetEncryptionKey, Name: firmA, Key: key.GetPublicKey()}
			h.requireReason(chain.ReasonNone, firmA, h.buildGovernance(label, []*chain.PrivateKey{key}, action))
			return declaration
		}
		first := publishKey("first")
		require.Equal(t, first, h.getDeclaration(firmA), "the first separate key replaces the payment key")

		keyed := h.buildKeyedTransfer("keyed", "key")
		second := publishKey("second")
		require.Equal(t, first, h.getDeclaration(firmA))

		second.TimeMs = h.timeMs
		require.True(t, h.submitV2(firmA, mustBuild(chain.BuildDeclaration("declare", h.timeMs, 0))).IsApplied())
		require.Equal(t, second, h.getDeclaration(firmA))
		requireRefusal(t, chain.ReasonHistoryNotChecked, h.submitV2(firmA, keyed))
	}
}
