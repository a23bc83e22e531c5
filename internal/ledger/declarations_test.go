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
		first := chain.Declaration{BlindingKey: testKeys[firmA][0].GetPublicKey()}
		require.Equal(t, first, h.getDeclaration(firmA))

		keyed := h.buildKeyedTransfer("keyed", "key")
		key := ledgertest.DeriveKey("encryption")
		rotation := governance.Action{Kind: governance.SetEncryptionKey, Name: firmA, Key: key.GetPublicKey()}
		h.requireReason(chain.ReasonNone, firmA, h.buildGovernance("rotate", []*chain.PrivateKey{key}, rotation))
		require.Equal(t, first, h.getDeclaration(firmA))

		second := chain.Declaration{BlindingKey: key.GetPublicKey(), TimeMs: h.timeMs}
		require.True(t, h.submitV2(firmA, mustBuild(chain.BuildDeclaration("declare", h.timeMs, 0))).IsApplied())
		require.Equal(t, second, h.getDeclaration(firmA))
		requireRefusal(t, chain.ReasonHistoryNotChecked, h.submitV2(firmA, keyed))
	}
}
