package chain

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sort"

	"github.com/wickerline/wickerline/internal/encoding/codec"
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
	return EpochChange{Commit: readSignedCommit(r), Epoch: ReadEpoch(r)}
}

// MaxCreationLeadMs is how far the creation time of an executed operation may lie after its block's time.
const MaxCreationLeadMs = 5000

// EpochHistory is the sequence of epochs from a trusted one. It remembers what verified headers say about
// that sequence, so that the keys of an epoch that it has seen end cannot extend it. It is not safe for
// concurrent use.
type EpochHistory struct {
	incarnation Incarnation
	epochs      []*Epoch
	// firstHeaders holds, for each epoch, the lowest verified header within it, or nil.
	firstHeaders []*Header
	// An epoch starts from minLead to maxLead heights after its change. Both are the pipeline depth, if that is known.
	minLead, maxLead uint64
	// completeHeight is the height through which every change is in epochs.
	completeHeight uint64
	// announcements holds the NextEpochHash of the verified headers above completeHeight, by height.
	announcements map[uint64]Hash
}

// NewEpochHistory starts a history at the genesis epoch or at a trusted checkpoint.
func NewEpochHistory(domain VoteDomain, trusted *Epoch) *EpochHistory {
	return &EpochHistory{
		incarnation: domain.getIncarnation(), epochs: []*Epoch{trusted}, firstHeaders: []*Header{nil},
		minLead: 1, maxLead: MaxPipelineDepth, announcements: map[uint64]Hash{},
	}
}

// GetIncarnation returns the incarnation in which the history verifies certificates.
func (h *EpochHistory) GetIncarnation() Incarnation { return h.incarnation }

// SetPipelineDepth states Genesis.PipelineDepth. Without it, the first change may have any legal depth.
func (h *EpochHistory) SetPipelineDepth(depth int) {
	h.minLead, h.maxLead = uint64(depth), uint64(depth)
}

// GetLatest returns the last epoch.
func (h *EpochHistory) GetLatest() *Epoch { return h.epochs[len(h.epochs)-1] }

// IterateBackward yields the epochs from the latest to the trusted one.
func (h *EpochHistory) IterateBackward() iter.Seq2[int, *Epoch] { return slices.Backward(h.epochs) }

// findIndex returns the index of the last epoch that starts at or below height, or -1.
func (h *EpochHistory) findIndex(height uint64) int {
	return sort.Search(len(h.epochs), func(index int) bool { return h.epochs[index].StartHeight > height }) - 1
}

// GetAt returns the last known epoch that starts at or below height, or nil if there is none.
func (h *EpochHistory) GetAt(height uint64) *Epoch {
	if index := h.findIndex(height); index >= 0 {
		return h.epochs[index]
	}
	return nil
}

// AppendTrusted adds the next epoch, which the caller has verified or computed itself.
func (h *EpochHistory) AppendTrusted(epoch *Epoch) {
	h.epochs, h.firstHeaders = append(h.epochs, epoch), append(h.firstHeaders, nil)
	h.RecordCompleteHeight(epoch.StartHeight - min(h.maxLead, epoch.StartHeight))
	for height, hash := range h.announcements {
		if hash == epoch.GetHash() {
			h.RecordCompleteHeight(height)
		}
	}
}

// RecordCompleteHeight states that the history holds the change of every block through height.
func (h *EpochHistory) RecordCompleteHeight(height uint64) {
	h.completeHeight = max(h.completeHeight, height)
	maps.DeleteFunc(h.announcements, func(announcedAt uint64, _ Hash) bool { return announcedAt <= height })
}

// RecordHeader remembers a header that the caller has verified or committed itself.
func (h *EpochHistory) RecordHeader(header *Header) {
	if index := h.findIndex(header.Height); index >= 0 && h.epochs[index].GetHash() == header.EpochHash {
		if first := h.firstHeaders[index]; first == nil || header.Height < first.Height {
			h.firstHeaders[index] = header
		}
	}
	switch {
	case header.Height <= h.completeHeight:
	case header.NextEpochHash == h.GetLatest().GetHash():
		h.RecordCompleteHeight(header.Height)
	case header.NextEpochHash != header.EpochHash || h.GetAt(header.Height) == h.GetLatest():
		h.announcements[header.Height] = header.NextEpochHash
	}
}

// Append verifies change against the history and adds its epoch.
func (h *EpochHistory) Append(change EpochChange, verifier Verifier) error {
	if err := h.checkChange(change.Commit.Header, change.Epoch); err != nil {
		return err
	}
	if err := h.VerifyCommit(change.Commit, verifier); err != nil {
		return fmt.Errorf("change to epoch %d: %w", change.Epoch.Number, err)
	}
	h.SetPipelineDepth(int(change.Epoch.StartHeight - change.Commit.Header.Height))
	h.AppendTrusted(change.Epoch)
	return nil
}

func (h *EpochHistory) checkChange(header *Header, next *Epoch) error {
	latest, lead := h.GetLatest(), next.StartHeight-min(header.Height, next.StartHeight)
	switch {
	case next.Number != latest.Number+1 || next.StartHeight <= latest.StartHeight:
		return fmt.Errorf("epoch %d from height %d does not follow epoch %d from height %d",
			next.Number, next.StartHeight, latest.Number, latest.StartHeight)
	case header.NextEpochHash != next.GetHash():
		return fmt.Errorf("block %d does not name epoch %d", header.Height, next.Number)
	case lead < h.minLead || lead > h.maxLead:
		return fmt.Errorf("epoch %d starts at height %d, which is not block %d plus the pipeline depth",
			next.Number, next.StartHeight, header.Height)
	case header.Height <= h.completeHeight:
		return fmt.Errorf("block %d cannot announce epoch %d: the chain is verified through height %d without it",
			header.Height, next.Number, h.completeHeight)
	}
	for height, hash := range h.announcements {
		if height < header.Height || height == header.Height && hash != next.GetHash() {
			return fmt.Errorf("block %d cannot announce epoch %d: the verified block %d announces another",
				header.Height, next.Number, height)
		}
	}
	return nil
}

// FindEpoch returns the epoch that must have certified header, unless header contradicts a verified one.
func (h *EpochHistory) FindEpoch(header *Header) (*Epoch, error) {
	index := h.findIndex(header.Height)
	if index < 0 {
		return nil, fmt.Errorf("block %d precedes the trusted epoch %d", header.Height, h.epochs[0].Number)
	}
	epoch := h.epochs[index]
	if header.ChainID != h.incarnation.ChainID {
		return epoch, nil // Commit.Verify reports it.
	}
	if header.EpochHash != epoch.GetHash() && epoch == h.GetLatest() {
		return nil, fmt.Errorf("%w: block %d is not certified by epoch %d, the latest known",
			ErrUnknownEpoch, header.Height, epoch.Number)
	}
	for height := range h.announcements {
		if header.Height >= height && header.Height-height >= h.maxLead {
			return nil, fmt.Errorf(
				"%w: block %d announces a change before block %d",
				ErrUnknownEpoch,
				height,
				header.Height,
			)
		}
	}
	for _, later := range h.firstHeaders[index+1:] {
		if later != nil && header.TimeMs > later.TimeMs {
			return nil, fmt.Errorf("block %d of the ended epoch %d has a later time than the verified block %d",
				header.Height, epoch.Number, later.Height)
		}
	}
	return epoch, nil
}

// VerifyCommit checks commit against the epoch of its height, and records its header.
func (h *EpochHistory) VerifyCommit(commit Commit, verifier Verifier) error {
	epoch, err := h.FindEpoch(commit.Header)
	if err == nil {
		err = commit.Verify(h.incarnation, epoch, verifier)
	}
	if err == nil {
		h.RecordHeader(commit.Header)
	}
	return err
}

// CheckTime refuses a receipt whose operation was created after its block, which the ledger never executes.
// FindEpoch bounds the times of an ended epoch's blocks, so its keys cannot answer a new operation.
func (r *Receipt) CheckTime() error {
	header := r.Commit.Header
	if r.Result.Outcome != OutcomeRefused && r.Operation.CreatedAtMs-MaxCreationLeadMs > header.TimeMs {
		return fmt.Errorf("operation %q was created at %d ms, after block %d at %d ms",
			r.Operation.ID, r.Operation.CreatedAtMs, header.Height, header.TimeMs)
	}
	return nil
}
