package restarts

import (
	"bytes"
	"encoding/json"
	"flag"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
	"github.com/wickerline/wickerline/internal/testbed/wan"
)

var (
	restartCount   = flag.Int("restarts", 2, "restarts of each case")
	validatorCount = flag.Int("validators", 10, "validators; a quorum in every site takes at least 8")
	commitTimeout  = flag.Duration("commit-timeout", devnettest.Timeout, "longest time from a restart to a new block")
	quorumSeed     = flag.Uint64("seed", 1, "seed of the choice of quorums")
)

// drawQuorum returns a minimal quorum of validators with equal stakes, which leaves out a whole site or none.
func drawQuorum(random *rand.Rand, network *devnet.Network, hasEmptySite bool) []*devnet.Validator {
	countSites := func(validators []*devnet.Validator) int {
		sites := map[string]bool{}
		for _, validator := range validators {
			sites[validator.Site] = true
		}
		return len(sites)
	}
	for validators := slices.Clone(network.Validators); ; {
		random.Shuffle(len(validators), func(a, b int) { validators[a], validators[b] = validators[b], validators[a] })
		quorum := validators[:2*len(validators)/3+1]
		if hasEmptySite == (countSites(quorum) < countSites(validators)) {
			return quorum
		}
	}
}

// hasDecidedSince reports whether the validator's log has the decision of a block that was proposed after startedAt.
func hasDecidedSince(validator *devnet.Validator, startedAt time.Time) bool {
	log, _ := os.ReadFile(validator.GetLogPath())
	for line := range bytes.Lines(log) {
		var record struct {
			Message string `json:"msg"`
			TimeMs  int64  `json:"time_ms"`
		}
		if bytes.Contains(line, []byte("height decided")) && json.Unmarshal(line, &record) == nil &&
			record.Message == "height decided" && record.TimeMs >= startedAt.UnixMilli() {
			return true
		}
	}
	return false
}

// measureRestart starts quorum and returns the time until each member has decided a new block. It reads only their
// logs: a request to a validator would wake its event loop, and so hide a missing timer.
func measureRestart(t *testing.T, quorum []*devnet.Validator) time.Duration {
	startedAt := time.Now()
	var names []string
	for _, validator := range quorum {
		require.NoError(t, os.Remove(validator.GetLogPath()))
		require.NoError(t, validator.Start())
		names = append(names, validator.Name)
	}
	remaining := slices.Clone(quorum)
	require.Eventually(t, func() bool {
		remaining = slices.DeleteFunc(remaining, func(v *devnet.Validator) bool { return hasDecidedSince(v, startedAt) })
		return len(remaining) == 0
	}, *commitTimeout, 50*time.Millisecond, "expected: the quorum %v decides a new block", names)
	return time.Since(startedAt)
}

func checkRestarts(t *testing.T, options devnet.Options, hasEmptySite bool) {
	options.ValidatorCount = *validatorCount
	options.ConfigOverrides = []string{`log.level = "DEBUG"`}
	network := devnettest.Create(t, options)
	random := rand.New(rand.NewPCG(*quorumSeed, 0))
	var durations []time.Duration
	for index := range *restartCount {
		require.NoError(t, network.StartAll(devnettest.NewContext(t)))
		// The subtest's end closes the client. Every other kill finds heights in flight, with their locks.
		require.True(t, t.Run("kill", func(t *testing.T) {
			if index%2 == 1 {
				devnettest.StartLoad(t, network, 0).WaitForTransfers(30)
			}
			require.NoError(t, network.KillAll())
		}))
		durations = append(durations, measureRestart(t, drawQuorum(random, network, hasEmptySite)).Round(time.Millisecond))
	}
	t.Logf("times to a new block: %v", durations)
}

func TestMinimalQuorumCommitsAfterARestartWithoutAnyRequest(t *testing.T) {
	topology, err := wan.LoadTopology("reference")
	require.NoError(t, err)
	require.GreaterOrEqual(t, *validatorCount, 8, "-validators")
	for _, test := range []struct {
		name         string
		options      devnet.Options
		hasEmptySite bool
	}{
		{"loopback/empty_site", devnet.Options{Sites: topology.Sites}, true},
		{"reference/empty_site", devnet.Options{Topology: topology}, true},
		{"reference/every_site", devnet.Options{Topology: topology}, false},
	} {
		t.Run(test.name, func(t *testing.T) { checkRestarts(t, test.options, test.hasEmptySite) })
	}
}
