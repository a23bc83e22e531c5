package compatibility

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// program runs the commands of one release. A command that fails ends the test.
type program struct {
	t    *testing.T
	path string
}

// run returns the standard output, without the final line break.
func (p program) run(arguments ...string) string {
	p.t.Helper()
	output, err := devnettest.RunProgram(p.t, p.path, arguments...)
	require.NoError(p.t, err, "%s %v: %s", p.path, arguments, output)
	return strings.TrimSpace(output)
}

// runAs runs a client command with the profile of member.
func (p program) runAs(member *devnet.Member, arguments ...string) string {
	p.t.Helper()
	return p.run(append(arguments, "--profile", member.GetProfilePath())...)
}

func (p program) proposeChange(network *devnet.Network, path string, actions ...string) {
	p.t.Helper()
	p.run(append([]string{"governance", "propose", "--genesis", network.GetGenesisPath(), "--output", path},
		actions...)...)
}

func (p program) signChange(path string, voters ...*devnet.Member) {
	p.t.Helper()
	for _, member := range voters {
		p.run("governance", "sign", path, "--key", filepath.Join(member.Directory, home.ConsensusKeyPath))
	}
}
