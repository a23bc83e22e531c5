package statesync

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/validator/blocksync"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	maxTransfers = 8
	// maxAttempts is how often one chunk is requested from one peer.
	maxAttempts = 2
	// peerBytesPerSecond stays below the rate at which a validator serves one peer.
	peerBytesPerSecond = 24 << 20
	// A chunk is expected within minChunkTime, two round trips and its time at minBytesPerSecond. A peer is
	// replaced once its chunks have taken maxLag longer than that in all, or it could answer each just in time.
	minChunkTime, maxLag = 10 * time.Millisecond, 3 * time.Second
	minBytesPerSecond    = 4 << 20
	// The expected time doubles after every slowOriginsPerDoubling slow origins, since the link may be the cause.
	slowOriginsPerDoubling, maxDoublings = 2, 10
)

// download is the progress of one offer. Its origin, the peer that made the offer, holds every part;
// other peers are likely to hold the final ones.
type download struct {
	offer    *Offer
	origin   string
	progress Progress
	isListed bool // The missing parts are known.
	// The missing parts that no transfer has taken.
	originParts, sharedParts []ledger.Part
	transfers                []*transfer
	// transferLimit grows with each stored part and halves after a timeout.
	transferLimit int
}

// transfer fetches one part from one peer, who is thus to blame if the part is invalid.
type transfer struct {
	source   blocksync.Source
	part     ledger.Part
	data     []byte
	attempts int           // For the next chunk.
	deadline time.Duration // Of the last attempt.
	// requestedAt is the time of the first attempt.
	requestedAt time.Duration
}

func (t *transfer) buildRequest() wire.PartRequest {
	return wire.PartRequest{
		Digest: t.part.Digest, Offset: uint32(len(t.data)), Length: uint32(min(ChunkBytes, t.part.Size-len(t.data))),
	}
}

func (t *transfer) isReceived() bool { return len(t.data) == t.part.Size }

func (d *download) isComplete() bool {
	return d.isListed && len(d.originParts)+len(d.sharedParts)+len(d.transfers) == 0
}

func (d *download) findTransfer(peer string) *transfer {
	if index := slices.IndexFunc(d.transfers, func(t *transfer) bool { return t.source.Peer == peer }); index >= 0 {
		return d.transfers[index]
	}
	return nil
}

func (d *download) removeTransfer(removed *transfer) {
	d.transfers = slices.DeleteFunc(d.transfers, func(t *transfer) bool { return t == removed })
}

func (s *Syncer) beginDownload(origin string, offer *Offer) {
	d := &download{offer: offer, origin: origin, progress: Progress{Height: offer.GetHeight()}, transferLimit: 2}
	s.download = d
	var missing []ledger.Part
	s.runJob(func() (err error) {
		missing, err = s.config.Ledger.BeginDownload(offer.Manifest)
		return err
	}, func(error) {
		d.isListed, d.progress.TotalBytes = true, sumSizes(offer.Manifest.ListParts())
		d.progress.StoredBytes = d.progress.TotalBytes - sumSizes(missing)
		for _, part := range missing {
			if part.IsFinal {
				d.sharedParts = append(d.sharedParts, part)
			} else {
				d.originParts = append(d.originParts, part)
			}
		}
		s.config.Logger.Info("snapshot download started", "peer", origin, "height", d.progress.Height,
			"total_bytes", d.progress.TotalBytes, "stored_bytes", d.progress.StoredBytes)
	})
}

func sumSizes(parts []ledger.Part) (byteCount int64) {
	for _, part := range parts {
		byteCount += int64(part.Size)
	}
	return byteCount
}

func (s *Syncer) advanceDownload(sources []blocksync.Source) {
	d := s.download
	for _, t := range slices.Clone(d.transfers) {
		isOverdue := t.attempts > 0 && s.now >= t.deadline
		if isOverdue {
			s.timeoutDoublings, d.transferLimit = min(s.timeoutDoublings+1, maxTimeoutDoublings), max(1, d.transferLimit/2)
		}
		switch {
		case t.isReceived():
		case !isConnected(sources, t.source.Peer):
			s.failTransfer(d, t, errors.New("peer disconnected"))
		case isOverdue && t.attempts == maxAttempts:
			s.failTransfer(d, t, fmt.Errorf("request for part %s timed out", t.part.Digest))
		case isOverdue || t.attempts == 0 && s.now >= s.getPeer(t.source.Peer).availableAt:
			s.requestChunk(t)
		}
	}
	if !isConnected(sources, d.origin) && len(d.originParts)+len(d.sharedParts) > 0 {
		s.download = nil
	}
	if s.download != nil {
		s.startTransfers(sources)
	}
}

// startTransfers gives parts to idle peers: first to the origin, then to the nearest.
func (s *Syncer) startTransfers(sources []blocksync.Source) {
	d := s.download
	idle := slices.DeleteFunc(slices.Clone(sources), func(source blocksync.Source) bool {
		return s.now < s.getPeer(source.Peer).availableAt || d.findTransfer(source.Peer) != nil ||
			source.Peer != d.origin && !s.isAvailable(source)
	})
	getRank := func(source blocksync.Source) time.Duration {
		if source.Peer == d.origin {
			return -1
		}
		return source.RoundTrip
	}
	slices.SortStableFunc(idle, func(a, b blocksync.Source) int { return cmp.Compare(getRank(a), getRank(b)) })
	for _, source := range idle {
		queue := &d.sharedParts
		if source.Peer == d.origin && len(d.originParts) > 0 {
			queue = &d.originParts
		}
		// The origin is exempt from the limit, or peers that lack parts could keep it idle.
		if len(*queue) == 0 || len(d.transfers) >= d.transferLimit && source.Peer != d.origin {
			return
		}
		t := &transfer{source: source, part: (*queue)[0]}
		*queue, d.transfers = (*queue)[1:], append(d.transfers, t)
		s.requestChunk(t)
	}
}

func (s *Syncer) requestChunk(t *transfer) {
	if t.attempts == 0 {
		t.requestedAt = s.now
	}
	t.attempts, t.deadline = t.attempts+1, s.computeDeadline(t.source)
	s.sendPartRequest(t.source.Peer, t.buildRequest())
}

func (s *Syncer) sendPartRequest(peer string, request wire.PartRequest) {
	s.getPeer(peer).availableAt = s.now + time.Duration(request.Length)*time.Second/peerBytesPerSecond
	s.config.Send(peer, &request)
}

// failTransfer leaves the part to the origin. If the origin itself failed, the download ends.
func (s *Syncer) failTransfer(d *download, t *transfer, cause error) {
	d.removeTransfer(t)
	d.originParts = append(d.originParts, t.part)
	s.penalizePeer(t.source.Peer, cause)
}

var errTooSlow = errors.New("peer serves the snapshot too slowly")

// recordChunkTime takes a chunk of t that has just arrived, and reports whether its sender is too slow.
func (s *Syncer) recordChunkTime(t *transfer, byteCount int) (isTooSlow bool) {
	expected := minChunkTime + 2*t.source.RoundTrip + time.Duration(byteCount)*time.Second/minBytesPerSecond
	expected <<= min(s.slowOriginCount/slowOriginsPerDoubling, maxDoublings)
	record := s.getPeer(t.source.Peer)
	if record.lag = max(0, record.lag+s.now-t.requestedAt-expected); record.lag <= maxLag {
		return false
	}
	if record.lag = 0; t.source.Peer == s.download.origin {
		s.slowOriginCount++
	}
	return true
}

// HandleChunk accepts a requested chunk, and stores its part after the last one.
func (s *Syncer) HandleChunk(now time.Duration, peer string, chunk *wire.PartChunk) {
	d := s.download
	if s.now = now; s.handleManifestChunk(peer, chunk) || d == nil {
		return
	}
	t := d.findTransfer(peer)
	if t == nil || t.attempts == 0 || chunk.Request != t.buildRequest() {
		return
	}
	if len(chunk.Data) != int(chunk.Request.Length) {
		s.failTransfer(d, t, fmt.Errorf("peer lacks part %s", t.part.Digest))
		return
	}
	t.data, t.attempts = append(slices.Grow(t.data, t.part.Size-len(t.data)), chunk.Data...), 0
	isTooSlow := s.recordChunkTime(t, len(chunk.Data))
	if !t.isReceived() {
		if isTooSlow {
			s.failTransfer(d, t, errTooSlow)
		}
		return
	}
	if isTooSlow {
		s.penalizePeer(peer, errTooSlow) // The part is still stored.
	}
	s.runJob(func() error { return s.config.Ledger.StorePart(t.part, t.data) }, func(err error) {
		if err != nil {
			s.failTransfer(d, t, err)
			return
		}
		d.removeTransfer(t)
		d.progress.StoredBytes += int64(t.part.Size)
		s.timeoutDoublings, d.transferLimit = max(0, s.timeoutDoublings-1), min(d.transferLimit+1, maxTransfers)
	})
}
