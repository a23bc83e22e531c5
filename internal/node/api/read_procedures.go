package api

import (
	"bytes"
	"compress/flate"
	"context"
	"errors"
	"io"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/validator/wire"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// readProcedure is an RPC that a validator forwards.
//
// The body of its request is its code, a readHeader and the deflated message. That of a response is 1 and the message,
// or empty for a refusal.
type readProcedure struct {
	// code is part of the peer protocol.
	code uint8
	path string

	newRequest, newResponse func() proto.Message
	wrapResponse            func(proto.Message) connect.AnyResponse
	serveRequest            func(context.Context, *Server, proto.Message) (proto.Message, error)
	// verifyResponse returns a response that holds only what the given one proves. It is nil if none has a proof.
	verifyResponse func(ctx context.Context, f *ReadForwarder, request, response proto.Message) (proto.Message, error)
}

// readHeader holds the options of a forwarded read.
type readHeader struct {
	omitsProof bool
	// signer and key are the client's. The forwarder's ledger may lack the key's revocation, so the server checks them.
	// signer is empty for a client on plaintext loopback.
	signer string
	key    chain.PublicKey
	// chunks are those of the forwarder's own proof.
	chunks chunkHashes
}

var readProcedures = []*readProcedure{
	newReadProcedure(1, apiv1.SettlementServiceGetFreshnessProofProcedure, (*Server).GetFreshnessProof, verifyFreshness),
	newReadProcedure(2, apiv1.SettlementServiceGetBlockProcedure, (*Server).GetBlock, verifyHeader),
	newReadProcedure(3, apiv1.SettlementServiceListMembersProcedure, (*Server).ListMembers, verifyMembers),
	newReadProcedure(4, apiv1.SettlementServiceGetDeclarationProcedure, (*Server).GetDeclaration, verifyDeclaration),
	newReadProcedure(5, apiv1.SettlementServiceListSchemeRecordsProcedure, (*Server).ListSchemeRecords, verifyScheme),
	newReadProcedure(6, apiv1.SettlementServiceGetAccountProcedure, (*Server).GetAccount, verifyAccount),
	newReadProcedure(7, apiv1.SettlementServiceListHoldsProcedure, (*Server).ListHolds, verifyHolds),
	newReadProcedure(8, apiv1.SettlementServiceGetOperationStatusProcedure, (*Server).GetOperationStatus, verifyStatus),
	newReadProcedure(9, apiv1.SettlementServiceGetPaymentStateProcedure, (*Server).GetPaymentState, verifyPaymentState),
	consumedIDsProcedure,
}

var consumedIDsProcedure = newReadProcedure(10, apiv1.SettlementServiceFindConsumedIdsProcedure, (*Server).FindConsumedIds, nil)

type messagePointer[T any] interface {
	*T
	proto.Message
}

//nolint:forcetypeassert // Each message comes from newRequest, newResponse or the RPC of path.
func newReadProcedure[Request, Response any, RequestPointer messagePointer[Request], Pointer messagePointer[Response]](
	code uint8, path string, serve func(*Server, context.Context, RequestPointer) (Pointer, error),
	verify func(context.Context, *ReadForwarder, RequestPointer, Pointer) (Pointer, error),
) *readProcedure {
	procedure := &readProcedure{
		code: code, path: path,
		newRequest:   func() proto.Message { return RequestPointer(new(Request)) },
		newResponse:  func() proto.Message { return Pointer(new(Response)) },
		wrapResponse: func(m proto.Message) connect.AnyResponse { return connect.NewResponse((*Response)(m.(Pointer))) },
		serveRequest: func(ctx context.Context, s *Server, request proto.Message) (proto.Message, error) {
			return serve(s, ctx, request.(RequestPointer))
		},
	}
	if verify != nil {
		procedure.verifyResponse = func(
			ctx context.Context, f *ReadForwarder, request, response proto.Message,
		) (proto.Message, error) {
			return verify(ctx, f, request.(RequestPointer), response.(Pointer))
		}
	}
	return procedure
}

func findReadProcedure(path string) *readProcedure {
	if index := slices.IndexFunc(readProcedures, func(p *readProcedure) bool { return p.path == path }); index >= 0 {
		return readProcedures[index]
	}
	return nil
}

// canForward reports whether another site's answer to message can be checked. The proof of a state shows its height, but
// not that it is the latest, so the request must name a minimum height. The SDKs take that from a freshness proof.
func canForward(message proto.Message) bool {
	switch request := message.(type) {
	case *apiv1.GetFreshnessProofRequest:
		return len(request.GetNonce()) == len(chain.Hash{})
	case *apiv1.GetOperationStatusRequest, *apiv1.FindConsumedIdsRequest:
		return true // A receipt does not age, and the servers that confirm an answer pass their own read barriers.
	case *apiv1.GetBlockRequest:
		if !request.GetHeaderOnly() || request.GetHeight() != 0 {
			return request.GetHeaderOnly()
		}
	case *apiv1.GetAccountRequest:
		if !request.GetWithProof() {
			return false
		}
	}
	request, isStateRequest := message.(stateRequest)
	return isStateRequest && request.GetMinHeight() > 0 && request.GetMaxStalenessMs() == 0
}

func (p *readProcedure) encodeRequest(client *caller, request proto.Message, omitsProof bool, chunks chunkHashes) []byte {
	w := codec.Writer{Buffer: []byte{p.code}}
	w.PutBool(omitsProof)
	w.PutString8(client.signer)
	w.PutFixed(client.key[:])
	chunks.encodeTo(&w)
	body := bytes.NewBuffer(w.Buffer)
	// The spellings of an ID differ only in their padding. No step fails for a decoded message and a buffer.
	encoded, _ := proto.Marshal(request)
	writer, _ := flate.NewWriter(body, flate.BestSpeed)
	_, _ = writer.Write(encoded)
	_ = writer.Close()
	return body.Bytes()
}

func decodeReadRequest(body []byte) (procedure *readProcedure, request proto.Message, header readHeader, err error) {
	r := codec.NewReader(body)
	code := r.ReadUint8()
	header = readHeader{omitsProof: r.ReadBool(), signer: r.ReadString8()}
	r.ReadInto(header.key[:])
	header.chunks = readChunkHashes(r)
	index := slices.IndexFunc(readProcedures, func(p *readProcedure) bool { return p.code == code })
	if index < 0 || r.GetError() != nil {
		return nil, nil, header, errors.New("body has no known procedure code or no valid header")
	}
	procedure = readProcedures[index]
	deflated := bytes.NewReader(body[r.GetOffset():])
	encoded, err := io.ReadAll(io.LimitReader(flate.NewReader(deflated), wire.MaxReadBodyBytes))
	if err == nil && len(encoded) == wire.MaxReadBodyBytes {
		err = errors.New("request is too large")
	}
	request = procedure.newRequest()
	return procedure, request, header, errors.Join(err, proto.Unmarshal(encoded, request))
}

func (p *readProcedure) decodeResponse(body []byte) (proto.Message, error) {
	if len(body) == 0 {
		return nil, errNoAnswer
	}
	response := p.newResponse()
	return response, proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(body[1:], response)
}

// HandleReadRequest serves the read of a validator in a slow site, within the limits of one signer. It does not block.
func (f *ReadForwarder) HandleReadRequest(peer string, call wire.ReadCall) {
	s := f.server
	name := "validator " + peer
	c := &caller{signer: name, quota: s.getQuota(name, keyHolder{})}
	if s.chargeRequest(c.quota) != nil || !c.quota.servedSlots.TryAcquire(1) {
		return
	}
	go func() {
		defer c.quota.servedSlots.Release(1)
		defer s.reads.memory.release(c)
		ctx, cancel := context.WithTimeout(context.WithValue(f.running, callerContextKey{}, c), forwardedReadTimeout)
		defer cancel()
		s.backend.Peers.SendResponse(peer, wire.ReadCall{ID: call.ID, Body: serveForwardedRead(ctx, s, call.Body)})
	}()
}

func serveForwardedRead(ctx context.Context, s *Server, requestBody []byte) (responseBody []byte) {
	procedure, request, header, err := decodeReadRequest(requestBody)
	if err != nil || !canForward(request) {
		return nil
	}
	response, err := procedure.serveRequest(ctx, s, request)
	if err != nil || !reduceResponse(request, response, header.omitsProof) {
		return nil
	}
	// This follows the read, so the key is valid in a state that is at least as recent as the answer's.
	if header.signer != "" && !s.backend.Ledger.CheckReader(header.signer, header.key) {
		return nil
	}
	if proof := findProofField(response); proof != nil && len(header.chunks.hashes) > 0 {
		*proof = header.chunks.encodeDelta(*proof)
	}
	responseBody, err = proto.MarshalOptions{Deterministic: true}.MarshalAppend([]byte{1}, response)
	if err != nil || len(responseBody) > wire.MaxReadBodyBytes {
		return nil
	}
	return responseBody
}

// reduceResponse removes what the forwarder derives from a proof. With omitsProof it also removes what depends on the
// server's height, so that the servers' answers are equal, and reports false for an answer that has a proof.
func reduceResponse(request, message proto.Message, omitsProof bool) bool {
	var requestedTip *apiv1.Tip
	if bounded, isBounded := request.(stateRequest); isBounded {
		requestedTip = &apiv1.Tip{Height: bounded.GetMinHeight()}
	}
	switch response := message.(type) {
	case *apiv1.ListMembersResponse:
		response.Members = nil
	case *apiv1.ListHoldsResponse:
		response.Holds = nil
	case *apiv1.FindConsumedIdsResponse:
		response.Tip = requestedTip
		return true
	case *apiv1.GetPaymentStateResponse:
		return reduceResponse(request, response.GetOperationStatus(), omitsProof)
	case *apiv1.GetOperationStatusResponse:
		if len(response.GetReceipt()) > 0 {
			response.Operation = nil
			break
		}
		response.Tip = requestedTip
		response.Message = "the validators of other sites have pruned the ID's record or its block"
		if response.GetState() == apiv1.State_STATE_PENDING {
			response.Message = "outcome unknown: the validators of other sites know no operation with this ID; " +
				"it may still execute, and only a cancel with the same creation time gives a definite answer"
		}
		return true
	}
	return !omitsProof
}
