package latency

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/wan"
)

// The remote validators of this release hold just over a third of stake, and the slow links end connections to them.
func TestSiteInAPartlyUpgradedNetworkReturnsAfterALossOfBandwidth(t *testing.T) {
	options := newFaultOptions(t, 28*time.Second, "1000,rate,s0,1\n21000,heal,s0,\n")
	topology, err := wan.ParseTopology([]byte("site,s0,s1,s2,s3\ns0,0,30,60,90\ns1,30,0,30,60\ns2,60,30,0,30\ns3,90,60,30,0\n"))
	require.NoError(t, err)
	options.Topology = topology
	options.ValidatorCount = 8
	options.EarlierReleaseFirms = []int{5, 6, 7}
	options.ProtocolVersion = 5
	options.Scenario.Seed = 4
	options.Scenario.Rate = 2000
	options.SampleRate = 40
	require.Less(t, runOneSeed(t, options).MaxRecovery, 6*time.Second)
}
