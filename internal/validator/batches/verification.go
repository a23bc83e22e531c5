package batches

import (
	"fmt"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
)

// verifyGroupSize signatures are checked together. A larger group is cheaper per signature, but one invalid signature
// makes the whole group be checked singly.
const verifyGroupSize = 128

// verification is the work on some queued messages that needs no state of the validator's thread.
type verification struct {
	messages []*queuedMessage
	// batchCount and work are the totals of the batches to decode.
	batchCount int
	work       time.Duration

	// valid and validSources have an element for each distinct batch with a valid signature.
	valid        []PreparedBatch
	validSources []*queuedMessage
	// forgers holds the queues of the peers that have sent an invalid signature. Their further batches are not checked.
	forgers map[*peerQueue]bool
	// isDone is set on the validator's thread.
	isDone bool
}

// verifyBatches decodes, verifies, prepares and looks up the new batches of v.messages. It is safe from any goroutine.
func (v *verification) verifyBatches(env *component.Environment, registry Registry) {
	isListed := make(map[chain.Hash]bool, v.batchCount)
	var group []*chain.Batch
	var sources []*queuedMessage
	for _, message := range v.messages {
		for _, encoded := range message.unknown {
			if v.forgers[message.queue] {
				break
			}
			switch batch, err := env.DecodeBatch(encoded); {
			case err != nil:
				message.err = err
			case !batch.BindChain(env.ChainID):
				message.err = fmt.Errorf("batch of %s belongs to chain %s", batch.Signer, batch.ChainID)
			case !isListed[batch.ID]:
				isListed[batch.ID] = true
				group = append(group, batch)
				sources = append(sources, message)
			}
			if len(group) == verifyGroupSize {
				v.verifyGroup(env, registry, group, sources)
				group = group[:0]
				sources = sources[:0]
			}
		}
	}
	if len(group) > 0 {
		v.verifyGroup(env, registry, group, sources)
	}
}

func (v *verification) verifyGroup(
	env *component.Environment, registry Registry, group []*chain.Batch, sources []*queuedMessage,
) {
	checks := make([]chain.SignatureCheck, len(group))
	for index, batch := range group {
		checks[index] = batch.GetSignatureCheck()
	}
	valid := make([]*chain.Batch, 0, len(group))
	for index, isValid := range env.Verifier.VerifyEach(checks) {
		if source := sources[index]; isValid {
			valid = append(valid, group[index])
			v.validSources = append(v.validSources, source)
		} else {
			source.err = fmt.Errorf("batch of %s has an invalid signature", group[index].Signer)
			v.forgers[source.queue] = true
		}
	}
	v.valid = append(v.valid, PrepareBatches(registry, valid...)...)
}
