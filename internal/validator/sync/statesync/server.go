package statesync

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// ChunkBytes is the most part data in one message.
	ChunkBytes = 512 << 10

	// A server takes a snapshot at most once per snapshotInterval and holds at most maxLeases.
	snapshotInterval = time.Second
	maxLeases        = 4
	// A snapshot is released after leaseIdleTimeout without a request, and always after leaseLifetime,
	// since it keeps expired files on disk.
	leaseIdleTimeout = time.Minute
	leaseLifetime    = 2 * time.Hour
)

// lease is a snapshot that peers are downloading.
type lease struct {
	snapshot        *ledger.Snapshot
	peers           []string
	takenAt, usedAt time.Duration
	largeManifest   atomic.Pointer[largeManifest]
	// getRecentBlocks returns the result of encodeRecentBlocks, which it reads once.
	getRecentBlocks func() []byte
}

// Server answers peers' requests. It takes a snapshot of the committed state when one is requested.
// It is not safe for concurrent use, but the jobs that it returns are, and they do all the I/O.
type Server struct {
	ledger   *ledger.Ledger
	blockLog *blocklog.Store
	logger   *slog.Logger
	leases   []*lease // Oldest first.
	// maxInlineBytes is the largest manifest that an offer holds.
	maxInlineBytes int
}

// NewServer returns a server without snapshots.
func NewServer(source *ledger.Ledger, blockLog *blocklog.Store, logger *slog.Logger) *Server {
	return &Server{ledger: source, blockLog: blockLog, logger: logger, maxInlineBytes: maxInlineManifestBytes}
}

// AnswerSnapshotRequest returns the job that builds the offer.
func (s *Server) AnswerSnapshotRequest(
	now time.Duration, peer string, request *wire.SnapshotRequest,
) func() wire.Message {
	decline := func() wire.Message { return new(wire.SnapshotOffer) }
	if s.ledger.GetHeight() < max(1, request.MinHeight) {
		return decline
	}
	for _, held := range s.leases {
		held.peers = slices.DeleteFunc(held.peers, func(other string) bool { return other == peer })
	}
	if count := len(s.leases); count == 0 || now >= s.leases[count-1].takenAt+snapshotInterval {
		s.releaseLeases(func(held *lease) bool { return len(held.peers) == 0 })
		if len(s.leases) == maxLeases {
			leastRecentlyUsed := slices.MinFunc(s.leases, func(a, b *lease) int {
				return cmp.Compare(a.usedAt, b.usedAt)
			})
			s.releaseLeases(func(held *lease) bool { return held == leastRecentlyUsed })
		}
		s.leases = append(s.leases, s.takeLease(now))
	}
	newest := s.leases[len(s.leases)-1]
	newest.peers, newest.usedAt = append(newest.peers, peer), now
	manifest := newest.snapshot.Manifest
	if manifest.GetHeader().Height < request.MinHeight {
		return decline
	}
	return func() wire.Message {
		offer, err := buildOffer(manifest, s.blockLog, request.EpochNumber)
		if err != nil {
			s.logger.Debug("snapshot not offered", "peer", peer, "error", err)
			return decline()
		}
		if len(offer.Manifest) > s.maxInlineBytes {
			newest.offerByReference(offer)
		}
		return offer
	}
}

func (s *Server) takeLease(now time.Duration) *lease {
	snapshot := s.ledger.TakeSnapshot()
	rules, _ := s.ledger.GetGovernance()
	return &lease{snapshot: snapshot, takenAt: now, getRecentBlocks: sync.OnceValue(func() []byte {
		return encodeRecentBlocks(s.blockLog, snapshot.Manifest.GetHeader(), rules.PipelineDepth)
	})}
}

// AnswerPartRequest returns the job that reads the chunk, from the peer's snapshot or from any file.
func (s *Server) AnswerPartRequest(now time.Duration, peer string, request *wire.PartRequest) func() wire.Message {
	var snapshot *ledger.Snapshot
	for _, held := range s.leases {
		if slices.Contains(held.peers, peer) {
			snapshot, held.usedAt = held.snapshot, now
			if data := held.readManifest(request); data != nil {
				return func() wire.Message { return &wire.PartChunk{Request: *request, Data: data} }
			}
			if request.Digest == snapshot.Manifest.GetHeader().ComputeHash() {
				return func() wire.Message {
					return &wire.PartChunk{Request: *request, Data: sliceChunk(held.getRecentBlocks(), request)}
				}
			}
		}
	}
	return func() wire.Message {
		data, err := s.ledger.ReadPart(snapshot, request.Digest, int64(request.Offset),
			int(min(request.Length, ChunkBytes)))
		if err != nil {
			s.logger.Warn("snapshot part not served", "peer", peer, "error", err)
		}
		return &wire.PartChunk{Request: *request, Data: data}
	}
}

// ExpireLeases releases the snapshots that are idle or too old.
func (s *Server) ExpireLeases(now time.Duration) {
	s.releaseLeases(func(held *lease) bool {
		return now >= min(held.usedAt+leaseIdleTimeout, held.takenAt+leaseLifetime)
	})
}

func (s *Server) releaseLeases(shouldRelease func(*lease) bool) {
	s.leases = slices.DeleteFunc(s.leases, func(held *lease) bool {
		isReleased := shouldRelease(held)
		if isReleased {
			s.ledger.ReleaseSnapshot(held.snapshot)
		}
		return isReleased
	})
}
