package workload

import (
	"bufio"
	"encoding/csv"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strconv"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// Write creates directory and writes the workload's three files into it.
func (w *Workload) Write(directory string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	return errors.Join(
		WriteAccounts(filepath.Join(directory, accountsFile), w.Accounts),
		WriteTable(filepath.Join(directory, transfersFile), transferColumns, func(table *csv.Writer) error {
			return w.VisitTransfers(func(t *Transfer) error {
				return table.Write([]string{
					formatInteger(t.OffsetMs), t.ID, t.Debit, t.Credit, formatInteger(t.Amount), t.Currency, t.Memo,
				})
			})
		}),
		WriteTable(filepath.Join(directory, faultsFile), faultColumns, func(table *csv.Writer) (err error) {
			for _, fault := range w.Faults {
				err = table.Write([]string{
					formatInteger(fault.OffsetMs), string(fault.Action), fault.Target, fault.FormatValue(),
				})
			}
			return err
		}),
	)
}

// WriteAccounts writes a file in the format of accounts.csv.
func WriteAccounts(path string, accounts []chain.GenesisAccount) error {
	return WriteTable(path, accountColumns, func(table *csv.Writer) (err error) {
		for _, account := range accounts {
			err = table.Write([]string{account.Account, account.Currency, formatInteger(account.Balance)})
		}
		return err
	})
}

// WriteTable writes a CSV file with a header row. It replaces path only once the file is complete,
// so writeRows may read the file that it replaces.
func WriteTable(path string, columns []string, writeRows func(*csv.Writer) error) error {
	return disk.StreamSystemFile(path, 0o666, func(file io.Writer) error {
		table := csv.NewWriter(bufio.NewWriterSize(file, 256<<10))
		err := errors.Join(table.Write(columns), writeRows(table))
		table.Flush()
		return errors.Join(err, table.Error())
	})
}

func formatInteger(value int64) string { return strconv.FormatInt(value, 10) }
