package client

import (
	"context"
	"fmt"

	"github.com/wickerline/wickerline/chain"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// Declaration says which of its references a firm never repeats. To change it, submit a [chain.BuildDeclaration].
type Declaration = chain.Declaration

// GetDeclaration returns firm's current declaration, and the height of the commit that proves it. Before protocol 5 it
// returns ErrProtocolTooOld.
func (c *Client) GetDeclaration(ctx context.Context, firm string) (Declaration, uint64, error) {
	if err := chain.ValidateName("firm", firm); err != nil {
		return Declaration{}, 0, err
	}
	hasDeclarations := func(protocol chain.Protocol) bool { return protocol.HasPaymentIdentity }
	if err := requireProtocol(ctx, c, hasDeclarations); err != nil {
		return Declaration{}, 0, fmt.Errorf("read the declaration of %s: %w", firm, err)
	}
	type provenDeclaration struct {
		Declaration
		height uint64
	}
	proven, err := readCurrent(ctx, c, func(ctx context.Context, e *endpoint) (proven provenDeclaration, err error) {
		request := &apiv1.GetDeclarationRequest{Firm: firm, MinHeight: c.GetVerifiedHeight()}
		response, err := e.getService().GetDeclaration(ctx, request)
		if err != nil {
			return proven, err
		}
		header, err := c.responses.acceptCertifiedTip(ctx, e, response.GetTip(), request.MinHeight)
		if err != nil {
			return proven, err
		}
		proven.height = header.Height
		proven.Declaration, err = chain.VerifyDeclaration(header, firm, response.GetProof())
		return proven, err
	})
	return proven.Declaration, proven.height, err
}

// requireProtocol returns ErrProtocolTooOld unless hasFeature is true of the protocol of the latest block.
func requireProtocol(ctx context.Context, c *Client, hasFeature func(chain.Protocol) bool) error {
	if hasFeature(c.config.Verifier.getProtocol(c.GetVerifiedHeight())) {
		return nil
	}
	commit, err := c.GetCommit(ctx, 0)
	if err == nil && !hasFeature(c.config.Verifier.getProtocol(commit.Header.Height)) {
		return ErrProtocolTooOld
	}
	return err
}
