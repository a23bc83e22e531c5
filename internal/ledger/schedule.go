package ledger

const (
	// A checkpoint rewrites up to 8 bytes per account, so a large ledger waits for one operation per
	// accountsPerOperation accounts, up to maxIntervalFactor times Options.CheckpointOperations.
	accountsPerOperation = 16
	maxIntervalFactor    = 4
	// A checkpoint also lists every sealed ID segment, which takes about as long as one operation. So that this is a
	// small share at any size, an interval has at least operationsPerSegment operations for each.
	operationsPerSegment = 8
	// The operations of a block count for less beyond largeBlockOperations, so that a high rate does not start a
	// checkpoint every second.
	largeBlockOperations = 1024
	// changeWorkCount is the work of one change, in transfers.
	changeWorkCount = 256
)

// countBlockWork returns the ID records that the block of r keeps in memory until a checkpoint, or its lookups if those
// are more. New rules add the work of encoding them.
func countBlockWork(r *blockRun, hasNewRules bool) int {
	workCount := max(r.lookupCount, r.tables[idLog].GetCount()+r.tables[cancelLog].GetCount())
	if hasNewRules {
		workCount += r.rules.CountEntries()
	}
	return workCount
}

// checkpointSchedule counts down to the next checkpoint, which bounds the replay after a restart.
type checkpointSchedule struct {
	remainingOperations, remainingBlocks int
}

// startFirstInterval shortens the first interval by a fraction that depends on Options.StaggerSeed.
func (s *checkpointSchedule) startFirstInterval(options Options, committed *state) {
	s.startInterval(options, committed)
	fraction := int(options.StaggerSeed * 0x9e3779b97f4a7c15 >> 54)
	s.remainingOperations -= s.remainingOperations * fraction >> 10
	s.remainingBlocks -= s.remainingBlocks * fraction >> 10
}

func (s *checkpointSchedule) startInterval(options Options, committed *state) {
	interval := options.CheckpointOperations
	s.remainingOperations = max(interval, min(committed.accountCount/accountsPerOperation, maxIntervalFactor*interval),
		operationsPerSegment*committed.logs.countSealedSegments()*interval/defaultCheckpointOperations)
	s.remainingBlocks = options.CheckpointBlocks
}

func (s *checkpointSchedule) recordBlock(operationCount int) (isDue bool) {
	if operationCount < s.remainingOperations {
		operationCount = min(operationCount, max(operationCount/maxIntervalFactor, largeBlockOperations))
	}
	s.remainingOperations -= operationCount
	s.remainingBlocks--
	return s.remainingOperations <= 0 || s.remainingBlocks <= 0
}
