package transport

import (
	"slices"
	"sync/atomic"
	"time"
)

// duplicatePeriod is how long a refusal shows that two processes run with one key. The refused one dials again within
// maxBackoff for as long as both do.
const duplicatePeriod = 5 * maxBackoff

// Duplicates says which keys two processes use now.
type Duplicates struct {
	// IsRefused means that a peer refuses this process, because it is connected to another with this validator's key.
	IsRefused bool `json:"self,omitempty"`
	// Peers run as two processes, of which this mesh refuses one.
	Peers []string `json:"peers,omitempty"`
}

func isRecentRefusal(refusedAt *atomic.Pointer[time.Time], now time.Time) bool {
	latest := refusedAt.Load()
	return latest != nil && now.Sub(*latest) < duplicatePeriod
}

// GetDuplicates returns the duplicates that a refusal has shown within duplicatePeriod before now.
func (m *Mesh) GetDuplicates(now time.Time) Duplicates {
	duplicates := Duplicates{IsRefused: isRecentRefusal(&m.refusedAsDuplicateAt, now)}
	for name, p := range *m.peers.Load() {
		if isRecentRefusal(&p.duplicateRefusedAt, now) {
			duplicates.Peers = append(duplicates.Peers, name)
		}
	}
	slices.Sort(duplicates.Peers)
	return duplicates
}
