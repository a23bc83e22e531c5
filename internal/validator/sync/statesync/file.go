package statesync

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// A snapshot file holds fileMagic, the version, the chain ID, offers with a four-byte length of which
// the last has the manifest, the result of encodeRecentBlocks, and the parts in the order of Manifest.ListParts.
const (
	fileMagic         = "wickerline snapshot\n"
	fileVersion       = 2
	maxFileOfferBytes = 256 << 20
	// fileVersionWithoutBlocks lacks the recent blocks.
	fileVersionWithoutBlocks = 1
)

// Export writes a snapshot of the committed state of source to output. The validator may keep running.
// A part that fails is read once more if waitForRepair, which may be nil, returns true for it.
func Export(
	source *ledger.Ledger, blockLog *blocklog.Store, output io.Writer, waitForRepair func(ledger.Part) bool,
) error {
	snapshot := source.TakeSnapshot()
	if snapshot == nil {
		return errors.New("the ledger is at genesis, so there is nothing to export")
	}
	defer source.ReleaseSnapshot(snapshot)
	w := &codec.Writer{Buffer: []byte(fileMagic)}
	w.PutUint8(fileVersion)
	snapshot.Manifest.GetHeader().ChainID.EncodeTo(w)
	for epochNumber, hasManifest := uint64(0), false; !hasManifest; {
		offer, err := buildOffer(snapshot.Manifest, blockLog, epochNumber)
		if err != nil {
			return err
		}
		w.PutBytes32(codec.Encode(offer))
		epochNumber, hasManifest = epochNumber+uint64(len(offer.EpochChanges)), offer.Manifest != nil
	}
	rules, _ := source.GetGovernance()
	recentBlocks := encodeRecentBlocks(blockLog, snapshot.Manifest.GetHeader(), rules.PipelineDepth)
	if _, err := output.Write(append(w.Buffer, recentBlocks...)); err != nil {
		return err
	}
	for _, part := range snapshot.Manifest.ListParts() {
		data, err := readVerifiedPart(source, snapshot, part)
		if err != nil && waitForRepair != nil && waitForRepair(part) {
			data, err = readVerifiedPart(source, snapshot, part)
		}
		if err == nil {
			_, err = output.Write(data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func readVerifiedPart(source *ledger.Ledger, snapshot *ledger.Snapshot, part ledger.Part) ([]byte, error) {
	data, err := source.ReadPart(snapshot, part.Digest, 0, part.Size)
	if err != nil {
		return nil, err
	}
	return data, part.Verify(data)
}

// FileReader reads a snapshot file whose offer has been verified.
type FileReader struct {
	Offer *Offer
	// OnProgress, if set, is called after each part.
	OnProgress func(Progress)

	input   *bufio.Reader
	genesis *chain.Genesis
}

// OpenFile reads the start of a snapshot file and verifies it from genesis alone.
func OpenFile(
	input io.Reader, genesis *chain.Genesis, chainID chain.Hash, verifier chain.Verifier,
) (*FileReader, error) {
	f := &FileReader{input: bufio.NewReader(input), genesis: genesis}
	prefix, err := f.readBytes(len(fileMagic) + 1 + len(chainID))
	if err != nil || string(prefix[:len(fileMagic)]) != fileMagic {
		return nil, errors.Join(errors.New("file is not a snapshot"), err)
	}
	r := codec.NewReader(prefix[len(fileMagic):])
	hasBlocks := prefix[len(fileMagic)] != fileVersionWithoutBlocks
	if hasBlocks {
		r.ReadVersion("snapshot", fileVersion)
	} else {
		r.ReadUint8()
	}
	if fileChainID := chain.ReadHash(r); r.GetError() != nil {
		return nil, r.GetError()
	} else if fileChainID != chainID {
		return nil, fmt.Errorf("snapshot belongs to chain %s; the genesis file defines chain %s", fileChainID, chainID)
	}
	offers, err := newOfferVerifier(genesis, chainID, nil, verifier)
	for err == nil && f.Offer == nil {
		var message *wire.SnapshotOffer
		if message, err = f.readOffer(); err == nil {
			f.Offer, err = offers.verifyOffer(message)
		}
	}
	if err == nil && hasBlocks {
		f.Offer.recentBlocks, err = f.readRecentBlocks(verifier)
	}
	if err != nil {
		return nil, fmt.Errorf("invalid snapshot: %w", err)
	}
	return f, nil
}

// readBytes allocates only as much as the input holds.
func (f *FileReader) readBytes(byteCount int) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(f.input, int64(byteCount)))
	if err == nil && len(data) < byteCount {
		err = errors.New("snapshot file is truncated")
	}
	return data, err
}

func (f *FileReader) readOffer() (*wire.SnapshotOffer, error) {
	data, err := f.readBytes(4)
	if err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(data)
	if length > maxFileOfferBytes {
		return nil, fmt.Errorf("offer has %d bytes; the limit is %d", length, maxFileOfferBytes)
	}
	if data, err = f.readBytes(int(length)); err != nil {
		return nil, err
	}
	return codec.Decode(data, wire.ReadSnapshotOffer)
}

func (f *FileReader) readRecentBlocks(verifier chain.Verifier) ([]blocklog.StoredBlock, error) {
	data, err := f.readBytes(lengthPrefixBytes)
	if err != nil {
		return nil, err
	}
	size := readRecentBlocksSize(data)
	if size == 0 {
		return nil, fmt.Errorf("the size of the recent blocks is invalid; the limit is %d bytes", maxRecentBlocksBytes)
	}
	if data, err = f.readBytes(size - lengthPrefixBytes); err != nil {
		return nil, err
	}
	return f.Offer.verifyRecentBlocks(data, verifier)
}

func (f *FileReader) readParts(consume func(ledger.Part, []byte) error) error {
	parts := f.Offer.Manifest.ListParts()
	progress := Progress{Height: f.Offer.GetHeight(), TotalBytes: sumSizes(parts)}
	for _, part := range parts {
		data, err := f.readBytes(part.Size)
		if err == nil {
			err = consume(part, data)
		}
		if err != nil {
			return err
		}
		if progress.StoredBytes += int64(part.Size); f.OnProgress != nil {
			f.OnProgress(progress)
		}
	}
	if _, err := f.input.ReadByte(); !errors.Is(err, io.EOF) {
		return errors.Join(errors.New("snapshot file does not end after its last part"), err)
	}
	return nil
}

// Verify reads and verifies the rest of the file.
func (f *FileReader) Verify() error { return f.readParts(ledger.Part.Verify) }

// ReadAccounts is Verify, and returns the open accounts and holds of firm.
func (f *FileReader) ReadAccounts(firm string) (*ledger.AccountCollector, error) {
	collector := &ledger.AccountCollector{Firm: firm}
	if err := f.readParts(collector.AddPart); err != nil {
		return nil, err
	}
	return collector, nil
}

// Import stores the rest of the file and installs it. The validator is stopped. After an error its
// state is as before, and another import skips the parts that this one stored.
func (f *FileReader) Import(target *ledger.Ledger, blockLog *blocklog.Store) error {
	if err := f.Offer.checkIsNewer(target, blockLog); err != nil {
		return err
	}
	missing, err := target.BeginDownload(f.Offer.Manifest)
	if err != nil {
		return err
	}
	err = f.readParts(func(part ledger.Part, data []byte) error {
		if len(missing) == 0 || missing[0] != part {
			return nil
		}
		missing = missing[1:]
		return target.StorePart(part, data)
	})
	if err != nil {
		return err
	}
	return f.Offer.Install(target, blockLog)
}

// ImportDirectory is Import into a validator's data directory, which it creates if needed. resolutions are those of the
// validator's configuration.
func (f *FileReader) ImportDirectory(path string, resolutions ...wire.Resolution) (err error) {
	for _, resolution := range resolutions {
		if err := f.Offer.checkKeptBranch(resolution, resolution.ThroughHeight); err != nil {
			return err
		}
	}
	directory, err := disk.OpenDirectory(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	chainID := f.Offer.Manifest.GetHeader().ChainID
	target, err := ledger.Open(directory, f.genesis, chainID, ledger.Options{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, target.Close()) }()
	blockLog, err := blocklog.Open(directory, chainID, blocklog.Options{})
	if err != nil {
		return err
	}
	return errors.Join(f.Import(target, blockLog), blockLog.Close())
}
