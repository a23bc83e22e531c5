package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
)

const (
	testParticipant    = "corner-bank"
	participantAccount = testParticipant + "/main"
)

func buildParticipantAdmission() governance.Action {
	return governance.Action{
		Kind: governance.AdmitParticipant, Name: testParticipant, Member: firmA,
		PaymentKeys: []chain.PublicKey{ledgertest.GetPaymentKey(testParticipant).GetPublicKey()},
	}
}

func (h *harness) listSchemeRecords(prefix string) map[string]string {
	proof, err := h.ProveSchemeRecords(prefix)
	require.NoError(h.t, err)
	records, err := chain.VerifySchemeRecords(proof.Header, prefix, proof.Encoded)
	require.NoError(h.t, err)
	values := map[string]string{}
	for _, record := range records {
		values[record.Key] = record.Value
	}
	return values
}

// submitChange commits author's change, which keys sign.
func (h *harness) submitChange(author string, keys []*chain.PrivateKey, actions ...governance.Action) chain.Reason {
	return h.submit(firmC, h.buildChange(author, keys, actions...)).Reason
}

func (h *harness) buildChange(author string, keys []*chain.PrivateKey, actions ...governance.Action) chain.Operation {
	change, err := governance.NewChange(h.chainID, author, time.UnixMilli(h.timeMs).Add(time.Hour), actions...)
	require.NoError(h.t, err)
	for _, key := range keys {
		change.Sign(key)
	}
	id := chain.FormatGeneratedID(h.timeMs, [10]byte{})
	return chain.Operation{Kind: chain.KindGovern, ID: id, CreatedAtMs: h.timeMs, Payload: change.EncodePayload()}
}

// newParticipantHarness returns a chain on which testParticipant has joined, and holds 10 in participantAccount.
func newParticipantHarness(t *testing.T) *harness {
	h := newBudgetHarness(t, ledgertest.NewGenesis(testFirmCount, 8), 10*terabyte)
	require.Equal(t, chain.ReasonInsufficientApproval, h.submitVote(nil, buildParticipantAdmission()))
	keys := []*chain.PrivateKey{ledgertest.GetPaymentKey(testParticipant)}
	require.Equal(t, chain.ReasonNone, h.submitVote(keys, buildParticipantAdmission()))
	require.Equal(t, settledResult, h.submit(testParticipant, buildOpening(participantAccount)))
	funding := h.buildTransfer("funding", 10)
	funding.Credit = participantAccount
	require.Equal(t, settledResult, h.submit(firmA, funding))
	return h
}

func (h *harness) payFromParticipant(signer, id string) chain.Result {
	transfer := h.buildTransfer(id, 1)
	transfer.Debit = participantAccount
	return h.submit(signer, transfer)
}

func TestParticipantPaysAndChangesItsKeysWithoutAValidator(t *testing.T) {
	h := newParticipantHarness(t)
	h.writeCheckpoint()
	h.restart()
	require.Zero(t, h.state.registry.nextEpoch.Number)
	require.Equal(t, settledResult, h.payFromParticipant(testParticipant, "own"))
	require.Equal(t, chain.ReasonNotAuthorized, h.payFromParticipant(firmA, "by the sponsor").Reason)
	require.Subset(t, h.listSchemeRecords(""), map[string]string{
		"sponsor/corner-bank": firmA, "admitted/corner-bank": chain.EncodeRecordInteger(2),
	})

	next := ledgertest.DeriveKey("next")
	rotation := governance.Action{
		Kind: governance.SetPaymentKeys, Name: testParticipant, PaymentKeys: []chain.PublicKey{next.GetPublicKey()},
	}
	require.Equal(t, chain.ReasonInsufficientApproval, h.submitChange(testParticipant,
		[]*chain.PrivateKey{next, ledgertest.GetPaymentKey(firmA), ledgertest.GetConsensusKey(firmA)}, rotation))
	require.Equal(t, chain.ReasonNone,
		h.submitChange(testParticipant, []*chain.PrivateKey{next, ledgertest.GetPaymentKey(testParticipant)}, rotation))
	require.Equal(t, chain.ReasonUnknownKey, h.payFromParticipant(testParticipant, "old key").Reason)
}

func TestParticipantBecomesAFirmButIsNotAdmittedAgainAfterItsRemoval(t *testing.T) {
	keys := []*chain.PrivateKey{ledgertest.GetPaymentKey(testParticipant), ledgertest.GetConsensusKey(testParticipant)}
	removal := governance.Action{Kind: governance.RemoveParticipant, Name: testParticipant}
	promotion := governance.NewAdmission(chain.Firm{
		PaymentKeys: buildParticipantAdmission().PaymentKeys,
		Validator: chain.Validator{
			Name: testParticipant, Site: "main", Stake: 1, ConsensusKey: keys[1].GetPublicKey(), PeerAddress: "host:1",
		},
	})
	h := newParticipantHarness(t)
	require.Equal(t, chain.ReasonInvalidChange, h.submitVote(keys, promotion), "the name is taken")
	require.Equal(t, chain.ReasonNone, h.submitVote(keys, removal, promotion))
	require.Equal(t, settledResult, h.payFromParticipant(testParticipant, "as a firm"))
	require.Equal(t, map[string]string{"admitted/corner-bank": chain.EncodeRecordInteger(2)},
		h.listSchemeRecords(chain.AdmissionRecords))
	require.Empty(t, h.listSchemeRecords(chain.SponsorRecords))

	h = newParticipantHarness(t)
	require.Equal(t, chain.ReasonNone, h.submitVote(nil, removal))
	funding := h.buildTransfer("late", 10)
	funding.Credit = participantAccount
	require.Equal(t, chain.ReasonUnknownCreditAccount, h.submit(firmA, funding).Reason)
	require.Equal(t, chain.ReasonInvalidChange, h.submitVote(keys, buildParticipantAdmission()))
}

func TestParticipantNeedsProtocolV5ADiskBudgetAndASponsor(t *testing.T) {
	keys := []*chain.PrivateKey{ledgertest.GetPaymentKey(testParticipant)}
	for _, version := range []uint32{chain.ProtocolV4, chain.ProtocolV5} {
		require.Equal(t, chain.ReasonInvalidChange, newSmallHarnessAt(t, version).submitVote(keys, buildParticipantAdmission()))
	}
	h := newParticipantHarness(t)
	sponsorship := governance.Action{Kind: governance.SetSponsor, Name: testParticipant, Member: ledgertest.Issuer}
	require.Equal(t, chain.ReasonInvalidChange, h.submitVote(nil, sponsorship))
	sponsorship.Member = firmB
	require.Equal(t, chain.ReasonNone, h.submitVote(nil, sponsorship))
	require.Equal(t, map[string]string{"sponsor/corner-bank": firmB}, h.listSchemeRecords(chain.SponsorRecords))
}
