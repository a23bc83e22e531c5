package blocklog

import (
	"errors"
	"fmt"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// StoredBlock is the encoded parts of a chain.CommittedBlock.
type StoredBlock struct {
	Block, Certificate, Results []byte
}

// MinStoredBlockBytes is the size of the three length prefixes.
const MinStoredBlockBytes = 12

// EncodeBlock returns the StoredBlock with those parts.
func EncodeBlock(block *chain.Block, certificate *chain.Certificate, results []chain.Result) StoredBlock {
	w := new(codec.Writer)
	codec.PutList(w, results)
	return StoredBlock{codec.Encode(block), codec.Encode(certificate), w.Buffer}
}

// EncodeTo appends the block.
func (b StoredBlock) EncodeTo(w *codec.Writer) {
	w.PutBytes32(b.Block)
	w.PutBytes32(b.Certificate)
	w.PutBytes32(b.Results)
}

// ReadStoredBlock decodes a StoredBlock, which aliases the buffer.
func ReadStoredBlock(r *codec.Reader) StoredBlock {
	return StoredBlock{r.ReadBytes32(), r.ReadBytes32(), r.ReadBytes32()}
}

// CountBytes returns the size of the encoding.
func (b StoredBlock) CountBytes() int {
	return MinStoredBlockBytes + len(b.Block) + len(b.Certificate) + len(b.Results)
}

// Decode checks the form of each part, and the batches against the header.
func (b StoredBlock) Decode() (*chain.CommittedBlock, error) {
	block, blockErr := codec.Decode(b.Block, chain.ReadBlock)
	certificate, certificateErr := codec.Decode(b.Certificate, chain.ReadCommitCertificate)
	results, resultsErr := codec.Decode(b.Results, func(r *codec.Reader) []chain.Result {
		return codec.ReadList(r, chain.MinResultBytes, chain.ReadResult)
	})
	if err := errors.Join(blockErr, certificateErr, resultsErr); err != nil {
		return nil, err
	}
	return &chain.CommittedBlock{Block: block, Certificate: certificate, Results: results}, nil
}

// Verify checks every byte of the block: its batches and results against its header, and its certificate
// against the epoch of its height. If child is not nil, the block must be its parent, which the keys of a
// past epoch cannot forge.
func (b StoredBlock) Verify(
	chainID chain.Hash, child *chain.Header, epochs *chain.EpochHistory, verifier chain.Verifier,
) (*chain.Header, error) {
	block, err := b.Decode()
	if err != nil {
		return nil, err
	}
	header, operationCount := block.Header, 0
	for _, batch := range block.Batches {
		operationCount += len(batch.Operations)
	}
	switch {
	case child != nil && header.ComputeHash() != child.ParentHash:
		return nil, fmt.Errorf("block %d is not the parent of block %d", header.Height, child.Height)
	case len(block.Results) != operationCount || block.GetTree().GetRoot() != header.ResultsRoot:
		return nil, fmt.Errorf("results of block %d do not match its header", header.Height)
	case block.Certificate.Ancestry != nil && len(block.Certificate.Ancestry.StateProof) > 0:
		return nil, fmt.Errorf("block %d has a path in the mountain range, which no validator stores", header.Height)
	}
	signed, err := block.GetCommit().ResolveAncestry()
	if err != nil {
		return nil, err
	}
	epoch := epochs.GetAt(signed.Header.Height)
	if epoch == nil {
		return nil, fmt.Errorf("no epoch is known for block %d", signed.Header.Height)
	}
	incarnation := chain.Incarnation{ChainID: chainID, Restarts: epochs.GetIncarnation().Restarts}
	return header, signed.Verify(incarnation, epoch, verifier)
}

// BuildEpochHistory returns the epoch of genesis and the stored ones that follow it.
func (s *Store) BuildEpochHistory(genesis *chain.Genesis) (*chain.EpochHistory, error) {
	genesisEpoch, err := genesis.BuildEpoch()
	if err != nil {
		return nil, err
	}
	epochs := chain.NewEpochHistory(genesis.GetIncarnation(s.chainID), genesisEpoch)
	for _, change := range s.ListEpochChanges(0) {
		epochs.AppendTrusted(change.Epoch)
	}
	return epochs, nil
}
