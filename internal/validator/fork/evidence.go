// Package fork keeps the proof that two conflicting blocks have commit certificates, which takes more than one
// third of stake faulty. A validator that holds such a proof cannot know which branch the members will keep. It
// keeps its data, signs and answers nothing, and passes the proof on, until the members apply a restart record.
package fork

import (
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// ErrRetiredKeys refuses a proof that retired keys and a third of the current stake could have forged.
var ErrRetiredKeys = errors.New("the signers are no quorum without retired keys and stake")

// Summary names the two blocks of a fork.
type Summary struct {
	Height      uint64        `json:"height"`
	BlockHashes [2]chain.Hash `json:"block_hashes"`
	// LocalBlock is the block that this validator has stored at Height; zero if it has none.
	LocalBlock chain.Hash `json:"local_block,omitzero"`
	// HasGapAbove means that a gap separates LocalBlock from the ledger, which may be of either branch.
	HasGapAbove bool `json:"has_gap_above,omitempty"`
	// IsFirstDifference means that both blocks have one parent, so the branches agree below Height.
	IsFirstDifference bool `json:"is_first_difference"`
}

// AddGapStatus returns summary, which may be nil, or a copy with HasGapAbove if blockLog has such a gap.
func AddGapStatus(summary *Summary, blockLog *blocklog.Store) *Summary {
	if summary != nil && !summary.LocalBlock.IsZero() && blocklog.HasGapAbove(blockLog, summary.Height) {
		summary = new(*summary)
		summary.HasGapAbove = true
	}
	return summary
}

func (s Summary) String() string {
	local := "neither"
	if !s.LocalBlock.IsZero() {
		local = s.LocalBlock.String()
	}
	if s.HasGapAbove {
		local += " below a gap in its blocks, so its state may be of either branch"
	}
	position := "the branches first differ there"
	if !s.IsFirstDifference {
		position = "the search for the first height at which the branches differ has not ended"
	}
	return fmt.Sprintf(
		"the chain has forked: blocks %s and %s are both certified at height %d, this validator holds %s, and %s",
		s.BlockHashes[0], s.BlockHashes[1], s.Height, local, position)
}

// isFirstDifference reports whether the headers of evidence have one height and one parent.
func isFirstDifference(evidence *wire.Fork) bool {
	first, second := evidence.First.Header, evidence.Second.Header
	return first.Height == second.Height && first.ParentHash == second.ParentHash
}

// Summarize returns the two blocks at the height of evidence.First, or an error if the headers do not conflict. A
// certificate also proves its block's parent, so evidence.Second may be one height above.
func Summarize(evidence *wire.Fork) (Summary, error) {
	first, second := evidence.First.Header, evidence.Second.Header
	summary := Summary{Height: first.Height, BlockHashes: [2]chain.Hash{first.ComputeHash(), second.ComputeHash()}}
	summary.IsFirstDifference = isFirstDifference(evidence)
	if ancestor := evidence.Ancestor; ancestor != nil && ancestor.Height == first.Height {
		summary.BlockHashes[1] = ancestor.BlockHash
		if err := ancestor.VerifyAncestry(); err != nil {
			return Summary{}, fmt.Errorf("fork evidence: %w", err)
		}
	} else if second.Height == first.Height+1 {
		summary.BlockHashes[1] = second.ParentHash
	} else if second.Height != first.Height {
		return Summary{}, fmt.Errorf("fork evidence holds heights %d and %d", first.Height, second.Height)
	}
	if summary.BlockHashes[0] == summary.BlockHashes[1] {
		return Summary{}, fmt.Errorf("fork evidence holds blocks that agree at height %d", first.Height)
	}
	return summary, nil
}

// Chain is the local view against which a peer's evidence is verified.
type Chain struct {
	Domain   chain.VoteDomain
	GetEpoch func(height uint64) *chain.Epoch
	Current  *chain.Epoch
	Verifier chain.Verifier
}

// Verify checks both certificates, and that keys of the current epoch are at fault. It returns ErrRetiredKeys only for
// two valid certificates.
func (c Chain) Verify(evidence *wire.Fork) (keyErr error) {
	if _, err := Summarize(evidence); err != nil {
		return err
	}
	for _, commit := range []chain.Commit{evidence.First, evidence.Second} {
		commit, err := commit.ResolveAncestry()
		if err != nil {
			return fmt.Errorf("fork evidence: %w", err)
		}
		epoch := c.GetEpoch(commit.Header.Height)
		if epoch == nil {
			return fmt.Errorf("fork evidence holds height %d, whose epoch is unknown", commit.Header.Height)
		}
		if err := commit.Verify(c.Domain, epoch, c.Verifier); err != nil {
			return fmt.Errorf("fork evidence: %w", err)
		}
		if !c.isQuorumOfCurrentKeys(epoch, commit.Certificate.Signers) {
			keyErr = fmt.Errorf("fork evidence at height %d: %w", commit.Header.Height, ErrRetiredKeys)
		}
	}
	return keyErr
}

// isQuorumOfCurrentKeys reports whether signers exceed two thirds when each counts with the smaller of its key's shares
// of epoch and of the current epoch. A retired key then adds nothing, and a faulty third of the current stake at most
// one third. So honest validators with more than one third of epoch's stake precommitted the block, which they never
// do for a block that loses. Fewer of them can, and their precommits are public.
func (c Chain) isQuorumOfCurrentKeys(epoch *chain.Epoch, signers chain.Bitmap) bool {
	if epoch.Number > c.Current.Number {
		return true // It has not started, so none of its keys is retired.
	}
	currentShares := map[chain.PublicKey]*big.Rat{}
	for _, validator := range c.Current.Validators {
		currentShares[validator.ConsensusKey] = computeShare(c.Current, validator)
	}
	sum := new(big.Rat)
	for index := range signers.IterateIndexes() {
		signer := epoch.Validators[index]
		if current := currentShares[signer.ConsensusKey]; current != nil {
			sum.Add(sum, slices.MinFunc([]*big.Rat{current, computeShare(epoch, signer)}, (*big.Rat).Cmp))
		}
	}
	return sum.Cmp(big.NewRat(2, 3)) > 0
}

func computeShare(epoch *chain.Epoch, validator chain.Validator) *big.Rat {
	share := new(big.Rat).SetUint64(validator.Stake)
	return share.Quo(share, new(big.Rat).SetUint64(epoch.GetTotalStake()))
}
