package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/wickerline/wickerline/chain"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// ErrProtocolV1 means that a call needs protocol 2, which the chain has not activated.
var ErrProtocolV1 = errors.New("the chain still runs protocol 1")

// Member is the keys of a firm or an issuer, with their roles.
type Member = chain.Member

// ListMembers returns every firm, issuer and participant by name, proven against a current commit. On a chain at
// protocol 1 it returns ErrProtocolV1.
func (c *Client) ListMembers(ctx context.Context) (map[string]Member, error) {
	if !c.config.Verifier.GetLatestEpoch().Parameters.GetProtocol().HasStateProofs {
		if epoch, err := c.FetchLatestEpoch(ctx); err != nil {
			return nil, err
		} else if !epoch.Parameters.GetProtocol().HasStateProofs {
			return nil, ErrProtocolV1
		}
	}
	return readCurrent(ctx, c, func(ctx context.Context, e *endpoint) (map[string]Member, error) {
		request := &apiv1.ListMembersRequest{MinHeight: c.GetVerifiedHeight()}
		response, err := e.getService().ListMembers(ctx, request)
		if err != nil {
			return nil, err
		}
		commit, err := c.responses.acceptEncodedCommit(ctx, e, response.GetTip().GetCommit())
		if err != nil {
			return nil, err
		}
		if height := commit.Header.Height; height < request.MinHeight {
			return nil, fmt.Errorf("answer is from height %d, below the verified height %d", height, request.MinHeight)
		}
		return chain.VerifyMembers(commit.Header, response.GetProof())
	})
}
