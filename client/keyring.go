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
	// EncryptionKey is an X25519 private key: an *ecdh.PrivateKey, or a key in a hardware module.
	EncryptionKey = encryption.PrivateKey
	// Keyring holds a firm's current and retired encryption keys. Its Decrypt reads an operation's details.
	Keyring = encryption.Keyring
)

// BuildKeyring returns the keyring of EncryptionKeys and of the X25519 form of Key.
func (c *Config) BuildKeyring() (*Keyring, error) {
	keys := c.EncryptionKeys
	if c.Key != nil {
		key, err := encryption.ConvertPrivateKey(c.Key)
		if err != nil {
			return nil, err
		}
		keys = append(slices.Clip(keys), key)
	}
	return encryption.NewKeyring(c.Verifier.GetChainID(), keys...)
}

// GetKeyring returns the keys with which the client reads details.
func (c *Client) GetKeyring() *Keyring { return c.keyring }
