package audit

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/wan"
)

// pauseDelay is the wait after SIGSTOP, which takes effect asynchronously.
const pauseDelay = 50 * time.Millisecond

// faultScope says which validators a fault takes.
type faultScope int

const (
	scopeAny     faultScope = iota // Up to half of the validators: a crash is safe in any number.
	scopeFaulty                    // Less than a third of stake in an episode: these may forget or repeat votes.
	scopeCensors                   // As much stake as stays below a third.
	scopeNetwork                   // Every running validator; only link faults share its episode.
	scopeLinks                     // No validator; it needs a topology.
	scopeClients                   // No validator.
)

// fault injects a failure and also ends it.
type fault struct {
	name   string
	scope  faultScope
	inject func(*injection)
}

var allFaults = []fault{
	{"kill", scopeAny, forEachTarget((*injection).killValidator)},
	{"stop", scopeAny, forEachTarget((*injection).stopValidator)},
	{"pause", scopeAny, forEachTarget((*injection).pauseValidator)},
	{"crash-loop", scopeAny, forEachTarget((*injection).killRepeatedly)},
	{"wipe", scopeFaulty, forEachTarget((*injection).wipeValidator)},
	{"restore", scopeFaulty, forEachTarget((*injection).restoreValidator)},
	{"damage", scopeFaulty, forEachTarget((*injection).damageValidator)},
	{"duplicate", scopeFaulty, forEachTarget((*injection).duplicateValidator)},
	{"kill-all", scopeNetwork, forEachTarget((*injection).killAtOnce)},
	{"restore-in-halt", scopeNetwork, func(i *injection) {
		i.ageBackup(i.targets[0])
		i.replaceDiskInHalt(i.targets[0].Restore)
	}},
	{"wipe-in-halt", scopeNetwork, func(i *injection) { i.replaceDiskInHalt(i.targets[0].Wipe) }},
	{"restore-after-stall", scopeNetwork, func(i *injection) {
		i.restoreAfterStall(i.targets[0].CreateBackup, i.targets[0].Restore)
	}},
	{"overwrite-after-stall", scopeNetwork, (*injection).overwriteAfterStall},
	{"partition", scopeLinks, (*injection).partitionSites},
	{"slow-links", scopeLinks, (*injection).slowLinks},
	{"loss", scopeLinks, (*injection).dropPackets},
}

// optionalFaults run only if -faults or -script names them, so that they do not change the random draws of "all".
var optionalFaults = []fault{
	{"lose-chain", scopeFaulty, forEachTarget((*injection).loseChain)},
	{"lose-chain-in-halt", scopeNetwork, (*injection).loseChainInHalt},
	{"long-stall", scopeNetwork, (*injection).stallByCrashes},
	{"long-partition", scopeNetwork, (*injection).stallByPartition},
	{"govern", scopeAny, (*injection).changeEpoch},
	{"roll-back", scopeFaulty, forEachTarget((*injection).rollBackValidator)},
	{"roll-back-after-stall", scopeNetwork, func(i *injection) { i.rollBackAfterStall(1) }},
	{"roll-back-repeatedly", scopeNetwork, func(i *injection) { i.rollBackAfterStall(3) }},
	{"kill-minority", scopeNetwork, (*injection).killMinority},
	{"swap-minority", scopeNetwork, (*injection).swapMinority},
	{"start-minority", scopeNetwork, (*injection).startMinority},
	{"cut-site", scopeLinks, (*injection).cutSite},
	{"crawl-site", scopeLinks, (*injection).throttleSite},
	{"starve", scopeAny, forEachTarget((*injection).throttleValidator)},
	{"flood", scopeClients, (*injection).floodBeyondQuota},
	{"flood-at-full-rate", scopeClients, (*injection).floodAtFullRate},
	{"censor", scopeCensors, (*injection).censorVictim},
	{"upgrade", scopeNetwork, (*injection).upgradeBinaries},
	{"upgrade-some", scopeAny, func(i *injection) { i.replaceBinaries(i.targets, i.upgradeCount+1) }},
	{"downgrade", scopeNetwork, (*injection).downgradeBinary},
	{"activate", scopeClients, (*injection).activateProtocolV6},
	{"admit", scopeClients, (*injection).admitCandidate},
	{"remove", scopeClients, (*injection).removeCandidate},
	{"kill-signer", scopeAny, forEachTarget((*injection).killSigner)},
	{"pause-signer", scopeAny, forEachTarget((*injection).pauseSigner)},
	{"replace-signer-disk", scopeFaulty, forEachTarget((*injection).replaceSignerDisk)},
	{"share-signer", scopeFaulty, forEachTarget((*injection).failOverToStandby)},
	{"share-signer-in-stall", scopeNetwork, (*injection).failOverInStall},
	{"observer", scopeClients, (*injection).disruptObserver},
}

// injection is one fault in progress, with a random source of its own.
type injection struct {
	*audit
	random  *rand.Rand
	targets []*devnet.Validator
}

func forEachTarget(inject func(*injection, *devnet.Validator)) func(*injection) {
	return func(i *injection) {
		var group sync.WaitGroup
		for _, v := range i.targets {
			child := &injection{audit: i.audit, random: deriveRandom(i.random)}
			group.Go(func() { inject(child, v) })
		}
		group.Wait()
	}
}

func (i *injection) sleepUpTo(limit time.Duration) {
	time.Sleep(time.Duration(i.random.Int64N(int64(limit))))
}

func (a *audit) startValidator(v *devnet.Validator, isDiskReplaced bool) {
	addEntry(&a.recorder, &a.record.Starts, processStart{v.Index, time.Now(), isDiskReplaced})
	assert.NoError(a.t, v.Start())
}

func (i *injection) killAtOnce(v *devnet.Validator) {
	assert.NoError(i.t, v.Kill())
	i.sleepUpTo(*faultDuration)
	i.startValidator(v, false)
}

func (i *injection) killValidator(v *devnet.Validator) {
	i.sleepUpTo(*faultDuration / 4)
	i.killAtOnce(v)
}

func (i *injection) stopValidator(v *devnet.Validator) {
	if err := v.Stop(); err != nil {
		addEntry(&i.recorder, &i.record.Crashes, err.Error())
	}
	i.sleepUpTo(*faultDuration)
	i.startValidator(v, false)
}

func (i *injection) pauseValidator(v *devnet.Validator) {
	assert.NoError(i.t, v.Pause())
	i.sleepUpTo(2 * *faultDuration)
	assert.NoError(i.t, v.Resume())
}

func (i *injection) killRepeatedly(v *devnet.Validator) {
	for range 5 {
		i.sleepUpTo(*faultDuration / 3)
		assert.NoError(i.t, v.Kill())
		i.startValidator(v, false)
	}
}

// replaceDisk sometimes kills the validator again while it catches up.
func (i *injection) replaceDisk(v *devnet.Validator, replace func() error) {
	assert.NoError(i.t, v.Kill())
	assert.NoError(i.t, replace())
	if i.random.IntN(2) == 0 {
		i.sleepUpTo(*faultDuration)
	}
	i.startValidator(v, true)
	if i.random.IntN(3) == 0 {
		i.killValidator(v)
	}
}

func (i *injection) wipeValidator(v *devnet.Validator) { i.replaceDisk(v, v.Wipe) }

// removeChain removes the block log and the ledger of a killed validator, and keeps its signing log.
func removeChain(v *devnet.Validator) error {
	directory, err := v.GetDataDirectory()
	if err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(filepath.Join(directory, "blocks")),
		os.RemoveAll(filepath.Join(directory, "ledger")))
}

func (i *injection) loseChain(v *devnet.Validator) {
	i.replaceDisk(v, func() error { return removeChain(v) })
}

// loseChainInHalt kills every validator and removes the first target's chain. It starts that target with as many
// others as are not a quorum without it. The target's log counts as lost, so it must not vote until the rest start.
func (i *injection) loseChainInHalt() {
	const resumeTimeout = 10 * time.Second // After it, a validator with a clean log resumes without a fence.
	lost, others := i.targets[0], i.targets[1:]
	assert.NoError(i.t, i.network.KillAll())
	assert.NoError(i.t, removeChain(lost))
	interval := lostInterval{Validator: lost.Index, From: time.Now()}
	i.startValidator(lost, true)
	for stake := i.getStake(others[0]); !i.record.Genesis.isQuorum(stake); stake += i.getStake(others[0]) {
		i.startValidator(others[0], false)
		others = others[1:]
	}
	time.Sleep(resumeTimeout + 2**faultDuration)
	interval.To = time.Now()
	addEntry(&i.recorder, &i.record.LostIntervals, interval)
	for _, v := range others {
		i.startValidator(v, false)
	}
}

// ageBackup leaves v with a backup that is from an earlier episode, or up to faultDuration old.
func (i *injection) ageBackup(v *devnet.Validator) {
	if choice := i.random.IntN(3); choice > 0 {
		assert.NoError(i.t, v.CreateBackup())
		i.sleepUpTo([]time.Duration{*faultDuration / 20, *faultDuration}[choice-1])
	}
}

func (i *injection) restoreValidator(v *devnet.Validator) {
	i.ageBackup(v)
	i.replaceDisk(v, v.Restore)
}

// replaceDiskInHalt kills every validator, replaces the first target's disk, and then starts a bare quorum that
// includes it, so that the chain cannot move without its votes. The others start later.
func (i *injection) replaceDiskInHalt(replace func() error) {
	replaced := i.targets[0]
	assert.NoError(i.t, i.network.KillAll())
	assert.NoError(i.t, replace())
	var stake uint64
	for _, v := range i.targets {
		hadQuorum := i.record.Genesis.isQuorum(stake)
		i.startValidator(v, v == replaced)
		if stake += i.getStake(v); !hadQuorum && i.record.Genesis.isQuorum(stake) {
			time.Sleep(2 * *faultDuration)
		}
	}
}

// restoreAfterStall restores a backup that lacks only the votes sent while the chain had no quorum.
func (i *injection) restoreAfterStall(backUp, restore func() error) {
	i.stallAfterBackup(backUp)
	i.replaceDiskInHalt(restore)
}

// stallAfterBackup pauses every validator, calls backUp, and lets less than a quorum vote, the first target included.
func (i *injection) stallAfterBackup(backUp func() error) {
	i.sleepUpTo(*faultDuration)
	for _, v := range i.targets {
		assert.NoError(i.t, v.Pause())
	}
	time.Sleep(pauseDelay)
	assert.NoError(i.t, backUp())
	var stake uint64
	for _, v := range i.targets {
		if stake += i.getStake(v); !i.record.Genesis.isQuorum(stake) {
			assert.NoError(i.t, v.Resume())
		}
	}
	time.Sleep(2 * *faultDuration)
}

// overwriteAfterStall restores only the signing log, and in place, so that the file keeps its inode.
func (i *injection) overwriteAfterStall() {
	path := filepath.Join(i.targets[0].Directory, "data", "signing", "signing.log")
	var backup []byte
	i.restoreAfterStall(func() (err error) {
		backup, err = os.ReadFile(path)
		return err
	}, func() error { return os.WriteFile(path, backup, 0o600) })
}

// damageValidator flips a bit in, zeroes a part of, truncates or deletes one file of a killed validator.
func (i *injection) damageValidator(v *devnet.Validator) {
	assert.NoError(i.t, v.Kill())
	directory, err := v.GetDataDirectory()
	assert.NoError(i.t, err)
	var paths []string
	assert.NoError(i.t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if info, statErr := os.Stat(path); statErr == nil && !entry.IsDir() && info.Size() > 0 {
			paths = append(paths, path)
		}
		return err
	}))
	// Choosing the directory first keeps many block segments from hiding the signing log.
	parents := slices.Clone(paths)
	for index := range parents {
		parents[index] = filepath.Dir(parents[index])
	}
	parents = slices.Compact(parents)
	parent := parents[i.random.IntN(len(parents))]
	paths = slices.DeleteFunc(paths, func(path string) bool { return filepath.Dir(path) != parent })
	assert.NoError(i.t, i.damageFile(paths[i.random.IntN(len(paths))]))
	i.update(func(r *record) {
		i.isDamaged[v.Index] = true
		r.SkippedHeights[v.Index] = math.MaxUint64
	})
	i.startValidator(v, false)
}

func (i *injection) damageFile(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	offset := i.random.IntN(len(data))
	action := []string{"flip", "zero", "truncate", "delete"}[i.random.IntN(4)]
	i.logEvent("%s %s at offset %d of %d", action, path, offset, len(data))
	switch action {
	case "flip":
		data[offset] ^= 1 << i.random.IntN(8)
	case "zero":
		clear(data[offset:min(len(data), offset+4096)])
	case "truncate":
		data = data[:offset]
	default:
		return os.Remove(path)
	}
	return os.WriteFile(path, data, 0o600)
}

func (i *injection) duplicateValidator(v *devnet.Validator) {
	i.runSecondProcess(v, 2**faultDuration, func() {
		i.update(func(r *record) { r.Duplicated[v.Index], i.mayRestart[v.Index] = true, true })
	})
}

// runSecondProcess calls prepare, and runs another process of v for lifetime, on a copy of its data or on none.
func (i *injection) runSecondProcess(v *devnet.Validator, lifetime time.Duration, prepare func()) {
	home, err := i.createDuplicateHome(v)
	if !assert.NoError(i.t, err) {
		return
	}
	logFile, err := os.Create(filepath.Join(home, "node.log"))
	if !assert.NoError(i.t, err) {
		return
	}
	defer logFile.Close()
	prepare()
	ctx, cancel := context.WithTimeout(i.t.Context(), lifetime)
	defer cancel()
	command := exec.CommandContext(ctx, *binaryPath, "node", "--home", home)
	command.Stderr = logFile
	if !assert.NoError(i.t, i.network.RunInSite(v.Site, command.Start)) {
		return
	}
	if err := command.Wait(); ctx.Err() == nil {
		i.t.Errorf("the duplicate in %s exited early: %v", home, err)
	}
	votes, err := readVotes(logFile.Name(), v.Index, sourceDuplicateLog)
	assert.NoError(i.t, err)
	i.update(func(r *record) { r.Votes = append(r.Votes, votes...) })
}

func (i *injection) createDuplicateHome(v *devnet.Validator) (string, error) {
	home, err := os.MkdirTemp(i.network.Directory, "duplicate-"+v.Name+"-")
	if err != nil {
		return "", err
	}
	sources := []string{filepath.Join(v.Directory, "keys")}
	if i.random.IntN(3) > 0 {
		sources = append(sources, filepath.Join(v.Directory, "data"))
	}
	assert.NoError(i.t, v.Pause())
	time.Sleep(pauseDelay)
	output, err := exec.Command("cp", append(append([]string{"-Rp"}, sources...), home)...).CombinedOutput()
	assert.NoError(i.t, v.Resume())
	if err != nil {
		return "", fmt.Errorf("copy %v: %w: %s", sources, err, output)
	}
	config := fmt.Sprintf("version = 1\nname = %q\ngenesis_file = %q\nlog.votes = true\n",
		v.Name, i.network.GetGenesisPath())
	for _, section := range []string{"peer", "api", "admin"} {
		// Outgoing connections do not use this address, so the port is still free when the duplicate starts.
		listener, err := net.Listen("tcp", "127.0.0.2:0")
		if err != nil {
			return "", err
		}
		defer listener.Close()
		config += fmt.Sprintf("%s.listen_address = %q\n", section, listener.Addr())
	}
	if v.Signer != nil {
		original, err := os.ReadFile(filepath.Join(v.Directory, "config.toml"))
		if err != nil {
			return "", err
		}
		config += string(signerSection.Find(original))
	}
	return home, os.WriteFile(filepath.Join(home, "config.toml"), []byte(config), 0o600)
}

func (i *injection) listShuffledSites() (sites []string) {
	for _, member := range i.members {
		if !slices.Contains(sites, member.Site) {
			sites = append(sites, member.Site)
		}
	}
	i.random.Shuffle(len(sites), func(a, b int) { sites[a], sites[b] = sites[b], sites[a] })
	return sites
}

// changeLinks applies changes to the links between two random groups of sites, and heals them later.
func (i *injection) changeLinks(changes ...wan.Change) {
	var links []string
	sites := i.listShuffledSites()
	split := 1 + i.random.IntN(len(sites)/2)
	for _, first := range sites[:split] {
		for _, second := range sites[split:] {
			if i.random.IntN(8) > 0 { // Some partitions are partial.
				links = append(links, first+":"+second)
			}
		}
	}
	i.logEvent("%v on %v", changes, links)
	applyChanges := func(changes ...wan.Change) {
		for _, link := range links {
			for _, change := range changes {
				change.Target = link
				assert.NoError(i.t, i.network.ChangeLinks(change))
			}
		}
	}
	applyChanges(changes...)
	time.Sleep(*faultDuration)
	i.sleepUpTo(4 * *faultDuration)
	applyChanges(wan.Change{Action: wan.ActionHeal})
}

func (i *injection) partitionSites() { i.changeLinks(wan.Change{Action: wan.ActionCut}) }

// cutSite silently drops all traffic of one site, for longer than its clients may accept its validators' reads.
func (i *injection) cutSite() {
	site := i.listShuffledSites()[0]
	i.logEvent("cutting %s", site)
	assert.NoError(i.t, i.network.ChangeLinks(wan.Change{Action: wan.ActionCut, Target: site}))
	time.Sleep(maxBlockAge + 2**faultDuration)
	assert.NoError(i.t, i.network.ChangeLinks(wan.Change{Action: wan.ActionHeal, Target: site}))
}

// throttleSite lasts long enough for the site to count as isolated, and so to forward its clients' batches.
func (i *injection) throttleSite() {
	const rateMbitPerSecond, extraDelayMs = 1, 500
	site := i.listShuffledSites()[0]
	i.logEvent("throttling %s", site)
	assert.NoError(i.t, i.network.ChangeLinks(wan.Change{Action: wan.ActionRate, Target: site, Value: rateMbitPerSecond}))
	assert.NoError(i.t, i.network.ChangeLinks(wan.Change{Action: wan.ActionDelay, Target: site, Value: extraDelayMs}))
	time.Sleep(5 * *faultDuration)
	assert.NoError(i.t, i.network.ChangeLinks(wan.Change{Action: wan.ActionHeal, Target: site}))
}

// throttleValidator lets v run for 2 to 20 percent of the time.
func (i *injection) throttleValidator(v *devnet.Validator) {
	v.SetSpeed(float64(2 + i.random.IntN(19)))
	time.Sleep(3 * *faultDuration)
	v.SetSpeed(100)
}

func (i *injection) slowLinks() {
	i.changeLinks(wan.Change{Action: wan.ActionDelay, Value: float64(100 + i.random.IntN(900))},
		wan.Change{Action: wan.ActionJitter, Value: float64(1 + i.random.IntN(200))},
		wan.Change{Action: wan.ActionRate, Value: float64(1 + i.random.IntN(50))})
}

func (i *injection) dropPackets() {
	i.changeLinks(wan.Change{Action: wan.ActionLoss, Value: float64(1 + i.random.IntN(30))},
		wan.Change{Action: wan.ActionReorder, Value: float64(1 + i.random.IntN(10))})
}
