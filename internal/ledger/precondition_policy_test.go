package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

func TestProposerOfProtocolV3LeavesOutAPaymentWhoseIDIsAnotherFormsSecondID(t *testing.T) {
	for _, isSameBlock := range []bool{false, true} {
		h := startHarnessOfProtocol(t, chain.ProtocolV3)
		signForm := func(id, secondID string, height uint64) *chain.Batch {
			transfer := h.buildConditionalTransfer(firmA, id, "")
			secondKeys := []string{chain.ComputeIDKey(firmA, secondID)}
			require.NoError(t, transfer.SetPrecondition(chain.Precondition{Height: height, SecondKeys: secondKeys}))
			batch := h.signBatch(firmA, 1, func(int) chain.Operation { return transfer })
			h.PrepareBatch(batch)
			return batch
		}
		upperCase := signForm("A", "a", 0)
		lowerCase := signForm("a", "tx", 0)
		unrelated := signForm("b", "tx-b", 0)
		if isSameBlock {
			require.Equal(t, []*chain.Batch{upperCase, unrelated}, h.proposeBlock(upperCase, lowerCase, unrelated))
		} else {
			require.Len(t, h.proposeBlock(upperCase), 1)
			require.Equal(t, []*chain.Batch{unrelated}, h.proposeBlock(lowerCase, unrelated))
		}
		for range 2 {
			require.Empty(t, h.proposeBlock(lowerCase))
		}
		require.NoError(t, h.checkProposal(lowerCase), "the validity of protocol 3 is frozen")
		require.Len(t, h.proposeBlock(signForm("a", "tx", h.GetHeight())), 1, "its sender has compared it")
	}
}
