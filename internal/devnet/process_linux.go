package devnet

import (
	"errors"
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
