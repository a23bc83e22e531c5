package devnet

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
)

const (
	loopbackHost              = "127.0.0.1"
	lowestRandomPort, maxPort = 10000, 65535
	// sparePortCount ports follow a random range, to replace those in it that are in use.
	sparePortCount = 2000
)

// readEphemeralRange returns a range that covers the ports that the kernel gives to outgoing connections: here, and in
// the network namespace of an emulated site, which starts with Linux's default.
func readEphemeralRange() (low, high int) {
	const defaultLow, defaultHigh = 32768, 60999
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(text), &low, &high); err != nil {
		return defaultLow, defaultHigh
	}
	return min(low, defaultLow), max(high, defaultHigh)
}

// drawFirstPort returns the first of count random ports outside the ephemeral range, where any outgoing connection
// could take a port before its validator listens. It ignores a range that leaves too few ports.
func drawFirstPort(count, ephemeralLow, ephemeralHigh int) int {
	start, end := lowestRandomPort, ephemeralLow
	if maxPort-ephemeralHigh > end-start {
		start, end = max(ephemeralHigh+1, lowestRandomPort), maxPort
	}
	if end-start <= count+sparePortCount {
		start, end = lowestRandomPort, maxPort
	}
	return start + rand.IntN(max(1, end-start-count-sparePortCount))
}

// portReservation keeps other networks and tests off TCP ports, also while the validator that listens
// there is down. It holds the UDP port with the same number, which the kernel frees when the process ends.
type portReservation struct {
	locks []io.Closer
}

func (r *portReservation) reservePort(port int) error {
	lock, err := net.ListenPacket("udp", joinAddress(loopbackHost, port))
	if err != nil {
		return fmt.Errorf("port %d belongs to a running network or another program: %w", port, err)
	}
	probe, err := net.Listen("tcp", joinAddress(loopbackHost, port))
	if err != nil {
		_ = lock.Close()
		return fmt.Errorf("port %d is in use: %w", port, err)
	}
	r.locks = append(r.locks, lock)
	return probe.Close()
}

// reserveFreePorts reserves the first count free ports from firstPort, or from a random port if it is 0.
func (r *portReservation) reserveFreePorts(firstPort, count int) (ports []int, err error) {
	if firstPort == 0 {
		low, high := readEphemeralRange()
		firstPort = drawFirstPort(count, low, high)
	}
	if firstPort < 1 || firstPort+count-1 > maxPort {
		return nil, fmt.Errorf("first port %d must be from 1 to %d", firstPort, maxPort-count+1)
	}
	var lastCause error
	for port := firstPort; port <= maxPort; port++ {
		if err := r.reservePort(port); err != nil {
			lastCause = err
		} else if ports = append(ports, port); len(ports) == count {
			return ports, nil
		}
	}
	return nil, fmt.Errorf("found %d of %d free ports from %d to %d: %w",
		len(ports), count, firstPort, maxPort, lastCause)
}

func (r *portReservation) release() {
	for _, lock := range r.locks {
		_ = lock.Close()
	}
	r.locks = nil
}
