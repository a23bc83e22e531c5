package node_test

import (
	"bytes"
	"os/exec"
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// startWithFailingSystemCall starts command under a seccomp filter that answers one system call with errno.
func startWithFailingSystemCall(t *testing.T, command *exec.Cmd, systemCall uint32, errno unix.Errno) {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // Offset 0 holds the system call number.
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: systemCall, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(errno)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	var filterErr error
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread has the filter too, and ends with this goroutine.
		if filterErr = unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); filterErr == nil {
			if _, _, failure := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER,
				uintptr(unsafe.Pointer(program))); failure != 0 {
				filterErr = failure
			}
		}
		if filterErr != nil {
			close(started)
			return
		}
		started <- command.Start()
	}()
	require.NoError(t, <-started)
	if filterErr != nil {
		t.Skip("seccomp filters are not available:", filterErr)
	}
}

// The runbook test for a full disk covers a failure under load.
func TestFailedSyncOrFullDiskAtStartEndsTheProcessWithItsCause(t *testing.T) {
	for systemCall, errno := range map[uint32]unix.Errno{unix.SYS_FDATASYNC: unix.EIO, unix.SYS_PWRITE64: unix.ENOSPC} {
		t.Run(errno.Error(), func(t *testing.T) {
			t.Parallel()
			network := devnettest.Create(t, devnet.Options{
				ValidatorCount: 1, ConfigOverrides: []string{"log.votes = true"},
			})
			validator, ctx := network.Validators[0], devnettest.NewContext(t)
			require.NoError(t, network.StartAll(ctx))
			require.NoError(t, validator.Stop())

			var output bytes.Buffer
			command := exec.CommandContext(ctx, devnettest.BuildBinary(t), "node", "--home", validator.Directory)
			command.Stderr = &output
			startWithFailingSystemCall(t, command, systemCall, errno)
			requireExitStatus(t, 1, command.Wait())
			dataDirectory, err := validator.GetDataDirectory()
			require.NoError(t, err)
			require.Contains(t, output.String(), errno.Error())
			require.Contains(t, output.String(), dataDirectory)
			require.NotContains(t, output.String(), "vote sent")

			require.NoError(t, network.StartAll(ctx))
			_, err = devnettest.NewClient(t, network, 0).Submit(ctx, buildTransfer("after-repair"))
			require.NoError(t, err)
		})
	}
}
