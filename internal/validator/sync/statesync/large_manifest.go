package statesync

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// A manifest grows by 60 bytes per 65,536 remembered IDs. One that does not fit a frame is offered by
// reference, and the receiver reads it in chunks, like a part.
const (
	maxInlineManifestBytes = 8 << 20
	maxManifestBytes       = maxFileOfferBytes
	// referenceMarker takes the place of a manifest's version.
	referenceMarker = 0
	// manifestTimeout bounds the whole transfer, since nothing authenticates it before its end.
	manifestTimeout = 2 * time.Minute
)

type manifestReference struct {
	byteCount int
	digest    chain.Hash
}

func (m manifestReference) EncodeTo(w *codec.Writer) {
	w.PutUint8(referenceMarker)
	w.PutUint32(uint32(m.byteCount))
	m.digest.EncodeTo(w)
}

func readManifestReference(r *codec.Reader) manifestReference {
	r.ReadVersion("manifest reference", referenceMarker)
	m := manifestReference{int(r.ReadUint32()), chain.ReadHash(r)}
	if m.byteCount <= 0 || m.byteCount > maxManifestBytes {
		r.Fail("manifest has %d bytes; expected 1 to %d", m.byteCount, maxManifestBytes)
	}
	return m
}

// largeManifest is an encoded manifest that a server has offered by reference.
type largeManifest struct {
	digest chain.Hash
	data   []byte
}

// offerByReference replaces the manifest of offer, and keeps it for readManifest.
func (held *lease) offerByReference(offer *wire.SnapshotOffer) {
	manifest := &largeManifest{sha256.Sum256(offer.Manifest), offer.Manifest}
	held.largeManifest.Store(manifest)
	offer.Manifest = codec.Encode(manifestReference{len(manifest.data), manifest.digest})
}

// readManifest returns the requested bytes, or nil unless request names the lease's manifest.
func (held *lease) readManifest(request *wire.PartRequest) []byte {
	manifest := held.largeManifest.Load()
	if manifest == nil || manifest.digest != request.Digest {
		return nil
	}
	return sliceChunk(manifest.data, request)
}

// sliceChunk returns the bytes of data that request names.
func sliceChunk(data []byte, request *wire.PartRequest) []byte {
	data = data[min(int(request.Offset), len(data)):]
	return data[:min(int(min(request.Length, ChunkBytes)), len(data))]
}

// manifestFetch is an offer whose Manifest is still arriving.
type manifestFetch struct {
	reference   manifestReference
	offer       wire.SnapshotOffer
	deadline    time.Duration // Of the whole transfer.
	isRequested bool          // The next chunk has been requested.
}

func (f *manifestFetch) buildRequest() wire.PartRequest {
	offset := len(f.offer.Manifest)
	return wire.PartRequest{
		Digest: f.reference.digest,
		Offset: uint32(offset),
		Length: uint32(min(ChunkBytes, f.reference.byteCount-offset)),
	}
}

func isReference(manifest []byte) bool { return len(manifest) > 0 && manifest[0] == referenceMarker }

func (s *Syncer) beginManifestFetch(request *offerRequest, offer *wire.SnapshotOffer) {
	reference, err := codec.Decode(offer.Manifest, readManifestReference)
	if err != nil {
		s.failOffer(request, err)
		return
	}
	request.manifestFetch = &manifestFetch{reference: reference, offer: *offer, deadline: s.now + manifestTimeout}
	request.manifestFetch.offer.Manifest = nil
	s.requestManifestChunk(request)
}

// requestManifestChunk sends the next request, if there is one and the peer's rate allows it.
func (s *Syncer) requestManifestChunk(request *offerRequest) {
	f := request.manifestFetch
	if f == nil || f.isRequested || s.now < s.getPeer(request.peer).availableAt {
		return
	}
	f.isRequested = true
	request.deadline = min(s.now+request.timeout, f.deadline)
	s.sendPartRequest(request.peer, f.buildRequest(), 1)
}

// handleManifestChunk reports whether chunk answers the request for a manifest.
func (s *Syncer) handleManifestChunk(peer string, chunk *wire.PartChunk) bool {
	request := s.findOfferRequest(peer)
	if request == nil || request.manifestFetch == nil || chunk.Request != request.manifestFetch.buildRequest() {
		return false
	}
	f := request.manifestFetch
	switch f.offer.Manifest = append(f.offer.Manifest, chunk.Data...); {
	case len(chunk.Data) != int(chunk.Request.Length):
		s.failOffer(request, fmt.Errorf("peer lacks manifest %s", f.reference.digest))
	case len(f.offer.Manifest) < f.reference.byteCount:
		f.isRequested = false
		request.deadline = min(s.now+request.timeout, f.deadline)
	case isReference(f.offer.Manifest):
		s.failOffer(request, errors.New("manifest is itself a reference"))
	default:
		request.manifestFetch = nil
		s.HandleOffer(s.now, peer, &f.offer)
	}
	return true
}
