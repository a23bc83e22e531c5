package client

import (
	"context"

	"github.com/wickerline/wickerline/chain"
)

// DeriveReferenceKey returns the idempotency key that "wickerline import" gives to a TxId or to a CSV id. An operation
// that carries it in Keys never pays beside an imported payment with that reference. Only the firm can derive it, so it
// needs the encryption key of the firm's declaration. A UETR needs no derivation: in lower case it is its own key.
// Store the key with the operation, since a later declaration may change it.
func (c *Client) DeriveReferenceKey(ctx context.Context, reference string) (string, error) {
	declaration, _, err := c.GetDeclaration(ctx, c.config.Signer)
	if err != nil {
		return "", err
	}
	blinder, err := c.keyring.NewBlinder(declaration.BlindingKey)
	if err != nil {
		return "", err
	}
	return blinder.BlindKey(chain.DeriveKey(c.config.Signer, reference)), nil
}
