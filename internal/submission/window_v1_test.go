package submission

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// answerWindow records the results of one full window, in batches of 64, from a client with a backlog.
func answerWindow(w *sendWindow, isLate bool) {
	for range w.size / 64 {
		w.recordResult(64, w.size, isLate)
	}
}

func TestWindowRestartsAfterAStallAndDoublesPerRoundTrip(t *testing.T) {
	w := newSendWindow(2000)
	w.restart()
	var sizes []int
	for range 4 {
		sizes = append(sizes, w.size)
		answerWindow(&w, false)
	}
	require.Equal(t, []int{256, 512, 1024, 2000}, sizes)
}

func TestLateResultsShrinkTheWindowButNotBelowItsRestartSize(t *testing.T) {
	w := newSendWindow(200_000)
	w.recordResult(64, 4112, true)
	require.Equal(t, 4096, w.size)
	answerWindow(&w, true)
	require.Equal(t, 3072, w.size)
	for range 20 {
		answerWindow(&w, true)
	}
	require.Equal(t, restartOperations, w.size)
}

func TestOverloadEndsTheDoubling(t *testing.T) {
	w := newSendWindow(200_000)
	w.restart()
	w.recordOverload(128)
	answerWindow(&w, false)
	require.Equal(t, 128+2*(windowIncrement+8), w.size)
}
