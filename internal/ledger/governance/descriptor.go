package governance

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

const tagDescriptor = "wickerline/1/descriptor\x00"

// Descriptor is the public record that a member contributes to a genesis file or an
// admission. Every key in it has signed it, which proves possession and reveals any later edit.
type Descriptor struct {
	Version     int                `json:"version"`
	Firm        *chain.Firm        `json:"firm,omitempty"`
	Issuer      *chain.Issuer      `json:"issuer,omitempty"`
	Participant *chain.Participant `json:"participant,omitempty"`
	// EncryptionKey is absent in the descriptors of releases before 0.3.0.
	EncryptionKey chain.PublicKey `json:"encryption_key,omitzero"`
	Signatures    []KeySignature  `json:"signatures"`
}

// Sign adds the signatures of keys, which must be all that the descriptor names.
func (d *Descriptor) Sign(keys ...chain.SigningKey) error {
	if err := d.validate(); err != nil {
		return err
	}
	for _, key := range keys {
		d.Signatures = append(d.Signatures, KeySignature{key.GetPublicKey(), key.Sign(d.buildSignedMessage())})
	}
	return d.Verify(new(chain.Ed25519Verifier))
}

// BuildAction returns the action that adds the descriptor's member to a running chain.
func (d *Descriptor) BuildAction() Action {
	if d.Firm != nil {
		return NewAdmission(*d.Firm)
	}
	if p := d.Participant; p != nil {
		return Action{Kind: AdmitParticipant, Name: p.Name, Member: p.Sponsor, PaymentKeys: p.PaymentKeys}
	}
	return Action{
		Kind: SetIssuer, Name: d.Issuer.Name, Currencies: d.Issuer.Currencies, PaymentKeys: d.Issuer.PaymentKeys,
	}
}

// ListActions returns BuildAction, followed by the action that publishes the encryption key if there is one.
func (d *Descriptor) ListActions() []Action {
	admission := d.BuildAction()
	if d.EncryptionKey == (chain.PublicKey{}) {
		return []Action{admission}
	}
	return []Action{admission, {Kind: SetEncryptionKey, Name: admission.Name, Key: d.EncryptionKey}}
}

func (d *Descriptor) buildSignedMessage() []byte {
	w := &codec.Writer{Buffer: []byte(tagDescriptor)}
	for _, action := range d.ListActions() {
		action.EncodeTo(w)
	}
	return w.Buffer
}

func (d *Descriptor) validate() error {
	var err error
	switch {
	case d.Version != FormatVersion:
		return fmt.Errorf("descriptor has version %d; this release supports %d", d.Version, FormatVersion)
	case d.Participant != nil && d.Firm == nil && d.Issuer == nil:
		err = errors.Join(chain.ValidateName("participant", d.Participant.Name),
			chain.ValidateName("sponsor", d.Participant.Sponsor))
	case d.Participant != nil || (d.Firm == nil) == (d.Issuer == nil):
		return errors.New("descriptor must have either a firm, an issuer or a participant")
	case d.Firm != nil:
		err = d.Firm.Validate()
	default:
		err = chain.ValidateName("issuer", d.Issuer.Name)
		for _, currency := range d.Issuer.Currencies {
			err = errors.Join(err, chain.ValidateCurrency(currency))
		}
	}
	action := d.BuildAction()
	return cmp.Or(err, action.validate())
}

// Verify checks the form of the descriptor and that each of its keys has signed it.
func (d *Descriptor) Verify(verifier chain.Verifier) error {
	if err := d.validate(); err != nil {
		return err
	}
	for _, action := range d.ListActions() {
		for _, key := range action.listKeys() {
			if !slices.ContainsFunc(d.Signatures, func(signature KeySignature) bool { return signature.Key == key }) {
				return fmt.Errorf("key %s of %s has not signed the descriptor", key, action.Name)
			}
		}
	}
	return verifySignatures(verifier, d.buildSignedMessage(), d.Signatures)
}

// AddDescriptors adds verified descriptors to genesis in order of name, so that the order in which
// they were collected does not change the chain ID.
func AddDescriptors(genesis *chain.Genesis, descriptors []*Descriptor) {
	for _, descriptor := range descriptors {
		switch {
		case descriptor.Firm != nil:
			genesis.Firms = append(genesis.Firms, *descriptor.Firm)
		case descriptor.Participant != nil:
			genesis.Participants = append(genesis.Participants, *descriptor.Participant)
		default:
			genesis.Issuers = append(genesis.Issuers, *descriptor.Issuer)
		}
		for _, action := range descriptor.ListActions()[1:] {
			genesis.EncryptionKeys = append(genesis.EncryptionKeys,
				chain.GenesisEncryptionKey{Member: action.Name, Key: action.Key})
		}
	}
	slices.SortFunc(genesis.EncryptionKeys,
		func(a, b chain.GenesisEncryptionKey) int { return cmp.Compare(a.Member, b.Member) })
	slices.SortFunc(genesis.Firms, func(a, b chain.Firm) int { return cmp.Compare(a.Name, b.Name) })
	slices.SortFunc(genesis.Participants, func(a, b chain.Participant) int { return cmp.Compare(a.Name, b.Name) })
	slices.SortFunc(genesis.Issuers, func(a, b chain.Issuer) int { return cmp.Compare(a.Name, b.Name) })
}
