package bench

import "github.com/wickerline/wickerline/internal/testbed/workload"

// Participants are separate programs with small heaps. In one process, a collection of all their heaps takes 10 s of
// CPU at once, and stalls every client and the link emulator. See journal/decisions/storage/participants.md.
const (
	minUncollectedParticipants = 200
	// The generator allocates about this much for each participant's start, and for each row.
	heapBytesPerParticipant, heapBytesPerRow = 6 << 20, 24 << 10
)

// computeHeapLimit returns the heap size below which the load generator does not collect, or 0 for the usual pacing. It
// covers the whole run if that fits a third of freeBytes.
func computeHeapLimit(plan *Plan, w *workload.Workload, freeBytes int64) int64 {
	startBytes := int64(plan.ParticipantCount) * heapBytesPerParticipant
	if plan.ParticipantCount < minUncollectedParticipants || freeBytes/3 < 2*startBytes {
		return 0
	}
	rowCount := int64(w.RowCount) + int64(w.RowCount)*plan.WarmUp.Milliseconds()/max(1000, w.DurationMs)
	return min(startBytes+rowCount*heapBytesPerRow, freeBytes/3)
}
