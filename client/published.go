package client

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/wickerline/wickerline/internal/recent"
)

// publishedGenerationSize bounds publishedPayments to twice this many digests. A forgotten one costs a read.
const publishedGenerationSize = 1 << 17

// ErrUnpublishedMemo means that the original of an accept, reject or return has a plaintext memo, and that no block
// is known to hold that payment in this form. Sending it would publish the memo, so nothing was sent.
var ErrUnpublishedMemo = errors.New("the original has a plaintext memo that is not proven to be on the chain")

// publishedPayments holds the digests of transfers and holds whose plaintext memo is in a verified block.
type publishedPayments struct {
	mutex   sync.Mutex
	digests recent.Set[Hash]
}

func (p *publishedPayments) addPayment(payment *Operation) {
	if payment.Memo == "" || payment.Kind != KindTransfer && payment.Kind != KindHold {
		return
	}
	digest := payment.ComputeDigest(payment.GetPayer())
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.digests.Rotate(publishedGenerationSize)
	p.digests.Put(digest, struct{}{})
}

// addOperation adds an operation of a verified block, with the payments that it embeds.
func (p *publishedPayments) addOperation(operation *Operation) {
	for _, payment := range append(operation.ListLegs(), *operation, operation.GetOriginal()) {
		p.addPayment(&payment)
	}
}

// hasUnprovenMemo reports whether answer embeds a plaintext memo that may still be private.
func (p *publishedPayments) hasUnprovenMemo(answer *Operation) bool {
	if !answer.Kind.HasOriginal() {
		return false
	}
	original := answer.GetOriginal()
	if original.Memo == "" {
		return false
	}
	digest := original.ComputeDigest(original.GetPayer())
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return !p.digests.Has(digest)
}

// proveOriginal looks up the original of answer by its ID alone, which reveals nothing about its memo.
func (e *encryptor) proveOriginal(ctx context.Context, answer *Operation) error {
	c := e.client
	original := answer.GetOriginal()
	_, err := c.GetOperationStatus(ctx, LookupKey{original.GetPayer(), original.ID, original.CreatedAtMs})
	cause := "the chain holds it in another form"
	switch pending, isPending := errors.AsType[*PendingError](err); {
	case !c.config.Verifier.published.hasUnprovenMemo(answer):
		return nil
	case isPending:
		cause = pending.Cause.Error()
	case errors.Is(err, ErrPruned):
		cause = "it is pruned, so pass its receipt to the client's Verifier first"
	case err != nil:
		return fmt.Errorf("read the original %q: %w", original.ID, err)
	}
	return fmt.Errorf("%w (%q of %s: %s); take the original from GetPayment or from its receipt", ErrUnpublishedMemo,
		original.ID, original.GetPayer(), cause)
}
