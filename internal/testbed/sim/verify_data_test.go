package sim

import (
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/operator"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// imagesPerCrashPoint bounds the run time, since most crash points recur in every block.
const imagesPerCrashPoint = 4

var numberPattern = regexp.MustCompile(`[0-9a-f]{16,}|[0-9]+`)

// A crash point is a pair of consecutive disk operations, without the numbers in their file names.
func TestDataVerifyFindsNoDamageAtAnyCrashPoint(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 4, 2)
	config.enablePruning()
	config.options.Signer.CompactionBytes = 1500
	config.options.Ledger.SegmentRecords = 16
	s := startScenario(t, config)
	victim := s.machines[0]
	validatorHome := &home.Home{Config: home.Config{Name: victim.name}, Genesis: s.genesis, ChainID: s.chainID}
	random := rand.New(rand.NewPCG(1, 0))
	imageCounts, previousOperation := map[string]int{}, ""
	victim.disk.SetObserver(func(operation disk.Operation, name string, cloneImage func() *disk.Memory) {
		nextOperation := string(operation) + " " + numberPattern.ReplaceAllString(name, "N")
		crashPoint := "between " + previousOperation + " and " + nextOperation
		previousOperation = nextOperation
		imageCounts[crashPoint]++
		if imageCounts[crashPoint] > imagesPerCrashPoint {
			return
		}
		images := map[string]*disk.Memory{"kill": cloneImage(), "power loss": cloneImage(), "torn writes": cloneImage()}
		images["power loss"].Crash(nil)
		images["torn writes"].Crash(random)
		for fault, image := range images {
			report, err := operator.VerifyFiles(t.Context(), image, validatorHome, fakeVerifier{}, func(uint64, uint64) {})
			assert.NoError(t, err)
			assert.Empty(t, report.Problems, "%s %s", fault, crashPoint)
		}
	})
	s.waitForBlocks(30, time.Minute)
	s.commitChange(governance.Action{Kind: governance.SetStake, Name: getFirmName(3), Stake: 2})
	s.waitForPruning(s.history.getHeight())
	victim.restart()
	s.waitUntil("it is ready", recoveryTimeout, victim.isReady)

	stoppedHeight := victim.getHeight()
	victim.kill()
	s.commitChange(governance.Action{Kind: governance.SetStake, Name: getFirmName(3), Stake: 1})
	s.waitForPruning(stoppedHeight + 5)
	victim.start()
	s.waitUntil("it is ready", recoveryTimeout, victim.isReady)
	require.Positive(t, countSnapshots(victim))
	s.waitForPruning(s.history.getHeight())

	crashPoints := strings.Join(slices.Collect(maps.Keys(imageCounts)), "\n")
	for _, expected := range []string{
		"create blocks/N.log", "create blocks/N.index", "remove blocks/N.log", "create blocks/N.gap",
		"create blocks/epochs-b", "create signing/", "create ledger/checkpoint",
	} {
		assert.Contains(t, crashPoints, expected)
	}
}
