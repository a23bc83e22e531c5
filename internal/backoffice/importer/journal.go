package importer

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/btree"
	"github.com/wickerline/wickerline/internal/codec"
)

// maxJournalBatchBytes bounds the memory of one commit.
const maxJournalBatchBytes = 32 << 20

// Journal remembers for good the identity of each payment that an import was about to submit, under each of its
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
	scope := emptyDigest.addTexts(chainID.String(), firm)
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

// buildPrefix returns the start of the keys that can concern a payment. A counter such as TxId 1 recurs in every file,
// so the amount narrows the search for any identifier but a UETR.
func (j *Journal) buildPrefix(identifier string, payment *identity) []byte {
	key := append(make([]byte, 0, 64), j.keyPrefix...)
	if uetr, isUETR := normalizeIdentifier(identifier); isUETR {
		key, _ = hex.AppendDecode(append(key, 0), []byte(strings.ReplaceAll(uetr, "-", "")))
		return key
	}
	return binary.BigEndian.AppendUint64(append(append(key, identifier...), 0), uint64(payment.amount))
}

// buildRecord returns the key and the value under which identifier finds payment.
func (j *Journal) buildRecord(identifier string, payment *identity) (key, value []byte) {
	w := codec.Writer{Buffer: make([]byte, 0, 96)}
	w.PutInt64(payment.createdAtMs)
	if payment.id == identifier && identifier == strings.ToLower(identifier) {
		w.PutString8("")
	} else {
		w.PutString8(payment.id)
	}
	w.PutUint8(0) // One bit per digest that is present.
	maskOffset := len(w.Buffer) - 1
	for index, field := range payment.listDigests() {
		if *field != 0 {
			w.Buffer[maskOffset] |= 1 << index
			w.PutUint64(uint64(*field))
		}
	}
	suffix := uint32(emptyDigest.addTexts(string(w.Buffer)) >> 32)
	return binary.BigEndian.AppendUint32(j.buildPrefix(identifier, payment), suffix), w.Buffer
}

func (i *identity) listDigests() []*digest {
	return []*digest{&i.amount, &i.summary, &i.content, &i.customers, &i.uetr, &i.date}
}

// findPayments returns the recorded payments with identifier that can be related to payment.
func (j *Journal) findPayments(identifier string, payment *identity) (found []identity, err error) {
	err = j.tree.Ascend(j.buildPrefix(identifier, payment), nil, func(_, value []byte) (bool, error) {
		r := codec.NewReader(value)
		earlier := identity{createdAtMs: r.ReadInt64(), id: cmp.Or(r.ReadString8(), strings.ToLower(identifier))}
		mask := r.ReadUint8()
		for index, field := range earlier.listDigests() {
			if mask&(1<<index) != 0 {
				*field = digest(r.ReadUint64())
			}
		}
		found = append(found, earlier)
		return true, r.Finish()
	})
	return found, j.explainError(err)
}

// storeRecords durably stores records, each of which is the length of a key in one byte, the key and its value.
func (j *Journal) storeRecords(records *spool) error {
	var batch btree.Batch
	err := records.readRecords(func(record []byte) error {
		if batch.Put(record[1:1+record[0]], record[1+record[0]:]); batch.CountBytes() < maxJournalBatchBytes {
			return nil
		}
		return j.tree.Commit(&batch)
	})
	if err == nil {
		err = j.tree.Commit(&batch)
	}
	return j.explainError(err)
}
