package devnet

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/testbed/wan"
)

// TestMain lets the test binary act as a fake validator ("node") or as a network's parent ("parent").
func TestMain(m *testing.M) {
	var err error
	switch {
	case len(os.Args) == 4 && os.Args[1] == "node":
		err = runFakeValidator(os.Args[3])
	case len(os.Args) == 3 && os.Args[1] == "parent":
		err = runParent(os.Args[2])
	default:
		os.Exit(m.Run())
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// runFakeValidator answers the readiness check, greets API connections, and keeps appending one byte
// to the file "first" and then one to the file "second".
func runFakeValidator(directory string) error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	loaded, err := home.Load(directory)
	if err != nil {
		return err
	}
	first, firstErr := os.OpenFile(filepath.Join(loaded.DataDirectory, "first"),
		os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	second, secondErr := os.OpenFile(filepath.Join(loaded.DataDirectory, "second"),
		os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	err = errors.Join(firstErr, secondErr)
	for _, address := range []string{loaded.Config.API.ListenAddress, loaded.Config.Admin.ListenAddress} {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return err
		}
		go func() {
			_ = http.Serve(listener, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
				fmt.Fprint(response, loaded.Config.Name, " saw ", request.RemoteAddr)
			}))
		}()
	}
	for err == nil && ctx.Err() == nil {
		_, firstErr = first.Write([]byte{1})
		_, secondErr = second.Write([]byte{1})
		err = errors.Join(firstErr, secondErr)
	}
	return err
}

func runParent(directory string) error {
	network, err := Create(directory, os.Args[0], Options{ValidatorCount: 1})
	if err != nil {
		return err
	}
	if err := network.StartAll(context.Background()); err != nil {
		return err
	}
	fmt.Println(network.Validators[0].GetPID())
	_, err = io.Copy(io.Discard, os.Stdin)
	return err
}

func startFakeNetwork(t *testing.T, options Options) *Network {
	network, err := Create(t.TempDir(), os.Args[0], options)
	if errors.Is(err, wan.ErrNoPrivileges) {
		t.Skip(err)
	}
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(network.Close(), errors.Join(network.ListCrashes()...))) })
	require.NoError(t, network.StartAll(t.Context()))
	return network
}

// getProcessState returns the state letter from /proc, or "X" if the process is gone.
func getProcessState(processID int) string {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", processID))
	if err != nil {
		return "X"
	}
	return strings.Fields(string(status))[2]
}

func getFileSize(t *testing.T, path ...string) int64 {
	info, err := os.Stat(filepath.Join(path...))
	require.NoError(t, err)
	return info.Size()
}

func TestValidatorLifeCycle(t *testing.T) {
	network := startFakeNetwork(t, Options{ValidatorCount: 1})
	validator := network.Validators[0]
	firstID := validator.GetPID()
	require.NoError(t, validator.Start())
	require.Equal(t, firstID, validator.GetPID())

	require.NoError(t, validator.Pause())
	require.Equal(t, "T", getProcessState(firstID))
	require.NoError(t, validator.CreateBackup())
	require.Equal(t, "T", getProcessState(firstID))
	require.NoError(t, validator.Resume())
	require.NoError(t, network.WaitUntilReady(t.Context(), validator))

	require.NoError(t, validator.Pause())
	require.NoError(t, validator.Stop())
	require.Zero(t, validator.GetPID())

	validator.SetBinary("/absent/wickerline")
	require.ErrorContains(t, validator.Start(), "start firm-000")
	validator.SetBinary(os.Args[0])
	require.NoError(t, network.StartAll(t.Context()))
	require.NoError(t, validator.Kill())
	require.Zero(t, validator.GetPID())
}

func TestBackupOfRunningValidatorIsCrashConsistent(t *testing.T) {
	network := startFakeNetwork(t, Options{ValidatorCount: 1})
	validator := network.Validators[0]
	require.ErrorContains(t, validator.Restore(), "no backup")
	for range 10 {
		require.NoError(t, validator.CreateBackup())
		lead := getFileSize(t, validator.getBackupDirectory(), "first") -
			getFileSize(t, validator.getBackupDirectory(), "second")
		require.Contains(t, []int64{0, 1}, lead)
		require.NoError(t, network.WaitUntilReady(t.Context(), validator))
	}
	require.ErrorContains(t, validator.Wipe(), "is running")
	require.ErrorContains(t, validator.Restore(), "is running")

	require.NoError(t, validator.Kill())
	dataDirectory, err := validator.GetDataDirectory()
	require.NoError(t, err)
	require.NoError(t, validator.Restore())
	require.Equal(t, getFileSize(t, validator.getBackupDirectory(), "first"), getFileSize(t, dataDirectory, "first"))
	require.NoError(t, validator.Wipe())
	entries, err := os.ReadDir(dataDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestFailedStartIsReportedWithItsLog(t *testing.T) {
	network, err := Create(t.TempDir(), os.Args[0], Options{ValidatorCount: 1})
	require.NoError(t, err)
	defer network.Close()
	require.NoError(t, os.Remove(filepath.Join(network.Members[0].Directory, home.ConsensusKeyPath)))
	require.ErrorContains(t, network.StartAll(t.Context()), "no consensus key")
	require.ErrorContains(t, errors.Join(network.TakeCrashes()...), "firm-000 ended unexpectedly (exit status 1)")
	require.Empty(t, network.ListCrashes())
}

func TestValidatorDiesWithItsKilledParent(t *testing.T) {
	parent := exec.Command(os.Args[0], "parent", t.TempDir())
	parent.Stderr = os.Stderr
	_, err := parent.StdinPipe()
	require.NoError(t, err)
	output, err := parent.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, parent.Start())
	line, _, err := bufio.NewReader(output).ReadLine()
	require.NoError(t, errors.Join(err, parent.Process.Kill()))
	require.Error(t, parent.Wait())
	processID, err := strconv.Atoi(string(line))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		return strings.Contains("XZ", getProcessState(processID))
	}, time.Minute, time.Millisecond)
}

func TestControlSocketAppliesActions(t *testing.T) {
	network := startFakeNetwork(t, Options{ValidatorCount: 1})
	require.ErrorContains(t, SendAction(t.Context(), network.Directory, "kill", "firm-000", ""), "no devnet answers")
	control, err := network.ServeControl()
	require.NoError(t, err)
	defer control.Close()
	require.NoError(t, SendAction(t.Context(), network.Directory, "kill", "firm-000", ""))
	require.Zero(t, network.Validators[0].GetPID())
	require.ErrorContains(t, SendAction(t.Context(), network.Directory, "kill", "firm-001", ""),
		`unknown firm "firm-001"`)
	require.ErrorContains(t, SendAction(t.Context(), network.Directory, "reboot", "firm-000", ""),
		`unknown action "reboot"`)
	require.ErrorContains(t, SendAction(t.Context(), network.Directory, "delay", "local", "5"), "see --topology")
}

func TestClientsReachOtherSitesOverTheLinks(t *testing.T) {
	network := startFakeNetwork(t, Options{ValidatorCount: 2, Topology: loadReferenceTopology(t)})
	requestGreeting := func(dial DialFunc, address string) string {
		httpClient := &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}
		response, err := httpClient.Get("http://" + address)
		require.NoError(t, err)
		defer response.Body.Close()
		greeting, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return string(greeting)
	}
	address := network.Members[1].APIAddress
	require.Contains(t, requestGreeting(network.GetDialer("na-east"), address), "firm-001 saw 198.18.0.1:")
	require.Contains(t, requestGreeting(nil, getForwardedAddress(address)), "firm-001 saw 198.18.0.2:")
	links, _ := network.GetLinkCounters()
	for _, link := range links {
		require.Equal(t, strings.HasPrefix(link.Source, "na-") && strings.HasPrefix(link.Destination, "na-"),
			link.Bytes > 0, link)
	}
}

func TestValidatorHasThePrivilegesOfTheServiceUnit(t *testing.T) {
	network := startFakeNetwork(t, Options{ValidatorCount: 1})
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", network.Validators[0].GetPID()))
	require.NoError(t, err)
	require.Regexp(t, `CapEff:\s+0+[04]\n`, string(status), "expected no capability but CAP_DAC_READ_SEARCH")
	require.Regexp(t, `NoNewPrivs:\s+1\n`, string(status))
}
