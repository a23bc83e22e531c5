// Package history keeps a firm's own index of its account entries and their proofs, built from verified blocks,
// and answers history, statement and position queries from it without a validator. Nothing is ever removed.
package history

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/btree"
)

const formatVersion = 3

// ErrDamaged means that the index file does not hold what was written to it.
var ErrDamaged = btree.ErrDamaged

func newDamageError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, arguments...))
}

// explainDamage adds the remedy to an error that reports damage.
func explainDamage(err error) error {
	if errors.Is(err, ErrDamaged) {
		return fmt.Errorf("the index is %w; restore it from a backup, or move it away so that it is rebuilt", err)
	}
	return err
}

// State says which part of which chain an index covers.
type State struct {
	Version int         `json:"version"`
	ChainID client.Hash `json:"chain_id"`
	Firm    string      `json:"firm"`
	// StartMs is the time of the first indexed block or earlier. Unless StartsAtGenesis, earlier entries are missing.
	StartMs         int64 `json:"start_ms"`
	StartsAtGenesis bool  `json:"starts_at_genesis"`
	// Height and TimeMs are those of the last indexed block.
	Height uint64 `json:"height"`
	TimeMs int64  `json:"time_ms"`
	// BlockHash is that block's hash, or zero if there is none or release 0.1.0 indexed it.
	BlockHash client.Hash `json:"block_hash,omitzero"`
	// IncarnationID is the incarnation in which that block was verified, or zero for the first one.
	IncarnationID client.Hash `json:"incarnation_id,omitzero"`
	// Anchor is zero, or the highest block that a stored ancestry proof depends on, until that block is indexed.
	Anchor ProofAnchor `json:"anchor,omitzero"`
	// HasBalances is false until the opening balances are stored.
	HasBalances bool `json:"has_balances"`
	// UncheckedFromMs is 0, or the time from which entries come from a validator's history, and have not been shown to
	// add up to the proven balances. UnbalancedAccount is "", or an account for which they do not.
	UncheckedFromMs   int64  `json:"unchecked_from_ms,omitempty"`
	UnbalancedAccount string `json:"unbalanced_account,omitempty"`
	// OperationCount is the firm's chain.OperationCount, as far as it is due to the indexed blocks from CountedFromHeight
	// on. An earlier release neither sets nor keeps these. HasCountMismatch means that the proven count differs.
	OperationCount    uint64 `json:"operation_count,omitempty"`
	CountedFromHeight uint64 `json:"counted_from_height,omitempty"`
	HasCountMismatch  bool   `json:"has_count_mismatch,omitempty"`
	// AccountCount and ActiveBlockCount count the accounts, and the blocks with entries.
	AccountCount     uint64 `json:"account_count"`
	ActiveBlockCount uint64 `json:"active_block_count"`
	// MigratedHeight is the last height that release 0.1.0 indexed. Entries up to it have no proofs.
	MigratedHeight uint64 `json:"migrated_height,omitempty"`
	// AllHoldsFromMs is the block time from which an index that starts at a snapshot has every open hold. It is 0 if an
	// earlier release read the snapshot, and skipped its holds.
	AllHoldsFromMs int64 `json:"all_holds_from_ms,omitempty"`
	// EpochNumber is that of the last stored epoch change.
	EpochNumber uint64 `json:"epoch_number"`
	// HasProtocol5Block means that no earlier release can continue the index.
	HasProtocol5Block bool `json:"has_protocol_5_block,omitempty"`
	// Protocol5StartMs is the time of the first such block, unless the index starts with it.
	Protocol5StartMs int64 `json:"protocol_5_start_ms,omitempty"`
	// PermanentCancelHeight is the first height of protocol 2 or later if the chain has started under protocol 1, else 0.
	PermanentCancelHeight uint64 `json:"permanent_cancel_height,omitempty"`
	// HasHiddenUses and HasUnreadableUses are false if FindHiddenUses need not search for those.
	HasHiddenUses     bool `json:"has_hidden_uses,omitempty"`
	HasUnreadableUses bool `json:"has_unreadable_uses,omitempty"`
	// HasFoldedUses and HasLinks are false if no use is listed under a folded key, and if none is a link. Both hold only
	// with AreUsesFolded, which an earlier release neither sets nor keeps.
	HasFoldedUses bool `json:"has_folded_uses,omitempty"`
	HasLinks      bool `json:"has_links,omitempty"`
	AreUsesFolded bool `json:"are_uses_folded,omitempty"`
	// HasScanKeys means that the keys of prefixLongHold and prefixOpaqueOfPayer are complete. An earlier release neither
	// sets nor keeps it. Scans are correct without them, but read more.
	HasScanKeys bool `json:"has_scan_keys,omitempty"`
	// UnlinkedUntilMs is the time of the last payment whose TxId neither a block nor a journal shows, or 0. It is current
	// if UnlinkedStamp is.
	UnlinkedUntilMs int64  `json:"unlinked_until_ms,omitempty"`
	UnlinkedStamp   string `json:"unlinked_stamp,omitempty"`
	// JournalStamp identifies the last import journal that CopyJournal has copied.
	JournalStamp string `json:"journal_stamp,omitempty"`
	// RestoreEndHeight and RestoreEndMs are those of the last block that an earlier release has indexed. It recorded the
	// failed payments through RecordedFailuresHeight, and RestoreUses has passed RestoredHeight.
	RestoreEndHeight       uint64 `json:"restore_end_height,omitempty"`
	RestoreEndMs           int64  `json:"restore_end_ms,omitempty"`
	RecordedFailuresHeight uint64 `json:"recorded_failures_height,omitempty"`
	RestoredHeight         uint64 `json:"restored_height,omitempty"`
	// HasPrunedUses means that RestoreUses found some of those blocks pruned.
	HasPrunedUses bool `json:"has_pruned_uses,omitempty"`
	// MayLackIssues is the opposite of HasAllIssues.
	MayLackIssues bool `json:"may_lack_issues,omitempty"`
	// UnrestoredUntilMs is the time up to which failed payments may be missing, or 0.
	UnrestoredUntilMs int64 `json:"unrestored_until_ms,omitempty"`
	// TriedKeys is a digest of the keyring that has failed on every unreadable payment, or 0.
	TriedKeys uint64 `json:"tried_keys,omitempty"`
}

// coversBlocks reports whether s has every block of other, so that its file may replace that of other.
func (s State) coversBlocks(other State) bool {
	hasStart := s.StartsAtGenesis || !other.StartsAtGenesis && s.StartMs <= other.StartMs
	isChecked := s.UncheckedFromMs == 0 || s.UncheckedFromMs > other.TimeMs || s.UncheckedFromMs == other.UncheckedFromMs
	return !other.HasBalances || s.HasBalances && hasStart && s.Height >= other.Height && isChecked
}

func (s State) describeBlocks() string {
	description := fmt.Sprintf("the blocks from %s through height %d", formatTime(s.StartMs), s.Height)
	if s.UncheckedFromMs != 0 {
		description += ", perhaps without some entries"
	}
	return description
}

// Entry is a client.Entry with the account's balance after it.
type Entry struct {
	client.Entry
	Balance int64
}

// Lookups finds single payments in an index. Its methods are safe for concurrent use, also during an update.
type Lookups struct {
	// mutex guards the other fields. An update does not hold it while it reads from a validator.
	mutex   sync.RWMutex
	tree    *btree.Tree
	state   State
	keyring *client.Keyring
	// recentEntries holds the entries of the last blocks that Follow has added, by height. They are not modified.
	recentEntries [recentBlockCount][]Entry
	// changeSignal is nil, or is closed at the next change of state.
	changeSignal chan struct{}
	// receipts holds the decoded proofs of blocks, and decrypted the results of decryptBlock.
	receipts  blockCache[[]client.Receipt]
	decrypted blockCache[map[client.Cursor][]byte]
}

// Index is an open index file. One process at a time updates it. Updates may run beside each other and beside the
// methods of Lookups. So may a statement. Any other report needs exclusive access.
type Index struct {
	Lookups
	file *os.File
	// writeMutex serializes the updates.
	writeMutex sync.Mutex
	// startLockWait is nil if the index has the lock of its file until Close.
	startLockWait LockWait
	// Notice is "", or tells the operator of another file that Open has kept because it has blocks that this one lacks.
	Notice string
}

// Open opens or creates the index of firm at path, and has its lock until Close. For an index of an earlier release it
// opens a migrated copy. It calls onWait once per file that another process has locked, and waits for that process or
// for the end of ctx.
func Open(ctx context.Context, path string, chainID client.Hash, firm string, onWait func()) (*Index, error) {
	file, err := btree.LockFile(ctx, path, onWait)
	if err != nil {
		return nil, fmt.Errorf("open index %s: %w", path, err)
	}
	index := newIndex(file, chainID, firm)
	old, err := index.loadAnyVersion()
	if err == nil && old != nil {
		defer file.Close()
		index.file = nil
		err = index.openCopy(ctx, old, onWait)
	}
	if err != nil {
		_ = index.file.Close() // The first error says more.
		return nil, fmt.Errorf("open index %s: %w", path, explainDamage(err))
	}
	return index, nil
}

func newIndex(file *os.File, chainID client.Hash, firm string) *Index {
	state := State{Version: formatVersion, ChainID: chainID, Firm: firm, AreUsesFolded: true, HasScanKeys: true}
	return &Index{file: file, Lookups: Lookups{state: state}}
}

// loadAnyVersion loads the state of x.file, unless it returns that file as one of an earlier release.
func (x *Index) loadAnyVersion() (*oldIndex, error) {
	if isVersion1(x.file) {
		return x.readVersion1()
	}
	encoded, err := x.openTree()
	if encoded == nil {
		return nil, err
	}
	if state, err := x.decodeState(encoded, 2); state.Version == 2 {
		if err != nil {
			return nil, err
		}
		return readVersion2(x.file, x.tree, state, encoded)
	}
	x.state, err = x.decodeState(encoded, formatVersion)
	return nil, err
}

// openTree returns the encoded state, or nil if the file is new.
func (x *Index) openTree() (encodedState []byte, err error) {
	if x.tree, err = btree.OpenFile(x.file); err != nil {
		return nil, err
	}
	return x.tree.Get([]byte{prefixState})
}

// loadState keeps the initial state if the file is new.
func (x *Index) loadState() error {
	encoded, err := x.openTree()
	if encoded != nil {
		x.state, err = x.decodeState(encoded, formatVersion)
	}
	return err
}

func (x *Index) decodeState(encoded []byte, expectedVersion int) (state State, err error) {
	err = json.Unmarshal(encoded, &state)
	if err == nil &&
		(state.Version != expectedVersion || state.ChainID != x.state.ChainID || state.Firm != x.state.Firm) {
		err = fmt.Errorf("it has version %d and belongs to %s on chain %s; expected version %d and %s on chain %s",
			state.Version, state.Firm, state.ChainID, expectedVersion, x.state.Firm, x.state.ChainID)
	}
	return state, err
}

// Close releases the file. A second call has no effect.
func (x *Index) Close() error {
	if err := x.file.Close(); !errors.Is(err, os.ErrClosed) {
		return err
	}
	return nil
}

// GetState returns what the index covers.
func (x *Lookups) GetState() State {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.state
}

// Verify reads the whole index, and returns the first damage.
func (x *Index) Verify() error { return explainDamage(x.tree.Verify()) }

// WriteBackup verifies the index and copies it to output.
func (x *Index) WriteBackup(output io.Writer) error {
	err := x.Verify()
	if err == nil {
		err = x.tree.WriteCopy(output)
	}
	return err
}

// CheckBackupTarget fails unless the file at path is damaged, or is an idle index whose blocks x has too.
func (x *Index) CheckBackupTarget(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if isLocked, err := btree.TryLock(file); err == nil && !isLocked {
		return errors.New("another process uses it")
	}
	state := x.GetState()
	target := newIndex(file, state.ChainID, state.Firm)
	old, err := target.loadAnyVersion()
	if old != nil {
		target.state = old.state
	}
	switch {
	case errors.Is(err, ErrDamaged):
		return nil
	case err != nil:
		return err
	case !target.state.HasBalances:
		return errors.New("it is an import journal or an empty index")
	case state.UncheckedFromMs != 0 && target.state.UncheckedFromMs == 0: // Only the target could be continued.
		return errors.New("this index has entries that have not been shown to add up to the proven balances")
	case !state.coversBlocks(target.state):
		return fmt.Errorf("it has %s, and this index has %s", target.state.describeBlocks(), state.describeBlocks())
	}
	return nil
}

// IsIndexFile reports whether path is an index or an import journal of any release.
func IsIndexFile(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	return isVersion1(file) || btree.IsTreeFile(path)
}

// runQuery runs query unless the index is empty.
func (x *Index) runQuery(query func() error) error {
	if !x.state.HasBalances {
		return errors.New("the index is empty; bring it up to date first")
	}
	return explainDamage(query())
}
