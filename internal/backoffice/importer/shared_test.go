package importer

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
)

// settlePayment is one request to a service that shares m.
func (f *fixture) settlePayment(ctx context.Context, m *Importer, id string, createdAt time.Time) error {
	payment := paymentfile.Payment{Line: 1, WrittenAtMs: createdAt.UnixMilli(), Operation: client.Operation{
		Kind: client.KindTransfer, ID: id, CreatedAtMs: createdAt.UnixMilli(),
		Debit: debitAccount, Credit: creditAccount, Currency: "EUR", Amount: 1,
	}}
	file, err := m.ValidatePayments(ctx, []paymentfile.Payment{payment}, f.options)
	if err != nil {
		return err
	}
	defer file.Close()
	summary, err := file.Submit(ctx, func(*Result) error { return nil })
	if err == nil && summary.Outcomes[OutcomeSettled] != 1 {
		err = fmt.Errorf("id %q has the outcomes %v: %w", id, summary.Outcomes, summary.StopCause)
	}
	return err
}

func TestConcurrentRequestsToTwoImportersPayEachIDOnce(t *testing.T) {
	const paymentCount = 300
	for _, maxViewAge := range []time.Duration{0, 20 * time.Millisecond, time.Hour} {
		runWithFixture(t, maxViewAge.String(), func(f *fixture) {
			createdAt := time.Now()
			f.config.MaxViewAge = maxViewAge
			importers := []*Importer{f.newImporter()}
			defer importers[0].RetainIndex()()
			f.moveToAnotherMachine()
			f.useClient(0, nil)
			importers = append(importers, f.newImporter())
			var requests errgroup.Group
			requests.SetLimit(64)
			for number := range 3 * paymentCount {
				requests.Go(func() error {
					return f.settlePayment(f.t.Context(), importers[number%2], fmt.Sprint("id-", number/3), createdAt)
				})
			}
			require.NoError(f.t, requests.Wait())
			f.requireCredited(paymentCount)
		})
	}
}

// BenchmarkSinglePaymentRequests includes the validators, which run in the same process.
func BenchmarkSinglePaymentRequests(b *testing.B) {
	f := startFixture(b)
	f.CommitContinuously(20 * time.Millisecond)
	f.config.MaxViewAge = 5 * time.Second
	m := f.newImporter()
	defer m.RetainIndex()()
	createdAt := time.Now()
	var number atomic.Int64
	b.SetParallelism(1024)
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			if err := f.settlePayment(b.Context(), m, fmt.Sprint("id-", number.Add(1)), createdAt); err != nil {
				b.Error(err)
			}
		}
	})
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "requests/s")
}
