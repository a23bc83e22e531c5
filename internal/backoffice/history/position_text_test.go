package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

// Each pair of the incarnation that writes a position and the one that reads it, at heights around two forks.
func TestPositionIsAcceptedOnlyWhereItNamesTheSameBlock(t *testing.T) {
	for _, commonHeights := range [][2]uint64{{10, 20}, {20, 10}} {
		incarnations := []chain.Incarnation{{ChainID: chain.Hash{1}}}
		for index, height := range commonHeights {
			previous := incarnations[index]
			record := &chain.RestartRecord{Previous: previous.GetID(), CommonHeight: height}
			incarnations = append(incarnations,
				chain.Incarnation{ChainID: previous.ChainID, Restarts: append(previous.Restarts, record)})
		}
		for _, height := range []uint64{10, 11, 20, 21} {
			position := chain.Position{Height: height, Index: 3}
			for index, writer := range incarnations {
				text := FormatPosition(position, writer)
				for _, reader := range incarnations[index:] {
					parsed, mayBeOrphaned := ParsePosition(text, reader)
					require.Equal(t, FormatPosition(position, chain.Incarnation{}), parsed)
					require.Equal(t, reader.KeepsBlock(writer.GetID(), height, chain.Hash{}), !mayBeOrphaned, text)
					require.Equal(t, text == FormatPosition(position, reader), !mayBeOrphaned, text)
				}
			}
		}
	}
}
