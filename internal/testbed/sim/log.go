package sim

import (
	"context"
	"fmt"
	"log/slog"
)

// traceHandler copies a replica's log to the trace. Checkers read events instead; see events.go.
type traceHandler struct {
	process    *process
	attributes string
}

func (h traceHandler) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo && h.process.cluster.config.trace != nil
}

func (h traceHandler) WithGroup(string) slog.Handler { return h }

func (h traceHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return traceHandler{h.process, h.attributes + fmt.Sprint(attributes)}
}

func (h traceHandler) Handle(_ context.Context, record slog.Record) error {
	text := h.attributes
	for attribute := range record.Attrs {
		text += " " + attribute.String()
	}
	h.process.cluster.writeTrace("%s %s %s%s", h.process, record.Level, record.Message, text)
	return nil
}
