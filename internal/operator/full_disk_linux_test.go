package operator_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
)

// A file size limit makes writes fail as a full disk does, and needs no privileges.
func TestRunbookFullDisk(t *testing.T) {
	const fileSizeLimit = 64 << 10
	c := startCluster(t, devnet.Options{ConfigOverrides: []string{"log.votes = false"}})
	validator := c.Validators[3]
	require.NoError(t,
		unix.Prlimit(validator.GetPID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: fileSizeLimit, Max: fileSizeLimit}, nil))
	crash := c.waitForCrash()[0]
	require.ErrorContains(t, crash, "exit status 1")
	require.ErrorContains(t, crash, unix.EFBIG.Error())
	c.waitForReceipts()
	require.NoError(t, validator.Start())
	c.waitUntilVoting(validator)
	c.auditRun(c.Validators)
}
