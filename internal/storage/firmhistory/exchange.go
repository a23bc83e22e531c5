package firmhistory

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/sdk/proof"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
)

// Either of a validator and its standby may be the only one left, so each keeps every segment. An exchange has two
// halves. In each, the receiver sends an inventory, and the sender answers with the segments that it lacks and an empty
// message. A message is a 32-bit length and a body.

// maxMessageBytes exceeds proof.TargetSegmentBytes plus the largest block.
const maxMessageBytes = 64 << 20

// ErrAheadOfLedger means that an exchange has ended at a segment whose branch the ledger cannot check yet.
var ErrAheadOfLedger = errors.New("the ledger has not reached a segment of the standby")

// inventory holds, by member, the heights that the receiver does not need.
type inventory map[string]heightSet

func (i inventory) EncodeTo(w *codec.Writer) {
	for _, name := range slices.Sorted(maps.Keys(i)) {
		w.PutString8(name)
		w.PutUint32(uint32(len(i[name])))
		for _, heights := range i[name] {
			w.PutUint64(heights.First)
			w.PutUint64(heights.Last)
		}
	}
}

func readInventory(r *codec.Reader) inventory {
	const rangeBytes = 16
	i := inventory{}
	for r.CountRemainingBytes() > 0 && r.GetError() == nil {
		name := r.ReadString8()
		i[name] = mergeRanges(codec.ReadList(r, rangeBytes, func(r *codec.Reader) blocklog.Gap {
			return blocklog.Gap{First: r.ReadUint64(), Last: min(r.ReadUint64(), math.MaxInt64)}
		}))
	}
	return i
}

// buildInventory includes the heights that the operator has given up, and all of a history that has no room.
func (h *History) buildInventory() inventory {
	i := inventory{}
	for name := range h.options.ParticipantFirstHeights {
		i[name] = newHeightRange(1, h.options.getFirstHeight(name)-1)
	}
	for _, m := range h.listMembers() {
		m.mutex.Lock()
		saved, hasFailed := m.saved, m.saveErr != nil
		m.mutex.Unlock()
		i[m.name] = mergeRanges(slices.Concat(saved, newHeightRange(1, h.options.getFirstHeight(m.name)-1)))
		if hasFailed && m.checkRoom(proof.TargetSegmentBytes) != nil {
			i[m.name] = newHeightRange(1, math.MaxInt64)
		}
	}
	return i
}

// ExchangeSegments completes the histories at both ends of stream from each other, and returns the number of segments
// that it has stored. blockLog is nil on the standby, whose History has no Options.GetState.
func (h *History) ExchangeSegments(stream io.ReadWriter, blockLog *blocklog.Store) (storedCount int, err error) {
	isStandby := blockLog == nil
	if !isStandby {
		err = h.sendSegments(stream)
	}
	if err == nil {
		storedCount, err = h.receiveSegments(stream, blockLog)
	}
	if err == nil && isStandby {
		err = h.sendSegments(stream)
	}
	return storedCount, err
}

func (h *History) sendSegments(stream io.ReadWriter) error {
	message, err := readMessage(stream)
	if err != nil {
		return err
	}
	unneeded, err := codec.Decode(message, readInventory)
	if err != nil {
		return fmt.Errorf("decode the inventory: %w", err)
	}
	for _, m := range h.listMembers() {
		for _, file := range m.listFiles() {
			if len(file.getHeights().subtractHeights(unneeded[m.name])) == 0 {
				continue
			}
			if _, frame, err := file.readSegment(h.fs, m.name); err != nil {
				m.discardFile(file, err)
			} else if err := writeMessage(stream, frame[recordlog.FrameHeaderBytes:]); err != nil {
				return err
			}
		}
	}
	return writeMessage(stream, nil)
}

func (h *History) receiveSegments(stream io.ReadWriter, blockLog *blocklog.Store) (storedCount int, err error) {
	if err := writeMessage(stream, codec.Encode(h.buildInventory())); err != nil {
		return 0, err
	}
	for {
		message, err := readMessage(stream)
		if err != nil || len(message) == 0 {
			return storedCount, err
		}
		segment, err := decodeReceivedSegment(message)
		if err != nil {
			return storedCount, err
		}
		isDecided, err := h.checkBranch(blockLog, segment)
		if !isDecided {
			return storedCount, ErrAheadOfLedger
		} else if err != nil {
			h.options.Logger.Warn("a history segment of the standby is unusable", "member", segment.Firm, "error", err)
			continue
		}
		m, frame := h.addMember(segment.Firm), append(recordlog.NewFrame(len(message)), message...)
		last := segment.Excerpts[len(segment.Excerpts)-1].Commit.Header
		file := segmentFile{m.directory, formatDay(last), segment.FirstHeight, last.Height, int64(len(frame))}
		if m.writeFile(file, frame) == nil { // The status and the log have a failure.
			storedCount++
		}
	}
}

// decodeReceivedSegment also checks the values from which the file's path follows.
func decodeReceivedSegment(message []byte) (*proof.Segment, error) {
	segment, err := codec.Decode(message, proof.ReadSegment)
	if err == nil {
		err = chain.ValidateName("member", segment.Firm)
	}
	if err == nil && !isValidRange(segment.FirstHeight, segment.GetLastHeight()) {
		err = fmt.Errorf("heights %d to %d are invalid", segment.FirstHeight, segment.GetLastHeight())
	}
	if err != nil {
		return nil, fmt.Errorf("decode a received segment: %w", err)
	}
	return segment, nil
}

func writeMessage(w io.Writer, body []byte) error {
	_, err := w.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...))
	return err
}

func readMessage(r io.Reader) ([]byte, error) {
	var length uint32
	if err := binary.Read(r, binary.BigEndian, &length); err != nil {
		return nil, err
	} else if length > maxMessageBytes {
		return nil, fmt.Errorf("message has %d bytes; the limit is %d", length, maxMessageBytes)
	}
	body := make([]byte, length)
	_, err := io.ReadFull(r, body)
	return body, err
}
