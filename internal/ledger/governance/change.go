package governance

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// FormatVersion is the version of changes and descriptors.
const FormatVersion = 1

const (
	tagChange          = "wickerline/1/change\x00"
	tagChangeSignature = "wickerline/1/change-signature\x00"

	maxActions = 256
)

// Change is a list of actions that apply together or not at all, with the signatures that authorize
// them. Its JSON form is the file that firms exchange; its encoding is the payload of an operation.
type Change struct {
	Version int        `json:"version"`
	ChainID chain.Hash `json:"chain_id"`
	// Author is the member that changes its own record, OperatorAuthor, or empty for a vote of the members.
	Author     string         `json:"author,omitempty"`
	ExpiresAt  time.Time      `json:"expires_at"`
	Actions    []Action       `json:"actions"`
	Signatures []KeySignature `json:"signatures"` // Ascending by key.
}

// KeySignature is one key's consent: an approval by an existing key, or the proof of possession of
// a new one.
type KeySignature struct {
	Key       chain.PublicKey `json:"key"`
	Signature chain.Signature `json:"signature"`
}

// EncodeTo appends the key and the signature.
func (s KeySignature) EncodeTo(w *codec.Writer) {
	s.Key.EncodeTo(w)
	w.PutFixed(s.Signature[:])
}

func compareKeys(signature KeySignature, key chain.PublicKey) int {
	return bytes.Compare(signature.Key[:], key[:])
}

// NewChange returns an unsigned change.
func NewChange(chainID chain.Hash, author string, expiresAt time.Time, actions ...Action) (*Change, error) {
	change := &Change{
		Version: FormatVersion, ChainID: chainID, Author: author,
		ExpiresAt: time.UnixMilli(expiresAt.UnixMilli()).UTC(),
		Actions:   actions, Signatures: []KeySignature{},
	}
	return change, change.Validate()
}

// Validate checks the form of the change. It consults no state and verifies no signature.
func (c *Change) Validate() error {
	if c.Version != FormatVersion {
		return fmt.Errorf("change has version %d; this release supports %d", c.Version, FormatVersion)
	}
	if len(c.Actions) == 0 || len(c.Actions) > maxActions {
		return fmt.Errorf("change has %d actions; expected 1 to %d", len(c.Actions), maxActions)
	}
	for index := range c.Actions {
		action := &c.Actions[index]
		if err := action.validate(); err != nil {
			return err
		}
		rule := actionRules[action.Kind]
		isPermitted := rule.selfService && action.Name == c.Author
		if c.Author == OperatorAuthor && rule.firstProtocol >= chain.ProtocolV5 {
			isPermitted = rule.isOperators
		}
		if c.Author != "" && !isPermitted {
			return fmt.Errorf("action %s on %q needs a vote; %.32q cannot take it alone",
				action.Kind, action.Name, c.Author)
		}
	}
	for index := 1; index < len(c.Signatures); index++ {
		if compareKeys(c.Signatures[index-1], c.Signatures[index].Key) >= 0 {
			return fmt.Errorf("signature by key %s is repeated or not in ascending order", c.Signatures[index].Key)
		}
	}
	return nil
}

// ComputeDigest returns the identity of the change. It covers everything but the signatures.
func (c *Change) ComputeDigest() chain.Hash {
	var w codec.Writer
	c.encodeBody(&w)
	return chain.ComputeHash(tagChange, w.Buffer)
}

func buildSignedMessage(digest chain.Hash) []byte {
	return append([]byte(tagChangeSignature), digest[:]...)
}

// Sign adds the signature of key.
func (c *Change) Sign(key chain.SigningKey) {
	c.addSignature(KeySignature{key.GetPublicKey(), key.Sign(buildSignedMessage(c.ComputeDigest()))})
}

func (c *Change) addSignature(signature KeySignature) {
	if index, found := slices.BinarySearchFunc(c.Signatures, signature.Key, compareKeys); found {
		c.Signatures[index] = signature
	} else {
		c.Signatures = slices.Insert(c.Signatures, index, signature)
	}
}

// IsSignedBy reports whether the change carries a signature by key, valid or not.
func (c *Change) IsSignedBy(key chain.PublicKey) bool {
	_, found := slices.BinarySearchFunc(c.Signatures, key, compareKeys)
	return found
}

// Merge adds the signatures of other, which must be a copy of the same change with valid signatures.
func (c *Change) Merge(other *Change, verifier chain.Verifier) error {
	if digest, expected := other.ComputeDigest(), c.ComputeDigest(); digest != expected {
		return fmt.Errorf("change has digest %s; expected %s", digest, expected)
	}
	if err := other.VerifySignatures(verifier); err != nil {
		return err
	}
	for _, signature := range other.Signatures {
		c.addSignature(signature)
	}
	return nil
}

// VerifySignatures checks every signature. It stops at the first group with an invalid one, so that
// forged signatures cost little.
func (c *Change) VerifySignatures(verifier chain.Verifier) error {
	const groupSize = 16
	message := buildSignedMessage(c.ComputeDigest())
	for group := range slices.Chunk(c.Signatures, groupSize) {
		if err := verifySignatures(verifier, message, group); err != nil {
			return err
		}
	}
	return nil
}

func verifySignatures(verifier chain.Verifier, message []byte, signatures []KeySignature) error {
	checks := make([]chain.SignatureCheck, len(signatures))
	for index, signature := range signatures {
		checks[index] = chain.SignatureCheck{Key: signature.Key, Message: message, Signature: signature.Signature}
	}
	if index := slices.Index(verifier.VerifyEach(checks), false); index >= 0 {
		return fmt.Errorf("signature by key %s is invalid", signatures[index].Key)
	}
	return nil
}

func (c *Change) encodeBody(w *codec.Writer) {
	w.PutUint8(FormatVersion)
	c.ChainID.EncodeTo(w)
	w.PutString8(c.Author)
	w.PutInt64(c.ExpiresAt.UnixMilli())
	codec.PutList(w, c.Actions)
}

// EncodeTo appends a change that has passed Validate.
func (c *Change) EncodeTo(w *codec.Writer) {
	c.encodeBody(w)
	codec.PutList(w, c.Signatures)
}

// EncodePayload returns the Payload of the chain.KindGovern operation that carries the change.
func (c *Change) EncodePayload() string { return string(codec.Encode(c)) }

// DecodePayload decodes and validates the Payload of a chain.KindGovern operation.
func DecodePayload(payload string) (*Change, error) {
	return codec.Decode([]byte(payload), func(r *codec.Reader) *Change {
		r.ReadVersion("change", FormatVersion)
		change := &Change{
			Version: FormatVersion, ChainID: chain.ReadHash(r), Author: r.ReadString8(),
			ExpiresAt: time.UnixMilli(r.ReadInt64()).UTC(), Actions: codec.ReadList(r, minActionBytes, readAction),
		}
		change.Signatures = codec.ReadList(r, len(chain.PublicKey{})+len(chain.Signature{}),
			func(r *codec.Reader) KeySignature {
				return KeySignature{chain.ReadPublicKey(r), chain.ReadSignature(r)}
			})
		if err := change.Validate(); err != nil {
			r.Fail("%v", err)
		}
		return change
	})
}
