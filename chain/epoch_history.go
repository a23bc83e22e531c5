package chain

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/wickerline/wickerline/internal/codec"
)

// ErrUnknownEpoch means that a header names a later epoch than the history holds. The caller
// fetches the epoch changes and verifies again.
var ErrUnknownEpoch = errors.New("unknown epoch")

// EpochChange proves an epoch: Commit is the first block whose NextEpochHash names it.
type EpochChange struct {
	Commit Commit
	Epoch  *Epoch
}

// EncodeTo appends the change.
func (c EpochChange) EncodeTo(w *codec.Writer) {
	c.Commit.EncodeTo(w)
	c.Epoch.EncodeTo(w)
}

// ReadEpochChange decodes an EpochChange.
func ReadEpochChange(r *codec.Reader) EpochChange {
	return EpochChange{Commit: ReadCommit(r), Epoch: ReadEpoch(r)}
}

// EpochHistory is the sequence of epochs from a trusted one. It is not safe for concurrent use.
type EpochHistory struct {
	chainID Hash
	epochs  []*Epoch
}

// NewEpochHistory starts a history at the genesis epoch or at a trusted checkpoint.
func NewEpochHistory(chainID Hash, trusted *Epoch) *EpochHistory {
	return &EpochHistory{chainID: chainID, epochs: []*Epoch{trusted}}
}

// GetLatest returns the last epoch.
func (h *EpochHistory) GetLatest() *Epoch { return h.epochs[len(h.epochs)-1] }

// IterateBackward yields the epochs from the latest to the trusted one.
func (h *EpochHistory) IterateBackward() iter.Seq2[int, *Epoch] { return slices.Backward(h.epochs) }

// GetAt returns the last known epoch that starts at or below height, or nil if there is none.
func (h *EpochHistory) GetAt(height uint64) *Epoch {
	count := sort.Search(len(h.epochs), func(index int) bool { return h.epochs[index].StartHeight > height })
	if count == 0 {
		return nil
	}
	return h.epochs[count-1]
}

// AppendTrusted adds the next epoch, which the caller has verified or computed itself.
func (h *EpochHistory) AppendTrusted(epoch *Epoch) { h.epochs = append(h.epochs, epoch) }

// Append verifies change against the history and adds its epoch.
func (h *EpochHistory) Append(change EpochChange, verifier Verifier) error {
	latest, next, header := h.GetLatest(), change.Epoch, change.Commit.Header
	if next.Number != latest.Number+1 || next.StartHeight <= max(latest.StartHeight, header.Height) {
		return fmt.Errorf("epoch %d from height %d does not follow epoch %d from height %d", next.Number, next.StartHeight, latest.Number, latest.StartHeight)
	}
	if header.NextEpochHash != next.GetHash() {
		return fmt.Errorf("block %d does not name epoch %d", header.Height, next.Number)
	}
	if err := h.VerifyCommit(change.Commit, verifier); err != nil {
		return fmt.Errorf("change to epoch %d: %w", next.Number, err)
	}
	h.AppendTrusted(next)
	return nil
}

// FindEpoch returns the epoch that must have certified header.
func (h *EpochHistory) FindEpoch(header *Header) (*Epoch, error) {
	epoch := h.GetAt(header.Height)
	if epoch == nil {
		return nil, fmt.Errorf("block %d precedes the trusted epoch %d", header.Height, h.epochs[0].Number)
	}
	if header.ChainID == h.chainID && header.EpochHash != epoch.GetHash() && epoch == h.GetLatest() {
		return nil, fmt.Errorf("%w: block %d is not certified by epoch %d, the latest known", ErrUnknownEpoch, header.Height, epoch.Number)
	}
	return epoch, nil
}

// VerifyCommit checks commit against the epoch of its height.
func (h *EpochHistory) VerifyCommit(commit Commit, verifier Verifier) error {
	epoch, err := h.FindEpoch(commit.Header)
	if err != nil {
		return err
	}
	return commit.Verify(h.chainID, epoch, verifier)
}
