// Package exit defines the exit codes of the commands.
package exit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/crypto/pkcs11"
)

// Exit codes, beside 0 for success.
const (
	Error = 1
	// NegativeAnswer means that an operator's check did not pass. The Go runtime also exits with 2 when it
	// crashes, even before main, so this code must never state anything that is unsafe to assume.
	NegativeAnswer = 2
	// Pending means that operations may have executed, and that repeating the command is safe.
	Pending = 3
	// NotSettled means that a verified receipt has a final outcome other than the requested one.
	NotSettled = 4
	// PINRejected tells a service manager or scheduler not to repeat the command, which would lock the token.
	PINRejected = 5
	// ClosedOutput is what a shell reports for a process that SIGPIPE ended.
	ClosedOutput = 128 + int(syscall.SIGPIPE)
)

// CodeError makes the program exit with code instead of Error.
type CodeError struct {
	error
	code int
}

// WithCode returns err as a CodeError with code.
func WithCode(err error, code int) error { return CodeError{err, code} }

// ReportError prints err, which may be nil, and returns the exit code for it.
func ReportError(errorOutput io.Writer, err error) int {
	coded, hasCode := errors.AsType[CodeError](err)
	writeError, isWriteError := errors.AsType[*os.PathError](err)
	switch {
	case err == nil:
		return 0
	case !hasCode && isWriteError && writeError.Path == os.Stdout.Name() && errors.Is(writeError, syscall.EPIPE):
		return ClosedOutput // The reader, such as head, has all that it asked for.
	}
	fmt.Fprintln(errorOutput, "wickerline:", display.FormatError(err))
	if hasCode {
		return coded.code
	} else if errors.Is(err, pkcs11.ErrPINRejected) {
		return PINRejected
	}
	return Error
}

// CancelOnFatalSignals makes the first SIGHUP, SIGQUIT or SIGABRT cancel command as Ctrl-C does, so that it still
// reports what is pending. A second one ends the process.
func CancelOnFatalSignals(command *cobra.Command) (stop func()) {
	signals := []os.Signal{syscall.SIGQUIT, syscall.SIGABRT}
	if !signal.Ignored(syscall.SIGHUP) { // As under nohup.
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(command.Context(), signals...)
	context.AfterFunc(ctx, stop)
	command.SetContext(ctx)
	return stop
}

// CheckedWriter remembers a failed write, so that no command succeeds with incomplete output.
type CheckedWriter struct {
	Output     io.Writer
	firstError atomic.Pointer[error]
}

func (w *CheckedWriter) Write(data []byte) (int, error) {
	size, err := w.Output.Write(data)
	if err != nil {
		w.firstError.CompareAndSwap(nil, &err)
	}
	return size, err
}

func (w *CheckedWriter) GetError() error {
	if err := w.firstError.Load(); err != nil {
		return *err
	}
	return nil
}
