package chain

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

const (
	// ancestryMarker starts a certificate with an AncestryProof. Every other certificate starts with a Step.
	ancestryMarker = 0x80
	// maxAncestryHeaders bounds AncestryProof.Headers.
	maxAncestryHeaders = 2 * MountainRangeLag
	// maxAncestryStateProofBytes bounds AncestryProof.StateProof.
	maxAncestryStateProofBytes = 4 << 20
	minHeaderBytes             = 7 * len(Hash{})
)

// AncestryProof shows that a block is an ancestor of a certified one, and so is decided. It replaces the block's own
// precommits where those are lost, or are by keys that have since been retired.
type AncestryProof struct {
	// Descendant has precommits.
	Descendant Commit
	// Headers are those between the block and Descendant, in ascending order, if StateProof is empty.
	Headers []*Header
	// StateProof shows the MountainRange of Descendant, and Path leads from the block to its root.
	StateProof []byte
	Path       []Hash
}

// NewAncestryCertificate returns the certificate without signers of the block that proof is about.
func NewAncestryCertificate(height uint64, blockHash Hash, proof *AncestryProof) *Certificate {
	return &Certificate{Ballot: Ballot{Step: StepPrecommit, Height: height, BlockHash: blockHash}, Ancestry: proof}
}

// CertifyByHeaders returns the certificate of the block at height from consecutive headers, which start at or below
// its child and end with the block of certificate.
func CertifyByHeaders(height uint64, headers []*Header, certificate *Certificate) *Certificate {
	descendants := headers[height+1-headers[0].Height:]
	last := len(descendants) - 1
	proof := &AncestryProof{Descendant: Commit{descendants[last], certificate}, Headers: descendants[:last]}
	return NewAncestryCertificate(height, descendants[0].ParentHash, proof)
}

func (c *Certificate) encodeAncestry(w *codec.Writer) {
	w.PutUint8(ancestryMarker)
	w.PutUint64(c.Height)
	c.BlockHash.EncodeTo(w)
	c.Ancestry.Descendant.EncodeTo(w)
	codec.PutList(w, c.Ancestry.Headers)
	w.PutBytes32(c.Ancestry.StateProof)
	codec.PutList(w, c.Ancestry.Path)
}

// HasAncestryProof reports whether r is at a certificate with an AncestryProof. It consumes nothing.
func HasAncestryProof(r *codec.Reader) bool {
	lookahead := *r
	return lookahead.ReadUint8() == ancestryMarker
}

// ReadCommitCertificate decodes the certificate of a decided block, which unlike a set of votes may have an
// AncestryProof.
func ReadCommitCertificate(r *codec.Reader) *Certificate {
	if !HasAncestryProof(r) {
		return ReadCertificate(r)
	}
	r.ReadUint8()
	c := NewAncestryCertificate(r.ReadUint64(), ReadHash(r), &AncestryProof{
		Descendant: readSignedCommit(r), Headers: codec.ReadList(r, minHeaderBytes, ReadHeader),
		StateProof: slices.Clone(r.ReadBytes32()), Path: codec.ReadList(r, len(Hash{}), ReadHash),
	})
	if proof := c.Ancestry; len(proof.Headers) > maxAncestryHeaders || len(proof.StateProof) > maxAncestryStateProofBytes {
		r.Fail("ancestry proof has %d headers and a state proof of %d bytes; the limits are %d and %d",
			len(proof.Headers), len(proof.StateProof), maxAncestryHeaders, maxAncestryStateProofBytes)
	}
	return c
}

// readSignedCommit decodes a Commit that has precommits.
func readSignedCommit(r *codec.Reader) Commit {
	return Commit{Header: ReadHeader(r), Certificate: ReadCertificate(r)}
}

// VerifyAncestry checks that c.Ancestry, which is not nil, leads from c's block to the header of its descendant. The
// caller verifies that descendant's precommits.
func (c *Certificate) VerifyAncestry() (err error) {
	if len(c.Ancestry.StateProof) == 0 {
		err = c.Ancestry.verifyHeaders(c.Height, c.BlockHash)
	} else {
		err = c.Ancestry.verifyPath(c.Height, c.BlockHash)
	}
	if err != nil {
		return fmt.Errorf("block %d is not shown as an ancestor of block %d: %w",
			c.Height, c.Ancestry.Descendant.Header.Height, err)
	}
	return nil
}

func (p *AncestryProof) verifyHeaders(height uint64, hash Hash) error {
	if len(p.Path) > 0 {
		return errors.New("the proof has a path without a state proof")
	}
	for _, child := range append(slices.Clip(p.Headers), p.Descendant.Header) {
		if child.Height != height+1 || child.ParentHash != hash {
			return fmt.Errorf("header %d does not follow block %s at height %d", child.Height, hash, height)
		}
		height = child.Height
		hash = child.ComputeHash()
	}
	return nil
}

func (p *AncestryProof) verifyPath(height uint64, hash Hash) error {
	mountains, err := p.VerifyMountainRange()
	switch {
	case err != nil:
		return err
	case len(p.Headers) > 0:
		return errors.New("the proof has both headers and a state proof")
	case !mountains.VerifyPath(height, hash, p.Path):
		return errors.New("the path does not lead to the root of the mountain range")
	}
	return nil
}

// VerifyMountainRange returns the range that StateProof shows in the state of Descendant.
func (p *AncestryProof) VerifyMountainRange() (MountainRange, error) {
	record, isPresent, err := VerifyRecord(p.Descendant.Header, MountainRangeKey, p.StateProof)
	if err != nil || !isPresent {
		return MountainRange{}, err
	}
	return codec.Decode([]byte(record), ReadMountainRange)
}

// ResolveAncestry returns the commit whose precommits prove c: c itself, or else the descendant in its AncestryProof,
// once that is shown to descend from c's header. The caller verifies the result.
func (c Commit) ResolveAncestry() (signed Commit, err error) {
	if c.Certificate.Ancestry == nil {
		return c, nil
	}
	if c.Certificate.Height != c.Header.Height || c.Certificate.BlockHash != c.Header.ComputeHash() {
		return Commit{}, fmt.Errorf("ancestry proof is not about block %d", c.Header.Height)
	}
	return c.Certificate.Ancestry.Descendant, c.Certificate.VerifyAncestry()
}

// ExcludesOtherBlocks reports whether the precommits of signers, which are indexes in e, still prove their block although
// retired keys and one third of the stake of current may sign anything. The other signers were locked on the block, so
// the rest of e must be no quorum.
func (e *Epoch) ExcludesOtherBlocks(signers Bitmap, current *Epoch) bool {
	currentStakes := make(map[PublicKey]uint64, len(current.Validators))
	for _, validator := range current.Validators {
		currentStakes[validator.ConsensusKey] = validator.Stake
	}
	var retainedStake uint64
	for index, validator := range e.Validators {
		if signers.Has(index) {
			retainedStake += min(validator.Stake, currentStakes[validator.ConsensusKey])
		}
	}
	honestStake := retainedStake - min(retainedStake, current.GetTotalStake()/3)
	return !e.IsQuorum(e.GetTotalStake() - honestStake)
}
