package importer

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
)

// ErrProtocolTooOld means that the ledger has no idempotency keys yet. Nothing was sent.
var ErrProtocolTooOld = errors.New("payment files need protocol 5")

// view is the state of the chain against which files are validated. Only its caches change.
type view struct {
	readAt time.Time
	scheme identity.Scheme
	// blindingErr is why scheme cannot derive idempotency keys, or nil.
	blindingErr error
	// latestHeight and blockTimeMs are those of the latest block, before which nothing can settle.
	latestHeight uint64
	blockTimeMs  int64
	// checkedThroughMs is a block time through which scheme is the firm's, and the index has all blocks that it can get.
	checkedThroughMs int64
	// protocol has the rules of the latest block.
	protocol  chain.Protocol
	retention time.Duration
	// cutoffMs is the ledger's retention cutoff in the block of blockTimeMs.
	cutoffMs int64
	// indexState is that of the index after its update.
	indexState history.State

	accounts accountCache
	// encryptionErr points to the result of a completed probeEncryption, or is nil.
	encryptionErr atomic.Pointer[error]
}

// loadView returns a view that was read at most Config.MaxViewAge before the call. The caller retains the index.
func (m *Importer) loadView(ctx context.Context) (*view, error) {
	if m.config.Client == nil {
		return &view{scheme: identity.Scheme{Firm: m.config.Signer}, blockTimeMs: time.Now().UnixMilli()}, nil
	}
	calledAt := time.Now()
	findRecentView := func(maxAge time.Duration) *view {
		if cached := m.view.Load(); cached != nil && calledAt.Sub(cached.readAt) < maxAge {
			return cached
		}
		return nil
	}
	if m.config.IsService {
		if cached := findRecentView(m.config.MaxViewAge); cached != nil {
			return cached, nil
		}
		return nil, fmt.Errorf("the index has not reached the latest block within the last %v", m.config.MaxViewAge)
	}
	// From half that age on, one call replaces the view while the others go on using it.
	refreshAge := m.config.MaxViewAge / 2
	if cached := findRecentView(refreshAge); cached != nil {
		return cached, nil
	}
	if !m.viewLock.TryAcquire(1) {
		if cached := findRecentView(m.config.MaxViewAge); cached != nil {
			return cached, nil
		}
		if err := m.viewLock.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		refreshAge = m.config.MaxViewAge
	}
	defer m.viewLock.Release(1)
	if cached := findRecentView(refreshAge); cached != nil {
		return cached, nil
	}
	latest, err := m.readView(ctx)
	if err == nil {
		m.view.Store(latest)
	}
	return latest, err
}

func (m *Importer) readView(ctx context.Context) (*view, error) {
	// Opening the index may wait for another process, and raises the height below which no validator may answer.
	if err := m.UseLookups(ctx, 0, func(*history.Index) error { return nil }); err != nil {
		return nil, err
	}
	v := &view{readAt: time.Now(), scheme: identity.Scheme{Firm: m.config.Signer}}
	payer := m.config.Client
	latest, err := payer.GetCommit(ctx, 0)
	if err == nil {
		_, err = payer.FetchLatestEpoch(ctx) // A vote may have changed the ID retention.
	}
	if err != nil {
		return nil, fmt.Errorf("read the latest block: %w", err)
	}
	v.latestHeight = latest.Header.Height
	v.blockTimeMs = latest.Header.TimeMs
	v.cutoffMs = m.computeCutoff(latest.Header)
	v.retention = time.Duration(m.config.Verifier.GetLatestEpoch().Parameters.IDRetentionMs) * time.Millisecond
	if v.protocol = m.findProtocol(v.latestHeight); !v.protocol.HasPaymentIdentity {
		return nil, fmt.Errorf("%w, and the chain runs protocol %d; use release 0.3.0 until its members activate "+
			"protocol 5", ErrProtocolTooOld, v.protocol.Version)
	}
	declaration, declarationHeight, err := payer.GetDeclaration(ctx, m.config.Signer)
	if err != nil {
		return nil, fmt.Errorf("read the firm's declaration of its identifiers: %w", err)
	}
	v.scheme.Declaration = declaration
	v.blindingErr = v.scheme.UseKeyring(payer.GetKeyring())
	if previous := m.view.Load(); previous != nil && previous.scheme.Declaration == declaration {
		v.scheme.MissingSecretUntilMs = previous.scheme.MissingSecretUntilMs
	} else if err := FindMissingSecret(ctx, payer, &v.scheme); err != nil {
		return nil, err
	}
	// The index's own time may follow a later declaration, which the ledger must be able to notice.
	v.checkedThroughMs = max(v.blockTimeMs, declaration.TimeMs)
	if declaration.TimeMs > v.blockTimeMs {
		v.latestHeight = declarationHeight
	}
	if m.config.IsService {
		return v, m.UseLookups(ctx, v.latestHeight, func(index *history.Index) error {
			v.indexState = index.GetState()
			return nil
		})
	}
	return v, m.updateIndex(ctx, func(index *history.Index) error {
		err := m.advanceIndex(ctx, index, v.latestHeight)
		v.indexState = index.GetState()
		return err
	})
}

// FindMissingSecret sets the MissingSecretUntilMs of scheme, which has its declaration, for the keyring of payer.
func FindMissingSecret(ctx context.Context, payer *client.Client, scheme *identity.Scheme) error {
	if scheme.Declaration.TimeMs == 0 {
		return nil
	}
	formerKeys, err := client.SchemeReader{Client: payer}.ListFormerBlindingKeys(ctx, scheme.Firm)
	if err != nil {
		return fmt.Errorf("read the firm's former blinding keys: %w", err)
	}
	for _, former := range formerKeys {
		if _, err := payer.GetKeyring().NewBlinder(former.Key); err != nil {
			scheme.MissingSecretUntilMs = former.EndMs
		}
	}
	return nil
}

// findProtocol returns the rules of the block at height. An epoch that is only announced does not apply yet.
func (m *Importer) findProtocol(height uint64) chain.Protocol {
	parameters := m.config.Genesis.Parameters
	for _, change := range m.config.Verifier.ListEpochChanges(math.MaxUint64) {
		if change.Epoch.StartHeight <= height {
			parameters = change.Epoch.Parameters
		}
	}
	return parameters.GetProtocol()
}

// computeCutoff returns the ledger's retention cutoff in the block with header. Unlike client.Verifier.ComputeIDHorizonMs,
// it ignores later blocks, which the index may lack.
func (m *Importer) computeCutoff(header *chain.Header) (cutoffMs int64) {
	retentionMs := m.config.Genesis.Parameters.IDRetentionMs
	for _, change := range m.config.Verifier.ListEpochChanges(math.MaxUint64) {
		if announcement := change.Commit.Header; announcement.Height < header.Height {
			cutoffMs = max(cutoffMs, announcement.TimeMs-retentionMs)
			retentionMs = change.Epoch.Parameters.IDRetentionMs
		}
	}
	return max(cutoffMs, header.TimeMs-retentionMs)
}

var errPublicMemos = errors.New("the client publishes memos, and an import sends only encrypted details")

// probeEncryption returns why payer cannot send private details, or nil.
func (v *view) probeEncryption(ctx context.Context, payer *client.Client) error {
	if cached := v.encryptionErr.Load(); cached != nil { // A lock would make a call wait beyond its context.
		return *cached
	}
	probe := client.NewTransfer(v.scheme.Firm+"/a", v.scheme.Firm+"/b", 1, "EUR")
	probe.Memo = "probe"
	probe, err := payer.EncryptDetails(ctx, probe)
	if err == nil && probe.Memo != "" {
		err = errPublicMemos
	}
	if ctx.Err() == nil {
		v.encryptionErr.Store(&err)
	}
	return err
}
