package cli

import (
	"bufio"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

const payeeAccount = "firm-001/account-0"

// buildReaderFlags returns the flags with which a command reads network as firm-001, through the first serverCount
// servers.
func buildReaderFlags(t *testing.T, network *apitest.Network, serverCount int) []string {
	genesis, err := json.Marshal(network.Genesis)
	require.NoError(t, err)
	directory := t.TempDir()
	profile := filepath.Join(directory, "client.toml")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "genesis.json"), genesis, 0o600))
	require.NoError(t,
		os.WriteFile(profile, []byte("version = 1\ngenesis_file = 'genesis.json'\nsigner = 'firm-001'\n"), 0o600))
	flags := []string{"--profile", profile}
	for _, validator := range network.Validators[:serverCount] {
		flags = append(flags, "--endpoint", validator.GetAddress())
	}
	return flags
}

func TestReportsDoNotPresentAStaleValidatorsViewAsCurrent(t *testing.T) {
	t.Parallel()
	devnettest.BuildBinary(t)
	network := apitest.Start(t, apitest.Options{})
	network.Validators[0].IsCutOff.Store(true)
	paidAt := time.UnixMilli(network.CommitBlock(network.SignBatch(0, apitest.NewTransfer(0, 1250))).Header.TimeMs)
	network.CommitContinuously(20 * time.Millisecond)
	end := paidAt.Add(time.Millisecond).Format(time.RFC3339Nano)
	for _, arguments := range [][]string{
		{"statement", payeeAccount, "--to", end}, {"statement", payeeAccount}, {"positions"}, {"history", payeeAccount},
	} {
		require.Contains(t, requireCommand(t, append(arguments, buildReaderFlags(t, network, 3)...)...), "12.50",
			arguments)
	}
	arguments := append([]string{"statement", payeeAccount, "--to", end, "--timeout", "1s"},
		buildReaderFlags(t, network, 1)...)
	output, err := devnettest.RunCommand(t, arguments...)
	require.Error(t, err)
	require.NotContains(t, output, "closing")
}

// unreadableDisk fails every read of a file once isDamaged is set.
type unreadableDisk struct {
	disk.FS
	isDamaged *atomic.Bool
}

type unreadableFile struct {
	disk.File
	isDamaged *atomic.Bool
}

func (d unreadableDisk) Open(name string) (disk.File, error) {
	file, err := d.FS.Open(name)
	return unreadableFile{file, d.isDamaged}, err
}

func (d unreadableDisk) Create(name string) (disk.File, error) {
	file, err := d.FS.Create(name)
	return unreadableFile{file, d.isDamaged}, err
}

func (f unreadableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.isDamaged.Load() {
		return 0, os.ErrInvalid
	}
	return f.File.ReadAt(buffer, offset)
}

func TestStatementEndsAtItsTimeoutIfBlocksAreUnreadable(t *testing.T) {
	t.Parallel()
	devnettest.BuildBinary(t)
	var isDamaged atomic.Bool
	wrapDisk := func(fs disk.FS) disk.FS { return unreadableDisk{fs, &isDamaged} }
	network := apitest.Start(t, apitest.Options{WrapDisk: wrapDisk, Store: blocklog.Options{CacheBytes: 1}})
	for range 20 { // More than a server keeps in memory.
		network.CommitBlock()
	}
	network.CommitContinuously(20 * time.Millisecond)
	isDamaged.Store(true)
	_, err := devnettest.RunCommand(t,
		append([]string{"statement", payeeAccount, "--timeout", "1s"}, buildReaderFlags(t, network, 1)...)...)
	require.ErrorContains(t, err, "block 1")
	require.ErrorContains(t, err, "exit status 1")
}

func TestWatchEscapesMemosAndSaysWhyItWaits(t *testing.T) {
	t.Parallel()
	binary, network := devnettest.BuildBinary(t), apitest.Start(t, apitest.Options{})
	payment := client.NewTransfer("firm-000/account-0", payeeAccount, 1, "EUR")
	payment.Memo = "a\x1b[2J\x00\u202e\u009bb"
	network.CommitBlock(network.SignBatch(0, payment))
	network.CommitContinuously(20 * time.Millisecond)
	command := exec.CommandContext(t.Context(), binary,
		append([]string{"watch", "--after", "0"}, buildReaderFlags(t, network, 1)...)...)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	command.Stderr = command.Stdout
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	lines := bufio.NewScanner(output)
	text := readUntil(t, lines, `"credit"`)
	require.Contains(t, text, `"memo":"a\u001b[2J\u0000\u202e\u009bb"`)
	var line struct{ Memo string }
	require.NoError(t, json.Unmarshal([]byte(text[strings.LastIndex(text, "{"):]), &line))
	require.Equal(t, payment.Memo, line.Memo)

	network.Validators[0].Stop()
	require.Contains(t, readUntil(t, lines, "refused"), "no validator can answer")
}
