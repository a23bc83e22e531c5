package connection

import (
	"context"
	"time"

	"github.com/spf13/cobra"
)

// commandDeadline applies --timeout to the sum of a command's calls. Commands that stream, page or send a whole file
// start none, so that only a call without progress ends them.
type commandDeadline struct {
	// parent is the command's context without the deadline, or nil while none runs.
	parent context.Context
	endsAt time.Time
	cancel context.CancelFunc
}

// StartTimer sets the deadline in the context of command, unless one runs already.
func (d *commandDeadline) StartTimer(command *cobra.Command, timeout time.Duration) {
	if d.parent != nil {
		return
	}
	d.parent = command.Context()
	d.endsAt = time.Now().Add(timeout)
	ctx, cancel := context.WithDeadline(d.parent, d.endsAt)
	d.cancel = cancel
	command.SetContext(ctx)
}

// StopTimer cancels the context of startTimer and restores its parent. resume starts the remaining time in a new one.
func (d *commandDeadline) StopTimer(command *cobra.Command) (resume func()) {
	if d.parent == nil {
		return func() {}
	}
	remaining := time.Until(d.endsAt)
	d.cancel()
	command.SetContext(d.parent)
	d.parent = nil
	return func() { d.StartTimer(command, remaining) }
}
