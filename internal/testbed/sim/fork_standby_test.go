package sim

import (
	"testing"
	"time"
)

// The standby may lack the evidence, and would then sign.
func TestUnresolvedForkCausesNoFailover(t *testing.T) {
	t.Parallel()
	s, holder := buildFork(t, newConfig(1, 4, 2), 5*time.Second, 30*time.Second)
	s.addStandby(holder)
	holder.start()
	holder.partner.start()
	s.runDespiteViolations(time.Minute)
	s.requireStoppedByFork(holder)
}
