package main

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

	"github.com/wickerline/wickerline/internal/crypto/pkcs11"
)

// Exit codes, beside 0 for success.
const (
	exitError = 1
	// exitNegativeAnswer means that an operator's check did not pass. The Go runtime also exits with 2 when it
	// crashes, even before main, so this code must never state anything that is unsafe to assume.
	exitNegativeAnswer = 2
	// exitPending means that operations may have executed, and that repeating the command is safe.
	exitPending = 3
	// exitNotSettled means that a verified receipt has a final outcome other than the requested one.
	exitNotSettled = 4
	// exitPINRejected tells a service manager or scheduler not to repeat the command, which would lock the token.
	exitPINRejected = 5
	// exitClosedOutput is what a shell reports for a process that SIGPIPE ended.
	exitClosedOutput = 128 + int(syscall.SIGPIPE)
)

// exitCodeError makes the program exit with code instead of exitError.
type exitCodeError struct {
	error
	code int
}

// reportExit prints err, which may be nil, and returns the exit code for it.
func reportExit(errorOutput io.Writer, err error) int {
	coded, hasCode := errors.AsType[exitCodeError](err)
	writeError, isWriteError := errors.AsType[*os.PathError](err)
	switch {
	case err == nil:
		return 0
	case !hasCode && isWriteError && writeError.Path == os.Stdout.Name() && errors.Is(writeError, syscall.EPIPE):
		return exitClosedOutput // The reader, such as head, has all that it asked for.
	}
	fmt.Fprintln(errorOutput, "wickerline:", formatError(err))
	if hasCode {
		return coded.code
	} else if errors.Is(err, pkcs11.ErrPINRejected) {
		return exitPINRejected
	}
	return exitError
}

// cancelOnFatalSignals makes the first SIGHUP, SIGQUIT or SIGABRT cancel command as Ctrl-C does, so that it still
// reports what is pending. A second one ends the process.
func cancelOnFatalSignals(command *cobra.Command) (stop func()) {
	signals := []os.Signal{syscall.SIGQUIT, syscall.SIGABRT}
	if !signal.Ignored(syscall.SIGHUP) { // As under nohup.
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(command.Context(), signals...)
	context.AfterFunc(ctx, stop)
	command.SetContext(ctx)
	return stop
}

// checkedWriter remembers a failed write, so that no command succeeds with incomplete output.
type checkedWriter struct {
	output     io.Writer
	firstError atomic.Pointer[error]
}

func (w *checkedWriter) Write(data []byte) (int, error) {
	size, err := w.output.Write(data)
	if err != nil {
		w.firstError.CompareAndSwap(nil, &err)
	}
	return size, err
}

func (w *checkedWriter) getError() error {
	if err := w.firstError.Load(); err != nil {
		return *err
	}
	return nil
}
