// Package suspension polls the suspensions of a chain's members. No block header and no entry of a firm marks one, so
// feeds carry the present list. See journal/decisions/clients/suspensions-in-feeds.md.
package suspension

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wickerline/wickerline/client"
)

const (
	// PollInterval is the time between two reads of a service.
	PollInterval = 2 * time.Second
	// maxStaleness lets a read skip the read barrier. It still demands the client's verified height.
	maxStaleness = 10 * time.Second
)

// Monitor holds the suspensions of its last successful Refresh. It is safe for concurrent use.
type Monitor struct {
	Client *client.Client

	mutex        sync.Mutex
	suspensions  []client.Suspension
	changeTimeMs int64
	// changeSignal is nil, or is closed at the next change of suspensions.
	changeSignal chan struct{}
}

// Refresh reads the suspensions in force. Calls must not overlap.
func (m *Monitor) Refresh(ctx context.Context) error {
	latest, err := client.SchemeReader{Client: m.Client}.ListSuspensions(client.WithMaxStaleness(ctx, maxStaleness))
	if err != nil && !errors.Is(err, client.ErrProtocolTooOld) {
		return fmt.Errorf("read the suspensions: %w", err)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.changeSignal != nil && !slices.Equal(latest, m.suspensions) {
		close(m.changeSignal)
		m.changeSignal = nil
	}
	for _, suspension := range latest {
		m.changeTimeMs = max(m.changeTimeMs, suspension.StartMs)
	}
	if m.suspensions != nil && !slices.Equal(latest, m.suspensions) { // No record has the time of an end.
		m.changeTimeMs = max(m.changeTimeMs, time.Now().UnixMilli())
	}
	m.suspensions = append([]client.Suspension{}, latest...)
	return nil
}

// WatchSuspensions returns the list, which is nil before the first successful Refresh and must not be modified, and a
// channel that is closed at its next change.
func (m *Monitor) WatchSuspensions() ([]client.Suspension, <-chan struct{}) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.changeSignal == nil {
		m.changeSignal = make(chan struct{})
	}
	return m.suspensions, m.changeSignal
}

// GetChangeTimeMs returns the time of the latest known change of the list, or 0.
func (m *Monitor) GetChangeTimeMs() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.changeTimeMs
}
