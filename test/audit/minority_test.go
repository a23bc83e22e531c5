package audit

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
)

// Every recovery needs all three running validators. The one that returns at the swap is behind by several episodes.
func TestMinimalQuorumKeepsThePromises(t *testing.T) {
	setFlag(t, "script", "kill-minority,crash-loop,pause,swap-minority")
	setFlag(t, "set", "storage.snapshot_gap=30")
	setFlag(t, "forgeries", "false")
	runAudit(t)
}

// listRunningValidators returns the validators that take part in faults and recoveries.
func (a *audit) listRunningValidators() []*devnet.Validator {
	return slices.DeleteFunc(slices.Clone(a.validators), func(v *devnet.Validator) bool {
		return slices.Contains(a.downValidators, v)
	})
}

// killMinority kills as many targets as leave a quorum of the genesis stake. They stay down in later episodes.
func (i *injection) killMinority() {
	stake := i.record.Genesis.getTotalStake()
	for _, v := range i.downValidators {
		stake -= i.getStake(v)
	}
	for _, v := range i.targets {
		if i.record.Genesis.isQuorum(stake - i.getStake(v)) {
			stake -= i.getStake(v)
			assert.NoError(i.t, v.Kill())
			i.logEvent("%s stays down", v.Name)
			i.downValidators = append(i.downValidators, v)
		}
	}
}

// swapMinority kills another minority before it starts the present one, so that the chain needs the votes of
// validators that have yet to catch up, while those that may hold the last certificates stay down.
func (i *injection) swapMinority() {
	returning := i.downValidators
	i.downValidators = nil
	i.killMinority()
	for _, v := range returning {
		i.startValidator(v, false)
		if i.random.IntN(2) == 0 {
			i.killValidator(v)
		}
	}
}

func (i *injection) startMinority() {
	for _, v := range i.downValidators {
		i.startValidator(v, false)
	}
	i.downValidators = nil
}
