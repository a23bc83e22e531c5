package remotesigner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
)

func TestLockHeaderReachesTheStandbyOnlyIfBothSessionsUseProtocol2(t *testing.T) {
	header := &chain.Header{Height: 5, ParentHash: chain.Hash{2}}
	for _, protocols := range [][2]string{{protocolV2, protocolV2}, {protocolV1, protocolV2}, {protocolV2, protocolV1}} {
		f := newFixture(t)
		openSession := func(protocol string) (*Client, []byte) {
			c := f.newIdleClient(f.config)
			c.dialer.Config.NextProtos = []string{protocol}
			return c, f.waitForSession(c)
		}
		request := f.buildRequest(chain.StepPrecommit, 0, header.ComputeHash())
		request.Ballots[0].LockHeader = header
		active, _ := openSession(protocols[0])
		require.Empty(t, f.signBallot(active, request).Refusal)
		f.stop()
		f.startServer()

		_, records := openSession(protocols[1])
		log, err := signinglog.Open(disk.NewMemory(), testChainID, signinglog.Options{})
		require.NoError(t, err)
		_, err = log.ImportRecords(records)
		require.NoError(t, err)
		require.Equal(t, header.ComputeHash(), log.GetLock(5).BlockHash, protocols)
		require.Equal(t, protocols == [2]string{protocolV2, protocolV2}, log.GetLockHeader(5) != nil, protocols)
	}
}
