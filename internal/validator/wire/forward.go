package wire

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/sdk/proof/resultrange"
)

const (
	// TypeForward goes only to peers with at least ForwardPeerProtocol.
	TypeForward Type = 80
	// TypeForwardResults answers it.
	TypeForwardResults Type = 81
	// TypeCommitRequest and TypeCommitResponse supply the commits that prove those results.
	TypeCommitRequest  Type = 82
	TypeCommitResponse Type = 83
	// ForwardPeerProtocol is the first peer protocol with these four.
	ForwardPeerProtocol = 4
	// MaxForwardedBatches bounds the batches of a Forward.
	MaxForwardedBatches = 64

	minBatchResultBytes = len(chain.Hash{}) + 4*4
)

func init() {
	registerReader(TypeForward, readForward)
	registerReader(TypeForwardResults, readForwardResults)
	registerReader(TypeCommitRequest, readCommitRequest)
	registerReader(TypeCommitResponse, readCommitResponse)
}

// Forward asks a validator of another site to submit batches, or one of the same site to forward them, and to return
// their results. Without batches it tells a validator of the same site that the sender is forwarding.
type Forward struct{ Batches }

// GetType implements Message.
func (*Forward) GetType() Type { return TypeForward }

func readForward(r *codec.Reader) *Forward {
	m := &Forward{*readBatches(r)}
	if len(m.Encoded) > MaxForwardedBatches {
		r.Fail("message forwards %d batches; the limit is %d", len(m.Encoded), MaxForwardedBatches)
	}
	return m
}

// BatchResult proves the results of all operations of a batch.
type BatchResult struct {
	BatchID chain.Hash
	resultrange.Range
}

// EncodeTo appends the result.
func (b BatchResult) EncodeTo(w *codec.Writer) {
	b.BatchID.EncodeTo(w)
	w.PutUint32(b.FirstIndex)
	w.PutBytes32(b.Results)
	w.PutBytes32(b.FirstPath)
	w.PutBytes32(b.LastPath)
}

func readBatchResult(r *codec.Reader) BatchResult {
	return BatchResult{chain.ReadHash(r), resultrange.Range{
		FirstIndex: r.ReadUint32(), Results: r.ReadBytes32(), FirstPath: r.ReadBytes32(), LastPath: r.ReadBytes32(),
	}}
}

// ForwardResults holds the results of the forwarded batches of the block at Height.
type ForwardResults struct {
	Height  uint64
	Results []BatchResult
}

// GetType implements Message.
func (*ForwardResults) GetType() Type { return TypeForwardResults }

// EncodeTo implements Message.
func (m *ForwardResults) EncodeTo(w *codec.Writer) {
	w.PutUint64(m.Height)
	codec.PutList(w, m.Results)
}

func readForwardResults(r *codec.Reader) *ForwardResults {
	return &ForwardResults{r.ReadUint64(), codec.ReadList(r, minBatchResultBytes, readBatchResult)}
}

// CommitRequest asks a validator of another site for the commit at Height, as soon as it has that. It tells a validator
// of the same site that the sender has asked.
type CommitRequest struct{ Height uint64 }

// GetType implements Message.
func (*CommitRequest) GetType() Type { return TypeCommitRequest }

// EncodeTo implements Message.
func (m *CommitRequest) EncodeTo(w *codec.Writer) { w.PutUint64(m.Height) }

func readCommitRequest(r *codec.Reader) *CommitRequest { return &CommitRequest{r.ReadUint64()} }

// CommitResponse answers a CommitRequest. Its receiver passes it on to its own site.
type CommitResponse struct{ chain.Commit }

// GetType implements Message.
func (*CommitResponse) GetType() Type { return TypeCommitResponse }

func readCommitResponse(r *codec.Reader) *CommitResponse {
	return &CommitResponse{chain.Commit{Header: chain.ReadHeader(r), Certificate: chain.ReadCertificate(r)}}
}
