package businessday

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// The exit statuses of docs/firms/cli.md.
const (
	exitSuccess    = 0
	exitError      = 1
	exitPending    = 3
	exitNotSettled = 4
)

// commandTimeout only bounds the time that a failing test takes.
const commandTimeout = 4 * time.Minute

// machine is one system of a firm: a directory with its own profile, key and index.
type machine struct {
	t         *testing.T
	directory string
}

func (m machine) getPath(name string) string { return filepath.Join(m.directory, name) }

func (m machine) writeFile(name, content string) {
	require.NoError(m.t, os.WriteFile(m.getPath(name), []byte(content), 0o600))
}

func (m machine) readFile(name string) []byte {
	content, err := os.ReadFile(m.getPath(name))
	require.NoError(m.t, err)
	return content
}

// process is a started command.
type process struct {
	t              *testing.T
	command        *exec.Cmd
	stdout, stderr bytes.Buffer
}

// startCommand starts the program in the machine's directory. No argument of commandLine has a space.
func (m machine) startCommand(commandLine string, pathArguments ...string) *process {
	ctx, cancel := context.WithTimeout(m.t.Context(), commandTimeout)
	m.t.Cleanup(cancel)
	arguments := append(strings.Fields(commandLine), pathArguments...)
	p := &process{t: m.t, command: exec.CommandContext(ctx, devnettest.BuildBinary(m.t), arguments...)}
	p.command.Dir = m.directory
	p.command.Env = append(os.Environ(), "WICKERLINE_PROFILE=client.toml")
	p.command.Stdout = &p.stdout
	p.command.Stderr = &p.stderr
	require.NoError(m.t, p.command.Start())
	return p
}

// waitForExit returns the standard output followed by the standard error.
func (p *process) waitForExit(expectedStatuses ...int) string {
	p.t.Helper()
	_ = p.command.Wait() // The status is checked below.
	output := p.stdout.String() + p.stderr.String()
	require.Contains(p.t, expectedStatuses, p.command.ProcessState.ExitCode(), "%v: %.3000s", p.command.Args[1:],
		output)
	return output
}

// killWhen kills the process as soon as condition holds, and fails if it has exited before.
func (p *process) killWhen(condition func() bool) {
	p.t.Helper()
	const killedStatus = -1
	require.Eventually(p.t, condition, commandTimeout, 5*time.Millisecond)
	require.NoError(p.t, p.command.Process.Kill())
	p.waitForExit(killedStatus)
}

func (m machine) runCommand(expectedStatus int, commandLine string, pathArguments ...string) string {
	m.t.Helper()
	startedAt := time.Now()
	output := m.startCommand(commandLine, pathArguments...).waitForExit(expectedStatus)
	m.t.Logf("%5.1f s: %.70s", time.Since(startedAt).Seconds(), commandLine)
	return output
}

// firm is a member with a published encryption key, and one further payment key per role. Its own machine has the
// unrestricted key.
type firm struct {
	machine
	network *devnet.Network
	member  *devnet.Member
}

// setUpFirm creates the key NAME.key for each name in roles.
func setUpFirm(t *testing.T, network *devnet.Network, memberIndex int, roles map[string]string) *firm {
	member := network.Members[memberIndex]
	f := &firm{machine: machine{t, t.TempDir()}, network: network, member: member}
	f.writeProfile(f.machine, member.GetPaymentKeyPath(), memberIndex)
	generateKey := func(name string) string {
		return strings.TrimSpace(f.runCommand(exitSuccess, "keys generate "+name+".key"))
	}
	actions := fmt.Sprintf(" set_encryption_key %s %s", member.Name, generateKey("encryption"))
	paymentKeys := member.PaymentKey.GetPublicKey().String()
	keyFlags := " --key encryption.key"
	for name, role := range roles {
		key := generateKey(name)
		paymentKeys += "," + key
		keyFlags += " --key " + name + ".key"
		actions += fmt.Sprintf(" set_key_role %s %s %s", member.Name, key, role)
	}
	f.runCommand(exitSuccess, "governance propose --output keys.json --author "+member.Name+
		" set_payment_keys "+member.Name+" "+paymentKeys+actions)
	f.runCommand(exitSuccess, "governance sign keys.json"+keyFlags, "--key", member.GetPaymentKeyPath(),
		"--key", filepath.Join(member.Directory, home.ConsensusKeyPath))
	f.runCommand(exitSuccess, "governance submit keys.json")
	return f
}

// addMachine returns a new machine that has only the key with keyName, and prefers the validator at validatorIndex.
func (f *firm) addMachine(keyName string, validatorIndex int) machine {
	m := machine{f.t, f.t.TempDir()}
	f.writeProfile(m, f.getPath(keyName+".key"), validatorIndex)
	return m
}

func (f *firm) writeProfile(m machine, keyPath string, validatorIndex int) {
	var endpoints []string
	validators := f.network.Validators
	for _, validator := range slices.Concat(validators[validatorIndex:], validators[:validatorIndex]) {
		endpoints = append(endpoints, validator.APIAddress)
	}
	m.writeFile("client.toml", fmt.Sprintf(`version = 1
genesis_file = '%s'
signer = '%s'
key_file = '%s'
encryption_key_files = ['%s']
endpoints = ['%s']
cache_file = 'cache.json'
`, f.network.GetGenesisPath(), f.member.Name, keyPath, f.getPath("encryption.key"), strings.Join(endpoints, "', '")))
}
