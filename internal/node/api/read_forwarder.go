package api

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/wire"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

const (
	// A signer has at most maxSignerForwardedReads of the validator's maxForwardedReads.
	maxForwardedReads, maxSignerForwardedReads = 8, 4
	// The reads of a whole site take siteReadBytesPerSecond, a sixth of five links of 1 Mbit/s. Payments have the rest.
	siteReadBytesPerSecond = 100 << 10
	// messageOverheadBytes is what a packet and its acknowledgement add to a request or an answer.
	messageOverheadBytes = 200
	// A read asks further servers after each serverTimeout, up to maxServerCount for a proof, and ends after
	// forwardedReadTimeout.
	serverTimeout, forwardedReadTimeout = 5 * time.Second, 20 * time.Second
	maxServerCount                      = 4
	// maxLatestCommitAge is the age up to which the latest forwarded commit answers a request for the latest header.
	maxLatestCommitAge = 4 * time.Second
	// That commit goes only to a key for which a server has answered within maxKeyCheckAge, since it may be revoked.
	maxKeyCheckAge = 30 * time.Second
)

var errNoAnswer = errors.New("no validator of another site has answered")

// PeerReads is forwarding.Reads for any goroutine.
type PeerReads interface {
	SendRequest(peer string, call wire.ReadCall) (isSent bool)
	SendResponse(peer string, call wire.ReadCall)
	FindEpochs(header *chain.Header) (epoch, next *chain.Epoch, err error)
	ListEpochChanges() []chain.EpochChange
}

// ReadForwarder answers the reads of a forwarding validator's clients from the state of other sites. An answer is as
// reliable as one from its own state: it has a proof that this validator has verified, or it is the same from more than a
// third of stake. See journal/decisions/consensus/forwarded-reads.md.
type ReadForwarder struct {
	server  *Server
	running context.Context
	slots   *semaphore.Weighted
	budget  *rate.Limiter
	// rotation selects the first server. It stays while that answers, since its connection knows the link.
	rotation atomic.Uint32

	mutex  sync.Mutex
	calls  map[uint64]*peerCall
	latest *apiv1.Block
	// keyCheckedAt holds when a server has last answered a read of each client's key.
	keyCheckedAt map[chain.PublicKey]time.Time
}

// peerCall is one request to any number of servers.
type peerCall struct {
	wire.ReadCall
	// isAwaited holds the servers that have yet to answer. ReadForwarder.mutex guards it.
	isAwaited map[string]bool
	answers   chan peerAnswer
}

// peerAnswer has an empty body if peer has refused.
type peerAnswer struct {
	peer string
	body []byte
}

func newReadForwarder(running context.Context, server *Server) *ReadForwarder {
	f := &ReadForwarder{
		server: server, running: running, slots: semaphore.NewWeighted(maxForwardedReads),
		budget: rate.NewLimiter(siteReadBytesPerSecond, wire.MaxReadBodyBytes), calls: map[uint64]*peerCall{},
		keyCheckedAt: map[chain.PublicKey]time.Time{},
	}
	f.rotation.Store(rand.Uint32())
	return f
}

// interceptCall forwards a read that the local state cannot answer. If that fails, the client gets the local refusal.
func (f *ReadForwarder) interceptCall(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, call connect.AnyRequest) (connect.AnyResponse, error) {
		local, localErr := next(ctx, call)
		backend := &f.server.backend
		if localErr == nil || connect.CodeOf(localErr) != connect.CodeUnavailable || backend.Peers == nil ||
			!backend.isForwarding() {
			return local, localErr
		}
		procedure := findReadProcedure(call.Spec().Procedure)
		if request, isMessage := call.Any().(proto.Message); procedure != nil && isMessage && canForward(request) {
			client := getCaller(ctx)
			if block := f.findLatestBlock(client, request); block != nil {
				return procedure.wrapResponse(&apiv1.GetBlockResponse{Block: block}), nil
			}
			if response, err := f.forwardRead(ctx, procedure, request); err == nil {
				f.recordKeyCheck(client.key)
				return procedure.wrapResponse(response), nil
			}
		}
		return nil, localErr
	}
}

func (f *ReadForwarder) forwardRead(
	ctx context.Context, procedure *readProcedure, request proto.Message,
) (proto.Message, error) {
	ctx, cancel := context.WithTimeout(ctx, forwardedReadTimeout)
	defer cancel()
	defer context.AfterFunc(f.running, cancel)()
	for _, slots := range []*semaphore.Weighted{getCaller(ctx).quota.forwardSlots, f.slots} {
		if err := slots.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer slots.Release(1)
	}
	if err := f.budget.Wait(ctx); err != nil {
		return nil, err
	}
	if procedure.verifyResponse != nil {
		response, err := f.fetchProven(ctx, procedure, request)
		if !errors.Is(err, errNoProof) {
			return response, err
		}
	}
	return f.fetchConfirmed(ctx, procedure, request)
}

// fetchProven returns the first answer with a valid proof, or errNoProof if a server says that there is none.
func (f *ReadForwarder) fetchProven(
	ctx context.Context, procedure *readProcedure, request proto.Message,
) (proto.Message, error) {
	base := buildBaseProof(f.server.backend.Ledger, request)
	chunks := hashChunks(base)
	call, servers, _ := f.startCall(procedure.encodeRequest(getCaller(ctx), request, false, chunks))
	defer f.endCall(call)
	for range maxServerCount {
		for len(servers) > 0 && !f.sendRequest(call, servers[0].Name) {
			servers = servers[1:]
		}
		if len(servers) == 0 {
			break
		}
		servers = servers[1:]
		select {
		case answer := <-call.answers:
			response, err := procedure.decodeResponse(answer.body)
			if proof := findProofField(response); err == nil && len(chunks.hashes) > 0 {
				*proof, err = chunks.decodeDelta(base, *proof)
			}
			if err == nil {
				if response, err = procedure.verifyResponse(ctx, f, request, response); err == nil || errors.Is(err, errNoProof) {
					f.budget.ReserveN(time.Now(), len(answer.body)) // A faulty server's bytes do not count.
					return response, err
				}
			}
		case <-time.After(serverTimeout):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		f.rotation.Add(1)
	}
	return nil, errNoAnswer
}

// fetchConfirmed returns the answer without a proof that more than a third of stake gives, and so an honest validator.
func (f *ReadForwarder) fetchConfirmed(
	ctx context.Context, procedure *readProcedure, request proto.Message,
) (proto.Message, error) {
	call, servers, epoch := f.startCall(procedure.encodeRequest(getCaller(ctx), request, true, chunkHashes{}))
	defer f.endCall(call)
	stakesByBody := map[string]uint64{}
	var awaitedStake, leadingStake uint64
	timeouts := time.Tick(serverTimeout)
	for {
		// The surplus of a fifth covers the answers that a lost packet delays.
		for ; len(servers) > 0 && !epoch.ExceedsOneThird(leadingStake+awaitedStake-awaitedStake/5); servers = servers[1:] {
			if f.sendRequest(call, servers[0].Name) {
				awaitedStake += servers[0].Stake
			}
		}
		select {
		case answer := <-call.answers:
			index, _ := epoch.FindValidator(answer.peer)
			stake := epoch.Validators[index].Stake
			awaitedStake -= min(stake, awaitedStake)
			stakesByBody[string(answer.body)] += stake
			if leadingStake = max(leadingStake, stakesByBody[string(answer.body)]); epoch.ExceedsOneThird(leadingStake) {
				if len(answer.body) == 0 {
					f.rotation.Add(1) // The first server may have denied a record that the others have.
				}
				return procedure.decodeResponse(answer.body)
			}
		case <-timeouts:
			awaitedStake = 0
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if len(servers) == 0 && !f.isAwaiting(call) {
			return nil, errNoAnswer
		}
	}
}

// startCall returns the validators of the latest epoch, in the order in which to ask them.
func (f *ReadForwarder) startCall(body []byte) (*peerCall, []chain.Validator, *chain.Epoch) {
	status := f.server.backend.GetStatus()
	epoch := status.Epoch
	for _, change := range f.server.backend.listEpochChanges(epoch.Number) {
		epoch = change.Epoch
	}
	first := int(f.rotation.Load() % uint32(len(epoch.Validators)))
	servers := slices.Concat(epoch.Validators[first:], epoch.Validators[:first])
	if self, isMember := epoch.FindValidator(status.Name); isMember {
		f.budget.SetLimit(siteReadBytesPerSecond / rate.Limit(len(epoch.GetSiteMembers(epoch.GetSiteIndex(self)))))
	}
	call := &peerCall{
		ReadCall:  wire.ReadCall{ID: rand.Uint64(), Body: body},
		isAwaited: map[string]bool{}, answers: make(chan peerAnswer, len(servers)),
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.calls[call.ID] = call
	return call, servers, epoch
}

func (f *ReadForwarder) endCall(call *peerCall) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.calls, call.ID)
}

func (f *ReadForwarder) isAwaiting(call *peerCall) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return len(call.isAwaited) > 0 || len(call.answers) > 0
}

func (f *ReadForwarder) sendRequest(call *peerCall, peer string) bool {
	f.mutex.Lock()
	call.isAwaited[peer] = true
	f.mutex.Unlock()
	if f.server.backend.isForwarding() && f.server.backend.Peers.SendRequest(peer, call.ReadCall) {
		f.budget.ReserveN(time.Now(), 2*messageOverheadBytes+len(call.Body))
		return true
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(call.isAwaited, peer)
	return false
}

// HandleReadResponse takes one answer from each server that was asked. It does not block.
func (f *ReadForwarder) HandleReadResponse(peer string, response wire.ReadCall) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if call := f.calls[response.ID]; call != nil && call.isAwaited[peer] {
		delete(call.isAwaited, peer)
		call.answers <- peerAnswer{peer, slices.Clone(response.Body)}
	}
}

// recordCommit takes a verified commit.
func (f *ReadForwarder) recordCommit(header *chain.Header, commit []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if header.Height > f.latest.GetHeight() {
		f.latest = summarizeBlock(header, commit)
	}
}

func (f *ReadForwarder) recordKeyCheck(key chain.PublicKey) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	maps.DeleteFunc(f.keyCheckedAt, func(_ chain.PublicKey, checkedAt time.Time) bool {
		return time.Since(checkedAt) > maxKeyCheckAge
	})
	f.keyCheckedAt[key] = time.Now()
}

// findLatestBlock returns the answer to a request for the latest header, if a recent commit meets its minimum height.
func (f *ReadForwarder) findLatestBlock(client *caller, message proto.Message) *apiv1.Block {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	request, isBlockRequest := message.(*apiv1.GetBlockRequest)
	if !isBlockRequest || request.GetHeight() != 0 || f.latest.GetHeight() < request.GetMinHeight() ||
		time.Since(time.UnixMilli(f.latest.GetTimeMs())) > maxLatestCommitAge ||
		client.signer != "" && time.Since(f.keyCheckedAt[client.key]) > maxKeyCheckAge {
		return nil
	}
	return f.latest
}
