package chain

import (
	"fmt"
	"slices"
)

// The records under these keys hold the height and the time of the first block of protocol 5, for DecodeRecordInteger.
// A chain that started on protocol 5 has neither.
const (
	IdentityActivationHeightKey = "identity-activation/height"
	IdentityActivationTimeKey   = "identity-activation/time"
)

// IdentifierRules is a set of deviations from the default, under which a firm never repeats a UETR or a TxId, and may
// repeat an EndToEndId. The ledger only stores it, so that all of a firm's machines derive the same keys.
type IdentifierRules uint8

// The deviations.
const (
	// TxIDIsUniquePerDate means that a TxId identifies a payment only together with its settlement date.
	TxIDIsUniquePerDate IdentifierRules = 1 << iota
	// TxIDMayRepeat means that a TxId identifies nothing. It excludes TxIDIsUniquePerDate.
	TxIDMayRepeat
	// EndToEndIDIsUnique means that an EndToEndId identifies a payment.
	EndToEndIDIsUnique

	allIdentifierRules = TxIDIsUniquePerDate | TxIDMayRepeat | EndToEndIDIsUnique
)

// BuildDeclaration returns the operation that replaces its signer's IdentifierRules, and makes its present encryption
// key its Declaration.BlindingKey.
func BuildDeclaration(id string, createdAtMs int64, rules IdentifierRules) (Operation, error) {
	operation := Operation{
		Kind: KindDeclareIdentifiers, ID: id, CreatedAtMs: createdAtMs, Payload: string([]byte{byte(rules)}),
	}
	return operation, operation.Validate()
}

// GetDeclaredRules returns the rules in a valid operation of KindDeclareIdentifiers.
func (o *Operation) GetDeclaredRules() IdentifierRules { return IdentifierRules(o.Payload[0]) }

func (o *Operation) validateDeclaration() error {
	if len(o.Payload) != 1 {
		return fmt.Errorf("declaration has %d bytes; expected 1", len(o.Payload))
	}
	const exclusiveRules = TxIDIsUniquePerDate | TxIDMayRepeat
	if rules := o.GetDeclaredRules(); rules&^allIdentifierRules != 0 || rules&exclusiveRules == exclusiveRules {
		return fmt.Errorf("identifier rules %#02x are unknown or contradictory", uint8(rules))
	}
	return nil
}

// Declaration is what all of a member's machines need to derive the same idempotency keys. Under protocol 5 every
// member has one in the ledger's state, from the end of its first block on.
type Declaration struct {
	Rules IdentifierRules
	// BlindingKey is the key whose secret blinds derived keys: the member's encryption key at its last declaration, or
	// else at its first block of protocol 5. A later encryption key replaces it only while it is a payment key.
	BlindingKey PublicKey
	// TimeMs is the time of the block that last changed Rules or BlindingKey, or 0.
	TimeMs int64
}

// GetDeclarationKey returns the key of the record of firm's Declaration, for VerifyRecord.
func GetDeclarationKey(firm string) string { return "identifiers/" + firm }

// EncodeValue returns the value of the declaration's record.
func (d Declaration) EncodeValue() string {
	return EncodeRecordInteger(d.TimeMs) + string([]byte{byte(d.Rules)}) + string(d.BlindingKey[:])
}

// DecodeDeclaration decodes the value of a record of a ledger or of a verified proof, which is empty if it is absent.
func DecodeDeclaration(value string) Declaration {
	const rulesOffset = 8
	if len(value) <= rulesOffset {
		return Declaration{}
	}
	declaration := Declaration{Rules: IdentifierRules(value[rulesOffset]), TimeMs: DecodeRecordInteger(value)}
	copy(declaration.BlindingKey[:], value[rulesOffset+1:])
	return declaration
}

// VerifyDeclaration returns firm's Declaration in the state after header's block. The caller verifies that header is
// certified and recent.
func VerifyDeclaration(header *Header, firm string, proof []byte) (Declaration, error) {
	value, _, err := VerifyRecord(header, GetDeclarationKey(firm), proof)
	return DecodeDeclaration(value), err
}

// MaxFormerBlindingKeys bounds a member's list of FormerBlindingKey.
const MaxFormerBlindingKeys = 128

// FormerBlindingKey is a Declaration.BlindingKey that a block of protocol 6 has replaced. A search without its secret
// cannot recognize the keys that it has blinded.
type FormerBlindingKey struct {
	// EndMs is the time of that block.
	EndMs int64
	// Key is zero in the first element of a list that has dropped keys.
	Key PublicKey
}

// GetFormerBlindingKeysKey returns the key of the record of member's list of FormerBlindingKey.
func GetFormerBlindingKeysKey(member string) string {
	return SchemeRecordPrefix + FormerBlindingKeyRecords + member + "/"
}

// DecodeFormerBlindingKeys decodes the value of a record of a ledger or of a verified proof. The oldest key is first.
func DecodeFormerBlindingKeys(value string) (keys []FormerBlindingKey) {
	const timeBytes = 8
	const elementBytes = timeBytes + len(PublicKey{})
	for ; len(value) >= elementBytes; value = value[elementBytes:] {
		keys = append(keys, FormerBlindingKey{DecodeRecordInteger(value), PublicKey([]byte(value[timeBytes:elementBytes]))})
	}
	return keys
}

// AppendFormerBlindingKey returns the value of a record that has value, after latest is added to its list.
func AppendFormerBlindingKey(value string, latest FormerBlindingKey) string {
	isRepeated := func(former FormerBlindingKey) bool { return former.Key == latest.Key }
	keys := append(slices.DeleteFunc(DecodeFormerBlindingKeys(value), isRepeated), latest)
	if len(keys) > MaxFormerBlindingKeys {
		keys = keys[1:]
		keys[0].Key = PublicKey{}
	}
	var encoded []byte
	for _, former := range keys {
		encoded = append(append(encoded, EncodeRecordInteger(former.EndMs)...), former.Key[:]...)
	}
	return string(encoded)
}
