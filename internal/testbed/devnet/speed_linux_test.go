package devnet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// waitForAlternations waits until the validator's process has been stopped and continued several times.
func waitForAlternations(t *testing.T, validator *Validator) {
	for range 3 {
		for _, isStopped := range []bool{true, false} {
			require.Eventually(t, func() bool { return (getProcessState(validator.GetPID()) == "T") == isStopped },
				time.Minute, 100*time.Microsecond)
		}
	}
}

func TestSlowValidatorAlternatesUntilItHasFullSpeed(t *testing.T) {
	network := startFakeNetwork(t, Options{ValidatorCount: 1})
	validator := network.Validators[0]
	require.ErrorContains(t, network.ApplyAction("slow", validator.Name, "0"), "from 1 to 100")
	require.NoError(t, network.ApplyAction("slow", validator.Name, "33.3"))
	waitForAlternations(t, validator)

	require.NoError(t, validator.Pause())
	for range 20 {
		require.Equal(t, "T", getProcessState(validator.GetPID()), "the duty cycle must not end a pause")
		time.Sleep(runSlice)
	}
	require.NoError(t, validator.Resume())
	require.NoError(t, validator.Stop())
	require.NoError(t, validator.Start())
	waitForAlternations(t, validator)

	require.NoError(t, network.ApplyAction("slow", validator.Name, "100"))
	require.Eventually(t, func() bool {
		validator.mutex.Lock()
		defer validator.mutex.Unlock()
		return !validator.isThrottling
	}, time.Minute, runSlice)
	require.NotEqual(t, "T", getProcessState(validator.GetPID()))
}
