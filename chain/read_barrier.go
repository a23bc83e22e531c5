package chain

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

const (
	// TagReadStatement starts the signed message of a ReadStatement.
	TagReadStatement = "wickerline/5/read-statement\x00"
	tagNonceNode     = "wickerline/5/nonce-node\x00"

	// MaxNoncePathLength bounds ReadStatementGroup.Path.
	MaxNoncePathLength = 48
	// ReadStatementBytes is the size of an encoded ReadStatement.
	ReadStatementBytes = 104
	// minStatementGroupBytes is the size of a group with an empty path and one statement.
	minStatementGroupBytes = 8 + ReadStatementBytes
)

// ReadStatement states that Key, at some time after a nonce was chosen, had precommitted no block above Height.
type ReadStatement struct {
	Key       PublicKey
	Height    uint64
	Signature Signature
}

// BuildMessage returns the signed bytes. root is that of a nonce tree, and incarnationID that of the latest
// incarnation, so that validators of an abandoned one prove nothing to a client that has the restart record.
func (s ReadStatement) BuildMessage(incarnationID, root Hash) []byte {
	w := &codec.Writer{Buffer: append(make([]byte, 0, 104), TagReadStatement...)}
	incarnationID.EncodeTo(w)
	root.EncodeTo(w)
	w.PutUint64(s.Height)
	return w.Buffer
}

// EncodeTo appends the statement.
func (s ReadStatement) EncodeTo(w *codec.Writer) {
	s.Key.EncodeTo(w)
	w.PutUint64(s.Height)
	w.PutFixed(s.Signature[:])
}

func decodeReadStatement(r *codec.Reader) ReadStatement {
	return ReadStatement{Key: ReadPublicKey(r), Height: r.ReadUint64(), Signature: ReadSignature(r)}
}

// hashNoncePair sorts its arguments, so a path needs no index. It has to prove only that a nonce preceded the root.
func hashNoncePair(a, b Hash) Hash {
	if bytes.Compare(a[:], b[:]) > 0 {
		a, b = b, a
	}
	return ComputeHash(tagNonceNode, a[:], b[:])
}

// BuildNonceTree returns a root that depends on each of nonces, which must not be empty, and the path of each.
func BuildNonceTree(nonces []Hash) (root Hash, paths [][]Hash) {
	if len(nonces) == 1 {
		return nonces[0], make([][]Hash, 1)
	}
	left, leftPaths := BuildNonceTree(nonces[:len(nonces)/2])
	right, rightPaths := BuildNonceTree(nonces[len(nonces)/2:])
	for _, path := range leftPaths {
		paths = append(paths, append(path, right))
	}
	for _, path := range rightPaths {
		paths = append(paths, append(path, left))
	}
	return hashNoncePair(left, right), paths
}

// ReadStatementGroup holds statements that sign the root to which Path leads from a nonce.
type ReadStatementGroup struct {
	Path       []Hash
	Statements []ReadStatement
}

// EncodeTo appends the group.
func (g ReadStatementGroup) EncodeTo(w *codec.Writer) {
	codec.PutList(w, g.Path)
	codec.PutList(w, g.Statements)
}

func decodeStatementGroup(r *codec.Reader) ReadStatementGroup {
	group := ReadStatementGroup{
		Path:       codec.ReadList(r, len(Hash{}), ReadHash),
		Statements: codec.ReadList(r, ReadStatementBytes, decodeReadStatement),
	}
	if len(group.Path) > MaxNoncePathLength || len(group.Statements) == 0 {
		r.Fail("group has a path of %d hashes and %d read statements", len(group.Path), len(group.Statements))
	}
	return group
}

// FreshnessProof holds read statements for one nonce. It proves a height only once Verify accepts it; relays also use
// it for partial sets.
type FreshnessProof []ReadStatementGroup

// EncodeTo appends the proof.
func (p FreshnessProof) EncodeTo(w *codec.Writer) { codec.PutList(w, p) }

// ReadFreshnessProof decodes a FreshnessProof.
func ReadFreshnessProof(r *codec.Reader) FreshnessProof {
	return codec.ReadList(r, minStatementGroupBytes, decodeStatementGroup)
}

// AddStatement adds statement to the group with path.
func (p *FreshnessProof) AddStatement(path []Hash, statement ReadStatement) {
	index := slices.IndexFunc(*p, func(group ReadStatementGroup) bool { return slices.Equal(group.Path, path) })
	if index < 0 {
		index = len(*p)
		*p = append(*p, ReadStatementGroup{Path: path})
	}
	(*p)[index].Statements = append((*p)[index].Statements, statement)
}

// PrependPath converts a proof for a root into one for the nonce from which path leads to that root.
func (p FreshnessProof) PrependPath(path []Hash) FreshnessProof {
	extended := slices.Clone(p)
	for index := range extended {
		extended[index].Path = slices.Concat(path, p[index].Path)
	}
	return extended
}

// CountStatements returns the number of statements in all groups.
func (p FreshnessProof) CountStatements() (statementCount int) {
	for _, group := range p {
		statementCount += len(group.Statements)
	}
	return statementCount
}

// ListSignatureChecks returns the check of each statement, in order.
func (p FreshnessProof) ListSignatureChecks(incarnationID, nonce Hash) (checks []SignatureCheck) {
	for _, group := range p {
		root := nonce
		for _, sibling := range group.Path {
			root = hashNoncePair(root, sibling)
		}
		for _, statement := range group.Statements {
			message := statement.BuildMessage(incarnationID, root)
			checks = append(checks, SignatureCheck{statement.Key, message, statement.Signature})
		}
	}
	return checks
}

// Verify checks that no block above height had a certificate when nonce was chosen. nextEpoch must be the epoch of
// height+1: a certificate at that height would share an honest signer with the statements of a quorum of that epoch.
func (p FreshnessProof) Verify(
	incarnationID, nonce Hash, height uint64, nextEpoch *Epoch, verifier Verifier,
) error {
	uncountedStakes := make(map[PublicKey]uint64, len(nextEpoch.Validators))
	for _, validator := range nextEpoch.Validators {
		uncountedStakes[validator.ConsensusKey] = validator.Stake
	}
	var signedStake uint64
	for _, group := range p {
		for _, statement := range group.Statements {
			stake, isUncounted := uncountedStakes[statement.Key]
			if !isUncounted {
				return fmt.Errorf("read statement of key %s is repeated or not of epoch %d", statement.Key, nextEpoch.Number)
			}
			if statement.Height > height {
				return fmt.Errorf("read statement has height %d, above the proven height %d", statement.Height, height)
			}
			delete(uncountedStakes, statement.Key)
			signedStake += stake
		}
	}
	if !nextEpoch.IsQuorum(signedStake) {
		return fmt.Errorf("read statements have stake %d of %d; more than two thirds is required",
			signedStake, nextEpoch.GetTotalStake())
	}
	if !VerifyAll(verifier, p.ListSignatureChecks(incarnationID, nonce)...) {
		return errors.New("a read statement has an invalid signature, or answers another nonce")
	}
	return nil
}
