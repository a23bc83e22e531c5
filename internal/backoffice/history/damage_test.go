package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/testbed/testtier"
)

// runQueries returns the answers of the index at path to every kind of query.
func (f *fixture) runQueries(path string, period Period) (answers string, err error) {
	index, err := Open(f.t.Context(), path, f.ChainID, ownFirm, func() {})
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, index.Close()) }()
	values := []any{index.GetState()}
	for _, account := range []string{mainAccount, extraAccount} {
		statement, err := index.BuildStatement(f.t.Context(), account, period)
		if err != nil {
			return "", err
		}
		err = statement.ReadEntries(func(entry *Entry) error {
			values = append(values, entry)
			return nil
		})
		entries, hasMore, listErr := index.ListEntries(account, nil, 1000)
		if err := errors.Join(err, listErr); err != nil {
			return "", err
		}
		values = append(values, statement.Currency, statement.OpeningBalance, statement.ClosingBalance, entries,
			hasMore)
	}
	positions, err := index.ListPositions(period)
	if err != nil {
		return "", err
	}
	for _, position := range positions {
		values = append(values, position.Firm, position.Currency, position.Net.FormatSum(euro))
	}
	encoded, err := json.Marshal(values)
	return string(encoded), err
}

func TestAFlippedBitGivesAnErrorOrTheSameAnswers(t *testing.T) {
	testtier.SkipIfQuick(t, "the test opens the index once for each of many bits")
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		f.commit(0, newAccountOperation(client.KindOpenAccount, extraAccount, "EUR"))
		var blockTimesMs []int64
		for amount := int64(1); amount <= 12; amount++ {
			payment := client.NewTransfer(mainAccount, otherAccount, amount, "EUR")
			payment.Memo = strings.Repeat("m", 100)
			blockTimesMs = append(blockTimesMs,
				f.commit(0, payment, client.NewTransfer(mainAccount, extraAccount, amount, "EUR")))
		}
		index, period := f.openIndex(), Period{FromMs: blockTimesMs[3], ToMs: blockTimesMs[9]}
		f.catchUp(index)
		require.NoError(t, index.Close())
		expected, err := f.runQueries(f.path, period)
		require.NoError(t, err)
		data, err := os.ReadFile(f.path)
		require.NoError(t, err)

		directory, errorCount := t.TempDir(), 0
		for offset := 0; offset < len(data); offset++ {
			if strings.Trim(string(data[max(offset-8, 0):min(offset+8, len(data))]), "\x00") == "" {
				continue
			}
			path, mask := filepath.Join(directory, fmt.Sprint(offset)), byte(1)<<(offset%7)
			data[offset] ^= mask
			require.NoError(t, os.WriteFile(path, data, 0o600))
			data[offset] ^= mask
			if actual, err := f.runQueries(path, period); err != nil {
				require.ErrorContains(t, err, "index", "byte %d", offset)
				errorCount++
			} else {
				require.Equal(t, expected, actual, "byte %d", offset)
			}
			require.NoError(t, os.Remove(path))
		}
		require.NotZero(t, errorCount)
	})
}
