package ledger

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/governance"
)

const (
	// maxRetiredKeys bounds the replaced consensus keys against which evidence is still recorded.
	maxRetiredKeys = 1024
	// maxFirmEvidence bounds the evidence that the state keeps per firm; the blocks hold the rest.
	maxFirmEvidence = 16
)

// EvidenceRecord is the first proof that a consensus key signed conflicting ballots.
type EvidenceRecord struct {
	Firm     string
	Height   uint64 // The block that recorded it.
	Evidence chain.Evidence
}

// EncodeTo appends the record.
func (e EvidenceRecord) EncodeTo(w *codec.Writer) {
	w.PutString8(e.Firm)
	w.PutUint64(e.Height)
	e.Evidence.EncodeTo(w)
}

func readEvidenceRecord(r *codec.Reader) EvidenceRecord {
	return EvidenceRecord{r.ReadString8(), r.ReadUint64(), chain.ReadEvidence(r)}
}

type retiredKey struct {
	firm string
	key  chain.PublicKey
}

func (k retiredKey) EncodeTo(w *codec.Writer) {
	w.PutString8(k.firm)
	k.key.EncodeTo(w)
}

func readRetiredKey(r *codec.Reader) retiredKey {
	return retiredKey{r.ReadString8(), chain.ReadPublicKey(r)}
}

// registry is the immutable part of the state that few blocks change, with its digest.
type registry struct {
	governance  *governance.State
	nextEpoch   *chain.Epoch
	retiredKeys []retiredKey
	evidence    []EvidenceRecord

	digest chain.Hash
}

func (g *registry) EncodeTo(w *codec.Writer) {
	g.governance.EncodeTo(w)
	g.nextEpoch.EncodeTo(w)
	codec.PutList(w, g.retiredKeys)
	codec.PutList(w, g.evidence)
}

func readRegistry(r *codec.Reader) *registry {
	g := registry{
		governance: governance.ReadState(r), nextEpoch: chain.ReadEpoch(r),
		retiredKeys: codec.ReadList(r, len(chain.PublicKey{}), readRetiredKey),
		evidence:    codec.ReadList(r, 2*chain.MinVoteBytes, readEvidenceRecord),
	}
	if r.GetError() != nil {
		return nil
	}
	return sealRegistry(g)
}

func sealRegistry(g registry) *registry {
	g.digest = chain.ComputeHash(tagRegistry, codec.Encode(&g))
	return &g
}

// applyBlock returns the registry after the block at height, which left rules and carried evidence.
func (g *registry) applyBlock(height uint64, rules *governance.State, evidence []chain.Evidence) (*registry, error) {
	next, isChanged := *g, rules != g.governance
	next.governance = rules
	if isChanged && !rules.MatchesEpoch(g.nextEpoch) {
		epoch, err := rules.BuildEpoch(g.nextEpoch.Number+1, height+uint64(rules.PipelineDepth))
		if err != nil {
			return nil, err
		}
		next.startEpoch(epoch)
	}
	for _, item := range evidence {
		isChanged = next.recordEvidence(height, item) || isChanged
	}
	if !isChanged {
		return g, nil
	}
	return sealRegistry(next), nil
}

func (g *registry) startEpoch(epoch *chain.Epoch) {
	for _, validator := range g.nextEpoch.Validators {
		if index, found := epoch.FindValidator(validator.Name); !found ||
			epoch.Validators[index].ConsensusKey != validator.ConsensusKey {
			g.retiredKeys = append(slices.Clip(g.retiredKeys), retiredKey{validator.Name, validator.ConsensusKey})
		}
	}
	g.nextEpoch, g.retiredKeys = epoch, g.retiredKeys[max(0, len(g.retiredKeys)-maxRetiredKeys):]
}

func (g *registry) findKeyOwner(key chain.PublicKey) (firm string, found bool) {
	for _, validator := range g.nextEpoch.Validators {
		if validator.ConsensusKey == key {
			return validator.Name, true
		}
	}
	for _, retired := range slices.Backward(g.retiredKeys) {
		if retired.key == key {
			return retired.firm, true
		}
	}
	return "", false
}

func (g *registry) hasEvidence(key chain.PublicKey) bool {
	return slices.ContainsFunc(g.evidence, func(record EvidenceRecord) bool { return record.Evidence.Key == key })
}

func (g *registry) recordEvidence(height uint64, evidence chain.Evidence) (isRecorded bool) {
	firm, isKnown := g.findKeyOwner(evidence.Key)
	if !isKnown || g.hasEvidence(evidence.Key) {
		return false
	}
	var firmIndexes []int
	for index := range g.evidence {
		if g.evidence[index].Firm == firm {
			firmIndexes = append(firmIndexes, index)
		}
	}
	g.evidence = append(slices.Clone(g.evidence), EvidenceRecord{firm, height, evidence})
	if len(firmIndexes) >= maxFirmEvidence {
		g.evidence = slices.Delete(g.evidence, firmIndexes[0], firmIndexes[0]+1)
	}
	return true
}
