package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
)

// settlement is the import of one request's payments.
type settlement struct {
	options     importer.Options
	deadline    time.Time
	hasReceipts bool
	// results has one element for each payment, in the request's order.
	results []*importer.Result
}

// startSettlement returns a settlement with the query parameters of c.
func (g *Gateway) startSettlement(c *call) (*settlement, error) {
	wait, waitErr := c.parseWait(minPaymentWait)
	isHeld, holdErr := c.parseBoolean("hold", false)
	isAtomic, atomicErr := c.parseBoolean("atomic", false)
	hasReceipts, receiptsErr := c.parseBoolean("receipts", true)
	if err := cmp.Or(waitErr, holdErr, atomicErr, receiptsErr); err != nil {
		return nil, err
	} else if isHeld && isAtomic {
		return nil, newParameterError("atomic", "excludes hold")
	}
	deadline := time.Now().Add(wait)
	g.waitForRefresh(c.request.Context(), wait/2) // The payment needs the other half.
	options, err := g.getOptions()
	options.IsHeld = isHeld
	options.IsAtomic = isAtomic
	g.chargeSearches(c, &options)
	return &settlement{options: options, deadline: deadline, hasReceipts: hasReceipts}, err
}

func checkPaymentCount(paymentCount int) error {
	if paymentCount > maxPayments {
		return newError(http.StatusRequestEntityTooLarge, "the request has more than %d payments", maxPayments)
	}
	return nil
}

// pathFormatter returns the path in the request of a field, which may be "", of the payment at index.
type pathFormatter func(index int, field string) string

// settleList is settlePayments for valid payments.
func (g *Gateway) settleList(
	c *call, s *settlement, payments []paymentfile.Payment, formatPath pathFormatter,
) error {
	return g.settlePayments(c, s, func(ctx context.Context) (*importer.File, error) {
		return g.importer.ValidatePayments(ctx, payments, s.options)
	}, func(p paymentfile.Problem, column string) problem {
		return problem{Field: formatPath(p.Line-1, column), Message: p.Message}
	})
}

// settlePayments sets s.results by s.deadline. An error means that nothing was submitted.
func (g *Gateway) settlePayments(
	c *call, s *settlement, validateInput func(context.Context) (*importer.File, error),
	convertProblem func(p paymentfile.Problem, column string) problem,
) error {
	ctx, cancel := context.WithDeadline(c.request.Context(), s.deadline)
	defer cancel()
	file, err := validateInput(ctx)
	if err != nil {
		return err
	}
	defer file.Close()
	if file.ProblemCount > 0 {
		problems := make([]problem, len(file.Problems))
		for index, p := range file.Problems {
			problems[index] = convertProblem(p, file.ProblemColumns[p])
		}
		return newInputError(http.StatusUnprocessableEntity, problems...)
	}
	if err := g.reserveMemory(c, int64(file.PaymentCount)*paymentCostBytes); err != nil {
		return err
	}
	// A file of at most maxPayments is in memory, so Submit fails only before its first submission.
	summary, err := file.Submit(ctx, func(result *importer.Result) error {
		s.results = append(s.results, result)
		return nil
	})
	if err != nil {
		return err
	}
	if refused, isAtVolume := errors.AsType[*client.VolumeError](summary.StopCause); isAtVolume {
		g.volumeLogLimit.Do(func() { g.config.Logger.Warn("payments exceed the firm's volume", "error", refused.Refusal) })
		summary.StopCause = refused // A PendingError around it names only one of the payments.
	}
	if summary.Outcomes[importer.OutcomeHeld] > 0 {
		holdCtx, cancelHolds := g.startWait(ctx, time.Until(s.deadline))
		defer cancelHolds()
		file.WaitForHolds(holdCtx, s.results)
	}
	for _, result := range s.results {
		if result.GetState() == importer.StateUnknown && result.Reason == "" && summary.StopCause != nil {
			result.ReasonText = fmt.Sprintf("%.500s", summary.StopCause)
		}
		g.metrics.results.WithLabelValues(result.GetState()).Inc()
	}
	return nil
}

// getStatusCode returns 200 if every result is final, and otherwise 202.
func getStatusCode(results []*importer.Result) int {
	if slices.ContainsFunc(results, func(result *importer.Result) bool { return !result.IsFinal() }) {
		return http.StatusAccepted
	}
	return http.StatusOK
}
