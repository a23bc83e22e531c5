// Package voter alone decides whether a vote or proposal of this validator may be signed, and whether
// it may leave. It owns the signing log, the queues in front of it and behind it, and the rejoin state.
package voter

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
	"github.com/wickerline/wickerline/internal/storage/waiver"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/peers"
)

// maxQueuedHeights is how far below the tip a message still waits for a slow disk. A late vote shows participation.
const maxQueuedHeights = 256

// Config identifies the signer.
type Config struct {
	// Keys are the firm's consensus keys. The epoch of each height selects the one that signs. They are empty
	// with Environment.RemoteSigner.
	Keys []chain.SigningKey
	// BootNonce is random and differs on every start.
	BootNonce uint64
	Signer    signinglog.Options
}

// Voter signs for one validator. A message passes two queues, which give the durability order:
//
//  1. unsigned: a precommit for a block, and after round 0 a prevote too, waits until the block's data is
//     synced. A lock in the signing log therefore never names a block that a power loss has erased.
//  2. unsent: a signed message waits until the signing log has synced it, and the block log has synced
//     the certificate that it depends on.
type Voter struct {
	*signingState
	heights          []*heightState // The heights in flight, lowest first.
	unsigned, unsent []queuedMessage
}

// signingState is what this process knows of its keys. None of it depends on the tip.
type signingState struct {
	env        *component.Environment
	keys       []chain.SigningKey
	publicKeys []chain.PublicKey
	remote     *remoteSession // nil without a remote signer.
	signer     *signinglog.Signer
	sync       *component.LogSync[signinglog.Sequence]
	delays     *signingDelays
	// Rejoin says at which heights this process may sign.
	Rejoin *Rejoin
}

type heightState struct {
	height     uint64
	self       int // component.NoValidator if the firm is not in the height's epoch.
	keyIndex   int // In publicKeys; negative if the firm lacks the key that the epoch names.
	isSigning  bool
	firstRound int32
	// openSequence covers the certificate that let this height start, and activeSequence its parent's.
	// Messages wait for them, which is what bounds the rejoin fence.
	openSequence, activeSequence blocklog.Sequence
}

type queuedMessage struct {
	component.OwnMessage
	state           *heightState
	signingSequence signinglog.Sequence
}

// Open opens the signing log. The voter signs nothing until Rejoin.StartAttempt has led to a fence.
func Open(env *component.Environment, fs disk.FS, config Config) (*Voter, error) {
	config.Signer.IsReplica = env.RemoteSigner != nil
	log, err := signinglog.Open(fs, env.GetIncarnation().GetID(), config.Signer)
	if err != nil {
		return nil, fmt.Errorf("open signing log: %w", err)
	}
	waivedHeight, err := waiver.ReadWaivedHeight(fs, int(env.PipelineDepth))
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	waivedHeight = max(waivedHeight, env.GetIncarnation().GetKeptHeight()) // Those votes are in an earlier log.
	delays := new(signingDelays)
	sync := &component.LogSync[signinglog.Sequence]{
		Environment: env, Name: "signing log", Sync: log.Sync,
		BuildEvent: func(duration time.Duration) event.Event {
			if env.RemoteSigner == nil {
				delays.addSample(duration)
			}
			return event.SigningLogSynced{Duration: duration}
		},
	}
	var publicKeys []chain.PublicKey
	for _, key := range config.Keys {
		publicKeys = append(publicKeys, key.GetPublicKey())
	}
	var remote *remoteSession
	if env.RemoteSigner != nil {
		remote = &remoteSession{signer: env.RemoteSigner, failure: errors.New("the validator is starting")}
		publicKeys = env.RemoteSigner.ListKeys()
	}
	return &Voter{signingState: &signingState{
		publicKeys: publicKeys,
		remote:     remote,
		env:        env,
		keys:       config.Keys,
		signer:     log,
		sync:       sync,
		delays:     delays,
		Rejoin: &Rejoin{
			env:          env,
			keys:         publicKeys,
			remote:       remote,
			signer:       log,
			sync:         sync,
			nextNonce:    config.BootNonce,
			waivedHeight: waivedHeight,
		},
	}}, nil
}

// Close releases the signing log. No background job may still be running.
func (v *Voter) Close() error { return v.signer.Close() }

// GetFloor returns a height that the validator had applied when the signing log last recorded one.
func (v *Voter) GetFloor() uint64 { return v.signer.GetFloor() }

// GetLossRecovery returns the recovery of the signing log from read errors.
func (v *Voter) GetLossRecovery() *signinglog.LossRecovery { return v.signer.Recovery }

// RecordBlockLoss records durably, before the rejoin starts, that the key's earlier ballots are not all known, unless
// loss is empty. With a remote signer they are, whatever this validator's disk has lost. A loss that only read errors
// have caused ends once no segment is retained.
func (v *Voter) RecordBlockLoss(loss string, retained blocklog.RetainedSegments) (err error) {
	switch {
	case v.remote != nil:
		return nil
	case loss != "" && retained.ExplainsLoss:
		v.signer.Recovery.MarkBlocksUnreadable(loss)
	case loss != "":
		v.signer.MarkLost(loss)
	case retained.Count == 0:
		v.signer.Recovery.MarkBlocksRecovered()
	}
	v.signer.Recovery.AddUnreadableFiles(retained.UnreadablePaths)
	if v.sync.Synced, err = v.signer.Sync(); err != nil {
		return fmt.Errorf("sync signing log: %w", err)
	}
	return nil
}

// Renew returns a voter for the same keys that has no heights and no queued messages. v must be idle and is unusable
// afterwards.
func (v *Voter) Renew() *Voter { return &Voter{signingState: v.signingState} }

// IsIdle reports whether no call to a remote signer runs. Its results would be missing from a renewed voter's heights.
func (v *Voter) IsIdle() bool { return v.remote == nil || !v.remote.isCalling }

// MoveWindow drops the decided heights and opens those that follow the tip of view. It returns the
// logged locks of the heights that it opens.
func (v *Voter) MoveWindow(view component.View) (locks []*chain.Certificate) {
	v.heights = slices.DeleteFunc(v.heights, func(state *heightState) bool { return state.height <= view.Height })
	isExpired := func(message queuedMessage) bool { return message.state.height+maxQueuedHeights < view.Height }
	v.unsigned = slices.DeleteFunc(v.unsigned, isExpired)
	v.unsent = slices.DeleteFunc(v.unsent, isExpired)
	for uint64(len(v.heights)) < v.env.PipelineDepth {
		state := &heightState{height: view.Height + uint64(len(v.heights)) + 1, openSequence: view.TipSequence}
		state.keyIndex = -1
		epoch := view.Epochs.GetAt(state.height)
		if state.self = component.FindIndex(epoch, v.env.Name); state.self != component.NoValidator {
			state.keyIndex = slices.Index(v.publicKeys, epoch.Validators[state.self].ConsensusKey)
		}
		if lock := v.signer.GetLock(state.height); lock != nil {
			locks = append(locks, lock)
		}
		v.heights = append(v.heights, state)
	}
	v.heights[0].activeSequence = view.TipSequence
	return locks
}

func (v *Voter) findHeight(height uint64) *heightState {
	for _, state := range v.heights {
		if state.height == height {
			return state
		}
	}
	return nil
}

// UpdateSigning starts or stops signing at each height in flight, as the rejoin state allows, and
// returns the changes.
func (v *Voter) UpdateSigning(view component.View) (changes []component.SigningChange) {
	for _, state := range v.heights {
		firstRound, isAllowed := v.Rejoin.findFirstRound(view, state.height)
		if isAllowed = isAllowed &&
			state.keyIndex >= 0; isAllowed != state.isSigning ||
			isAllowed && firstRound != state.firstRound {
			state.isSigning, state.firstRound = isAllowed, firstRound
			changes = append(changes, component.SigningChange{
				Height: state.height, IsSigning: isAllowed,
				FirstRound: firstRound, AbstainedRounds: v.signer.CountAbstainedRounds(state.height),
				LoggedVotes: v.signer.ListVotes(state.height), Lock: v.signer.GetLock(state.height),
				LockHeader: v.signer.GetLockHeader(state.height),
			})
		}
	}
	return changes
}

// RepeatVotes queues logged votes of the heights in flight to leave again.
func (v *Voter) RepeatVotes(votes []chain.Vote) {
	for _, vote := range votes {
		v.unsent = append(
			v.unsent,
			queuedMessage{component.OwnMessage{Vote: vote}, v.findHeight(vote.Height), v.sync.Requested},
		)
	}
}

// QueueMessages queues unsigned messages of the heights in flight.
func (v *Voter) QueueMessages(messages []component.OwnMessage) {
	for _, message := range messages {
		v.unsigned = append(v.unsigned, queuedMessage{OwnMessage: message, state: v.findHeight(message.Vote.Height)})
	}
}

// ReleaseMessages signs in order what no longer waits for block data, and returns the signed messages
// that may leave now.
func (v *Voter) ReleaseMessages(view component.View) (released []component.OwnMessage) {
	if v.env.GetFailure() != nil {
		return nil
	}
	if v.remote != nil {
		v.signRemotely(view)
	} else {
		v.signLocally(view)
	}
	v.unsent = slices.DeleteFunc(v.unsent, func(message queuedMessage) bool {
		isReleased := message.state.isSigning && v.isDurable(view, message)
		if isReleased {
			v.env.Emit(describeRelease(message.OwnMessage))
			released = append(released, message.OwnMessage)
		}
		return isReleased || !message.state.isSigning
	})
	return released
}

func (v *Voter) canSignNext(view component.View) bool {
	return len(v.unsigned) > 0 && v.unsigned[0].DataSequence <= view.SyncedSequence && !v.isLogHung()
}

// takeUnsigned removes the first unsigned message, and reports whether the fences allow it.
func (v *Voter) takeUnsigned(view component.View) (message queuedMessage, isAllowed bool) {
	message, v.unsigned = v.unsigned[0], v.unsigned[1:]
	state := message.state
	return message, state.isSigning && state.height > view.Height &&
		(message.IsAbstention || message.Vote.Round >= state.firstRound)
}

func (v *Voter) signLocally(view component.View) {
	for v.canSignNext(view) {
		switch message, isAllowed := v.takeUnsigned(view); {
		case !isAllowed:
		case message.IsAbstention:
			message.signingSequence = v.signer.Abstain(message.state.height, message.Vote.Round)
			v.queueForSync(message)
		default:
			v.signMessage(message)
		}
	}
}

func describeRelease(message component.OwnMessage) event.Event {
	if message.IsAbstention {
		return event.AbstentionSent{Height: message.Vote.Height, Round: message.Vote.Round}
	}
	return event.VoteSent{Ballot: message.Vote.Ballot}
}

func (v *Voter) signMessage(message queuedMessage) {
	ballot := message.Vote.Ballot
	if message.Lock != nil {
		v.signer.RecordLock(message.Lock, message.LockHeader)
	}
	var err error
	if message.Vote, message.signingSequence, err = v.signer.Sign(
		v.keys[message.state.keyIndex],
		message.state.self,
		ballot,
	); err != nil {
		v.env.Emit(event.SignerRefused{Ballot: ballot, Err: err})
		return
	}
	v.env.Emit(event.VoteSigned{Ballot: ballot})
	v.queueForSync(message)
}

func (v *Voter) queueForSync(message queuedMessage) {
	v.unsent = append(v.unsent, message)
	v.sync.RequestSync(message.signingSequence)
}

// isDurable reports whether everything that must precede message is synced.
func (v *Voter) isDurable(view component.View, message queuedMessage) bool {
	state, vote := message.state, message.Vote
	if message.IsAbstention {
		vote.Step = chain.StepPrecommit // It passes its round likewise.
	}
	if message.signingSequence > v.sync.Synced || state.openSequence > view.SyncedSequence {
		return false
	}
	isEarlyStep := vote.Round == 0 && vote.Step != chain.StepPrecommit
	if view.Epochs.GetAt(state.height).Parameters.GetProtocol().ChainsPrecommits {
		isEarlyStep = vote.Round == 0 || vote.Round == 1 && vote.Step != chain.StepPrecommit
	}
	return isEarlyStep || state.height <= view.Height+1 && state.activeSequence <= view.SyncedSequence
}

// CheckOwnSignature passes this validator's vote in group, at a height in flight, to Rejoin.CheckOwnVote.
// It charges sender, if there is one, for a forgery.
func (v *Voter) CheckOwnSignature(view component.View, sender *peers.Source, group *chain.Certificate) {
	state := v.findHeight(group.Height)
	if state == nil || state.self == component.NoValidator || !group.Signers.Has(state.self) ||
		v.signer.HasSigned(group.Ballot) {
		return
	}
	votes := group.ListVotes()
	own := votes[slices.IndexFunc(votes, func(vote chain.Vote) bool { return vote.Validator == state.self })]
	if v.Rejoin.CheckOwnVote(view, own) && sender != nil {
		sender.ChargeUselessChecks(view.Now, 1)
	}
}

// IsSigning reports whether the validator votes at the height after the tip, from round 0.
func (v *Voter) IsSigning() bool {
	return len(v.heights) > 0 && v.heights[0].isSigning && v.heights[0].firstRound == 0
}

// IsSigningDurably reports whether the validator votes at the height after the tip, and would after a restart.
func (v *Voter) IsSigningDurably() bool {
	return v.IsSigning() && v.Rejoin.isLogClean() && !v.remote.isFailing() && !v.isLogHung()
}

// IsLogLost reports whether the signing log may lack ballots that the key has signed.
func (v *Voter) IsLogLost() bool { return !v.Rejoin.isLogClean() }

// DescribeSigning returns why IsSigningDurably is false and what to do, or "".
func (v *Voter) DescribeSigning(view component.View) string {
	firstRound, hasRoundFence := v.Rejoin.findRoundFence(view.Height + 1)
	switch {
	case v.IsSigningDurably():
		return ""
	case v.isLogHung():
		return fmt.Sprintf("a sync of the signing log has not returned for over %s: check the disk", hungSyncTime)
	case v.IsSigning() && !v.remote.isFailing():
		return "the chain has passed the fence; the signing log is being marked clean"
	case v.Rejoin.phase == phaseDuplicate:
		return "another process signs with this consensus key: stop one of them, then restart the other"
	case view.Self == component.NoValidator:
		return fmt.Sprintf("firm %s is not in the validator set of epoch %d", v.env.Name, view.Epoch.Number)
	case !slices.Contains(v.publicKeys, view.Epoch.Validators[view.Self].ConsensusKey):
		return fmt.Sprintf("the validator set names consensus key %s, which is not in %s",
			view.Epoch.Validators[view.Self].ConsensusKey, v.describeKeyLocation())
	case v.DescribeSignerFailure() != "":
		return v.DescribeSignerFailure()
	case view.Height < v.env.GetIncarnation().GetKeptHeight():
		return fmt.Sprintf("catching up: the restart record keeps the blocks through height %d",
			v.env.GetIncarnation().GetKeptHeight())
	case !v.remote.coversHeight(view.Height + 1):
		return fmt.Sprintf("catching up: the remote signer signs only above height %d", v.remote.floor)
	case hasRoundFence && v.signer.IsLost():
		return fmt.Sprintf(
			"the signing log is lost (%s): for a few blocks this validator votes only in rounds that it "+
				"cannot have signed, which at height %d start with round %d",
			v.signer.GetLossReason(),
			view.Height+1,
			firstRound,
		)
	case hasRoundFence:
		return fmt.Sprintf(
			"rejoining: for a few blocks this validator votes only in rounds that it cannot have signed, "+
				"which at height %d start with round %d",
			view.Height+1,
			firstRound,
		)
	case v.signer.IsLost():
		return fmt.Sprintf(
			"the signing log is lost (%s): this validator votes again once the others have committed a few "+
				"further blocks without it; if they cannot, follow the runbook for lost signing logs",
			v.signer.GetLossReason(),
		)
	case v.Rejoin.fence == 0:
		return "waiting for answers from more than two thirds of stake, and catching up to their height"
	}
	return fmt.Sprintf("rejoining: this validator votes again above height %d", view.Fence)
}
