package devnet

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// buildProcessAttributes makes a validator die with its parent, and keeps the terminal's Ctrl-C from it.
func buildProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// restrictChildPrivileges gives the programs that the calling thread starts the privileges of
// deploy/wickerline.service, also under root. CAP_DAC_READ_SEARCH remains, because the network's directory may be
// below one that only the user of sudo can enter.
func restrictChildPrivileges() error {
	for capability := uintptr(0); os.Geteuid() == 0 && capability <= unix.CAP_LAST_CAP; capability++ {
		if capability == unix.CAP_DAC_READ_SEARCH {
			continue
		}
		// EINVAL is a capability that the kernel lacks. EPERM is a container's root without CAP_SETPCAP.
		err := unix.Prctl(unix.PR_CAPBSET_DROP, capability, 0, 0, 0)
		if err != nil && !errors.Is(err, unix.EINVAL) && !errors.Is(err, unix.EPERM) {
			return err
		}
	}
	return unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
}

// waitUntilStopped returns once the child has stopped or exited. It leaves the exit status to exec.Cmd.
func waitUntilStopped(processID int) error {
	for {
		err := unix.Waitid(unix.P_PID, processID, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
		if errors.Is(err, unix.ECHILD) {
			return nil
		}
		if !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// pinProcess confines every thread of a process to one of this process's cores. slot selects the core,
// modulo their number, or is anyCore. A thread that ends meanwhile is no error.
//
// It also selects SCHED_BATCH, under which a thread that wakes does not preempt the running one. Each packet would
// otherwise interrupt another validator's work and evict its cache. journal/cpu.md has the measurements.
func pinProcess(processID, slot int) error {
	var allowed, chosen unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	if slot == anyCore {
		chosen = allowed
	}
	for core, remaining := 0, slot%allowed.Count(); chosen.Count() == 0; core++ {
		if allowed.IsSet(core) {
			if remaining--; remaining < 0 {
				chosen.Set(core)
			}
		}
	}
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", processID))
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name()) // The directory holds only numbers.
		attributes, err := unix.SchedGetAttr(threadID, 0)
		if err == nil {
			attributes.Policy = unix.SCHED_BATCH
			err = errors.Join(unix.SchedSetaffinity(threadID, &chosen), unix.SchedSetAttr(threadID, attributes, 0))
		}
		if err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return err
}
