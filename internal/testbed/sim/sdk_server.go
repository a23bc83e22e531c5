package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/sdk/submission"
	"github.com/wickerline/wickerline/internal/validator/mempool"
	"github.com/wickerline/wickerline/internal/validator/replica"
)

// apiSession is one SubmitStream call. It answers as package api does.
type apiSession struct {
	client              *sdkClient
	id                  submission.SessionID
	server              *machine
	requests, responses *tcpStream
	// process is nil until the server has accepted the connection.
	process *process
	// waitingBatches are accepted and have no result yet.
	waitingBatches []*chain.Batch
	// minHeight is that of the latest request.
	minHeight            uint64
	respondedAt          time.Duration
	isHeartbeatScheduled bool
}

func (s *apiSession) isOpen() bool { return s.client.sessions[s.id] == s }

// isReceiverPaused is false, since a session's requests are too few to fill a receive buffer before it is closed.
func (s *apiSession) isReceiverPaused() bool { return false }

func (s *apiSession) handleTimeout() { s.client.handleSessionEnd(s.id) }

func (s *apiSession) acceptConnection() {
	if s.process = s.server.process; s.process == nil {
		s.sendReset()
	} else {
		s.process.apiSessions = append(s.process.apiSessions, s)
	}
}

func (s *apiSession) sendReset() {
	s.client.run.mesh.sendReset(&s.server.host, &s.client.host, s.handleTimeout)
}

func (s *apiSession) handleRequest(request submission.Request) {
	p, batch := s.process, request.Batch
	p.chargeTime(frameReceiveCost)
	if batch != nil && s.server != s.client.run.machines[s.client.firm] {
		p.cluster.coverage["batches sent to another firm's validator"]++
	}
	s.minHeight = request.MinHeight
	if batch == nil {
		var provenHeight uint64
		if request.CommitFromHeight != 0 && p.getHeight() >= request.CommitFromHeight {
			provenHeight = p.getHeight()
		}
		s.sendResponse(submission.Response{IsPingReply: true}, provenHeight)
		return
	}
	if location, isCommitted := s.client.run.committedBatches[batch.ID]; isCommitted &&
		location.Height <= p.getHeight() {
		s.sendResults([]*chain.Batch{batch})
		return
	}
	if err := p.submitBatch(batch); err != nil {
		p.cluster.coverage["refusals: "+err.Error()]++
		refusal := submission.Refusal{BatchID: batch.ID, Kind: classifyRefusal(err), Cause: err}
		s.sendResponse(submission.Response{Refusals: []submission.Refusal{refusal}}, 0)
		return
	}
	if len(s.waitingBatches) == 0 {
		s.respondedAt = p.cluster.now
	}
	s.waitingBatches = append(s.waitingBatches, batch)
	s.scheduleHeartbeat()
}

func classifyRefusal(err error) submission.RefusalKind {
	switch {
	case errors.Is(err, mempool.ErrFull):
		return submission.RefusalOverloaded
	case errors.Is(err, mempool.ErrExpired):
		return submission.RefusalExpired
	}
	return submission.RefusalRetryable
}

func (s *apiSession) scheduleHeartbeat() {
	if s.isHeartbeatScheduled || len(s.waitingBatches) == 0 || !s.isOpen() {
		return
	}
	c := s.process.cluster
	s.isHeartbeatScheduled = true
	c.scheduleAfter(s.respondedAt+submission.HeartbeatInterval-c.now, func() {
		s.process.execute(func() {
			if s.isHeartbeatScheduled = false; len(s.waitingBatches) > 0 &&
				c.now >= s.respondedAt+submission.HeartbeatInterval {
				s.sendResponse(submission.Response{}, 0)
			}
			s.scheduleHeartbeat()
		})
	})
}

// answerCommittedBatches sends the results of the waiting batches up to height.
func (s *apiSession) answerCommittedBatches(height uint64) {
	s.answerBatches(func(batchID chain.Hash) bool {
		location, isCommitted := s.client.run.committedBatches[batchID]
		return isCommitted && location.Height <= height
	})
}

// answerBatches sends the results of the waiting batches that hasResult selects.
func (s *apiSession) answerBatches(hasResult func(batchID chain.Hash) bool) {
	var committed []*chain.Batch
	s.waitingBatches = slices.DeleteFunc(s.waitingBatches, func(batch *chain.Batch) bool {
		isCommitted := hasResult(batch.ID)
		if isCommitted {
			committed = append(committed, batch)
		}
		return isCommitted
	})
	if len(committed) > 0 {
		s.sendResults(committed)
	}
}

func (s *apiSession) sendResults(batches []*chain.Batch) {
	var response submission.Response
	var provenHeight uint64
	for _, batch := range batches {
		location := s.client.run.committedBatches[batch.ID]
		block, result := s.process.cluster.history.blocks[location.Height-1], submission.BatchResult{BatchID: batch.ID}
		for index, operation := range batch.Operations {
			receipt := chain.Receipt{
				Signer:    batch.Signer,
				Operation: operation,
				Result:    block.Results[location.Index+index],
			}
			result.Receipts = append(result.Receipts, receipt)
		}
		response.Results, provenHeight = append(response.Results, result), max(provenHeight, location.Height)
	}
	s.sendResponse(response, provenHeight)
}

func (s *apiSession) sendResponse(response submission.Response, provenHeight uint64) {
	p, byteCount := s.process, messageBytes
	s.respondedAt = p.cluster.now
	if !s.isOpen() {
		return
	}
	response.Height, response.IsNotReady = p.getHeight(), !replica.AcceptsBatches(p.replica)
	response.IsSlow = replica.IsSlow(p.replica)
	if credits := p.replica.GetCredits(); credits != nil {
		response.SendWindow.ByteCount = uint64(credits.GetClientCredit(s.client.run.machines[s.client.firm].name))
		response.SendWindow.BatchGap = credits.BatchGap
		response.SendWindow.ExpectedLatency = credits.ExpectedLatency
		if credits.IsForwarding {
			response.Height, response.IsNotReady = max(response.Height, s.minHeight, p.forwardedHeight), false
		}
	}
	p.chargeTime(frameSendCost)
	readyAt := p.processor.busyUntil
	if provenHeight != 0 {
		byteCount, readyAt = byteCount+commitBytes, readyAt+certificateCheckDelay
	}
	for _, result := range response.Results {
		byteCount += int(float64(len(result.Receipts)*receiptBytes) * s.client.run.sampleWeight)
	}
	s.responses.sendFrame(byteCount, readyAt, func() { s.client.handleResponse(s.id, response, provenHeight) })
}
