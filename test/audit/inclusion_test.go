package audit

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
)

const (
	// victim is the firm with the most transfers.
	victim = "firm-000"
	// inclusionLimit bounds the wait for a receipt while an attack continues.
	inclusionLimit = recoveryLimit
	// An attack lasts for probeCount transfers of victim, and for heightsPerValidator heights per validator.
	probeCount          = 40
	probeInterval       = 100 * time.Millisecond
	heightsPerValidator = 4
	// A flood at the full rate offers 20,000 operations a second.
	fullRateBatchOperations  = 1000
	fullRateBatchesPerSecond = 20
)

// attack is an interval in which members work against victim: the blocks above FromHeight through ToHeight.
type attack struct {
	Censors              []int // The indexes of validators that run testdata/censor.go.
	FromHeight, ToHeight uint64
	Waits                []time.Duration // Of each transfer of victim, from its first submission to its receipt.
}

func TestCensoringMemberKeepsNoTransferOut(t *testing.T) {
	setFlag(t, "script", "censor+flood")
	setFlag(t, "forgeries", "false")
	runAudit(t)
}

func findModuleRoot(t *testing.T) string {
	output, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	require.NoError(t, err)
	return strings.TrimSpace(string(output))
}

// buildCensor builds the program with testdata/censor.go, through an overlay that leaves the checkout unchanged.
func buildCensor(t *testing.T) string {
	root, directory := findModuleRoot(t), t.TempDir()
	replacements := map[string]string{"internal/node/censor.go": "test/audit/testdata/censor.go"}
	for _, edit := range []struct{ path, original, replacement string }{
		{"internal/node/node.go", "meshNetwork{n.mesh}", fmt.Sprintf("censor{meshNetwork{n.mesh}, %q}", victim)},
		{"internal/validator/mempool/selection.go", "if e == nil || !isEligible(e) {",
			fmt.Sprintf("if e == nil || e.Batch.Signer == %q || !isEligible(e) {", victim)},
	} {
		source, err := os.ReadFile(filepath.Join(root, edit.path))
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(source), edit.original), "%q in %s", edit.original, edit.path)
		replacements[edit.path] = filepath.Join(directory, filepath.Base(edit.path))
		edited := strings.Replace(string(source), edit.original, edit.replacement, 1)
		require.NoError(t, os.WriteFile(replacements[edit.path], []byte(edited), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath := filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	path := filepath.Join(directory, "censor")
	output, err := exec.Command("go", "build", "-C", root, "-overlay", overlayPath, "-o", path, "./cmd/wickerline").
		CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}

// censorVictim restarts the targets as censors. They still vote, so no failure detector finds them.
func (i *injection) censorVictim() {
	var a attack
	restartTargets := func(path string) {
		for _, v := range i.targets {
			assert.NoError(i.t, v.Kill())
			v.SetBinary(path)
			i.startValidator(v, false)
		}
	}
	restartTargets(i.censorPath)
	for _, v := range i.targets {
		i.waitUntilSigning(v)
		a.Censors = append(a.Censors, v.Index)
	}
	i.logEvent("validators %v censor %s", a.Censors, victim)
	i.observeAttack(a)
	restartTargets(*binaryPath)
}

// floodAtFullRate sends the issuer's batches to all validators, under the default quotas.
func (i *injection) floodAtFullRate() {
	ctx, stop := context.WithCancel(i.t.Context())
	var senders sync.WaitGroup
	startHeight := i.getKnownHeight()
	senders.Go(func() {
		runOpenLoop(ctx, fullRateBatchesPerSecond, func(batchCount int) {
			senders.Go(func() {
				i.sendFloodBatch(batchCount%len(i.members), fmt.Sprintf("full-%d-%d", startHeight, batchCount),
					fullRateBatchOperations)
			})
		})
	})
	i.observeAttack(attack{})
	stop()
	senders.Wait()
}

// observeAttack returns once every transfer that it sends for victim has a receipt, or has exceeded inclusionLimit.
func (a *audit) observeAttack(observed attack) {
	// A block that a censor proposed before its restart may still be undecided.
	observed.FromHeight = a.getKnownHeight() + 2*a.record.Genesis.PipelineDepth
	observed.Waits = make([]time.Duration, probeCount)
	attackNumber := a.attackCount.Add(1)
	var probes sync.WaitGroup
	for index := range observed.Waits {
		probes.Go(func() {
			start := time.Now()
			o := operation{
				Signer: victim, ID: fmt.Sprintf("attack-%d-%d", attackNumber, index), Kind: kindTransfer,
				CreatedAtMs: start.UnixMilli(), Debit: victim + "/EUR", Credit: devnet.IssuerName + "/EUR",
				Currency: "EUR", Amount: 1,
			}
			var answer submission
			for answer.Receipt == nil && time.Since(start) <= inclusionLimit {
				answer = <-a.submitBySDK(o)
			}
			observed.Waits[index] = time.Since(start)
		})
		time.Sleep(probeInterval)
	}
	probes.Wait()
	a.waitForHeight(observed.FromHeight + heightsPerValidator*uint64(len(a.validators)))
	observed.ToHeight = a.getKnownHeight()
	slices.Sort(observed.Waits)
	a.logEvent("under attack, %s waited %v at the median and at most %v",
		victim, observed.Waits[probeCount/2], observed.Waits[probeCount-1])
	addEntry(&a.recorder, &a.record.Attacks, observed)
}

func countCensoredBlocks(r *record, a attack) (blockCount, victimBatchCount int) {
	for _, b := range r.Chain {
		if b.Height <= a.FromHeight || b.Height > a.ToHeight || !slices.Contains(a.Censors, b.Proposer) {
			continue
		}
		blockCount++
		for _, batch := range b.Batches {
			if batch.Signer == victim {
				victimBatchCount++
			}
		}
	}
	return blockCount, victimBatchCount
}

func checkInclusion(r *record, report reporter) {
	for _, a := range r.Attacks {
		if wait := slices.Max(a.Waits); wait > inclusionLimit {
			report("%s waited %v for a receipt after height %d, with censors %v", victim, wait, a.FromHeight, a.Censors)
		}
	}
}
