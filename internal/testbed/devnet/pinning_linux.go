package devnet

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// spareNiceness gives a thread a ninth of the usual weight. Under SCHED_IDLE it would get nothing on a saturated
// machine, also when the chain needs its votes.
const spareNiceness = 10

// launcherNiceness gives the clients and the link emulator the CPU before the validators, as machines of their own
// would. A garbage collection stops all links until each thread of this process has had a core.
const launcherNiceness = -10

// pinProcess confines every thread of a process to one of this process's cores. slot selects the core,
// modulo their number, or is spareCores or allCores.
//
// It also selects SCHED_BATCH, under which a thread that wakes does not preempt the running one. Each packet
// would otherwise interrupt another validator's work and evict its cache. journal/decisions/testing/cpu.md has the measurements.
func pinProcess(processID, slot int) error {
	cores, err := selectCores(slot)
	if err != nil {
		return err
	}
	niceness, err := getNiceness()
	if err != nil {
		return err
	}
	if slot == spareCores && canRaisePriority() {
		niceness += spareNiceness
	}
	return changeThreads(processID, func(threadID int) error { return pinThread(threadID, &cores, niceness) })
}

// setTimerSlack lets the kernel delay the timers of the calling thread, and of the programs that it starts, by slack.
func setTimerSlack(slack time.Duration) error {
	return unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0)
}

// raiseOwnPriority applies launcherNiceness to this process, if it may. No thread loses priority.
func raiseOwnPriority() error {
	niceness, err := getNiceness()
	if err != nil || !canRaisePriority() {
		return err
	}
	return changeThreads(os.Getpid(), func(threadID int) error {
		attributes, err := unix.SchedGetAttr(threadID, 0)
		if err != nil {
			return err
		}
		return unix.Setpriority(unix.PRIO_PROCESS, threadID, int(min(attributes.Nice, niceness+launcherNiceness)))
	})
}

// changeThreads calls change once for each thread of a process. A thread that ends meanwhile is no error.
func changeThreads(processID int, change func(threadID int) error) error {
	// A thread that starts meanwhile inherits the settings of one that may not have been changed yet.
	for isChanged, hasNewThreads := map[string]bool{}, true; hasNewThreads; {
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", processID))
		if err != nil {
			return err
		}
		hasNewThreads = false
		for _, thread := range threads {
			if isChanged[thread.Name()] {
				continue
			}
			isChanged[thread.Name()], hasNewThreads = true, true
			threadID, _ := strconv.Atoi(thread.Name()) // The directory holds only numbers.
			if err := change(threadID); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
	return nil
}

func pinThread(threadID int, cores *unix.CPUSet, niceness int32) error {
	attributes := &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: niceness}
	return errors.Join(unix.SchedSetaffinity(threadID, cores), unix.SchedSetAttr(threadID, attributes, 0))
}

// getNiceness returns the nice value that this process had before raiseOwnPriority.
var getNiceness = sync.OnceValues(func() (int32, error) {
	attributes, err := unix.SchedGetAttr(os.Getpid(), 0)
	if err != nil {
		return 0, err
	}
	return attributes.Nice, nil
})

func selectCores(slot int) (chosen unix.CPUSet, _ error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil || slot < 0 {
		return allowed, err
	}
	for core, remaining := 0, slot%allowed.Count(); chosen.Count() == 0; core++ {
		if allowed.IsSet(core) {
			if remaining--; remaining < 0 {
				chosen.Set(core)
			}
		}
	}
	return chosen, nil
}

// canRaisePriority reports whether this process can lower the nice value of another again.
func canRaisePriority() bool {
	var capabilities [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0])
	return err == nil && capabilities[0].Effective&(1<<unix.CAP_SYS_NICE) != 0
}
