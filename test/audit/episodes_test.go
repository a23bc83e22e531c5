package audit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
)

const (
	// receiptLimit is the promised time of normal delay, within which a new transfer must have a receipt.
	receiptLimit = 30 * time.Second
	// recoveryLimit bounds what follows the first commit: catch-up, repair and the outcome of every pending ID.
	recoveryLimit = 45 * time.Second
	// recoveryTimeout ends the wait. It is longer, to distinguish a slow recovery from none.
	recoveryTimeout = 2 * recoveryLimit
)

func (a *audit) getStake(v *devnet.Validator) uint64 { return a.record.Genesis.Firms[v.Index].Stake }

func getFault(name string) (fault, bool) {
	faults := slices.Concat(allFaults, optionalFaults)
	index := slices.IndexFunc(faults, func(f fault) bool { return f.name == name })
	return faults[max(index, 0)], index >= 0
}

func (a *audit) listEnabledFaults() (enabled []fault) {
	if *faultNames == "all" {
		return slices.DeleteFunc(slices.Clone(allFaults), func(f fault) bool {
			return f.scope == scopeLinks && !a.network.IsEmulated
		})
	}
	return a.parseFaults(*faultNames, ",")
}

func (a *audit) parseFaults(names, separator string) (enabled []fault) {
	for name := range strings.SplitSeq(names, separator) {
		f, found := getFault(name)
		require.True(a.t, found, "unknown fault %q", name)
		require.True(a.t, f.scope != scopeLinks || a.network.IsEmulated, "fault %q needs -topology", name)
		require.True(a.t, *hasRemoteSigners || !strings.Contains(name, "signer"), "fault %q needs -remote-signers", name)
		require.True(a.t, *observersPerSite > 0 || name != "observer", "fault %q needs -observers-per-site", name)
		enabled = append(enabled, f)
	}
	return enabled
}

// runEpisodes leads an episode with each enabled fault in turn, in random order, until -duration has
// passed. It reports whether the network recovered from all of them.
func (a *audit) runEpisodes(random *rand.Rand) bool {
	if *script != "" {
		return a.runScript(random)
	}
	if killMinority, _ := getFault("kill-minority"); *hasMinimalQuorum && !a.runEpisode(random, killMinority) {
		return false
	}
	enabled := a.listEnabledFaults()
	for start := time.Now(); ; {
		for _, index := range random.Perm(len(enabled)) {
			if time.Since(start) > *duration {
				return true
			}
			faults := []fault{enabled[index]}
			for range random.IntN(*overlap) {
				faults = append(faults, enabled[random.IntN(len(enabled))])
			}
			if !a.runEpisode(random, faults...) {
				return false
			}
		}
	}
}

// runScript runs every episode of -script, however long the recoveries take.
func (a *audit) runScript(random *rand.Rand) bool {
	for episode := range strings.SplitSeq(*script, ",") {
		if !a.runEpisode(random, a.parseFaults(episode, "+")...) {
			return false
		}
	}
	return true
}

// runEpisode injects faults concurrently, on disjoint validators, and then waits for the recovery.
func (a *audit) runEpisode(random *rand.Rand, faults ...fault) bool {
	free := a.listRunningValidators()
	runningCount := len(free)
	random.Shuffle(len(free), func(i, j int) { free[i], free[j] = free[j], free[i] })
	faultyBudget := (a.record.Genesis.getTotalStake() - 1) / 3
	var group sync.WaitGroup
	var descriptions []string
	for _, f := range faults {
		count := 0
		switch f.scope {
		case scopeAny:
			count = min(len(free), 1+random.IntN(len(a.validators)/2))
		case scopeCensors:
			// The victim's own validator is honest, and as many others censor as the promise allows.
			if index := slices.IndexFunc(free, func(v *devnet.Validator) bool { return v.Name == victim }); index >= 0 {
				free[index], free[len(free)-1] = free[len(free)-1], free[index]
			}
			for ; count < len(free)-1 && a.getStake(free[count]) <= faultyBudget; count++ {
				faultyBudget -= a.getStake(free[count])
			}
		case scopeFaulty:
			for limit := min(len(free), 1+random.IntN(len(a.validators)/2)); count < limit &&
				a.getStake(free[count]) <= faultyBudget; count++ {
				faultyBudget -= a.getStake(free[count])
			}
		case scopeNetwork:
			if len(free) == runningCount {
				count = len(free)
			}
		}
		if count == 0 && f.scope != scopeLinks && f.scope != scopeClients {
			assert.Empty(a.t, *script, "no validator is left for the scripted fault %q", f.name)
			continue
		}
		i := &injection{a, deriveRandom(random), free[:count]}
		free = free[count:]
		var indexes []int
		for _, v := range i.targets {
			indexes = append(indexes, v.Index)
		}
		descriptions = append(descriptions, fmt.Sprint(f.name, indexes))
		group.Go(func() { f.inject(i) })
	}
	episode := strings.Join(descriptions, " + ")
	a.logEvent("episode %s", episode)
	group.Wait()
	hasRecovered := a.waitForRecovery(episode)
	a.startObservers()
	return hasRecovered
}

func (a *audit) waitForRecovery(episode string) bool {
	start := time.Now()
	r := recovery{Episode: episode}
	a.probeCount++
	firm := a.members[a.probeCount%len(a.members)].Name
	probe := operation{Signer: firm, ID: fmt.Sprint("probe-", a.probeCount), Kind: kindTransfer,
		CreatedAtMs: start.UnixMilli(),
		Debit:       firm + "/EUR", Credit: devnet.IssuerName + "/EUR", Currency: "EUR", Amount: 1}
	var answer submission
	for answer.Receipt == nil && time.Since(start) < recoveryTimeout {
		a.restartExited()
		answer = <-a.submitBySDK(probe)
	}
	r.ToReceipt = time.Since(start)
	height := a.getKnownHeight()
	// Each pass visits all that remain, since each firm's operator restarts its validator without waiting for the others.
	for remaining := a.listRunningValidators(); len(remaining) > 0; time.Sleep(20 * time.Millisecond) {
		a.restartExited()
		remaining = slices.DeleteFunc(remaining, func(v *devnet.Validator) bool {
			status, err := a.getLocalClient(v.Index).getNodeStatus(a.t.Context(), v.Index)
			if err == nil && status.Ready && status.Signing && status.Height >= height {
				return true
			}
			if a.mayRestart[v.Index] && strings.Contains(status.SigningDetail, "another process signs") {
				// The duplicate has ended, and the message tells the operator to restart the remaining process.
				delete(a.mayRestart, v.Index)
				assert.NoError(a.t, v.Kill())
				a.startValidator(v, false)
			}
			isOverdue := time.Since(start) > recoveryTimeout
			if isOverdue {
				r.Detail += fmt.Sprintf("; %s is not signing at height %d: %+v, error %v", v.Name, height, status, err)
			}
			return isOverdue
		})
	}
	r.ToRejoin = time.Since(start)
	addEntry(&a.recorder, &a.record.Recoveries, r)
	a.logEvent("receipt after %.1f s, all signing after %.1f s, height %d, backlog %d",
		r.ToReceipt.Seconds(), r.ToRejoin.Seconds(), height, a.backlogCount.Load())
	return r.ToRejoin < recoveryTimeout
}

// restartExited handles validators that exited by themselves. After damage, an exit without a panic is
// a legitimate refusal, for which docs/internals/storage.md prescribes an empty data directory. A damaged run of
// the ID index needs only a restart (docs/reference/ledger.md); a wipe would lose one more signing log.
func (a *audit) restartExited() {
	for _, crash := range a.network.TakeCrashes() {
		message := crash.Error()
		firstLine, _, _ := strings.Cut(message, "\n")
		if strings.Contains(firstLine, "-"+viaGateway) { // disruptInstances starts it again.
			addEntry(&a.recorder, &a.record.Crashes, message)
			continue
		}
		index := slices.IndexFunc(a.network.Members, func(m *devnet.Member) bool {
			return strings.Contains(firstLine, m.Name)
		})
		require.GreaterOrEqual(a.t, index, 0, "crash names no validator: %s", message)
		v := a.network.Validators[index]
		isRefusal := a.isDamaged[index] && !strings.Contains(message, "goroutine ")
		if isRefusal {
			a.logEvent("%s refused its damaged disk: %s", v.Name, message[max(0, len(message)-300):])
		} else {
			addEntry(&a.recorder, &a.record.Crashes, message)
		}
		if v.GetPID() == 0 {
			needsWipe := isRefusal && !strings.Contains(message, "damaged file ledger/runs/")
			if needsWipe {
				assert.NoError(a.t, v.Wipe())
			}
			if isRefusal {
				delete(a.isDamaged, index)
			}
			a.startValidator(v, needsWipe)
		}
	}
}
