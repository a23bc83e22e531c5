package chain

import (
	"fmt"
	"strings"

	"github.com/wickerline/wickerline/internal/codec"
)

// Member is the provable record of a firm or an issuer. A firm's role in consensus is in the Epoch.
type Member struct {
	PaymentKeys []PublicKey
	// Currencies are those that an issuer may issue. A firm has none.
	Currencies []string
	// Roles has one element per payment key.
	Roles []KeyRole
	// EncryptionKey is the key for whose X25519 form others encrypt payment details: the one that the
	// member has published, or else its first payment key.
	EncryptionKey PublicKey
}

// GetMemberRecordKey returns the key of the record of the firm or issuer with name.
func GetMemberRecordKey(name string) string { return "member/" + name }

// EncodeTo appends the record.
func (m Member) EncodeTo(w *codec.Writer) {
	codec.PutList(w, m.PaymentKeys)
	codec.PutEach(w, m.Currencies, w.PutString8)
	for _, role := range m.Roles {
		role.EncodeTo(w)
	}
	m.EncryptionKey.EncodeTo(w)
}

// ReadMember decodes a Member.
func ReadMember(r *codec.Reader) Member {
	member := Member{
		PaymentKeys: codec.ReadList(r, len(PublicKey{}), ReadPublicKey),
		Currencies:  codec.ReadList(r, 1, (*codec.Reader).ReadString8),
	}
	for range member.PaymentKeys {
		member.Roles = append(member.Roles, ReadKeyRole(r))
	}
	member.EncryptionKey = ReadPublicKey(r)
	return member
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

// VerifyMembers returns the records of all firms and issuers by name, in the state after header's block.
// The caller verifies that header is certified and recent.
func VerifyMembers(header *Header, proof []byte) (map[string]Member, error) {
	r, prefix := newStateProofReader(header, proof), GetMemberRecordKey("")
	members := map[string]Member{}
	for _, record := range r.readRecords(prefix, GetMemberRecordKey("\xff")) {
		member, err := codec.Decode([]byte(record.Value), ReadMember)
		if err != nil {
			r.Fail("record %.64q: %v", record.Key, err)
		}
		members[strings.TrimPrefix(record.Key, prefix)] = member
	}
	if err := r.finishProof(header); err != nil {
		return nil, err
	}
	return members, nil
}
