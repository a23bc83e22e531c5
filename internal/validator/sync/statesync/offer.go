// Package statesync brings a validator to a recent height without executing the blocks before it:
// from peers' snapshots (Syncer and Server) or from a file (Export and Import).
//
// An offer is a ledger manifest with the certificate of its header and the epoch changes that lead
// to that certificate. It is trusted only through those. The manifest names each part of the state
// by its digest, so parts come from any peer, are verified singly, and stay useful when the
// validator restarts or moves to a newer offer.
package statesync

import (
	"errors"
	"fmt"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// Offer is a verified description of a snapshot.
type Offer struct {
	Manifest    *ledger.StateManifest
	certificate *chain.Certificate
	// changes lead from the epoch that was trusted to the manifest's latest epoch.
	changes []chain.EpochChange
	// history has verified the manifest's header.
	history *chain.EpochHistory
	// recentBlocks end at the manifest's height, once the download has verified them.
	recentBlocks []blocklog.StoredBlock
}

// GetHeight returns the height of the snapshot.
func (o *Offer) GetHeight() uint64 { return o.Manifest.GetHeader().Height }

// checkIsNewer refuses a snapshot that does not continue target, or from which blockLog cannot be replayed.
func (o *Offer) checkIsNewer(target *ledger.Ledger, blockLog *blocklog.Store) error {
	baseHeight, storedHeight := blockLog.GetRange()
	if height := o.GetHeight(); height <= target.GetHeight() || height+1 < baseHeight {
		return fmt.Errorf(
			"snapshot of height %d is not newer than the validator's height %d",
			height,
			max(storedHeight, target.GetHeight()),
		)
	}
	if err := o.checkExtends(blockLog); err != nil {
		return err
	}
	return o.checkSameBlock(blockLog)
}

// checkExtends refuses a snapshot whose epochs differ from those of blockLog, through the last height that both
// cover. An offer that was verified from genesis may rest on keys that this validator has seen leave.
func (o *Offer) checkExtends(blockLog *blocklog.Store) error {
	commonHeight, storedNumber := min(blockLog.GetEpochHeight(), o.GetHeight()), uint64(0)
	for _, stored := range blockLog.ListEpochChanges(0) {
		if height := stored.Commit.Header.Height; height <= commonHeight {
			if o.history.GetAt(stored.Epoch.StartHeight).GetHash() != stored.Epoch.GetHash() {
				return fmt.Errorf(
					"snapshot lacks epoch %d, which this validator's block %d announced",
					stored.Epoch.Number,
					height,
				)
			}
			storedNumber = stored.Epoch.Number
		}
	}
	for _, change := range o.changes {
		if height := change.Commit.Header.Height; height <= commonHeight && change.Epoch.Number > storedNumber {
			return fmt.Errorf(
				"snapshot has epoch %d, which this validator's block %d did not announce",
				change.Epoch.Number,
				height,
			)
		}
	}
	return nil
}

// Install makes the snapshot, whose parts are stored, the state of target, and continues blockLog after it unless
// that already reaches its height. After a crash in between, ledger.ResumeInstallation completes the work.
func (o *Offer) Install(target *ledger.Ledger, blockLog *blocklog.Store) error {
	if err := o.checkIsNewer(target, blockLog); err != nil {
		return err
	}
	_, storedHeight := blockLog.GetRange()
	if err := blocklog.RaiseFormatVersion(blockLog, o.history.GetLatest(), o.GetHeight() > storedHeight); err != nil {
		return err
	}
	tentative := o.executeTentativeBlocks(target, blockLog)
	return target.InstallSnapshot(o.Manifest, func() error {
		if err := o.storeRecentBlocks(blockLog); err != nil {
			return err
		}
		if len(tentative) > 0 {
			if err := blockLog.RestoreBlocks(storedHeight+1, tentative); err != nil {
				return err
			}
		}
		if o.GetHeight() <= storedHeight {
			return blockLog.Epochs.AppendChanges(o.changes)
		}
		return blockLog.SkipTo(blocklog.Skip{Height: o.GetHeight(), Certificate: o.certificate, Changes: o.changes})
	})
}

// offerVerifier follows the epochs from genesis through the changes in offers.
type offerVerifier struct {
	verifier chain.Verifier
	history  *chain.EpochHistory
	changes  []chain.EpochChange
}

// newOfferVerifier starts after the stored changes, which this validator has verified earlier.
func newOfferVerifier(
	genesis *chain.Genesis,
	chainID chain.Hash,
	stored []chain.EpochChange,
	verifier chain.Verifier,
) (*offerVerifier, error) {
	epoch, err := genesis.BuildEpoch()
	if err != nil {
		return nil, err
	}
	v := &offerVerifier{verifier: verifier, history: chain.NewEpochHistory(genesis.GetIncarnation(chainID), epoch)}
	v.history.SetPipelineDepth(genesis.PipelineDepth)
	for _, change := range stored {
		v.history.AppendTrusted(change.Epoch)
	}
	return v, nil
}

// verifyOffer adds the new epoch changes of message. It returns nil if message has no manifest.
func (v *offerVerifier) verifyOffer(message *wire.SnapshotOffer) (*Offer, error) {
	for _, encoded := range message.EpochChanges {
		change, err := codec.Decode(encoded, chain.ReadEpochChange)
		if err != nil {
			return nil, fmt.Errorf("epoch change: %w", err)
		}
		if change.Epoch.Number <= v.history.GetLatest().Number {
			continue
		}
		if err := v.history.Append(change, v.verifier); err != nil {
			return nil, err
		}
		v.changes = append(v.changes, change)
	}
	if len(message.Manifest) == 0 {
		return nil, nil
	}
	manifest, manifestErr := codec.Decode(message.Manifest, ledger.ReadStateManifest)
	certificate, certificateErr := codec.Decode(message.Certificate, chain.ReadCertificate)
	if err := errors.Join(manifestErr, certificateErr); err != nil {
		return nil, err
	}
	if err := v.history.VerifyCommit(chain.Commit{Header: manifest.GetHeader(), Certificate: certificate},
		v.verifier); err != nil {
		return nil, err
	}
	latest := manifest.GetNextEpoch()
	if v.history.GetAt(latest.StartHeight).GetHash() != latest.GetHash() {
		return nil, fmt.Errorf("snapshot lacks the change to epoch %d", latest.Number)
	}
	offer := &Offer{Manifest: manifest, certificate: certificate, history: v.history}
	for _, change := range v.changes {
		if change.Epoch.Number <= latest.Number {
			offer.changes = append(offer.changes, change)
		}
	}
	return offer, nil
}

// maxOfferChangeBytes is the size after which an offer takes no further epoch change. It bounds the
// signature checks that one message causes.
const maxOfferChangeBytes = 512 << 10

// buildOffer describes manifest to a validator that has verified the epoch with epochNumber. If the
// changes after it are too large, the offer holds only the first of them.
func buildOffer(
	manifest *ledger.StateManifest, blockLog *blocklog.Store, epochNumber uint64,
) (*wire.SnapshotOffer, error) {
	height := manifest.GetHeader().Height
	certificate, err := blockLog.ReadCertificate(height)
	if err != nil {
		return nil, fmt.Errorf("read the certificate of height %d: %w", height, err)
	}
	offer, changeBytes := new(wire.SnapshotOffer), 0
	for _, change := range blockLog.ListEpochChanges(epochNumber) {
		if change.Commit.Header.Height > height {
			break
		}
		if changeBytes >= maxOfferChangeBytes {
			return offer, nil
		}
		encoded := codec.Encode(change)
		offer.EpochChanges, changeBytes = append(offer.EpochChanges, encoded), changeBytes+len(encoded)
	}
	offer.Manifest, offer.Certificate = codec.Encode(manifest), codec.Encode(certificate)
	return offer, nil
}
