package devnet

import (
	"errors"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// buildProcessAttributes makes a validator die with its parent, and keeps the terminal's Ctrl-C from it.
func buildProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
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

// runOnCore confines the calling thread, and so any process that it starts, to one of its allowed cores
// while action runs. slot selects the core, modulo their number.
func runOnCore(slot int, action func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var allowed, chosen unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	for core, remaining := 0, slot%allowed.Count(); chosen.Count() == 0; core++ {
		if allowed.IsSet(core) {
			if remaining--; remaining < 0 {
				chosen.Set(core)
			}
		}
	}
	if err := unix.SchedSetaffinity(0, &chosen); err != nil {
		return err
	}
	return errors.Join(action(), unix.SchedSetaffinity(0, &allowed))
}
