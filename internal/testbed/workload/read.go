package workload

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/wickerline/wickerline/chain"
)

// The files of a workload directory.
const (
	accountsFile  = "accounts.csv"
	transfersFile = "transfers.csv"
	faultsFile    = "faults.csv"
)

var (
	accountColumns  = []string{"account", "currency", "balance"}
	transferColumns = []string{"offset_ms", "id", "debit_account", "credit_account", "amount", "currency", "memo"}
	faultColumns    = []string{"offset_ms", "action", "target", "value"}
)

// Read validates the three files of directory against network. An error names the file and line.
func Read(directory string, network Network) (*Workload, error) {
	w := &Workload{RowCountByFirm: make(map[string]int, len(network.Firms))}
	for _, firm := range network.listMembers() {
		w.RowCountByFirm[firm] = 0
	}
	err := errors.Join(
		w.readAccounts(filepath.Join(directory, accountsFile), network),
		w.indexTransfers(filepath.Join(directory, transfersFile), network),
		w.ReadFaults(filepath.Join(directory, faultsFile), network),
	)
	if err != nil {
		return nil, err
	}
	return w, nil
}

func (w *Workload) readAccounts(path string, network Network) error {
	seen := make(map[string]bool)
	return readTable(path, accountColumns, func(fields []string) error {
		account := chain.GenesisAccount{Account: fields[0], Currency: fields[1]}
		if err := errors.Join(chain.ValidateAccount("account", account.Account),
			chain.ValidateCurrency(account.Currency)); err != nil {
			return err
		}
		if err := w.checkOwner("account", account.Account, network); err != nil {
			return err
		}
		var err error
		if account.Balance, err = strconv.ParseInt(fields[2], 10, 64); err != nil || account.Balance < 0 {
			return fmt.Errorf("balance %.32q must be a non-negative 64-bit integer", fields[2])
		}
		if seen[account.Account] {
			return fmt.Errorf("account %s is repeated", account.Account)
		}
		seen[account.Account], w.Accounts = true, append(w.Accounts, account)
		return nil
	})
}

// indexTransfers validates the transfers, finds the retries and sets VisitTransfers.
func (w *Workload) indexTransfers(path string, network Network) error {
	type original struct{ row, offsetMs uint32 }
	seeds := [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}
	firstByID, originalByRow := make(map[[2]uint64]original), make(map[int]original)
	w.VisitTransfers = func(visit Visitor) error {
		return readTransfers(path, func(transfer *Transfer) error {
			if first, isRetry := originalByRow[transfer.Row]; isRetry {
				transfer.OriginalRow, transfer.OriginalOffsetMs = int(first.row), int64(first.offsetMs)
			}
			return visit(transfer)
		})
	}
	return readTransfers(path, func(transfer *Transfer) error {
		operation := transfer.BuildOperation(1)
		if err := operation.Validate(); err != nil {
			return err
		}
		if err := w.checkOwner("debit_account", transfer.Debit, network); err != nil {
			return err
		}
		// A 128-bit hash stands for the firm and ID, so that the index retains no row.
		scopedID := [2]string{transfer.GetFirm(), transfer.ID}
		key := [2]uint64{maphash.Comparable(seeds[0], scopedID), maphash.Comparable(seeds[1], scopedID)}
		if first, isRetry := firstByID[key]; isRetry {
			originalByRow[transfer.Row] = first
		} else {
			firstByID[key] = original{uint32(transfer.Row), uint32(transfer.OffsetMs)}
		}
		return w.countRow(transfer)
	})
}

func readTransfers(path string, visit Visitor) error {
	transfer := Transfer{Row: -1}
	return readTable(path, transferColumns, func(fields []string) error {
		offsetMs, err := parseOffset(fields[0], transfer.OffsetMs)
		if err != nil {
			return err
		}
		amount, err := strconv.ParseInt(fields[4], 10, 64)
		if err != nil {
			return fmt.Errorf("amount %.32q must be a 64-bit integer in minor units", fields[4])
		}
		transfer = Transfer{
			Row: transfer.Row + 1, OffsetMs: offsetMs, ID: fields[1], Debit: fields[2], Credit: fields[3],
			Amount:   amount,
			Currency: fields[5], Memo: fields[6], OriginalRow: transfer.Row + 1, OriginalOffsetMs: offsetMs,
		}
		return visit(&transfer)
	})
}

// ReadFaults validates a file in the format of faults.csv against network, and sets Faults.
func (w *Workload) ReadFaults(path string, network Network) error {
	var offsetMs int64
	sequence := make(faultSequence)
	return readTable(path, faultColumns, func(fields []string) (err error) {
		if offsetMs, err = parseOffset(fields[0], offsetMs); err != nil {
			return err
		}
		fault, err := parseFault(offsetMs, fields[1], fields[2], fields[3], network)
		if err != nil {
			return err
		}
		w.Faults = append(w.Faults, fault)
		return sequence.apply(fault)
	})
}

func parseOffset(text string, previousMs int64) (int64, error) {
	offsetMs, err := strconv.ParseInt(text, 10, 64)
	if err != nil || offsetMs < 0 || offsetMs > MaxOffsetMs {
		return 0, fmt.Errorf("offset_ms %.32q must be an integer from 0 to %d", text, MaxOffsetMs)
	}
	if offsetMs < previousMs {
		return 0, fmt.Errorf("offset_ms %d is below the previous row's %d; rows must be sorted by offset",
			offsetMs, previousMs)
	}
	return offsetMs, nil
}

func (w *Workload) checkOwner(column, account string, network Network) error {
	_, isMember := w.RowCountByFirm[chain.GetAccountFirm(account)]
	return checkFirm(column, account, isMember, network)
}

func checkFirm(column, value string, isMember bool, network Network) error {
	if !isMember {
		return fmt.Errorf("%s %.80q names no firm of this network, which has %s to %s",
			column, value, network.Firms[0], network.Firms[len(network.Firms)-1])
	}
	return nil
}

// readTable passes each data row to visit, as the fields of columns in that order. The file may
// order its columns differently, have further columns, and omit an empty last column in a row.
func readTable(path string, columns []string, visit func(fields []string) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	buffered, byteOrderMark := bufio.NewReaderSize(file, 256<<10), []byte("\uFEFF")
	if prefix, _ := buffered.Peek(len(byteOrderMark)); bytes.Equal(prefix, byteOrderMark) {
		_, _ = buffered.Discard(len(byteOrderMark)) // Peek has buffered these bytes.
	}
	reader := csv.NewReader(buffered)
	reader.ReuseRecord, reader.FieldsPerRecord = true, -1
	header, err := reader.Read()
	indexes, fields, width := make([]int, len(columns)), make([]string, len(columns)), len(header)
	for index, column := range columns {
		if indexes[index] = slices.Index(header, column); err != nil || indexes[index] < 0 {
			return fmt.Errorf("%s: the header row lacks column %s; expected %s",
				path, column, strings.Join(columns, ","))
		}
	}
	for {
		record, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		line, _ := reader.FieldPos(0)
		if len(record) == width-1 {
			record = append(record, "")
		}
		if len(record) != width {
			return fmt.Errorf("%s line %d: row has %d fields; expected %d", path, line, len(record), width)
		}
		for index := range fields {
			fields[index] = record[indexes[index]]
		}
		if err := visit(fields); err != nil {
			return fmt.Errorf("%s line %d: %w", path, line, err)
		}
	}
}
