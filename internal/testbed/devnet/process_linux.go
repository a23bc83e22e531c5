package devnet

import (
	"errors"
	"os"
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
