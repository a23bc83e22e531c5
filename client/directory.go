package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/sdk/apiaddress"
	"github.com/wickerline/wickerline/internal/sdk/submission"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

const (
	// The directory is refreshed at intervals that double from the first to the second, and sooner in an outage.
	minRefreshInterval = 2 * time.Second
	maxRefreshInterval = 5 * time.Minute
	refreshTimeout     = 10 * time.Second
	// peerSearchDelay is how long a client without published addresses waits for its configured endpoints.
	peerSearchDelay   = 500 * time.Millisecond
	peerTimeout       = 2 * time.Second
	peerSearchWorkers = 8
	// peerSearchCount addresses end a search. Any of them can list the rest.
	peerSearchCount = 3
	// otherSiteRoundTrip stands in for the distance of an address that came from a peer port.
	otherSiteRoundTrip = 500 * time.Millisecond
)

// directoryEntry is a published address with the estimated round trip to it.
type directoryEntry struct {
	record    *chain.APIAddress
	roundTrip time.Duration
	// isCached marks an entry of the cache file that no validator has listed to this process.
	isCached bool
}

// isReplacedBy reports whether next, another valid entry of the firm, is the later one. The time of a record comes from
// the firm's clock, which may have been ahead, so it decides only between records that validators list now, and only
// if it has passed.
func (e directoryEntry) isReplacedBy(next directoryEntry) bool {
	return e.record == nil || e.isCached || e.record.IssuedAtMs < next.record.IssuedAtMs ||
		e.record.IssuedAtMs > time.Now().UnixMilli()
}

// directory learns the API addresses that firms have published: from the cache file, from any validator's API, or,
// if none answers, from the certificates on the validators' peer ports.
type directory struct {
	client       *Client
	startOnce    sync.Once
	outageSignal chan struct{}
	// publishMutex keeps an older list from replacing a newer one in the submitter.
	publishMutex sync.Mutex

	mutex   sync.Mutex
	entries map[string]directoryEntry // By firm. Their signatures are verified.
	// changeSignal is closed when endpoints are added or the first refresh ends, and nil after that.
	changeSignal chan struct{}
}

func newDirectory(c *Client) *directory {
	d := &directory{client: c, outageSignal: make(chan struct{}, 1), entries: map[string]directoryEntry{}}
	if !c.config.DisableFallback {
		d.changeSignal = make(chan struct{})
	}
	return d
}

// start begins the refreshes, at the client's first use.
func (d *directory) start() {
	if !d.client.config.DisableFallback {
		d.startOnce.Do(func() { go d.refreshPeriodically(d.client.ctx) })
	}
}

// reportOutage asks for an early refresh, since no known endpoint works.
func (d *directory) reportOutage() {
	select {
	case d.outageSignal <- struct{}{}:
	default:
	}
}

// getChangeSignal returns a channel that is closed when endpoints may have been added, or nil if none are expected.
func (d *directory) getChangeSignal() <-chan struct{} {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.changeSignal
}

func (d *directory) signalChange(isLast bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.changeSignal != nil {
		close(d.changeSignal)
		if d.changeSignal = nil; !isLast {
			d.changeSignal = make(chan struct{})
		}
	}
}

func (d *directory) refreshPeriodically(ctx context.Context) {
	interval, outageInterval := minRefreshInterval, minRefreshInterval
	for refreshCount := 0; ; refreshCount++ {
		if d.refresh(ctx, refreshCount) {
			outageInterval = minRefreshInterval
		}
		d.signalChange(true)
		if !waitForDelay(ctx, outageInterval) {
			return
		}
		interval, outageInterval = min(2*interval, maxRefreshInterval), min(2*outageInterval, time.Minute)
		if len(d.listEntries()) >= len(d.client.config.Verifier.GetLatestEpoch().Validators) {
			interval = maxRefreshInterval
		}
		select {
		case <-d.outageSignal:
		case <-time.After(interval):
		case <-ctx.Done():
			return
		}
	}
}

// refresh reports whether a validator's API has answered.
func (d *directory) refresh(ctx context.Context, refreshCount int) bool {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	searchPeers := sync.OnceFunc(func() { d.searchPeers(ctx) })
	if len(d.listEntries()) == 0 {
		defer time.AfterFunc(peerSearchDelay, searchPeers).Stop()
	}
	if d.fetchList(ctx, refreshCount) {
		return true
	}
	searchPeers()
	return d.fetchList(ctx, refreshCount)
}

// fetchList starts at another endpoint on each of a few refreshes, so that one cannot withhold the addresses.
func (d *directory) fetchList(ctx context.Context, refreshCount int) (isAnswered bool) {
	c := d.client
	round := readRound[[]*apiv1.ApiAddress]{client: c, firstIndex: refreshCount % peerSearchCount, isDirectory: true}
	lists, failures := round.run(ctx, func(ctx context.Context, e *endpoint) ([]*apiv1.ApiAddress, error) {
		response, err := e.getService().ListApiAddresses(ctx, &apiv1.ListApiAddressesRequest{Site: d.findOwnSite()})
		return response.GetAddresses(), err
	})
	if len(lists) == 0 {
		_, isRefused := errors.AsType[*RefusalError](errors.Join(failures...))
		return isRefused
	}
	var entries []directoryEntry
	for _, address := range lists[0][:min(len(lists[0]), chain.MaxValidators)] {
		if record, err := codec.Decode(address.GetRecord(), chain.ReadAPIAddress); err == nil {
			entries = append(
				entries,
				directoryEntry{record: record, roundTrip: time.Duration(address.GetRoundTripUs()) * time.Microsecond},
			)
		}
	}
	d.addEntries(entries)
	c.cache.save()
	return true
}

func (d *directory) findOwnSite() string {
	epoch := d.client.config.Verifier.GetLatestEpoch()
	if index, isMember := epoch.FindValidator(d.client.config.Signer); isMember {
		return epoch.Validators[index].Site
	}
	return ""
}

// searchPeers reads addresses from peer ports, in random order but with a few of the own site first.
func (d *directory) searchPeers(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	validators, site := slices.Clone(d.client.config.Verifier.GetLatestEpoch().Validators), d.findOwnSite()
	rand.Shuffle(len(validators), func(a, b int) { validators[a], validators[b] = validators[b], validators[a] })
	for index, nearCount := 0, 0; index < len(validators) && nearCount < peerSearchWorkers/2; index++ {
		if validators[index].Site == site {
			validators[index], validators[nearCount] = validators[nearCount], validators[index]
			nearCount++
		}
	}
	var group errgroup.Group
	var foundCount atomic.Int64
	group.SetLimit(peerSearchWorkers)
	for _, validator := range validators {
		group.Go(func() error {
			var entries []directoryEntry
			for _, record := range d.readPeerCertificate(ctx, validator.PeerAddress) {
				entries = append(entries, directoryEntry{record: record})
				if validator.Site != site {
					entries[len(entries)-1].roundTrip = otherSiteRoundTrip
				}
			}
			if len(entries) > 0 && d.addEntries(entries) && foundCount.Add(1) >= peerSearchCount {
				cancel()
			}
			return nil
		})
	}
	_ = group.Wait() // The workers return no error.
}

// readPeerCertificate ends the handshake as soon as it has the certificate, whose records prove themselves.
func (d *directory) readPeerCertificate(ctx context.Context, address string) (records []*chain.APIAddress) {
	if ctx.Err() != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	connection, err := new(connectionSet).dial(ctx, d.client, "tcp", address)
	if err != nil {
		return nil
	}
	defer connection.Close()
	readRecords := func(state tls.ConnectionState) error {
		records = apiaddress.ReadCertificate(state.PeerCertificates[0])
		return errors.New("only the certificate was needed")
	}
	config := &tls.Config{MinVersion: tls.VersionTLS13, InsecureSkipVerify: true, VerifyConnection: readRecords}
	_ = tls.Client(connection, config).HandshakeContext(ctx) // It always fails.
	return records
}

// addEntries keeps each firm's latest valid entry, and reports whether it has found a valid one.
func (d *directory) addEntries(entries []directoryEntry) bool {
	verifier := d.client.config.Verifier
	epoch := verifier.GetLatestEpoch()
	d.mutex.Lock()
	maps.DeleteFunc(d.entries, func(_ string, known directoryEntry) bool {
		return apiaddress.ResolveURL(known.record, epoch) == ""
	})
	var unverified []directoryEntry
	var checks []chain.SignatureCheck
	isAnyValid := false
	for _, entry := range entries {
		if known := d.entries[entry.record.Firm].record; known != nil && *known == *entry.record {
			d.entries[known.Firm], isAnyValid = entry, true
		} else if apiaddress.ResolveURL(entry.record, epoch) != "" {
			unverified = append(unverified, entry)
			checks = append(checks, entry.record.GetSignatureCheck(verifier.chainID))
		}
	}
	for index, isValid := range verifier.signatures.VerifyEach(checks) {
		entry := unverified[index]
		if isValid && d.entries[entry.record.Firm].isReplacedBy(entry) {
			d.entries[entry.record.Firm], isAnyValid = entry, true
		}
	}
	d.mutex.Unlock()
	d.publishEndpoints(epoch)
	d.signalChange(false)
	return isAnyValid
}

func (d *directory) publishEndpoints(epoch *Epoch) {
	d.publishMutex.Lock()
	defer d.publishMutex.Unlock()
	var published []submission.PublishedEndpoint
	for _, entry := range d.listEntries() {
		// A client without a key cannot use TLS, and so skips such an address.
		if e, err := d.client.endpoints.addEndpoint(apiaddress.ResolveURL(entry.record, epoch)); err == nil {
			published = append(published, submission.PublishedEndpoint{Address: e.url, RoundTrip: entry.roundTrip})
		}
	}
	d.client.submitter.setPublishedEndpoints(published)
}

func (d *directory) listEntries() []directoryEntry {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.SortedFunc(maps.Values(d.entries), func(a, b directoryEntry) int {
		return cmp.Compare(a.record.Firm, b.record.Firm)
	})
}
