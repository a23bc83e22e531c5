package voter

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
)

const (
	sessionRetryInterval = 200 * time.Millisecond
	// idleRequestInterval bounds the time until an idle validator notices that its session has ended.
	idleRequestInterval = component.TickInterval
	// unsyncedRecordLimit bounds the records of the local log that wait for a sync. No vote waits for it.
	unsyncedRecordLimit = 512
	// MaxRequestBallots bounds a component.SigningRequest.
	MaxRequestBallots = 64
	// signerLossPrefix starts the stored reason of a local log that is lost only because the signer's was.
	signerLossPrefix = "at the remote signer, "
)

// remoteSession is the state of a validator whose keys are in a component.RemoteSigner.
//
// The signer serves one session at a time, and each session starts with its records, which the voter adds to the
// local log. So during a session the local log holds every ballot and lock of the keys, whichever process asked for
// them and however this one was restored. Outside a session the voter signs nothing and answers no rejoin request.
type remoteSession struct {
	signer component.RemoteSigner
	isOpen bool
	// hasOpened means that floor, appliedHeight and startHeight are known.
	hasOpened bool
	// startHeight is the local tip when the first session opened.
	startHeight uint64
	// failure is why the session is not open.
	failure error
	// ballotFailure is why the last ballot was not signed, or nil. A session may open although no ballot is signed in it.
	ballotFailure error
	// isCalling means that a call runs. There is one at a time, and waiting ballots share the next.
	isCalling  bool
	nextCallAt time.Duration
	// floor is the higher of both logs' floors when the session opened.
	// Another process may have raised it above the local tip.
	floor uint64
	// appliedHeight is the highest height that a process with these keys had reported as applied by then.
	appliedHeight uint64
	failoverTimer failoverTimer
	// unknownVote is a vote of these keys that the local log lacked, to check again with the signer's records.
	unknownVote *chain.Vote
	// statementRequest, if not nil, waits for the next call.
	statementRequest *statementRequest
}

// coversHeight reports whether the local log holds all that the keys have signed at height. It does without a remote
// signer, for which s is nil.
func (s *remoteSession) coversHeight(height uint64) bool {
	return s == nil || s.isOpen && height > s.floor
}

// mayBeAhead reports whether another process with these keys may have applied a block above height.
func (s *remoteSession) mayBeAhead(height uint64) bool {
	return s != nil && (!s.hasOpened || height < s.appliedHeight)
}

// isFailing reports whether the signer did not sign the last ballot that it was asked for.
func (s *remoteSession) isFailing() bool { return s != nil && s.ballotFailure != nil }

// AdvanceRemoteSigner makes the call to the remote signer that is due without a ballot.
func (v *Voter) AdvanceRemoteSigner(view component.View) {
	switch {
	case v.remote == nil || v.remote.isCalling || !v.env.HasReached(view.Now, v.remote.nextCallAt):
	case v.remote.isOpen:
		v.callRemoteSigner(view, nil)
	default:
		v.openSession()
	}
}

// DescribeSignerFailure returns why the validator gets no signatures from its remote signer, or "". A failed ballot
// counts only while the validator asks for further ones, so that it hides no other cause.
func (v *Voter) DescribeSignerFailure() string {
	switch {
	case v.remote == nil || v.remote.isOpen && (!v.remote.isFailing() || !v.IsSigning()):
		return ""
	case v.remote.isOpen:
		return fmt.Sprintf("the remote signer did not sign the last ballot: %v", v.remote.ballotFailure)
	}
	return fmt.Sprintf("no session with the remote signer: %v", v.remote.failure)
}

func (v *Voter) describeKeyLocation() string {
	if v.remote != nil {
		return "the keys that the remote signer had when this validator started"
	}
	return "the keys directory"
}

func (v *Voter) openSession() {
	v.remote.isCalling = true
	v.env.RunAsync(func() func(component.View) {
		records, err := v.remote.signer.OpenSession()
		return func(view component.View) {
			v.remote.isCalling, v.remote.nextCallAt = false, view.Now+sessionRetryInterval
			if err == nil {
				err = v.importRecords(view, records)
			}
			if v.remote.failure = err; errors.Is(err, component.ErrSignerInUse) {
				// The other process has also taken over the peer connections.
				v.env.RecordFailure(err)
			} else if errors.Is(err, signinglog.ErrRolledBack) {
				v.reportRollback()
			}
		}
	})
}

// reportRollback makes the signer's log lost, so that a standby gets no signature from it either. The session stays
// closed until then, since an applied height would make that log used.
func (v *Voter) reportRollback() {
	v.remote.isCalling = true
	v.env.RunAsync(func() func(component.View) {
		_, err := v.remote.signer.SignBallots(&component.SigningRequest{ReportsRollback: true})
		return func(component.View) {
			v.remote.isCalling = false
			if err != nil {
				v.remote.failure = fmt.Errorf("%w: %w", signinglog.ErrRolledBack, err)
			}
		}
	})
}

func (v *Voter) importRecords(view component.View, records []byte) error {
	knownLocks := make([]*chain.Certificate, len(v.unsigned))
	for index, message := range v.unsigned {
		knownLocks[index] = v.signer.GetLock(message.state.height)
	}
	summary, err := v.signer.ImportRecords(records)
	if err != nil {
		return err
	}
	// The consensus machine chose the waiting prevotes without the imported locks. Nil violates no lock.
	for index := range v.unsigned {
		vote := &v.unsigned[index].Vote
		if lock := v.signer.GetLock(vote.Height); lock != knownLocks[index] && vote.Step == chain.StepPrevote &&
			vote.BlockHash != lock.BlockHash {
			vote.BlockHash = chain.Hash{}
		}
	}
	if !v.remote.hasOpened {
		v.remote.startHeight = view.Height
	}
	v.remote.isOpen = true
	v.remote.hasOpened = true
	v.remote.floor = max(summary.Floor, v.signer.GetFloor())
	v.remote.appliedHeight = max(summary.AppliedHeight, v.remote.floor)
	v.env.Emit(event.SignerSessionOpened{Floor: summary.Floor})
	v.followSignerLoss(summary)
	if v.remote.unknownVote != nil {
		v.Rejoin.CheckOwnVote(view, *v.remote.unknownVote)
		v.remote.unknownVote = nil
	}
	return nil
}

// followSignerLoss makes the local log lost while the signer's is. Another process may have brought the signer past
// its fence since, and this one would otherwise withhold its votes and answers for a loss that has ended. A signer
// whose applied height is below the local floor may be a copy from before the loss.
func (v *Voter) followSignerLoss(summary signinglog.Summary) {
	switch {
	case v.Rejoin.phase == phaseDuplicate:
	case summary.IsLost:
		v.sync.RequestSync(v.signer.MarkLost(signerLossPrefix + summary.LossReason))
		v.remote.ballotFailure = nil // No ballot could clear it before the fence, which the peers need to know.
		v.Rejoin.StartAttempt()
	case strings.HasPrefix(v.signer.GetLossReason(), signerLossPrefix) && summary.AppliedHeight >= v.signer.GetFloor():
		// A signer of release 0.4.0 does not say whether a waiver has ended its loss. Nothing is signed through
		// remote.floor. Until a sync, each session repeats this.
		v.signer.AcceptLoss(0)
		v.env.Emit(event.SigningLogClean{Fence: summary.Floor})
	case summary.IsWaived && !v.signer.IsLost():
		v.signer.AcceptLoss(0)
	}
}

// closeSession stops signing until the next session.
func (r *Rejoin) closeSession(cause error) {
	if r.remote.isOpen {
		r.remote.isOpen = false
		r.remote.failure = cause
		r.remote.nextCallAt = 0
		r.env.Emit(event.SignerSessionEnded{Err: cause})
	}
}

// deferOwnVote reports whether a vote that the local log lacks has yet to be compared with the signer's log. A process
// that was paused does not know that a standby has had the session meanwhile.
func (r *Rejoin) deferOwnVote(vote chain.Vote) bool {
	if r.remote == nil || r.remote.unknownVote != nil {
		return false
	}
	r.remote.unknownVote = &vote
	r.closeSession(fmt.Errorf("a peer holds an unknown %s of this key at height %d", vote.Step, vote.Height))
	return true
}

// signRemotely is signLocally for a remote signer. Messages outlast a session, since the consensus machine asks for
// each only once.
func (v *Voter) signRemotely(view component.View) {
	v.unsigned = slices.DeleteFunc(v.unsigned, func(message queuedMessage) bool {
		return message.state.height <= view.Height
	})
	if !v.remote.isOpen || v.remote.isCalling {
		return
	}
	var messages []queuedMessage
	for len(messages) < MaxRequestBallots && v.canSignNext(view) && !v.unsigned[0].awaitsParentV1(view) {
		message, isAllowed := v.takeUnsigned(view)
		if isAllowed && !message.IsAbstention {
			if _, err := v.signer.CheckBallot(message.Vote.Ballot); err != nil {
				v.env.Emit(event.SignerRefused{Ballot: message.Vote.Ballot, Err: err})
				continue
			}
		}
		if isAllowed {
			message.Vote.Validator = message.state.self
			messages = append(messages, message)
		}
	}
	if len(messages) > 0 {
		v.callRemoteSigner(view, messages)
	}
}

// awaitsParentV1 reports whether m would pass a round of protocol 1 before its parent's certificate is synced.
// After a crash the signer would then hold a round that no rejoin answer of that protocol can express.
func (m *queuedMessage) awaitsParentV1(view component.View) bool {
	passesRound := m.Vote.Step == chain.StepPrecommit || m.Vote.Round > 0
	return passesRound && m.state.activeSequence > view.SyncedSequence &&
		!view.Epochs.GetAt(m.state.height).Parameters.GetProtocol().HasRoundFence
}

// canReportAppliedHeight reports whether peers have answered this process or extended its blocks. Until then these may
// be of an abandoned branch, whose height would raise the signer's floor above the tip of the kept one.
func (r *Rejoin) canReportAppliedHeight(view component.View) bool {
	return r.hasRejoined() || r.isChainBounded || view.Height > r.remote.startHeight
}

func (v *Voter) callRemoteSigner(view component.View, messages []queuedMessage) {
	request := &component.SigningRequest{Fence: v.Rejoin.fence}
	if len(messages) > 0 || v.Rejoin.canReportAppliedHeight(view) {
		request.AppliedHeight = view.AppliedHeight
	}
	request.RequestsFailover = v.remote.failoverTimer.isExpired
	request.MinStandbyHeight = v.remote.failoverTimer.minStandbyHeight
	if v.Rejoin.phase == phaseDuplicate {
		request.Fence = 0 // It bounds nothing while another process signs.
	}
	for _, message := range messages {
		ballot := component.BallotRequest{
			Key: v.publicKeys[message.state.keyIndex], Vote: message.Vote, Lock: message.Lock,
			LockHeader: message.LockHeader, IsAbstention: message.IsAbstention,
		}
		if proposal := message.Proposal; proposal != nil && proposal.Authorization != nil {
			ballot.Statement = proposal.CompactBlock.BuildMessage()
		}
		request.Ballots = append(request.Ballots, ballot)
	}
	v.remote.isCalling, v.remote.nextCallAt = true, view.Now+idleRequestInterval
	startedAt := v.env.Clock.GetMonotonic()
	statementRequest := v.remote.statementRequest
	v.remote.statementRequest = nil
	v.env.RunAsync(func() func(component.View) {
		results, err := v.remote.signer.SignBallots(request)
		return func(view component.View) {
			v.remote.isCalling = false
			if err != nil {
				v.handleCallFailure(view, err, len(messages) > 0)
			} else if slices.ContainsFunc(messages, func(message queuedMessage) bool { return !message.IsAbstention }) {
				v.delays.addSample(view.Now - startedAt)
				v.env.RecordSyncTime(view.Now, "remote signer", view.Now-startedAt)
			}
			switch {
			case view.IsSuspended && len(messages) > 0:
				v.Rejoin.closeSession(errors.New("the validator is suspended")) // The next session has the results.
			case !v.remote.isOpen:
				v.unsigned = append(messages, v.unsigned...)
			default:
				for index, message := range messages {
					v.acceptResult(message, results[index])
				}
			}
			if statementRequest != nil {
				v.answerStatementRequest(view, statementRequest)
			}
		}
	})
}

// handleCallFailure ends the session. The next one opens at once, unless the previous ballot has failed too.
func (v *Voter) handleCallFailure(view component.View, err error, hadBallots bool) {
	v.Rejoin.closeSession(err)
	if errors.Is(err, component.ErrSignerInUse) {
		v.env.RecordFailure(fmt.Errorf("this process has not received a missing block within the failover timeout, "+
			"so it has asked for a failover: %w", err))
	}
	if v.remote.isFailing() {
		v.remote.nextCallAt = view.Now + sessionRetryInterval
	}
	if hadBallots {
		v.remote.ballotFailure = err
	}
}

// acceptResult queues a message that the signer has synced, so it waits for no sync of the local log.
func (v *Voter) acceptResult(message queuedMessage, result component.SigningResult) {
	var sequence signinglog.Sequence
	switch {
	case result.Refusal != "":
		v.remote.ballotFailure = errors.New(result.Refusal)
		v.env.Emit(event.SignerRefused{Ballot: message.Vote.Ballot, Err: v.remote.ballotFailure})
		return
	case message.IsAbstention:
		sequence = v.signer.Abstain(message.state.height, message.Vote.Round)
	default:
		if message.Lock != nil {
			v.signer.RecordLock(message.Lock, message.LockHeader)
		}
		if proposal := message.Proposal; proposal != nil && proposal.Authorization != nil {
			proposal.Authorization.Signature = result.StatementSignature
		}
		v.remote.ballotFailure = nil
		message.Vote.Signature = result.Signature
		sequence = v.signer.RecordVote(message.Vote)
		v.env.Emit(event.VoteSigned{Ballot: message.Vote.Ballot})
	}
	v.unsent = append(v.unsent, message)
	if sequence >= v.sync.Requested+unsyncedRecordLimit {
		v.sync.RequestSync(sequence)
	}
}
