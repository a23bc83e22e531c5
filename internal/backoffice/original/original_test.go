package original

import (
	"context"
	"fmt"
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

// countingIndex counts the payments that searches by references read, and those among them that they decode.
type countingIndex struct {
	Index
	history.ReceivedVisitor
	readCount, paymentCount int
}

func (x *countingIndex) ReadReceived(ctx context.Context, references []string, visitor history.ReceivedVisitor) error {
	x.ReceivedVisitor = visitor
	return x.Index.ReadReceived(ctx, references, x)
}

func (x *countingIndex) NeedsPayment(entry *client.Entry) bool {
	x.readCount++
	return x.ReceivedVisitor.NeedsPayment(entry)
}

func (x *countingIndex) VisitPayment(payment *history.Received) bool {
	x.paymentCount++
	return x.ReceivedVisitor.VisitPayment(payment)
}

func (x *countingIndex) FindReceivedWith(reference string, position client.Position) ([]*history.Received, error) {
	payments, err := x.Index.FindReceivedWith(reference, position)
	x.paymentCount += len(payments)
	return payments, err
}

const transferCount = 50

// searchAmongTransfers opens a hold, and then sends transferCount transfers with its hold reference as their EndToEndId,
// and the TxIds t-0 and so on. It searches the original that buildOriginal names.
func searchAmongTransfers(
	t *testing.T, kind chain.Kind, buildOriginal func(reference string) *paymentfile.Original,
) (Match, *countingIndex) {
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
		transfer.Details.SetText("PmtId/TxId", fmt.Sprint("t-", index))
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
		Operation: chain.Operation{Kind: kind, Currency: "EUR"}, Original: buildOriginal(reference), WrittenAtMs: time.Now().UnixMilli(),
	}})
	require.NoError(t, err)
	return matches[0], counter
}

func TestHoldReferenceDecodesNoOtherPaymentWithItsText(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		match, counter := searchAmongTransfers(t, chain.KindAccept, func(reference string) *paymentfile.Original {
			return &paymentfile.Original{InstructionID: reference}
		})
		require.Empty(t, match.Problem)
		require.Equal(t, chain.KindHold, match.Content.Kind)
		require.Equal(t, 1, counter.paymentCount)
	})
}

func TestSearchWithACommonReferenceDecodesFewPayments(t *testing.T) {
	for name, row := range map[string]struct {
		original        paymentfile.Original
		expectedProblem string
		maxPaymentCount int
	}{
		"a rare reference":     {paymentfile.Original{TransactionID: "t-3"}, "", 1},
		"an unknown reference": {paymentfile.Original{TransactionID: "unknown"}, `OrgnlTxId is "unknown"`, maxComparedPayments},
		"another position":     {paymentfile.Original{ClearingReference: "1-7"}, "has the ClrSysRef", 1},
		"no other reference":   {paymentfile.Original{}, "fits at least 10 payments", maxComparedPayments},
		"another amount": {
			paymentfile.Original{Amount: paymentfile.Amount{MinorUnits: 7, Currency: "EUR"}}, "has another amount", maxComparedPayments,
		},
	} {
		apitest.RunSubtest(t, name, func(t *testing.T) {
			match, counter := searchAmongTransfers(t, chain.KindReturn, func(reference string) *paymentfile.Original {
				row.original.EndToEndID = reference
				return &row.original
			})
			require.Contains(t, match.Problem, row.expectedProblem)
			require.Equal(t, row.expectedProblem == "", match.Problem == "", match.Problem)
			require.LessOrEqual(t, counter.paymentCount, row.maxPaymentCount)
			if row.expectedProblem == "" {
				require.Equal(t, 1, counter.readCount)
				require.EqualValues(t, 3, match.Position.Index)
			}
		})
	}
}

// Expected: the search reads no transfer, since none has the stated amount.
func TestKnownIssueSearchReadsEveryPaymentWithItsOnlyReference(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		_, counter := searchAmongTransfers(t, chain.KindReturn, func(reference string) *paymentfile.Original {
			return &paymentfile.Original{EndToEndID: reference, Amount: paymentfile.Amount{MinorUnits: 7, Currency: "EUR"}}
		})
		require.GreaterOrEqual(t, counter.readCount, transferCount)
	})
}
