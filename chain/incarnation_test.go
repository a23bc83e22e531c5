package chain

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestartRecordKeepsEarlierVotesOnlyForCommonAndListedBlocks(t *testing.T) {
	first := &RestartRecord{Previous: Hash{1}, CommonHeight: 4, KeptBlocks: []KeptBlock{{6, Hash{2}}}}
	require.Equal(t, "8e02306d4c33eb3ab3ad81348864cd9730e1530e4169cc37450df9e103dddbe3", first.GetID().String())
	second := &RestartRecord{Previous: first.GetID(), CommonHeight: 8, KeptBlocks: []KeptBlock{{9, Hash{3}}}}
	incarnation := Incarnation{ChainID: Hash{1}, Restarts: []*RestartRecord{first, second}}
	require.NoError(t, incarnation.Validate())
	for block, expectedID := range map[KeptBlock]Hash{
		{4, Hash{9}}: {1}, {6, Hash{2}}: {1},
		{5, Hash{9}}: first.GetID(), {6, Hash{}}: first.GetID(), {9, Hash{3}}: first.GetID(),
		{9, Hash{9}}: second.GetID(), {10, Hash{3}}: second.GetID(),
	} {
		ballot := Ballot{Step: StepPrecommit, Height: block.Height, BlockHash: block.Hash}
		require.Equal(t, ballot.BuildMessage(expectedID), ballot.BuildMessage(incarnation), block)
	}
}

func TestInvalidRestartRecordsAreRefused(t *testing.T) {
	for name, record := range map[string]*RestartRecord{
		"null":            nil,
		"other chain":     {Previous: Hash{2}, KeptBlocks: []KeptBlock{{1, Hash{2}}}},
		"no block":        {Previous: Hash{1}},
		"zero hash":       {Previous: Hash{1}, KeptBlocks: []KeptBlock{{1, Hash{}}}},
		"common block":    {Previous: Hash{1}, CommonHeight: 1, KeptBlocks: []KeptBlock{{1, Hash{2}}}},
		"repeated height": {Previous: Hash{1}, KeptBlocks: []KeptBlock{{1, Hash{2}}, {1, Hash{3}}}},
	} {
		require.Error(t, Incarnation{ChainID: Hash{1}, Restarts: []*RestartRecord{record}}.Validate(), name)
	}
}
