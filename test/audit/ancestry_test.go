package audit

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
)

// This file has the ancestry proofs of docs/reference/formats.md, and the record proofs of state-formats.md that they
// contain.

const (
	// ancestryMarker starts an ancestry certificate, which replaces the precommits of a commit.
	ancestryMarker         = 0x80
	maxAncestryHeaders     = 16
	maxRangeDepth          = 2295
	ancestryWindowSize     = 256
	mountainRangeKey       = "mountain-range"
	rangeTagOmitted        = 0
	rangeTagInterior       = 1
	rangeTagLeaf           = 2
	ancestryReceiptVersion = 2
)

type mountainRange struct {
	firstHeight uint64
	leafCount   int
	root        hash
}

func (d *decoder) hasAncestry() bool { return len(d.data) > 0 && d.data[0] == ancestryMarker }

// readAncestry verifies an AncestryCertificate of h. The result is zero if the proof consists of headers.
func (v *proofVerifier) readAncestry(d *decoder, h header, findEpoch func(header) (epoch, error)) mountainRange {
	d.require(d.readUint8() == ancestryMarker, "the ancestry certificate has no marker")
	height, blockHash := d.readUint64(), d.readHash()
	d.require(height == h.Height && blockHash == h.Hash, "the ancestry certificate is not for block %d", h.Height)
	descendant := d.readHeader()
	d.require(descendant.ChainID == v.chainID, "the descendant has chain ID %x", descendant.ChainID)
	version := v.readPrecommits(d, descendant, findEpoch).ProtocolVersion
	d.require(version >= 5, "descendant %d is of protocol %d", descendant.Height, version)
	var headers []header
	for range d.readCount() {
		headers = append(headers, d.readHeader())
	}
	stateProof := d.readBytes(d.readCount())
	path := d.readBytes(d.readCount() * sha256.Size)
	if len(stateProof) == 0 {
		d.require(len(path) == 0 && len(headers) <= maxAncestryHeaders,
			"an ancestry certificate has %d headers and %d bytes of path", len(headers), len(path))
		for _, next := range append(headers, descendant) {
			d.require(next.Height == h.Height+1 && next.Parent == h.Hash,
				"header %d does not follow %d", next.Height, h.Height)
			h = next
		}
		return mountainRange{}
	}
	d.require(len(headers) == 0, "an ancestry certificate has a state proof and %d headers", len(headers))
	m, err := verifyMountainRange(descendant, stateProof)
	d.require(err == nil, "mountain range of block %d: %v", descendant.Height, err)
	d.require(height >= m.firstHeight && height-m.firstHeight < uint64(m.leafCount),
		"block %d is outside the %d leaves from height %d", height, m.leafCount, m.firstHeight)
	if d.err == nil {
		tree := header{Height: descendant.Height, OperationCount: m.leafCount, ResultsRoot: m.root}
		err = verifyLeaves(tree, int(height-m.firstHeight), []hash{blockHash}, path, path)
		d.require(err == nil, "path of block %d in the mountain range: %v", height, err)
	}
	return m
}

// verifyMountainRange returns the record that a RecordProof shows in the state of h.
func verifyMountainRange(h header, stateProof []byte) (mountainRange, error) {
	d := decoder{data: stateProof}
	roots := d.readBytes(4 * sha256.Size)
	d.require(sha256.Sum256(encodeTagV2("state").addBytes(roots)) == h.StateHash, "the roots differ from state_hash")
	values := map[string]string{}
	d.require(d.readRange(values, 0) == hash(roots[2*sha256.Size:]), "the range differs from records_root")
	if err := d.finish(); err != nil {
		return mountainRange{}, err
	}
	d = decoder{data: []byte(values[mountainRangeKey])}
	m := mountainRange{firstHeight: d.readUint64(), leafCount: int(d.readUint64())}
	peaks := d.readBytes(bits.OnesCount(uint(m.leafCount)) * sha256.Size)
	d.require(m.leafCount > 0, "leaf_count is %d", m.leafCount)
	if err := d.finish(); err != nil {
		return mountainRange{}, err
	}
	m.root = hash(peaks[len(peaks)-sha256.Size:])
	for end := len(peaks) - sha256.Size; end > 0; end -= sha256.Size {
		m.root = computeInterior(hash(peaks[end-sha256.Size:]), m.root)
	}
	return m, nil
}

func computeInterior(left, right hash) hash {
	return sha256.Sum256(encoder{1}.addBytes(left[:]).addBytes(right[:]))
}

// readRange returns the hash of a Range of an ordered tree, and adds the entries of its leaves to values.
func (d *decoder) readRange(values map[string]string, depth int) hash {
	tag := d.readUint8()
	d.require(tag <= rangeTagLeaf && depth <= maxRangeDepth, "a range has tag %d at depth %d", tag, depth)
	switch {
	case d.err != nil || tag == rangeTagOmitted:
		return d.readHash()
	case tag == rangeTagInterior:
		left := d.readRange(values, depth+1)
		return computeInterior(left, d.readRange(values, depth+1))
	}
	entries := d.readBytes(d.readCount())
	leaf := decoder{data: entries}
	for len(leaf.data) > 0 && leaf.err == nil {
		key := leaf.readString8()
		values[key] = leaf.readString16()
	}
	d.require(leaf.err == nil, "entries of a leaf: %v", leaf.err)
	return sha256.Sum256(encoder{rangeTagLeaf}.addBytes(entries))
}

// pollAncestryProofs asks random validators for the proofs of random blocks, pruned ones included, and converts the
// latest sample receipt to version 2.
func (a *reader) pollAncestryProofs(ctx context.Context, random *rand.Rand) {
	for sleepFor(ctx, 40*time.Millisecond) {
		var h header
		var sample []byte
		a.update(func(r *record) {
			if len(r.Chain) > 0 {
				h, sample = r.Chain[random.IntN(len(r.Chain))].header, r.SampleReceipt
			}
		})
		if sample == nil {
			continue
		}
		validator := random.IntN(len(a.members))
		a.getLocalClient(validator).readAncestryProof(ctx, validator, h)
		a.getLocalClient(validator).convertToVersion2(ctx, validator, sample)
	}
}

// readAncestryProof returns the verified certificate of h, or nil if the validator has given none.
func (c *httpClient) readAncestryProof(ctx context.Context, validator int, h header) ([]byte, mountainRange) {
	var answer struct{ Certificate, Window []byte }
	body := request{"height": h.Height, "with_window": true}
	if c.callMethod(ctx, validator, "GetAncestryProof", body, &answer) != nil {
		return nil, mountainRange{}
	}
	d := decoder{data: answer.Certificate}
	m := c.verifier.readAncestry(&d, h, c.verifier.resolveEpoch)
	firstIndex := int(h.Height-m.firstHeight) / ancestryWindowSize * ancestryWindowSize
	expectedCount := max(0, min(ancestryWindowSize, m.leafCount-firstIndex))
	d.require(len(answer.Window) == expectedCount*sha256.Size,
		"the window has %d bytes, expected %d hashes", len(answer.Window), expectedCount)
	if err := d.finish(); err != nil {
		_ = c.recordInvalid(validator, fmt.Errorf("ancestry proof of block %d: %w", h.Height, err))
		return nil, mountainRange{}
	}
	for index := range expectedCount {
		if hash(answer.Window[index*sha256.Size:]) == (hash{}) {
			c.update(func(r *record) {
				r.WindowGaps[validator] = max(r.WindowGaps[validator], m.firstHeight+uint64(firstIndex+index))
			})
		}
	}
	// One hash of the window keeps the record small. checkAgreement compares it with the chain.
	if expectedCount > 0 {
		index := int(binary.BigEndian.Uint16(h.Hash[:])) % expectedCount
		if stated := hash(answer.Window[index*sha256.Size:]); stated != (hash{}) {
			c.update(func(r *record) { r.MountainRangeProofCount++ })
			c.addSighting("ancestry window by "+describeRoute(validator), m.firstHeight+uint64(firstIndex+index), stated)
		}
	}
	return answer.Certificate, m
}

// recordSnapshots reads the heights of the snapshots that v has begun to install from its log.
func (a *audit) recordSnapshots(v *devnet.Validator) {
	installations, err := readLogLines(v.GetLogPath(), "snapshot installation started", v.Index, sourceLog)
	require.NoError(a.t, err)
	for _, installation := range installations {
		a.record.SkippedHeights[v.Index] = max(a.record.SkippedHeights[v.Index], installation.Height)
	}
}

// checkAncestryWindows admits a zero hash only for a block that its validator may have yet to backfill.
func checkAncestryWindows(r *record, report reporter) {
	for validator, height := range r.WindowGaps {
		if height > r.SkippedHeights[validator] {
			report("validator %d stated no hash of block %d, and has skipped no block above %d",
				validator, height, r.SkippedHeights[validator])
		}
	}
}

// convertToVersion2 replaces the certificate of a verified receipt by the validator's ancestry proof.
func (c *httpClient) convertToVersion2(ctx context.Context, validator int, encoded []byte) {
	d := decoder{data: encoded[1:]}
	d.readReceiptBody()
	h := d.readHeader()
	certificate, m := c.readAncestryProof(ctx, validator, h)
	if certificate == nil {
		return
	}
	converted := slices.Concat([]byte{ancestryReceiptVersion}, d.getConsumed(encoded[1:]), certificate)
	if _, err := c.verifier.verifyReceipt(converted); c.recordInvalid(validator, err) == nil && m.leafCount > 0 {
		c.update(func(r *record) { r.MountainRangeReceipt = converted })
	}
}
