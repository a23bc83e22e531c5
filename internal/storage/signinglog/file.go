package signinglog

import (
	"cmp"
	"errors"
	"fmt"
	iofs "io/fs"
	"log/slog"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
)

const (
	// Directory holds the signing log, relative to the data directory.
	Directory = "signing"
	// LogPath is the signing log, relative to the data directory.
	LogPath = Directory + "/signing.log"

	defaultCompactionBytes = 4 << 20
)

// Options tune a Signer. The zero value is the production default.
type Options struct {
	// CompactionBytes is the growth of the file after which it is rewritten without pruned records.
	CompactionBytes int64
	// Salt replaces recordlog.GenerateSalt, for reproducible files.
	Salt uint64
	// Watermark, if not nil, is a file that a restore of the data directory leaves as it is. The caller
	// closes it after the Signer.
	Watermark disk.File
	// AcceptsCopy skips the check of the file's identity, but not the watermark. It is off because a copy
	// may be old; turn it on only when all validators were copied together. See journal/decisions/storage/restored-signing-log.md.
	AcceptsCopy bool
	// IsGenesisQuorum means that the key alone is a quorum of the first epoch. It needs no peer to sign a second chain
	// from height 1, so a copy of a log without votes counts as restored too. See journal/bugs/forks/restored-founder-forks.md.
	IsGenesisQuorum bool
	// IsReplica means that the log follows a remote signer's, from which ImportRecords completes it before any ballot
	// is signed. Open then does not mark it lost for being missing, damaged, a copy or older than the watermark.
	IsReplica bool
	Logger    *slog.Logger
}

// Create writes a clean log, which asserts that the key has never signed. Only key generation may
// call it. It refuses to overwrite a log.
func Create(fs disk.FS) error {
	if err := fs.MakeDirectory(Directory); err != nil {
		return err
	}
	file, err := fs.Open(LogPath)
	if err == nil {
		return errors.Join(fmt.Errorf("create signing log %s: %w", LogPath, iofs.ErrExist), file.Close())
	}
	if !errors.Is(err, iofs.ErrNotExist) {
		return err
	}
	s := &Signer{fs: fs, options: Options{Salt: recordlog.GenerateSalt()}}
	err = s.replaceLog(s.contents.appendAllRecords(recordlog.NewFrame(0)), 0)
	return errors.Join(err, s.log.Close())
}

// Open replays the log and makes it durable. A torn tail is cut. A missing or damaged log is replaced
// by one that is durably marked lost and keeps the records before the damage. A log that is a copy, or
// is older than the watermark, is marked lost too. An unreadable log is retained; see LossRecovery. chainID is the ID
// of the incarnation, which every signature covers.
func Open(fs disk.FS, chainID chain.Hash, options Options) (*Signer, error) {
	options.CompactionBytes = cmp.Or(options.CompactionBytes, defaultCompactionBytes)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.Salt == 0 {
		options.Salt = recordlog.GenerateSalt()
	}
	s := &Signer{fs: fs, options: options, pendingFrame: recordlog.NewFrame(0)}
	s.contents.heights = make(map[uint64]heightRecords)
	if err := fs.MakeDirectory(Directory); err != nil {
		return nil, err
	}
	s.Recovery = &LossRecovery{signer: s}
	if err := completeRetention(fs); err != nil {
		return nil, fmt.Errorf("replace unreadable signing log: %w", err)
	}
	switch err := s.replayLog(LogPath); {
	case options.IsReplica && (errors.Is(err, iofs.ErrNotExist) || errors.Is(err, recordlog.ErrDamaged)):
		options.Logger.Info("the signing log will be completed from the remote signer", "cause", err)
	case errors.Is(err, iofs.ErrNotExist):
		s.MarkLost("the signing log " + LogPath + " is missing")
	case disk.IsUnreadable(err):
		if err := s.Recovery.retainLog(err); err != nil {
			return nil, fmt.Errorf("retain unreadable signing log: %w", err)
		}
	case errors.Is(err, recordlog.ErrDamaged):
		s.MarkLost(err.Error())
	case err != nil:
		return nil, fmt.Errorf("read signing log: %w", err)
	}
	obsoletePaths, err := s.Recovery.restoreRetainedLogs()
	if err != nil {
		return nil, fmt.Errorf("read retained signing log: %w", err)
	}
	if logged := s.contents.chainID; !logged.IsZero() && logged != chainID {
		return nil, fmt.Errorf("signing log %s belongs to chain %s; expected chain %s; after a fork, run "+
			`"wickerline fork apply"`, LogPath, logged, chainID)
	}
	if err := s.detectRollback(chainID); err != nil {
		return nil, err
	}
	if err := s.loadAppliedHeight(chainID); err != nil {
		return nil, fmt.Errorf("read %s: %w", appliedHeightPath, err)
	}
	// Rewriting cuts a torn tail and syncs records that a killed process left in the page cache.
	s.contents.chainID, s.sequence, s.pendingFrame = chainID, 0, recordlog.NewFrame(0)
	if err := s.replaceLog(s.contents.appendAllRecords(recordlog.NewFrame(0)), s.contents.voteCount); err != nil {
		return nil, fmt.Errorf("rewrite signing log: %w", err)
	}
	if err := removeRetainedLogs(fs, obsoletePaths); err != nil {
		return nil, errors.Join(fmt.Errorf("remove retained signing log: %w", err), s.log.Close())
	}
	return s, nil
}

func (s *Signer) replayLog(name string) error {
	log, err := recordlog.Open(s.fs, name)
	if err != nil {
		return err
	}
	err = log.Scan(
		func(_ int64, frame []byte) error { return s.contents.applyRecords(frame[recordlog.FrameHeaderBytes:]) },
	)
	if err == nil && !s.options.AcceptsCopy && !s.options.IsReplica {
		var identity disk.Identity
		if identity, err = log.GetIdentity(); err == nil {
			s.detectCopy(identity)
		}
	}
	return errors.Join(err, log.Close())
}

// replaceLog renames the file together with the record of its identity, so no crash separates them.
func (s *Signer) replaceLog(frame []byte, voteCount uint64) error {
	log, err := recordlog.CreateBound(s.fs, LogPath, s.options.Salt, func(identity disk.Identity) []byte {
		return appendRecord(frame, recordOrigin, origin{identity, voteCount})
	})
	if err != nil {
		return err
	}
	err = s.log.Close()
	s.log, s.compactionSize = log, log.GetSize()+s.options.CompactionBytes
	return err
}

// Sync makes all records so far durable and returns the sequence number that they reach. It may run
// concurrently with every other method. After one failure it always fails.
func (s *Signer) Sync() (Sequence, error) {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	sequence, err := s.syncRecords()
	if err == nil {
		if err = s.storeAppliedHeight(); err != nil {
			err = s.recordFailure(err)
		}
	}
	return sequence, err
}

func (s *Signer) syncRecords() (Sequence, error) {
	s.mutex.Lock()
	frame, sequence, err := s.pendingFrame, s.sequence, s.err
	if err != nil || sequence == s.syncedSequence {
		s.mutex.Unlock()
		return s.syncedSequence, err
	}
	s.pendingFrame = recordlog.NewFrame(256)
	chainID, voteCount, shouldCompact := s.contents.chainID, s.contents.voteCount, s.log.GetSize() >= s.compactionSize
	// A provisional loss adds no vote, and its count may be below that of a watermark which was unreadable too.
	shouldWriteWatermark := s.options.Watermark != nil && !s.contents.canUndoLoss()
	if shouldCompact {
		frame = s.contents.appendAllRecords(recordlog.NewFrame(0))
	}
	s.mutex.Unlock()

	if shouldCompact {
		err = s.replaceLog(frame, voteCount)
	} else {
		err = s.log.Append(frame)
	}
	if err == nil && shouldWriteWatermark {
		err = writeCounter(s.options.Watermark, chainID, voteCount)
	}
	if err != nil {
		return s.syncedSequence, s.recordFailure(fmt.Errorf("sync signing log: %w", err))
	}
	s.syncedSequence = sequence
	return sequence, nil
}

func (s *Signer) recordFailure(err error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.err = cmp.Or(s.err, err)
	return s.err
}

// Close syncs and closes the log.
func (s *Signer) Close() error {
	_, err := s.Sync()
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	_ = s.recordFailure(fmt.Errorf("signing log: %w", iofs.ErrClosed))
	if s.appliedHeightFile != nil {
		err = errors.Join(err, s.appliedHeightFile.Close())
	}
	return errors.Join(err, s.log.Close())
}
