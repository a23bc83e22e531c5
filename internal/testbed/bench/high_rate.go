package bench

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/quota"
	"github.com/wickerline/wickerline/internal/testbed/workload"
)

// The values of docs/operators/sizing.md.
const (
	// The defaults carry a peak of maxDefaultRate transfers per second, and maxDefaultFirmRate from one firm.
	maxDefaultRate     = 70_000
	maxDefaultFirmRate = 24_000
	// loadPerTransfer covers a transfer of 250 bytes, its record and its share of a signature. volumePerTransfer also
	// covers one that is signed singly.
	loadPerTransfer       = 512
	volumePerTransfer     = 650
	blockBytesPerTransfer = 256
	// loadPerBatch covers the signature and the record of a batch, and a margin to catch up after a delay.
	loadPerBatch = 3584
	// minBlocksPerSecond full blocks carry the peak.
	minBlocksPerSecond = 8
	// minVolumeRate is the volume of a small member.
	minVolumeRate = 4 << 10
)

// sizeForWorkload gives each member the volume of its mean rate. It raises the block size, unless the plan has one, and
// the other quotas of all members, if the defaults do not carry the peak.
func (p *Plan) sizeForWorkload(w *workload.Workload) {
	peakRate := uint64(w.PeakRate)
	blockOperations := peakRate / minBlocksPerSecond
	if peakRate > maxDefaultRate && !p.FullBlocks {
		blockBytes := min(blockOperations*blockBytesPerTransfer, chain.MaxBlockBytesLimit)
		p.MaxBlockBytes = cmp.Or(p.MaxBlockBytes, int(blockBytes))
	}
	if !chain.GetProtocol(cmp.Or(p.ProtocolVersion, chain.LatestProtocolVersion)).HasDiskBudget {
		return
	}
	raiseQuota := func(member string, limit quota.Limit, value, defaultValue uint64) {
		isGiven := func(given chain.QuotaSetting) bool {
			return given.Name == limit.String() && (given.Member == member || given.Member == "")
		}
		if value > defaultValue && !slices.ContainsFunc(p.Quotas, isGiven) {
			p.Quotas = append(p.Quotas, chain.QuotaSetting{Member: member, Name: limit.String(), Value: value})
		}
	}
	var busiestRate, totalRate uint64
	for _, firm := range slices.Sorted(maps.Keys(w.RowCountByFirm)) {
		meanRate := uint64(int64(w.RowCountByFirm[firm]) * 1000 / max(1000, w.DurationMs))
		busiestRate, totalRate = max(busiestRate, meanRate), totalRate+meanRate
		raiseQuota(firm, quota.VolumeRate, meanRate*volumePerTransfer, minVolumeRate)
	}
	raiseQuota("", quota.VolumeRate, minVolumeRate, 0)
	defaults := quota.GetDefaults()
	var load uint64
	if batchOperations := uint64(p.MaxBatchOperations); batchOperations > 0 {
		load = busiestRate * (loadPerTransfer + loadPerBatch/batchOperations)
	}
	if peakRate > maxDefaultRate || busiestRate > maxDefaultFirmRate {
		load = max(load, peakRate*loadPerTransfer)
		signerOperations := blockOperations * busiestRate / max(1, totalRate)
		raiseQuota("", quota.SignerOperations, signerOperations, uint64(defaults[quota.SignerOperations]))
		raiseQuota("", quota.BlockOperations, 2*blockOperations, uint64(defaults[quota.BlockOperations]))
	}
	raiseQuota("", quota.LoadRate, load, uint64(defaults[quota.LoadRate]))
	raiseQuota("", quota.LoadBurst, load, uint64(defaults[quota.LoadBurst]))
	raiseQuota("", quota.DiskBudget, p.computeDiskBudget(), 0)
}

// computeDiskBudget returns the sum of the volumes in p.Quotas, over the plan's members and the issuer.
func (p *Plan) computeDiskBudget() uint64 {
	genesis := &chain.Genesis{Parameters: p.buildParameters(), Issuers: make([]chain.Issuer, 1)}
	genesis.Quotas = append(slices.Clone(p.Quotas), chain.QuotaSetting{Name: quota.DiskBudget.String(), Value: 1})
	for _, name := range slices.Concat(p.listFirms(), p.listParticipants()) {
		genesis.Participants = append(genesis.Participants, chain.Participant{Name: name})
	}
	return uint64(governance.NewState(genesis).SumVolumes())
}
