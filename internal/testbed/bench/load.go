package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/testbed/audit"
	"github.com/wickerline/wickerline/internal/testbed/workload"
)

const (
	// The SDK may sign inside SubmitAsync, so a high rate needs several submitting goroutines.
	rowsPerSecondPerShard = 2500
	// The handshakes of all clients at once would exceed their timeouts in this one process.
	maxConnectingClients = 32
	// Rows are read ahead in chunks of chunkMs, up to maxChunksAhead per shard.
	chunkMs        = 100
	maxChunksAhead = 10
	// In a scenario, one row in statusQueryInterval also queries the status of an earlier transfer.
	statusQueryInterval = 100
	maxStatusQueries    = 1000
	statusQueryTimeout  = 10 * time.Second
)

// firmClient is one firm's client and the results of its rows.
type firmClient struct {
	*client.Client
	name        string
	shard       int
	rows        rowResults
	queuedCount int
	lastReceipt atomic.Pointer[chain.Receipt]
	// gateway is nil unless Plan.HasGateways.
	gateway *gatewayClient
}

type scheduledRow struct {
	workload.Transfer
	firm   *firmClient
	result *rowResult
}

// load submits rows at their scheduled times, whatever the state of earlier rows.
type load struct {
	*session
	firms      map[string]*firmClient
	shardCount int

	submittedCount, finishedCount, receiptCount atomic.Int64
	queryCount, unansweredCount, retryCount     atomic.Int64
	maxLagMsByShard                             []int64
	queries                                     errgroup.Group
	firstFailure                                sync.Once
}

// newLoad creates the clients of firmIndexes and waits until each has a stream to a ready validator.
func newLoad(ctx context.Context, s *session, firmIndexes []int) (*load, error) {
	l := &load{session: s, firms: make(map[string]*firmClient)}
	l.queries.SetLimit(maxStatusQueries)
	var rowCount int
	for _, index := range firmIndexes {
		rowCount += s.workload.RowCountByFirm[s.network.GetMember(index).Name]
	}
	l.shardCount = min(runtime.GOMAXPROCS(0),
		1+rowCount*1000/int(max(1000, s.workload.DurationMs))/rowsPerSecondPerShard)
	l.maxLagMsByShard = make([]int64, l.shardCount)
	for order, index := range firmIndexes {
		name := s.network.GetMember(index).Name
		config := s.network.GetClientConfig(index)
		// Open loop: the client never refuses a row, and holds it until the run ends or its caller times out.
		config.MaxPending = workload.MaxRowCount
		config.Timeout = cmp.Or(s.plan.CallerTimeout, 2*workload.MaxOffsetMs*time.Millisecond)
		config.MaxBatchOperations, config.MinBatchGap = s.plan.MaxBatchOperations, s.plan.BatchGap
		config.PublicMemos = s.plan.Scenario.PublicMemos
		connection, err := client.New(config)
		if err != nil {
			return l, err
		}
		l.firms[name] = &firmClient{
			Client: connection, name: name, shard: order % l.shardCount,
			rows: make(rowResults, s.workload.RowCountByFirm[name]),
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConnectingClients)
	for _, firm := range l.firms {
		group.Go(func() error {
			if err := firm.WaitUntilReady(ctx); err != nil {
				return fmt.Errorf("client of %s: %w", firm.name, err)
			}
			return nil
		})
	}
	return l, group.Wait()
}

// submitAll returns once the last row has been submitted.
func (l *load) submitAll(ctx context.Context) error {
	if len(l.firms) == 0 {
		return nil
	}
	queues, chunks := make([]chan []scheduledRow, l.shardCount), make([][]scheduledRow, l.shardCount)
	var shards sync.WaitGroup
	for shard := range queues {
		queues[shard] = make(chan []scheduledRow, maxChunksAhead)
		shards.Go(func() { l.submitShard(ctx, shard, queues[shard]) })
	}
	flushChunks := func() {
		for shard, chunk := range chunks {
			queues[shard] <- chunk
			chunks[shard] = make([]scheduledRow, 0, len(chunk)+len(chunk)/4)
		}
	}
	var chunkEndMs int64
	err := l.workload.VisitTransfers(func(transfer *workload.Transfer) error {
		firm := l.firms[transfer.GetFirm()]
		if firm == nil {
			return nil
		}
		if firm.queuedCount == len(firm.rows) {
			return errors.New("the transfers changed during the run")
		}
		var err error
		if transfer.OffsetMs >= chunkEndMs {
			flushChunks()
			chunkEndMs, err = transfer.OffsetMs+chunkMs, ctx.Err()
		}
		chunks[firm.shard] = append(chunks[firm.shard], scheduledRow{*transfer, firm, &firm.rows[firm.queuedCount]})
		firm.queuedCount++
		return err
	})
	flushChunks()
	for _, queue := range queues {
		close(queue)
	}
	shards.Wait()
	return err
}

func (l *load) submitShard(ctx context.Context, shard int, queue <-chan []scheduledRow) {
	for chunk := range queue {
		for index := 0; index < len(chunk) && l.sleepUntil(ctx, chunk[index].OffsetMs); index++ {
			row := &chunk[index]
			l.maxLagMsByShard[shard] = max(l.maxLagMsByShard[shard], l.getOffsetMs()-row.OffsetMs)
			l.submitRow(row)
			if l.plan.WorkloadDirectory == "" && row.Row%statusQueryInterval == 0 {
				l.startStatusQuery(ctx, row.firm)
			}
		}
	}
}

func (l *load) submitRow(row *scheduledRow) {
	var heightBefore uint64
	if row.OriginalRow == row.Row {
		heightBefore = row.firm.GetVerifiedHeight()
	}
	submit := row.firm.SubmitAsync
	if row.firm.gateway != nil {
		submit = row.firm.gateway.submitAsync
	}
	var onResult func(*chain.Receipt, error)
	onResult = func(receipt *chain.Receipt, err error) {
		if l.plan.CallerTimeout > 0 && isTimeout(err) {
			l.retryCount.Add(1)
			if err = submit(row.BuildOperation(l.start.UnixMilli()), onResult); err == nil {
				return
			}
		}
		defer l.finishedCount.Add(1)
		if err != nil {
			if !errors.Is(err, client.ErrClosed) {
				l.firstFailure.Do(func() {
					l.addWarning("row %d is the first that ended without a receipt: %v", row.Row, err)
				})
			}
			return
		}
		*row.result = rowResult{
			audit.NewRecord(receipt.Result, receipt.GetPosition()), uint32(time.Since(l.start)/tick) + 1,
		}
		l.receiptCount.Add(1)
		operation := row.BuildOperation(l.start.UnixMilli())
		if row.firm.gateway != nil { // The importer has added these.
			operation.Keys = receipt.Operation.Keys
			operation.CheckedThroughMs = receipt.Operation.CheckedThroughMs
		}
		l.chain.CheckReceipt(row.firm.name, row.firm.GetKeyring(), &operation, heightBefore, receipt)
		if !receipt.Result.IsRepeat() {
			row.firm.lastReceipt.Store(receipt)
		}
	}
	l.submittedCount.Add(1)
	if err := submit(row.BuildOperation(l.start.UnixMilli()), onResult); err != nil {
		onResult(nil, err)
	}
}

// isTimeout reports whether a submission has ended without an outcome while its client was open.
func isTimeout(err error) bool {
	_, isPending := errors.AsType[*client.PendingError](err)
	_, isRefused := errors.AsType[*client.RefusedCopyError](err)
	return isPending && !isRefused && !errors.Is(err, client.ErrClosed)
}

// startStatusQuery looks up the firm's latest receipt, which every answering validator must confirm.
func (l *load) startStatusQuery(ctx context.Context, firm *firmClient) {
	expected := firm.lastReceipt.Load()
	if expected == nil {
		return
	}
	l.queryCount.Add(1)
	isStarted := l.queries.TryGo(func() error {
		ctx, cancel := context.WithTimeout(ctx, statusQueryTimeout)
		defer cancel()
		key := client.LookupKey{
			Signer: firm.name, ID: expected.Operation.ID, CreatedAtMs: expected.Operation.CreatedAtMs,
		}
		actual, err := firm.GetOperationStatus(ctx, key)
		if _, isPending := errors.AsType[*client.PendingError](err); err == nil || isPending {
			l.chain.CheckLookup(expected, actual)
		} else {
			l.unansweredCount.Add(1)
		}
		return nil
	})
	if !isStarted {
		l.unansweredCount.Add(1)
	}
}

func (l *load) countOutstanding() int64 { return l.submittedCount.Load() - l.finishedCount.Load() }

// close ends the outstanding rows as pending, and waits until no callback can write a result.
func (l *load) close() {
	for _, firm := range l.firms {
		firm.Close()
		if firm.gateway != nil {
			firm.gateway.closeConnections()
		}
	}
	_ = l.queries.Wait() // A query returns no error.
	for l.countOutstanding() > 0 {
		time.Sleep(time.Millisecond)
	}
}

// resolvePendingRows finds, in the blocks up to the reader's verified height, the pending rows that did execute. They
// stay pending in the results, but the audit needs their effect on the balances. It returns
// audit.History.FirstUnreadHeight, also with an error.
func (l *load) resolvePendingRows(ctx context.Context, reader *client.Client, commits commitLog) (uint64, error) {
	if l.receiptCount.Load() == l.submittedCount.Load() {
		return 0, nil
	}
	pendingByDigest, indexByFirm := make(map[chain.Hash]*rowResult), make(map[string]int)
	var nextHeight uint64 = 1
	err := l.workload.VisitTransfers(func(transfer *workload.Transfer) error {
		firm := l.firms[transfer.GetFirm()]
		if firm == nil {
			return nil
		}
		result := &firm.rows[indexByFirm[firm.name]]
		if indexByFirm[firm.name]++; result.ReceiptTick == 0 {
			if count := commits.findAfter(transfer.OffsetMs - 1); len(pendingByDigest) == 0 && count > 0 {
				nextHeight = commits[count-1].Height
			}
			operation := transfer.BuildOperation(l.start.UnixMilli())
			pendingByDigest[operation.ComputeDigest(firm.name)] = result
		}
		return nil
	})
	endHeight := reader.GetVerifiedHeight()
	if err != nil || nextHeight > endHeight {
		return nextHeight, err
	}
	errScanComplete := errors.New("scan complete")
	err = reader.StreamBlocks(ctx, nextHeight, func(block *chain.CommittedBlock) error {
		position := chain.Position{Height: block.Header.Height}
		for _, batch := range block.Batches {
			for _, operation := range batch.Operations {
				result, firm := block.Results[position.Index], l.firms[batch.Signer]
				if firm != nil && !result.IsRepeat() && result.Outcome != chain.OutcomeRefused {
					operation = audit.DecryptMemo(firm.name, firm.GetKeyring(), operation)
					if firm.gateway != nil {
						operation.Keys = chain.IdempotencyKeys{}
					}
					if row := pendingByDigest[operation.ComputeDigest(firm.name)]; row != nil {
						row.Record = audit.NewRecord(result, position)
					}
				}
				position.Index++
			}
		}
		nextHeight = position.Height + 1
		if nextHeight > endHeight {
			return errScanComplete
		}
		return nil
	})
	if errors.Is(err, errScanComplete) {
		return nextHeight, nil
	}
	return nextHeight, err
}
