package signinglog

import (
	"errors"
	"fmt"
	"io"
	"log/slog"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
)

// A restored log lacks the votes signed after its backup, and during a stall no running peer may hold
// them. The round fence covers that within the fault limit. Two local checks find most restores, so that
// the chain stalls instead of forking when more than one third of stake was restored, and so that a chain
// of protocol 1 is covered. journal/decisions/storage/restored-signing-log.md has the cases that they miss.
//
//   - The log names the file that it was written to, so a copy is recognized.
//   - The watermark, a file outside the data directory, holds the vote count of the last sync, so a log
//     that was overwritten in place, or rolled back with its volume, is recognized. The watermark is
//     written after the log's sync and never synced itself: a power loss can only lower or tear it.

const (
	watermarkVersion = 1
	watermarkBytes   = 1 + len(chain.Hash{}) + 8 + 4

	copyReason       = LogPath + " is a copy, so it may lack later votes"
	unusedCopyReason = LogPath + " may be a backup from before the first start; if the chain has no block yet, " +
		`stop the validator and run "wickerline accept-signing-loss --home HOME --stall-height 0"`
	// unusedReplicaReason is stored, and compared by resolveUnusedReplica.
	unusedReplicaReason = LogPath + " is missing or an unused copy, and the remote signer has not sent its log yet"
)

// ErrRolledBack means that a remote signer's log is unused, although its replica has counted votes.
var ErrRolledBack = errors.New("the remote signer's log is unused, but the validator has obtained votes from it, " +
	"so it is a backup from before the first start")

// origin is the last record of a file's first frame.
type origin struct {
	identity  disk.Identity
	voteCount uint64
}

func (o origin) EncodeTo(w *codec.Writer) {
	w.PutUint64(o.identity.Inode)
	w.PutUint64(uint64(o.identity.BirthTimeNs))
	w.PutUint64(o.voteCount)
}

func readOrigin(r *codec.Reader) origin {
	return origin{disk.Identity{Inode: r.ReadUint64(), BirthTimeNs: int64(r.ReadUint64())}, r.ReadUint64()}
}

// detectCopy marks the log lost if it was read from another file than its origin. A log that has never
// been used may be copied, since that is how a new home reaches its machine, unless Options.IsGenesisQuorum is set.
func (s *Signer) detectCopy(identity disk.Identity) {
	c := &s.contents
	switch isUsed := c.isUsed(); {
	case c.origin != nil && c.origin.Matches(identity):
	case isUsed && c.origin != nil:
		s.MarkRestored(copyReason)
	case !isUsed && s.options.IsGenesisQuorum: // Create of format versions 1 to 3 wrote no origin.
		s.MarkRestored(unusedCopyReason)
	}
}

func (c *contents) isUsed() bool { return c.voteCount > 0 || c.floor > 0 }

// claimsNoVotes reports whether the log asserts that the key has never signed.
func (c *contents) claimsNoVotes() bool { return !c.isUsed() && !c.isLost && c.fence == 0 }

// checkRemoteLog returns ErrRolledBack if a replica disproves remote. A replica that is lost at floor 0 does not, since
// an operator may have accepted the loss of remote at that height.
func (s *Signer) checkRemoteLog(remote *contents) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := &s.contents
	if s.options.IsReplica && remote.claimsNoVotes() && c.voteCount > 0 && (!c.isLost || c.floor > 0) {
		return ErrRolledBack
	}
	return nil
}

// MarkRolledBack marks a remote signer's log lost, after ImportRecords has returned ErrRolledBack for it. It has no
// effect on a log that is used.
func (s *Signer) MarkRolledBack() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.contents.claimsNoVotes() {
		s.markLost(LogPath+" is a backup from before the first start: the validator has obtained votes that it lacks", false)
	}
}

// detectUnusedReplica applies Options.IsGenesisQuorum to a replica, since a remote signer has no genesis file, and
// accepts an unused copy of its log. The mark is stored with the new origin, and lasts until resolveUnusedReplica.
func (s *Signer) detectUnusedReplica() error {
	if !s.options.IsGenesisQuorum || s.options.AcceptsCopy || s.contents.voteCount > 0 {
		return nil
	}
	if s.contents.origin != nil {
		log, err := recordlog.Open(s.fs, LogPath)
		if err != nil {
			return err
		}
		identity, err := log.GetIdentity()
		if err = errors.Join(err, log.Close()); err != nil || s.contents.origin.Matches(identity) {
			return err
		}
	}
	s.MarkRestored(unusedReplicaReason)
	return nil
}

// resolveUnusedReplica ends the mark of detectUnusedReplica if remote is used, since the remote signer then detects a
// copy itself. Otherwise the loss becomes durable first, because catching up raises the floor of remote.
func (s *Signer) resolveUnusedReplica(remote *contents) error {
	if s.getStatus().lossReason != unusedReplicaReason {
		return nil
	} else if remote.isUsed() {
		s.Recovery.clearLoss()
		return nil
	}
	s.mutex.Lock()
	s.markLost(unusedCopyReason, true)
	s.mutex.Unlock()
	_, err := s.Sync()
	return err
}

// IsCopy reports whether Open can mark an otherwise intact log lost for being a copy. It writes nothing.
func IsCopy(fs disk.FS) bool {
	s := &Signer{
		fs:       fs,
		options:  Options{IsGenesisQuorum: true, Logger: slog.New(slog.DiscardHandler)},
		contents: contents{heights: map[uint64]heightRecords{}},
	}
	return s.replayLog(LogPath) == nil && s.sequence > 0 // Only detectCopy appends a record.
}

// detectRollback marks the log lost if the watermark counts more votes.
func (s *Signer) detectRollback(chainID chain.Hash) error {
	if s.options.IsReplica {
		return s.detectUnusedReplica()
	} else if s.options.Watermark == nil {
		return nil
	}
	voteCount, err := readCounter(s.options.Watermark, chainID)
	if err != nil {
		return fmt.Errorf("read signing watermark: %w", err)
	}
	if voteCount > s.contents.voteCount {
		s.MarkRestored(fmt.Sprintf("%s was rolled back: it counts %d votes, and the watermark %d",
			LogPath, s.contents.voteCount, voteCount))
		s.contents.voteCount = voteCount
	}
	return nil
}

// readCounter reads a file in the format of the watermark. It returns 0 if the file is torn or unreadable, or belongs
// to another chain.
func readCounter(file disk.File, chainID chain.Hash) (uint64, error) {
	data := make([]byte, watermarkBytes)
	if _, err := file.ReadAt(data, 0); disk.IsUnreadable(err) {
		return 0, nil
	} else if err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	r := codec.NewReader(data)
	version, markedChainID, value, checksum := r.ReadUint8(), chain.ReadHash(r), r.ReadUint64(), r.ReadUint32()
	if version != watermarkVersion || markedChainID != chainID ||
		checksum != recordlog.ComputeChecksum(data[:watermarkBytes-4]) {
		return 0, nil
	}
	return value, nil
}

func writeCounter(file disk.File, chainID chain.Hash, value uint64) error {
	w := codec.Writer{Buffer: append(make([]byte, 0, watermarkBytes), watermarkVersion)}
	chainID.EncodeTo(&w)
	w.PutUint64(value)
	w.PutUint32(recordlog.ComputeChecksum(w.Buffer))
	_, err := file.WriteAt(w.Buffer, 0)
	return err
}
