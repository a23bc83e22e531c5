package chain

// SchemeRecordPrefix starts the keys of the records that hold the scheme's controls. They lie outside the members'
// records, which the clients of earlier protocols decode.
const SchemeRecordPrefix = "scheme/"

// The prefixes of the scheme's records, after SchemeRecordPrefix.
const (
	// SponsorRecords are followed by a participant's name, and hold the name of its sponsor.
	SponsorRecords = "sponsor/"
	// AdmissionRecords are followed by the name of a firm or participant that joined under protocol 5, and hold the
	// height of that block, for DecodeRecordInteger.
	AdmissionRecords = "admitted/"
	// OperatorRecord holds the SchemeOperator, if one is appointed.
	OperatorRecord = "operator"
	// SuspensionRecords are followed by MEMBER/AUTHORITY, and hold a Suspension.
	SuspensionRecords = "suspension/"
	// AgentRecords are followed by a code, and hold an Agent.
	AgentRecords = "agent/"
	// KeyAccountRecords are followed by MEMBER/KEY, and hold the list of that key's KeyRole.Accounts.
	KeyAccountRecords = "key-accounts/"
	// SupplyRecords are followed by a currency, and hold the sum of its balances, for DecodeSum.
	SupplyRecords = "supply/"
	// IssuanceRecords are followed by CURRENCY/ISSUER, and hold the sums issued and redeemed under protocol 5.
	IssuanceRecords = "issuance/"
	// OperationCountRecords are followed by MEMBER/, and hold its OperationCount.
	OperationCountRecords = "operation-count/"
	// FormerBlindingKeyRecords are followed by MEMBER/, and hold its list of FormerBlindingKey.
	FormerBlindingKeyRecords = "former-blinding-keys/"
)

// ListGovernedRecordKinds returns the prefixes of the records that only governance changes.
func ListGovernedRecordKinds() []string {
	return []string{SponsorRecords, AdmissionRecords, OperatorRecord, SuspensionRecords, AgentRecords, KeyAccountRecords}
}

// GetSchemeRange returns the bounds of the keys of the scheme's records that continue with prefix.
func GetSchemeRange(prefix string) (start, end string) {
	return SchemeRecordPrefix + prefix, SchemeRecordPrefix + prefix + "\xff"
}

// VerifySchemeRecords returns all of the scheme's records with prefix, in the state after header's block. Their keys
// lack SchemeRecordPrefix. The caller verifies that header is certified and recent.
func VerifySchemeRecords(header *Header, prefix string, proof []byte) ([]StateEntry, error) {
	r := newStateProofReader(header, proof)
	records := r.readRecords(GetSchemeRange(prefix))
	if err := r.finishProof(header); err != nil {
		return nil, err
	}
	for index := range records {
		records[index].Key = records[index].Key[len(SchemeRecordPrefix):]
	}
	return records, nil
}
