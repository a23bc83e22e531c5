package wire

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

func init() {
	registerReader(TypeProposal, readProposal)
	registerReader(TypeVotes, func(r *codec.Reader) *Votes { return &Votes{chain.ReadCertificate(r)} })
	registerReader(TypeVoters, func(r *codec.Reader) *Voters { return &Voters{r.ReadUint64(), chain.ReadBitmap(r)} })
	registerReader(TypeEvidence, func(r *codec.Reader) *Evidence { return &Evidence{chain.ReadEvidence(r)} })
	registerReader(TypeStalled, func(r *codec.Reader) *Stalled {
		return &Stalled{r.ReadUint64(), r.ReadInt32(), r.ReadBool()}
	})
}

// MaxBlockBatches is more batches than any valid block holds.
const MaxBlockBatches = chain.MaxBlockBytesLimit / chain.MinBatchBytes

// CompactBlock is a manifest with short batch IDs. A proposal of 250 batches then takes two packets, and a
// much larger one still fits the initial congestion window of an idle connection.
type CompactBlock struct {
	Header   *chain.Header
	Evidence []chain.Evidence
	ShortIDs []chain.ShortID
}

// NewCompactBlock returns the compact block of manifest.
func NewCompactBlock(manifest *chain.Manifest) *CompactBlock {
	compact := &CompactBlock{Header: manifest.Header, Evidence: manifest.Evidence}
	for _, id := range manifest.BatchIDs {
		compact.ShortIDs = append(compact.ShortIDs, chain.Shorten(id))
	}
	return compact
}

// EncodeTo appends the compact block.
func (o *CompactBlock) EncodeTo(w *codec.Writer) {
	o.Header.EncodeTo(w)
	codec.PutList(w, o.Evidence)
	putShortIDs(w, o.ShortIDs)
}

func readCompactBlock(r *codec.Reader) *CompactBlock {
	return &CompactBlock{chain.ReadHeader(r), chain.ReadBlockEvidence(r), readShortIDs(r, MaxBlockBatches)}
}

// Proposal is a proposer's signature with the compact block.
type Proposal struct {
	Vote         chain.Vote
	CompactBlock *CompactBlock
	// Quorum holds the prevotes for the block in Vote.ValidRound; it is nil for a new block.
	Quorum *chain.Certificate
	// Authorization is nil under protocol 1.
	Authorization *Authorization
}

// GetType implements Message.
func (m *Proposal) GetType() Type {
	if m.Authorization != nil {
		return TypeProposalV2
	}
	return TypeProposal
}

// EncodeTo implements Message.
func (m *Proposal) EncodeTo(w *codec.Writer) {
	m.Vote.EncodeTo(w)
	m.CompactBlock.EncodeTo(w)
	if m.Quorum != nil {
		m.Quorum.EncodeTo(w)
	}
	if m.Authorization != nil {
		m.Authorization.EncodeTo(w)
	}
}

func readProposal(r *codec.Reader) *Proposal {
	m := &Proposal{Vote: chain.ReadVote(r), CompactBlock: readCompactBlock(r)}
	vote, header := m.Vote, m.CompactBlock.Header
	if vote.Step != chain.StepPropose || vote.Height != header.Height || vote.BlockHash != header.ComputeHash() {
		r.Fail("proposal at height %d does not sign its header", vote.Height)
	}
	if vote.ValidRound != chain.NoRound {
		m.Quorum = chain.ReadCertificate(r)
		if m.Quorum.Ballot != (chain.Ballot{
			Step: chain.StepPrevote, Height: vote.Height, Round: vote.ValidRound, BlockHash: vote.BlockHash,
		}) {
			r.Fail("proposal at height %d lacks the prevotes of its valid round %d", vote.Height, vote.ValidRound)
		}
	}
	return m
}

// Votes holds one or more votes on one ballot.
type Votes struct{ *chain.Certificate }

// NewSingleVote returns a prevote or precommit as a message.
func NewSingleVote(vote chain.Vote) *Votes {
	group := &chain.Certificate{Ballot: vote.Ballot, Signatures: []chain.Signature{vote.Signature}}
	group.Signers.Set(vote.Validator)
	return &Votes{group}
}

// GetType implements Message.
func (*Votes) GetType() Type { return TypeVotes }

// Voters tells a site whose votes its relay has seen at a height, including those beyond the quorum.
// It is a hint for the proposer schedule.
type Voters struct {
	Height     uint64
	Validators chain.Bitmap
}

// GetType implements Message.
func (*Voters) GetType() Type { return TypeVoters }

// EncodeTo implements Message.
func (m *Voters) EncodeTo(w *codec.Writer) {
	w.PutUint64(m.Height)
	m.Validators.EncodeTo(w)
}

// Evidence passes an equivocation on to future proposers.
type Evidence struct{ chain.Evidence }

// GetType implements Message.
func (*Evidence) GetType() Type { return TypeEvidence }

// Stalled asks for the messages that a validator at Height and Round lacks.
type Stalled struct {
	Height      uint64
	Round       int32
	HasProposal bool
}

// GetType implements Message.
func (*Stalled) GetType() Type { return TypeStalled }

// EncodeTo implements Message.
func (m *Stalled) EncodeTo(w *codec.Writer) {
	w.PutUint64(m.Height)
	w.PutInt32(m.Round)
	w.PutBool(m.HasProposal)
}
