package client

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
)

func TestOnlyTheReplyToAProbeRestoresARoute(t *testing.T) {
	verifier, err := NewVerifier(ledgertest.NewGenesis(4, 0))
	require.NoError(t, err)
	c, err := New(Config{Verifier: verifier, Endpoints: []string{"localhost:1"}, DialContext: func(context.Context, string, string) (net.Conn, error) {
		<-t.Context().Done()
		return nil, t.Context().Err()
	}})
	require.NoError(t, err)
	defer c.Close()
	s, r := c.submitter, c.submitter.routes[0]
	s.mutex.Lock()
	ss := s.getSession(r)
	r.failureCount = 100 // No probe becomes due during the test.
	s.failRoute(r, errors.New("no result"), time.Hour)
	s.mutex.Unlock()
	s.handleProbeReply(ss, 0)
	require.True(t, r.isDown)

	s.mutex.Lock()
	s.sendProbe(r)
	s.mutex.Unlock()
	s.handleProbeReply(ss, 0)
	require.False(t, r.isDown)
}
