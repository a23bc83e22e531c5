package component

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// OwnMessage is a vote or proposal of this validator. The pipeline asks for it with only the ballot of
// Vote, and the voter returns it signed once it may leave.
type OwnMessage struct {
	Vote chain.Vote
	// DataSequence covers the voted block in the block log, if the vote waits for that.
	DataSequence blocklog.Sequence
	// Lock holds the prevotes behind a precommit for a block.
	Lock *chain.Certificate
	// LockHeader is that block's header under protocol 2, and otherwise nil.
	LockHeader *chain.Header
	// Proposal is set for chain.StepPropose.
	Proposal *wire.Proposal
	// IsAbstention means that nothing is signed, and that Vote holds only a height and a round.
	IsAbstention bool
}

// SigningChange tells the pipeline that the voter has started or stopped signing at Height, or has a new round fence.
type SigningChange struct {
	Height    uint64
	IsSigning bool
	// FirstRound is the round fence.
	FirstRound int32
	// AbstainedRounds, LoggedVotes, Lock and LockHeader are the signing log's records of Height.
	AbstainedRounds int32
	LoggedVotes     []chain.Vote
	Lock            *chain.Certificate
	LockHeader      *chain.Header
}
