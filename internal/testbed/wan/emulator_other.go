//go:build !linux

package wan

import (
	"context"
	"net"
)

// Emulator has no implementation outside Linux; emulator_linux.go documents the methods.
type Emulator struct{ emulatorMethods }

type emulatorMethods interface {
	RunInSite(site string, action func() error) error
	Dial(ctx context.Context, site, network, address string) (net.Conn, error)
	AddMachine(site string, machine int) error
	RunOnMachine(site string, machine int, action func() error) error
	DialFromMachine(ctx context.Context, site string, machine int, network, address string) (net.Conn, error)
	ApplyChange(change Change) error
	GetCounters() ([]LinkCounters, Accuracy)
	Close() error
}

// Start returns ErrNoPrivileges.
func Start(*Topology) (*Emulator, error) { return nil, ErrNoPrivileges }
