package shorthash

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"
)

const (
	laneCount = 16
	// laneBytes is an odd number of cache lines, so that the lanes use different cache sets.
	laneBytes     = 17 * sha256.BlockSize
	maxInputBytes = laneBytes - 1 - lengthBytes
	// minLaneBlocks is how many blocks hashPair takes in the time of one block in every lane.
	minLaneBlocks = 12
)

// kernelSet says which of the assembly routines a Queue calls. With neither, it hashes each input when it is added.
type kernelSet struct{ hasLanes, hasPair bool }

var enabledKernels = supportedKernels

// Queue computes the digests of independent inputs, several at a time. It is not safe for concurrent use.
type Queue struct {
	inputs  [laneCount][laneBytes]byte
	digests [laneCount][sha256.Size]byte
	// lengths includes the padding.
	lengths      [laneCount]uint32
	destinations [laneCount][]byte
	count        int
	hasher       *Hasher
}

var idleQueues = sync.Pool{New: func() any { return &Queue{hasher: AcquireHasher()} }}

// AcquireQueue returns an empty Queue for the caller's use until Finish.
func AcquireQueue() *Queue { return idleQueues.Get().(*Queue) }

// Finish calls Flush, and ends the use of the Queue.
func (q *Queue) Finish() {
	q.Flush()
	clear(q.destinations[:])
	idleQueues.Put(q)
}

// GetBuffer returns an empty buffer for the next input.
func (q *Queue) GetBuffer() []byte { return q.inputs[q.count][:0] }

// Add sets destination to a prefix of sha256.Sum256(input), at the latest in the next Flush. input is a result of
// appending to GetBuffer.
func (q *Queue) Add(destination, input []byte) {
	length, lane := len(input), &q.inputs[q.count]
	if enabledKernels == (kernelSet{}) || length > maxInputBytes {
		digest := q.hasher.ComputeDigest(input)
		copy(destination, digest[:])
		return
	}
	if length > 0 && &input[0] != &lane[0] {
		copy(lane[:], input)
	}
	paddedLength := (length + lengthBytes + sha256.BlockSize) &^ (sha256.BlockSize - 1)
	clear(lane[length:paddedLength])
	lane[length] = padding[0]
	binary.BigEndian.PutUint64(lane[paddedLength-lengthBytes:], uint64(length)*8)
	q.lengths[q.count] = uint32(paddedLength)
	q.destinations[q.count] = destination
	if q.count++; q.count == laneCount {
		q.Flush()
	}
}

// Flush completes every Add so far.
func (q *Queue) Flush() {
	var totalLength, maxLength uint32
	for _, length := range q.lengths[:q.count] {
		totalLength += length
		maxLength = max(maxLength, length)
	}
	switch {
	case enabledKernels.hasLanes && (totalLength > minLaneBlocks*maxLength || !enabledKernels.hasPair && q.count > 0):
		hashLanes(&q.digests, &q.inputs, &q.lengths, int(maxLength))
	case enabledKernels.hasPair:
		for first := 0; first < q.count; first += 2 {
			second := min(first+1, q.count-1)
			hashPair(&q.digests[first], &q.digests[second], &q.inputs[first], &q.inputs[second], int(q.lengths[first]),
				int(q.lengths[second]))
		}
	}
	for lane, destination := range q.destinations[:q.count] {
		if len(destination) == sha256.Size {
			*(*[sha256.Size]byte)(destination) = q.digests[lane]
		} else {
			copy(destination, q.digests[lane][:])
		}
	}
	q.count = 0
}
