package client_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// accountPageServer shows the true latest block, and answers every listing with names.
type accountPageServer struct {
	misreportingServer
	names []string
}

func (s *accountPageServer) ListAccounts(
	context.Context, *apiv1.ListAccountsRequest,
) (*apiv1.ListAccountsResponse, error) {
	tip := &apiv1.Tip{Height: s.latest.Header.Height, Commit: codec.Encode(s.latest.GetCommit())}
	response := &apiv1.ListAccountsResponse{Tip: tip}
	for _, name := range s.names {
		response.Accounts = append(response.Accounts, &apiv1.Account{Name: name})
	}
	return response, nil
}

func TestProtocolV1AccountPageOutsideTheRequestIsRefused(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{ProtocolVersion: chain.ProtocolV1})
		for _, names := range [][]string{{"firm-000/a"}, {"firm-001/b"}, {"firm-000/c", "firm-000/b"}} {
			server := &accountPageServer{misreportingServer{latest: network.CommitBlock()}, names}
			c := newClientOfFaultyValidator(t, network, server)
			accounts, _, err := c.ListAccounts(t.Context(), "firm-000/", "firm-000/a", 0)
			require.NoError(t, err)
			require.Len(t, accounts, 1)
			require.Equal(t, debitAccount, accounts[0].Name)
		}
	})
}
