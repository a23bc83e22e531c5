package repair

import (
	"context"
	"sync"
	"time"

	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/timer"
)

const (
	// servedBytesPerSecond bounds the disk reads and the traffic that all peers together can cause.
	servedBytesPerSecond = 8 << 20
	maxQueuedRequests    = 1024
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
			chargedBytes := max(len(frame), (len(answer.blocks)+1)*minScannedBytes)
			timer.Sleep(ctx, time.Duration(chargedBytes)*time.Second/servedBytesPerSecond)
		}
	}
}

func (s *Service) buildResponse(blocks *blocklog.Store, q request) response {
	if q.count == 0 {
		return response{height: q.height, ranges: s.listIntactRanges(blocks, q.height)}
	}
	return readBlocks(blocks, q)
}

func readBlocks(blocks *blocklog.Store, q request) response {
	answer := response{height: q.height}
	for byteCount := 0; len(answer.blocks) < min(int(q.count), maxResponseBlocks); {
		block, err := blocks.ReadStored(q.height - uint64(len(answer.blocks)))
		if byteCount += block.CountBytes(); err != nil || byteCount > maxResponseBytes && len(answer.blocks) > 0 {
			break
		}
		answer.blocks = append(answer.blocks, block)
	}
	return answer
}
