package chain

import (
	"fmt"

	"github.com/wickerline/wickerline/internal/codec"
)

// Member is the provable record of a firm or an issuer. A firm's role in consensus is in the Epoch.
type Member struct {
	PaymentKeys []PublicKey
	// Currencies are those that an issuer may issue. A firm has none.
	Currencies []string
}

// GetMemberRecordKey returns the key of the record of the firm or issuer with name.
func GetMemberRecordKey(name string) string { return "member/" + name }

// EncodeTo appends the record.
func (m Member) EncodeTo(w *codec.Writer) {
	codec.PutList(w, m.PaymentKeys)
	w.PutUint32(uint32(len(m.Currencies)))
	for _, currency := range m.Currencies {
		w.PutString8(currency)
	}
}

// ReadMember decodes a Member.
func ReadMember(r *codec.Reader) Member {
	return Member{
		PaymentKeys: codec.ReadList(r, len(PublicKey{}), ReadPublicKey),
		Currencies:  codec.ReadList(r, 1, (*codec.Reader).ReadString8),
	}
}

// VerifyMember returns the record of the firm or issuer with name, in the state after header's block.
// The caller verifies that header is certified and recent.
func VerifyMember(header *Header, name string, proof []byte) (member Member, found bool, err error) {
	value, found, err := VerifyRecord(header, GetMemberRecordKey(name), proof)
	if !found {
		return Member{}, false, err
	}
	if member, err = codec.Decode([]byte(value), ReadMember); err != nil {
		return Member{}, false, fmt.Errorf("%w: record of member %s: %w", ErrInvalidProof, name, err)
	}
	return member, true, nil
}
