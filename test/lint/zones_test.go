package lint_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBinaryEmbedsTheZoneDatabase(t *testing.T) {
	packages, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "../../cmd/wickerline").Output()
	require.NoError(t, err)
	require.Contains(t, strings.Fields(string(packages)), "time/tzdata")
}
