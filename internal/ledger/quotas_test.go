package ledger

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/ledger/quota"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// signBatch returns count operations under a deadline like the SDK's.
func (h *harness) signBatch(signer string, count int, buildOperation func(index int) chain.Operation) *chain.Batch {
	operations := make([]chain.Operation, count)
	for index := range operations {
		operations[index] = buildOperation(index)
	}
	batch, err := ledgertest.SignBatch(h.getProtocolAt(h.GetHeight()+1), h.chainID,
		signer, ledgertest.GetPaymentKey(signer), h.timeMs+30_000, operations)
	require.NoError(h.t, err)
	return batch
}

// proposeBlock commits the batches that firmB's selection accepts, and returns them.
func (h *harness) proposeBlock(offered ...*chain.Batch) []*chain.Batch {
	input := Input{Height: h.GetHeight() + 1, TimeMs: h.timeMs, Proposer: firmB, IsProposal: true}
	selection, err := h.BeginSelection(nil, input)
	require.NoError(h.t, err)
	for _, batch := range offered {
		if selection.Add(batch, h.FindBatchHeight(batch) > 0) == nil {
			input.Batches = append(input.Batches, batch)
		}
	}
	h.commitInput(input)
	return input.Batches
}

func (h *harness) checkProposal(batches ...*chain.Batch) error {
	_, err := h.Execute(
		nil,
		Input{Height: h.GetHeight() + 1, TimeMs: h.timeMs, Batches: batches, Proposer: firmB, IsProposal: true},
	)
	return err
}

func (h *harness) setQuota(member, name string, value uint64) {
	action := governance.Action{Kind: governance.SetQuota, Member: member, Name: name, Value: value}
	require.Equal(
		h.t,
		settledResult,
		h.submit(firmB, h.buildGovernance(fmt.Sprint("quota ", h.GetHeight()), nil, action)),
	)
}

func (h *harness) getUsedFraction(signer string, bucket quota.Bucket) float64 {
	for _, status := range h.ListQuotaStatuses() {
		if status.Member == signer && status.Quota == bucket.String() {
			return status.UsedFraction
		}
	}
	return 0
}

func TestFloodAddsNoMoreToTheDiskThanItsQuota(t *testing.T) {
	const burstBytes, bytesPerSecond, blockCount = 400_000, 20_000, 200
	for name, alter := range map[string]func(*chain.Operation){
		"settled":  func(*chain.Operation) {},
		"rejected": func(o *chain.Operation) { o.Amount = math.MaxInt64 },
		"refused":  func(o *chain.Operation) { o.CreatedAtMs += 60_000 },
		"repeated": func(o *chain.Operation) { o.ID, o.CreatedAtMs = "same", ledgertest.StartTimeMs },
	} {
		t.Run(name, func(t *testing.T) {
			memory := disk.NewMemory()
			h := newHarness(t, memory, ledgertest.NewGenesis(testFirmCount, 8), Options{})
			h.setQuota("", "volume_burst", burstBytes)
			h.setQuota("", "volume_per_second", bytesPerSecond)
			blockBytes, burstBlockCount := 0, 0
			for block := range blockCount {
				flood := h.signBatch(firmA, 100, func(index int) chain.Operation {
					transfer := h.buildTransfer(fmt.Sprint(block, "-", index), 1)
					alter(&transfer)
					return transfer
				})
				honest := h.signBatch(firmB, 1, func(int) chain.Operation {
					transfer := h.buildTransfer(fmt.Sprint(block), 1)
					transfer.Debit, transfer.Credit = accountB, accountA
					return transfer
				})
				selected := h.proposeBlock(flood, honest)
				require.Contains(t, selected, honest)
				if len(selected) == 2 {
					blockBytes += len(flood.Encoded)
					if burstBlockCount == block {
						burstBlockCount++
					}
				}
			}
			h.writeCheckpoint()
			require.Positive(t, blockBytes)
			require.Less(t, int64(blockBytes)+memory.GetUsedBytes(), int64(burstBytes+bytesPerSecond*blockCount/10))
			require.Greater(t, burstBlockCount, 10, "a failure costs its own bytes")
			require.Greater(t, h.getUsedFraction(firmA, quota.Volume), 0.9)
		})
	}
}

func TestBlockBeyondAQuotaIsInvalidAndGovernanceStillWorks(t *testing.T) {
	h := newSmallHarness(t, Options{})
	h.setQuota(firmA, "volume_burst", 1024)
	h.setQuota(firmA, "volume_per_second", 1024)
	signTransfers := func(prefix string) *chain.Batch {
		return h.signBatch(
			firmA,
			100,
			func(index int) chain.Operation { return h.buildTransfer(fmt.Sprint(prefix, index), 1) },
		)
	}
	first, second := signTransfers("a"), signTransfers("b")
	require.ErrorIs(t, h.checkProposal(first, second), ErrInvalidBlock)
	require.Len(t, h.proposeBlock(first), 1, "a batch larger than the burst is not excluded permanently")
	h.writeCheckpoint()
	h.restart()
	require.EqualError(t, h.checkProposal(second), "invalid block: firm-000 is at its quota volume")
	require.EqualError(t, h.CheckPending(second, quota.Cost{}), "firm-000 is at its quota volume")

	removal := governance.Action{Kind: governance.SetQuota, Member: firmA, Name: "volume_burst"}
	vote := h.signBatch(firmA, 1, func(int) chain.Operation { return h.buildGovernance("vote", nil, removal) })
	require.Len(t, h.proposeBlock(vote), 1)
	require.NoError(t, h.checkProposal(second))
}

func TestProposerPaysForReplayedBatches(t *testing.T) {
	h := newSmallHarness(t, Options{})
	h.setQuota("", "replay_burst", 4*100_000)
	h.setQuota("", "replay_per_second", 4*1000)
	recent := h.signBatch(firmA, 100, func(index int) chain.Operation { return h.buildTransfer(fmt.Sprint(index), 1) })
	longLived, err := ledgertest.SignLatestBatch(h.chainID, firmA, ledgertest.GetPaymentKey(firmA), math.MaxInt64,
		recent.Operations)
	require.NoError(t, err)
	h.proposeBlock(recent, longLived)
	for _, delayMs := range []int64{10_000, 2 * batchRetentionMs, 8 * dayMs} {
		h.timeMs += delayMs
		h.commitInput(Input{})
		h.writeCheckpoint()
		h.restart()
		require.Len(t, h.proposeBlock(recent, longLived), 2)
		require.Zero(t, h.getUsedFraction(firmA, quota.Volume))
		require.Positive(t, h.getUsedFraction(firmB, quota.Replay))
	}
	excess := slices.Repeat([]*chain.Batch{recent}, int(100_000/computeReplayCost(recent))+1)
	require.ErrorContains(t, h.checkProposal(excess...), "firm-001 is at its quota replay")
}

func TestOneSignersRepeatedIDsCauseFewDiskReadsPerBlock(t *testing.T) {
	memory := disk.NewMemory()
	h := newHarness(t, memory, ledgertest.NewGenesis(testFirmCount, 8), Options{SegmentRecords: 1000})
	signFullBlock := func() (batches []*chain.Batch) {
		for first := 0; first < 16*chain.MaxBatchOperations; first += chain.MaxBatchOperations {
			batches = append(batches, h.signBatch(firmA, chain.MaxBatchOperations, func(index int) chain.Operation {
				id := strconv.Itoa(first + index)
				return chain.Operation{
					Kind:        chain.KindCloseAccount,
					ID:          id,
					CreatedAtMs: ledgertest.StartTimeMs,
					Debit:       firmA + "/x",
				}
			}))
		}
		return batches
	}
	h.commitInput(Input{Batches: signFullBlock()})
	h.timeMs += 10_000
	h.commitInput(Input{})
	h.writeCheckpoint()
	repeats := signFullBlock()
	require.ErrorIs(t, h.checkProposal(repeats...), ErrInvalidBlock)
	counter := &readCountingFS{FS: memory}
	h.fs = counter
	h.restart()
	counter.readCount = 0
	require.NotEmpty(t, h.proposeBlock(repeats...))
	require.Greater(t, counter.readCount, 1000)
	require.Less(t, counter.readCount, 20_000)
}

type readCountingFS struct {
	disk.FS
	readCount int
}

type readCountingFile struct {
	disk.File
	fs *readCountingFS
}

func (f *readCountingFS) Open(name string) (disk.File, error) {
	file, err := f.FS.Open(name)
	return readCountingFile{file, f}, err
}

func (f readCountingFile) ReadAt(data []byte, offset int64) (int, error) {
	f.fs.readCount++
	return f.File.ReadAt(data, offset)
}

type countingVerifier struct {
	chain.Ed25519Verifier
	checkCount int
}

func (v *countingVerifier) VerifyEach(checks []chain.SignatureCheck) []bool {
	v.checkCount += len(checks)
	return v.Ed25519Verifier.VerifyEach(checks)
}

func TestSurplusSignaturesOfAChangeAreNotVerified(t *testing.T) {
	verifier := new(countingVerifier)
	h := newSmallHarness(t, Options{Verifier: verifier})
	action := governance.Action{Kind: governance.SetAddress, Name: firmA, PeerAddress: "invalid"}
	keys := []*chain.PrivateKey{ledgertest.GetPaymentKey(firmA), ledgertest.GetConsensusKey(firmA)}
	for index := range 1300 {
		keys = append(keys, ledgertest.DeriveKey(fmt.Sprint(index)))
	}
	change, err := governance.NewChange(h.chainID, firmA, time.UnixMilli(h.timeMs).Add(time.Hour), action)
	require.NoError(t, err)
	for _, key := range keys {
		change.Sign(key)
	}
	alone := chain.Operation{Kind: chain.KindGovern, ID: "alone", Payload: change.EncodePayload()}
	require.Equal(t, chain.OutcomeRejected, h.submit(firmA, alone).Outcome)
	require.Equal(t, chain.OutcomeRejected, h.submit(firmA, h.buildGovernance("vote", keys, action)).Outcome)
	require.Equal(t, testFirmCount, verifier.checkCount)
}

func TestOneFirmCannotExhaustTheAccountsOfOthers(t *testing.T) {
	const firmAccounts = reservedAccountsV1 + 10
	h := newHarness(
		t,
		disk.NewMemory(),
		ledgertest.NewGenesis(testFirmCount, testFirmCount*firmAccounts),
		Options{SharedAccountLimit: 100},
	)
	h.setQuota("", "accounts", firmAccounts+1)
	require.Equal(t, settledResult, h.submit(firmA, buildOpening(firmA+"/last")))
	require.Equal(t, buildRejection(chain.ReasonAccountLimit), h.submit(firmA, buildOpening(firmA+"/another")))
	require.Equal(t, settledResult, h.submit(firmB, buildOpening(firmB+"/reserved")))
	h.setQuota(firmA, "accounts", firmAccounts+2)
	require.Equal(t, settledResult, h.submit(firmA, buildOpening(firmA+"/granted")))
}

func TestLedgerRefusesOnlyBatchesInWhichNothingCanExecute(t *testing.T) {
	h := newHarness(t, disk.NewMemory(), newGenesisV1(8), Options{})
	h.commitInput(Input{})
	signAt := func(offsetsMs ...int64) *chain.Batch {
		return h.signBatch(firmA, len(offsetsMs), func(index int) chain.Operation {
			return chain.Operation{Kind: chain.KindCancel, ID: "id", CreatedAtMs: h.timeMs + offsetsMs[index]}
		})
	}
	require.ErrorContains(t, h.CheckBatch(signAt(-8*dayMs)), "created_too_long_ago")
	require.ErrorContains(t, h.CheckBatch(signAt(35_001)), "created_in_future")
	require.NoError(t, h.CheckBatch(signAt(35_000)))
	require.NoError(t, h.CheckBatch(signAt(-8*dayMs, 0, dayMs)))

	private := h.signBatch(firmA, 1, func(int) chain.Operation {
		transfer := h.buildTransfer("private", 1)
		transfer.Kind, transfer.ExpiresAtMs = chain.KindHold, h.timeMs+dayMs
		return transfer
	})
	require.ErrorIs(t, h.CheckPending(private, quota.Cost{}), ErrRequiresLaterProtocol)
	require.ErrorIs(t, h.checkProposal(private), ErrInvalidBlock)
	h.Ledger.options.AdmitsEarlierPayments = true
	h.activateProtocol(chain.ProtocolV4)
	require.NoError(t, h.CheckPending(private, quota.Cost{}))
}

func TestOneSignerCannotEmptyAProposersReplayBucket(t *testing.T) {
	h := newSmallHarness(t, Options{})
	h.setQuota("", "replay_burst", 4*400_000)
	h.setQuota("", "replay_per_second", 4*1000)
	signOldTransfers := func(signer string, count int) *chain.Batch {
		return h.signBatch(signer, count, func(index int) chain.Operation {
			transfer := h.buildTransfer(fmt.Sprint(index), 1)
			transfer.CreatedAtMs -= 8 * dayMs
			return transfer
		})
	}
	for _, count := range []int{1000, 100, 1} {
		for len(h.proposeBlock(signOldTransfers(firmA, count))) > 0 {
			require.Less(t, h.getUsedFraction(firmB, quota.Replay), 0.7)
		}
	}
	require.False(t, h.BuildQuotaTest(nil, h.timeMs)(signOldTransfers(firmA, 1)), "it would make empty blocks due")
	require.Len(t, h.proposeBlock(signOldTransfers(firmC, 1)), 1)
}

func TestBatchThatAProposerMayRefuseMakesNoBlockDue(t *testing.T) {
	h := newSmallHarness(t, Options{})
	h.setQuota("", "replay_burst", testFirmCount*(256<<20)/120) // Each validator has the default share among 120.
	signHolds := func(count int, ageMs int64) *chain.Batch {
		return h.signBatch(firmA, count, func(index int) chain.Operation {
			hold := h.buildTransfer(fmt.Sprint(count, "-", index), 1)
			hold.Kind = chain.KindHold
			hold.ExpiresAtMs = h.timeMs + dayMs
			hold.CreatedAtMs -= ageMs
			return hold
		})
	}
	small := signHolds(10, 0)
	medium := signHolds(800, 0)
	large := signHolds(1000, 0)
	require.NoError(t, h.CheckPending(large, quota.Cost{}))
	require.True(t, h.BuildQuotaTest(nil, h.timeMs)(large))
	require.Len(t, h.proposeBlock(small, medium, large), 3)

	old := signHolds(800, 8*dayMs)
	isCommitted, height := h.FindCommittedBatches([]*chain.Batch{small, old, large})
	require.Equal(t, []bool{true, false, true}, isCommitted, "no mempool takes a committed batch")
	require.Equal(t, h.GetHeight(), height)
	require.True(t, h.BuildQuotaTest(nil, h.timeMs)(signHolds(10, 8*dayMs)))
	require.False(t, h.BuildQuotaTest(nil, h.timeMs)(old))
	// What a mempool admits, a proposer with a full bucket takes.
	require.ErrorContains(t, h.CheckPending(signHolds(1000, 8*dayMs), quota.Cost{}), "created_too_long_ago")
	require.NoError(t, h.CheckPending(old, quota.Cost{}))
	require.Equal(t, []*chain.Batch{medium}, h.proposeBlock(large, medium))
}
