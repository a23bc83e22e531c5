package voter

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/recent"
)

// delaySampleCount is small, since an idle chain may give only one sample per block.
const delaySampleCount = 5

// hungSyncTime is the time after which a running sync of the signing log counts as a failure of the disk.
const hungSyncTime = 10 * time.Second

// signingDelays holds how long the latest ballots have waited for the remote signer or the signing log's sync.
type signingDelays struct{ samples []time.Duration }

func (d *signingDelays) addSample(delay time.Duration) {
	d.samples = recent.Append(d.samples, delay, delaySampleCount)
}

// GetSigningDelay returns the shortest of the latest waits for a durable signature, so a brief pause does not raise it.
// Too few samples show no delay.
func (v *Voter) GetSigningDelay() time.Duration {
	if len(v.delays.samples) < delaySampleCount {
		return 0
	}
	return slices.Min(v.delays.samples)
}

// isLogHung reports whether no vote can leave because the signing log's sync does not return.
func (v *Voter) isLogHung() bool {
	return v.sync.GetRunningTime(v.env.Clock.GetMonotonic()) > hungSyncTime
}
