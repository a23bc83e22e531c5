package chain

import (
	"fmt"
	"sync"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// MaxBlockEvidence is the most evidence that one block carries.
const MaxBlockEvidence = 16

// Header is the signed summary of a block, including the outcome of executing it.
type Header struct {
	ChainID        Hash
	Height         uint64
	Round          int32 // The round in which the block was first proposed.
	Proposer       int   // Index in the epoch of Height.
	TimeMs         int64
	ParentHash     Hash // The chain ID at height 1.
	DataHash       Hash // ComputeDataHash of the batch IDs and the evidence.
	OperationCount int
	ResultsRoot    Hash
	StateHash      Hash
	EpochHash      Hash   // The epoch that certifies this height.
	NextEpochHash  Hash   // The epoch that certifies Height + Genesis.PipelineDepth.
	Absent         Bitmap // Validators that the proposer considers unable to propose.
}

// EncodeTo appends the header.
func (h *Header) EncodeTo(w *codec.Writer) {
	w.PutUint8(FormatVersion)
	h.ChainID.EncodeTo(w)
	w.PutUint64(h.Height)
	w.PutInt32(h.Round)
	w.PutUint16(uint16(h.Proposer))
	w.PutInt64(h.TimeMs)
	h.ParentHash.EncodeTo(w)
	h.DataHash.EncodeTo(w)
	w.PutUint32(uint32(h.OperationCount))
	h.ResultsRoot.EncodeTo(w)
	h.StateHash.EncodeTo(w)
	h.EpochHash.EncodeTo(w)
	h.NextEpochHash.EncodeTo(w)
	h.Absent.EncodeTo(w)
}

// ReadHeader decodes a Header.
func ReadHeader(r *codec.Reader) *Header {
	r.ReadVersion("header", FormatVersion)
	h := &Header{
		ChainID: ReadHash(r), Height: r.ReadUint64(), Round: r.ReadInt32(), Proposer: int(r.ReadUint16()),
		TimeMs: r.ReadInt64(), ParentHash: ReadHash(r), DataHash: ReadHash(r), OperationCount: int(r.ReadUint32()),
		ResultsRoot: ReadHash(r), StateHash: ReadHash(r), EpochHash: ReadHash(r), NextEpochHash: ReadHash(r),
		Absent: ReadBitmap(r),
	}
	if h.Round < 0 || h.Round > MaxRound {
		r.Fail("header has round %d; expected 0 to %d", h.Round, MaxRound)
	}
	return h
}

// ComputeHash returns the block hash.
func (h *Header) ComputeHash() Hash { return ComputeHash(tagHeader, codec.Encode(h)) }

// ComputeDataHash returns the value of Header.DataHash.
func ComputeDataHash(batchIDs []Hash, evidence []Evidence) Hash {
	w := &codec.Writer{Buffer: make([]byte, 0, 8+len(batchIDs)*len(Hash{}))}
	codec.PutList(w, batchIDs)
	codec.PutList(w, evidence)
	return ComputeHash(tagBlockData, w.Buffer)
}

// Manifest is a block that names its batches by ID.
type Manifest struct {
	Header   *Header
	Evidence []Evidence
	BatchIDs []Hash
}

// EncodeTo appends the manifest.
func (m *Manifest) EncodeTo(w *codec.Writer) {
	m.Header.EncodeTo(w)
	codec.PutList(w, m.Evidence)
	codec.PutList(w, m.BatchIDs)
}

// ReadManifest decodes a Manifest and checks it against its header's DataHash.
func ReadManifest(r *codec.Reader) *Manifest {
	m := &Manifest{
		Header: ReadHeader(r), Evidence: ReadBlockEvidence(r), BatchIDs: codec.ReadList(r, len(Hash{}), ReadHash),
	}
	m.checkDataHash(r)
	return m
}

// ReadBlockEvidence decodes the evidence of one block.
func ReadBlockEvidence(r *codec.Reader) []Evidence {
	evidence := codec.ReadList(r, 2*MinVoteBytes, ReadEvidence)
	if len(evidence) > MaxBlockEvidence {
		r.Fail("block has %d items of evidence; the limit is %d", len(evidence), MaxBlockEvidence)
	}
	return evidence
}

func (m *Manifest) checkDataHash(r *codec.Reader) {
	if r.GetError() == nil && ComputeDataHash(m.BatchIDs, m.Evidence) != m.Header.DataHash {
		r.Fail("data of block %d does not match its header", m.Header.Height)
	}
}

// Block is a manifest with its batches, in the order of BatchIDs.
type Block struct {
	*Manifest
	Batches []*Batch
}

// EncodeTo appends the block.
func (b *Block) EncodeTo(w *codec.Writer) {
	b.Header.EncodeTo(w)
	codec.PutList(w, b.Evidence)
	codec.PutList(w, b.Batches)
}

// ReadBlock decodes a Block and checks it against its header's DataHash. It aliases the buffer.
func ReadBlock(r *codec.Reader) *Block {
	b := &Block{Manifest: &Manifest{Header: ReadHeader(r), Evidence: ReadBlockEvidence(r)}}
	b.Batches = codec.ReadList(r, MinBatchBytes, ReadBatch)
	for _, batch := range b.Batches {
		batch.BindChain(b.Header.ChainID)
	}
	b.BatchIDs = ListBatchIDs(b.Batches)
	b.checkDataHash(r)
	return b
}

// ListBatchIDs returns the ID of each batch.
func ListBatchIDs(batches []*Batch) (ids []Hash) {
	for _, batch := range batches {
		ids = append(ids, batch.ID)
	}
	return ids
}

// Commit is a header with the precommit certificate that decided it.
type Commit struct {
	Header      *Header
	Certificate *Certificate
}

// EncodeTo appends the commit.
func (c Commit) EncodeTo(w *codec.Writer) {
	c.Header.EncodeTo(w)
	c.Certificate.EncodeTo(w)
}

// ReadCommit decodes a Commit.
func ReadCommit(r *codec.Reader) Commit {
	return Commit{Header: ReadHeader(r), Certificate: ReadCommitCertificate(r)}
}

// Verify checks that a quorum of epoch precommitted the header. It refuses a commit that needs ResolveAncestry.
func (c Commit) Verify(domain VoteDomain, epoch *Epoch, verifier Verifier) error {
	header, certificate := c.Header, c.Certificate
	chainID := domain.getIncarnation().ChainID
	switch {
	case header.ChainID != chainID:
		return fmt.Errorf("block %d belongs to chain %s; expected chain %s", header.Height, header.ChainID, chainID)
	case header.EpochHash != epoch.GetHash():
		return fmt.Errorf("block %d names epoch hash %s; expected %s", header.Height, header.EpochHash, epoch.GetHash())
	case certificate.Step != StepPrecommit || certificate.Height != header.Height ||
		certificate.BlockHash != header.ComputeHash():
		return fmt.Errorf("certificate does not hold precommits for block %d", header.Height)
	}
	return certificate.Verify(domain, epoch, verifier)
}

// CommittedBlock is a decided block with its certificate and the result of each operation, in
// execution order. It is safe for concurrent use.
type CommittedBlock struct {
	*Block
	Certificate *Certificate
	Results     []Result
	// Tree is the results tree, if execution has already built it. Read it through GetTree.
	Tree     *MerkleTree
	treeOnce sync.Once
}

// GetCommit returns the header and certificate.
func (b *CommittedBlock) GetCommit() Commit { return Commit{b.Header, b.Certificate} }

// GetTree returns the results tree, and builds it on first use if Tree is nil.
func (b *CommittedBlock) GetTree() *MerkleTree {
	b.treeOnce.Do(func() {
		if b.Tree == nil {
			b.Tree = BuildResultsTree(b.Batches, b.Results)
		}
	})
	return b.Tree
}

// BuildReceipt returns the receipt of the operation at index in execution order, or nil if the
// block has fewer operations.
func (b *CommittedBlock) BuildReceipt(index int) *Receipt {
	offset := index
	for _, batch := range b.Batches {
		if offset >= 0 && offset < len(batch.Operations) {
			return &Receipt{
				Signer: batch.Signer, Operation: batch.Operations[offset].GetContent(), Result: b.Results[index],
				Index: index, Path: b.GetTree().BuildPath(index), Commit: b.GetCommit(),
			}
		}
		offset -= len(batch.Operations)
	}
	return nil
}
