package pipeline

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// stripeBytes is the expected size of a stripe, which is two packets. A slow link may give each sending machine a
	// queue of only four, so a whole batch would lose its tail, and TCP would repair that seconds later.
	stripeBytes = 2600
	// lengthBytes precede each batch in the stripes.
	lengthBytes = 4
)

// stripedFetch is the transfer of the batches that a candidate lacked at its start, in stripes from many sources.
type stripedFetch struct {
	candidate *candidate
	// request is that of stripe 0.
	request wire.StripeRequest
	stripes []stripe
	// joined holds the data of the first joinedCount stripes, and ends the offset at which each of its batches ends.
	joined      []byte
	joinedCount int
	ends        []int
	// joinedAt is when the last stripe arrived.
	joinedAt monotonic.Optional
}

type stripe struct {
	// requests holds every request so far, since a late answer still counts. Only the last may be awaited.
	requests []*linkRequest
	// source is nil until data has arrived.
	source *peers.Peer
	data   []byte
}

// needsRequest reports whether the stripe has neither arrived nor is awaited.
func (s *stripe) needsRequest() bool {
	return s.source == nil && (len(s.requests) == 0 || s.requests[len(s.requests)-1].isOverdue)
}

// newStripedFetch plans the transfer of the batches of c with indexes, which take about byteCount bytes.
func newStripedFetch(c *candidate, id uint32, indexes []uint32, byteCount int) *stripedFetch {
	count := min(byteCount/stripeBytes+1, math.MaxUint16)
	f := &stripedFetch{candidate: c, stripes: make([]stripe, count)}
	f.request = wire.StripeRequest{ID: id, Count: uint16(count), Height: c.Height, BlockHash: c.Hash}
	for _, index := range indexes {
		f.request.Batches.Set(int(index))
	}
	return f
}

// joinStripes returns the further unverified batches that the stripes hold without a gap, or nil. The other members so
// see that the fetcher makes progress, and a successor need not start again.
func (f *stripedFetch) joinStripes(now time.Duration) (message *wire.Batches) {
	for ; f.joinedCount < len(f.stripes) && f.stripes[f.joinedCount].source != nil; f.joinedCount++ {
		f.joined = append(f.joined, f.stripes[f.joinedCount].data...)
	}
	if f.joinedCount == len(f.stripes) {
		f.joinedAt.SetIfAbsent(now)
	}
	var encoded [][]byte
	for batchCount := f.request.Batches.CountIndexes(); len(f.ends) < batchCount; {
		var offset int
		if len(f.ends) > 0 {
			offset = f.ends[len(f.ends)-1]
		}
		remaining := f.joined[offset:]
		if len(remaining) < lengthBytes {
			break
		}
		size := int(binary.BigEndian.Uint32(remaining))
		if size < chain.MinBatchBytes || size > min(chain.MaxBatchBytes, len(remaining)-lengthBytes) {
			break
		}
		encoded = append(encoded, remaining[lengthBytes:lengthBytes+size])
		f.ends = append(f.ends, offset+lengthBytes+size)
	}
	if len(encoded) == 0 {
		return nil
	}
	return &wire.Batches{Encoded: encoded}
}

// isUnderestimated reports whether most of the joined stripes were too large to be sent.
func (f *stripedFetch) isUnderestimated() bool {
	var emptyCount int
	for _, s := range f.stripes {
		if len(s.data) == 0 {
			emptyCount++
		}
	}
	return 2*emptyCount > len(f.stripes)
}

// listSuspects returns the sources of the first batch that the joined stripes have not supplied. One of them has sent
// false data.
func (f *stripedFetch) listSuspects() (suspects []*peers.Peer) {
	var start, position int
	for index := range f.request.Batches.IterateIndexes() {
		if position == len(f.ends) || f.candidate.FindBatchAt(uint32(index)) == nil {
			break
		}
		start = f.ends[position]
		position++
	}
	end := math.MaxInt // The stripes are too short for the batch, unless its length is false.
	if position < len(f.ends) {
		end = f.ends[position]
	}
	var offset int
	for _, s := range f.stripes {
		if offset <= end && offset+len(s.data) >= start && (end < math.MaxInt || len(suspects) < maxSuspects) {
			suspects = append(suspects, s.source)
		}
		offset += len(s.data)
	}
	return suspects
}

// maxSuspects stripes hold a batch of the usual size.
const maxSuspects = 6

// buildStripe returns the answer to request from block, or nil if request does not fit it. A stripe that would be too
// large has no data.
func buildStripe(block *chain.Block, request *wire.StripeRequest) *wire.Stripe {
	var totalBytes int
	for index := range request.Batches.IterateIndexes() {
		if index >= len(block.Batches) {
			return nil
		}
		totalBytes += lengthBytes + len(block.Batches[index].Encoded)
	}
	start := totalBytes * int(request.Index) / int(request.Count)
	end := totalBytes * (int(request.Index) + 1) / int(request.Count)
	answer := &wire.Stripe{ID: request.ID, Index: request.Index}
	if end-start > wire.MaxStripeBytes {
		return answer
	}
	answer.Data = make([]byte, 0, end-start)
	var offset int
	appendPart := func(part []byte) {
		answer.Data = append(answer.Data, part[min(max(start-offset, 0), len(part)):min(max(end-offset, 0), len(part))]...)
		offset += len(part)
	}
	var length [lengthBytes]byte
	for index := range request.Batches.IterateIndexes() {
		encoded := block.Batches[index].Encoded
		binary.BigEndian.PutUint32(length[:], uint32(len(encoded)))
		appendPart(length[:])
		appendPart(encoded)
	}
	return answer
}
