package audit

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
)

// The quotas of the flooding member. The flood offers about ten times the volume.
const (
	floodVolumePerSecond = 32 << 10
	floodVolumeBurst     = 64 << 10
	floodBlockOperations = 30
	floodBatchOperations = 20
	floodBatchInterval   = 20 * time.Millisecond
	// volumeOverhead is the volume of a batch, and of each operation, beyond its bytes.
	volumeOverhead = 128
)

// flood is an interval in which a signer's quotas are low: the blocks above FromHeight and below ToHeight.
type flood struct {
	Signer               string
	FromHeight, ToHeight uint64
}

func (a *audit) setFloodQuotas(volumePerSecond, volumeBurst, blockOperations int64) (height uint64) {
	a.changeMutex.Lock()
	defer a.changeMutex.Unlock()
	member := encoder{}.addString8(devnet.IssuerName)
	return a.submitChange([]action{
		{Kind: "set_quota", Name: "volume_per_second", Value: volumePerSecond, Suffix: member},
		{Kind: "set_quota", Name: "volume_burst", Value: volumeBurst, Suffix: member},
		{Kind: "set_quota", Name: "signer_block_operations", Value: blockOperations, Suffix: member},
	})
}

// floodBeyondQuota lowers the issuer's quotas, and sends its batches to all validators, which then race to spend one
// bucket. Meanwhile a firm's transfer must get its receipt.
func (i *injection) floodBeyondQuota() {
	f := flood{Signer: devnet.IssuerName}
	f.FromHeight = i.setFloodQuotas(floodVolumePerSecond, floodVolumeBurst, floodBlockOperations)
	var senders sync.WaitGroup
	isHonestDone := make(chan bool)
	go func() {
		time.Sleep(2 * *faultDuration)
		firm := devnet.GetFirmName(1)
		o := operation{
			Signer: firm, ID: fmt.Sprint("during-flood-", f.FromHeight), Kind: kindCancel,
			CreatedAtMs: time.Now().UnixMilli(),
		}
		var answer submission
		for start := time.Now(); answer.Receipt == nil && time.Since(start) < recoveryLimit; {
			answer = <-i.submitBySDK(o)
		}
		assert.NotNil(i.t, answer.Receipt, "receipt of %s during the flood", firm)
		time.Sleep(2 * *faultDuration)
		close(isHonestDone)
	}()
	for batchCount, isDone := 0, false; !isDone; batchCount++ {
		validator := i.random.IntN(len(i.members))
		senders.Go(func() {
			i.sendFloodBatch(validator, fmt.Sprintf("flood-%d-%d", f.FromHeight, batchCount), floodBatchOperations)
		})
		select {
		case <-isHonestDone:
			isDone = true
		case <-time.After(floodBatchInterval):
		}
	}
	senders.Wait()
	f.ToHeight = i.setFloodQuotas(0, 0, 0)
	addEntry(&i.recorder, &i.record.Floods, f)
}

func (a *audit) sendFloodBatch(validator int, idPrefix string, operationCount int) {
	c := a.clients[devnet.IssuerName].http
	var operations []operation
	for index := range operationCount {
		o := operation{Signer: devnet.IssuerName, ID: fmt.Sprint(idPrefix, "-", index), Kind: kindIssue,
			CreatedAtMs: time.Now().UnixMilli(), Credit: devnet.IssuerName + "/EUR", Currency: "EUR", Amount: 1}
		operations = append(operations, o)
		a.addSubmission(submission{
			Via: describeRoute(validator), Operation: o, KnownHeight: a.getKnownHeight(), IsFlood: true,
		})
	}
	batch := signBatch(1, a.record.ChainID, c.key, time.Now().Add(30*time.Second).UnixMilli(), operations)
	// Most batches are refused as overloaded; the chain shows which ones executed.
	_ = c.callMethod(a.t.Context(), validator, "Submit", request{"batch": batch, "no_wait": true}, new(struct{}))
}

// checkQuotas follows the volume bucket of docs/reference/ledger.md with the least cost that each batch can have.
func checkQuotas(r *record, report reporter) {
	for _, f := range r.Floods {
		isPaid := map[hash]bool{}
		var usedVolume float64
		var previousTimeMs int64
		for _, b := range r.Chain {
			usedVolume = max(0, usedVolume-float64(b.TimeMs-previousTimeMs)*floodVolumePerSecond/1000)
			previousTimeMs = b.TimeMs
			var batchCount, operationCount, firstIndex int
			for _, batch := range b.Batches {
				// The proposer pays for a repeated or an expired batch.
				isSignerPaying := !isPaid[batch.ID] && b.Results[firstIndex].Outcome != outcomeRefused
				isPaid[batch.ID], firstIndex = true, firstIndex+batch.OperationCount
				if batch.Signer != f.Signer || !isSignerPaying || b.Height <= f.FromHeight || b.Height >= f.ToHeight {
					continue
				}
				batchCount, operationCount = batchCount+1, operationCount+batch.OperationCount
				operations := b.Operations[firstIndex-batch.OperationCount : firstIndex]
				if !slices.ContainsFunc(operations, func(o operation) bool { return o.Kind != kindCancel }) {
					continue // It may pay from the bucket of cancels alone.
				}
				if usedVolume > floodVolumeBurst {
					report("block %d has a batch of %s, which had used a volume of %.0f",
						b.Height, f.Signer, usedVolume)
				}
				usedVolume += float64(batch.ByteCount + volumeOverhead*(1+batch.OperationCount))
			}
			if batchCount > 1 && operationCount > floodBlockOperations {
				report("block %d has %d operations of %s, expected at most %d",
					b.Height, operationCount, f.Signer, floodBlockOperations)
			}
		}
	}
}
