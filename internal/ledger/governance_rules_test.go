package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// requireReplaysRejected submits each of changes again under a new ID.
func (h *harness) requireReplaysRejected(expected chain.Reason, changes ...chain.Operation) {
	for _, change := range changes {
		change.ID += " again"
		h.requireReason(expected, firmA, change)
	}
}

func TestRevocationAppliesAfterAnyNumberOfRoleChanges(t *testing.T) {
	h := newSmallHarness(t, Options{})
	h.registerTestKeys()
	var changes []chain.Operation
	var stateSizes []int
	for index := range 200 {
		change := h.buildOwnChange(fmt.Sprint(index), governance.Action{
			Kind: governance.SetKeyRole, Name: firmA, Key: testKeys[firmA][1].GetPublicKey(),
			Role: &chain.KeyRole{Limits: []chain.KeyLimit{{Currency: "EUR", MaxAmount: int64(index + 1)}}},
		})
		h.requireReason(chain.ReasonNone, firmA, change)
		changes = append(changes, change)
		stateSizes = append(stateSizes, len(codec.Encode(h.state.registry.governance)))
	}
	require.Equal(t, stateSizes[100], stateSizes[199])
	h.writeCheckpoint()
	h.restart()
	// No repeat is called invalid, which would say that it has not applied. The earliest have lost their records.
	h.requireReplaysRejected(chain.ReasonExpired, changes[:200-64]...)
	h.requireReplaysRejected(chain.ReasonChangeApplied, changes[200-64:]...)
	h.requireReason(chain.ReasonNone, firmA, h.buildOwnRevocation())
	require.Equal(t, chain.ReasonUnknownKey, h.submitWithKey(firmA, 1, h.buildTransfer("revoked", 1)).Reason)
}

func TestEveryRejectionOfAFullySignedChangeIsFinal(t *testing.T) {
	h := newSmallHarness(t, Options{})
	var changes []chain.Operation
	for index := range 100 {
		change := h.buildOwnChange(fmt.Sprint(index), governance.Action{
			Kind: governance.SetKeyRole, Name: firmA, Key: testKeys[firmA][1].GetPublicKey(),
			Role: &chain.KeyRole{IsReadOnly: true},
		})
		h.requireReason(chain.ReasonInvalidChange, firmA, change)
		changes = append(changes, change)
	}
	h.registerTestKeys()
	h.requireReplaysRejected(chain.ReasonExpired, changes[:100-64]...)
	h.requireReplaysRejected(chain.ReasonInvalidChange, changes[100-64:]...)
}

func TestChangeOverTheCapIsFinallyRejectedAndOneWithADistantExpiryIsRefused(t *testing.T) {
	h := newSmallHarness(t, Options{})
	buildChange := func(port int, lifetime time.Duration) chain.Operation {
		change, err := governance.NewChange(h.chainID, firmA, time.UnixMilli(h.timeMs).Add(lifetime),
			governance.Action{Kind: governance.SetAddress, Name: firmA, PeerAddress: fmt.Sprint("moved:", port)})
		require.NoError(t, err)
		change.Sign(ledgertest.GetConsensusKey(firmA))
		change.Sign(testKeys[firmA][0])
		return chain.Operation{Kind: chain.KindGovern, ID: fmt.Sprint(port), Payload: change.EncodePayload()}
	}
	for port := 1; port <= 16; port++ {
		h.requireReason(chain.ReasonNone, firmA, buildChange(port, time.Hour))
	}
	overCap := buildChange(17, 72*time.Hour)
	h.requireReason(chain.ReasonInvalidChange, firmA, overCap)
	distant := buildChange(18, governance.MaxLifetime+time.Hour)
	require.Equal(t, chain.OutcomeRefused, h.submit(firmA, distant).Outcome)
	h.advanceTime(2 * dayMs)
	h.requireReplaysRejected(chain.ReasonInvalidChange, overCap)
	h.requireReason(chain.ReasonNone, firmA, distant)
}

func TestRemovedNameIsNotAdmittedAgainAndItsAdministratorPaysOut(t *testing.T) {
	h := newSmallHarness(t, Options{})
	paymentKey := ledgertest.GetPaymentKey(firmA)
	keys := []*chain.PrivateKey{paymentKey}
	appointment := governance.Action{
		Kind: governance.AppointAdministrator, Name: firmA, PaymentKeys: []chain.PublicKey{paymentKey.GetPublicKey()},
	}
	requireVote := func(expected chain.Reason, action governance.Action) {
		h.requireReason(expected, firmB, h.buildGovernance(fmt.Sprint(h.GetHeight()), keys, action))
	}
	requireVote(chain.ReasonInvalidChange, appointment)
	requireVote(chain.ReasonNone, governance.Action{Kind: governance.RemoveFirm, Name: firmA})
	requireVote(chain.ReasonInvalidChange, governance.NewAdmission(h.genesis.Firms[0]))
	issuer := appointment
	issuer.Kind = governance.SetIssuer
	issuer.Currencies = []string{"EUR"}
	requireVote(chain.ReasonInvalidChange, issuer)
	h.requireReason(chain.ReasonUnknownKey, firmA, h.buildTransfer("payout", ledgertest.OpeningBalance))

	requireVote(chain.ReasonNone, appointment)
	requireVote(chain.ReasonInvalidChange, issuer)
	h.writeCheckpoint()
	h.restart()
	h.requireReason(chain.ReasonNone, firmA, h.buildTransfer("payout", ledgertest.OpeningBalance))
	require.Zero(t, h.getBalance(accountA))
	credit := h.buildTransfer("credit", 1)
	credit.Debit = accountB
	credit.Credit = accountA
	h.requireReason(chain.ReasonUnknownCreditAccount, firmB, credit)
}

func TestClosedAccountReservesItsOwnersName(t *testing.T) {
	h := newHarness(t, disk.NewMemory(), ledgertest.NewGenesis(testFirmCount, 0), Options{})
	require.False(t, HasAccounts(h.Ledger, firmA))
	h.requireReason(chain.ReasonNone, firmA, buildOpening(accountA))
	h.requireReason(chain.ReasonNone, firmA, chain.Operation{Kind: chain.KindCloseAccount, ID: "close", Debit: accountA})
	require.True(t, HasAccounts(h.Ledger, firmA))
	keys := []*chain.PrivateKey{ledgertest.GetPaymentKey(firmA)}
	removal := governance.Action{Kind: governance.RemoveFirm, Name: firmA}
	h.requireReason(chain.ReasonNone, firmB, h.buildGovernance("remove", nil, removal))
	admission := h.buildGovernance("admit", keys, governance.NewAdmission(h.genesis.Firms[0]))
	h.requireReason(chain.ReasonInvalidChange, firmB, admission)
}
