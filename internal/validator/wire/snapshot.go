package wire

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

func init() {
	registerReader(TypeSnapshotRequest, func(r *codec.Reader) *SnapshotRequest {
		return &SnapshotRequest{r.ReadUint64(), r.ReadUint64()}
	})
	registerReader(TypeSnapshotOffer, ReadSnapshotOffer)
	registerReader(TypePartRequest, func(r *codec.Reader) *PartRequest { return new(readPartRequest(r)) })
	registerReader(TypePartChunk, func(r *codec.Reader) *PartChunk {
		return &PartChunk{readPartRequest(r), r.ReadBytes32()}
	})
}

// SnapshotRequest asks for a snapshot at MinHeight or above.
type SnapshotRequest struct {
	MinHeight   uint64
	EpochNumber uint64 // The latest epoch that the sender has verified.
}

// GetType implements Message.
func (*SnapshotRequest) GetType() Type { return TypeSnapshotRequest }

// EncodeTo implements Message.
func (m *SnapshotRequest) EncodeTo(w *codec.Writer) {
	w.PutUint64(m.MinHeight)
	w.PutUint64(m.EpochNumber)
}

// SnapshotOffer answers a SnapshotRequest. Its fields stay encoded, so that an unrequested offer costs
// nothing. Without a manifest it carries the next of many epoch changes, or declines.
type SnapshotOffer struct {
	EpochChanges [][]byte // Each a chain.EpochChange.
	Manifest     []byte   // A ledger.StateManifest.
	Certificate  []byte   // The chain.Certificate of the manifest's header.
}

// GetType implements Message.
func (*SnapshotOffer) GetType() Type { return TypeSnapshotOffer }

// EncodeTo implements Message.
func (m *SnapshotOffer) EncodeTo(w *codec.Writer) {
	codec.PutEach(w, m.EpochChanges, w.PutBytes32)
	w.PutBytes32(m.Manifest)
	w.PutBytes32(m.Certificate)
}

// ReadSnapshotOffer decodes a SnapshotOffer.
func ReadSnapshotOffer(r *codec.Reader) *SnapshotOffer {
	return &SnapshotOffer{
		codec.ReadList(r, chain.MinCertificateBytes, (*codec.Reader).ReadBytes32), r.ReadBytes32(), r.ReadBytes32(),
	}
}

// PartRequest asks for Length bytes of the snapshot part with Digest.
type PartRequest struct {
	Digest         chain.Hash
	Offset, Length uint32
}

// GetType implements Message.
func (*PartRequest) GetType() Type { return TypePartRequest }

// EncodeTo implements Message.
func (m *PartRequest) EncodeTo(w *codec.Writer) {
	m.Digest.EncodeTo(w)
	w.PutUint32(m.Offset)
	w.PutUint32(m.Length)
}

func readPartRequest(r *codec.Reader) PartRequest {
	return PartRequest{chain.ReadHash(r), r.ReadUint32(), r.ReadUint32()}
}

// PartChunk answers Request. Data is empty if the sender lacks the part.
type PartChunk struct {
	Request PartRequest
	Data    []byte
}

// GetType implements Message.
func (*PartChunk) GetType() Type { return TypePartChunk }

// EncodeTo implements Message.
func (m *PartChunk) EncodeTo(w *codec.Writer) {
	m.Request.EncodeTo(w)
	w.PutBytes32(m.Data)
}
