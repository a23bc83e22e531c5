package catchup

import (
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/sync/blocksync"
	"github.com/wickerline/wickerline/internal/validator/sync/statesync"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// offerCostBytes is what an offer of a snapshot counts in a peer's budget.
	offerCostBytes = 4 << 20
	// maxAnswerJobs bounds the offers and chunks that are being built for one peer. An honest one awaits one at a time,
	// but may have given up on earlier ones.
	maxAnswerJobs = 3
)

// Server answers requests for blocks and snapshots. It reads off the validator's thread, and sends on
// the bulk connection.
type Server struct {
	env       *component.Environment
	network   component.Network
	blockLog  *blocklog.Store
	state     *ledger.Ledger
	snapshots *statesync.Server
	// waiting holds the latest request for blocks of each peer whose budget is spent.
	waiting []blockRequest
	// jobCounts holds the number of answers about snapshots that are being built, by peer.
	jobCounts map[string]int
	// encodingMutex keeps the encoding of parts to one core, whatever the number of peers.
	encodingMutex sync.Mutex
}

type blockRequest struct {
	sender  *peers.Peer
	message *wire.BlocksRequest
}

// NewServer returns a server of blockLog and state.
func NewServer(
	env *component.Environment, network component.Network, blockLog *blocklog.Store, state *ledger.Ledger,
	logger *slog.Logger,
) *Server {
	return &Server{
		env: env, network: network, blockLog: blockLog, snapshots: statesync.NewServer(state, blockLog, logger),
		state: state, jobCounts: map[string]int{},
	}
}

// RunTick releases the snapshots that no peer reads any more.
func (s *Server) RunTick(now time.Duration) { s.snapshots.ExpireLeases(now) }

// AnswerBlockRequest sends the applied blocks that request names, as soon as the sender's budget allows. The delay paces
// the sender, which would take a dropped request for a failure of this peer.
func (s *Server) AnswerBlockRequest(view component.View, sender *peers.Peer, request *wire.BlocksRequest) {
	s.waiting = slices.DeleteFunc(s.waiting, func(earlier blockRequest) bool { return earlier.sender.Name == sender.Name })
	s.waiting = append(s.waiting, blockRequest{sender, request})
	s.Advance(view)
}

// Advance answers the waiting requests for blocks that their senders' budgets allow.
func (s *Server) Advance(view component.View) {
	s.waiting = slices.DeleteFunc(s.waiting, func(request blockRequest) bool {
		isDue := s.env.HasReached(view.Now, request.sender.GetNextDownloadTime())
		if isDue {
			s.sendBlocks(view, request.sender, request.message)
		}
		return isDue
	})
}

func (s *Server) sendBlocks(view component.View, sender *peers.Peer, request *wire.BlocksRequest) {
	// This charge bounds the reads in progress until their size is known.
	sender.ChargeServedBytes(view.Now, peers.RequestCostBytes)
	rateFactor := statesync.ComputeRateFactor(s.state.GetNextEpoch(), sender.Name)
	s.env.Outbox.FrameCounts[component.ClassData]++
	s.env.RunAsync(func() func(component.View) {
		response, byteCount, err := s.readBlocks(request, view.AppliedHeight)
		s.sendFrame(view, sender.Name, response)
		return func(view component.View) {
			sender.ChargeServedBytes(view.Now, max(0, byteCount/rateFactor-peers.RequestCostBytes))
			if err != nil {
				s.env.Emit(event.BlockNotServed{
					Peer: sender.Name, Height: request.Height + uint64(len(response.Blocks)), Err: err,
				})
			}
		}
	})
}

// readBlocks returns the blocks that precede an error too.
func (s *Server) readBlocks(
	request *wire.BlocksRequest, maxHeight uint64,
) (response *wire.BlocksResponse, byteCount int, err error) {
	response = &wire.BlocksResponse{Height: request.Height}
	for height := request.Height; height <= maxHeight && len(response.Blocks) < request.Count; height++ {
		block, certificate, err := s.blockLog.ReadEncoded(height)
		if err != nil {
			return response, byteCount, err
		}
		if chain.HasAncestryProof(codec.NewReader(certificate)) {
			break // Catch-up needs precommits, so the peer takes a snapshot and then backfills this block.
		}
		response.Blocks = append(response.Blocks, wire.EncodedBlock{Block: block, Certificate: certificate})
		if byteCount += len(block) + len(certificate); byteCount >= blocksync.ResponseBytes {
			break
		}
	}
	return response, byteCount, nil
}

// AnswerSnapshotRequest offers a snapshot.
func (s *Server) AnswerSnapshotRequest(view component.View, sender *peers.Peer, request *wire.SnapshotRequest) {
	if !view.IsSuspended && s.jobCounts[sender.Name] < maxAnswerJobs && sender.TryServe(view.Now, offerCostBytes) {
		s.sendAnswer(view, sender, s.snapshots.AnswerSnapshotRequest(view.Now, sender.Name, request))
	}
}

// AnswerPartRequest sends a chunk of an offered snapshot.
func (s *Server) AnswerPartRequest(view component.View, sender *peers.Peer, request *wire.PartRequest) {
	// A part in memory is encoded whole for each request. A larger share of that would exhaust the budget of an honest
	// peer, which paces its requests by their length.
	encodedBytes := s.snapshots.CountEncodedBytes(sender.Name, request.Digest)
	rateFactor := statesync.ComputeRateFactor(s.state.GetNextEpoch(), sender.Name)
	costBytes := max(statesync.ComputeRequestCost(request, rateFactor), encodedBytes/4)
	if s.jobCounts[sender.Name] >= maxAnswerJobs || !sender.TryServe(view.Now, costBytes) {
		return
	}
	readChunk := s.snapshots.AnswerPartRequest(view.Now, sender.Name, request)
	s.sendAnswer(view, sender, func() wire.Message {
		if encodedBytes > 0 {
			s.encodingMutex.Lock()
			defer s.encodingMutex.Unlock()
		}
		return readChunk()
	})
}

// AnswerTileRequest sends a part of the mountain range.
func (s *Server) AnswerTileRequest(view component.View, sender *peers.Peer, request *wire.TileRequest) {
	if s.jobCounts[sender.Name] < maxAnswerJobs && sender.TryServe(view.Now, peers.RequestCostBytes) {
		s.sendAnswer(view, sender, func() wire.Message {
			// A failed write is permanent, so the next job of the backfill reports it.
			nodes, _ := s.blockLog.MountainRange.ReadTile(s.state.GetMountainRange(), request.Root)
			return &wire.TileResponse{Root: request.Root, Nodes: nodes}
		})
	}
}

func (s *Server) sendAnswer(view component.View, receiver *peers.Peer, buildMessage func() wire.Message) {
	s.env.Outbox.FrameCounts[component.ClassData]++
	s.jobCounts[receiver.Name]++
	s.env.RunAsync(func() func(component.View) {
		s.sendFrame(view, receiver.Name, buildMessage())
		return func(component.View) { s.jobCounts[receiver.Name]-- }
	})
}

// sendFrame is safe off the validator's thread.
func (s *Server) sendFrame(view component.View, peer string, message wire.Message) {
	frame := wire.EncodeFrame(view.AppliedHeight, message)
	s.env.Outbox.Traffic.AddSentFrame(peer, frame[wire.HeaderBytes:])
	s.network.Send(peer, true, frame)
}
