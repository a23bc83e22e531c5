package main

import (
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
)

func TestRejectedPINHasItsOwnExitStatus(t *testing.T) {
	err := fmt.Errorf("key_file: %w", client.ErrPINRejected)
	require.Equal(t, exitPINRejected, reportExit(io.Discard, err))
	require.Equal(t, exitPending, reportExit(io.Discard, exitCodeError{err, exitPending}), "something was sent")
	for _, service := range []string{"index", "signer"} {
		unit, err := os.ReadFile("../../deploy/wickerline-" + service + ".service")
		require.NoError(t, err)
		require.Contains(t, string(unit), fmt.Sprintf("\nRestartPreventExitStatus=%d\n", exitPINRejected))
	}
}
