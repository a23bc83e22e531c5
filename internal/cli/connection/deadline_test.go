package connection

import (
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestStoppedTimeDoesNotCountTowardTheDeadline(t *testing.T) {
	command := new(cobra.Command)
	command.SetContext(t.Context())
	var deadline commandDeadline
	deadline.StartTimer(command, time.Hour)
	first, _ := command.Context().Deadline()
	resume := deadline.StopTimer(command)
	require.Equal(t, t.Context(), command.Context())
	time.Sleep(time.Millisecond)
	resume()
	t.Cleanup(func() { deadline.StopTimer(command) })
	second, _ := command.Context().Deadline()
	require.GreaterOrEqual(t, second.Sub(first), time.Millisecond)
	require.NoError(t, command.Context().Err())
}
