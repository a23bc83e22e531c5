package sim

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/sdk/submission"
)

const (
	// A request or response without batches or results has messageBytes. commitBytes is a header with a certificate.
	messageBytes, commitBytes = 80, 5600
	// receiptBytes is a result with its share of a Merkle path.
	receiptBytes = 60
	// apiHandshakeRoundTrips, for TCP and TLS, precede a session's first request.
	apiHandshakeRoundTrips = 2
	// certificateCheckDelay is what a client needs to verify a new commit.
	certificateCheckDelay = 1400 * time.Microsecond
)

var errConnectionClosed = errors.New("connection closed")

// sdkClient drives the SDK's state machine for one firm. Its tokens are indexes into latencyRun.rows.
type sdkClient struct {
	run            *latencyRun
	firm           int
	host           host
	machine        *submission.Machine[int]
	sessions       map[submission.SessionID]*apiSession
	verifiedHeight uint64
	wakeAt         time.Duration
	// batchCount is the nonce of the latest batch of version 2.
	batchCount uint64
}

// newSDKClient returns a client with the default settings, to which every validator has published its address.
func newSDKClient(run *latencyRun, firm int, endpoints []string) *sdkClient {
	own := run.machines[firm]
	client := &sdkClient{
		run:      run,
		firm:     firm,
		host:     host{site: own.site},
		sessions: map[submission.SessionID]*apiSession{},
	}
	config := submission.GetDefaultConfig()
	config.Endpoints = endpoints
	config.Seed = run.random.Uint64()
	config.Timeout = cmp.Or(run.options.CallerTimeout, time.Hour)
	config.MaxBatchOperations = cmp.Or(run.options.MaxBatchOperations, config.MaxBatchOperations)
	client.machine = submission.New[int](config, client)
	var published []submission.PublishedEndpoint
	for _, m := range run.machines {
		roundTrip := run.mesh.getRoundTrip(&own.host, &m.host)
		published = append(published, submission.PublishedEndpoint{Address: m.name, RoundTrip: roundTrip})
	}
	client.machine.SetPublishedEndpoints(client.getTime(), published)
	client.machine.Connect(client.getTime())
	client.advanceMachine()
	return client
}

func (c *sdkClient) getTime() time.Time { return startTime.Add(c.run.now) }

func (c *sdkClient) submitOperation(operation chain.Operation, row int) {
	isVersion2 := c.run.history.getNextProtocol().HasPaymentIdentity
	if isVersion2 && operation.CheckedThroughMs == 0 && operation.NeedsCheckedThrough(getFirmName(c.firm)) {
		operation.CheckedThroughMs = c.getTime().UnixMilli()
	}
	call := submission.Call[int]{Operation: operation, Token: row, IsVersion2: isVersion2, ReceivedAt: c.getTime()}
	c.run.checkSetup(c.machine.EnqueueCall(c.getTime(), &call))
	c.advanceMachine()
}

// resubmitOperations repeats calls that have timed out, after the present step.
func (c *sdkClient) resubmitOperations(operations []chain.Operation, rows []int) {
	c.run.cluster.coverage["calls that timed out"] += len(rows)
	c.run.scheduleAfter(0, func() {
		for index, operation := range operations {
			c.submitOperation(operation, rows[index])
		}
	})
}

func (c *sdkClient) advanceMachine() {
	next := c.machine.Advance(c.getTime())
	for _, completion := range c.machine.TakeCompletions() {
		for index := range completion.Receipts {
			c.run.recordReceipt(completion.Tokens[index], &completion.Receipts[index])
		}
		if completion.IsPending && c.run.options.CallerTimeout > 0 {
			c.resubmitOperations(slices.Clone(completion.Operations), slices.Clone(completion.Tokens))
		}
	}
	wakeAt := next.Sub(startTime)
	if next.IsZero() || c.wakeAt > c.run.now && c.wakeAt <= wakeAt {
		return
	}
	c.wakeAt = wakeAt
	c.run.scheduleAfter(wakeAt-c.run.now, func() {
		if c.wakeAt == wakeAt {
			c.advanceMachine()
		}
	})
}

// OpenSession implements submission.Environment.
func (c *sdkClient) OpenSession(id submission.SessionID, address string) {
	mesh, server := c.run.mesh, c.run.machines[c.run.firmsByName[strings.TrimSuffix(address, submission.SpareSuffix)]]
	s := &apiSession{client: c, id: id, server: server}
	s.requests = mesh.newStream(&c.host, &server.host, &apiStreamLimits, s)
	s.responses = mesh.newStream(&server.host, &c.host, &apiStreamLimits, s)
	c.sessions[id] = s
	readyAt := c.run.now
	if server.process != nil {
		readyAt += apiHandshakeRoundTrips * mesh.getRoundTrip(&c.host, &server.host)
	}
	s.requests.sendFrame(handshakeBytes, readyAt, s.acceptConnection)
}

// Send implements submission.Environment.
func (c *sdkClient) Send(id submission.SessionID, request submission.Request) {
	s, byteCount := c.sessions[id], messageBytes
	if request.Batch != nil {
		byteCount += c.run.countFrameBytes(request.Batch.Encoded)
	}
	s.requests.sendFrame(byteCount, 0, func() {
		if s.process != nil {
			s.process.deliverInput(func() { s.handleRequest(request) })
		}
	})
}

// CloseSession implements submission.Environment.
func (c *sdkClient) CloseSession(id submission.SessionID) { delete(c.sessions, id) }

// SignBatch implements submission.Environment.
func (c *sdkClient) SignBatch(
	deadlineMs int64, operations []chain.Operation, isVersion2 bool, _ time.Time,
) (batch *chain.Batch, err error) {
	name, key := getFirmName(c.firm), getPaymentKey(c.firm)
	if isVersion2 {
		c.batchCount++
		var nonce chain.BatchNonce
		binary.BigEndian.PutUint64(nonce[:], c.batchCount)
		batch, err = chain.SignBatchV2(c.run.chainID, name, key, deadlineMs, nonce, operations)
	} else {
		batch, err = chain.SignBatch(c.run.chainID, name, key, deadlineMs, operations)
	}
	if err == nil {
		c.run.recordBatch(batch)
	}
	return batch, err
}

// GetVerifiedHeight implements submission.Environment.
func (c *sdkClient) GetVerifiedHeight() uint64 { return c.verifiedHeight }

// GetClockLag implements submission.Environment. Simulated clients have right clocks.
func (c *sdkClient) GetClockLag() time.Duration { return 0 }

// GetMinBlockInterval implements submission.Environment.
func (c *sdkClient) GetMinBlockInterval() time.Duration {
	return time.Duration(c.run.config.parameters.MinBlockIntervalMs) * time.Millisecond
}

// handleResponse takes a response that proves provenHeight, or no height if that is 0.
func (c *sdkClient) handleResponse(id submission.SessionID, response submission.Response, provenHeight uint64) {
	if c.sessions[id] == nil {
		return
	}
	c.verifiedHeight = max(c.verifiedHeight, provenHeight)
	response.Results = slices.DeleteFunc(response.Results, func(result submission.BatchResult) bool {
		return c.machine.FindBatch(result.BatchID) == nil
	})
	c.machine.HandleResponse(c.getTime(), id, response)
	c.advanceMachine()
}

func (c *sdkClient) handleSessionEnd(id submission.SessionID) {
	c.machine.HandleSessionEnd(c.getTime(), id, errConnectionClosed)
	c.advanceMachine()
}
