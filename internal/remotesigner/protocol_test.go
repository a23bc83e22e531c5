package remotesigner

import (
	"crypto/tls"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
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

func TestSignerServesAValidatorOfProtocol3(t *testing.T) {
	f := newFixture(t)
	c := f.newIdleClient(f.config)
	c.dialer.Config.NextProtos = []string{protocolV3}
	request := f.buildRequest(chain.StepPrecommit, 0, chain.Hash{7})
	var results []component.SigningResult
	require.Eventually(t, func() bool {
		connection, err := c.dialer.DialContext(t.Context(), "tcp", c.address) // dialChannel would refuse it.
		if err != nil {
			return false
		}
		c.session.connection, c.session.unregister = connection.(*tls.Conn), func() bool { return true }
		defer c.session.closeConnection()
		if _, err = c.openSession(); err == nil {
			results, err = c.SignBallots(request)
		}
		return err == nil
	}, time.Minute, 10*time.Millisecond)
	require.Equal(t, f.consensusKey.Sign(request.Ballots[0].Vote.BuildMessage(testChainID)), results[0].Signature)
}
