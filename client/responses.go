package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/sdk/proof/resultrange"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// epochStartTimeout bounds fetchEpochStarts, which delays a verified answer.
const epochStartTimeout = time.Second

// responseChecker verifies the commits and blocks in validators' answers, and owns the client's verified height. It
// asks the same validator for the epochs that the verifier lacks.
type responseChecker struct {
	aliases  *aliasDeriver
	verifier *Verifier
	timeout  time.Duration // Of each such request.
	height   atomic.Uint64
	// hasCacheFile means that an offline verifier may rely on what the client has verified. fetchEpochStarts has then
	// tried the epochs that start up to triedStartHeight.
	hasCacheFile     bool
	triedStartHeight atomic.Uint64
	// confirmCommit is confirmEndedEpoch, for the commit of a single receipt.
	confirmCommit func(context.Context, Commit) error
	// window is that of the latest ancestry proof, or nil.
	window atomic.Pointer[ancestryWindow]
}

func (r *responseChecker) advanceHeight(height uint64) {
	for current := r.height.Load(); height > current && !r.height.CompareAndSwap(current, height); {
		current = r.height.Load()
	}
}

// acceptEncodedCommit decodes a commit and applies acceptCommit.
func (r *responseChecker) acceptEncodedCommit(ctx context.Context, e *endpoint, encoded []byte) (Commit, error) {
	commit, err := codec.Decode(encoded, chain.ReadCommit)
	if err != nil {
		return commit, fmt.Errorf("decode commit: %w", err)
	}
	return commit, r.acceptCommit(ctx, e, commit)
}

// acceptCommit verifies a commit from e, with e's epoch changes if needed, and advances the height.
func (r *responseChecker) acceptCommit(ctx context.Context, e *endpoint, commit Commit) error {
	if err := r.fetchTimeBound(ctx, e, commit); err != nil {
		return err
	}
	err := r.verifyCurrentCommit(ctx, e, commit)
	if err == nil {
		r.advanceHeight(commit.Header.Height)
		r.fetchEpochStarts(ctx, e, commit.Header.Height)
	}
	return err
}

// verifyCommit checks the certificate, whether or not its keys are retired, and fetches its epoch from e if that is
// unknown.
func (r *responseChecker) verifyCommit(ctx context.Context, e *endpoint, commit Commit) error {
	err := r.verifier.verifySignatures(commit)
	if errors.Is(err, chain.ErrUnknownEpoch) {
		if err = r.fetchEpochChanges(ctx, e.getService()); err == nil {
			err = r.verifier.verifySignatures(commit)
		}
	}
	return err
}

// fetchTimeBound verifies the first block of the current epoch, if commit is of an ended one before protocol 5.
// An archive can have that block in a gap, or damaged. A faulty validator can claim the same, so current keys must
// then bound commit's time.
func (r *responseChecker) fetchTimeBound(ctx context.Context, e *endpoint, commit Commit) error {
	if !r.verifier.isBeforeMountainRange(commit) {
		return nil
	}
	height := commit.Header.Height
	startHeight := r.verifier.findUntimedStart(height)
	if startHeight == 0 || e.failedStartHeight.Load() == startHeight && r.verifier.hasTimeBound(commit, startHeight) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	_, err := fetchBlock(ctx, e, blockQuery{height: startHeight, isHeaderOnly: true}, r.acceptEpochStart)
	if err == nil {
		return nil
	}
	if r.verifier.hasTimeBound(commit, startHeight) {
		e.failedStartHeight.Store(startHeight)
		return nil
	}
	if errors.Is(convertError(e.url, err), ErrPruned) {
		// ErrPruned would state that the requested block is pruned.
		err = errors.New("the endpoint lacks it, and too few current keys certify the time of the requested block")
	}
	return fmt.Errorf("read block %d, before which the epoch of block %d ended: %w", startHeight, height, err)
}

// fetchEpochStarts verifies the first block of each epoch up to height, whose time is the end of the epoch before. An
// offline verifier cannot ask for it later. After a failure, as for a pruned block, a later block is the bound until
// the next process tries again.
func (r *responseChecker) fetchEpochStarts(ctx context.Context, e *endpoint, height uint64) {
	if !r.hasCacheFile {
		return
	}
	triedHeight := r.triedStartHeight.Load()
	startHeights := r.verifier.listUntimedStarts(triedHeight, height)
	if len(startHeights) == 0 || !r.triedStartHeight.CompareAndSwap(triedHeight, startHeights[0]) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, epochStartTimeout)
	defer cancel()
	for _, startHeight := range startHeights {
		query := blockQuery{height: startHeight, isHeaderOnly: true}
		if _, err := fetchBlock(ctx, e, query, r.acceptEpochStart); err != nil {
			return
		}
	}
}

// acceptEpochStart verifies a commit of a known epoch. Unlike acceptBlockCommit it makes no further call, which a
// faulty validator could repeat without end.
func (r *responseChecker) acceptEpochStart(_ context.Context, _ *endpoint, message *apiv1.Block) (Commit, error) {
	commit, err := codec.Decode(message.GetCommit(), chain.ReadCommit)
	if err != nil || commit.Header.Height != message.GetHeight() {
		return commit, errors.Join(fmt.Errorf("block %d does not carry its commit", message.GetHeight()), err)
	}
	return commit, r.verifier.verifySignatures(commit)
}

func (r *responseChecker) fetchEpochChanges(ctx context.Context, service apiv1.SettlementServiceClient) error {
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	for verifier := r.verifier; ; {
		number := verifier.GetLatestEpoch().Number
		response, err := service.ListEpochChanges(ctx, &apiv1.ListEpochChangesRequest{AfterNumber: number})
		if err != nil {
			return fmt.Errorf("list epoch changes: %w", err)
		}
		if err := verifier.addEncodedChanges(response.GetChanges()); err != nil ||
			verifier.GetLatestEpoch().Number == number {
			return err
		}
	}
}

// acceptTip checks that a read was answered at minHeight, or at a higher height that is committed. It returns the
// tip's verified header, or nil if the tip is at minHeight and has no commit.
func (r *responseChecker) acceptTip(
	ctx context.Context, e *endpoint, tip *apiv1.Tip, minHeight uint64,
) (*Header, error) {
	if tip.GetHeight() < minHeight {
		return nil, fmt.Errorf("answer is from height %d, below the verified height %d", tip.GetHeight(), minHeight)
	}
	if tip.GetHeight() == minHeight && len(tip.GetCommit()) == 0 {
		return nil, nil
	}
	commit, err := r.acceptEncodedCommit(ctx, e, tip.GetCommit())
	if err != nil {
		return nil, err
	}
	if commit.Header.Height != tip.GetHeight() {
		return nil, fmt.Errorf(
			"answer from height %d carries the commit of height %d",
			tip.GetHeight(),
			commit.Header.Height,
		)
	}
	return commit.Header, nil
}

// acceptProofTip is acceptTip for a request with a proof. It returns the header against which to verify that proof,
// or nil if the tip's height is under protocol 1.
func (r *responseChecker) acceptProofTip(
	ctx context.Context, e *endpoint, tip *apiv1.Tip, minHeight uint64,
) (*Header, error) {
	header, err := r.acceptTip(ctx, e, tip, minHeight)
	if err != nil || !r.verifier.getProtocol(tip.GetHeight()).HasStateProofs {
		return nil, err
	}
	if header == nil {
		return nil, newMissingCommitError(tip)
	}
	return header, nil
}

// acceptCertifiedTip is acceptTip for a tip that must carry its commit.
func (r *responseChecker) acceptCertifiedTip(
	ctx context.Context, e *endpoint, tip *apiv1.Tip, minHeight uint64,
) (*Header, error) {
	header, err := r.acceptTip(ctx, e, tip, minHeight)
	if header == nil && err == nil {
		err = newMissingCommitError(tip)
	}
	return header, err
}

func newMissingCommitError(tip *apiv1.Tip) error {
	return fmt.Errorf("answer from height %d has no commit for its proof", tip.GetHeight())
}

// acceptReceipt decodes and verifies a receipt from e.
func (r *responseChecker) acceptReceipt(ctx context.Context, e *endpoint, encoded []byte) (*Receipt, error) {
	receipt, err := codec.Decode(encoded, chain.ReadReceipt)
	if err != nil {
		return nil, fmt.Errorf("decode receipt: %w", err)
	}
	if err := receipt.VerifyInclusion(); err != nil {
		return nil, err
	}
	if err := r.acceptCommit(ctx, e, receipt.Commit); err != nil {
		return nil, err
	}
	if err := r.confirmCommit(ctx, receipt.Commit); err != nil {
		return nil, err
	}
	r.verifier.published.addOperation(&receipt.Operation)
	labelOpenedHold(receipt, receipt.Operation.Kind)
	return receipt, nil
}

// acceptStatus verifies e's response to a request for key with minHeight. It returns nil if e knows no receipt.
func (r *responseChecker) acceptStatus(
	ctx context.Context, e *endpoint, key LookupKey, response *apiv1.GetOperationStatusResponse, minHeight uint64,
) (*Receipt, error) {
	switch {
	case len(response.GetReceipt()) > 0: // That of a linked identifier comes with STATE_PRUNED.
	case response.GetState() == apiv1.State_STATE_PRUNED:
		return nil, fmt.Errorf("%w: %s", ErrPruned, response.GetMessage())
	case response.GetState() != apiv1.State_STATE_COMMITTED:
		_, err := r.acceptTip(ctx, e, response.GetTip(), minHeight)
		return nil, err
	}
	receipt, err := r.acceptReceipt(ctx, e, response.GetReceipt())
	if err != nil {
		return nil, err
	}
	protocol := r.verifier.getProtocol(receipt.Commit.Header.Height)
	r.aliases.restoreAlias(protocol, receipt, key)
	if _, err := chain.NewPaymentState(protocol, key.Signer, key.ID, receipt); errors.Is(err, chain.ErrUnprovenSpelling) {
		return nil, fmt.Errorf("%w: %w", ErrPruned, err) // The state is unknown, unless another validator proves it.
	} else if err != nil {
		return nil, err
	}
	return receipt, nil
}

func (r *responseChecker) acceptBlockCommit(ctx context.Context, e *endpoint, message *apiv1.Block) (Commit, error) {
	commit, err := r.acceptEncodedCommit(ctx, e, message.GetCommit())
	if err == nil && commit.Header.Height != message.GetHeight() {
		err = fmt.Errorf("block %d carries the commit of height %d", message.GetHeight(), commit.Header.Height)
	}
	return commit, err
}

func (r *responseChecker) acceptBlock(ctx context.Context, e *endpoint, message *apiv1.Block) (*CommittedBlock, error) {
	commit, err := r.acceptBlockCommit(ctx, e, message)
	if err != nil {
		return nil, err
	}
	header, block := commit.Header, &CommittedBlock{Certificate: commit.Certificate}
	if block.Block, err = codec.Decode(message.GetBlock(), chain.ReadBlock); err != nil {
		return nil, fmt.Errorf("decode block %d: %w", header.Height, err)
	}
	if block.Results, err = resultrange.DecodeResults(message.GetResults(), header.OperationCount); err != nil {
		return nil, fmt.Errorf("decode results of block %d: %w", header.Height, err)
	}
	operationCount := 0
	for _, batch := range block.Batches {
		operationCount += len(batch.Operations)
	}
	if block.Header.ComputeHash() != commit.Certificate.BlockHash || len(block.Results) != operationCount ||
		block.GetTree().GetRoot() != header.ResultsRoot {
		return nil, fmt.Errorf("data or results of block %d do not match its commit", header.Height)
	}
	return block, nil
}

func (r *responseChecker) acceptAnnouncedEpoch(ctx context.Context, e *endpoint, message *apiv1.Block) (*Epoch, error) {
	commit, err := r.acceptBlockCommit(ctx, e, message)
	if err != nil {
		return nil, err
	}
	if err := r.fetchAnnouncedEpoch(ctx, e, commit.Header); err != nil {
		return nil, err
	}
	return r.verifier.GetLatestEpoch(), nil
}

// fetchAnnouncedEpoch verifies the epochs up to the one that the verified header announces.
func (r *responseChecker) fetchAnnouncedEpoch(ctx context.Context, e *endpoint, header *Header) error {
	isAnnounced := func(epoch *Epoch) bool { return epoch.GetHash() == header.NextEpochHash }
	if r.verifier.findLatestEpoch(isAnnounced) != nil {
		return nil
	}
	if err := r.fetchEpochChanges(ctx, e.getService()); err != nil {
		return err
	}
	if r.verifier.findLatestEpoch(isAnnounced) == nil {
		return fmt.Errorf("the validator does not supply the epoch that block %d announces", header.Height)
	}
	return nil
}
