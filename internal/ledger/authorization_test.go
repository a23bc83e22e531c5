package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

// failureCountingVerifier counts the calls of VerifyEach that have searched for an invalid signature.
type failureCountingVerifier struct {
	chain.Ed25519Verifier
	failureCount int
}

func (v *failureCountingVerifier) VerifyEach(checks []chain.SignatureCheck) []bool {
	if !chain.VerifyAll(&v.Ed25519Verifier, checks...) {
		v.failureCount++
	}
	return v.Ed25519Verifier.VerifyEach(checks)
}

func TestInvalidApprovalIsVerifiedOnlyOnce(t *testing.T) {
	verifier := new(failureCountingVerifier)
	h := newSmallHarness(t, Options{Verifier: verifier})
	approved := addApproval(h.chainID, firmA, h.buildTransfer("approved", 1), firmB, 0)
	h.requireReason(chain.ReasonNone, firmA, approved)

	single := h.buildTransfer("single", 1)
	single.Approvals = approved.Approvals
	h.requireReason(chain.ReasonInvalidApproval, firmA, single)
	mixed := h.buildTransfer("mixed", 1)
	mixed.Approvals = approved.Approvals
	h.requireReason(chain.ReasonInvalidApproval, firmA, addApproval(h.chainID, firmA, mixed, firmA, 0))
	require.Zero(t, verifier.failureCount)
}
