package client_test

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/testtier"
)

// testdata/released holds the examples of release 0.1.0, and a use of each documented name of its SDK.
func TestProgramsWrittenForTheReleasedSDKStillCompile(t *testing.T) {
	testtier.SkipIfQuick(t, "the test runs the compiler")
	t.Parallel()
	directories, err := filepath.Glob("testdata/released/*")
	require.NoError(t, err)
	require.NotEmpty(t, directories)
	arguments := []string{"build"}
	for _, directory := range directories {
		arguments = append(arguments, "./"+directory)
	}
	output, err := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}
