package firmhistory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/storage/blocklog"
)

func TestGapsBelowAHeightIncludeMissingFirstAndLastSegments(t *testing.T) {
	history := new(History)
	require.Empty(t, history.ListGapsBelow(1))
	history.addFile(segmentFile{firstHeight: 5, lastHeight: 9})
	history.addFile(segmentFile{firstHeight: 20, lastHeight: 29})
	require.Equal(t, []blocklog.Gap{{First: 1, Last: 4}}, history.ListGapsBelow(10))
	require.Equal(t, []blocklog.Gap{{First: 1, Last: 4}, {First: 10, Last: 19}, {First: 30, Last: 39}},
		history.ListGapsBelow(40))
}
