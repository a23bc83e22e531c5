package repair

import (
	"context"
	"sync"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/timer"
)

const (
	// The server sends blocks servingSpeedFactor times as fast as the chain committed them, so that a peer stays ahead
	// of pruning. The two rates bound that, and with it the disk reads and the traffic that all peers together can cause.
	servingSpeedFactor      = 2
	minServedBytesPerSecond = 8 << 20
	maxServedBytesPerSecond = 64 << 20
	maxQueuedRequests       = 1024
)

type queuedRequest struct {
	peer string
	request
}

// server answers one request at a time, in order of arrival. Each peer may have one waiting.
type server struct {
	send     func(peer string, frame []byte)
	requests chan queuedRequest
	// waitingPeers holds the peers that have a request in requests.
	waitingPeers sync.Map
}

func newServer(send func(string, []byte)) *server {
	return &server{send: send, requests: make(chan queuedRequest, maxQueuedRequests)}
}

func (s *server) queueRequest(peer string, q request) (isQueued bool) {
	if _, isWaiting := s.waitingPeers.LoadOrStore(peer, nil); isWaiting {
		return false
	}
	select {
	case s.requests <- queuedRequest{peer, q}:
		return true
	default:
		s.waitingPeers.Delete(peer)
		return false
	}
}

func (s *server) answerUntilDone(ctx context.Context, buildResponse func(request) response) {
	for {
		select {
		case <-ctx.Done():
			return
		case queued := <-s.requests:
			s.waitingPeers.Delete(queued.peer)
			answer := buildResponse(queued.request)
			frame := codec.Encode(answer)
			s.send(queued.peer, frame)
			timer.Sleep(ctx, computeServingDelay(answer, len(frame)))
		}
	}
}

// computeServingDelay returns the pause after answer, whose frame has frameBytes.
func computeServingDelay(answer response, frameBytes int) time.Duration {
	chargedBytes := time.Duration(max(frameBytes, (len(answer.blocks)+1)*minScannedBytes))
	delay := chargedBytes * time.Second / minServedBytesPerSecond
	if answer.chainTime > 0 {
		delay = min(delay, answer.chainTime/servingSpeedFactor)
	}
	return max(delay, chargedBytes*time.Second/maxServedBytesPerSecond)
}

func (s *Service) buildResponse(blocks *blocklog.Store, q request) response {
	if q.count == 0 {
		return response{height: q.height, ranges: s.listIntactRanges(blocks, q.height)}
	}
	return readBlocks(blocks, q)
}

func readBlocks(blocks *blocklog.Store, q request) response {
	answer := response{height: q.height}
	for byteCount, highestTimeMs := 0, int64(0); ; {
		block, err := blocks.ReadStored(q.height - uint64(len(answer.blocks)))
		if err != nil {
			return answer
		}
		timeMs := chain.ReadHeader(codec.NewReader(block.Block)).TimeMs
		highestTimeMs = max(highestTimeMs, timeMs)
		answer.chainTime = time.Duration(highestTimeMs-timeMs) * time.Millisecond
		byteCount += block.CountBytes()
		if count := len(answer.blocks); count == min(int(q.count), maxResponseBlocks) ||
			count > 0 && byteCount > maxResponseBytes {
			return answer
		}
		answer.blocks = append(answer.blocks, block)
	}
}
