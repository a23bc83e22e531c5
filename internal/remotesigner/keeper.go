package remotesigner

import (
	"crypto"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/crypto/externalkey"
	"github.com/wickerline/wickerline/internal/crypto/pkcs11"
	"github.com/wickerline/wickerline/internal/node/transport"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/voter"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// maxHeightLead bounds the heights in the log. A validator signs at most a few dozen above its applied height.
	maxHeightLead = 256
	// maxHeldVotes bounds the rounds in the log, so that its export fits maxResponseBytes with a lock at each height.
	maxHeldVotes = 200_000
	// maxUnsyncedRequests bounds the records in memory while the validator asks for no ballot.
	maxUnsyncedRequests = 100
	// reconnectPeriod is how long a new process must find the session free before it gets it. A standby would otherwise
	// replace a healthy validator whenever the signer has restarted, was paused or was unreachable. The period exceeds
	// TCP's first retransmission of a connection attempt plus the validator's retry interval.
	reconnectPeriod = 1500 * time.Millisecond
)

// errLogFailed ends the signer.
var errLogFailed = errors.New("the signing log has failed")

// isFatal reports whether err ends the signer, because only its operator can correct the cause.
func isFatal(err error) bool {
	return errors.Is(err, errLogFailed) || errors.Is(err, pkcs11.ErrPINRejected)
}

// signFunction signs a message with one consensus key.
type signFunction func(message []byte) (chain.Signature, error)

func newSignFunction(key crypto.Signer) signFunction {
	return func(message []byte) (chain.Signature, error) { return externalkey.SignMessage(key, message) }
}

// keeper decides what is signed, and for whom.
type keeper struct {
	chainID    chain.Hash
	keys       map[chain.PublicKey]signFunction
	publicKeys []chain.PublicKey
	// guards has an element for each of publicKeys.
	guards     [transport.MaxIdentityKeys]keyGuard
	logger     *slog.Logger
	logSampler *rate.Sometimes
	// pinRejection stops all keys, since several may share a token that counts each wrong PIN. It ends the signer.
	pinRejection atomic.Pointer[error]

	// mutex is held for a whole request of the session, so the records that start a session lack nothing that an
	// earlier one has obtained.
	mutex  sync.Mutex
	log    *signinglog.Signer
	holder io.Closer // The session's connection, or nil.
	token  sessionToken
	// isReserved means that an earlier holder may return. firstRequestAt and lastRequestAt bound the series of requests
	// by new processes that have found the session free since.
	isReserved                    bool
	firstRequestAt, lastRequestAt time.Time
	// standbyRefusedAt is when a new process last found the session in use, and standbyHeight its last block.
	standbyRefusedAt time.Time
	standbyHeight    uint64
	// unsyncedRequestCount counts the requests since the last sync. They can only have raised the floor.
	unsyncedRequestCount int
}

func (k *keeper) signMessage(publicKey chain.PublicKey, message []byte) (chain.Signature, error) {
	sign := k.keys[publicKey]
	if sign == nil {
		return chain.Signature{}, fmt.Errorf("the signer does not have the key %s", publicKey)
	}
	if rejection := k.pinRejection.Load(); rejection != nil {
		return chain.Signature{}, *rejection
	}
	startedAt := time.Now()
	signature, err := sign(message)
	if index := slices.Index(k.publicKeys, publicKey); err == nil && index >= 0 {
		k.guards[index].recordSignature(time.Since(startedAt))
	}
	if errors.Is(err, pkcs11.ErrPINRejected) {
		k.pinRejection.Store(&err)
	}
	return signature, err
}

// getTokenDelay returns the time to allow for one signature, beyond callTimeout.
func (k *keeper) getTokenDelay() (delay time.Duration) {
	for index := range k.publicKeys {
		delay = max(delay, k.guards[index].getDelay())
	}
	return delay
}

// signWithTimeout is signMessage for a key that the validator may not need. Ballots have no timeout, since nothing can
// replace their key.
func (k *keeper) signWithTimeout(publicKey chain.PublicKey, message []byte) (chain.Signature, error) {
	sign := func() (chain.Signature, error) { return k.signMessage(publicKey, message) }
	index := slices.Index(k.publicKeys, publicKey)
	if index < 0 {
		return sign()
	}
	return k.guards[index].signWithTimeout(sign)
}

func (k *keeper) signStatement(request statementRequest) (chain.Signature, error) {
	if err := checkStatement(request.message, statementTags...); err != nil {
		return chain.Signature{}, err
	}
	return k.signWithTimeout(request.key, request.message)
}

// checkKeys refuses a session while no key works, so that the validator does not tell its peers that it votes.
func (k *keeper) checkKeys() (failures error) {
	for _, key := range k.publicKeys {
		_, err := k.signWithTimeout(key, []byte(credential.TagAuthorityKey))
		if err == nil || isFatal(err) {
			return err
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

func (k *keeper) openSession(connection io.Closer, request sessionRequest) (sessionResponse, error) {
	if request.chainID != k.chainID {
		return sessionResponse{}, fmt.Errorf("the signer belongs to chain or incarnation %s, not %s; after a fork, both "+
			"the signer and the validator need \"wickerline fork apply\"", k.chainID, request.chainID)
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	isNewProcess := request.previous == sessionToken{} && request.token != k.token
	if k.holder == nil && isNewProcess && !k.admitNewProcess(time.Now()) ||
		k.holder != nil && k.token != request.previous && k.token != request.token {
		if isNewProcess && k.holder != nil {
			k.standbyRefusedAt = time.Now()
			k.standbyHeight = request.storedHeight
		}
		return sessionResponse{}, component.ErrSignerInUse
	}
	// This follows the refusals, so that a standby's requests take none of a token's time.
	if err := k.checkKeys(); err != nil {
		if !isNewProcess {
			k.lastRequestAt = time.Time{} // The previous holder is alive, so the session has not been free.
		}
		return sessionResponse{}, err
	}
	if k.holder != nil && k.holder != connection {
		_ = k.holder.Close()
	}
	k.holder, k.token = connection, request.token
	k.isReserved = true
	k.lastRequestAt = time.Time{}
	return sessionResponse{k.publicKeys, k.log.ExportRecords()}, k.syncLog()
}

// admitNewProcess reports whether new processes have found the session free throughout reconnectPeriod. A gap in their
// requests restarts the period, since the previous holder may not have reached the signer then either.
func (k *keeper) admitNewProcess(now time.Time) bool {
	if now.Sub(k.lastRequestAt) > reconnectPeriod {
		k.firstRequestAt = now
	}
	k.lastRequestAt = now
	return !k.isReserved || now.Sub(k.firstRequestAt) >= reconnectPeriod
}

// releaseToStandby ends the session of connection with component.ErrSignerInUse if a standby with the block at
// minHeight waits. It does not reserve the session, so the standby gets it before the released process has restarted.
func (k *keeper) releaseToStandby(connection io.Closer, minHeight uint64) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.holder != connection || time.Since(k.standbyRefusedAt) > reconnectPeriod || k.standbyHeight < minHeight {
		return nil
	}
	k.logger.Warn("the validator lacks a block that no peer supplies, has stopped for a resolved fork, or its disk " +
		"hangs; passing the session to its standby")
	k.holder = nil
	k.isReserved = false
	return component.ErrSignerInUse
}

// closeSession reports whether connection was the session.
func (k *keeper) closeSession(connection io.Closer) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	wasHolder := k.holder == connection
	if wasHolder {
		k.holder = nil
	}
	return wasHolder
}

func (k *keeper) syncLog() error {
	if _, err := k.log.Sync(); err != nil {
		return fmt.Errorf("%w: %w", errLogFailed, err)
	}
	return nil
}

func (k *keeper) signBallots(
	connection io.Closer, request *component.SigningRequest,
) (results []component.SigningResult, err error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.holder != connection {
		return nil, errors.New("the connection has no session")
	}
	if request.ReportsRollback {
		k.log.MarkRolledBack()
		return nil, k.syncLog()
	}
	for _, ballot := range request.Ballots {
		if err := checkBallotRequest(request, ballot); err != nil {
			return nil, err
		}
	}
	wasLost := k.log.IsLost()
	if wasLost && request.Fence != 0 {
		k.log.SetFence(request.Fence)
	}
	k.log.RecordAppliedHeight(request.AppliedHeight)
	k.log.EndWaiver(request.Fence, request.AppliedHeight)
	results = make([]component.SigningResult, len(request.Ballots))
	for index, ballot := range request.Ballots {
		if results[index], err = k.signBallot(ballot); err != nil {
			return nil, err
		}
	}
	isRepaired := wasLost && !k.log.IsLost()
	if isRepaired {
		k.logger.Info("signing log is clean again", "fence", k.log.GetFence())
	}
	k.unsyncedRequestCount++
	if len(results) == 0 && !isRepaired && k.unsyncedRequestCount < maxUnsyncedRequests {
		return results, nil
	}
	k.unsyncedRequestCount = 0
	return results, k.syncLog()
}

func checkBallotRequest(request *component.SigningRequest, ballot component.BallotRequest) error {
	vote, lock := ballot.Vote, ballot.Lock
	isBlockPrecommit := vote.Step == chain.StepPrecommit && !vote.BlockHash.IsZero()
	switch {
	case len(request.Ballots) > voter.MaxRequestBallots:
		return fmt.Errorf("request has %d ballots; the limit is %d", len(request.Ballots), voter.MaxRequestBallots)
	case vote.Height > request.AppliedHeight+maxHeightLead:
		return fmt.Errorf("height %d is more than %d above the applied height %d",
			vote.Height, maxHeightLead, request.AppliedHeight)
	case isBlockPrecommit != (lock != nil),
		lock != nil && (lock.Height != vote.Height || lock.Round != vote.Round || lock.BlockHash != vote.BlockHash):
		return fmt.Errorf(
			"%s at height %d: exactly a precommit for a block must have its prevotes",
			vote.Step,
			vote.Height,
		)
	case len(ballot.Statement) > 0 && vote.Step != chain.StepPropose:
		return fmt.Errorf("%s at height %d has a compact block", vote.Step, vote.Height)
	case len(ballot.Statement) > 0:
		return checkStatement(ballot.Statement, wire.TagCompactBlock)
	}
	return nil
}

// signBallot returns an error only if the key has failed.
func (k *keeper) signBallot(ballot component.BallotRequest) (result component.SigningResult, err error) {
	vote := ballot.Vote
	if ballot.IsAbstention {
		k.log.Abstain(vote.Height, vote.Round)
		return result, nil
	}
	logged, refusal := k.log.CheckBallot(vote.Ballot)
	if logged == nil && refusal == nil && k.log.CountHeldVotes() >= maxHeldVotes {
		refusal = fmt.Errorf("the signing log holds the limit of %d votes at undecided heights", maxHeldVotes)
	}
	if refusal != nil {
		if !errors.Is(refusal, signinglog.ErrFenced) {
			k.logSampler.Do(func() { k.logger.Warn("ballot refused", "error", refusal) })
		}
		return component.SigningResult{Refusal: refusal.Error()}, nil
	}
	if vote.Signature, err = k.signMessage(ballot.Key, vote.BuildMessage(k.chainID)); err != nil {
		return result, err
	}
	if ballot.Lock != nil {
		k.log.RecordLock(ballot.Lock, ballot.LockHeader)
	}
	k.log.RecordVote(vote)
	if result.Signature = vote.Signature; len(ballot.Statement) > 0 {
		result.StatementSignature, err = k.signMessage(ballot.Key, ballot.Statement)
	}
	return result, err
}
