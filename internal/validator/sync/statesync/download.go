package statesync

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
	"github.com/wickerline/wickerline/internal/validator/sync/blocksync"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// maxTransfers lets the peers of one site fill a disk that writes 400 MB/s.
	maxTransfers = 16
	// peerBytesPerSecond stays below the rate at which a validator serves one peer.
	peerBytesPerSecond = 24 << 20
	// maxPacingCredit is how far late requests may catch up. It stays well below the burst of a server's budget.
	maxPacingCredit = 50 * time.Millisecond
	// A chunk is expected within minChunkTime, two round trips and its time at minBytesPerSecond. A peer times out once
	// its answers have taken maxLag longer than that in all; with a timeout per chunk it could answer each just in time.
	minChunkTime, maxLag = 10 * time.Millisecond, 3 * time.Second
	minBytesPerSecond    = 4 << 20
	// The rate halves, at most maxRateHalvings times, whenever the link must be the cause of the timeouts.
	maxRateHalvings = 6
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
	source blocksync.Source
	part   ledger.Part
	data   []byte
	// expectedAt is when the next chunk should arrive, if it has been requested.
	expectedAt monotonic.Optional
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

// findTransfer returns the transfer that awaits chunks from peer, or nil. Its earlier parts may still be being stored.
func (d *download) findTransfer(peer string) *transfer {
	for _, t := range d.transfers {
		if t.source.Peer == peer && !t.isReceived() {
			return t
		}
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
		s.hasListedParts = true
		d.isListed, d.progress.TotalBytes = true, sumSizes(offer.Manifest.ListParts())
		d.progress.StoredBytes = d.progress.TotalBytes - sumSizes(missing)
		for _, part := range missing {
			if part.IsFinal {
				d.sharedParts = append(d.sharedParts, part)
			} else {
				d.originParts = append(d.originParts, part)
			}
		}
		d.originParts = append(d.originParts, offer.buildRecentBlocksPart())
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
		expectedAt, isRequested := t.expectedAt.Get()
		record := s.getPeer(t.source.Peer)
		switch {
		case t.isReceived():
		case !isConnected(sources, t.source.Peer):
			s.failTransfer(d, t, errors.New("peer disconnected"))
		case isRequested && s.now > expectedAt+maxLag-record.lag:
			d.transferLimit = max(1, d.transferLimit/2)
			if t.source.Peer == d.origin {
				s.recordSlowOrigin(d.origin, sources)
			}
			s.failTransfer(d, t, fmt.Errorf("request for part %s timed out", t.part.Digest))
		case !isRequested && s.now >= record.availableAt:
			s.requestChunk(d, t)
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
		isExempt := source.Peer == d.origin &&
			!slices.ContainsFunc(d.transfers, func(t *transfer) bool { return t.source.Peer == d.origin })
		if len(*queue) == 0 || len(d.transfers) >= d.transferLimit && !isExempt {
			return
		}
		t := &transfer{source: source, part: (*queue)[0]}
		*queue, d.transfers = (*queue)[1:], append(d.transfers, t)
		s.requestChunk(d, t)
	}
}

func (s *Syncer) requestChunk(d *download, t *transfer) {
	request := t.buildRequest()
	t.expectedAt.Set(s.now + s.estimateAnswerTime(t.source, int(request.Length)))
	rateFactor := 1
	// A part that is not final may cost its encoding. A peer that has failed may be at another epoch.
	if t.part.IsFinal && !s.getPeer(t.source.Peer).hasFailed {
		rateFactor = ComputeRateFactor(d.offer.Manifest.GetNextEpoch(), s.config.Name)
	}
	s.sendPartRequest(t.source.Peer, request, rateFactor)
}

func (s *Syncer) estimateAnswerTime(source blocksync.Source, byteCount int) time.Duration {
	transmission := minChunkTime + time.Duration(byteCount)*time.Second/minBytesPerSecond
	return 2*source.RoundTrip + transmission<<s.rateHalvings
}

// recordSlowOrigin halves the expected rate once more than a third of the sources have timed out at it, which faulty
// peers cannot cause alone.
func (s *Syncer) recordSlowOrigin(peer string, sources []blocksync.Source) {
	s.slowOrigins[peer] = true
	if 3*len(s.slowOrigins) > len(sources) {
		s.rateHalvings = min(s.rateHalvings+1, maxRateHalvings)
		clear(s.slowOrigins)
	}
}

// sendPartRequest paces the next request to peer, whose budget has the result of ComputeRateFactor or more.
func (s *Syncer) sendPartRequest(peer string, request wire.PartRequest, rateFactor int) {
	record := s.getPeer(peer)
	record.availableAt = max(record.availableAt, s.now-maxPacingCredit) +
		time.Duration(ComputeRequestCost(&request, rateFactor))*time.Second/peerBytesPerSecond
	s.config.Send(peer, &request)
}

// failTransfer leaves the part to the origin. If the origin itself failed, the download ends.
func (s *Syncer) failTransfer(d *download, t *transfer, cause error) {
	d.removeTransfer(t)
	d.originParts = append(d.originParts, t.part)
	s.penalizePeer(t.source.Peer, cause)
}

// HandleChunk accepts a requested chunk, and stores its part after the last one.
func (s *Syncer) HandleChunk(now time.Duration, peer string, chunk *wire.PartChunk) {
	d := s.download
	if s.now = now; s.handleManifestChunk(peer, chunk) || d == nil {
		return
	}
	t := d.findTransfer(peer)
	if t == nil || !t.expectedAt.IsSet() || chunk.Request != t.buildRequest() {
		return
	}
	if d.isRecentBlocks(t) && len(t.data) == 0 {
		if len(chunk.Data) == 0 {
			d.removeTransfer(t)
			return
		}
		t.part.Size = readRecentBlocksSize(chunk.Data)
	}
	if len(chunk.Data) != int(t.buildRequest().Length) {
		s.failTransfer(d, t, fmt.Errorf("peer lacks part %s", t.part.Digest))
		return
	}
	t.data = append(slices.Grow(t.data, t.part.Size-len(t.data)), chunk.Data...)
	record := s.getPeer(peer)
	record.lag = max(0, record.lag+now-t.expectedAt.GetOr(now))
	t.expectedAt.Clear()
	if !t.isReceived() {
		return
	}
	if d.isRecentBlocks(t) {
		s.handleRecentBlocks(d, t)
		return
	}
	s.runJob(func() error { return s.config.Ledger.StorePart(t.part, t.data) }, func(err error) {
		if err != nil {
			s.failTransfer(d, t, err)
			return
		}
		d.removeTransfer(t)
		d.progress.StoredBytes += int64(t.part.Size)
		d.transferLimit = min(d.transferLimit+1, maxTransfers)
	})
}
