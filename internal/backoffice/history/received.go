package history

// FindReceivedCandidates returns FindReceivedPayments of the first of references that few payments have, and at least
// one. The result includes each payment that has all references, at a cost that the rarest one determines.
func (x *Index) FindReceivedCandidates(references ...string) ([]*Payment, error) {
	const limitFactor = 8
	for limit, hasMore := limitFactor, true; hasMore; limit *= limitFactor {
		hasMore = false
		for _, reference := range references {
			count := 0
			prefix := buildIdentifierPrefix(prefixIdentifier, buildReceivedText(reference))
			err := x.tree.Ascend(prefix, nil, func(_, _ []byte) (bool, error) {
				count++
				return count < limit, nil
			})
			if err != nil {
				return nil, explainDamage(err)
			}
			if count > 0 && count < limit {
				return x.FindReceivedPayments(reference)
			}
			hasMore = hasMore || count == limit
		}
	}
	return nil, nil
}
