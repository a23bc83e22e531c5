package mempool

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

// The pool's base target is 400,000 bytes, and a signer's initial credit 40,000.
var testNetwork = Network{MaxBlockBytes: 100_000, ValidatorCount: 10, FeedbackDelay: 100 * time.Millisecond}

const (
	testBatchBytes = 1000
	healthyDelay   = 300 * time.Millisecond
)

// backloggedOrigin is a validator whose client always has further batches.
type backloggedOrigin struct {
	*Backlog
	pool                         *testPool
	signer                       string
	now                          time.Duration
	acceptedCount, releasedCount int
}

// newBackloggedOrigin returns an origin that has seen a height decided, and so has left slow start.
func newBackloggedOrigin(pool *testPool, signer string) *backloggedOrigin {
	origin := &backloggedOrigin{Backlog: NewBacklog(&pool.Occupancy), pool: pool, signer: signer, now: time.Second}
	origin.Controller.RecordCommit(origin.now, nil, healthyDelay, testNetwork)
	return origin
}

// runInterval adds to the pool what the backlog releases in one interval, and returns its bytes.
func (o *backloggedOrigin) runInterval(t *testing.T) (byteCount int) {
	for o.now += testNetwork.FeedbackDelay; ; o.releasedCount++ {
		for o.Add(o.now, newBatch(o.signer, o.acceptedCount, testBatchBytes), testNetwork) == nil {
			o.acceptedCount++
		}
		batch := o.Release(o.now, testNetwork)
		if batch == nil {
			return byteCount
		}
		require.Equal(t, newBatch(o.signer, o.releasedCount, testBatchBytes).ID, batch.ID, "arrival order")
		require.NoError(t, o.pool.Add(batch, testNetwork.GetPoolLimits(), false))
		byteCount += len(batch.Encoded)
	}
}

// runHeights runs heightCount intervals, each after a block of the origin's batches that took delay.
func (o *backloggedOrigin) runHeights(t *testing.T, heightCount, blockBytes int, delay time.Duration) {
	for range heightCount {
		batches := selectBatches(o.pool, blockBytes, 0, func(batch *chain.Batch) bool { return batch.Signer == o.signer })
		o.Controller.RecordCommit(o.now, batches, delay, testNetwork)
		o.pool.Update(chain.ListBatchIDs(batches), 0)
		o.runInterval(t)
	}
}

func TestBacklogRefusesBeyondOneBlockButAdmitsAnotherSigner(t *testing.T) {
	backlog := NewBacklog(&New[struct{}]().Occupancy)
	for number := range 100 {
		require.NoError(t, backlog.Add(time.Second, newBatch("busy", number, testBatchBytes), testNetwork))
	}
	require.ErrorIs(t, backlog.Add(time.Second, newBatch("busy", 100, testBatchBytes), testNetwork), ErrFull)
	require.NoError(t, backlog.Add(time.Second, newBatch("quiet", 0, testBatchBytes), testNetwork))
}

func TestOneOriginRaisesItsRateUntilThePoolReachesItsTarget(t *testing.T) {
	origin := newBackloggedOrigin(New[struct{}](), "busy")
	var bytesByInterval []int
	for range 5 {
		bytesByInterval = append(bytesByInterval, origin.runInterval(t))
	}
	require.Equal(t, []int{40_000, 120_000, 240_000, 0, 0}, bytesByInterval)
}

func TestOriginsThatCannotSeeEachOtherYetBroadcastOnlyTheTargetTogether(t *testing.T) {
	broadcastBytes := 0
	for index := range testNetwork.ValidatorCount {
		broadcastBytes += newBackloggedOrigin(New[struct{}](), fmt.Sprint("firm", index)).runInterval(t)
	}
	require.Equal(t, baseTargetBlocks*testNetwork.MaxBlockBytes, broadcastBytes)
}

// Its pool may lack the backlogs that all other origins are broadcasting at the same time.
func TestCreditGrowsOnlyWithCommitsAfterAStartAStallOrASlowHeight(t *testing.T) {
	for name, disrupt := range map[string]func(*backloggedOrigin){
		"start": func(o *backloggedOrigin) { o.Backlog = NewBacklog(&o.pool.Occupancy) },
		"stall": func(o *backloggedOrigin) {
			o.runInterval(t)
			o.now += stallTimeout + chain.IdleBlockIntervalMs*time.Millisecond
			o.runInterval(t)
			o.Controller.RecordCommit(o.now, nil, 0, testNetwork)
		},
		"slow height": func(o *backloggedOrigin) { o.Controller.RecordCommit(o.now, nil, stallTimeout, testNetwork) },
	} {
		origin := newBackloggedOrigin(New[struct{}](), "busy")
		disrupt(origin)
		for range 5 {
			origin.runInterval(t)
		}
		require.Equal(t, 40_000, origin.pool.bytes, name)
		origin.runHeights(t, 1, 40_000, healthyDelay)
		require.GreaterOrEqual(t, origin.pool.bytes, 120_000, name)
	}
}

func TestSignerWithinItsCreditOvertakesABacklogAtTheSameOrigin(t *testing.T) {
	pool := New[struct{}]()
	addBatches(pool, "busy", 500, testBatchBytes, largeLimits, true)
	origin := newBackloggedOrigin(pool, "busy")
	origin.acceptedCount = 500
	require.Zero(t, origin.runInterval(t))
	batch := newBatch("quiet", 0, testBatchBytes)
	require.NoError(t, origin.Add(origin.now, batch, testNetwork))
	require.Same(t, batch, origin.Release(origin.now, testNetwork))
}

func TestBusiestSignerGetsWhatTheOthersLeaveAndNoneOfThemIsLimited(t *testing.T) {
	pool := New[struct{}]()
	addBatches(pool, "medium", 60, testBatchBytes, largeLimits, true) // Above an equal share of 40,000 bytes.
	addBatches(pool, "small", 10, testBatchBytes, largeLimits, true)
	origin := newBackloggedOrigin(pool, "busy")
	origin.runHeights(t, 10, 0, healthyDelay)
	require.Equal(t, 330_000, pool.GetSignerBytes("busy"))
	credits := origin.Controller.GetCredits()
	require.Greater(t, credits.getPendingLimit("medium"), 2*60_000)
	require.Equal(t, 330_000*3/2, credits.GetClientCredit("busy"))
	require.Equal(t, 40_000*3/2, credits.GetClientCredit("unknown"))
}

func TestBackloggedSignersShareEqually(t *testing.T) {
	require.Equal(t, 190, computeFairShare([]int{150, 20, 110}, 400))
	require.Equal(t, 100, computeFairShare([]int{900, 100, 100, 100}, 400))
	require.Equal(t, 4, computeFairShare(slices.Repeat([]int{1}, 100), 400))
	require.Equal(t, 400, computeFairShare(nil, 400))
}

func TestTargetFollowsTheCommitRateUpToThePoolLimit(t *testing.T) {
	origin := newBackloggedOrigin(New[struct{}](), "busy")
	origin.runHeights(t, 40, 3*testNetwork.MaxBlockBytes, healthyDelay)
	require.Equal(t, testNetwork.GetPoolLimits().SharedBytes, origin.pool.bytes)
}

func TestStallLeavesOnlyTheInitialCredit(t *testing.T) {
	origin := newBackloggedOrigin(New[struct{}](), "busy")
	origin.runHeights(t, 20, testNetwork.MaxBlockBytes, healthyDelay)
	origin.now += stallTimeout
	require.Zero(t, origin.runInterval(t))
	credits := origin.Controller.GetCredits()
	require.Equal(t, credits.GetClientCredit("unknown"), credits.GetClientCredit("busy"))
}

func TestOnlyLastingDelayShrinksTheTargetAndItRecovers(t *testing.T) {
	const slowDelay = healthyDelay + 2*maxQueueingDelay
	origin, blockBytes := newBackloggedOrigin(New[struct{}](), "busy"), testNetwork.MaxBlockBytes
	origin.runHeights(t, 40, blockBytes, healthyDelay)
	origin.runHeights(t, delaySampleCount-1, blockBytes, slowDelay)
	require.Greater(t, origin.pool.bytes, 10*blockBytes)

	origin.runHeights(t, 30, blockBytes, slowDelay)
	require.Equal(t, blockBytes, origin.pool.bytes)

	origin.runHeights(t, 80, blockBytes, healthyDelay)
	require.Greater(t, origin.pool.bytes, 10*blockBytes)
}

func TestBatchGapGrowsWithTheSignersOfALargeMembership(t *testing.T) {
	for signerCount, expected := range map[int]time.Duration{
		128: defaultUnitBatchGap, 512: defaultUnitBatchGap * 512 / unitGapSigners, 2048: maxSharedBatchGap,
	} {
		pool := New[struct{}]()
		for index := range signerCount {
			addBatches(pool, strconv.Itoa(index), 1, 1<<20/signerCount, largeLimits, true)
		}
		require.Equal(t, expected, NewBacklog(&pool.Occupancy).Controller.updateCredits(time.Second, testNetwork).BatchGap)
	}
}

func TestBatchGapGrowsWithTheSquareRootOfThePendingBytes(t *testing.T) {
	for batchCount, expected := range map[int]time.Duration{0: 0, 64: defaultUnitBatchGap / 4, 1024: defaultUnitBatchGap} {
		pool := New[struct{}]()
		addBatches(pool, "firm", batchCount, 1024, largeLimits, true)
		require.Equal(t, expected, NewBacklog(&pool.Occupancy).Controller.updateCredits(time.Second, testNetwork).BatchGap)

		configured := testNetwork
		configured.UnitBatchGap = 8 * defaultUnitBatchGap
		require.Equal(t, 8*expected, NewBacklog(&pool.Occupancy).Controller.updateCredits(time.Second, configured).BatchGap)
	}
}

func TestFullPoolLimitsTheQueueToTwiceTheCredit(t *testing.T) {
	pool := New[struct{}]()
	addBatches(pool, "other", 400, testBatchBytes, largeLimits, true)
	backlog := NewBacklog(&pool.Occupancy)
	for number := range 2 * 40 {
		require.NoError(t, backlog.Add(time.Second, newBatch("busy", number, testBatchBytes), testNetwork))
	}
	require.ErrorIs(t, backlog.Add(time.Second, newBatch("busy", 200, testBatchBytes), testNetwork), ErrFull)
}

func TestConfiguredLimitBoundsTheTargetAndTheInitialCredits(t *testing.T) {
	network := testNetwork
	network.MaxTargetBytes = 150_000
	controller := NewBacklog(&New[struct{}]().Occupancy).Controller
	controller.RecordCommit(time.Second, []*chain.Batch{{Encoded: make([]byte, 1_000_000)}}, healthyDelay, network)
	credits := controller.updateCredits(time.Second, network)
	require.Equal(t, network.MaxTargetBytes, credits.TargetBytes)
	require.Equal(t, network.MaxTargetBytes/network.ValidatorCount, credits.getPendingLimit("idle"))
}

func TestFullBacklogTakesOneBatchOfAnotherKey(t *testing.T) {
	backlog, network := NewBacklog(&New[struct{}]().Occupancy), Network{MaxBlockBytes: 1 << 20, ValidatorCount: 4}
	var sequence uint64
	addBatch := func(key chain.PublicKey) error {
		sequence++
		batch := &chain.Batch{Signer: "firm", Key: key, Encoded: make([]byte, 64<<10)}
		binary.BigEndian.PutUint64(batch.ID[:], sequence)
		return backlog.Add(0, batch, network)
	}
	for addBatch(chain.PublicKey{1}) == nil {
	}
	require.NoError(t, addBatch(chain.PublicKey{2}))
	require.ErrorIs(t, addBatch(chain.PublicKey{2}), ErrFull)
}

func TestStallDoesNotRefuseTheBatchesOfAnEarlierCredit(t *testing.T) {
	origin := newBackloggedOrigin(New[struct{}](), "firm")
	origin.runHeights(t, 20, testNetwork.MaxBlockBytes, healthyDelay)
	grantedBytes := origin.Controller.GetCredits().GetClientCredit("firm")
	origin.waiting = New[struct{}]()
	origin.now += 2 * stallTimeout
	byteCount := 0
	for origin.Add(origin.now, newBatch("firm", -1-byteCount, testBatchBytes), testNetwork) == nil {
		byteCount += testBatchBytes
	}
	require.Less(t, origin.Controller.GetCredits().GetClientCredit("firm"), grantedBytes/2)
	require.GreaterOrEqual(t, byteCount+origin.pool.bytes, grantedBytes)
}
