package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// misreportingServer has a genuine latest block. It withholds the epoch changes, and misreports the rest.
type misreportingServer struct {
	apiv1.UnimplementedSettlementServiceHandler
	latest   *chain.CommittedBlock
	evidence *apiv1.EvidenceRecord
}

func (s *misreportingServer) GetBlock(context.Context, *apiv1.GetBlockRequest) (*apiv1.GetBlockResponse, error) {
	return &apiv1.GetBlockResponse{
		Block: &apiv1.Block{Height: s.latest.Header.Height, Commit: codec.Encode(s.latest.GetCommit())},
	}, nil
}

func (*misreportingServer) ListEpochChanges(
	context.Context,
	*apiv1.ListEpochChangesRequest,
) (*apiv1.ListEpochChangesResponse, error) {
	return new(apiv1.ListEpochChangesResponse), nil
}

func (*misreportingServer) ListCurrencies(
	context.Context,
	*apiv1.ListCurrenciesRequest,
) (*apiv1.ListCurrenciesResponse, error) {
	return &apiv1.ListCurrenciesResponse{Currencies: []*apiv1.Currency{{Code: "CHF", Decimals: 4}}}, nil
}

func (s *misreportingServer) ListEvidence(
	context.Context,
	*apiv1.ListEvidenceRequest,
) (*apiv1.ListEvidenceResponse, error) {
	return &apiv1.ListEvidenceResponse{Records: []*apiv1.EvidenceRecord{s.evidence}}, nil
}

func TestDecimalsOfAnAddedCurrencyAreVerifiedFromItsFirstBlock(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		operation, err := ledgertest.BuildGovernance(
			network.ChainID,
			"add",
			time.Now().UnixMilli(),
			4,
			nil,
			governance.Action{Kind: governance.AddCurrency, Name: "CHF", Value: 2},
		)
		require.NoError(t, err)
		server := &misreportingServer{latest: network.CommitBlock(network.SignBatch(0, operation))}
		currencies, err := newClientOfFaultyValidator(t, network, server).ListCurrencies(t.Context())
		require.NoError(t, err)
		require.Equal(
			t,
			[]client.Currency{{Code: "EUR", Decimals: 2}, {Code: "JPY"}, {Code: "CHF", Decimals: 2}},
			currencies,
		)
	})
}

func TestEvidenceIsAttributedToTheOwnerOfItsKey(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network, key := apitest.Start(t, apitest.Options{}), ledgertest.GetConsensusKey("firm-001")
		signVote := func(blockHash chain.Hash) chain.Vote {
			ballot := chain.Ballot{Step: chain.StepPrevote, Height: 1, BlockHash: blockHash}
			return chain.Vote{Ballot: ballot, Validator: 1, Signature: key.Sign(ballot.BuildMessage(network.ChainID))}
		}
		evidence := chain.Evidence{Key: key.GetPublicKey(), First: signVote(chain.Hash{1}), Second: signVote(chain.Hash{2})}
		server := &misreportingServer{
			latest:   network.CommitBlock(),
			evidence: &apiv1.EvidenceRecord{Firm: "firm-002", Evidence: codec.Encode(evidence)},
		}
		config := network.GetClientConfig(0)
		// A slow read would be hedged to a second endpoint, which has no evidence.
		config.Endpoints = []string{startMockService(t, server)}
		config.DialContext = apitest.DialContext
		records, err := apitest.NewClient(t, config).ListEvidence(client.WithMinHeight(t.Context(), 1))
		require.NoError(t, err)
		require.Len(t, records, 1)
		require.Equal(t, "firm-001", records[0].Firm)
	})
}
