package importer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/server/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/store"
)

func TestRejectedFileIsPendingAfterPruning(t *testing.T) {
	for _, c := range []struct {
		isAtomic     bool
		secondAmount string
	}{{false, "30000"}, {true, "30000"}, {true, "0.25"}} {
		f := startXMLFixtureWith(t, apitest.Options{Store: store.Options{SegmentBytes: 4096}})
		f.options.IsAtomic = c.isAtomic
		createdAt := f.getTime().Add(-time.Minute)
		text := csvHeader + buildRow("first", createdAt, debitAccount, creditAccount, "20000,EUR") +
			buildRow("second", createdAt, debitAccount, creditAccount, c.secondAmount+",EUR")
		require.Equal(t, "rejected insufficient_funds, rejected insufficient_funds", f.importText(text))
		f.passTime(10 * day)
		for range 50 {
			f.CommitBlock()
		}
		f.useClient(0, nil)
		f.runIndex()
		for _, validator := range f.Validators {
			require.NoError(t, validator.Store.Prune(f.options.Client.GetVerifiedHeight()-10))
		}
		f.isPruned = true
		require.Equal(t, "pending pruned, pending pruned", f.importText(text))

		f.options.IsPrepared = true
		_, err := f.validate(text).Prepare(t.Context(), f.options.Client, func(operation client.Operation) error {
			t.Errorf("operation %q was prepared", operation.ID)
			return nil
		})
		require.ErrorIs(t, err, client.ErrPruned)
		f.requireCredited(0)
	}
}
