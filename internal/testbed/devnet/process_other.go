//go:build !linux

package devnet

import (
	"errors"
	"syscall"
	"time"
)

// buildProcessAttributes leaves validators in the parent's process group: there is no parent-death signal.
func buildProcessAttributes() *syscall.SysProcAttr { return nil }

func restrictChildPrivileges() error { return nil }

func waitUntilStopped(int) error { return errors.New("pausing a validator needs Linux") }

func pinProcess(int, int) error { return nil }

func setTimerSlack(time.Duration) error { return nil }

func raiseOwnPriority() error { return nil }
