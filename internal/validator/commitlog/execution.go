package commitlog

import (
	"time"

	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
)

// ExecutionJob is one call of ledger.Execute. A full block takes tens of milliseconds, so it runs off the validator's
// thread, where it delays no vote and nothing that this validator relays.
type ExecutionJob struct {
	Parent    *ledger.Execution
	StartedAt time.Duration // On the monotonic clock. It is 0 for RunExecution.
	// Result and Err are set with IsDone.
	IsDone bool
	Result *ledger.Execution
	Err    error
}

// IsExecuting reports whether a job is running. The ledger can select, execute and commit only one thing at a time.
func (l *Log) IsExecuting() bool { return l.isExecuting }

// StartExecution executes input on parent in the background. IsExecuting must be false.
func (l *Log) StartExecution(parent *ledger.Execution, input ledger.Input) *ExecutionJob {
	job := &ExecutionJob{Parent: parent, StartedAt: l.env.Clock.GetMonotonic()}
	input.AncestorHash = ledger.FindAncestorHash(l.headers, input.Height)
	l.isExecuting = true
	l.env.Emit(event.ExecutionStarted{Batches: input.Batches, IsInBackground: true})
	l.env.RunAsync(func() func(component.View) {
		result, err := l.Ledger.Execute(parent, input)
		return func(view component.View) {
			l.isExecuting = false
			if isSlow := l.ExecutionTimes.recordExecution(input.Batches, view.Now-job.StartedAt); isSlow {
				l.env.RecordSlowExecution(view.Now)
			}
			job.IsDone, job.Result, job.Err = true, result, err
		}
	})
	return job
}

// RunExecution is StartExecution on the caller's thread.
func (l *Log) RunExecution(parent *ledger.Execution, input ledger.Input) *ExecutionJob {
	input.AncestorHash = ledger.FindAncestorHash(l.headers, input.Height)
	l.env.Emit(event.ExecutionStarted{Batches: input.Batches})
	result, err := l.Ledger.Execute(parent, input)
	return &ExecutionJob{Parent: parent, IsDone: true, Result: result, Err: err}
}
