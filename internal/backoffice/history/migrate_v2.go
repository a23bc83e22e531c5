package history

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/btree"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// The keys of format version 2, of releases 0.2.0 to 0.3.0, that the migration converts. It drops the lookup keys.
const (
	prefixFailedV2        = 'k' // Cursor: the block time, the group's ID and the operation of a failed payment.
	prefixConflictV2      = 'l' // Hash of an identifier, cursor: the account of a failed payment that is a conflict.
	prefixSecondKeyV2     = 'm' // Second key of a precondition, amount, cursor of a payment without details.
	prefixUnconditionalV2 = 'n' // Hash of the terms, block time, cursor of such a payment without a precondition.
	prefixIDUseV2         = 'o' // Hash of an ID, cursor: the ID, signer, kind and block time of any other operation.
	prefixRestoredV2      = 'r' // Nothing: the height through which all of those are recorded.
	prefixUnrestoredV2    = 'g' // Nothing: a time that is not before any block whose failed payments are unknown.
)

// unchangedPrefixes are those of the records that both versions share.
var unchangedPrefixes = []byte{
	prefixAccount, prefixOpening, prefixEpoch, prefixEntry, prefixFlows, prefixHold, prefixProof, prefixBlockTime,
}

// migrationV2 converts the records of source.
type migrationV2 struct {
	*changes
	source *btree.Tree
}

// readVersion2 takes the encoded state of the index in file.
func readVersion2(file *os.File, source *btree.Tree, state State, encodedState []byte) (*oldIndex, error) {
	var flags struct {
		HasIDUses         bool `json:"has_id_uses"`
		HasRestoredIDUses bool `json:"has_restored_id_uses"`
	}
	err := json.Unmarshal(encodedState, &flags)
	state.MayLackIssues = !flags.HasIDUses || flags.HasRestoredIDUses || state.MigratedHeight > 0
	return &oldIndex{file: file, state: state, copyRecords: func(pending *changes) error {
		return migrationV2{pending, source}.copyRecords()
	}}, err
}

func (m migrationV2) visitRecords(prefix byte, visit func(key, value []byte) error) error {
	return m.source.Ascend([]byte{prefix}, nil, func(key, value []byte) (bool, error) {
		if err := visit(key, value); err != nil {
			return false, err
		}
		return true, m.commitIfFull()
	})
}

func (m migrationV2) copyRecords() error {
	conflicts := make(map[client.Cursor]bool)
	type step struct {
		prefix byte
		visit  func(key, value []byte) error
	}
	steps := []step{
		{prefixRestoredV2, func(_, value []byte) (err error) {
			m.state.RecordedFailuresHeight, err = codec.Decode(value, (*codec.Reader).ReadUint64)
			return err
		}},
		{prefixUnrestoredV2, func(_, value []byte) (err error) {
			m.state.UnrestoredUntilMs, err = codec.Decode(value, (*codec.Reader).ReadInt64)
			return err
		}},
		{prefixConflictV2, func(key, _ []byte) error {
			conflicts[decodeCursor(key)] = true
			return nil
		}},
		{prefixFailedV2, func(key, value []byte) error {
			return m.convertFailedPayment(decodeCursor(key), value, conflicts[decodeCursor(key)])
		}},
		{prefixSecondKeyV2, func(key, _ []byte) error {
			m.addSecondKey(&Use{Entry: client.Entry{Kind: client.KindTransfer, Cursor: decodeCursor(key)}},
				string(key[1:min(1+chain.IDKeyBytes, len(key))]))
			return nil
		}},
		{prefixIDUseV2, m.convertIDUse},
		{prefixEntry, m.convertEntry},
		{prefixHold, m.convertSnapshotHold},
	}
	for _, prefix := range unchangedPrefixes {
		steps = append(steps, step{prefix, func(key, value []byte) error {
			m.batch.Put(key, value)
			return nil
		}})
	}
	for _, step := range steps {
		if err := m.visitRecords(step.prefix, step.visit); err != nil {
			return err
		}
	}
	return nil
}

// convertFailedPayment lacks the keyring, which PrepareLookups has, and the result, which RestoreUses reads.
func (m migrationV2) convertFailedPayment(cursor client.Cursor, value []byte, isConflict bool) error {
	r := codec.NewReader(value)
	timeMs := r.ReadInt64()
	groupID := r.ReadString8()
	operation := chain.ReadOperation(r)
	if err := r.Finish(); err != nil {
		return newDamageError("the failed payment at %s has a %v", cursor, err)
	}
	use := newUse(m.state.Firm, &operation, nil)
	use.Cursor = cursor
	use.TimeMs = timeMs
	use.Result.Outcome = chain.OutcomeRejected
	if isConflict {
		use.Result = chain.Result{
			Outcome: chain.OutcomeConflict, Original: client.Position{Height: cursor.Height, Index: cursor.Index},
		}
	}
	if use.GroupID = groupID; groupID != "" {
		use.GroupSigner = m.state.Firm
	}
	m.setUnlinked(use, false)
	return m.storeUse(use)
}

func (m migrationV2) convertIDUse(key, value []byte) error {
	r := codec.NewReader(value)
	entry := client.Entry{
		Cursor: decodeCursor(key), ID: r.ReadString8(), Signer: r.ReadString8(), Kind: client.Kind(r.ReadUint8()),
		TimeMs: r.ReadInt64(),
	}
	if err := r.Finish(); err != nil {
		return newDamageError("the use of an ID at %s has a %v", entry.Cursor, err)
	}
	return m.addSettledOperation(&entry, entry.Signer, entry.ID, entry.Kind)
}

func (m migrationV2) convertEntry(key, value []byte) error {
	entry, err := decodeEntry(string(key[1:len(key)-cursorBytes-1]), key, value, true)
	if err != nil {
		return err
	}
	mayLackLink := entry.Cursor.Height > m.state.RecordedFailuresHeight
	if !mayLackLink && entry.Details == nil && entry.Cursor.Side == client.SideDebit {
		terms := identity.GetEntryTerms(&entry.Entry)
		digest := sha256.Sum256([]byte(strings.ToLower(
			fmt.Sprintf("\x01%s\x00%s\x00%d\x00", terms.Debit, terms.Credit, terms.Amount))))
		prefix := binary.BigEndian.AppendUint64(append([]byte{prefixUnconditionalV2}, digest[:8]...), uint64(entry.TimeMs))
		record, err := m.source.Get(appendCursor(prefix, entry.Cursor))
		if err != nil {
			return err
		}
		mayLackLink = record != nil
	}
	return m.addLookupsOfOldEntry(&entry.Entry, mayLackLink)
}

// convertSnapshotHold takes the record of a hold's event, since only its key has the account.
func (m migrationV2) convertSnapshotHold(key, _ []byte) error {
	if m.state.StartsAtGenesis {
		return nil
	}
	value, err := m.source.Get(appendCursor([]byte{prefixOpening}, decodeCursor(key)))
	if value == nil {
		return err
	}
	account, _, _ := bytes.Cut(key[1:], []byte{0})
	hold, err := decodeEntry(string(account), key, value, true)
	if err == nil {
		m.addReceived(&hold.Entry)
		m.addExpiryEvent(&hold.Entry)
	}
	return err
}

// addLookupsOfOldEntry adds what an entry shows without its block. mayLackLink is as for setUnlinked.
func (c *changes) addLookupsOfOldEntry(entry *client.Entry, mayLackLink bool) error {
	c.addReceived(entry)
	c.addEntryEvents(entry)
	if !isPaymentKind(entry.Kind) {
		return c.addSettledOperation(entry, entry.Signer, entry.ID, entry.Kind)
	}
	if err := c.addSettledOperation(entry, entry.GroupSigner, entry.GroupID, chain.KindGroup); err != nil ||
		entry.Cursor.Side != client.SideDebit {
		return err
	}
	use := &Use{Entry: *entry, Result: chain.Result{Outcome: chain.OutcomeSettled}, isBooked: true}
	c.setUnlinked(use, mayLackLink)
	return c.storeUse(use)
}

// addSettledOperation adds the operation at the position of entry, which is no payment, if signer is the firm.
func (c *changes) addSettledOperation(entry *client.Entry, signer, id string, kind client.Kind) error {
	if signer != c.state.Firm {
		return nil
	}
	cursor := client.Cursor{Height: entry.Cursor.Height, Index: entry.Cursor.Index, Side: client.SideDebit}
	return c.storeUse(&Use{
		Entry:  client.Entry{Cursor: cursor, TimeMs: entry.TimeMs, Kind: kind, Signer: signer, ID: id},
		Result: chain.Result{Outcome: chain.OutcomeSettled},
	})
}
