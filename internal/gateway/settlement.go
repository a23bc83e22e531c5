package gateway

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
)

// The interval at which a request checks its holds is a tenth of its age, within these bounds.
const (
	minHoldInterval = 20 * time.Millisecond
	maxHoldInterval = time.Second
)

// settlement is the import of one request's payments.
type settlement struct {
	options     importer.Options
	wait        time.Duration
	hasReceipts bool
	// validateInput returns a new file with the request's payments, and convertProblem locates one of its problems.
	validateInput  func(ctx context.Context) (*importer.File, error)
	convertProblem func(paymentfile.Problem) problem
	// results has one element for each payment, in the request's order.
	results []*importer.Result
}

// startSettlement returns a settlement with the query parameters of c.
func (g *Gateway) startSettlement(c *call) (*settlement, error) {
	s := new(settlement)
	var readinessErr, waitErr, holdErr, atomicErr, receiptsErr error
	s.options, readinessErr = g.getOptions()
	s.wait, waitErr = c.parseWait()
	s.options.IsHeld, holdErr = c.parseBoolean("hold", false)
	s.options.IsAtomic, atomicErr = c.parseBoolean("atomic", false)
	s.hasReceipts, receiptsErr = c.parseBoolean("receipts", true)
	if s.options.IsHeld && s.options.IsAtomic {
		return nil, newParameterError("atomic", "excludes hold")
	}
	return s, cmp.Or(waitErr, holdErr, atomicErr, receiptsErr, readinessErr)
}

func checkPaymentCount(paymentCount int) error {
	if paymentCount > maxPayments {
		return newError(http.StatusRequestEntityTooLarge, "the request has %d payments, and the limit is %d",
			paymentCount, maxPayments)
	}
	return nil
}

// settlePayments sets s.results within s.wait. An error means that nothing was submitted.
func (g *Gateway) settlePayments(c *call, s *settlement) error {
	ctx, cancel := context.WithTimeout(c.request.Context(), s.wait)
	defer cancel()
	file, err := s.validateInput(ctx)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := checkPaymentCount(file.PaymentCount); err != nil {
		return err
	}
	if file.ProblemCount > 0 {
		problems := make([]problem, len(file.Problems))
		for index, p := range file.Problems {
			problems[index] = s.convertProblem(p)
		}
		return newInputError(http.StatusUnprocessableEntity, problems...)
	}
	if s.hasReceipts {
		if err := g.reserveMemory(c, int64(file.PaymentCount)*receiptCostBytes); err != nil {
			return err
		}
	}
	// A file of at most maxPayments is in memory, so Submit fails only before its first submission.
	if s.results, err = submitFile(ctx, file); err == nil {
		g.waitForHolds(ctx, s)
	}
	return err
}

func submitFile(ctx context.Context, file *importer.File) (results []*importer.Result, err error) {
	_, err = file.Submit(ctx, func(result *importer.Result) error {
		results = append(results, result)
		return nil
	})
	return results, err
}

func isAwaitingPayee(result *importer.Result) bool {
	return result.Outcome == importer.OutcomeHeld && !result.Operation.Kind.IsHoldAnswer()
}

// waitForHolds repeats the import until no payment of s is held, ctx ends or the gateway stops.
func (g *Gateway) waitForHolds(ctx context.Context, s *settlement) {
	var checkedHeight uint64
	for startedAt := time.Now(); slices.ContainsFunc(s.results, isAwaitingPayee); {
		select {
		case <-time.After(min(max(time.Since(startedAt)/10, minHoldInterval), maxHoldInterval)):
		case <-ctx.Done():
			return
		case <-g.stopping:
			return
		}
		// A failed repeat leaves the earlier results, which remain true.
		if height := g.client.GetVerifiedHeight(); height > checkedHeight && g.repeatImport(ctx, s, height) == nil {
			checkedHeight = height
		}
	}
}

// repeatImport updates the results of s from an index that has reached height.
func (g *Gateway) repeatImport(ctx context.Context, s *settlement, height uint64) error {
	if err := g.importer.UseLookups(ctx, height, func(*history.Index) error { return nil }); err != nil {
		return err
	}
	file, err := s.validateInput(ctx)
	if err != nil {
		return err
	}
	defer file.Close()
	results, err := submitFile(ctx, file)
	for index, result := range results {
		if earlier := s.results[index]; !earlier.IsFinal() && (result.IsFinal() || !isAwaitingPayee(earlier)) {
			s.results[index] = result
		}
	}
	return err
}

// getStatusCode returns 200 if every result is final, and otherwise 202.
func (s *settlement) getStatusCode() int {
	if slices.ContainsFunc(s.results, func(result *importer.Result) bool { return !result.IsFinal() }) {
		return http.StatusAccepted
	}
	return http.StatusOK
}
