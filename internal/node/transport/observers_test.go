package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

func TestObserverAdmitsAnUnknownKeyOnlyWhileItIsStale(t *testing.T) {
	validator, observerKey := startNode(t, "firm"), chain.GeneratePrivateKey()
	validator.SetPeers(buildEpoch(t, validator.describe()))
	validator.SetObservers(map[string]chain.PublicKey{"observer": observerKey.GetPublicKey()})
	outdated := validator.describe()
	outdated.ConsensusKey = chain.GeneratePrivateKey().GetPublicKey()
	observer := startConfiguredNode(t, Config{
		ListenAddress: "127.0.0.1:0", ChainID: testChainID, Name: "observer", Keys: convertKeys(observerKey),
		OnlySite: outdated.Site,
	})
	observer.SetPeers(buildEpoch(t, outdated))
	waitUntil(t, "the observer refuses the key", func() bool { return validator.GetCounters().HandshakesFailed > 0 })
	observer.SetStale(true)
	observer.waitForPeer("firm", true)
	require.False(t, observer.IsAuthenticated("firm"))
	validator.waitForPeer("observer", true)
	require.True(t, validator.IsAuthenticated("observer"))
	require.Equal(t, []string{"observer"}, validator.ListServicePeers())
	observer.SetStale(false)
	observer.waitForPeer("firm", false)
}
