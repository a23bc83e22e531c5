package chain

import (
	"errors"
	"fmt"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// Step is a step of a consensus round.
type Step uint8

// The steps, in the order of a round.
const (
	StepPropose   Step = 1
	StepPrevote   Step = 2
	StepPrecommit Step = 3
)

func (s Step) String() string {
	switch s {
	case StepPropose:
		return "propose"
	case StepPrevote:
		return "prevote"
	case StepPrecommit:
		return "precommit"
	}
	return "unknown"
}

const (
	// NoRound is the valid round of a proposal for a new block.
	NoRound int32 = -1
	// MaxRound keeps round arithmetic far from overflow.
	MaxRound int32 = 1 << 30
	// MinVoteBytes is the size of an encoded prevote or precommit, for codec.ReadList.
	MinVoteBytes = 111
	// MinCertificateBytes is a lower bound on an encoded certificate, for codec.ReadList.
	MinCertificateBytes = 46
)

// Ballot is what a validator signs. All validators that agree sign identical bytes.
type Ballot struct {
	Step      Step
	Height    uint64
	Round     int32
	BlockHash Hash // Zero for a nil vote.
	// ValidRound is set only at StepPropose: the round of the prevote quorum, or NoRound.
	ValidRound int32
}

// EncodeTo appends the ballot.
func (b Ballot) EncodeTo(w *codec.Writer) {
	w.PutUint8(uint8(b.Step))
	w.PutUint64(b.Height)
	w.PutInt32(b.Round)
	b.BlockHash.EncodeTo(w)
	if b.Step == StepPropose {
		w.PutInt32(b.ValidRound)
	}
}

// ReadBallot decodes a Ballot.
func ReadBallot(r *codec.Reader) Ballot {
	b := Ballot{Step: Step(r.ReadUint8()), Height: r.ReadUint64(), Round: r.ReadInt32(), BlockHash: ReadHash(r)}
	if b.Step < StepPropose || b.Step > StepPrecommit || b.Height == 0 || b.Round < 0 || b.Round > MaxRound {
		r.Fail("ballot has step %d, height %d and round %d", b.Step, b.Height, b.Round)
	}
	if b.Step == StepPropose {
		b.ValidRound = r.ReadInt32()
		if b.ValidRound < NoRound || b.ValidRound >= b.Round || b.BlockHash.IsZero() {
			r.Fail("proposal for round %d has valid round %d and block %s", b.Round, b.ValidRound, b.BlockHash)
		}
	}
	return b
}

// BuildMessage returns the signed bytes.
func (b Ballot) BuildMessage(domain VoteDomain) []byte {
	w := &codec.Writer{Buffer: append(make([]byte, 0, 104), tagVote...)}
	domain.getIncarnation().selectID(b).EncodeTo(w)
	b.EncodeTo(w)
	return w.Buffer
}

// ConflictsWith reports whether signing both ballots is an equivocation.
func (b Ballot) ConflictsWith(other Ballot) bool {
	return b.Height == other.Height && b.Round == other.Round && b.Step == other.Step && b != other
}

// Vote is a signed ballot. A proposer's signature is a Vote with StepPropose.
type Vote struct {
	Ballot
	Validator int // Index in the epoch of Height.
	Signature Signature
}

// EncodeTo appends the vote.
func (v Vote) EncodeTo(w *codec.Writer) {
	v.Ballot.EncodeTo(w)
	w.PutUint16(uint16(v.Validator))
	w.PutFixed(v.Signature[:])
}

// ReadVote decodes a Vote.
func ReadVote(r *codec.Reader) Vote {
	return Vote{Ballot: ReadBallot(r), Validator: int(r.ReadUint16()), Signature: ReadSignature(r)}
}

// GetSignatureCheck returns the check of the vote's signature under key.
func (v Vote) GetSignatureCheck(domain VoteDomain, key PublicKey) SignatureCheck {
	return SignatureCheck{Key: key, Message: v.BuildMessage(domain), Signature: v.Signature}
}

// Certificate holds the signatures of several validators on one ballot. It proves a quorum only
// once Verify accepts it; relays also use it for partial sets of votes.
type Certificate struct {
	Ballot
	Signers    Bitmap
	Signatures []Signature // In increasing order of validator index.
	// Ancestry replaces the signatures in some certificates of decided blocks; see Commit.ResolveAncestry.
	Ancestry *AncestryProof
}

// EncodeTo appends the certificate.
func (c *Certificate) EncodeTo(w *codec.Writer) {
	if c.Ancestry != nil {
		c.encodeAncestry(w)
		return
	}
	c.Ballot.EncodeTo(w)
	c.Signers.EncodeTo(w)
	for index := range c.Signatures {
		w.PutFixed(c.Signatures[index][:])
	}
}

// ReadCertificate decodes a Certificate that has signatures.
func ReadCertificate(r *codec.Reader) *Certificate {
	c := &Certificate{Ballot: ReadBallot(r), Signers: ReadBitmap(r)}
	if c.Step == StepPropose {
		r.Fail("certificate has step %s", c.Step)
	}
	const size = len(Signature{})
	data := r.ReadFixed(c.Signers.CountIndexes() * size)
	c.Signatures = make([]Signature, len(data)/size)
	for index := range c.Signatures {
		c.Signatures[index] = Signature(data[index*size:])
	}
	return c
}

// ListVotes returns the individual votes.
func (c *Certificate) ListVotes() []Vote {
	votes := make([]Vote, 0, len(c.Signatures))
	for validator := range c.Signers.IterateIndexes() {
		votes = append(votes, Vote{Ballot: c.Ballot, Validator: validator, Signature: c.Signatures[len(votes)]})
	}
	return votes
}

// Verify checks that validators with more than two thirds of epoch's stake signed the ballot.
func (c *Certificate) Verify(domain VoteDomain, epoch *Epoch, verifier Verifier) error {
	stake, inRange := epoch.SumStake(c.Signers)
	if !inRange || c.Signers.CountIndexes() != len(c.Signatures) {
		return fmt.Errorf("certificate at height %d has signers that do not match epoch %d", c.Height, epoch.Number)
	}
	if !epoch.IsQuorum(stake) {
		return fmt.Errorf("certificate at height %d has stake %d of %d; more than two thirds is required",
			c.Height, stake, epoch.GetTotalStake())
	}
	message := c.BuildMessage(domain)
	checks := make([]SignatureCheck, 0, len(c.Signatures))
	for validator := range c.Signers.IterateIndexes() {
		checks = append(checks, SignatureCheck{
			epoch.Validators[validator].ConsensusKey, message, c.Signatures[len(checks)],
		})
	}
	if !VerifyAll(verifier, checks...) {
		return fmt.Errorf("certificate at height %d has an invalid signature; after a fork, that can also mean "+
			"an orphaned branch, or a genesis file without the latest restart record", c.Height)
	}
	return nil
}

// Evidence proves that Key signed two conflicting ballots.
type Evidence struct {
	Key           PublicKey
	First, Second Vote
}

// EncodeTo appends the evidence.
func (e Evidence) EncodeTo(w *codec.Writer) {
	e.Key.EncodeTo(w)
	e.First.EncodeTo(w)
	e.Second.EncodeTo(w)
}

// ReadEvidence decodes an Evidence.
func ReadEvidence(r *codec.Reader) Evidence {
	return Evidence{Key: ReadPublicKey(r), First: ReadVote(r), Second: ReadVote(r)}
}

// Verify checks the conflict and both signatures. They must be of one incarnation, which may be an earlier one,
// since kept blocks hold evidence too.
func (e Evidence) Verify(domain VoteDomain, verifier Verifier) error {
	if !e.First.ConflictsWith(e.Second.Ballot) {
		return errors.New("evidence holds ballots that do not conflict")
	}
	for _, id := range domain.getIncarnation().ListIDs() {
		if VerifyAll(verifier, e.First.GetSignatureCheck(id, e.Key), e.Second.GetSignatureCheck(id, e.Key)) {
			return nil
		}
	}
	return errors.New("evidence has an invalid signature")
}
