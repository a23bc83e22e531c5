//go:build !linux

package transport

import (
	"net"
	"syscall"
	"time"
)

// Other systems serve for development, and get keepalives but none of the tuning in socket_linux.go.

func buildSocketControl(Lane) func(string, string, syscall.RawConn) error { return nil }

func tuneSocket(s *socket, _ Lane) { _ = s.SetKeepAlive(true) }

func getRoundTrip(*net.TCPConn) time.Duration { return 0 }

func adaptToLoss(*socket) (isAdapted bool) { return true }

func switchCongestionControl(*socket, bool) {}

func probeCongestionControl(Lane) string { return "" }

func readDeliveryState(*net.TCPConn) deliveryState { return deliveryState{} }
