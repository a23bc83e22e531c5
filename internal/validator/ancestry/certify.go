// Package ancestry proves that a block is an ancestor of the committed state, and keeps the nodes of the mountain range
// complete, from which those proofs are built. See journal/decisions/protocol-5/ancestry-proofs.md.
package ancestry

import (
	"errors"
	"fmt"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
)

// ErrNotCovered means that a block precedes the mountain range, or that no committed block follows it.
var ErrNotCovered = errors.New("the block has no ancestry proof")

// CertifyBlock returns the hash of the ancestor of state at height, with its proof against the last block of state. It
// needs no stored block but that one's certificate, and reads the disk.
func CertifyBlock(state ledger.Ancestry, blockLog *blocklog.Store, height uint64) (*chain.Certificate, error) {
	return (&Certifier{State: state, BlockLog: blockLog}).CertifyBlock(height)
}

// Certifier is CertifyBlock for several blocks. It reads the certificate of the last block of State only once.
type Certifier struct {
	State    ledger.Ancestry
	BlockLog *blocklog.Store

	tipCertificate *chain.Certificate
}

// CertifyBlock is the function CertifyBlock.
func (c *Certifier) CertifyBlock(height uint64) (_ *chain.Certificate, err error) {
	state, blockLog := c.State, c.BlockLog
	if state.Headers == nil || height < max(1, state.Range.FirstHeight) || height >= state.GetTip().Height {
		return nil, fmt.Errorf("%w: height %d", ErrNotCovered, height)
	}
	tip := state.GetTip()
	if c.tipCertificate == nil {
		c.tipCertificate, err = blockLog.ReadCertificate(tip.Height)
	}
	certificate := c.tipCertificate
	if err != nil {
		return nil, fmt.Errorf("%w: read the certificate of block %d: %w", blocklog.ErrMissingAncestry, tip.Height, err)
	}
	if certificate.Ancestry != nil { // A replay is passing such a block.
		return nil, fmt.Errorf("%w: block %d has no precommits", blocklog.ErrMissingAncestry, tip.Height)
	}
	if !state.Range.ContainsHeight(height) {
		return chain.CertifyByHeaders(height, state.Headers, certificate), nil
	}
	hash, path, err := blockLog.MountainRange.ProveBlock(state.Range, height)
	if err != nil {
		return nil, err
	}
	return chain.NewAncestryCertificate(height, hash, &chain.AncestryProof{
		Descendant: chain.Commit{Header: tip, Certificate: certificate}, StateProof: state.StateProof, Path: path,
	}), nil
}
