package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// maxReceiptFileBytes exceeds a receipt with a long history of epoch changes.
const maxReceiptFileBytes = 256 << 20

// receiptFile is the target of --receipt. It is opened before anything is sent, so that a bad path cannot
// fail a command whose payment has settled. Its methods accept nil, which means that there is no file.
type receiptFile struct {
	file      *os.File
	verifier  *client.Verifier
	existing  *client.Receipt
	isRegular bool
	isUnused  bool // Created by this command and still empty.
}

// openReceiptFile refuses a file that holds anything but a receipt for key.
func (s *clientSession) openReceiptFile(path string, key client.LookupKey) (*receiptFile, error) {
	if path == "" {
		return nil, nil
	}
	information, err := os.Stat(path)
	f := &receiptFile{verifier: s.verifier, isUnused: errors.Is(err, fs.ErrNotExist)}
	f.isRegular = f.isUnused || err == nil && information.Mode().IsRegular()
	if f.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644); err != nil {
		return nil, fmt.Errorf("--receipt: %w", err)
	}
	if f.isRegular && !f.isUnused && information.Size() > 0 {
		if err := f.readExisting(key); err != nil {
			f.close()
			return nil, fmt.Errorf("--receipt would replace %s, %w; choose another file", path, err)
		}
	}
	return f, nil
}

func (f *receiptFile) readExisting(key client.LookupKey) error {
	data, err := io.ReadAll(io.NewSectionReader(f.file, 0, maxReceiptFileBytes))
	if err != nil {
		return fmt.Errorf("which cannot be read: %w", err)
	}
	existing, err := f.verifier.ImportReceipt(data)
	if err != nil {
		return errors.New("which is not a receipt of this chain")
	}
	if existing.Signer != key.Signer || existing.Operation.ID != key.ID {
		return fmt.Errorf("the receipt of operation %q of %s", existing.Operation.ID, existing.Signer)
	}
	f.existing = existing
	return nil
}

// rankReceipt orders the receipts of one ID by how much they prove about the operation that consumed it.
func rankReceipt(receipt *client.Receipt) int {
	switch outcome := receipt.Result.Outcome; {
	case outcome == client.OutcomeConflict || outcome == chain.OutcomeRefused:
		return 0
	case !receipt.Result.IsRepeat():
		return 3 // Its content, outcome and block.
	case receipt.Operation.Kind == client.KindCancel:
		return 1 // Its outcome.
	}
	return 2 // Its content and outcome.
}

// saveReceipt replaces an existing receipt only with one that proves more.
func (f *receiptFile) saveReceipt(receipt *client.Receipt) error {
	if f == nil {
		return nil
	}
	if f.existing != nil {
		if rankReceipt(f.existing) > 0 && f.existing.GetPosition() != receipt.GetPosition() {
			return fmt.Errorf("%s holds the receipt of an earlier use of this ID; choose another file", f.file.Name())
		}
		if rankReceipt(receipt) <= rankReceipt(f.existing) {
			return nil
		}
	}
	data, err := f.verifier.ExportReceipt(receipt)
	if err == nil {
		err = f.writeDurably(data)
	}
	f.isUnused = f.isUnused && err != nil
	return err
}

// writeDurably leaves an existing receipt intact if it fails. A pipe or a device cannot be synced.
func (f *receiptFile) writeDurably(data []byte) error {
	if !f.isRegular {
		_, err := f.file.Write(data)
		return errors.Join(err, f.file.Close())
	}
	information, statErr := f.file.Stat()
	path, err := filepath.EvalSymlinks(f.file.Name())
	if err := errors.Join(statErr, err); err != nil {
		return err
	}
	if f.existing != nil {
		return disk.ReplaceSystemFile(path, data, information.Mode().Perm())
	}
	_, err = f.file.Write(data)
	return errors.Join(err, f.file.Sync(), f.file.Close(), disk.SyncParentDirectory(path))
}

// close removes a file that received no receipt. saveReceipt has reported any error that matters.
func (f *receiptFile) close() {
	if f != nil {
		_ = f.file.Close()
		if f.isUnused {
			_ = os.Remove(f.file.Name())
		}
	}
}
