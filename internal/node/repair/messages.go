package repair

import (
	"time"

	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
)

// The first byte of a frame. The replica's frames begin with their wire version, which stays below these.
const (
	kindRequest  = 0x80
	kindResponse = 0x81
	kindRanges   = 0x82
)

const (
	maxResponseBlocks = 256
	maxResponseRanges = maxDescentsPerGap
	// maxResponseBytes bounds a response of more than one block.
	maxResponseBytes = 1 << 20
)

// request asks for up to count blocks, from height downward. With a count of 0 it asks for the stored ranges.
type request struct {
	height uint64
	count  uint16
}

func (q request) EncodeTo(w *codec.Writer) {
	w.PutUint8(kindRequest)
	w.PutUint64(q.height)
	w.PutUint16(q.count)
}

func readRequest(r *codec.Reader) request {
	r.ReadUint8()
	return request{r.ReadUint64(), r.ReadUint16()}
}

// response holds the blocks from height downward, and none if the peer cannot read that one.
type response struct {
	height uint64
	blocks []blocklog.StoredBlock
	// ranges replace blocks in the answer to a count of 0. They start at or below height, and the highest is first.
	ranges []blocklog.Gap
	// chainTime is the time in which the chain committed blocks, or 0 if that is unknown. It is not encoded.
	chainTime time.Duration
}

func (p response) EncodeTo(w *codec.Writer) {
	if len(p.ranges) > 0 {
		w.PutUint8(kindRanges)
		w.PutUint64(p.height)
		codec.PutEach(w, p.ranges, func(stored blocklog.Gap) {
			w.PutUint64(stored.First)
			w.PutUint64(stored.Last)
		})
		return
	}
	w.PutUint8(kindResponse)
	w.PutUint64(p.height)
	w.PutUint16(uint16(len(p.blocks)))
	for _, block := range p.blocks {
		block.EncodeTo(w)
	}
}

func readResponse(r *codec.Reader) response {
	if r.ReadUint8() == kindRanges {
		const rangeBytes = 16
		return response{height: r.ReadUint64(), ranges: codec.ReadList(r, rangeBytes, func(r *codec.Reader) blocklog.Gap {
			return blocklog.Gap{First: r.ReadUint64(), Last: r.ReadUint64()}
		})}
	}
	p, count := response{height: r.ReadUint64()}, r.ReadUint16()
	if count > maxResponseBlocks {
		r.Fail("response has %d blocks; the limit is %d", count, maxResponseBlocks)
	}
	for ; count > 0 && r.GetError() == nil; count-- {
		p.blocks = append(p.blocks, blocklog.ReadStoredBlock(r))
	}
	return p
}

// HandleFrame reports whether frame belongs to this package. It does not block, and isUseful is false for
// such a frame that was malformed, repeated or not asked for.
func (s *Service) HandleFrame(peer string, frame []byte) (isHandled, isUseful bool) {
	switch {
	case len(frame) > 0 && frame[0] == kindRequest:
		decoded, err := codec.Decode(frame, readRequest)
		return true, err == nil && s.config.IsAuthenticated(peer) && s.server.queueRequest(peer, decoded)
	case len(frame) > 0 && (frame[0] == kindResponse || frame[0] == kindRanges):
		decoded, err := codec.Decode(frame, readResponse)
		return true, err == nil && s.fetcher.deliverResponse(peer, decoded)
	}
	return false, false
}
