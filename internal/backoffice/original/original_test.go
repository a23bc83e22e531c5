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

// countingIndex counts the payments that searches by references decode.
type countingIndex struct {
	Index
	paymentCount int
}

func (x *countingIndex) FindReceived(references ...string) ([]*history.Received, error) {
	payments, err := x.Index.FindReceived(references...)
	x.paymentCount += len(payments)
	return payments, err
}

func (x *countingIndex) FindHold(position client.Position) ([]*history.Received, error) {
	payments, err := x.Index.FindHold(position)
	x.paymentCount += len(payments)
	return payments, err
}

const transferCount = 50

// searchAmongTransfers opens a hold, and then sends transferCount transfers with its hold reference as their EndToEndId.
// It searches the original that buildOriginal names, and returns the number of payments that the index has decoded.
func searchAmongTransfers(
	t *testing.T, kind chain.Kind, buildOriginal func(reference string) *paymentfile.Original,
) (match Match, paymentCount int) {
	network := apitest.Start(t, apitest.Options{})
	hold := client.NewHold("firm-002/account-0", "firm-001/account-0", 1, "EUR", time.Hour)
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

	counter := &countingIndex{Index: &index.Lookups}
	source := Source{Index: counter, Client: payee, Verifier: config.Verifier, LatestHeight: lastHeight}
	matches, err := source.FindOriginals(t.Context(), []*paymentfile.Payment{{
		Operation: chain.Operation{Kind: kind}, Original: buildOriginal(reference), WrittenAtMs: time.Now().UnixMilli(),
	}})
	require.NoError(t, err)
	return matches[0], counter.paymentCount
}

func TestHoldReferenceDecodesNoOtherPaymentWithItsText(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		match, paymentCount := searchAmongTransfers(t, chain.KindAccept, func(reference string) *paymentfile.Original {
			return &paymentfile.Original{InstructionID: reference}
		})
		require.Empty(t, match.Problem)
		require.Equal(t, chain.KindHold, match.Content.Kind)
		require.Equal(t, 1, paymentCount)
	})
}

// Expected: the search decodes no transfer, since none has the return's TxId.
func TestKnownIssueSearchDecodesEveryPaymentWithACommonReference(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		match, paymentCount := searchAmongTransfers(t, chain.KindReturn, func(reference string) *paymentfile.Original {
			return &paymentfile.Original{EndToEndID: reference, TransactionID: "unknown"}
		})
		require.NotEmpty(t, match.Problem)
		require.GreaterOrEqual(t, paymentCount, transferCount)
	})
}
