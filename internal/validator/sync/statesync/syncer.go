package statesync

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
	"github.com/wickerline/wickerline/internal/validator/sync/blocksync"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// Config connects a Syncer to its validator.
type Config struct {
	Genesis *chain.Genesis
	ChainID chain.Hash
	// Name is that of this validator or observer.
	Name string
	// StoredChanges are the epoch changes of the block log.
	StoredChanges []chain.EpochChange
	// Resolutions are the forks that release 0.3.0 has resolved, whose abandoned certificates still verify.
	Resolutions []wire.Resolution
	Ledger      *ledger.Ledger
	Verifier    chain.Verifier
	Logger      *slog.Logger
	Send        func(peer string, message wire.Message)
	// RunAsync runs job off the Syncer's thread, and then the completion that job returns on it.
	RunAsync func(job func() (completion func()))
}

// Progress describes a download. TotalBytes includes the parts that were already stored.
type Progress struct {
	Height      uint64 // Of the snapshot; 0 while no peer has offered one.
	StoredBytes int64
	TotalBytes  int64
}

func (p Progress) String() string {
	return fmt.Sprintf("snapshot of height %d: %.1f of %.1f MB",
		p.Height, float64(p.StoredBytes)/1e6, float64(p.TotalBytes)/1e6)
}

// peerRecord is the Syncer's experience with a peer.
type peerRecord struct {
	offerRequests int
	// availableAt paces requests and ends a penalty.
	availableAt time.Duration
	// lag is how much longer than expected its recent chunks have taken.
	lag       time.Duration
	hasFailed bool
}

// Syncer downloads a snapshot from peers. It is a state machine without a clock, goroutines or I/O
// of its own, and is not safe for concurrent use.
type Syncer struct {
	config        Config
	offerVerifier *offerVerifier
	now           time.Duration
	minHeight     uint64
	peers         map[string]*peerRecord
	// slowOrigins holds the peers whose offer or own parts have timed out since rateHalvings last grew.
	slowOrigins  map[string]bool
	rateHalvings int
	failure      error

	// offerRequests are the requests whose offer or manifest is awaited, oldest first.
	offerRequests []*offerRequest
	// nextOfferAt is when another peer is asked although requests are outstanding.
	nextOfferAt time.Duration
	originCount uint64 // The results of chooseOrigin so far.
	download    *download
	// runningJobs counts unfinished writes. A new download waits for them, since it lists the files.
	runningJobs    int
	hasListedParts bool
}

// NewSyncer returns an idle Syncer.
func NewSyncer(config Config) (*Syncer, error) {
	s := &Syncer{config: config, peers: map[string]*peerRecord{}, slowOrigins: map[string]bool{}}
	return s, s.resetOfferVerifier()
}

// resetOfferVerifier forgets the epochs that only offers have proved.
func (s *Syncer) resetOfferVerifier() (err error) {
	s.offerVerifier, err = newOfferVerifier(s.config.Genesis, s.config.ChainID, s.config.StoredChanges, s.config.Verifier)
	return err
}

// Advance works toward a snapshot at minHeight or above from the connected sources. It returns the
// offer once all its parts are stored. Call it after each input, at GetNextRequestTime, and a few times a second
// for the timeouts. An error is a failed write.
func (s *Syncer) Advance(now time.Duration, minHeight uint64, sources []blocksync.Source) (*Offer, error) {
	s.now, s.minHeight = now, minHeight
	if s.download != nil && s.download.offer.GetHeight() < minHeight {
		s.download = nil
	}
	switch {
	case s.failure != nil:
		return nil, s.failure
	case s.download == nil:
		s.requestOffer(sources)
		for _, request := range s.offerRequests {
			s.requestManifestChunk(request)
		}
	case s.download.isComplete():
		return s.download.offer, nil
	default:
		s.advanceDownload(sources)
	}
	return nil, nil
}

// TrustChanges takes the epoch changes of the block log, which may have grown since NewSyncer. Unless offers have
// proved the same ones, it forgets those offers: they may rest on keys that the validator has since seen retired.
func (s *Syncer) TrustChanges(stored []chain.EpochChange) error {
	s.config.StoredChanges = stored
	if slices.ContainsFunc(stored, func(change chain.EpochChange) bool {
		return s.offerVerifier.history.GetAt(change.Epoch.StartHeight).GetHash() != change.Epoch.GetHash()
	}) {
		s.Stop()
		return s.resetOfferVerifier()
	}
	return nil
}

// GetNextRequestTime returns when a peer that is paced or penalized may get a request again.
func (s *Syncer) GetNextRequestTime() (next monotonic.Optional) {
	for _, record := range s.peers {
		if record.availableAt > s.now {
			next.Set(min(record.availableAt, next.GetOr(record.availableAt)))
		}
	}
	return next
}

// Stop ends the download. Its stored parts remain for the next one.
func (s *Syncer) Stop() {
	s.download = nil
	s.offerRequests = nil
}

// IsIdle reports whether no job writes to the ledger's files.
func (s *Syncer) IsIdle() bool { return s.runningJobs == 0 }

// IsListingParts reports whether the first download has yet to find out which of its parts are stored. Later ones read
// few parts, and a faulty origin can cause any number of them.
func (s *Syncer) IsListingParts() bool { return s.download != nil && !s.hasListedParts }

// GetProgress returns the state of the download.
func (s *Syncer) GetProgress() Progress {
	if s.download == nil {
		return Progress{}
	}
	return s.download.progress
}

// GetLatestEpoch returns the latest epoch that offers have proved. Its validators may be the only
// ones that still run.
func (s *Syncer) GetLatestEpoch() *chain.Epoch { return s.offerVerifier.history.GetLatest() }

func (s *Syncer) getPeer(name string) *peerRecord {
	if s.peers[name] == nil {
		s.peers[name] = new(peerRecord)
	}
	return s.peers[name]
}

func (s *Syncer) isAvailable(source blocksync.Source) bool {
	return source.Height >= s.minHeight && s.now >= s.getPeer(source.Peer).availableAt
}

// penalizePeer also abandons the download if it depends on peer.
func (s *Syncer) penalizePeer(peer string, cause error) {
	s.config.Logger.Info("snapshot peer failed", "peer", peer, "error", cause)
	record := s.getPeer(peer)
	record.availableAt = s.now + blocksync.RetryDelay
	record.lag = 0
	record.hasFailed = true
	if s.download != nil && s.download.origin == peer {
		s.download = nil
	}
}

func findSource(sources []blocksync.Source, peer string) (source blocksync.Source, found bool) {
	if index := slices.IndexFunc(sources, func(source blocksync.Source) bool { return source.Peer == peer }); index >= 0 {
		return sources[index], true
	}
	return source, false
}

func isConnected(sources []blocksync.Source, peer string) bool {
	_, found := findSource(sources, peer)
	return found
}

// runJob runs job in the background and passes its error to complete.
func (s *Syncer) runJob(job func() error, complete func(error)) {
	s.runningJobs++
	s.config.RunAsync(func() func() {
		err := job()
		return func() {
			s.runningJobs--
			if err != nil && !errors.Is(err, ledger.ErrInvalidPart) {
				s.failure = cmp.Or(s.failure, err)
			} else {
				complete(err)
			}
		}
	})
}
