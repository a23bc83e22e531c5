package remotesigner

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

func TestLockHeaderReachesTheStandby(t *testing.T) {
	header := &chain.Header{Height: 5, ParentHash: chain.Hash{2}}
	f := newFixture(t)
	request := f.buildRequest(chain.StepPrecommit, 0, header.ComputeHash())
	request.Ballots[0].LockHeader = header
	active := f.newIdleClient(f.config)
	f.waitForSession(active)
	require.Empty(t, f.signBallot(active, request).Refusal)
	f.stop()
	f.startServer()

	log, _ := f.importRecords(f.waitForSession(f.newIdleClient(f.config)))
	require.Equal(t, header.ComputeHash(), log.GetLock(5).BlockHash)
	require.Equal(t, header, log.GetLockHeader(5))
}

func TestValidatorRefusesASignerThatSignsNoReadStatement(t *testing.T) {
	f := newFixture(t)
	c := f.newIdleClient(f.config)
	c.dialer.Config.NextProtos = []string{protocolV3} // As if the signer had offered no other.
	require.Eventually(t, func() bool {
		_, err := c.OpenSession()
		require.Error(t, err)
		return errors.Is(err, errOutdatedSigner) // A handshake can time out on a busy machine.
	}, time.Minute, 10*time.Millisecond)
}
