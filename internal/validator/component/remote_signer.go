package component

import (
	"errors"
	"time"

	"github.com/wickerline/wickerline/chain"
)

// ErrSignerInUse means that another process of this validator holds the remote signer's session.
var ErrSignerInUse = errors.New("another process of this validator holds the remote signer's session")

// MaxFailoverDelay is the longest time for which a validator that makes no progress keeps the session of its
// RemoteSigner before it asks for a failover.
const MaxFailoverDelay = 20 * time.Second

// RemoteSigner holds the consensus keys and their signing log in another process. Every method but ListKeys blocks,
// so it is called only in a job of Environment.RunAsync.
type RemoteSigner interface {
	ListKeys() []chain.PublicKey
	// OpenSession ends this process's session, if any, and returns the signer's exported signing records. Until the
	// new session fails, nobody else has a ballot signed.
	OpenSession() (records []byte, err error)
	// SignBallots returns one result for each ballot of request, once the signer has synced them. An error ends the
	// session, and any of the ballots may have been signed.
	SignBallots(request *SigningRequest) ([]SigningResult, error)
	// SignStatement signs a message that needs no log, such as a skip request.
	SignStatement(key chain.PublicKey, message []byte) (chain.Signature, error)
}

// SigningRequest is one round trip to a RemoteSigner.
type SigningRequest struct {
	// AppliedHeight is durably committed, so the signer may drop its records and sign nothing through it.
	AppliedHeight uint64
	// Fence, if not 0, is a height fence that was found after the session opened. A lost or waived log needs one.
	Fence   uint64
	Ballots []BallotRequest
	// RequestsFailover means that the validator lacks a block that only another process with these keys may have, or
	// may be on an abandoned branch. If one stands by, the signer signs nothing and fails with ErrSignerInUse.
	RequestsFailover bool
	// MinStandbyHeight restricts that request to a standby that has the block at this height, or has not said.
	MinStandbyHeight uint64
	// ReportsRollback means that the session's records have caused signer.ErrRolledBack. The signer marks its log lost,
	// and ignores the other fields.
	ReportsRollback bool
}

// BallotRequest is an OwnMessage for a RemoteSigner.
type BallotRequest struct {
	Key          chain.PublicKey
	Vote         chain.Vote // Without a signature.
	Lock         *chain.Certificate
	LockHeader   *chain.Header
	IsAbstention bool
	// Statement, if not empty, is signed with the ballot. It is the compact block of a proposal.
	Statement []byte
}

// SigningResult answers a BallotRequest.
type SigningResult struct {
	Signature, StatementSignature chain.Signature
	// Refusal is why the signing log did not allow the ballot, or "".
	Refusal string
}
