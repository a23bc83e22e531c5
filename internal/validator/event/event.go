// Package event defines what a validator's components report. The log, the counters and the
// simulator's checkers all consume these values, so none of them depends on another's wording.
package event

import (
	"time"

	"github.com/wickerline/wickerline/chain"
)

// Event is a value of one of this package's struct types.
type Event any

// Events of peers.
type (
	// MessageRejected reports a malformed or invalid message. IsThrottled marks those that follow
	// another of the same peer too closely to be logged.
	MessageRejected struct {
		Peer        string
		Err         error
		IsThrottled bool
	}
	// PeerSuspected reports a validator of the own site that has not answered this validator's probe.
	PeerSuspected struct{ Peer string }
	// LinkChanged reports that this validator's probes have found the link to Site slow or cut, or recovered.
	LinkChanged struct {
		Site   string
		IsSlow bool
	}
	// SlowLinksDeclared reports that this validator has found that its links do not carry the chain, or do so again.
	SlowLinksDeclared struct{ IsDeclared bool }
	// SiteStateChanged reports that Site is now "normal", or slow and either "bypassed" or "needed" by the quorum.
	SiteStateChanged struct{ Site, State string }
	// ForwardingChanged reports that the clients' batches now go to validators of other sites, or no longer do.
	ForwardingChanged struct{ IsActive bool }
	// ForwardTimedOut reports forwarded batches that are sent again, to another validator.
	ForwardTimedOut struct{}
	// DirectExchangeStarted reports that the relays have lost votes at Height, so this validator bypasses them.
	DirectExchangeStarted struct{ Height uint64 }
	// BatchesPulled reports a request for batches that a peer has reported.
	BatchesPulled struct{ Count int }
	// BatchesTakenOver reports batches that a backup carries because their carrier is overdue.
	BatchesTakenOver struct{ Count int }
	// PeerFaulty reports a peer that vouched for an invalid signature.
	PeerFaulty struct{ Peer string }
)

// Events of the block log and the ledger.
type (
	// BlockLogDamaged reports, at start, that the block log has lost synced records.
	BlockLogDamaged struct{}
	// BlockLogSynced reports a completed sync.
	BlockLogSynced struct{ Duration time.Duration }
	// BlockDecided reports a new tip, from consensus or from catch-up.
	BlockDecided struct {
		Height     uint64
		BatchBytes int
	}
	// BlockApplied reports a block that clients may now see.
	BlockApplied struct{ *chain.CommittedBlock }
	// BranchDisputed reports that the validator answers no client, since its peers name a kept block that it lacks.
	BranchDisputed struct{}
	// ForkDetected reports, and again for each lower height, that both blocks are certified at Height.
	ForkDetected struct {
		Height      uint64
		BlockHashes [2]chain.Hash
	}
	// EpochScheduled reports an epoch that a decided block starts.
	EpochScheduled struct{ *chain.Epoch }
)

// Events of the voter.
type (
	// SigningLogSynced reports a completed sync.
	SigningLogSynced struct{ Duration time.Duration }
	// SigningLogLost reports that the log may lack ballots that the key has signed.
	SigningLogLost struct{ Reason string }
	// SigningLogOutdated reports a vote at or below Fence that the log lacks.
	SigningLogOutdated struct {
		Reason string
		Fence  uint64
	}
	// SigningLogClean reports that the chain has passed the fence of a lost log, durably.
	SigningLogClean struct{ Fence uint64 }
	// DuplicateInstance reports that another process signs with this validator's key.
	DuplicateInstance struct{ Reason string }
	// Rejoined reports that the validator signs above Fence.
	Rejoined struct{ Height, Fence uint64 }
	// RoundFenceSet reports that the validator votes at Height, which is not above its fence, from FirstRound.
	RoundFenceSet struct {
		Height     uint64
		FirstRound int32
	}
	// AbstentionSent reports an abstention as it leaves.
	AbstentionSent struct {
		Height uint64
		Round  int32
	}
	// Resumed reports that the validator signs from its log, without a fence, at heights of protocol 1.
	Resumed struct{ Height uint64 }
	// ReadsServedInStall reports that the validator answers clients although it cannot rejoin.
	ReadsServedInStall struct{ Height uint64 }
	// SignerRefused reports a ballot that the signing log did not allow.
	SignerRefused struct {
		chain.Ballot
		Err error
	}
	// VoteSigned reports a vote or proposal that is logged and has yet to be synced.
	VoteSigned struct{ chain.Ballot }
	// VoteSent reports a vote or proposal as it leaves.
	VoteSent struct{ chain.Ballot }
)

// Events of the pipeline.
type (
	// HeightDecided reports a height that consensus, and not catch-up, has decided.
	HeightDecided struct {
		Height uint64
		Round  int32
		// SplitRoundCount counts the last three rounds in which both a block and nil received prevotes.
		SplitRoundCount int
		// FirstProposer is the proposer of round 0, and Proposer the validator that built the block.
		FirstProposer, Proposer string
		TimeMs                  int64
		BatchBytes              int
		// The time from the proposal until the block passed each stage. Precommitted equals Decided if
		// the validator did not precommit. A proposer starts its execution before Arrived, and so does the next one.
		Arrived, Assembled, ExecutionStarted, Executed, Precommitted, Decided time.Duration
	}
	// BlockExecuted reports a proposed or downloaded block that is valid on its parent.
	BlockExecuted struct {
		Height           uint64
		Hash, ParentHash chain.Hash
	}
	// ExecutionStarted reports the work of executing a block, whatever its validity.
	ExecutionStarted struct {
		Batches        []*chain.Batch
		IsInBackground bool
	}
	// ProposerSkipped reports a certificate that lets another candidate propose in place of the scheduled one.
	ProposerSkipped struct {
		Height uint64
		Round  int32
		Name   string
	}
	// SlownessDeclared reports that this validator has declared itself slow, or has withdrawn that.
	SlownessDeclared struct {
		IsSlow       bool
		Lag, SiteLag time.Duration
	}
	// ProposerPenalized reports a validator that this one skips for Duration, because its turns were late or failed.
	ProposerPenalized struct {
		Name     string
		Duration time.Duration
	}
	// BlockInvalid reports a proposed block that breaks a validity rule.
	BlockInvalid struct {
		Height uint64
		Hash   chain.Hash
		Err    error
	}
	// Equivocation reports two conflicting votes of one key.
	Equivocation struct{ chain.Evidence }
	// BatchesFetched reports a request for batches that had not arrived before their proposal.
	BatchesFetched struct{ Count int }
	// Retransmitted reports that an overdue height has repeated its votes.
	Retransmitted struct{ Height uint64 }
)

// Events of catch-up.
type (
	// BlocksRequested reports a request for Count blocks from Height.
	BlocksRequested struct {
		Peer                       string
		Height, Tip, NetworkHeight uint64
		Count                      int
	}
	// BlocksReceived reports the response to such a request.
	BlocksReceived struct {
		Peer   string
		Height uint64
		Count  int
	}
	// BlockDownloaded reports a downloaded block that is about to become the tip.
	BlockDownloaded struct{ Height uint64 }
	// DownloadRejected reports a downloaded block that is malformed or lacks a valid certificate.
	DownloadRejected struct {
		Peer   string
		Height uint64
		Err    error
	}
	// BlockNotServed reports a requested block that could not be read.
	BlockNotServed struct {
		Peer   string
		Height uint64
		Err    error
	}
	// LedgerMissing reports, at start, a ledger whose next block is pruned or skipped.
	LedgerMissing struct{ Height, BaseHeight uint64 }
	// InstallationResumed reports, at start, a snapshot whose installation a crash had interrupted.
	InstallationResumed struct{ Height uint64 }
	// SnapshotNeeded repeats while the validator looks for or downloads a snapshot.
	SnapshotNeeded struct {
		Height uint64
		Detail string
	}
	// SnapshotInstalling reports the start of an installation.
	SnapshotInstalling struct{ Height uint64 }
	// SnapshotInstalled reports that consensus continues above Height.
	SnapshotInstalled struct{ Height uint64 }
)
