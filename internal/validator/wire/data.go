package wire

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

func init() {
	registerReader(TypeBatches, readBatches)
	registerReader(TypeFetch, readFetch)
	registerReader(TypeManifest, func(r *codec.Reader) *Manifest { return &Manifest{chain.ReadManifest(r)} })
	registerReader(TypeBlocksRequest, func(r *codec.Reader) *BlocksRequest {
		return &BlocksRequest{r.ReadUint64(), max(1, int(r.ReadUint8()))}
	})
	registerReader(TypeBlocksResponse, readBlocksResponse)
}

// Batches holds encoded batches, which a relay forwards without decoding.
type Batches struct {
	Encoded [][]byte
}

// NewBatches returns the message that holds batches.
func NewBatches(batches []*chain.Batch) *Batches {
	message := &Batches{Encoded: make([][]byte, len(batches))}
	for index, batch := range batches {
		message.Encoded[index] = batch.Encoded
	}
	return message
}

// GetType implements Message.
func (*Batches) GetType() Type { return TypeBatches }

// EncodeTo implements Message.
func (m *Batches) EncodeTo(w *codec.Writer) {
	w.Grow(4 + 4*len(m.Encoded) + m.CountBytes())
	codec.PutEach(w, m.Encoded, w.PutBytes32)
}

// CountBytes returns the size of the batches.
func (m *Batches) CountBytes() (bytes int) {
	for _, batch := range m.Encoded {
		bytes += len(batch)
	}
	return bytes
}

// readBatches checks each length, and not only the count: a list of shorter elements would decode only
// while other messages follow it, and so invalidate the frame of the relay that forwards it.
func readBatches(r *codec.Reader) *Batches {
	return &Batches{codec.ReadList(r, chain.MinBatchBytes, func(r *codec.Reader) []byte {
		encoded := r.ReadBytes32()
		if len(encoded) < chain.MinBatchBytes {
			r.Fail("batch has %d bytes; the minimum is %d", len(encoded), chain.MinBatchBytes)
		}
		return encoded
	})}
}

// Fetch asks for batches of a proposed block by their index in its manifest, or for the manifest if
// Indexes is empty.
type Fetch struct {
	Height    uint64
	BlockHash chain.Hash
	Indexes   []uint32
}

// GetType implements Message.
func (*Fetch) GetType() Type { return TypeFetch }

// EncodeTo implements Message.
func (m *Fetch) EncodeTo(w *codec.Writer) {
	w.PutUint64(m.Height)
	m.BlockHash.EncodeTo(w)
	codec.PutEach(w, m.Indexes, w.PutUint32)
}

func readFetch(r *codec.Reader) *Fetch {
	return &Fetch{r.ReadUint64(), chain.ReadHash(r), codec.ReadList(r, 4, (*codec.Reader).ReadUint32)}
}

// Manifest answers a Fetch.
type Manifest struct{ *chain.Manifest }

// GetType implements Message.
func (*Manifest) GetType() Type { return TypeManifest }

// BlocksRequest asks for up to Count committed blocks, at most 255, starting at Height.
type BlocksRequest struct {
	Height uint64
	Count  int
}

// GetType implements Message.
func (*BlocksRequest) GetType() Type { return TypeBlocksRequest }

// EncodeTo implements Message.
func (m *BlocksRequest) EncodeTo(w *codec.Writer) {
	w.PutUint64(m.Height)
	w.PutUint8(uint8(m.Count))
}

// EncodedBlock is a committed block and its certificate, not yet decoded.
type EncodedBlock struct {
	Block, Certificate []byte
}

// EncodeTo appends both parts.
func (b EncodedBlock) EncodeTo(w *codec.Writer) {
	w.PutBytes32(b.Block)
	w.PutBytes32(b.Certificate)
}

// BlocksResponse holds consecutive blocks from Height: fewer than requested if they are large, and none
// if the sender lacks the first.
type BlocksResponse struct {
	Height uint64
	Blocks []EncodedBlock
}

// GetType implements Message.
func (*BlocksResponse) GetType() Type { return TypeBlocksResponse }

// EncodeTo implements Message.
func (m *BlocksResponse) EncodeTo(w *codec.Writer) {
	w.PutUint64(m.Height)
	codec.PutList(w, m.Blocks)
}

func readBlocksResponse(r *codec.Reader) *BlocksResponse {
	return &BlocksResponse{r.ReadUint64(), codec.ReadList(r, chain.MinCertificateBytes,
		func(r *codec.Reader) EncodedBlock {
			return EncodedBlock{r.ReadBytes32(), r.ReadBytes32()}
		})}
}
