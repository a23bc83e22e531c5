package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// countSwitches passes blockCount old blocks to pace, each 200 ms after its parent and waitDuration after its request.
func countSwitches(pace *streamPace, blockCount int, waitDuration time.Duration) (switchCount int) {
	now := time.Unix(0, 0)
	pace.startAttempt(now)
	for index := range blockCount {
		now = now.Add(waitDuration)
		if pace.checkBlock(now, &Header{TimeMs: int64(index+1) * 200}, waitDuration, true) != nil {
			switchCount++
			pace.startAttempt(now)
		}
	}
	return switchCount
}

func TestStreamRarelySwitchesIfEveryEndpointIsEquallySlow(t *testing.T) {
	for _, waitDuration := range []time.Duration{400 * time.Millisecond, time.Second} {
		var pace streamPace
		require.Equal(t, 3, countSwitches(&pace, int(100*time.Second/waitDuration), waitDuration))

		// An endpoint that keeps up with the chain restores the prompt switch.
		pace.startAttempt(time.Unix(0, 0))
		require.NoError(t, pace.checkBlock(time.Unix(0, 0).Add(maxSwitchInterval), &Header{TimeMs: 1}, 0, false))
		require.Equal(t, 1, countSwitches(&pace, int(10*time.Second/waitDuration), waitDuration))
	}
}

func TestPartlyReceivedBlockGivesTheNextAttemptMoreTimeToStart(t *testing.T) {
	c := &Client{config: Config{Timeout: time.Hour}}
	c.AdvanceHeight(1)
	stream := c.newBlockStream(1, 1, nil)
	runAttempt := func(byteCount int) time.Duration {
		stream.progressAt = time.Now().Add(-c.config.Timeout)
		stream.transfer.startBlock()
		stream.transfer.addBytes(byteCount)
		stream.endAttempt()
		return stream.computeBlockTimeout()
	}
	require.LessOrEqual(t, runAttempt(minProgressBytes-1), time.Duration(0))
	for level := 1; level <= maxTransferLevel; level++ {
		require.Equal(t, minBlockTimeout<<level, runAttempt(minProgressBytes))
	}
	require.LessOrEqual(t, runAttempt(minProgressBytes), time.Duration(0))
}
