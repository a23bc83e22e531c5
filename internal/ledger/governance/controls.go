package governance

import (
	"bytes"
	"maps"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// Controls is the part of a State that protocol 5 adds for the scheme. A change modifies only the lists and maps
// that cloneForChange has copied.
type Controls struct {
	Operator chain.SchemeOperator
	// Suspensions is in order of their start, and Agents in order of code.
	Suspensions []chain.Suspension
	Agents      []chain.Agent

	// admissionHeights has the firms and participants that joined under protocol 5.
	admissionHeights map[string]uint64
	operatorUses     map[string]operatorUse
	// keyAccounts has the payment keys that are limited to accounts.
	keyAccounts keyTable[[]string]

	// suspendedSides and nextLapseMs are derived from Suspensions.
	suspendedSides map[string]suspendedSides
	nextLapseMs    int64
}

// removeMember keeps a later member with the same name from inheriting its controls.
func (c *Controls) removeMember(name string) {
	c.endByAuthority(name, changeContext{}, true)
	c.Agents = slices.DeleteFunc(c.Agents, func(agent chain.Agent) bool { return agent.Member == name })
}

// ListSchemeRecords returns the provable records of the kinds chain.ListGovernedRecordKinds, in no order.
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
	if s.Operator.Threshold > 0 {
		addRecord(chain.OperatorRecord, string(codec.Encode(s.Operator)))
	}
	for _, suspension := range s.Suspensions {
		addRecord(chain.SuspensionRecords+suspension.Member+"/"+suspension.Authority, string(codec.Encode(suspension)))
	}
	for _, agent := range s.Agents {
		addRecord(chain.AgentRecords+agent.Code, string(codec.Encode(agent)))
	}
	for member, accountsByKey := range s.keyAccounts {
		for key, accounts := range accountsByKey {
			var w codec.Writer
			putStrings(&w, accounts)
			addRecord(chain.KeyAccountRecords+member+"/"+key.String(), string(w.Buffer))
		}
	}
	return records
}

func (c *Controls) encodeControls(w *codec.Writer) {
	codec.PutEach(w, slices.Sorted(maps.Keys(c.admissionHeights)), func(name string) {
		w.PutString8(name)
		w.PutUint64(c.admissionHeights[name])
	})
	c.Operator.EncodeTo(w)
	codec.PutList(w, c.Suspensions)
	codec.PutEach(w, slices.Sorted(maps.Keys(c.operatorUses)), func(name string) {
		w.PutString8(name)
		w.PutInt64(c.operatorUses[name].usedMs)
		w.PutInt64(c.operatorUses[name].endMs)
	})
	codec.PutList(w, c.Agents)
	keyCount := 0
	for _, accountsByKey := range c.keyAccounts {
		keyCount += len(accountsByKey)
	}
	w.PutUint32(uint32(keyCount))
	compareKeys := func(a, b chain.PublicKey) int { return bytes.Compare(a[:], b[:]) }
	for _, member := range slices.Sorted(maps.Keys(c.keyAccounts)) {
		for _, key := range slices.SortedFunc(maps.Keys(c.keyAccounts[member]), compareKeys) {
			w.PutString8(member)
			key.EncodeTo(w)
			putStrings(w, c.keyAccounts[member][key])
		}
	}
}

func readControls(r *codec.Reader) Controls {
	c := Controls{
		admissionHeights: map[string]uint64{}, operatorUses: map[string]operatorUse{}, keyAccounts: keyTable[[]string]{},
	}
	for range r.ReadCount(9) {
		name := r.ReadString8()
		c.admissionHeights[name] = r.ReadUint64()
	}
	c.Operator = chain.ReadSchemeOperator(r)
	c.Suspensions = codec.ReadList(r, 20, chain.ReadSuspension)
	for range r.ReadCount(17) {
		name := r.ReadString8()
		c.operatorUses[name] = operatorUse{r.ReadInt64(), r.ReadInt64()}
	}
	c.Agents = codec.ReadList(r, 6, chain.ReadAgent)
	for range r.ReadCount(37) {
		c.keyAccounts.putValue(r.ReadString8(), chain.ReadPublicKey(r), readStrings(r))
	}
	c.indexSuspensions()
	return c
}
