package transport

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
)

// BlockLog holds the epoch changes that a validator has verified. It is safe for concurrent use.
type BlockLog interface {
	// GetEpochHeight returns the height through which ListEpochChanges is complete.
	GetEpochHeight() uint64
	ListEpochChanges(afterNumber uint64) []chain.EpochChange
	ReadHeader(height uint64) (*chain.Header, error)
	ReadCertificate(height uint64) (*chain.Certificate, error)
}

// ProvenEpochs continues the epochs of a block log with changes from any source. A validator that has missed the
// admission, or the key rotation, of every firm that still runs learns its peers from them. They select peers only:
// consensus takes its epochs from blocks and snapshots. It is not safe for concurrent use.
type ProvenEpochs struct {
	incarnation   chain.Incarnation
	genesisEpoch  *chain.Epoch
	pipelineDepth int
	blockLog      BlockLog
	verifier      chain.Verifier
	proven        []chain.EpochChange // In ascending order.
}

// NewProvenEpochs returns the epochs of blockLog, which continues genesis.
func NewProvenEpochs(
	chainID chain.Hash, genesis *chain.Genesis, blockLog BlockLog, verifier chain.Verifier,
) (*ProvenEpochs, error) {
	genesisEpoch, err := genesis.BuildEpoch()
	return &ProvenEpochs{
		incarnation: genesis.GetIncarnation(chainID), genesisEpoch: genesisEpoch, pipelineDepth: genesis.PipelineDepth,
		blockLog: blockLog, verifier: verifier,
	}, err
}

// buildHistory returns the stored epochs and the proven ones after them. The stored ones take precedence, and no change
// can be announced at a stored height.
func (e *ProvenEpochs) buildHistory() *chain.EpochHistory {
	storedHeight := e.blockLog.GetEpochHeight()
	history := chain.NewEpochHistory(e.incarnation, e.genesisEpoch)
	history.SetPipelineDepth(e.pipelineDepth)
	for _, change := range e.blockLog.ListEpochChanges(0) {
		history.AppendTrusted(change.Epoch)
	}
	history.RecordCompleteHeight(storedHeight)
	for _, change := range e.proven {
		header := change.Commit.Header
		if change.Epoch.Number == history.GetLatest().Number+1 && header.Height > storedHeight &&
			header.EpochHash == history.GetAt(header.Height).GetHash() {
			history.AppendTrusted(change.Epoch)
		}
	}
	return history
}

// GetLatestNumber returns the number of the latest stored or proven epoch.
func (e *ProvenEpochs) GetLatestNumber() uint64 { return e.buildHistory().GetLatest().Number }

// AddChange verifies change, which must prove the epoch after the latest one.
func (e *ProvenEpochs) AddChange(change chain.EpochChange) error {
	if err := e.buildHistory().Append(change, e.verifier); err != nil {
		return err
	}
	e.proven = slices.DeleteFunc(e.proven, func(other chain.EpochChange) bool {
		return other.Epoch.Number >= change.Epoch.Number
	})
	e.proven = append(e.proven, change)
	return nil
}

// verifyCommit checks commit against the local epoch of its height. It may be of another branch.
func (e *ProvenEpochs) verifyCommit(commit chain.Commit) error {
	return commit.Verify(e.incarnation, e.buildHistory().GetAt(commit.Header.Height), e.verifier)
}

// findLastAdmission returns the number of the last epoch that gives a key of remote to its firm.
func (e *ProvenEpochs) findLastAdmission(remote *identity) (number uint64, isFound bool) {
	keys := remote.listKeys()
	for _, epoch := range e.buildHistory().IterateBackward() {
		index, isMember := epoch.FindValidator(remote.name)
		if isMember && slices.Contains(keys, epoch.Validators[index].ConsensusKey) {
			return epoch.Number, true
		}
	}
	return 0, false
}

// ListPeerEpochs returns the epochs that start above the block log and may still have to decide a height, the latest
// first. The signers of the last change had synced the height that is the pipeline depth below it.
func (e *ProvenEpochs) ListPeerEpochs() (epochs []*chain.Epoch) {
	storedHeight := e.blockLog.GetEpochHeight()
	history := e.buildHistory()
	for _, epoch := range history.IterateBackward() {
		if epoch.StartHeight <= storedHeight || epoch == e.genesisEpoch {
			break
		}
		epochs = append(epochs, epoch)
		if epoch.StartHeight+2*uint64(e.pipelineDepth) <= history.GetLatest().StartHeight {
			break
		}
	}
	return epochs
}
