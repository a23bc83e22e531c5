package devnet

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/remotesigner"
)

const (
	stopTimeout = 20 * time.Second
	// On one machine with fewer than sharedCoreThreshold cores per validator, each gets GOMAXPROCS=2: more threads
	// would only add wake-ups.
	sharedCoreThreshold = 4
	logTailBytes        = 2000
	// gatewayCoreCount is the size of the machine for which the gateway's targets are stated.
	gatewayCoreCount = 4
)

// Validator controls the process and the data of one firm, observer or remote signer.
// Its methods are safe for concurrent use.
type Validator struct {
	*Member
	// Signer controls the firm's remote signer, or is nil. Start starts it too; no other method affects it.
	Signer  *Validator
	network *Network
	// arguments precede --home, which a gateway does not have.
	arguments []string
	isGateway bool
	// wasReady is the result of the last check of pinWhileReady.
	wasReady atomic.Bool

	mutex      sync.Mutex
	binaryPath string
	process    *process
	isPaused   bool
	// stopRatio is the time for which SetSpeed stops the process, relative to the time for which it runs.
	stopRatio    float64
	isThrottling bool
}

// GetLogPath returns the file to which every run of the validator appends its output.
func (v *Validator) GetLogPath() string { return filepath.Join(v.Directory, "node.log") }

// ReadLogTail returns the last lines of the log, for error messages.
func (v *Validator) ReadLogTail() string {
	data, err := os.ReadFile(v.GetLogPath())
	if err != nil {
		return err.Error()
	}
	return string(bytes.TrimSpace(data[max(0, len(data)-logTailBytes):]))
}

// SetBinary selects the program of later starts.
func (v *Validator) SetBinary(path string) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.binaryPath = path
}

// GetPID returns the ID of the running or paused process, or 0 if there is none.
func (v *Validator) GetPID() int {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !v.process.isRunning() {
		return 0
	}
	return v.process.command.Process.Pid
}

// IsPaused reports whether the validator is between Pause and Resume.
func (v *Validator) IsPaused() bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.isPaused && v.process.isRunning()
}

// runLocked runs action under the mutex and names the validator in its error.
func (v *Validator) runLocked(actionName string, action func() error) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if err := action(); err != nil {
		return fmt.Errorf("%s %s: %w", actionName, v.Name, err)
	}
	return nil
}

// runIfRunning is runLocked for actions that have no effect on a stopped validator.
func (v *Validator) runIfRunning(actionName string, action func() error) error {
	return v.runLocked(actionName, func() error {
		if !v.process.isRunning() {
			return nil
		}
		return action()
	})
}

// Start starts the process unless it is running. It does not wait for readiness.
func (v *Validator) Start() error {
	if v.Signer != nil {
		if err := v.Signer.Start(); err != nil {
			return err
		}
	}
	return v.runLocked("start", func() error {
		if v.network.isClosed.Load() {
			return os.ErrClosed
		}
		if v.process.isRunning() {
			return nil
		}
		logFile, err := os.OpenFile(v.GetLogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		if err != nil {
			return err
		}
		defer logFile.Close()
		command := v.buildCommand()
		command.Stdout, command.Stderr = logFile, logFile
		started, err := startProcess(command, v.network.selectTimerSlack(),
			func(action func() error) error { return v.network.runOnMachine(v.Site, v.Machine, action) }, v.recordExit)
		if err == nil {
			v.process, v.isPaused = started, false
			go v.pinWhileReady(started)
		}
		return err
	})
}

func (v *Validator) buildCommand() *exec.Cmd {
	if v.isGateway {
		command := exec.Command(v.binaryPath, v.arguments...)
		command.Env = append([]string{fmt.Sprint("GOMAXPROCS=", min(runtime.NumCPU(), gatewayCoreCount))}, os.Environ()...)
		return command
	}
	command := exec.Command(v.binaryPath, append(slices.Clip(v.arguments), "--home", v.Directory)...)
	if !v.network.HasHosts && runtime.NumCPU() < sharedCoreThreshold*len(v.network.Validators) {
		limit := "GOMAXPROCS=2"
		if v.network.shouldPin() {
			limit = "GOMAXPROCS=1" // A second thread on the same core only adds wake-ups.
		}
		command.Env = append([]string{limit}, os.Environ()...) // A later duplicate takes precedence.
	}
	return command
}

func (v *Validator) recordExit(exited *process) {
	if !exited.isSignalled.Load() {
		v.network.recordCrash(fmt.Errorf("%s ended unexpectedly (%s); %s ends with:\n%s", v.Name,
			exited.command.ProcessState, v.GetLogPath(), v.ReadLogTail()))
	}
}

// Stop sends SIGTERM and waits for the exit. It fails if the validator does not exit cleanly.
func (v *Validator) Stop() error {
	return v.runIfRunning("stop", func() error { return v.process.terminate(stopTimeout) })
}

// Kill sends SIGKILL and waits for the exit.
func (v *Validator) Kill() error {
	return v.runIfRunning("kill", func() error { return v.process.kill() })
}

// Pause freezes the process with SIGSTOP.
func (v *Validator) Pause() error {
	return v.runIfRunning("pause", func() error {
		v.isPaused = true
		return v.process.pause()
	})
}

// Resume undoes Pause.
func (v *Validator) Resume() error {
	return v.runIfRunning("resume", func() error {
		v.isPaused = false
		return v.process.sendSignal(syscall.SIGCONT)
	})
}

// GetDataDirectory returns the data directory that the validator's configuration names.
func (v *Validator) GetDataDirectory() (string, error) {
	if v.arguments[0] == "signer" {
		return filepath.Join(v.Directory, remotesigner.DataDirectoryName), nil
	}
	config, err := home.ReadConfig(v.Directory)
	return home.ResolvePath(v.Directory, config.DataDirectory), err
}

func (v *Validator) getBackupDirectory() string { return filepath.Join(v.Directory, "backup") }

// CreateBackup copies the data directory as a crash would leave it, replacing any earlier backup. A running
// validator is frozen during the copy.
func (v *Validator) CreateBackup() error {
	return v.runLocked("back up", func() (err error) {
		dataDirectory, err := v.GetDataDirectory()
		if err = errors.Join(err, os.RemoveAll(v.getBackupDirectory())); err != nil {
			return err
		}
		if v.process.isRunning() && !v.isPaused {
			defer func() { err = errors.Join(err, v.process.sendSignal(syscall.SIGCONT)) }()
			if err := v.process.pause(); err != nil {
				return err
			}
		}
		return os.CopyFS(v.getBackupDirectory(), os.DirFS(dataDirectory))
	})
}

// Wipe empties the data directory of a stopped validator, signing log included.
func (v *Validator) Wipe() error {
	return v.runLocked("wipe", func() error {
		_, err := v.emptyDataDirectory()
		return err
	})
}

// Restore replaces the data directory of a stopped validator with the copy of the last CreateBackup.
func (v *Validator) Restore() error {
	return v.runLocked("restore", func() error {
		if _, err := os.Stat(v.getBackupDirectory()); err != nil {
			return fmt.Errorf("no backup: %w", err)
		}
		dataDirectory, err := v.emptyDataDirectory()
		if err != nil {
			return err
		}
		return os.CopyFS(dataDirectory, os.DirFS(v.getBackupDirectory()))
	})
}

func (v *Validator) emptyDataDirectory() (string, error) {
	if v.process.isRunning() {
		return "", errors.New("the validator is running; stop or kill it first")
	}
	dataDirectory, err := v.GetDataDirectory()
	if err != nil {
		return "", err
	}
	return dataDirectory, errors.Join(os.RemoveAll(dataDirectory), os.Mkdir(dataDirectory, 0o700))
}
