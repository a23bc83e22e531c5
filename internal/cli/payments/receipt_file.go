package payments

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/btree"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

const (
	// maxReceiptFileBytes exceeds a receipt with a long history of epoch changes.
	maxReceiptFileBytes = 256 << 20
	// receiptLockTimeout bounds the wait for another command, which holds the lock for one read and one write.
	receiptLockTimeout = 30 * time.Second
)

// receiptFile is the target of --receipt. It is checked before anything is sent, so that a bad path cannot
// fail a command whose payment has settled. Other commands may use the file meanwhile, so each step locks it and
// reads it again. Its methods accept nil, which means that there is no file.
type receiptFile struct {
	path     string
	key      client.LookupKey
	verifier *client.Verifier
	genesis  *client.Genesis
	// isAbandoned means that the receipt that was last read is valid only before a restart record.
	isAbandoned bool
	// answer is what the operation of key says about a hold, or zero. The receipt of the equal answer that has settled
	// stands for that of key.
	answer holdAnswer
	// stream is open if path names a pipe or a device.
	stream    *os.File
	isCreated bool
}

// openReceiptFile refuses a file that holds anything but a receipt for key.
func openReceiptFile(session *connection.Session, path string, key client.LookupKey) (*receiptFile, error) {
	return openAnswerReceiptFile(session, path, key, holdAnswer{})
}

// holdAnswer is an accept or a reject without its own ID.
type holdAnswer struct {
	kind client.Kind
	hold client.LookupKey
}

// findHoldAnswer returns the zero holdAnswer unless operation is an accept or a reject.
func findHoldAnswer(operation *client.Operation) holdAnswer {
	if operation.Kind != client.KindAccept && operation.Kind != client.KindReject {
		return holdAnswer{}
	}
	hold := operation.GetOriginal()
	return holdAnswer{operation.Kind,
		client.LookupKey{Signer: hold.GetPayer(), ID: hold.ID, CreatedAtMs: hold.CreatedAtMs}}
}

// isEqualAnswer reports whether receipt is that of a settled answer that says what the file's operation says.
func (f *receiptFile) isEqualAnswer(receipt *client.Receipt) bool {
	return f.answer != holdAnswer{} && f.answer == findHoldAnswer(&receipt.Operation) &&
		receipt.Result.Outcome == client.OutcomeSettled
}

// openAnswerReceiptFile is openReceiptFile, and also accepts the receipt of a settled answer that equals answer.
func openAnswerReceiptFile(
	session *connection.Session, path string, key client.LookupKey, answer holdAnswer,
) (*receiptFile, error) {
	if path == "" {
		return nil, nil
	}
	information, err := os.Stat(path)
	f := &receiptFile{
		path: path, key: key, answer: answer, verifier: session.Verifier, genesis: session.Genesis,
		isCreated: errors.Is(err, fs.ErrNotExist),
	}
	isRegular := f.isCreated || err == nil && information.Mode().IsRegular()
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, fmt.Errorf("--receipt: %w", err)
	}
	if !isRegular {
		f.stream = file
		return f, nil
	}
	if err := errors.Join(file.Close(), f.runLocked(func(*os.File, *client.Receipt) error { return nil })); err != nil {
		f.close()
		return nil, err
	}
	return f, nil
}

// runLocked calls action with the locked file and its receipt, which is nil if the file is empty.
func (f *receiptFile) runLocked(action func(file *os.File, existing *client.Receipt) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), receiptLockTimeout)
	defer cancel()
	file, err := btree.LockFile(ctx, f.path, func() {})
	if err != nil {
		return fmt.Errorf("--receipt %s: %w", f.path, err)
	}
	defer file.Close()
	existing, err := f.readExisting(file)
	if err != nil {
		return fmt.Errorf("--receipt would replace %s, %w; choose another file", f.path, err)
	}
	return action(file, existing)
}

func (f *receiptFile) readExisting(file *os.File) (*client.Receipt, error) {
	data, err := io.ReadAll(io.NewSectionReader(file, 0, maxReceiptFileBytes))
	if err != nil {
		return nil, fmt.Errorf("which cannot be read: %w", err)
	}
	if len(data) == 0 {
		return nil, nil
	}
	existing := importUnconfirmedReceipt(f.verifier, data)
	if f.isAbandoned = existing == nil; f.isAbandoned {
		existing = importAbandonedReceipt(f.genesis, data)
	}
	if existing == nil {
		return nil, errors.New("which is not a receipt of this chain")
	}
	_, hasID := existing.FindOperation(f.key.Signer, f.key.ID)
	if !hasID && !f.isEqualAnswer(existing) {
		return nil, fmt.Errorf("the receipt of operation %q of %s", existing.Operation.ID, existing.Signer)
	}
	return existing, nil
}

// importUnconfirmedReceipt returns the receipt in data or nil. Its keys may be retired, since it decides only whether
// the file is replaced.
func importUnconfirmedReceipt(verifier *client.Verifier, data []byte) *client.Receipt {
	receipt, err := verifier.ImportReceipt(data)
	if retired, isRetired := errors.AsType[*client.RetiredKeysError](err); isRetired {
		return retired.Unconfirmed
	}
	return receipt
}

// importAbandonedReceipt is importUnconfirmedReceipt for the earlier incarnations of genesis.
func importAbandonedReceipt(genesis *client.Genesis, data []byte) *client.Receipt {
	for restartCount := range genesis.Restarts {
		earlier := *genesis
		earlier.Restarts = genesis.Restarts[:restartCount]
		if verifier, err := client.NewVerifier(&earlier); err == nil {
			if receipt := importUnconfirmedReceipt(verifier, data); receipt != nil {
				return receipt
			}
		}
	}
	return nil
}

// rankReceipt orders the receipts of one ID by how much they prove about the operation that consumed it.
func rankReceipt(receipt *client.Receipt) int {
	switch outcome := receipt.Result.Outcome; {
	case !canRepeat(outcome) || outcome == chain.OutcomeRefused:
		return 0
	case !receipt.Result.IsRepeat():
		return 3 // Its content, outcome and block.
	case receipt.Operation.Kind == client.KindCancel:
		return 1 // Its outcome.
	}
	return 2 // Its content and outcome.
}

// areFromTwoBranches reports whether two receipts of one ID prove a fork: they have different blocks at one height, or
// one creation time with outcomes at two positions.
func areFromTwoBranches(a, b *client.Receipt) bool {
	if a.Commit.Header.Height == b.Commit.Header.Height {
		return a.Commit.Certificate.BlockHash != b.Commit.Certificate.BlockHash
	}
	return min(rankReceipt(a), rankReceipt(b)) >= 2 && a.Operation.ID == b.Operation.ID &&
		a.Operation.CreatedAtMs == b.Operation.CreatedAtMs && a.GetPosition() != b.GetPosition()
}

// saveReceipt replaces an existing receipt only with one that proves more, or that is from another branch. In that case
// it first copies the existing one to the path with the suffix ".abandoned".
func (f *receiptFile) saveReceipt(receipt *client.Receipt) error {
	if f == nil {
		return nil
	}
	data, err := f.verifier.ExportReceipt(receipt)
	if err != nil {
		return err
	}
	if f.stream != nil { // It cannot be synced.
		_, err := f.stream.Write(data)
		return errors.Join(err, f.stream.Close())
	}
	return f.runLocked(func(file *os.File, existing *client.Receipt) error {
		switch {
		case existing == nil:
		case f.isAbandoned || areFromTwoBranches(existing, receipt):
			information, statErr := file.Stat()
			abandoned, err := io.ReadAll(io.NewSectionReader(file, 0, maxReceiptFileBytes))
			if err := errors.Join(statErr, err); err != nil {
				return err
			}
			if err := disk.ReplaceSystemFile(f.path+".abandoned", abandoned, information.Mode().Perm()); err != nil {
				return err
			}
		case f.isEqualAnswer(existing) && receipt.Result.Outcome != client.OutcomeSettled:
			return nil
		case rankReceipt(existing) > 0 && existing.GetPosition() != receipt.GetPosition():
			return fmt.Errorf("%s holds the receipt of an earlier use of this ID; choose another file", f.path)
		case rankReceipt(receipt) <= rankReceipt(existing):
			return nil
		}
		return writeDurably(file, data)
	})
}

// writeDurably leaves the file as it was if it fails.
func writeDurably(file *os.File, data []byte) error {
	information, statErr := file.Stat()
	path, err := filepath.EvalSymlinks(file.Name())
	if err := errors.Join(statErr, err); err != nil {
		return err
	}
	if information.Size() > 0 {
		return disk.ReplaceSystemFile(path, data, information.Mode().Perm())
	}
	if _, err := file.Write(data); err != nil {
		return errors.Join(err, file.Truncate(0))
	}
	return errors.Join(file.Sync(), disk.SyncParentDirectory(path))
}

// close removes a file that the command has created, unless any command has written to it. saveReceipt has reported any
// error that matters.
func (f *receiptFile) close() {
	switch {
	case f == nil:
	case f.stream != nil:
		_ = f.stream.Close()
	case f.isCreated:
		_ = f.runLocked(func(_ *os.File, existing *client.Receipt) error {
			if existing != nil {
				return nil
			}
			return os.Remove(f.path)
		})
	}
}
