package client_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/server/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
	"github.com/wickerline/wickerline/test/faultyvalidator"
)

// Expected: an offline verifier that has seen the epoch end refuses the forged receipt.
func TestKnownIssueEndedEpochMisstatesAnOlderOperationOffline(t *testing.T) {
	t.Parallel()
	faulty := faultyvalidator.Start(t, "ended epoch misstates an older operation in a lookup")
	config := faulty.GetClientConfig(faulty.HonestEndpoint)
	_, err := apitest.NewClient(t, config).GetCommit(t.Context(), 0)
	require.NoError(t, err)
	response, err := apiv1.NewSettlementServiceClient(http.DefaultClient, "http://"+faulty.FaultyEndpoint).
		GetOperationStatus(t.Context(), new(apiv1.GetOperationStatusRequest))
	require.NoError(t, err)
	forged, err := codec.Decode(response.GetReceipt(), chain.ReadReceipt)
	require.NoError(t, err)
	require.Equal(t, client.OutcomeRejected, forged.Result.Outcome)
	require.NoError(t, config.Verifier.VerifyReceipt(forged))
}
