package client

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/chain/encryption"
)

// The types of private payment details.
type (
	// Details is a memo, and the parties, references and remittance data of a payment.
	Details = chain.Details
	// Element is one ISO 20022 element of Details.
	Element = chain.Element
	// Keyring holds a firm's current and retired encryption keys. Its Decrypt reads an operation's details.
	Keyring = encryption.Keyring
)

// BuildKeyring returns the keyring of EncryptionKeys and Key.
func (c *Config) BuildKeyring() (*Keyring, error) {
	keys := c.EncryptionKeys
	if c.Key != nil {
		keys = append(slices.Clip(keys), c.Key)
	}
	return encryption.NewKeyring(c.Verifier.GetChainID(), keys...)
}

// GetKeyring returns the keys with which the client reads details.
func (c *Client) GetKeyring() *Keyring { return c.keyring }
