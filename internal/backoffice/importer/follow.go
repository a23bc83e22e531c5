package importer

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
)

// FollowChain indexes each block as it arrives, until ctx ends or a read fails. It needs Config.IsService.
func (m *Importer) FollowChain(ctx context.Context) error {
	return m.UseLookups(ctx, 0, func(index *history.Index) error {
		m.followedHeight.Store(index.GetState().Height)
		return index.Follow(ctx, m.getSource(), func(block *client.CommittedBlock, entries []client.Entry) {
			m.followedHeight.Store(block.Header.Height)
			m.config.Client.AdvanceHeight(block.Header.Height)
			m.accounts.removeChangedAccounts(block)
			m.holdWaiters.signalEndedHolds(block.Header.TimeMs, entries)
		})
	})
}

// GetFollowedHeight returns the height that FollowChain has reached. It waits for no lock, and so for no disk.
func (m *Importer) GetFollowedHeight() uint64 { return m.followedHeight.Load() }

// RefreshView reads the state against which the next files are validated, once the index has reached it. It needs
// Config.IsService.
func (m *Importer) RefreshView(ctx context.Context) error {
	defer m.RetainIndex()()
	latest, err := m.readView(ctx)
	if err == nil {
		m.view.Store(latest)
	}
	return err
}

// CheckEncryptionKeys returns an error that matches client.ErrNoEncryptionKey if the client lacks the firm's encryption
// key or its blinding key. It follows a successful RefreshView.
func (m *Importer) CheckEncryptionKeys(ctx context.Context) error {
	v := m.view.Load()
	if v.blindingErr != nil {
		return fmt.Errorf("%w: %w", client.ErrNoEncryptionKey, v.blindingErr)
	}
	return v.probeEncryption(ctx, m.config.Client)
}

// maxClockLead is the longest wait for the creation time of a payment from a machine whose clock is ahead.
const maxClockLead = 2 * time.Second

func (v *fileValidator) waitForCreationTime(writtenAtMs int64) error {
	if lead := writtenAtMs - v.nowMs; !v.IsService || lead <= 0 || lead > maxClockLead.Milliseconds() {
		return nil
	}
	select {
	case <-time.After(time.Until(time.UnixMilli(writtenAtMs))):
		v.nowMs = writtenAtMs
		return nil
	case <-v.ctx.Done():
		return v.ctx.Err()
	}
}

// waitForStartTime clears the NotBeforeMs of i once a block has that time, if the local clock has reached it or is
// about to. The block of a service's view is up to some seconds old.
func (v *fileValidator) waitForStartTime(i *instruction) error {
	if !v.IsService || i.NotBeforeMs <= v.blockTimeMs || i.NotBeforeMs > v.nowMs+maxClockLead.Milliseconds() {
		return nil
	}
	return v.importer.UseLookups(v.ctx, 0, func(index *history.Index) error {
		for state := index.GetState(); state.TimeMs < i.NotBeforeMs; state = index.GetState() {
			if err := index.WaitForHeight(v.ctx, state.Height+1); err != nil {
				return fmt.Errorf("wait for a block from %s on: %w", formatTime(i.NotBeforeMs), err)
			}
		}
		v.nowMs = max(v.nowMs, i.NotBeforeMs)
		i.NotBeforeMs = 0
		return nil
	})
}

// holdWaiters holds the calls that wait for the ends of the firm's own holds, so that a block wakes only those that it
// concerns.
type holdWaiters struct {
	mutex   sync.Mutex
	waiters map[*holdWaiter]struct{}
}

type holdWaiter struct {
	hold *client.Entry
	// signal has an element once a block may have ended hold.
	signal chan struct{}
}

func (h *holdWaiters) addWaiter(hold *client.Entry) (signal <-chan struct{}, remove func()) {
	waiter := &holdWaiter{hold, make(chan struct{}, 1)}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.waiters == nil {
		h.waiters = make(map[*holdWaiter]struct{})
	}
	h.waiters[waiter] = struct{}{}
	return waiter.signal, func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		delete(h.waiters, waiter)
	}
}

func (h *holdWaiters) signalEndedHolds(timeMs int64, entries []client.Entry) {
	isAnswered := make(map[string]bool)
	for index := range entries {
		if entries[index].Kind.IsHoldAnswer() {
			isAnswered[entries[index].OriginalID] = true
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for waiter := range h.waiters {
		if waiter.hold.ExpiresAtMs <= timeMs || isAnswered[waiter.hold.ID] {
			select {
			case waiter.signal <- struct{}{}:
			default:
			}
		}
	}
}

// WaitForHolds updates the results of Submit that are held, as their holds end, until ctx ends. A result that it cannot
// update remains true as of an earlier block. It needs Config.IsService.
func (f *File) WaitForHolds(ctx context.Context, results []*Result) {
	r := &run{File: f, payer: f.importer.config.Client}
	var waiters sync.WaitGroup
	for _, result := range results {
		if result.Outcome == OutcomeHeld && !result.instruction.isAnswer() {
			waiters.Go(func() {
				if status, err := r.waitForHold(ctx, result); err == nil && status.Position.Height != 0 {
					result.Status = status
				}
			})
		}
	}
	waiters.Wait()
}

// waitForHold returns the status that a repeat of the payment has once its hold has ended.
func (r *run) waitForHold(ctx context.Context, result *Result) (Status, error) {
	err := r.importer.UseLookups(ctx, result.Position.Height, func(index *history.Index) error {
		hold, err := index.FindUseAt(result.Position)
		if hold == nil {
			return err
		}
		signal, remove := r.importer.holdWaiters.addWaiter(&hold.Entry)
		defer remove()
		for {
			if end, err := index.FindHoldEnd(&hold.Entry); err != nil || end != (history.HoldEnd{}) {
				return err
			}
			select {
			case <-signal:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	})
	if err != nil {
		return Status{}, err
	}
	found, _, err := r.resolveAtHeight(ctx, result.instruction, 0)
	if err != nil {
		return Status{}, err
	}
	return r.bindIdentifiers(ctx, result.instruction, found)
}
