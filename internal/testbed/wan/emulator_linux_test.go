package wan

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func startEmulator(t testing.TB, topologyText string) *Emulator {
	emulator, err := Start(parseTopology(t, topologyText))
	if errors.Is(err, ErrNoPrivileges) {
		t.Skip(err)
	}
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, emulator.Close()) })
	return emulator
}

func listenInSite(t testing.TB, emulator *Emulator, site int) (listener net.Listener) {
	require.NoError(t, emulator.RunInSite(emulator.topology.Sites[site], func() (err error) {
		listener, err = net.Listen("tcp", netip.AddrPortFrom(GetSiteAddress(site), 0).String())
		return err
	}))
	t.Cleanup(func() { listener.Close() })
	return listener
}

func connectSites(t testing.TB, emulator *Emulator, source, destination int) (sender, receiver net.Conn) {
	listener := listenInSite(t, emulator, destination)
	sender, err := emulator.Dial(t.Context(), emulator.topology.Sites[source], "tcp", listener.Addr().String())
	require.NoError(t, err)
	receiver, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(sender.Close(), receiver.Close())) })
	return sender, receiver
}

func TestTCPCrossesLossyLinkInPacketsOfOneMTU(t *testing.T) {
	emulator := startEmulator(t, threeSites)
	start := time.Now()
	sender, receiver := connectSites(t, emulator, 0, 1)
	require.GreaterOrEqual(t, time.Since(start), 20*time.Millisecond)
	require.NoError(t, emulator.ApplyChange(Change{ActionLoss, "a:b", 2}))
	require.NoError(t, emulator.ApplyChange(Change{ActionReorder, "b", 2}))

	sent, received := make([]byte, 2<<20), make([]byte, 2<<20)
	_, _ = rand.Read(sent)
	go func() { _, _ = sender.Write(sent) }()
	_, err := io.ReadFull(receiver, received)
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, received))

	links, accuracy := emulator.GetCounters()
	require.Zero(t, accuracy.OverloadDrops)
	require.Len(t, links, 6)
	for _, link := range links {
		if link.Source == "a" && link.Destination == "b" {
			require.Greater(t, link.Bytes, uint64(len(sent)))
			require.LessOrEqual(t, link.Bytes, link.Packets*linkMTU)
			require.NotZero(t, link.LostPackets)
		} else if link.Source == "c" || link.Destination == "c" {
			require.Zero(t, link.Packets)
		}
	}
}

func TestMachinesHaveOwnAddressesInsideAndBetweenSites(t *testing.T) {
	emulator := startEmulator(t, threeSites+"machine_queue_packets,4\n")
	require.NoError(t, errors.Join(emulator.AddMachine("a", 1), emulator.AddMachine("a", 2), emulator.AddMachine("b", 1)))
	var listener net.Listener
	require.NoError(t, emulator.RunOnMachine("a", 1, func() (err error) {
		listener, err = net.Listen("tcp", netip.AddrPortFrom(GetMachineAddress(0, 1), 0).String())
		return err
	}))
	defer listener.Close()
	for _, source := range [][2]int{{0, 0}, {0, 2}, {1, 0}, {1, 1}} {
		site, machine := source[0], source[1]
		sender, err := emulator.DialFromMachine(t.Context(), emulator.topology.Sites[site], machine, "tcp",
			listener.Addr().String())
		require.NoError(t, err)
		receiver, err := listener.Accept()
		require.NoError(t, err)
		require.Equal(t, GetMachineAddress(site, machine), netip.MustParseAddrPort(receiver.RemoteAddr().String()).Addr())
		go func() { _, _ = sender.Write(make([]byte, 100<<10)) }()
		_, err = io.ReadFull(receiver, make([]byte, 100<<10))
		require.NoError(t, errors.Join(err, sender.Close(), receiver.Close()))
	}
}

func TestCutBlocksOneLinkUntilHealed(t *testing.T) {
	emulator := startEmulator(t, threeSites)
	address := listenInSite(t, emulator, 1).Addr().String()
	dialFrom := func(site string, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		connection, err := emulator.Dial(ctx, site, "tcp", address)
		if err != nil {
			return err
		}
		return connection.Close()
	}
	require.NoError(t, emulator.ApplyChange(Change{Action: ActionCut, Target: "a:b"}))
	require.NoError(t, emulator.ApplyChange(Change{Action: ActionHeal, Target: "a"}))
	require.ErrorContains(t, dialFrom("a", 200*time.Millisecond), "timeout")
	require.NoError(t, dialFrom("b", time.Minute))
	require.NoError(t, dialFrom("c", time.Minute))
	require.NoError(t, emulator.ApplyChange(Change{Action: ActionHeal, Target: "b:a"}))
	require.NoError(t, dialFrom("a", time.Minute))
}

func TestEmulatorLeavesNoDeviceOrNamespace(t *testing.T) {
	devicesBefore, err := net.Interfaces()
	require.NoError(t, err)
	emulator := startEmulator(t, threeSites)
	devices, err := net.Interfaces()
	require.NoError(t, err)
	require.Equal(t, devicesBefore, devices)

	require.NoError(t, emulator.Close())
	require.ErrorIs(t, emulator.RunInSite("a", func() error { return nil }), net.ErrClosed)
	descriptors, err := os.ReadDir("/proc/self/fd")
	require.NoError(t, err)
	for _, descriptor := range descriptors {
		path, _ := os.Readlink("/proc/self/fd/" + descriptor.Name())
		require.False(t, strings.HasPrefix(path, "net:"), "descriptor %s holds namespace %s", descriptor.Name(), path)
	}
}

func TestStartWithoutPrivilegesNamesTheRemedy(t *testing.T) {
	emulator, err := Start(parseTopology(t, threeSites))
	if err == nil {
		require.NoError(t, emulator.Close())
		t.Skip("the process has the privileges")
	}
	require.ErrorIs(t, err, ErrNoPrivileges)
	require.ErrorContains(t, err, "--topology none")
}
