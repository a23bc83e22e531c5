package node

// heapBallastBytes is added to the live heap that sets the collector's goal. A validator's live heap is
// small next to what its traffic allocates, so without it the collector runs several times a second. A
// higher GOGC would do the same, but would also multiply the memory of a large ledger. The ballast is
// never written, so it takes no physical memory itself.
const heapBallastBytes = 24 << 20
