package apitest

import "github.com/stretchr/testify/require"

// PruneBlocks removes the segments below belowHeight as a validator does, which keeps the hashes of their blocks.
func (v *Validator) PruneBlocks(belowHeight uint64) {
	state := v.ledger.GetAncestry()
	require.NoError(v.network.t, v.Store.MountainRange.Sync(state.Range, state.Headers))
	require.NoError(v.network.t, v.Store.Prune(belowHeight))
}
