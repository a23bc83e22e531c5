package ledger

const (
	// A checkpoint rewrites up to 8 bytes per account, so a large ledger waits for one operation per
	// accountsPerOperation accounts, up to maxIntervalFactor times Options.CheckpointOperations.
	accountsPerOperation = 16
	maxIntervalFactor    = 4
	// The operations of a block count for less beyond largeBlockOperations, so that a high rate does not start a
	// checkpoint every second.
	largeBlockOperations = 1024
)

// checkpointSchedule counts down to the next checkpoint, which bounds the replay after a restart.
type checkpointSchedule struct {
	remainingOperations, remainingBlocks int
}

// startFirstInterval shortens the first interval by a fraction that depends on Options.StaggerSeed.
func (s *checkpointSchedule) startFirstInterval(options Options, accountCount int) {
	s.startInterval(options, accountCount)
	fraction := int(options.StaggerSeed * 0x9e3779b97f4a7c15 >> 54)
	s.remainingOperations -= s.remainingOperations * fraction >> 10
	s.remainingBlocks -= s.remainingBlocks * fraction >> 10
}

func (s *checkpointSchedule) startInterval(options Options, accountCount int) {
	interval := options.CheckpointOperations
	s.remainingOperations = min(max(interval, accountCount/accountsPerOperation), maxIntervalFactor*interval)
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
