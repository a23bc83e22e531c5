package original

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

// countingIndex counts the payments that FindReceived decodes.
type countingIndex struct {
	Index
	paymentCount int
}

func (x *countingIndex) FindReceived(references ...string) ([]*history.Received, error) {
	payments, err := x.Index.FindReceived(references...)
	x.paymentCount += len(payments)
	return payments, err
}

// Expected: neither search decodes the transfers. The accept names a position, and no payment has the return's TxId.
func TestKnownIssueSearchDecodesEveryPaymentWithACommonReference(t *testing.T) {
	const payeeAccount, transferCount = "firm-001/account-0", 50
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		hold := client.NewHold("firm-002/account-0", payeeAccount, 1, "EUR", time.Hour)
		holdHeight := network.CommitBlock(network.SignBatch(2, hold)).Header.Height
		reference := history.FormatHoldReference(client.Cursor{Height: holdHeight})
		payer, transfers := apitest.NewClient(t, network.GetClientConfig(0)), make([]chain.Operation, transferCount)
		for index := range transfers {
			transfer := apitest.NewTransfer(0, 1)
			transfer.Details = &chain.Details{Elements: []chain.Element{
				{Name: "PmtId", Children: []chain.Element{{Name: "EndToEndId", Text: reference}}},
			}}
			var err error
			transfers[index], err = payer.EncryptDetails(t.Context(), transfer)
			require.NoError(t, err)
		}
		lastHeight := network.CommitBlock(network.SignBatch(0, transfers...)).Header.Height
		config := network.GetClientConfig(1)
		payee := apitest.NewClient(t, config)
		index, err := history.Open(t.Context(), filepath.Join(t.TempDir(), "index"), network.ChainID, config.Signer, func() {})
		require.NoError(t, err)
		defer index.Close()
		blocks := history.Source{Client: payee, Verifier: config.Verifier, Genesis: network.Genesis}
		require.NoError(t, index.CatchUp(t.Context(), blocks, lastHeight))

		for kind, stated := range map[chain.Kind]*paymentfile.Original{
			chain.KindAccept: {InstructionID: reference},
			chain.KindReturn: {EndToEndID: reference, TransactionID: "unknown"},
		} {
			counter := &countingIndex{Index: &index.Lookups}
			source := Source{Index: counter, Client: payee, Verifier: config.Verifier, LatestHeight: lastHeight}
			matches, err := source.FindOriginals(t.Context(), []*paymentfile.Payment{{
				Operation: chain.Operation{Kind: kind}, Original: stated, WrittenAtMs: time.Now().UnixMilli(),
			}})
			require.NoError(t, err)
			require.Equal(t, kind == chain.KindAccept, matches[0].Problem == "", matches[0].Problem)
			require.GreaterOrEqual(t, counter.paymentCount, transferCount, kind)
		}
	})
}
