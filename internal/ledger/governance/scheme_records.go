package governance

import "github.com/wickerline/wickerline/chain"

// ListSchemeRecords returns the provable records under chain.SchemeRecordPrefix, in no order.
func (s *State) ListSchemeRecords() (records []chain.StateEntry) {
	addRecord := func(key, value string) {
		records = append(records, chain.StateEntry{Key: chain.SchemeRecordPrefix + key, Value: value})
	}
	for _, participant := range s.Participants {
		addRecord(chain.SponsorRecords+participant.Name, participant.Sponsor)
	}
	for name, height := range s.admissionHeights {
		addRecord(chain.AdmissionRecords+name, chain.EncodeRecordInteger(int64(height)))
	}
	return records
}
