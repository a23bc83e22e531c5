package sim

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
)

// logHandler copies a replica's log to the trace, counts its messages and passes some to the checkers.
type logHandler struct {
	process    *process
	attributes string
}

func (logHandler) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelInfo }

func (h logHandler) WithGroup(string) slog.Handler { return h }

func (h logHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return logHandler{h.process, h.attributes + fmt.Sprint(attributes)}
}

func (h logHandler) Handle(_ context.Context, record slog.Record) error {
	p := h.process
	if p.isHonest() {
		p.cluster.coverage["log: "+record.Message]++
	}
	switch {
	case strings.HasPrefix(record.Message, "resumed"):
		p.recordResume()
	case strings.HasPrefix(record.Message, "the block log is damaged"):
		p.recordBlockLogCut()
	case strings.Contains(record.Message, "signing log is lost"):
		p.checkLossIsReal()
	case strings.HasPrefix(record.Message, "faulty peer"):
		p.checkPeerIsFaulty(record)
	}
	if p.cluster.config.trace != nil {
		text := h.attributes
		for attribute := range record.Attrs {
			text += " " + attribute.String()
		}
		p.cluster.writeTrace("%s %s %s%s", p, record.Level, record.Message, text)
	}
	return nil
}
