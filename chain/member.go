package chain

import (
	"fmt"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// Member is the provable record of a firm, an issuer or a participant. A firm's role in consensus is in the Epoch.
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

// A member with key controls has a second record, with its whole roles. Its first record stays readable for the clients
// of protocol 2, which ignore the keys that follow the members in a proof.
const memberRolesPrefix = "member_roles/"

// GetMemberRange returns the bounds of the keys of all members' records.
func GetMemberRange() (start, end string) { return GetMemberRecordKey(""), memberRolesPrefix + "\xff" }

// ListMemberRecordKeys returns the keys of the records that the member with name may have.
func ListMemberRecordKeys(name string) []string {
	return []string{GetMemberRecordKey(name), memberRolesPrefix + name}
}

// ListRecords returns the records of the member with name under protocol. From protocol 6 on, a limit is in one record
// only: if there is a second, the first calls each key with limits read-only.
func (m Member) ListRecords(protocol Protocol, name string) []StateEntry {
	if !slices.ContainsFunc(m.Roles, KeyRole.HasKeyControls) {
		return []StateEntry{{GetMemberRecordKey(name), string(codec.Encode(m))}}
	}
	var w codec.Writer
	codec.PutList(&w, m.Roles)
	if protocol.BoundsKeyLimits {
		m.Roles = slices.Clone(m.Roles)
		for index, role := range m.Roles {
			m.Roles[index] = KeyRole{IsReadOnly: role.limitsAmounts()}
		}
	}
	return []StateEntry{
		{GetMemberRecordKey(name), string(codec.Encode(m))}, {memberRolesPrefix + name, string(w.Buffer)},
	}
}

// EncodeTo appends the first record.
func (m Member) EncodeTo(w *codec.Writer) {
	codec.PutList(w, m.PaymentKeys)
	codec.PutEach(w, m.Currencies, w.PutString8)
	for _, role := range m.Roles {
		role.copyWithoutKeyControls().EncodeTo(w)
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
// If it has a daily limit or a screening-only key, only VerifyMembers returns its exact roles.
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
	r := newStateProofReader(header, proof)
	members := map[string]Member{}
	for _, record := range r.readRecords(GetMemberRange()) {
		_, name, _ := strings.Cut(record.Key, "/")
		member := members[name]
		value := codec.NewReader([]byte(record.Value))
		if strings.HasPrefix(record.Key, memberRolesPrefix) {
			member.Roles = codec.ReadList(value, 1, ReadKeyRole)
		} else {
			member = ReadMember(value)
		}
		if err := value.Finish(); err != nil {
			r.Fail("record %.64q: %v", record.Key, err)
		}
		members[name] = member
	}
	if err := r.finishProof(header); err != nil {
		return nil, err
	}
	return members, nil
}
