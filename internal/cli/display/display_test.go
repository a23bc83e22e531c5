package display

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestErrorKeepsTheIndentationOfASuggestionAndEscapesOtherTabs(t *testing.T) {
	require.Equal(t, "Did you mean this?\n  transfer\na\\tb",
		FormatError(errors.New("Did you mean this?\n\ttransfer\na\tb")))
}
