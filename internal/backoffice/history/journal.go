package history

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/internal/backoffice/btree"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// Releases 0.2.0 to 0.3.0 recorded each payment in an import journal before they sent it. After a hash of the chain
// and the firm, a journal has these keys:
//
//   - 0, the 16 bytes of a UETR and a checksum; or another identifier, 0, a digest of the amount and a checksum. The
//     value starts with the creation time and the operation's ID, which is empty if it is the identifier.
//   - journalTransactionIDMark and a UETR, for a payment without details that is also recorded under its TxId.
const journalTransactionIDMark = 3

// CopyJournal copies the firm's records of the import journal at path, if there is one and it has changed. The journal
// stays as it is, and the next call repeats an interrupted one. onWait is as for Open.
func (x *Index) CopyJournal(ctx context.Context, path string, onWait func()) error {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil && info.Size() > 0 {
		err = x.copyJournalFile(ctx, path, formatFileStamp(info), onWait)
	}
	if errors.Is(err, ErrDamaged) {
		return fmt.Errorf("the import journal %s of an earlier release, or the index, is %w; restore it from a backup",
			path, err)
	} else if err != nil {
		return fmt.Errorf("copy the import journal %s of an earlier release: %w", path, err)
	}
	return nil
}

func formatFileStamp(info fs.FileInfo) string {
	return fmt.Sprintf("%d bytes at %d", info.Size(), info.ModTime().UnixNano())
}

func (x *Index) copyJournalFile(ctx context.Context, path, stamp string, onWait func()) error {
	isCopied := func() bool { return x.state.JournalStamp == stamp }
	unlock, err := x.lockUpdates(isCopied)
	if err != nil {
		return err
	}
	defer unlock()
	if isCopied() {
		return nil
	}
	file, err := btree.LockFile(ctx, path, onWait)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	journal, err := btree.Open(file)
	if err != nil {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	pending := x.startChanges()
	scope := binary.BigEndian.AppendUint32(nil, uint32(identity.HashTexts(x.state.ChainID.String(), x.state.Firm)>>32))
	err = journal.Ascend(scope, nil, func(key, value []byte) (bool, error) {
		pending.batch.Put(append([]byte{prefixJournal}, key[len(scope):]...), bytes.Clone(value))
		return true, pending.commitIfFull()
	})
	if err != nil {
		return err
	}
	pending.state.JournalStamp = formatFileStamp(info)
	return pending.commit()
}

func buildJournalPrefix(identifier string) []byte {
	if uetr, isUETR := identity.NormalizeIdentifier(identifier); isUETR {
		key, _ := hex.AppendDecode([]byte{prefixJournal, 0}, []byte(strings.ReplaceAll(uetr, "-", "")))
		return key
	}
	return append(append([]byte{prefixJournal}, identifier...), 0)
}

func (x *Lookups) hasJournaledTransactionID(uetr string) (bool, error) {
	value, err := x.tree.Get(append([]byte{prefixJournal, journalTransactionIDMark}, uetr...))
	return value != nil, err
}

// addJournaledUses adds the uses without details that a journal has under one of references, and under another ID.
func (x *Lookups) addJournaledUses(hidden *HiddenUses, references identity.References) error {
	scheme := identity.Scheme{Firm: x.state.Firm}
	for _, reference := range []string{references.ID, references.UETR, references.TransactionID} {
		if reference == "" {
			continue
		}
		err := x.tree.Ascend(buildJournalPrefix(reference), nil, func(_, value []byte) (bool, error) {
			r := codec.NewReader(value)
			createdAtMs := r.ReadInt64()
			id := cmp.Or(r.ReadString8(), reference)
			uses, err := x.loadUses(buildUsePrefix(scheme.DeriveLookupKey(id)))
			if len(uses) == 0 && createdAtMs <= x.state.UnrestoredUntilMs {
				hidden.JournaledAtMs = createdAtMs
			}
			// Any other ID than a UETR may have had several payments.
			_, isUETR := identity.NormalizeIdentifier(id)
			hidden.Uses = append(hidden.Uses, slices.DeleteFunc(uses, func(use *Use) bool {
				return id == reference || use.Details != nil ||
					!isUETR && use.CreatedAtMs != 0 && use.CreatedAtMs != createdAtMs
			})...)
			return true, cmp.Or(err, r.GetError())
		})
		if err != nil {
			return err
		}
	}
	return nil
}
