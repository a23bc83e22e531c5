package importer

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/btree"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
	"github.com/wickerline/wickerline/internal/codec"
)

// maxJournalBatchBytes bounds the memory of one commit.
const maxJournalBatchBytes = 32 << 20

// Journal permanently stores the identity of each payment that an import was about to submit, under each of its
// identifiers. It holds no outcomes, and no text but the identifiers. One process at a time has it open.
type Journal struct {
	file *os.File
	tree *btree.Tree
	// keyPrefix separates chains and firms that share a file.
	keyPrefix []byte
}

// OpenJournal opens or creates the journal at path. It calls onWait once if another process has the file open, and
// waits for that process or for the end of ctx.
func OpenJournal(ctx context.Context, path string, chainID client.Hash, firm string, onWait func()) (*Journal, error) {
	file, err := btree.LockFile(ctx, path, onWait)
	if err != nil {
		return nil, fmt.Errorf("open the import journal: %w", err)
	}
	scope := identity.HashTexts(chainID.String(), firm)
	journal := &Journal{file: file, keyPrefix: binary.BigEndian.AppendUint32(nil, uint32(scope>>32))}
	if journal.tree, err = btree.OpenFile(file); err != nil {
		return nil, errors.Join(journal.explainError(err), file.Close())
	}
	return journal, nil
}

// Close releases the file. A second call has no effect.
func (j *Journal) Close() error {
	if err := j.file.Close(); !errors.Is(err, os.ErrClosed) {
		return err
	}
	return nil
}

func (j *Journal) explainError(err error) error {
	if errors.Is(err, btree.ErrDamaged) {
		return fmt.Errorf("the import journal %s is %w; restore it from a backup", j.file.Name(), err)
	} else if err != nil {
		return fmt.Errorf("import journal: %w", err)
	}
	return nil
}

// The keys of payments continue keyPrefix with 0 or a printable character, and all others with one of these. Earlier
// releases stored an accepted gap of the history under 1, which is ignored.
const (
	prefixGroup         = 2 // A leg's ID, 0, its creation time and the ID of a group that had it: the latter.
	prefixTransactionID = 3 // The UETR of a payment with a public memo that is also recorded under a TxId: 1.
)

func (j *Journal) buildKey(prefix byte, id string) []byte {
	return append(append(slices.Clip(j.keyPrefix), prefix), id...)
}

// buildTransactionIDRecord returns, in the form of buildRecord, the record that hasTransactionID finds.
func (j *Journal) buildTransactionIDRecord(uetr string) []byte {
	key := j.buildKey(prefixTransactionID, uetr)
	return slices.Concat([]byte{byte(len(key))}, key, []byte{1})
}

// hasTransactionID reports whether the journal has the TxId of the payment with a public memo and uetr.
func (j *Journal) hasTransactionID(uetr string) (bool, error) {
	value, err := j.tree.Get(j.buildKey(prefixTransactionID, uetr))
	return value != nil, j.explainError(err)
}

func (j *Journal) buildLegPrefix(id string, createdAtMs int64) []byte {
	return binary.BigEndian.AppendUint64(append(j.buildKey(prefixGroup, id), 0), uint64(createdAtMs))
}

// findGroupIDs returns the IDs of the groups that had a recorded payment as a leg.
func (j *Journal) findGroupIDs(leg *identity.Identity) (ids []string, err error) {
	err = j.tree.Ascend(j.buildLegPrefix(leg.ID, leg.CreatedAtMs), nil, func(_, id []byte) (bool, error) {
		ids = append(ids, string(id))
		return true, nil
	})
	return ids, j.explainError(err)
}

// appendPrefix appends the start of the keys that can concern a payment. A counter such as TxId 1 recurs in every file,
// so the amount narrows the search for any identifier but a UETR.
func (j *Journal) appendPrefix(key []byte, identifier string, payment *identity.Identity) []byte {
	key = append(key, j.keyPrefix...)
	if uetr, isUETR := identity.NormalizeIdentifier(identifier); isUETR {
		key, _ = hex.AppendDecode(append(key, 0), []byte(strings.ReplaceAll(uetr, "-", "")))
		return key
	}
	return binary.BigEndian.AppendUint64(append(append(key, identifier...), 0), uint64(payment.Amount))
}

// preconditionBit follows the bits of the digests in a record. Earlier releases neither set nor read it.
const preconditionBit = 1 << 7

// buildRecord returns the length of a key in one byte, the key and the value under which identifier finds payment.
func (j *Journal) buildRecord(identifier string, payment *identity.Identity) []byte {
	w := codec.Writer{Buffer: make([]byte, 0, 96)}
	w.PutInt64(payment.CreatedAtMs)
	if payment.ID == identifier && identifier == strings.ToLower(identifier) {
		w.PutString8("")
	} else {
		w.PutString8(payment.ID)
	}
	w.PutUint8(0) // One bit per digest that is present.
	maskOffset := len(w.Buffer) - 1
	if payment.HasPrecondition {
		w.Buffer[maskOffset] = preconditionBit
	}
	for index, field := range listDigests(payment) {
		if *field != 0 {
			w.Buffer[maskOffset] |= 1 << index
			w.PutUint64(uint64(*field))
		}
	}
	record := j.appendPrefix(make([]byte, 1, 64+len(w.Buffer)), identifier, payment)
	record = binary.BigEndian.AppendUint32(record, uint32(identity.HashTexts(string(w.Buffer))>>32))
	record[0] = byte(len(record) - 1)
	return append(record, w.Buffer...)
}

func listDigests(i *identity.Identity) [6]*identity.Digest {
	return [...]*identity.Digest{&i.Amount, &i.Summary, &i.Content, &i.Customers, &i.UETR, &i.Date}
}

// findPayments returns the recorded payments with identifier that can be related to payment.
func (j *Journal) findPayments(identifier string, payment *identity.Identity) (found []identity.Identity, err error) {
	prefix := j.appendPrefix(make([]byte, 0, 64), identifier, payment)
	err = j.tree.Ascend(prefix, nil, func(_, value []byte) (bool, error) {
		r := codec.NewReader(value)
		earlier := identity.Identity{CreatedAtMs: r.ReadInt64()}
		earlier.ID = cmp.Or(r.ReadString8(), strings.ToLower(identifier))
		mask := r.ReadUint8()
		earlier.HasPrecondition = mask&preconditionBit != 0
		for index, field := range listDigests(&earlier) {
			if mask&(1<<index) != 0 {
				*field = identity.Digest(r.ReadUint64())
			}
		}
		found = append(found, earlier)
		return true, r.Finish()
	})
	return found, j.explainError(err)
}

// storeFile durably stores the payments and the group of a file.
func (j *Journal) storeFile(f *File) error {
	var batch btree.Batch
	if f.options.IsAtomic {
		groupID := []byte(f.groupID)
		for index, id := range f.legIDs {
			batch.Put(append(j.buildLegPrefix(id, f.legTimesMs[index]), groupID...), groupID)
		}
	}
	err := f.journalRecords.readRecords(func(record []byte) error {
		batch.Put(record[1:1+record[0]], record[1+record[0]:])
		if batch.CountBytes() < maxJournalBatchBytes {
			return nil
		}
		return j.tree.Commit(&batch)
	})
	if err == nil {
		err = j.tree.Commit(&batch)
	}
	return j.explainError(err)
}
