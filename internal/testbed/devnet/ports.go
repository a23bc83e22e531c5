package devnet

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
)

const (
	loopbackHost = "127.0.0.1"
	// Random ports are below the range from which the kernel gives ports to outgoing connections.
	lowestRandomPort = 10000
	randomPortLimit  = 32768
	maxPort          = 65535
)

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
		firstPort = lowestRandomPort + rand.IntN(randomPortLimit-lowestRandomPort-count-2000)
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
