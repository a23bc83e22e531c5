package wan

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// measureForwarderCPU sums the run time of the threads that have the forwarders' priority.
func measureForwarderCPU(b *testing.B) (total time.Duration) {
	paths, err := filepath.Glob("/proc/self/task/*")
	require.NoError(b, err)
	for _, path := range paths {
		status, _ := os.ReadFile(path + "/stat")
		statistics, _ := os.ReadFile(path + "/schedstat")
		var runTime time.Duration
		if _, err := fmt.Sscan(string(statistics), &runTime); err == nil &&
			strings.Fields(string(status))[18] == fmt.Sprint(threadNiceness) {
			total += runTime
		}
	}
	return total
}

// receiveDatagrams returns each datagram's delay beyond its link's, taken from kernel receive timestamps.
func receiveDatagrams(socket *net.UDPConn, roundTrips []time.Duration) (extraDelays []time.Duration) {
	payload, control := make([]byte, 1500), make([]byte, 64)
	for {
		_, _, _, source, err := socket.ReadMsgUDPAddrPort(payload, control)
		if err != nil {
			return extraDelays
		}
		stamp := control[unix.CmsgLen(0):]
		receivedNs := binary.NativeEndian.Uint64(stamp)*1e9 + binary.NativeEndian.Uint64(stamp[8:])
		delay := time.Duration(receivedNs - binary.NativeEndian.Uint64(payload))
		site, _ := parseMachineAddress(source.Addr().AsSlice())
		extraDelays = append(extraDelays, delay-roundTrips[site]/2)
	}
}

func openDatagramSocket(b *testing.B, emulator *Emulator, site int) (socket *net.UDPConn) {
	require.NoError(b, emulator.RunInSite(emulator.topology.Sites[site], func() (err error) {
		socket, err = net.ListenUDP("udp4", &net.UDPAddr{Port: 9000})
		return err
	}))
	b.Cleanup(func() { socket.Close() })
	raw, err := socket.SyscallConn()
	require.NoError(b, err)
	require.NoError(b, raw.Control(func(descriptor uintptr) {
		require.NoError(b, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1))
		require.NoError(b, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 32<<20))
	}))
	return socket
}

// BenchmarkDatagrams sends 150-byte datagrams over all links of the reference topology, without jitter
// or loss, for three seconds. Run it with -benchtime 1x.
func BenchmarkDatagrams(b *testing.B) {
	const duration = 3 * time.Second
	for _, packetsPerSecond := range []int{3000, 30_000, 150_000, 600_000} {
		b.Run(fmt.Sprint(packetsPerSecond), func(b *testing.B) {
			emulator := startEmulator(b, string(referenceCSV)+"jitter_ms,0\nloss_percent,0\n")
			siteCount := len(emulator.topology.Sites)
			siteDelays := make([][]time.Duration, siteCount)
			interval := time.Second * time.Duration(siteCount) / time.Duration(packetsPerSecond)
			var sockets []*net.UDPConn
			for site := range siteCount {
				sockets = append(sockets, openDatagramSocket(b, emulator, site))
			}
			var group sync.WaitGroup
			start := time.Now()
			for site, socket := range sockets {
				require.NoError(b, socket.SetReadDeadline(start.Add(duration+time.Second)))
				group.Go(func() { siteDelays[site] = receiveDatagrams(socket, emulator.topology.RoundTrips[site]) })
				group.Go(func() {
					payload := make([]byte, 150)
					for index := 0; time.Since(start) < duration; index++ {
						time.Sleep(time.Until(start.Add(time.Duration(index) * interval)))
						binary.NativeEndian.PutUint64(payload, uint64(time.Now().UnixNano()))
						destination := GetSiteAddress((site + 1 + index%(siteCount-1)) % siteCount)
						_, _ = socket.WriteToUDPAddrPort(payload, netip.AddrPortFrom(destination, 9000))
					}
				})
			}
			group.Wait()
			delays := slices.Sorted(slices.Values(slices.Concat(siteDelays...)))
			_, accuracy := emulator.GetCounters()
			b.ReportMetric(float64(len(delays))/duration.Seconds(), "packets/s")
			b.ReportMetric(float64(measureForwarderCPU(b).Microseconds())/float64(len(delays)), "cpu-µs/packet")
			b.ReportMetric(delays[len(delays)/2].Seconds()*1000, "p50-extra-ms")
			b.ReportMetric(delays[len(delays)*99/100].Seconds()*1000, "p99-extra-ms")
			b.ReportMetric(float64(accuracy.OverloadDrops), "drops")
		})
	}
}

// BenchmarkTCP streams over one link of 1 Gbit/s with a round trip of 20 ms.
func BenchmarkTCP(b *testing.B) {
	emulator := startEmulator(b, threeSites)
	sender, receiver := connectSites(b, emulator, 0, 1)
	go func() { _, _ = io.Copy(io.Discard, receiver) }()
	chunk := make([]byte, 1<<20)
	b.SetBytes(int64(len(chunk)))
	for b.Loop() {
		_, err := sender.Write(chunk)
		require.NoError(b, err)
	}
	_, accuracy := emulator.GetCounters()
	b.ReportMetric(float64(measureForwarderCPU(b).Microseconds())/float64(accuracy.Packets), "cpu-µs/packet")
}
