package ed25519batch

import (
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// portableBackend uses the library's arithmetic, which runs on every processor.
type portableBackend struct{}

func (portableBackend) decodeKey(encoded *[32]byte) *decodedKey {
	decoded, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(encoded))
	if err != nil {
		return nil
	}
	return &decodedKey{expanded: curve.NewExpandedEdwardsPoint(decoded)}
}

func (portableBackend) checkEquation(e *equation) bool {
	commitments := make([]curve.EdwardsPoint, len(e.commitments))
	for index, encoded := range e.commitments {
		if _, err := commitments[index].SetCompressedY((*curve.CompressedEdwardsY)(encoded)); err != nil {
			return false
		}
	}
	keys := make([]*curve.ExpandedEdwardsPoint, len(e.keys))
	for index, key := range e.keys {
		keys[index] = key.expanded
	}
	return curve.NewEdwardsPoint().ExpandedMultiscalarMulVartime(
		listPointers(e.weights), keys, listPointers(e.coefficients), listPointers(commitments)).IsSmallOrder()
}

func listPointers[Value scalar.Scalar | curve.EdwardsPoint](values []Value) []*Value {
	pointers := make([]*Value, len(values))
	for index := range values {
		pointers[index] = &values[index]
	}
	return pointers
}
