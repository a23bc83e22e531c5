package monitor

import (
	"context"
	"errors"
	"net"
	"runtime"
	"time"
)

const standbyPollInterval = 200 * time.Millisecond

// getStandbySocketName returns a name in Linux's abstract namespace. Like the admin address, and unlike a file in the
// home directory, it is accessible to every user of the machine.
func getStandbySocketName(adminAddress string) (string, error) {
	if runtime.GOOS != "linux" {
		return "", errors.ErrUnsupported
	}
	host, port, err := net.SplitHostPort(adminAddress)
	if ip := net.ParseIP(host); host == "" || ip.IsLoopback() || ip.IsUnspecified() {
		host = "localhost"
	}
	return "@wickerline/standby/" + net.JoinHostPort(host, port), err
}

// StandbyMarker shows to this machine that a process is a standby, which opens no port. It is a Unix socket that
// accepts connections and transfers nothing. It is not safe for concurrent use.
type StandbyMarker struct {
	AdminAddress string
	listener     net.Listener
}

// SetStandby opens or closes the socket. After a failure, commands only report that no validator answers.
func (m *StandbyMarker) SetStandby(isStandby bool) {
	if !isStandby && m.listener != nil {
		_ = m.listener.Close()
		m.listener = nil
	}
	name, err := getStandbySocketName(m.AdminAddress)
	if !isStandby || m.listener != nil || err != nil {
		return
	}
	if m.listener, err = net.Listen("unix", name); err == nil {
		go closeConnections(m.listener)
	}
}

func closeConnections(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		_ = connection.Close()
	}
}

// IsStandby reports whether the process of this machine that has adminAddress in its configuration is a standby.
func IsStandby(adminAddress string) bool {
	name, err := getStandbySocketName(adminAddress)
	if err != nil {
		return false
	}
	connection, err := net.DialTimeout("unix", name, fetchTimeout)
	return err == nil && connection.Close() == nil
}

// ConfirmStandbyStop returns a safe verdict if IsStandby holds throughout observationTime, which must exceed the time
// until a standby replaces a process that has failed.
func ConfirmStandbyStop(ctx context.Context, adminAddress string, observationTime time.Duration) (StopVerdict, error) {
	for deadline := time.Now().Add(observationTime); IsStandby(adminAddress); {
		if time.Now().After(deadline) {
			return StopVerdict{Safe: true, Reason: "This process is a standby, and another holds the remote signer."}, nil
		}
		select {
		case <-ctx.Done():
			return StopVerdict{}, ctx.Err()
		case <-time.After(standbyPollInterval):
		}
	}
	return StopVerdict{Reason: "This standby is taking over, has stopped, or cannot reach its signer. Ask again."}, nil
}
