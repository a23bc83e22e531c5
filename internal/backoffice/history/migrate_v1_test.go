package history

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

func readCompressedFile(t *testing.T, name string) []byte {
	reader, err := gzip.NewReader(bytes.NewReader(readBytes(t, filepath.Join("testdata", name))))
	require.NoError(t, err)
	data, err := io.ReadAll(reader)
	require.NoError(t, err)
	return data
}

// readReleasedIndex returns an index that release 0.1.0 wrote in four updates, with a tree of two levels.
func readReleasedIndex(t *testing.T) (data []byte, chainID chain.Hash) {
	data = readCompressedFile(t, "release-0.1.0.index.gz")
	require.NoError(t,
		chainID.UnmarshalText([]byte("7f9db7909fab12889e19ed92359fd4beceb7cc018b129684b544a5e4ba4b21ea")))
	return data, chainID
}

func describeIndex(t *testing.T, path string, chainID chain.Hash) (description string, err error) {
	index, err := Open(t.Context(), path, chainID, ownFirm, func() {})
	if err != nil {
		return "", err
	}
	defer index.Close()
	description = fmt.Sprintln(index.GetState())
	positions, err := index.ListPositions(Period{})
	require.NoError(t, err)
	for _, p := range positions {
		description += fmt.Sprintln(p.Firm, p.Currency, p.Received.Count, p.Paid.Count, p.Net.FormatSum(euro))
	}
	for _, name := range []string{"EUR", "JPY", "USD", "savings"} {
		statement, err := index.BuildStatement(t.Context(), ownFirm+"/"+name, Period{})
		require.NoError(t, err)
		description += fmt.Sprintln(name, statement.OpeningBalance, statement.Debits.Count, statement.ClosingBalance)
		require.NoError(t, statement.ReadEntries(func(e *Entry) error {
			description += fmt.Sprintln(e.Cursor, e.TimeMs, e.Amount, e.Balance, e.Counterparty, e.Signer, e.ID, e.Memo)
			return nil
		}))
	}
	return description, nil
}

func TestIndexOfTheFirstReleaseOpensWhole(t *testing.T) {
	data, chainID := readReleasedIndex(t)
	path := filepath.Join(t.TempDir(), "index")
	require.NoError(t, os.WriteFile(path, data, 0o600))
	_, err := Open(t.Context(), path, chainID, "firm-001", func() {})
	require.ErrorContains(t, err, "belongs to firm-000")

	migrated, err := describeIndex(t, path, chainID)
	require.NoError(t, err)
	// Release 0.1.0 printed these figures for the file.
	for _, line := range []string{
		"firm-001 EUR 0 60 -1215.00\nfirm-001 JPY 1 0 5.00\nfirm-002 EUR 0 60 -1275.00\n",
		"EUR 100000000 121 99750500\n",
		"4-0-debit 1799327561872 -125 99999875 firm-001/EUR firm-000 p0-0 Invoice 0\n", "savings 0 0 500\n",
	} {
		require.Contains(t, migrated, line)
	}
	index, err := Open(t.Context(), path, chainID, ownFirm, func() {})
	require.NoError(t, err)
	require.False(t, isVersion1(index.file))
	payments, err := index.FindUses(ownScheme.DeriveLookupKey("p2-39"))
	require.NoError(t, err)
	require.Equal(t, "Invoice 39", payments[0].Memo)
	_, err = index.GetReceipt(payments[0].Cursor)
	require.ErrorIs(t, err, ErrNoProof)
	require.NoError(t, index.Close())
	reopened, err := describeIndex(t, path, chainID)
	require.NoError(t, err)
	require.Equal(t, migrated, reopened)
}

func TestDamagedIndexOfTheFirstReleaseIsAnErrorAndStaysUnchanged(t *testing.T) {
	data, chainID := readReleasedIndex(t)
	directory, errorCount := t.TempDir(), 0
	path := filepath.Join(directory, "index")
	require.NoError(t, os.WriteFile(path, data, 0o600))
	expected, err := describeIndex(t, path, chainID)
	require.NoError(t, err)
	// After damage to a meta page, the file holds the previous transaction. The structure is at the start of a page.
	const pageBytes = 4096
	for offset := 2 * pageBytes; offset < len(data); offset += 1 + offset%pageBytes/6 {
		if data[offset/pageBytes*pageBytes] == 0 {
			continue
		}
		damaged := bytes.Clone(data)
		damaged[offset] ^= 1 << (offset % 7)
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		require.NoError(t, os.RemoveAll(path+CopySuffix))
		actual, err := describeIndex(t, path, chainID)
		if err == nil {
			require.Equal(t, expected, actual, "byte %d", offset)
			continue
		}
		errorCount++
		require.ErrorIs(t, err, ErrDamaged, "byte %d", offset)
		remaining, err := os.ReadFile(path)
		require.NoError(t, err)
		require.True(t, bytes.Equal(damaged, remaining))
	}
	require.NotZero(t, errorCount)
	require.NoError(t, os.RemoveAll(path+CopySuffix))
	files, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, files, 1)
}
