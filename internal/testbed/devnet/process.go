package devnet

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

// process is one run of a validator.
type process struct {
	command *exec.Cmd
	// isSignalled is set before SIGTERM or SIGKILL, so that any other exit counts as unexpected.
	isSignalled atomic.Bool
	exited      chan struct{}
}

// startProcess starts command through runOnThread, which may put the calling thread into a namespace.
// onExit runs after the process has ended, before the exit is visible to other methods.
func startProcess(
	command *exec.Cmd, timerSlack time.Duration, runOnThread func(func() error) error, onExit func(*process),
) (*process, error) {
	command.SysProcAttr = buildProcessAttributes()
	p := &process{command: command, exited: make(chan struct{})}
	started := make(chan error, 2)
	go func() {
		started <- runOnThread(func() error {
			// The parent-death signal fires when the starting thread ends, so this one stays until the exit. It is
			// never unlocked, so that no other goroutine inherits its restrictions.
			runtime.LockOSThread()
			if err := restrictChildPrivileges(); err != nil {
				return fmt.Errorf("drop privileges: %w", err)
			}
			if err := setTimerSlack(timerSlack); err != nil {
				return fmt.Errorf("set the timer slack to %s: %w", timerSlack, err)
			}
			if err := command.Start(); err != nil {
				return err
			}
			started <- nil
			_ = command.Wait() // The outcome is in command.ProcessState.
			onExit(p)
			close(p.exited)
			return nil
		})
	}()
	return p, <-started
}

func (p *process) isRunning() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

func (p *process) sendSignal(signal syscall.Signal) error {
	if err := p.command.Process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

// terminate sends SIGTERM and waits for the exit. A process that outlasts timeout is killed.
func (p *process) terminate(timeout time.Duration) error {
	p.isSignalled.Store(true)
	if err := errors.Join(p.sendSignal(syscall.SIGTERM), p.sendSignal(syscall.SIGCONT)); err != nil {
		return err
	}
	select {
	case <-p.exited:
	case <-time.After(timeout):
		return errors.Join(fmt.Errorf("no exit within %v of SIGTERM, so it was killed", timeout), p.kill())
	}
	// SIGTERM itself ends a process that has not installed its handler yet; its exit code is then -1.
	if state := p.command.ProcessState; state.ExitCode() > 0 {
		return fmt.Errorf("%s after SIGTERM", state)
	}
	return nil
}

func (p *process) kill() error {
	p.isSignalled.Store(true)
	if err := p.sendSignal(syscall.SIGKILL); err != nil {
		return err
	}
	<-p.exited
	return nil
}

// pause returns once every thread of the process has stopped.
func (p *process) pause() error {
	if err := p.sendSignal(syscall.SIGSTOP); err != nil {
		return err
	}
	return waitUntilStopped(p.command.Process.Pid)
}
