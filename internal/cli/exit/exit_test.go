package exit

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
	require.Equal(t, PINRejected, ReportError(io.Discard, err))
	require.Equal(t, Pending, ReportError(io.Discard, CodeError{err, Pending}), "something was sent")
	for _, service := range []string{"index", "signer"} {
		unit, err := os.ReadFile("../../../deploy/wickerline-" + service + ".service")
		require.NoError(t, err)
		require.Contains(t, string(unit), fmt.Sprintf("\nRestartPreventExitStatus=%d\n", PINRejected))
	}
}
