package transport

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/time/rate"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// Two validators on different branches get no session if only one branch names the key of one of them. So when the epoch
// changes of an exchange end, or one is rejected, the refusing end compares blocks. Each of its requests is greetingCompare
// with a height, and a frame. The refused end has authenticated it, and passes the frame on. It answers a height above 0
// with its commit there, or at the last height at which both branches have one epoch.
//
// The refused end is not authenticated. It gets a commit only in return for a valid conflicting one.
//
// If neither end knows a key of the other, the listener answers no height. The dialer, which has chosen the address of a
// member, then offers the commits of its latest epoch changes. The earlier of the two branches' first changes is at a
// height that both have in one epoch.
const (
	// branchComparisonsPerSecond and branchComparisonBurst bound the comparisons that read blocks, in each role.
	branchComparisonsPerSecond = 2
	branchComparisonBurst      = 4
	// maxComparisonRequests exceeds the requests of a bisection of 64 bits.
	maxComparisonRequests = 70
)

// branchComparison is one end of the comparison on one connection.
type branchComparison struct {
	*connection
	mesh     *Mesh
	exchange *epochExchange
}

func newBranchComparison(m *Mesh, c *connection) branchComparison {
	return branchComparison{connection: c, mesh: m, exchange: m.exchange.Load()}
}

func newBranchComparisonLimiter() *rate.Limiter {
	return rate.NewLimiter(branchComparisonsPerSecond, branchComparisonBurst)
}

// canCompareBranches reports whether the local end is a validator.
func (c branchComparison) canCompareBranches() bool { return c.mesh.config.OnlySite == "" }

// findComparisonHeight returns the height of the stored change after the epoch with commonNumber, or else the tip.
func (e *epochExchange) findComparisonHeight(commonNumber uint64) uint64 {
	if changes := e.blockLog.ListEpochChanges(commonNumber); len(changes) > 0 {
		return changes[0].Commit.Header.Height
	}
	return e.blockLog.GetEpochHeight()
}

func (e *epochExchange) readCommit(height uint64) (commit chain.Commit, err error) {
	if commit.Header, err = e.blockLog.ReadHeader(height); err == nil {
		commit.Certificate, err = e.blockLog.ReadCertificate(height)
	}
	return commit, err
}

// findConflict returns the local commit at the height of remote, if that is another block and remote is valid.
func (e *epochExchange) findConflict(remote *chain.Commit) *wire.Fork {
	local, err := e.readCommit(remote.Header.Height)
	if err != nil || local.Certificate.BlockHash == remote.Certificate.BlockHash {
		return nil
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.epochs.verifyCommit(*remote) != nil {
		return nil
	}
	return &wire.Fork{First: local, Second: *remote}
}

// requestCommit sends one request, and returns the answer, which is nil if height is 0 or the commit is not readable.
func (c branchComparison) requestCommit(height uint64, messages ...wire.Message) (*chain.Commit, error) {
	var frame []byte
	if len(messages) > 0 {
		frame = wire.EncodeFrame(0, messages...)
	}
	if err := c.writeHandshake(greeting{greetingCompare, height}); err != nil {
		return nil, err
	}
	if err := c.writePayload(frame); err != nil || height == 0 {
		return nil, err
	}
	var answer *chain.Commit
	err := c.mesh.receivePayload(c.connection, func(_ context.Context, encoded []byte) error {
		commit, err := codec.Decode(encoded, chain.ReadCommit)
		if err == nil && commit.Header.Height > height {
			err = fmt.Errorf("commit has height %d; expected at most %d", commit.Header.Height, height)
		}
		answer = &commit
		return err
	})
	if errors.Is(err, errEmptyPayload) {
		return nil, nil
	}
	return answer, err
}

// compareBranches runs at the refusing end. Both ends have the epochs through commonNumber. A failure only postpones the
// comparison to the next handshake.
func (c branchComparison) compareBranches(commonNumber uint64) {
	var height uint64
	if c.exchange.requestedComparisons.Allow() {
		height = c.exchange.findComparisonHeight(commonNumber)
	}
	remote, err := c.requestCommit(height)
	if err == nil && remote == nil && height > 0 && c.isDialer {
		c.offerChangeCommits()
	}
	if err != nil || remote == nil {
		return
	}
	highest := c.exchange.findConflict(remote)
	if highest == nil {
		return
	}
	// The highest conflict is of the latest common epoch, so it may count where the lowest rests on retired keys.
	var answers []wire.Message
	for _, conflict := range slices.Compact([]*wire.Fork{highest, c.findLowestConflict(highest)}) {
		c.mesh.reportConflictingCommit(conflict.Second)
		answers = append(answers, &wire.ConflictingCommit{Commit: conflict.First})
	}
	_, _ = c.requestCommit(0, answers...)
}

// offerChangeCommits runs at a dialer whose first request was not answered.
func (c branchComparison) offerChangeCommits() {
	changes := c.exchange.blockLog.ListEpochChanges(0)
	for _, change := range changes[max(0, len(changes)-comparedChangeCount):] {
		remote, err := c.requestCommit(change.Commit.Header.Height, &wire.ConflictingCommit{Commit: change.Commit})
		if err != nil {
			return
		}
		if remote != nil && c.exchange.findConflict(remote) != nil {
			c.mesh.reportConflictingCommit(*remote)
			return
		}
	}
}

// answerCommitOffers runs at a listener that has never admitted the dialer's keys. It has no epoch change for that
// dialer, and answers each request with a commit only if the request has a valid conflicting one.
func (c branchComparison) answerCommitOffers() {
	if !c.canCompareBranches() || !c.exchange.answeredOffers.Allow() || c.writePayload(nil) != nil {
		return
	}
	for range 1 + comparedChangeCount {
		if request, err := c.readHandshake(greetingCompare); err != nil || request.sessionID == 0 {
			return
		}
		var answer []byte
		err := c.mesh.receivePayload(c.connection, func(_ context.Context, encoded []byte) error {
			frame, err := wire.DecodeFrame(encoded)
			if err != nil || len(frame.Messages) != 1 {
				return errors.Join(err, errors.New("expected a frame with one commit"))
			}
			if offer, isCommit := frame.Messages[0].(*wire.ConflictingCommit); isCommit {
				if conflict := c.exchange.findConflict(&offer.Commit); conflict != nil {
					c.mesh.reportConflictingCommit(conflict.Second)
					answer = codec.Encode(conflict.First)
				}
			}
			return nil
		})
		if err != nil && !errors.Is(err, errEmptyPayload) || c.writePayload(answer) != nil {
			return
		}
	}
}

// findLowestConflict bisects the heights below conflict. A block that either end cannot read counts as agreement.
func (c branchComparison) findLowestConflict(conflict *wire.Fork) *wire.Fork {
	for agreedHeight := uint64(0); conflict.First.Header.ParentHash != conflict.Second.Header.ParentHash; {
		height := agreedHeight + (conflict.First.Header.Height-agreedHeight)/2
		if height == agreedHeight {
			break
		}
		remote, err := c.requestCommit(height)
		if err != nil {
			break
		}
		var lower *wire.Fork
		if remote != nil && remote.Header.Height == height {
			lower = c.exchange.findConflict(remote)
		}
		if lower != nil {
			conflict = lower
		} else {
			agreedHeight = height
		}
	}
	return conflict
}

// answerComparison runs at the refused end, after its first greetingCompare, until the remote end closes the connection.
func (c branchComparison) answerComparison(request greeting, commonNumber uint64) {
	var maxHeight uint64
	if request.sessionID > 0 && c.exchange.answeredComparisons.Allow() {
		maxHeight = c.exchange.findComparisonHeight(commonNumber)
	}
	for range maxComparisonRequests {
		frame, err := c.readAuthenticatedPayload()
		if err != nil {
			return
		}
		if len(frame) > 0 && c.mesh.config.OnRefusalFrame != nil {
			c.mesh.config.OnRefusalFrame(c.peer.name, frame)
		}
		if request.sessionID == 0 {
			return
		}
		var answer []byte
		if commit, err := c.exchange.readCommit(min(request.sessionID, maxHeight)); err == nil {
			answer = codec.Encode(commit)
		}
		if c.writePayload(answer) != nil {
			return
		}
		if request, err = c.readHandshake(greetingCompare); err != nil {
			return
		}
	}
}
