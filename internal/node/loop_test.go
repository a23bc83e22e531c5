package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/validator/replica"
)

func TestReadinessOfThePublishedStatusIsCheckedAtEachRead(t *testing.T) {
	l := newLoop()
	defer l.end()
	for _, isObserver := range []bool{false, true} {
		l.status.Store(&replica.Status{Ready: true, IsObserver: isObserver, ExpiresAt: time.Hour})
		require.True(t, l.getStatus().Ready)

		l.status.Store(&replica.Status{Ready: true, IsObserver: isObserver, ExpiresAt: -time.Millisecond})
		status := l.getStatus()
		require.False(t, status.Ready)
		require.Equal(t, !isObserver, status.IsCutOff)
	}
}
