// Package importer validates a payment file as a whole and then settles its payments, each at most once.
//
// A payment's identifiers follow from its references and the firm's declaration; see package identity. The firm's index
// has every use of them up to some block, and a payment with a use is never sent. Any other is sent with its
// identifiers as idempotency keys and with the time of that block, so that the ledger covers all later uses.
package importer

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
)

// Config configures an Importer.
type Config struct {
	// Signer is the firm whose accounts the payments debit.
	Signer string
	// Client is Signer's. Without one, Validate checks only the file itself, and nothing can be submitted.
	Client *client.Client
	// Verifier is Client's.
	Verifier *client.Verifier
	Genesis  *client.Genesis
	// OpenIndex opens the firm's index. The Importer closes it whenever no call needs it; see RetainIndex.
	OpenIndex func(ctx context.Context) (*history.Index, error)
	// MaxViewAge is how long files share one read of the latest block, the declaration and the accounts. No value
	// lets a payment execute twice. With 0, each file has its own. Files wait if half of it is too short for the index to
	// catch up, so a busy service needs a few seconds.
	MaxViewAge time.Duration
	// IsService means that the caller runs FollowChain, and calls RefreshView within each MaxViewAge. Other calls then
	// wait for those, and read no blocks themselves.
	IsService bool
	// OnIndexProgress, if not nil, is called after each block that the index reads.
	OnIndexProgress func(height, lastHeight uint64)
}

// Importer imports the payments of one firm. It is safe for concurrent use.
type Importer struct {
	config Config
	// viewLock serializes the reads that replace view.
	viewLock *semaphore.Weighted
	view     atomic.Pointer[view]
	// accounts and holdWaiters are those of a service.
	accounts    followedAccounts
	holdWaiters holdWaiters

	// indexLock is held while index is in use: with a weight of 1 for lookups and updates, or with exclusiveWeight.
	indexLock *semaphore.Weighted
	// updateLock serializes the opening and the updates of index.
	updateLock     *semaphore.Weighted
	index          atomic.Pointer[history.Index]
	followedHeight atomic.Uint64
	// mutex guards retainCount, and the closing of index.
	mutex       sync.Mutex
	retainCount int
}

const exclusiveWeight = math.MaxInt64

// New returns an Importer. It opens nothing yet.
func New(config Config) *Importer {
	return &Importer{
		config: config, viewLock: semaphore.NewWeighted(1), updateLock: semaphore.NewWeighted(1),
		indexLock: semaphore.NewWeighted(exclusiveWeight),
		accounts: followedAccounts{
			freeReads: semaphore.NewWeighted(maxAccountReads), freeConfirmations: semaphore.NewWeighted(maxAccountReads),
		},
	}
}

// RetainIndex keeps the index open, from its next use until the one call of release. A service retains it while it runs.
func (m *Importer) RetainIndex() (release func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.retainCount++
	return m.releaseIndex
}

func (m *Importer) releaseIndex() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.retainCount--
	if m.retainCount > 0 {
		return
	}
	if index := m.index.Swap(nil); index != nil {
		_ = index.Close() // Each change was synced when it was committed.
	}
}

// UseLookups brings the index to minHeight, unless no endpoint has the blocks, and then calls use, which may call only
// the methods of history.Lookups. Other calls and updates run beside it.
func (m *Importer) UseLookups(ctx context.Context, minHeight uint64, use func(*history.Index) error) error {
	return m.lockIndex(ctx, minHeight, 1, use)
}

// UseIndex is UseLookups with exclusive access to the whole index. A service cannot use it.
func (m *Importer) UseIndex(ctx context.Context, minHeight uint64, use func(*history.Index) error) error {
	return m.lockIndex(ctx, minHeight, exclusiveWeight, use)
}

func (m *Importer) lockIndex(ctx context.Context, minHeight uint64, weight int64, use func(*history.Index) error) error {
	defer m.RetainIndex()()
	if m.config.IsService {
		index, err := m.waitForIndex(ctx, minHeight)
		if err != nil {
			return err
		}
		return use(index)
	}
	if index := m.index.Load(); index == nil || minHeight > 0 && !index.GetState().HasCheckedHeight(minHeight) {
		err := m.updateIndex(ctx, func(index *history.Index) error {
			if minHeight == 0 || index.GetState().HasCheckedHeight(minHeight) {
				return nil
			}
			// Concurrent calls wait for nearby heights, so one read serves them all.
			return m.advanceIndex(ctx, index, max(minHeight, m.config.Client.GetVerifiedHeight()))
		})
		if err != nil {
			return err
		}
	}
	if err := m.indexLock.Acquire(ctx, weight); err != nil {
		return err
	}
	defer m.indexLock.Release(weight)
	return use(m.index.Load())
}

// waitForIndex returns the index of a service once FollowChain has brought it to minHeight.
func (m *Importer) waitForIndex(ctx context.Context, minHeight uint64) (*history.Index, error) {
	if m.index.Load() == nil {
		if err := m.updateIndex(ctx, func(*history.Index) error { return nil }); err != nil {
			return nil, err
		}
	}
	index := m.index.Load()
	if minHeight == 0 {
		return index, nil
	}
	if err := index.WaitForHeight(ctx, minHeight); err != nil {
		return nil, fmt.Errorf("wait for the index to reach height %d: %w", minHeight, err)
	}
	return index, nil
}

// updateIndex opens the index if necessary, and calls update. The caller retains the index.
func (m *Importer) updateIndex(ctx context.Context, update func(*history.Index) error) error {
	if err := m.updateLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer m.updateLock.Release(1)
	if err := m.indexLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer m.indexLock.Release(1)
	if m.index.Load() == nil {
		if err := m.openIndex(ctx); err != nil {
			return err
		}
	}
	return update(m.index.Load())
}

func (m *Importer) getSource() history.Source {
	return history.Source{
		Client: m.config.Client, Verifier: m.config.Verifier, Genesis: m.config.Genesis,
		OnProgress: m.config.OnIndexProgress,
	}
}

func (m *Importer) openIndex(ctx context.Context) error {
	index, err := m.config.OpenIndex(ctx)
	if err != nil {
		return err
	}
	m.config.Client.AdvanceHeight(index.GetState().Height)
	index.UseKeyring(m.config.Client.GetKeyring())
	if err = index.RestoreUses(ctx, m.getSource()); err == nil {
		err = index.PrepareLookups()
	}
	if err != nil {
		return errors.Join(err, index.Close())
	}
	m.index.Store(index)
	return nil
}

// advanceIndex also checks the branch of an index that has height already.
func (m *Importer) advanceIndex(ctx context.Context, index *history.Index, height uint64) error {
	if err := index.CatchUp(ctx, m.getSource(), height); err != nil && !errors.Is(err, client.ErrPruned) {
		return fmt.Errorf("update the index, which shows the firm's earlier payments: %w", err)
	}
	return index.PrepareLookups()
}
