package client

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/signaturecache"
)

// Verifier holds the root of trust and the epochs that follow from it, and verifies commits and
// receipts without network access. It is safe for concurrent use. Clients that share one check each
// precommit signature once, even if their certificates for a block differ.
type Verifier struct {
	chainID     Hash
	incarnation chain.Incarnation
	signatures  chain.Ed25519Verifier
	precommits  *signaturecache.Cache

	published publishedPayments
	// memberKeys is the last result of internMembers, or nil.
	memberKeys atomic.Pointer[memberKeys]
	// genesisTimeMs is 0 for a checkpoint, and firstRetentionMs is the ID retention of the trusted epoch.
	genesisTimeMs, firstRetentionMs int64
	// heightConfirmedAt is the start of a client's last successful confirmHeight, or nil.
	heightConfirmedAt atomic.Pointer[time.Time]

	mutex   sync.Mutex
	history *chain.EpochHistory
	changes []EpochChange
	// timedStartHeight is the highest StartHeight of an epoch whose first block is verified.
	timedStartHeight uint64
	// firstCommits holds the lowest verified commit of each epoch but that of genesis, by StartHeight. Its time bounds
	// what the keys of the earlier epochs can claim.
	firstCommits map[uint64]Commit
	// latest is the highest verified commit.
	latest Commit
}

// NewVerifier returns a Verifier that trusts genesis.
func NewVerifier(genesis *Genesis) (*Verifier, error) {
	epoch, err := genesis.BuildEpoch()
	if err != nil {
		return nil, fmt.Errorf("invalid genesis: %w", err)
	}
	verifier := NewIncarnationVerifier(genesis.GetIncarnation(genesis.ComputeChainID()), epoch)
	verifier.history.SetPipelineDepth(genesis.PipelineDepth)
	verifier.genesisTimeMs = genesis.Time.UnixMilli()
	return verifier, nil
}

// NewCheckpointVerifier returns a Verifier that trusts epoch, and so verifies no earlier block.
func NewCheckpointVerifier(chainID Hash, epoch *Epoch) *Verifier {
	return NewIncarnationVerifier(chain.Incarnation{ChainID: chainID}, epoch)
}

// NewIncarnationVerifier is NewCheckpointVerifier for a chain with restart records, which must be valid.
func NewIncarnationVerifier(incarnation chain.Incarnation, epoch *Epoch) *Verifier {
	v := &Verifier{chainID: incarnation.ChainID, incarnation: incarnation}
	v.history = chain.NewEpochHistory(incarnation, epoch)
	v.firstCommits = map[uint64]Commit{}
	v.firstRetentionMs = epoch.Parameters.IDRetentionMs
	v.precommits = signaturecache.New(&v.signatures)
	return v
}

// GetChainID returns the ID of the chain that v trusts.
func (v *Verifier) GetChainID() Hash { return v.chainID }

// GetIncarnation returns the chain ID with the restart records that v trusts. The caller must not modify them.
func (v *Verifier) GetIncarnation() chain.Incarnation { return v.incarnation }

// GetLatestEpoch returns the last verified epoch.
func (v *Verifier) GetLatestEpoch() *Epoch {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.history.GetLatest()
}

// AddEpochChange verifies and appends the next epoch. It ignores an epoch that is not after the latest.
func (v *Verifier) AddEpochChange(change EpochChange) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if change.Epoch.Number <= v.history.GetLatest().Number {
		return nil
	}
	if err := v.history.Append(change, &v.signatures); err != nil {
		return err
	}
	v.changes = append(v.changes, change)
	return nil
}

// ListEpochChanges returns the changes that lead from the root of trust to the epoch of height.
func (v *Verifier) ListEpochChanges(height uint64) []EpochChange {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return slices.DeleteFunc(
		slices.Clone(v.changes),
		func(change EpochChange) bool { return change.Epoch.StartHeight > height },
	)
}

// VerifyCommit checks that more than two thirds of stake precommitted the header or a descendant of it. It returns
// ErrRetiredKeys if those precommits are valid, but no longer a proof.
func (v *Verifier) VerifyCommit(commit Commit) error {
	if err := v.verifySignatures(commit); err != nil {
		return err
	}
	if v.hasRetiredKeys(commit.Certificate) {
		return fmt.Errorf("block %d: %w", commit.Header.Height, ErrRetiredKeys)
	}
	return nil
}

// verifySignatures is VerifyCommit without ErrRetiredKeys.
func (v *Verifier) verifySignatures(commit Commit) error {
	signed, err := commit.ResolveAncestry()
	if err == nil {
		err = v.verifyPrecommits(signed)
	}
	if err == nil && commit.Certificate.Ancestry != nil && v.isBeforeMountainRange(commit) {
		err = fmt.Errorf("the ancestry proof of block %d ends at block %d, before protocol 5",
			commit.Header.Height, signed.Header.Height)
	}
	return err
}

func (v *Verifier) verifyPrecommits(commit Commit) error {
	v.mutex.Lock()
	epoch, err := v.history.FindEpoch(commit.Header)
	v.mutex.Unlock()
	if err == nil {
		err = commit.Verify(v.incarnation, epoch, v.precommits)
	}
	if err != nil {
		return err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	// Another goroutine may have seen the epoch end while the signatures were checked.
	if current, err := v.history.FindEpoch(commit.Header); err != nil {
		return err
	} else if current != epoch {
		return fmt.Errorf("epoch %d ended before block %d", epoch.Number, commit.Header.Height)
	}
	v.history.RecordHeader(commit.Header)
	if commit.Header.Height == epoch.StartHeight {
		v.timedStartHeight = max(v.timedStartHeight, epoch.StartHeight)
	}
	first, hasFirst := v.firstCommits[epoch.StartHeight]
	if epoch.StartHeight > 1 && (!hasFirst || commit.Header.Height < first.Header.Height) {
		v.firstCommits[epoch.StartHeight] = commit
	}
	if v.latest.Header == nil || commit.Header.Height > v.latest.Header.Height {
		v.latest = commit
	}
	return nil
}

// findUntimedStart returns the first height of the current epoch, if height lies before it and that block is not
// verified, or else 0. That block's time bounds what the keys of every ended epoch can claim.
func (v *Verifier) findUntimedStart(height uint64) uint64 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.latest.Header == nil {
		return 0
	}
	startHeight := v.history.GetAt(v.latest.Header.Height).StartHeight
	if height >= startHeight || v.timedStartHeight >= startHeight {
		return 0
	}
	return startHeight
}

// hasTimeBound reports whether keys with over one third of the stake of the epoch at startHeight have signed commit,
// which precedes that epoch, or a change to that epoch with no earlier time. One such signer is honest, so retired keys
// have not chosen the bound. The caller must still verify commit's signatures.
func (v *Verifier) hasTimeBound(commit Commit, startHeight uint64) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	current := v.history.GetAt(startHeight)
	hasCurrentSigners := func(signed Commit) bool {
		epoch := v.history.GetAt(signed.Header.Height)
		return epoch != nil && current.ExceedsOneThird(sumCurrentStake(signed.Certificate.Signers, epoch, current))
	}
	return hasCurrentSigners(commit) || slices.ContainsFunc(v.changes, func(change EpochChange) bool {
		return change.Epoch.StartHeight == startHeight && commit.Header.TimeMs <= change.Commit.Header.TimeMs &&
			hasCurrentSigners(change.Commit)
	})
}

// sumCurrentStake returns the stake in current of the keys of signers, which are indexes in ended.
func sumCurrentStake(signers chain.Bitmap, ended, current *Epoch) (stake uint64) {
	hasSigned := map[PublicKey]bool{}
	for index, validator := range ended.Validators {
		hasSigned[validator.ConsensusKey] = signers.Has(index)
	}
	for _, validator := range current.Validators {
		if hasSigned[validator.ConsensusKey] {
			stake += validator.Stake
		}
	}
	return stake
}

// listFirstCommits returns the values of firstCommits in order of height.
func (v *Verifier) listFirstCommits() (commits []Commit) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, startHeight := range slices.Sorted(maps.Keys(v.firstCommits)) {
		commits = append(commits, v.firstCommits[startHeight])
	}
	return commits
}

// listUntimedStarts returns the first heights of the epochs that start after afterHeight and not after lastHeight, if
// their blocks are not verified. The highest comes first.
func (v *Verifier) listUntimedStarts(afterHeight, lastHeight uint64) (heights []uint64) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, change := range slices.Backward(v.changes) {
		height := change.Epoch.StartHeight
		if height <= afterHeight {
			break
		}
		if first, exists := v.firstCommits[height]; height <= lastHeight && (!exists || first.Header.Height > height) {
			heights = append(heights, height)
		}
	}
	return heights
}

func (v *Verifier) getLatestCommit() Commit {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.latest
}

// getLatestHeight returns that of the highest verified commit, or 0.
func (v *Verifier) getLatestHeight() uint64 {
	if header := v.getLatestCommit().Header; header != nil {
		return header.Height
	}
	return 0
}

// getProtocol returns the rules of the verified epoch of height.
func (v *Verifier) getProtocol(height uint64) chain.Protocol {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return cmp.Or(v.history.GetAt(height), v.history.GetLatest()).Parameters.GetProtocol()
}

// VerifyReceipt checks that receipt's result is part of a committed block. It returns a *RetiredKeysError
// for a receipt that only a validator can still confirm.
func (v *Verifier) VerifyReceipt(receipt *Receipt) error {
	if receipt.Commit.Header == nil || receipt.Commit.Certificate == nil {
		return errors.New("receipt has no commit")
	}
	if err := receipt.VerifyInclusion(); err != nil {
		return err
	}
	if err := v.VerifyCommit(receipt.Commit); errors.Is(err, ErrRetiredKeys) {
		return &RetiredKeysError{receipt}
	} else if err != nil {
		return err
	}
	v.published.addOperation(&receipt.Operation)
	return nil
}

// findLatestEpoch returns the last verified epoch that matches, or nil.
func (v *Verifier) findLatestEpoch(matches func(*Epoch) bool) *Epoch {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, epoch := range v.history.IterateBackward() {
		if matches(epoch) {
			return epoch
		}
	}
	return nil
}

// findKeyOwner returns the last firm that had key as its consensus key, or "" if no verified epoch has it.
func (v *Verifier) findKeyOwner(key PublicKey) string {
	hasKey := func(validator chain.Validator) bool { return validator.ConsensusKey == key }
	epoch := v.findLatestEpoch(func(epoch *Epoch) bool { return slices.ContainsFunc(epoch.Validators, hasKey) })
	if epoch == nil {
		return ""
	}
	return epoch.Validators[slices.IndexFunc(epoch.Validators, hasKey)].Name
}

// isValidatorKey reports whether key is a consensus key at height or at the latest verified block, whichever is
// higher, or in the latest epoch, which may not have started yet.
func (v *Verifier) isValidatorKey(key PublicKey, height uint64) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	latest := v.history.GetLatest()
	if v.latest.Header != nil {
		height = max(height, v.latest.Header.Height)
	}
	if count := len(v.changes); count > 0 {
		height = max(height, v.changes[count-1].Commit.Header.Height)
	}
	return slices.ContainsFunc([]*Epoch{latest, v.history.GetAt(height)}, func(epoch *Epoch) bool {
		return epoch != nil &&
			slices.ContainsFunc(
				epoch.Validators,
				func(validator chain.Validator) bool { return validator.ConsensusKey == key },
			)
	})
}
