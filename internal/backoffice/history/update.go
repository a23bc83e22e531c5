package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/validator/sync/statesync"
)

// Source is the chain that an index follows.
type Source struct {
	Client *client.Client
	// Verifier is Client's.
	Verifier *client.Verifier
	Genesis  *client.Genesis
	// OnProgress, if not nil, is called after each block.
	OnProgress func(height, lastHeight uint64)
}

// findProtocol returns the rules of the verified block at height.
func (s Source) findProtocol(height uint64) chain.Protocol {
	parameters := s.Genesis.Parameters
	if parameters.ProtocolVersion < chain.LatestProtocolVersion {
		for _, change := range s.Verifier.ListEpochChanges(math.MaxUint64) {
			if change.Epoch.StartHeight <= height {
				parameters = change.Epoch.Parameters
			}
		}
	}
	return parameters.GetProtocol()
}

// countOperations returns what block adds to the chain.OperationCount of firm.
func (s Source) countOperations(block *client.CommittedBlock, firm string) uint64 {
	if !s.findProtocol(block.Header.Height).CountsMemberOperations {
		return 0
	}
	return chain.CountMemberOperations(block, firm)
}

func (s Source) startUses(pending *changes, header *chain.Header) *blockUses {
	return &blockUses{
		changes: pending, header: header, protocol: s.findProtocol(header.Height), keyring: s.Client.GetKeyring(),
		incarnation: s.Verifier.GetIncarnation(),
	}
}

// findPermanentCancelHeight returns State.PermanentCancelHeight, or 0 while no verified epoch has that protocol.
func (s Source) findPermanentCancelHeight() uint64 {
	if s.Genesis.Parameters.GetProtocol().RenewsIDs {
		return 0
	}
	for _, change := range s.Verifier.ListEpochChanges(math.MaxUint64) {
		if change.Epoch.Parameters.GetProtocol().RenewsIDs {
			return change.Epoch.StartHeight
		}
	}
	return 0
}

// findAdmissionHeight returns the height before which firm has no history, or 0.
func (s Source) findAdmissionHeight(ctx context.Context, firm string) (uint64, error) {
	if s.Genesis.HasMember(firm) {
		return 0, nil
	}
	height, err := client.SchemeReader{Client: s.Client}.GetAdmissionHeight(ctx, firm)
	if errors.Is(err, client.ErrProtocolTooOld) {
		return 0, nil
	}
	return height, err
}

// CatchUp indexes every block up to lastHeight. A new index starts at genesis, or at the firm's admission. Pruned blocks
// come from the history of the firm's own validator, and are then compared with the proven balances. If it fails, it
// keeps the blocks that it has read.
func (x *Index) CatchUp(ctx context.Context, source Source, lastHeight uint64) error {
	isDone := func() bool { return x.state.HasCheckedHeight(lastHeight) }
	unlock, err := x.lockUpdates(isDone)
	if err != nil {
		return err
	}
	defer unlock()
	if x.startLockWait != nil { // Another process may have added blocks.
		if err := cmp.Or(x.CheckIncarnation(source.Verifier.GetIncarnation()), x.RestoreEpochs(source.Verifier)); err != nil {
			return err
		}
	}
	if isDone() {
		return x.checkBranch(ctx, source, lastHeight)
	} else if err := x.addScanKeys(); err != nil {
		return err
	}
	pending := x.startUpdate(source)
	var writeErr error
	err = pending.readBlocks(ctx, source, lastHeight, func(block *client.CommittedBlock) error {
		if _, writeErr = pending.followBlock(source, block); writeErr == nil && pending.isFull() {
			writeErr = pending.commitWithEpochs(source.Verifier)
		}
		if source.OnProgress != nil {
			source.OnProgress(block.Header.Height, lastHeight)
		}
		return writeErr
	})
	if writeErr == nil && pending.state.Height > x.state.Height {
		writeErr = pending.commitWithEpochs(source.Verifier)
	}
	if writeErr == nil && err == nil && pending.state.UncheckedFromMs != 0 {
		err = pending.checkBalances(ctx, source)
	}
	return cmp.Or(explainDamage(writeErr), err)
}

// startUpdate returns the changes that add the next blocks.
func (x *Index) startUpdate(source Source) *changes {
	pending := x.startChanges()
	pending.keysDigest = computeKeysDigest(source.Client.GetKeyring())
	pending.useBlinders(source.Client.GetKeyring())
	if !x.state.HasBalances {
		for _, account := range source.Genesis.Accounts {
			if chain.GetAccountFirm(account.Account) == x.state.Firm {
				pending.addAccount(client.Account{
					Name: account.Account, Currency: account.Currency, Balance: account.Balance,
				})
			}
		}
	}
	return pending
}

func (c *changes) readBlocks(
	ctx context.Context, source Source, lastHeight uint64, onBlock func(*client.CommittedBlock) error,
) error {
	if err := c.state.CheckBalanced(); err != nil || c.state.Height >= lastHeight {
		return err
	}
	query := client.BlockRange{FromHeight: c.state.Height + 1, ToHeight: lastHeight, ParentHash: c.state.BlockHash}
	if c.state.Height == 0 {
		admissionHeight, err := source.findAdmissionHeight(ctx, c.state.Firm)
		if err != nil {
			return err
		} else if admissionHeight > 0 && admissionHeight <= lastHeight {
			query.FromHeight = admissionHeight
			c.state.CountedFromHeight = admissionHeight
			c.state.StartMs, c.state.StartsAtGenesis = source.Genesis.Time.UnixMilli(), true
		}
	}
	reader := client.FirmReader{Client: source.Client, Firm: c.state.Firm, OnHistory: func() {
		c.state.UncheckedFromMs = cmp.Or(c.state.UncheckedFromMs, c.state.TimeMs+1)
	}}
	err := reader.ReadBlocks(ctx, query, onBlock)
	// A removal deletes the record of the admission, and a later appointment of an administrator does not restore it.
	lacksAdmission := query.FromHeight == 1 && !source.Genesis.HasMember(c.state.Firm)
	if IsPrunedEverywhere(err) && c.state.Height == 0 && (lacksAdmission || source.mayPrecedeHistory(c.state.Firm)) {
		firstHeight, startErr := c.startAtHistory(ctx, source, query)
		if startErr != nil {
			return startErr
		} else if firstHeight > 0 {
			query.FromHeight = firstHeight
			c.state.CountedFromHeight = firstHeight
			err = reader.ReadBlocks(ctx, query, onBlock)
		}
	}
	if IsPrunedEverywhere(err) {
		return fmt.Errorf(
			"no endpoint still has the blocks after height %d; name the firm's own validator or an archive "+
				"with --endpoint, or keep this file for its periods and start another with "+
				"`wickerline index --snapshot FILE`: %w",
			c.state.Height, err)
	}
	return err
}

func (c *changes) commitWithEpochs(verifier *client.Verifier) error {
	c.index.mutex.Lock()
	defer c.index.mutex.Unlock()
	c.addEpochChanges(verifier)
	return c.commit()
}

// followBlock adds the next block, and returns the firm's entries in it.
func (c *changes) followBlock(source Source, block *client.CommittedBlock) ([]client.Entry, error) {
	uses := source.startUses(c, block.Header)
	uses.entries = client.DecryptEntries(block, c.state.Firm, uses.keyring)
	if uses.protocol.HasPaymentIdentity && !c.state.HasProtocol5Block && c.state.Height > 0 {
		c.state.Protocol5StartMs = block.Header.TimeMs
	}
	if len(uses.incarnation.Restarts) > 0 {
		c.state.IncarnationID = uses.incarnation.GetID()
	}
	if c.state.Anchor.BlockHash == block.Certificate.BlockHash {
		c.state.Anchor = ProofAnchor{}
	}
	if c.state.PermanentCancelHeight == 0 {
		c.state.PermanentCancelHeight = source.findPermanentCancelHeight()
	}
	c.state.HasProtocol5Block = uses.protocol.HasPaymentIdentity
	c.state.CountedFromHeight = cmp.Or(c.state.CountedFromHeight, c.state.Height+1)
	c.state.OperationCount += source.countOperations(block, c.state.Firm)
	if err := c.addBlock(block, uses.entries); err != nil {
		return nil, err
	}
	if err := uses.addUses(block); err != nil {
		return nil, err
	}
	uses.addProof(block)
	return uses.entries, nil
}

// IsPrunedEverywhere reports whether a read of blocks has failed for good. While an endpoint, such as an archive, does
// not answer, it is unknown whether that still has the blocks.
func IsPrunedEverywhere(err error) bool {
	return errors.Is(err, client.ErrPruned) && !errors.Is(err, client.ErrBlockTimeout)
}

// CheckIncarnation fails if a restart record of incarnation has abandoned the index's last block, or one that its
// proofs depend on. It needs no endpoint.
func (x *Index) CheckIncarnation(incarnation chain.Incarnation) error {
	state := x.GetState()
	if !incarnation.KeepsBlock(cmp.Or(state.IncarnationID, state.ChainID), state.Height, state.BlockHash) {
		return fmt.Errorf("the index's last block %d is not on the canonical branch that the genesis file records; if "+
			"that file has the latest restart record, rename the index and start a new one", state.Height)
	}
	anchor := state.Anchor
	if anchor.Height > 0 && !incarnation.KeepsBlock(anchor.IncarnationID, anchor.Height, anchor.BlockHash) {
		return fmt.Errorf("the index's proofs depend on block %d, which is not on the canonical branch that the genesis "+
			"file records; if that file has the latest restart record, rename the index and start a new one", anchor.Height)
	}
	return nil
}

// checkBranch fails if the chain has another block at height, which is the index's last. addBlock checks later blocks.
func (x *Index) checkBranch(ctx context.Context, source Source, height uint64) error {
	if height != x.state.Height || x.state.BlockHash == (client.Hash{}) {
		return nil
	}
	commit, err := source.Client.GetCommit(ctx, height)
	if err == nil && commit.Certificate.BlockHash != x.state.BlockHash {
		err = fmt.Errorf("the chain has another block %d than the index, which has followed an orphaned branch of a "+
			"fork, or a forged block; start a new index", height)
	}
	return err
}

func (c *changes) addEpochChanges(verifier *client.Verifier) {
	for _, change := range verifier.ListEpochChanges(math.MaxUint64) {
		if change.Epoch.Number > c.state.EpochNumber {
			c.state.EpochNumber = change.Epoch.Number
			c.batch.Put(buildNumberKey(prefixEpoch, change.Epoch.Number), codec.Encode(change))
		}
	}
}

// RestoreEpochs passes the stored epoch changes to verifier, which then knows the currencies of all indexed entries
// and verifies their receipts without a validator.
func (x *Index) RestoreEpochs(verifier *client.Verifier) error {
	first := buildNumberKey(prefixEpoch, verifier.GetLatestEpoch().Number+1)
	return explainDamage(x.tree.Ascend(first[:1], first, func(_, value []byte) (bool, error) {
		change, err := codec.Decode(value, chain.ReadEpochChange)
		if err == nil {
			err = verifier.AddEpochChange(change)
		}
		return true, err
	}))
}

// StartAtSnapshot starts a new index at the height of a snapshot file, for when earlier blocks are pruned.
// The file proves the opening balances and open holds from genesis.
func (x *Index) StartAtSnapshot(input io.Reader, genesis *client.Genesis) error {
	unlock, err := x.lockUpdates(func() bool { return x.state.HasBalances })
	if err != nil {
		return err
	}
	defer unlock()
	if x.state.HasBalances {
		return fmt.Errorf("the index already reaches height %d; a new one needs a new file", x.state.Height)
	}
	snapshot, err := statesync.OpenFile(input, genesis, x.state.ChainID, new(chain.Ed25519Verifier))
	if err != nil {
		return err
	}
	contents, err := snapshot.ReadAccounts(x.state.Firm)
	if err != nil {
		return err
	}
	pending, header := x.startChanges(), snapshot.Offer.Manifest.GetHeader()
	for _, account := range contents.Accounts {
		pending.addAccount(client.Account{Name: account.Name, Currency: account.Currency, Balance: account.Balance})
	}
	pending.state.Height, pending.state.TimeMs, pending.state.StartMs = header.Height, header.TimeMs, header.TimeMs+1
	pending.state.BlockHash = header.ComputeHash()
	pending.state.OperationCount = contents.OperationCount.Count
	pending.state.CountedFromHeight = 1
	pending.state.AllHoldsFromMs = max(contents.UnlistedExpiryMs, header.TimeMs)
	err = errors.Join(pending.addSnapshotHolds(contents.OutgoingHolds, client.SideDebit),
		pending.addSnapshotHolds(contents.IncomingHolds, client.SideCredit))
	if err != nil {
		return explainDamage(err)
	}
	return explainDamage(pending.commit())
}
