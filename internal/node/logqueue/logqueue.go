// Package logqueue decouples a validator from the reader of its log, so that a full pipe or a suspended
// terminal does not block the consensus thread.
package logqueue

import (
	"bytes"
	"io"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	maxQueuedLines = 4096
	// flushTimeout bounds the time that Flush waits for a reader that has stopped.
	flushTimeout = time.Second
)

// entry is a line to write, or else a request to close flushed.
type entry struct {
	line    []byte
	flushed chan struct{}
}

// Writer passes lines to its output from a goroutine of its own. When the queue is full it drops lines,
// and later logs their number.
type Writer struct {
	entries      chan entry
	droppedCount atomic.Int64
}

// NewWriter returns a Writer to output. Its goroutine lasts as long as the process.
func NewWriter(output io.Writer) *Writer {
	w := &Writer{entries: make(chan entry, maxQueuedLines)}
	go func() {
		for queued := range w.entries {
			if count := w.droppedCount.Swap(0); count > 0 {
				slog.New(slog.NewJSONHandler(output, nil)).
					Warn("log lines were dropped because their reader is slow", "count", count)
			}
			if queued.flushed != nil {
				close(queued.flushed)
			} else {
				_, _ = output.Write(queued.line) // A closed output is no reason to stop the validator.
			}
		}
	}()
	return w
}

// Write queues one line. It neither blocks nor fails.
func (w *Writer) Write(line []byte) (int, error) {
	select {
	case w.entries <- entry{line: bytes.Clone(line)}:
	default:
		w.droppedCount.Add(1)
	}
	return len(line), nil
}

// Flush waits until the queued lines are written, for at most flushTimeout.
func (w *Writer) Flush() {
	flushed, timeout := make(chan struct{}), time.After(flushTimeout)
	select {
	case w.entries <- entry{flushed: flushed}:
	case <-timeout:
		return
	}
	select {
	case <-flushed:
	case <-timeout:
	}
}
