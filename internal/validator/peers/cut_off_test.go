package peers

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component/componenttest"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

func TestValidatorIsCutOffIfTheSilentOnesAreAQuorumOfTheNextEpoch(t *testing.T) {
	f := componenttest.New(t, 1, 4)
	table := connectAll(f)
	table.RemovePeer(table.ListPeers()[0])
	table.RemovePeer(table.ListPeers()[0])
	f.View.Now += backgroundInterval
	require.False(t, table.IsCutOff(f.View))

	validators := slices.Clone(f.View.Epoch.Validators)
	validators[1].Stake *= 10
	next, err := chain.NewEpoch(1, f.View.Height+2, f.View.Epoch.Parameters, f.View.Epoch.Sites, validators)
	require.NoError(t, err)
	f.View.Epochs.(*chain.EpochHistory).AppendTrusted(next)
	require.True(t, table.IsCutOff(f.View))
}

func TestAfterAPauseOnlyAnswersToALaterProbeConfirmTheHeight(t *testing.T) {
	f := componenttest.New(t, 1, 4)
	table := connectAll(f)
	table.RecordPause(f.View.Now)
	table.RunTick(f.View)
	requests, _ := componenttest.ListMessages[*wire.Probe](f.TakeSent())
	require.Len(t, requests, 3)
	for _, p := range table.ListPeers() {
		table.RecordFrame(f.View, p, 0)
		table.HandleProbe(f.View, p, &wire.Probe{})
	}
	require.True(t, table.IsCutOff(f.View), "these frames may be as old as the pause")

	for index, height := range []uint64{5, 5, 1000} {
		p := table.ListPeers()[index]
		table.RecordFrame(f.View, p, height)
		table.HandleProbe(f.View, p, &wire.Probe{ReplyID: requests[0].RequestID})
	}
	f.View.AppliedHeight = 4
	require.True(t, table.IsCutOff(f.View))
	f.View.AppliedHeight = 5
	require.False(t, table.IsCutOff(f.View), "one false height does not matter")
}
