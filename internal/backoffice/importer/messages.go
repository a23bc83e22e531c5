package importer

import (
	"reflect"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
)

// IsEarlierFormOfMessage reports whether original is message as release 0.4.0 has sent its document. It does not
// compare the creation times. That release sends nothing under protocol 6.
func IsEarlierFormOfMessage(
	keyring *client.Keyring, verifier *client.Verifier, original *client.Receipt, message *client.Operation,
) bool {
	sent := &original.Operation
	name, root := iso20022.FindCarriedDocument(message.Details)
	if root == nil || sent.Kind != chain.KindMessage || message.Kind != chain.KindMessage || sent.Debit != message.Debit ||
		sent.Credit != message.Credit || verifier.GetProtocolAt(original.GetPosition().Height).Version >= chain.ProtocolV6 {
		return false
	}
	details, err := keyring.Decrypt(original.Signer, sent)
	expected := iso20022.BuildCarriedDetails(name, iso20022.SimplifyCarriedElement(*root))
	return err == nil && details != nil && details.Memo == message.Memo &&
		reflect.DeepEqual(details.Elements, expected.Elements)
}
