// Package connlimit bounds the connections that a validator accepts, so that no caller can take the file
// descriptors that storage and the peer sessions need, or keep other callers out.
package connlimit

import "syscall"

const (
	// maxHandshakes bounds the memory of unauthenticated connections, and the wait for a turn in a Gate.
	maxHandshakes       = 1024
	maxAdminConnections = 256
	// storageDescriptors covers the logs, the runs of the ID index, concurrent reads and the runtime.
	storageDescriptors = 128
	// descriptorsPerPeer covers the two connections of a session and one dial.
	descriptorsPerPeer = 3
)

// Budget divides the descriptor limit of the process.
type Budget struct {
	DescriptorLimit int
	// PeerHandshakes and APIHandshakes count connections that have not authenticated yet.
	PeerHandshakes, APIHandshakes int
	// APIConnections counts the authenticated connections of all signers.
	APIConnections   int
	AdminConnections int
}

// GetBudget returns the budget of this process. The Go runtime has raised the soft limit to the hard one.
func GetBudget() Budget {
	const maxDescriptorLimit = 1 << 20 // The limit may be infinite.
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // Fails only for an invalid resource or pointer.
	return divideDescriptors(int(min(limit.Cur, maxDescriptorLimit)))
}

// divideDescriptors gives half of limit to the listeners. The other half stays free for storage and peers.
func divideDescriptors(limit int) Budget {
	handshakes, adminConnections := min(limit/8, maxHandshakes), min(limit/32, maxAdminConnections)
	return Budget{
		DescriptorLimit: limit, PeerHandshakes: handshakes, APIHandshakes: handshakes,
		AdminConnections: adminConnections, APIConnections: limit/2 - 2*handshakes - adminConnections,
	}
}

// ComputeRequiredLimit returns the lowest descriptor limit whose reserve suffices among validatorCount validators.
func ComputeRequiredLimit(validatorCount int) int {
	return 2 * (storageDescriptors + descriptorsPerPeer*validatorCount)
}
