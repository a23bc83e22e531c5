package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/report"
)

// maxStatements bounds the statements in progress, each of which uses a core.
const maxStatements = 2

func (g *Gateway) getStatement(c *call) error {
	zoneName := c.query.Get("time_zone")
	zone, err := time.LoadLocation(zoneName)
	if err != nil {
		return newParameterError("time_zone", "must be a zone such as Europe/Berlin")
	}
	var period history.Period
	for _, name := range []string{"from", "to"} {
		if period, err = period.ParseBound(c.query.Get(name), name == "to", zone); err != nil {
			return newParameterError(name, "%v", err)
		}
	}
	if _, err := g.getOptions(); err != nil {
		return err
	}
	if !g.statements.TryAcquire(1) {
		return errors.New("the gateway has too many statements in progress")
	}
	defer g.statements.Release(1)
	ctx, cancel := context.WithTimeout(c.request.Context(), defaultWait)
	defer cancel()
	latest, err := g.client.GetCommit(ctx, 0)
	if err != nil {
		return err
	}
	return g.importer.UseLookups(ctx, latest.Header.Height, func(index *history.Index) error {
		statement, err := index.BuildStatement(c.request.Context(), c.query.Get("account"), period)
		switch {
		case errors.Is(err, history.ErrNoAccount):
			return newParameterError("account", "is not valid: %v", err)
		case errors.Is(err, history.ErrPeriodStart):
			return newParameterError("from", "is not valid: %v", err)
		case err != nil:
			return err
		}
		currency, err := g.findCurrency(statement.Currency, index.GetState().Height)
		if err = cmp.Or(err, g.keys.checkKeysAt(c, index.GetState().Height)); err != nil {
			return err
		}
		return g.writeStatement(c, statement,
			report.StatementFormat{Currency: currency, Zone: zone, Incarnation: g.getIncarnation()})
	})
}

func (g *Gateway) writeStatement(c *call, statement *history.Statement, format report.StatementFormat) error {
	write := report.WriteCSVStatement
	c.writer.Header().Set("Content-Type", "text/csv")
	if c.accepts(mediaTypeXML) {
		if err := report.CheckCamt053(statement, format); errors.Is(err, report.ErrCamt053Amount) {
			return newError(http.StatusNotAcceptable, "%v", err)
		} else if err != nil {
			return err
		}
		write = report.WriteCamt053
		c.writer.Header().Set("Content-Type", mediaTypeXML)
	}
	output := &streamWriter{writer: c.writer, statusCode: http.StatusAccepted}
	if statement.IsFinal {
		output.statusCode = http.StatusOK
	}
	err := write(output, statement, format)
	if err != nil && output.hasStarted {
		g.config.Logger.Warn("a statement was not sent completely", "account", statement.Account, "error", err)
		panic(http.ErrAbortHandler) // The caller then sees that the body is truncated.
	}
	return err
}

// streamWriter sends its status code with the first bytes, so that an earlier failure can have its own. It gives each
// write a timeout, since a statement may take longer than any other response.
type streamWriter struct {
	writer     http.ResponseWriter
	statusCode int
	hasStarted bool
}

func (w *streamWriter) Write(data []byte) (int, error) {
	if err := http.NewResponseController(w.writer).SetWriteDeadline(time.Now().Add(transferTimeout)); err != nil {
		return 0, err
	}
	if !w.hasStarted {
		w.hasStarted = true
		w.writer.WriteHeader(w.statusCode)
	}
	return w.writer.Write(data)
}
