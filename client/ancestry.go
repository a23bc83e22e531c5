package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// ErrRetiredKeys means that a commit has valid signatures, but that the Verifier has seen too many of their keys
// retired. Those may since have been disclosed, so the commit proves nothing by itself. A Client replaces such a
// certificate with an ancestry proof; see ConfirmReceipt.
var ErrRetiredKeys = errors.New("too many of the keys that have certified it are retired")

// RetiredKeysError is the ErrRetiredKeys of a receipt.
type RetiredKeysError struct {
	// Unconfirmed may be forged. Pass it to ConfirmReceipt.
	Unconfirmed *Receipt
}

func (e *RetiredKeysError) Error() string {
	return fmt.Sprintf("block %d: %v, so a validator must confirm it", e.Unconfirmed.Commit.Header.Height, ErrRetiredKeys)
}

// Unwrap returns ErrRetiredKeys.
func (e *RetiredKeysError) Unwrap() error { return ErrRetiredKeys }

// ConfirmReceipt verifies a stored receipt against the present state of the chain, even if its block is pruned. It
// returns the receipt with a proof that current keys have signed, which is of version 2 if its own keys are retired. A
// block before protocol 5 has no such proof: it is compared with that of two validators, unless they have pruned it.
func ConfirmReceipt(ctx context.Context, c *Client, receipt *Receipt) (*Receipt, error) {
	if receipt.Commit.Header == nil || receipt.Commit.Certificate == nil {
		return nil, errors.New("receipt has no commit")
	}
	return readCurrent(ctx, c, func(ctx context.Context, e *endpoint) (*Receipt, error) {
		confirmed, err := c.responses.acceptReceipt(ctx, e, codec.Encode(receipt))
		if err == nil {
			err = checkInChain(ctx, c, e, confirmed.Commit)
		}
		if err != nil {
			return nil, err
		}
		return confirmed, nil
	})
}

// checkInChain takes a commit with a valid certificate, which the loser of a fork has too.
func checkInChain(ctx context.Context, c *Client, e *endpoint, commit Commit) error {
	height := commit.Header.Height
	if !c.config.Verifier.getProtocol(height).HasMountainRange {
		return compareWithValidators(ctx, c, commit)
	}
	certificate, err := c.responses.fetchAncestryProof(ctx, e, height)
	if err != nil {
		return fmt.Errorf("prove block %d: %w", height, err)
	}
	return checkBlockHash(commit, certificate)
}

// checkBlockHash fails unless the block of commit is the one that the chain proves at its height.
func checkBlockHash(commit Commit, proven *chain.Certificate) error {
	if hash := commit.Header.ComputeHash(); hash != proven.BlockHash {
		return fmt.Errorf("block %s is not in the chain, which has block %s at height %d",
			hash, proven.BlockHash, commit.Header.Height)
	}
	return nil
}

// getSignedCertificate returns certificate, or the one of the descendant in its ancestry proof.
func getSignedCertificate(certificate *chain.Certificate) *chain.Certificate {
	if certificate.Ancestry != nil {
		return certificate.Ancestry.Descendant.Certificate
	}
	return certificate
}

// hasRetiredKeys reports whether the precommits behind certificate are of an ended epoch of protocol 5, and no longer
// exclude another block. It checks no signature.
func (v *Verifier) hasRetiredKeys(certificate *chain.Certificate) bool {
	signed := getSignedCertificate(certificate)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	epoch := v.history.GetAt(signed.Height)
	if epoch == nil || v.latest.Header == nil || !epoch.Parameters.GetProtocol().HasMountainRange {
		return false
	}
	current := v.history.GetAt(v.latest.Header.Height)
	return epoch.Number < current.Number && !epoch.ExcludesOtherBlocks(signed.Signers, current)
}

// isBeforeMountainRange reports whether commit rests on the precommits of a protocol without ancestry proofs.
func (v *Verifier) isBeforeMountainRange(commit Commit) bool {
	return !v.getProtocol(getSignedCertificate(commit.Certificate).Height).HasMountainRange
}

// verifyCurrentCommit verifies a commit that the caller has decoded from e. If its keys are retired, it replaces the
// certificate with e's ancestry proof.
func (r *responseChecker) verifyCurrentCommit(ctx context.Context, e *endpoint, commit Commit) error {
	if !r.verifier.hasRetiredKeys(commit.Certificate) {
		// Another call may see the epoch end meanwhile.
		if err := r.verifyCommit(ctx, e, commit); err != nil || !r.verifier.hasRetiredKeys(commit.Certificate) {
			return err
		}
	}
	height := commit.Header.Height
	certificate := r.window.Load().certifyBlock(height)
	if certificate == nil || r.verifier.hasRetiredKeys(certificate) {
		var err error
		if certificate, err = r.fetchAncestryProof(ctx, e, height); err != nil {
			return fmt.Errorf("prove block %d of an ended epoch: %w", height, err)
		}
	}
	if err := checkBlockHash(commit, certificate); err != nil {
		return err
	}
	*commit.Certificate = *certificate
	return nil
}

// fetchAncestryProof returns the verified certificate of the block at height, by keys that were current at the call.
func (r *responseChecker) fetchAncestryProof(
	ctx context.Context, e *endpoint, height uint64,
) (*chain.Certificate, error) {
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	minHeight := r.verifier.getLatestHeight()
	response, err := e.getService().GetAncestryProof(ctx,
		&apiv1.GetAncestryProofRequest{Height: height, MinHeight: minHeight, WithWindow: true})
	if err != nil {
		return nil, err
	}
	certificate, err := codec.Decode(response.GetCertificate(), chain.ReadCommitCertificate)
	if err != nil {
		return nil, err
	}
	proof := certificate.Ancestry
	if proof == nil || certificate.Height != height || proof.Descendant.Header.Height < minHeight {
		return nil, fmt.Errorf("the answer is no proof of that block from height %d or above", minHeight)
	}
	if err := certificate.VerifyAncestry(); err != nil {
		return nil, err
	}
	if err := r.verifyCommit(ctx, e, proof.Descendant); err != nil {
		return nil, err
	}
	if window := newAncestryWindow(certificate, response.GetWindow()); window != nil {
		r.window.Store(window)
	}
	return certificate, nil
}

// ancestryWindow holds the verified hashes of consecutive blocks, so that a stream needs one call for all of them.
type ancestryWindow struct {
	firstHeight uint64
	leaves      []Hash
	tree        *chain.MerkleTree
	// proof has the path from the root of tree.
	proof chain.AncestryProof
}

// newAncestryWindow returns nil unless encoded holds the hashes of the window around the verified certificate.
func newAncestryWindow(certificate *chain.Certificate, encoded []byte) *ancestryWindow {
	w := &ancestryWindow{proof: *certificate.Ancestry}
	mountains, err := w.proof.VerifyMountainRange()
	if err != nil {
		return nil // The proof consists of headers.
	}
	start, end := mountains.FindWindow(certificate.Height).GetLeafBounds()
	if uint64(len(encoded)) != (min(end, mountains.LeafCount)-start)*uint64(len(Hash{})) {
		return nil
	}
	for leaf := range slices.Chunk(encoded, len(Hash{})) {
		w.leaves = append(w.leaves, Hash(leaf))
	}
	w.firstHeight = mountains.FirstHeight + start
	w.tree = chain.NewMerkleTree(w.leaves)
	index := int(certificate.Height - w.firstHeight)
	lowerPath := w.tree.BuildPath(index)
	if w.leaves[index] != certificate.BlockHash || !slices.Equal(lowerPath, w.proof.Path[:len(lowerPath)]) {
		return nil
	}
	w.proof.Path = w.proof.Path[len(lowerPath):]
	return w
}

// certifyBlock returns nil unless the window, which may be nil, has height.
func (w *ancestryWindow) certifyBlock(height uint64) *chain.Certificate {
	if w == nil || height < w.firstHeight || height-w.firstHeight >= uint64(len(w.leaves)) {
		return nil
	}
	index, proof := int(height-w.firstHeight), w.proof
	proof.Path = append(w.tree.BuildPath(index), proof.Path...)
	return chain.NewAncestryCertificate(height, w.leaves[index], &proof)
}
