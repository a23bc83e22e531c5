package chain_test

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

// The TypeScript client runs the same edits. Line 0 means that the edit does not change the chain.
func TestMistakeInAGenesisFileIsAnErrorWithItsLine(t *testing.T) {
	var file struct {
		Text  []string
		Edits []struct {
			Old, New string
			Line     int
		}
	}
	data, err := os.ReadFile("testdata/genesis_edits.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &file))
	text := strings.Join(file.Text, "\n")
	original, err := chain.ParseGenesis([]byte(text))
	require.NoError(t, err)
	for _, edit := range file.Edits {
		require.Contains(t, text, edit.Old)
		edited, err := chain.ParseGenesis([]byte(strings.Replace(text, edit.Old, edit.New, 1)))
		if edit.Line > 0 {
			require.ErrorContains(t, err, fmt.Sprintf("line %d: ", edit.Line), edit.New)
		} else {
			require.NoError(t, err, edit.New)
			require.Equal(t, original.ComputeChainID(), edited.ComputeChainID(), edit.New)
		}
	}
}
