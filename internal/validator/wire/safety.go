package wire

import (
	"math"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// A validator sends the messages of this file only while its lowest undecided height uses protocol 2.

const (
	// TypeWaivedAnswer is a RoundAnswer with IsWaived. It goes only to peers with at least WaiverPeerProtocol.
	TypeWaivedAnswer Type = 84
	// TypeLostLogAnswer does too, under every protocol of the chain.
	TypeLostLogAnswer Type = 130
	// WaiverPeerProtocol is the first peer protocol with these two.
	WaiverPeerProtocol = 5
)

func init() {
	registerReader(TypeRoundAnswer, readRoundAnswer)
	registerReader(TypeWaivedAnswer, readWaivedAnswer)
	registerReader(TypeLostLogAnswer, func(r *codec.Reader) *LostLogAnswer { return &LostLogAnswer{r.ReadUint64()} })
	registerReader(TypeAbstention, readAbstention)
	registerReader(TypeTip, func(r *codec.Reader) *Tip { return &Tip{r.ReadUint64(), chain.ReadHash(r)} })
	registerReader(TypeConflictingCommit, func(r *codec.Reader) *ConflictingCommit {
		return &ConflictingCommit{chain.ReadCommit(r)}
	})
	registerReader(TypeFork, ReadFork)
}

// MaxAnswerHeights bounds RoundAnswer.PassedRounds.
const MaxAnswerHeights = math.MaxUint8

// RoundAnswer answers a RejoinRequest under protocol 2.
type RoundAnswer struct {
	RejoinAnswer
	// PassedRounds holds the number of rounds that the sender has passed at each height from Height+1. It has passed
	// none above those.
	PassedRounds []int32
	// IsRestored means that the sender's signing log is known to be a copy or an earlier state.
	IsRestored bool
	// IsWaived means that the sender votes on an operator's waiver of a lost log, so it may have passed further rounds.
	IsWaived bool
}

// GetType implements Message.
func (m *RoundAnswer) GetType() Type {
	if m.IsWaived {
		return TypeWaivedAnswer
	}
	return TypeRoundAnswer
}

// EncodeTo implements Message.
func (m *RoundAnswer) EncodeTo(w *codec.Writer) {
	m.RejoinAnswer.EncodeTo(w)
	w.PutBool(m.IsRestored)
	w.PutUint8(uint8(len(m.PassedRounds)))
	for _, roundCount := range m.PassedRounds {
		w.PutInt32(roundCount)
	}
}

func readWaivedAnswer(r *codec.Reader) *RoundAnswer {
	m := readRoundAnswer(r)
	m.IsWaived = true
	return m
}

func readRoundAnswer(r *codec.Reader) *RoundAnswer {
	m := &RoundAnswer{RejoinAnswer: *readRejoinAnswer(r), IsRestored: r.ReadBool()}
	heightCount := r.ReadUint8()
	if heightCount == 0 {
		r.Fail("rejoin answer covers 0 heights; expected 1 to %d", MaxAnswerHeights)
	}
	for range heightCount {
		m.PassedRounds = append(m.PassedRounds, readRound(r))
	}
	return m
}

func readRound(r *codec.Reader) int32 {
	round := r.ReadInt32()
	if round < 0 || round > chain.MaxRound {
		r.Fail("round %d is outside 0 to %d", round, chain.MaxRound)
	}
	return round
}

// LostLogAnswer answers a RejoinRequest if the sender has lost its signing log, and so cannot state its rounds.
type LostLogAnswer struct{ Nonce uint64 }

// GetType implements Message.
func (*LostLogAnswer) GetType() Type { return TypeLostLogAnswer }

// EncodeTo implements Message.
func (m *LostLogAnswer) EncodeTo(w *codec.Writer) { w.PutUint64(m.Nonce) }

// Abstention says that its sender signs nothing more at Height through Round. It is never relayed and needs no
// signature, since the connection identifies the sender.
type Abstention struct {
	Height uint64
	Round  int32
}

// GetType implements Message.
func (*Abstention) GetType() Type { return TypeAbstention }

// EncodeTo implements Message.
func (m *Abstention) EncodeTo(w *codec.Writer) {
	w.PutUint64(m.Height)
	w.PutInt32(m.Round)
}

func readAbstention(r *codec.Reader) *Abstention { return &Abstention{r.ReadUint64(), readRound(r)} }

// Tip names the sender's last committed block. A peer that holds another block at that height answers with a
// ConflictingCommit.
type Tip struct {
	Height    uint64
	BlockHash chain.Hash
}

// GetType implements Message.
func (*Tip) GetType() Type { return TypeTip }

// EncodeTo implements Message.
func (m *Tip) EncodeTo(w *codec.Writer) {
	w.PutUint64(m.Height)
	m.BlockHash.EncodeTo(w)
}

// ConflictingCommit answers a Tip with the sender's own block at that height.
type ConflictingCommit struct {
	chain.Commit
}

// GetType implements Message.
func (*ConflictingCommit) GetType() Type { return TypeConflictingCommit }

// Fork holds two certified headers that cannot lie on one chain. Second is at the height of First or the next, unless
// Ancestor is set.
type Fork struct {
	First, Second chain.Commit
	// Ancestor shows the block that Second has at the height of First. Second is the descendant in its proof.
	Ancestor *chain.Certificate
}

// GetLastHeight returns a height below which other evidence locates the fork better.
func (m *Fork) GetLastHeight() uint64 { return min(m.Second.Header.Height, m.First.Header.Height+1) }

// GetType implements Message.
func (*Fork) GetType() Type { return TypeFork }

// EncodeTo implements Message.
func (m *Fork) EncodeTo(w *codec.Writer) {
	m.First.EncodeTo(w)
	if m.Ancestor != nil {
		m.Ancestor.EncodeTo(w)
	} else {
		m.Second.EncodeTo(w)
	}
}

// ReadFork decodes a Fork.
func ReadFork(r *codec.Reader) *Fork {
	first := chain.ReadCommit(r)
	if !chain.HasAncestryProof(r) {
		return &Fork{First: first, Second: chain.ReadCommit(r)}
	}
	ancestor := chain.ReadCommitCertificate(r)
	return &Fork{first, ancestor.Ancestry.Descendant, ancestor}
}
