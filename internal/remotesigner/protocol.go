// Package remotesigner keeps a validator's consensus keys and their signing log in a process of their own. Server is
// that process, and Client the validator's end. docs/operators/remote-signer.md has the guarantees, and
// journal/decisions/clients/remote-signer.md the reasons.
//
// Both ends pin the other's Ed25519 key in TLS 1.3. A connection carries one request at a time. A frame is a 32-bit
// length, a kind or status byte, and a body in the canonical encoding.
package remotesigner

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/validator/component"
)

const (
	// TLS negotiates the protocol. Version 3 is that of release 0.3.0, whose validators a signer still serves. Version 4
	// adds statusDelayed, and its signers sign read statements, so a validator requires it. Version 5 adds kindOpenRelay,
	// and the heights in sessionRequest and kindRequestFailover.
	protocolV3 = "wickerline-signer/3"
	protocolV4 = "wickerline-signer/4"
	protocolV5 = "wickerline-signer/5"

	maxRequestBytes  = 4 << 20
	maxResponseBytes = 64 << 20
	// callTimeout bounds a connection attempt or a round trip, apart from the time that a slow token is known to take.
	callTimeout = 2 * time.Second
	// A session ends after sessionTimeout without a request, so that a standby can replace a frozen validator.
	sessionTimeout    = 3 * time.Second
	heartbeatInterval = sessionTimeout / 6
)

// The first byte of a request.
const (
	// kindOpenSession makes the connection the session. Only that connection may send kindSignBallots.
	kindOpenSession byte = iota + 1
	kindSignBallots
	kindSignStatement
	// kindRequestFailover has a minimum height. If a standby with that height waits, the answer is statusInUse, and the
	// session is that standby's.
	kindRequestFailover
	// kindReportRollback has no body. It is a component.SigningRequest with ReportsRollback.
	kindReportRollback
	// kindOpenRelay has a relayRequest. After statusOK the connection carries the bytes of the other process.
	kindOpenRelay
)

// The first byte of a response. statusFailed and statusInUse precede a text, and the server then closes the connection.
const (
	statusOK byte = iota
	statusFailed
	statusInUse
	// statusDelayed may precede the response once. Its body is the milliseconds, as u32, that a slow token will add.
	statusDelayed
)

// sessionToken identifies a session. A client draws it at random.
type sessionToken [16]byte

// sessionRequest opens the session token. It may replace the session previous, which is zero in a new process.
type sessionRequest struct {
	chainID         chain.Hash
	previous, token sessionToken
	// storedHeight is the last block of a standby, or unknownHeight, which is not encoded.
	storedHeight uint64
}

// unknownHeight satisfies every request for a failover.
const unknownHeight = math.MaxUint64

// readOptionalHeight reads a last field that only protocol 5 has.
func readOptionalHeight(r *codec.Reader, defaultHeight uint64) uint64 {
	if r.CountRemainingBytes() == 0 {
		return defaultHeight
	}
	return r.ReadUint64()
}

func (s sessionRequest) EncodeTo(w *codec.Writer) {
	s.chainID.EncodeTo(w)
	w.PutFixed(s.previous[:])
	w.PutFixed(s.token[:])
	if s.storedHeight != unknownHeight {
		w.PutUint64(s.storedHeight)
	}
}

func readSessionRequest(r *codec.Reader) (s sessionRequest) {
	s.chainID = chain.ReadHash(r)
	r.ReadInto(s.previous[:])
	r.ReadInto(s.token[:])
	s.storedHeight = readOptionalHeight(r, unknownHeight)
	return s
}

type sessionResponse struct {
	keys    []chain.PublicKey
	records []byte
}

func (s sessionResponse) EncodeTo(w *codec.Writer) {
	codec.PutList(w, s.keys)
	w.PutBytes32(s.records)
}

func readSessionResponse(r *codec.Reader) sessionResponse {
	return sessionResponse{codec.ReadList(r, len(chain.PublicKey{}), chain.ReadPublicKey), r.ReadBytes32()}
}

type statementRequest struct {
	key     chain.PublicKey
	message []byte
}

func (s statementRequest) EncodeTo(w *codec.Writer) {
	s.key.EncodeTo(w)
	w.PutBytes32(s.message)
}

func readStatementRequest(r *codec.Reader) statementRequest {
	return statementRequest{chain.ReadPublicKey(r), r.ReadBytes32()}
}

func hasProtocolV4(connection *tls.Conn) bool {
	return connection.ConnectionState().NegotiatedProtocol == protocolV4 || hasProtocolV5(connection)
}

func hasProtocolV5(connection *tls.Conn) bool {
	return connection.ConnectionState().NegotiatedProtocol == protocolV5
}

func encodeSigningRequest(request *component.SigningRequest) []byte {
	var w codec.Writer
	w.PutUint64(request.AppliedHeight)
	w.PutUint64(request.Fence)
	w.PutUint32(uint32(len(request.Ballots)))
	for _, ballot := range request.Ballots {
		ballot.Key.EncodeTo(&w)
		if w.PutBool(ballot.IsAbstention); ballot.IsAbstention {
			w.PutUint64(ballot.Vote.Height)
			w.PutInt32(ballot.Vote.Round)
			continue
		}
		ballot.Vote.EncodeTo(&w)
		if w.PutBool(ballot.Lock != nil); ballot.Lock != nil {
			ballot.Lock.EncodeTo(&w)
		}
		w.PutBytes32(ballot.Statement)
		w.PutBool(ballot.LockHeader != nil)
		if ballot.LockHeader != nil {
			ballot.LockHeader.EncodeTo(&w)
		}
	}
	return w.Buffer
}

func readSigningRequest(r *codec.Reader) *component.SigningRequest {
	return &component.SigningRequest{
		AppliedHeight: r.ReadUint64(), Fence: r.ReadUint64(),
		Ballots: codec.ReadList(r, len(chain.PublicKey{}), readBallotRequest),
	}
}

func readBallotRequest(r *codec.Reader) component.BallotRequest {
	ballot := component.BallotRequest{Key: chain.ReadPublicKey(r), IsAbstention: r.ReadBool()}
	if ballot.IsAbstention {
		if ballot.Vote.Height, ballot.Vote.Round = r.ReadUint64(), r.ReadInt32(); ballot.Vote.Round < 0 ||
			ballot.Vote.Round > chain.MaxRound {
			r.Fail("abstention has round %d; expected 0 to %d", ballot.Vote.Round, chain.MaxRound)
		}
		return ballot
	}
	if ballot.Vote = chain.ReadVote(r); r.ReadBool() {
		ballot.Lock = chain.ReadCertificate(r)
	}
	ballot.Statement = r.ReadBytes32()
	if r.ReadBool() {
		ballot.LockHeader = chain.ReadHeader(r)
	}
	return ballot
}

// encodeResults starts with the digest of their request. Two copies of one machine's memory share a TLS connection,
// and neither may take the other's answer for its own.
func encodeResults(request []byte, results []component.SigningResult) []byte {
	var w codec.Writer
	computeRequestDigest(request).EncodeTo(&w)
	w.PutUint32(uint32(len(results)))
	for _, result := range results {
		w.PutFixed(result.Signature[:])
		w.PutFixed(result.StatementSignature[:])
		w.PutBytes32([]byte(result.Refusal))
	}
	return w.Buffer
}

func decodeResults(request, response []byte) ([]component.SigningResult, error) {
	return codec.Decode(response, func(r *codec.Reader) []component.SigningResult {
		if chain.ReadHash(r) != computeRequestDigest(request) {
			r.Fail("response belongs to another request")
		}
		return codec.ReadList(r, 2*len(chain.Signature{}), func(r *codec.Reader) component.SigningResult {
			return component.SigningResult{
				Signature: chain.ReadSignature(r), StatementSignature: chain.ReadSignature(r),
				Refusal: string(r.ReadBytes32()),
			}
		})
	})
}

func computeRequestDigest(request []byte) chain.Hash {
	return chain.ComputeHash("wickerline/2/signer-request\x00", request)
}

func writeFrame(w io.Writer, first byte, body []byte) error {
	header := binary.BigEndian.AppendUint32(nil, uint32(len(body)))
	_, err := w.Write(slices.Concat(header, []byte{first}, body))
	return err
}

func readFrame(r io.Reader, maxBytes uint32) (first byte, body []byte, err error) {
	var header [5]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return 0, nil, err
	}
	length := binary.BigEndian.Uint32(header[:])
	if length > maxBytes {
		return 0, nil, fmt.Errorf("frame has %d bytes; the limit is %d", length, maxBytes)
	}
	body = make([]byte, length)
	_, err = io.ReadFull(r, body)
	return header[4], body, err
}

// buildTLSConfig returns the configuration of either end, which accepts only peerKeys.
func buildTLSConfig(ownKey *chain.PrivateKey, peerKeys []chain.PublicKey) (*tls.Config, error) {
	certificate, err := credential.BuildCertificate("wickerline", ownKey)
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate}, SessionTicketsDisabled: true,
		NextProtos: []string{protocolV5, protocolV4, protocolV3}, ClientAuth: tls.RequireAnyClientCert,
		InsecureSkipVerify: true, // There is no certificate authority: VerifyConnection pins the key.
		VerifyConnection: func(state tls.ConnectionState) error {
			_, key, err := credential.ReadPeer(state)
			if err == nil && !slices.Contains(peerKeys, key) {
				err = fmt.Errorf("the other end has the TLS key %s; expected one of %v", key, peerKeys)
			}
			return err
		},
	}, err
}
