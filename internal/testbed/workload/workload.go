// Package workload reads, writes and generates the input of a benchmark run: opening accounts,
// scheduled transfers and scheduled faults. docs/internals/benchmark.md specifies the files.
//
// Transfers are streamed from their file or generator on every pass, so that a workload of tens of
// millions of rows is never held in memory.
package workload

import (
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/testbed/wan"
)

// Limits of a workload. They keep row numbers and times within 32 bits.
const (
	MaxRowCount = 1 << 30
	MaxOffsetMs = 48 * 3600 * 1000
)

// Transfer is one row of transfers.csv.
type Transfer struct {
	Row      int // Counts from 0.
	OffsetMs int64
	ID       string
	Debit    string
	Credit   string
	Amount   int64
	Currency string
	Memo     string

	// OriginalRow and OriginalOffsetMs belong to the first row with the same firm and ID. They equal
	// Row and OffsetMs unless this row is a retry.
	OriginalRow      int
	OriginalOffsetMs int64
}

// GetFirm returns the firm that submits the transfer.
func (t *Transfer) GetFirm() string { return chain.GetAccountFirm(t.Debit) }

// BuildOperation returns the operation for a run that starts at startUnixMs. A retry repeats the
// creation time of its original.
func (t *Transfer) BuildOperation(startUnixMs int64) chain.Operation {
	return chain.Operation{
		Kind: chain.KindTransfer, ID: t.ID, CreatedAtMs: startUnixMs + t.OriginalOffsetMs,
		Debit: t.Debit, Credit: t.Credit, Currency: t.Currency, Amount: t.Amount, Memo: t.Memo,
	}
}

// Visitor receives each transfer in row order. The pointer is valid only during the call. An error
// ends the pass.
type Visitor func(*Transfer) error

// Workload is the validated input of a run.
type Workload struct {
	Accounts []chain.GenesisAccount
	Faults   []Fault
	// VisitTransfers makes one pass over the transfers. Passes may run concurrently.
	VisitTransfers func(Visitor) error

	RowCount       int
	RowCountByFirm map[string]int
	// DurationMs is the length of the offered load.
	DurationMs int64
	// PeakRate is the highest rate of a scenario, or the most rows that a directory has in one second.
	PeakRate float64
	// FaultPeriod is the part of the load with a scenario's fault or overload. It is empty if there is none.
	FaultPeriod Period

	lastSecond, lastSecondRowCount int64
}

// Network names the firms and sites that a workload may refer to.
type Network struct {
	Firms []string
	// Participants only pay and receive. Firms sponsor them in turn, and each is in its sponsor's site.
	Participants []string
	Topology     *wan.Topology // nil if the network has no links.
	// Sites and Stakes are repeated over Firms. The defaults are the sites of Topology and equal stakes.
	Sites  []string
	Stakes []uint64
}

func (n Network) listMembers() []string { return slices.Concat(n.Firms, n.Participants) }

// GetSite returns the site of the firm with the given index, or "" if the network has no sites.
func (n Network) GetSite(firm int) string {
	sites := n.Sites
	if len(sites) == 0 {
		sites = n.listSites()
	}
	if len(sites) == 0 {
		return ""
	}
	return sites[firm%len(sites)]
}

// hasQuorum reports whether the firms that isCounted selects hold more than two thirds of stake.
func (n Network) hasQuorum(isCounted func(firm int) bool) bool {
	var countedStake, totalStake uint64
	for firm := range n.Firms {
		stake := uint64(1)
		if len(n.Stakes) > 0 {
			stake = n.Stakes[firm%len(n.Stakes)]
		}
		if totalStake += stake; isCounted(firm) {
			countedStake += stake
		}
	}
	return 3*countedStake > 2*totalStake
}

func (n Network) listSites() []string {
	if n.Topology == nil {
		return nil
	}
	return n.Topology.Sites
}

// GetEndOffsetMs returns the time by which every transfer and fault has been played.
func (w *Workload) GetEndOffsetMs() int64 {
	if len(w.Faults) == 0 {
		return w.DurationMs
	}
	return max(w.DurationMs, w.Faults[len(w.Faults)-1].OffsetMs)
}

func (w *Workload) countRow(transfer *Transfer) error {
	if w.RowCount == MaxRowCount {
		return fmt.Errorf("workload has more than %d transfers", MaxRowCount)
	}
	w.RowCount++
	w.RowCountByFirm[transfer.GetFirm()]++
	w.DurationMs = max(w.DurationMs, transfer.OffsetMs)
	if second := transfer.OffsetMs / 1000; second != w.lastSecond {
		w.lastSecond = second
		w.lastSecondRowCount = 0
	}
	w.lastSecondRowCount++
	w.PeakRate = max(w.PeakRate, float64(w.lastSecondRowCount))
	return nil
}
