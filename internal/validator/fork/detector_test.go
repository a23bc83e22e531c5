package fork

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/component/componenttest"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

func TestStalledValidatorRepeatsItsTipToEachPeerInTurn(t *testing.T) {
	f := componenttest.New(t, 1, 4)
	log, err := Open(f.Disk, chain.Incarnation{})
	require.NoError(t, err)
	blockLog, err := blocklog.Open(f.Disk, f.Env.ChainID, blocklog.Options{})
	require.NoError(t, err)
	detector := NewDetector(f.Env, log, blockLog)
	connected := []*peers.Peer{{Name: "a"}, {Name: "b"}}
	f.View.AppliedHeight = 5
	listTipRecipients := func(isProgressing bool) (names []string) {
		for range 3 * broadcastInterval / component.TickInterval {
			f.View.Now += component.TickInterval
			if isProgressing {
				f.View.ProgressAt = f.View.Now
			}
			detector.RepeatTip(f.View, connected, chain.Hash{1})
			_, greeted := componenttest.ListMessages[*wire.Tip](f.TakeSent())
			names = append(names, greeted...)
		}
		return names
	}
	require.Empty(t, listTipRecipients(true))
	require.Equal(t, []string{"a", "b", "a"}, listTipRecipients(false))
}
