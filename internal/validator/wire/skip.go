package wire

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// Domain tags of the messages that a consensus key signs outside the signing log. Neither kind can conflict with
// another of its kind.
const (
	TagSkip         = "wickerline/2/skip\x00"
	TagCompactBlock = "wickerline/2/compact-block\x00"
)

func init() {
	registerReader(TypeSkip, readSkip)
	registerReader(TypeProposalV2, readProposalV2)
}

// Skip holds signatures on the statement that the candidates below Rank should not propose in one round. With one
// signer it is that validator's request. With a quorum it is a certificate, which lets the candidate of Rank propose.
type Skip struct {
	EpochNumber, Height uint64
	Round               int32
	Rank                int
	Signers             chain.Bitmap
	Signatures          []chain.Signature // In increasing order of validator index.
}

// GetType implements Message.
func (*Skip) GetType() Type { return TypeSkip }

func (m *Skip) encodeStatement(w *codec.Writer) {
	w.PutUint64(m.EpochNumber)
	w.PutUint64(m.Height)
	w.PutInt32(m.Round)
	w.PutUint8(uint8(m.Rank))
}

// EncodeTo implements Message.
func (m *Skip) EncodeTo(w *codec.Writer) {
	m.encodeStatement(w)
	m.Signers.EncodeTo(w)
	for index := range m.Signatures {
		w.PutFixed(m.Signatures[index][:])
	}
}

// BuildMessage returns the signed bytes.
func (m *Skip) BuildMessage(chainID chain.Hash) []byte {
	w := &codec.Writer{Buffer: slices.Concat([]byte(TagSkip), chainID[:])}
	m.encodeStatement(w)
	return w.Buffer
}

func readSkip(r *codec.Reader) *Skip {
	m := &Skip{EpochNumber: r.ReadUint64(), Height: r.ReadUint64(), Round: r.ReadInt32(), Rank: int(r.ReadUint8())}
	m.Signers = chain.ReadBitmap(r)
	for range m.Signers.CountIndexes() {
		if r.GetError() == nil {
			m.Signatures = append(m.Signatures, chain.ReadSignature(r))
		}
	}
	if m.Round < 0 || m.Rank == 0 || len(m.Signatures) == 0 {
		r.Fail("skip has round %d, rank %d and %d signatures", m.Round, m.Rank, len(m.Signatures))
	}
	return m
}

// Authorization is what protocol 2 adds to a proposal.
type Authorization struct {
	// Signature is the proposer's, on CompactBlock.BuildMessage. Without it a relay could alter the short IDs.
	Signature chain.Signature
	// Skip is the certificate of a proposer whose rank is above 0, and otherwise nil.
	Skip *Skip
	// Original is the first proposal of a block from an earlier round that comes without a prevote quorum, and
	// otherwise nil. The ledger charges the header's proposer, so nobody else may write that name.
	Original *chain.Vote
}

// EncodeTo appends the authorization.
func (a *Authorization) EncodeTo(w *codec.Writer) {
	w.PutFixed(a.Signature[:])
	if w.PutBool(a.Skip != nil); a.Skip != nil {
		a.Skip.EncodeTo(w)
	}
	if a.Original != nil {
		a.Original.EncodeTo(w)
	}
}

func readProposalV2(r *codec.Reader) *Proposal {
	m := readProposal(r)
	if m.Authorization = (&Authorization{Signature: chain.ReadSignature(r)}); r.ReadBool() {
		skip := readSkip(r)
		if m.Authorization.Skip = skip; skip.Height != m.Vote.Height || skip.Round != m.Vote.Round {
			r.Fail("proposal at height %d, round %d has the skip certificate of another", m.Vote.Height, m.Vote.Round)
		}
	}
	if header := m.CompactBlock.Header; m.Quorum == nil && header.Round < m.Vote.Round {
		original, expected := chain.ReadVote(r), m.Vote.Ballot
		m.Authorization.Original, expected.Round = &original, header.Round
		if original.Ballot != expected || original.Validator != header.Proposer {
			r.Fail("proposal at height %d lacks the first proposal of its block", m.Vote.Height)
		}
	}
	return m
}

// GetRank returns the rank that the proposer claims.
func (m *Proposal) GetRank() int {
	if m.Authorization == nil || m.Authorization.Skip == nil {
		return 0
	}
	return m.Authorization.Skip.Rank
}

// BuildMessage returns the bytes that a proposer signs. The header in them names the chain.
func (o *CompactBlock) BuildMessage() []byte {
	digest := chain.ComputeHash(TagCompactBlock, codec.Encode(o))
	return append([]byte(TagCompactBlock), digest[:]...)
}
