package firmhistory

import (
	"math"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/sdk/proof"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
)

// maxPendingBytes bounds the excerpts that a Writer holds for all members.
const maxPendingBytes = 64 << 20

// Writer adds blocks to the histories that lack them. After an error it adds none to that history.
type Writer struct {
	history  *History
	blockLog *blocklog.Store
	errors   map[*member]error

	// The remaining fields describe the consecutive blocks since the last Flush.
	parentPrefixes []uint64
	last           *chain.CommittedBlock
	// omitsSignatures caches the decision for last, and is nil until an excerpt needs it.
	omitsSignatures *bool
	segments        []*pendingSegment
	isKept          map[string]bool
}

type pendingSegment struct {
	member  *member
	unsaved heightSet
	// builder has the FirstHeight 0 until it has a block.
	builder proof.SegmentBuilder
}

// NewWriter returns a Writer for blocks of the chain in blockLog.
func (h *History) NewWriter(blockLog *blocklog.Store) *Writer {
	return &Writer{history: h, blockLog: blockLog, errors: map[*member]error{}}
}

// HasFailed reports whether a write has failed.
func (w *Writer) HasFailed() bool { return len(w.errors) > 0 }

// ListGaps returns the gaps of all histories in increasing order, without the blocks that the Writer holds.
func (w *Writer) ListGaps() []blocklog.Gap {
	log := readLogHeights(w.blockLog)
	gaps := w.mergeHeights(func(m *member) heightSet { return m.listGaps(log) })
	if w.last == nil {
		return gaps
	}
	return gaps.subtractHeights(newHeightRange(w.getFirstHeight(), w.last.Header.Height))
}

// listSavable returns the heights through lastHeight that a history lacks and the block log has.
func (w *Writer) listSavable(lastHeight uint64) heightSet {
	stored := readLogHeights(w.blockLog).stored
	return w.mergeHeights(func(m *member) heightSet { return m.listUnsaved(lastHeight) }).intersectHeights(stored)
}

// mergeHeights returns the union of listHeights for the members whose writes have not failed.
func (w *Writer) mergeHeights(listHeights func(*member) heightSet) heightSet {
	var ranges []blocklog.Gap
	for _, m := range w.history.listMembers() {
		if w.errors[m] == nil {
			ranges = append(ranges, listHeights(m)...)
		}
	}
	return mergeRanges(ranges)
}

func (w *Writer) getFirstHeight() uint64 {
	return w.last.Header.Height + 1 - uint64(len(w.parentPrefixes))
}

// AddBlock adds a verified block. Consecutive blocks share a segment, which is durable after Flush.
func (w *Writer) AddBlock(block *chain.CommittedBlock) {
	height := block.Header.Height
	if w.last != nil && (height != w.last.Header.Height+1 || formatDay(block.Header) != formatDay(w.last.Header)) {
		w.Flush()
	}
	if w.last == nil {
		w.isKept = map[string]bool{}
		for _, m := range w.history.listMembers() {
			w.segments = append(w.segments, &pendingSegment{member: m, unsaved: m.listUnsaved(math.MaxInt64)})
			w.isKept[m.name] = true
		}
	}
	for _, segment := range w.segments {
		if segment.builder.FirstHeight != 0 &&
			(!segment.unsaved.containsHeight(height) || segment.builder.CountBytes(height) >= proof.TargetSegmentBytes) {
			w.flushSegment(segment)
		}
	}
	w.last, w.omitsSignatures = block, nil
	w.parentPrefixes = append(w.parentPrefixes, proof.GetParentPrefix(block.Header.ParentHash))
	operations, pendingBytes := proof.ListMemberOperations(block, w.isKept), 0
	for _, segment := range w.segments {
		if !segment.unsaved.containsHeight(height) || w.errors[segment.member] != nil {
			continue
		}
		builder := &segment.builder
		if builder.FirstHeight == 0 {
			builder.Firm, builder.FirstHeight = segment.member.name, height
		}
		if indexes := operations[builder.Firm]; len(indexes) > 0 || height == 1 {
			w.addExcerpt(builder, indexes)
		}
		pendingBytes += builder.CountBytes(builder.FirstHeight) // The members share parentPrefixes.
	}
	if pendingBytes >= maxPendingBytes {
		w.Flush()
	}
}

// addExcerpt adds the operations of the last block at indexes. Its certificate is most of the size, and is omitted if
// the mountain range proves the block. Release 0.4.0 cannot serve such an excerpt, and does not run under protocol 6.
func (w *Writer) addExcerpt(builder *proof.SegmentBuilder, indexes []int) {
	if w.omitsSignatures == nil {
		hash, isKnown := w.history.findBlockHash(w.blockLog, w.last.Header.Height)
		if isKnown {
			rules, _ := w.history.options.GetState().GetGovernance()
			isKnown = rules.Protocol.Version >= chain.ProtocolV6
		}
		w.omitsSignatures = new(isKnown && hash == w.last.Certificate.BlockHash)
	}
	excerpt := proof.BuildExcerpt(w.last, indexes, false)
	if *w.omitsSignatures {
		excerpt.OmitSignatures()
	}
	builder.AddExcerpt(excerpt)
}

// flushSegment writes the blocks of segment through the last one.
func (w *Writer) flushSegment(segment *pendingSegment) {
	builder, m, last := &segment.builder, segment.member, w.last.Header
	if builder.LastHeight != last.Height {
		w.addExcerpt(builder, nil)
	}
	frame := builder.AppendSegment(recordlog.NewFrame(builder.CountBytes(last.Height)),
		w.parentPrefixes[builder.FirstHeight-w.getFirstHeight():])
	file := segmentFile{m.directory, formatDay(last), builder.FirstHeight, last.Height, int64(len(frame))}
	if err := m.writeFile(file, frame); err != nil {
		w.errors[m] = err
	}
	*builder = proof.SegmentBuilder{}
}

// Flush writes the blocks that the Writer holds. A failure is reported in Status.Failure.
func (w *Writer) Flush() {
	for _, segment := range w.segments {
		if segment.builder.FirstHeight != 0 {
			w.flushSegment(segment)
		}
	}
	w.parentPrefixes, w.last, w.segments = nil, nil, nil
}
