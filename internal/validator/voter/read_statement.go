package voter

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
)

// statementRequest is one call of SignReadStatement.
type statementRequest struct {
	root     chain.Hash
	onResult func(component.View, *chain.ReadStatement)
}

// SignReadStatement signs, for root, a height above which the key has precommitted no block. It calls onResult once,
// with nil if the validator cannot know that height or cannot sign. The caller makes one request at a time.
func (s *signingState) SignReadStatement(
	view component.View, root chain.Hash, onResult func(component.View, *chain.ReadStatement),
) {
	request := &statementRequest{root, onResult}
	if s.remote == nil || !s.remote.isOpen {
		s.answerStatementRequest(view, request)
		return
	}
	// A paused process does not know that a standby has had the session and precommitted further blocks. So the request
	// waits for a call that starts after it, whose success shows that the local log is complete.
	s.remote.statementRequest = request
	s.remote.nextCallAt = min(s.remote.nextCallAt, view.Now)
	s.env.RequestAdvance(view.Now)
}

func (s *signingState) answerStatementRequest(view component.View, request *statementRequest) {
	statement, keyIndex := s.buildReadStatement(view)
	if keyIndex < 0 {
		request.onResult(view, nil)
		return
	}
	message := statement.BuildMessage(s.env.GetIncarnation().GetID(), request.root)
	if s.remote == nil {
		statement.Signature = s.keys[keyIndex].Sign(message)
		request.onResult(view, &statement)
		return
	}
	s.env.RunAsync(func() func(component.View) {
		var err error
		if statement.Signature, err = s.remote.signer.SignStatement(statement.Key, message); err != nil {
			return func(view component.View) { request.onResult(view, nil) }
		}
		return func(view component.View) { request.onResult(view, &statement) }
	})
}

// buildReadStatement returns an unsigned statement and the index of its key, which is negative if there is none. The
// fence covers the precommits that a restored signing log may have lost, and the kept height those of earlier
// incarnations.
func (s *signingState) buildReadStatement(view component.View) (statement chain.ReadStatement, keyIndex int) {
	fence := s.Rejoin.GetFence(view)
	if fence >= component.StandbyFence {
		return statement, -1
	}
	minHeight := max(view.Height, fence, s.env.GetIncarnation().GetKeptHeight())
	statement.Height = max(minHeight, s.signer.GetHighestHeight())
	for statement.Height > minHeight && !s.Rejoin.HasPrecommittedBlock(statement.Height) {
		statement.Height--
	}
	epoch := view.Epochs.GetAt(statement.Height + 1)
	index, isMember := epoch.FindValidator(s.env.Name)
	if !isMember {
		return statement, -1
	}
	statement.Key = epoch.Validators[index].ConsensusKey
	return statement, slices.Index(s.publicKeys, statement.Key)
}
