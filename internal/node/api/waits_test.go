package api_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

func TestUnchangedRetryAfterARestartGetsItsResultWithoutAFurtherBlock(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		for _, laterBlockCount := range []int{0, 1} {
			network := apitest.Start(t, apitest.Options{})
			validator, batch := network.Validators[0], network.SignBatch(0, apitest.NewTransfer(0, 1))
			height := network.CommitBlock(network.SignBatch(1, apitest.NewTransfer(1, 1)), batch).Header.Height
			validator.Stop()
			validator.Start()
			for range laterBlockCount {
				network.CommitBlock()
			}
			response, err := newService(t, validator, "", nil).Submit(t.Context(),
				&apiv1.SubmitRequest{Batch: batch.Encoded})
			require.NoError(t, err)
			require.Equal(t, apiv1.State_STATE_COMMITTED, response.GetState())
			require.Equal(t, height, response.GetOperations()[0].GetHeight())
			require.EqualValues(t, 1, response.GetOperations()[0].GetIndex())
		}
	})
}

func TestUnchangedRetryOfARepeatAfterARestartGetsItsResult(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		validator := network.Validators[0]
		transfer := apitest.NewTransfer(0, 1)
		network.CommitBlock(network.SignBatch(0, transfer))
		repeat := network.SignBatch(0, transfer, transfer)
		height := network.CommitBlock(repeat).Header.Height
		validator.Stop()
		validator.Start()
		response, err := newService(t, validator, "", nil).Submit(t.Context(),
			&apiv1.SubmitRequest{Batch: repeat.Encoded})
		require.NoError(t, err)
		require.Equal(t, apiv1.State_STATE_COMMITTED, response.GetState())
		require.Equal(t, height, response.GetHeight())
		require.Len(t, response.GetOperations(), 2)
	})
}

func TestUnchangedRetryOfAnUnrecordedBatchAfterARestartGetsItsResult(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		expected := map[uint32]string{chain.ProtocolV1: "settled", chain.ProtocolV4: "refused"}
		for version, ageMs := range map[uint32]int64{chain.ProtocolV1: 0, chain.ProtocolV4: 30 * 24 * 3_600_000} {
			for _, laterBlockCount := range []int{0, 1} {
				network := apitest.Start(t, apitest.Options{ProtocolVersion: version})
				validator := network.Validators[0]
				var retries []*chain.Batch
				for range 2 {
					transfer := apitest.NewTransfer(0, 1)
					transfer.CreatedAtMs -= ageMs
					network.CommitBlock(network.SignBatch(0, transfer))
					repeat := network.SignBatch(0, transfer, transfer)
					network.CommitBlock(network.SignBatch(1, apitest.NewTransfer(1, 1)), repeat)
					retries = append([]*chain.Batch{repeat}, retries...)
					network.CommitBlock()
				}
				validator.Stop()
				validator.Start()
				for range laterBlockCount {
					network.CommitBlock()
				}
				for _, retry := range retries { // The second continues the scan of the first.
					response, err := newService(t, validator, "", nil).Submit(t.Context(),
						&apiv1.SubmitRequest{Batch: retry.Encoded})
					require.NoError(t, err)
					require.Equal(t, apiv1.State_STATE_COMMITTED, response.GetState(), "protocol %d", version)
					require.Equal(t, retry.ID[:], response.GetResult().GetBatchId())
					require.Equal(t, expected[version], response.GetOperations()[1].GetOutcome())
				}
			}
		}
	})
}

func TestLaterHeartbeatIntervalAppliesToABatchThatIsAlreadyUnanswered(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		for _, firstIntervalMs := range []uint32{0, 3_600_000} {
			network := apitest.Start(t, apitest.Options{})
			stream := openGRPCStream(t, network.Validators[0])
			require.NoError(t, stream.Send(&apiv1.SubmitStreamRequest{
				Batch: network.SignBatch(0, apitest.NewTransfer(0, 1)).Encoded, HeartbeatIntervalMs: firstIntervalMs,
			}))
			require.NoError(t, stream.Send(&apiv1.SubmitStreamRequest{HeartbeatIntervalMs: 20}))
			for range 4 {
				_, err := stream.Receive()
				require.NoError(t, err)
			}
		}
	})
}

func TestResubmissionThatCannotReadItsBlockKeepsItsWaitAndDelaysNoOtherResult(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		var blocker readBlocker
		wrapDisk := func(fs disk.FS) disk.FS { return blockingDisk{fs, &blocker} }
		network := apitest.Start(t, apitest.Options{WrapDisk: wrapDisk, Store: blocklog.Options{CacheBytes: 1}})
		validator, resent := network.Validators[0], network.SignBatch(0, apitest.NewTransfer(0, 1))
		network.CommitBlock(resent)
		for range 20 { // More than a server keeps in memory.
			network.CommitBlock()
		}
		unblockReads := blocker.blockReads()
		defer unblockReads()
		readCount := blocker.readCount.Load()
		stream := openGRPCStream(t, validator)
		require.NoError(t, stream.Send(&apiv1.SubmitStreamRequest{Batch: resent.Encoded}))
		apitest.WaitUntil(t, func() bool { return blocker.readCount.Load() > readCount })

		for _, request := range []*apiv1.SubmitRequest{{WaitMs: 10}, {NoWait: true}} {
			request.Batch = resent.Encoded
			response, err := newService(t, validator, "", nil).Submit(t.Context(), request)
			require.NoError(t, err)
			require.Equal(t, apiv1.State_STATE_PENDING, response.GetState())
		}
		next := network.SignBatch(0, apitest.NewTransfer(0, 2))
		require.NoError(t, stream.Send(&apiv1.SubmitStreamRequest{Batch: next.Encoded}))
		require.NoError(t, stream.CloseRequest())
		apitest.WaitUntil(t, func() bool { return network.GetPendingCount() == 1 })
		network.CommitBlock()
		for _, expected := range []*chain.Batch{next, resent} {
			response, err := stream.Receive()
			require.NoError(t, err)
			require.Equal(t, expected.ID[:], response.GetResults()[0].GetBatchId())
			unblockReads()
		}
	})
}

// readBlocker delays the reads of a block log.
type readBlocker struct {
	// unblocked, if not nil, is closed once reads may continue.
	unblocked atomic.Pointer[chan struct{}]
	readCount atomic.Int64
}

func (b *readBlocker) blockReads() (unblock func()) {
	unblocked := make(chan struct{})
	b.unblocked.Store(&unblocked)
	return sync.OnceFunc(func() { close(unblocked) })
}

type blockingDisk struct {
	disk.FS
	blocker *readBlocker
}

type blockingFile struct {
	disk.File
	blocker *readBlocker
}

func (d blockingDisk) Create(name string) (disk.File, error) {
	file, err := d.FS.Create(name)
	return blockingFile{file, d.blocker}, err
}

func (d blockingDisk) Open(name string) (disk.File, error) {
	file, err := d.FS.Open(name)
	return blockingFile{file, d.blocker}, err
}

func (f blockingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.blocker.readCount.Add(1)
	if unblocked := f.blocker.unblocked.Load(); unblocked != nil {
		<-*unblocked
	}
	return f.File.ReadAt(buffer, offset)
}

// Expected: the retry gets its result, which the ledger still records, without a further block.
func TestUnchangedRetryWhoseBlockIsMissingIsToldToSignAgain(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{Store: blocklog.Options{SegmentBytes: 1}})
		validator := network.Validators[0]
		batch := network.SignBatch(0, apitest.NewTransfer(0, 1))
		height := network.CommitBlock(batch).Header.Height
		for range 10 {
			network.CommitBlock()
		}
		require.NoError(t, validator.Store.Prune(height+5))
		validator.Stop()
		validator.Start()
		request := &apiv1.SubmitRequest{Batch: batch.Encoded, WaitMs: uint32(apitest.Timeout.Milliseconds())}
		response, err := newService(t, validator, "", nil).Submit(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, apiv1.State_STATE_PENDING, response.GetState())
		require.Contains(t, response.GetMessage(), fmt.Sprintf("block %d, which holds it, is not available", height))
		require.Contains(t, response.GetMessage(), "under a later deadline")
	})
}
