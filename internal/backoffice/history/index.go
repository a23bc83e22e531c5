// Package history keeps a firm's own index of its account entries, built from verified blocks, and
// answers history, statement and position queries from it. Validators keep no such index.
package history

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

const formatVersion = 1

// The buckets of the database. Each value is stored as a record.
var (
	stateBucket    = []byte("state")    // stateBucket -> State as JSON.
	accountsBucket = []byte("accounts") // Account name -> its currency and latest balance.
	entriesBucket  = []byte("entries")  // Account name, 0, height, index, side -> entry.
	heightsBucket  = []byte("heights")  // Block time -> height, for blocks with entries.

	bucketNames = [][]byte{stateBucket, accountsBucket, entriesBucket, heightsBucket}
)

// State says which part of which chain an index covers.
type State struct {
	Version int         `json:"version"`
	ChainID client.Hash `json:"chain_id"`
	Firm    string      `json:"firm"`
	// StartMs is the time of the first indexed block or earlier. Unless StartsAtGenesis, entries before it are missing.
	StartMs         int64 `json:"start_ms"`
	StartsAtGenesis bool  `json:"starts_at_genesis"`
	// Height and TimeMs are those of the last indexed block.
	Height uint64 `json:"height"`
	TimeMs int64  `json:"time_ms"`
	// HasBalances is false until the opening balances are stored.
	HasBalances bool `json:"has_balances"`
	// AccountCount and ActiveBlockCount, the number of blocks with entries, reveal missing records.
	AccountCount     uint64 `json:"account_count"`
	ActiveBlockCount uint64 `json:"active_block_count"`
}

// Entry is a client.Entry with the account's balance after it.
type Entry struct {
	client.Entry
	Balance int64
}

// Index is an open index file. One process at a time has it open. It is not safe for concurrent use.
type Index struct {
	database *bbolt.DB
	state    State
}

// Open opens or creates the index of firm at path. It calls onWait once if another process has the
// file open, and waits for that process or for the end of ctx.
func Open(ctx context.Context, path string, chainID client.Hash, firm string, onWait func()) (*Index, error) {
	options := &bbolt.Options{Timeout: 200 * time.Millisecond, FreelistType: bbolt.FreelistMapType}
	var database *bbolt.DB
	openFile := func() (err error) {
		database, err = bbolt.Open(path, 0o600, options)
		return err
	}
	err := convertPanics(openFile)
	if errors.Is(err, bolterrors.ErrTimeout) {
		onWait()
	}
	for errors.Is(err, bolterrors.ErrTimeout) && ctx.Err() == nil {
		err = convertPanics(openFile)
	}
	if err != nil {
		return nil, fmt.Errorf("open index %s: %w", path, err)
	}
	index := &Index{database, State{Version: formatVersion, ChainID: chainID, Firm: firm}}
	err = convertPanics(func() error { return database.View(index.loadState) })
	if state := index.state; err == nil && (state.Version != formatVersion || state.ChainID != chainID || state.Firm != firm) {
		err = fmt.Errorf("it has version %d and belongs to %s on chain %s; expected version %d and %s on chain %s",
			state.Version, state.Firm, state.ChainID, formatVersion, firm, chainID)
	}
	if err == nil && !index.state.HasBalances {
		err = disk.SyncParentDirectory(path) // bbolt syncs only the file that it creates.
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open index %s: %w", path, err), database.Close())
	}
	return index, nil
}

// loadState keeps the initial state if the file has no buckets.
func (x *Index) loadState(transaction *bbolt.Tx) error {
	if name, _ := transaction.Cursor().First(); name == nil {
		return nil
	}
	for _, name := range bucketNames {
		if transaction.Bucket(name) == nil {
			return newDamageError("bucket %s is missing", name)
		}
	}
	r, err := decodeRecord(stateBucket, transaction.Bucket(stateBucket).Get(stateBucket))
	if err != nil {
		return err
	}
	return json.Unmarshal(r.body, &x.state)
}

// Close releases the file.
func (x *Index) Close() error { return x.database.Close() }

// GetState returns what the index covers.
func (x *Index) GetState() State { return x.state }

// update stores pending with its state in one durable transaction.
func (x *Index) update(pending *changes) error {
	write := func(transaction *bbolt.Tx) error {
		for _, name := range bucketNames {
			if _, err := transaction.CreateBucketIfNotExists(name); err != nil {
				return err
			}
		}
		if err := pending.write(transaction); err != nil {
			return err
		}
		encoded, err := json.Marshal(pending.state)
		if err != nil {
			return err
		}
		return putRecord(transaction.Bucket(stateBucket), record{key: stateBucket, body: encoded})
	}
	err := convertPanics(func() error { return x.database.Update(write) })
	if err == nil {
		x.state = pending.state
	}
	return err
}

func (x *Index) view(action func(*bbolt.Tx) error) error {
	if !x.state.HasBalances {
		return errors.New("the index is empty; bring it up to date first")
	}
	return convertPanics(func() error { return x.database.View(action) })
}

// cursorKeyBytes is the length of an entry's key after the account name and its terminator.
const cursorKeyBytes = 8 + 4 + 1

func buildEntryKey(account string, cursor client.Cursor) []byte {
	key := append(append(make([]byte, 0, len(account)+1+cursorKeyBytes), account...), 0)
	key = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(key, cursor.Height), uint32(cursor.Index))
	return append(key, byte(cursor.Side))
}

// buildHeightKey returns a key that precedes account's entries at height and follows all earlier ones.
func buildHeightKey(account string, height uint64) []byte {
	return buildEntryKey(account, client.Cursor{Height: height})
}

func encodeUint64(value uint64) []byte { return binary.BigEndian.AppendUint64(nil, value) }

func encodeEntry(entry *Entry) []byte {
	w := &codec.Writer{Buffer: make([]byte, 0, 32+numberBytes+checksumBytes+len(entry.Currency)+len(entry.Counterparty)+len(entry.Signer)+len(entry.ID)+len(entry.Memo))}
	w.PutInt64(entry.TimeMs)
	w.PutUint8(uint8(entry.Kind))
	w.PutInt64(entry.Amount)
	w.PutInt64(entry.Balance)
	w.PutString8(entry.Currency)
	w.PutString8(entry.Counterparty)
	w.PutString8(entry.Signer)
	w.PutString8(entry.ID)
	w.PutString16(entry.Memo)
	return w.Buffer
}

func decodeEntry(account string, key, value []byte) (*Entry, error) {
	if len(key) != len(account)+1+cursorKeyBytes || !bytes.HasPrefix(key, []byte(account)) {
		return nil, newDamageError("key %.128q is not that of an entry of %s", key, account)
	}
	suffix, entry, r := key[len(account)+1:], new(Entry), codec.NewReader(value)
	entry.Account = account
	entry.Cursor = client.Cursor{Height: binary.BigEndian.Uint64(suffix), Index: int(binary.BigEndian.Uint32(suffix[8:])), Side: client.Side(suffix[12])}
	entry.TimeMs, entry.Kind, entry.Amount, entry.Balance = r.ReadInt64(), client.Kind(r.ReadUint8()), r.ReadInt64(), r.ReadInt64()
	entry.Currency, entry.Counterparty, entry.Signer, entry.ID, entry.Memo = r.ReadString8(), r.ReadString8(), r.ReadString8(), r.ReadString8(), r.ReadString16()
	if side := entry.Cursor.Side; side != client.SideDebit && side != client.SideCredit {
		r.Fail("side %d is unknown", side)
	}
	if err := r.Finish(); err != nil {
		return nil, newDamageError("entry of %s: %v", account, err)
	}
	return entry, nil
}
