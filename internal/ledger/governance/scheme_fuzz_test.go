package governance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// buildSchemeState returns a state of protocol 5, and a change for it with each kind of record that the protocol adds.
func buildSchemeState() (*State, *Change) {
	state := NewState(&chain.Genesis{
		PipelineDepth: 3, Parameters: chain.GetDefaultParameters(),
		Firms:      []chain.Firm{buildFirm("a", 1), buildFirm("b", 1)},
		Currencies: []chain.Currency{{Code: "EUR", Decimals: 2}},
		Quotas:     []chain.QuotaSetting{{Name: "disk_budget", Value: 1 << 50}},
	})
	return state, buildChange("", nil,
		Action{Kind: AdmitParticipant, Name: "corner", Member: "a", PaymentKeys: listPublicKeys("corner")},
		Action{Kind: AppointOperator, Value: 1, PaymentKeys: listPublicKeys("operator")},
		Action{Kind: Suspend, Name: "b", Scope: "debits", Reason: "Notice 17"},
		Action{Kind: AssignAgent, Name: "a", Code: "PAYRDEFF"},
		Action{Kind: SetAgentAccount, Name: "a", Code: "PAYRDEFF", Currencies: []string{"EUR"}, Accounts: []string{"a/1"}},
		Action{Kind: SetKeyAccounts, Name: "a", Key: state.Firms[0].PaymentKeys[0], Accounts: []string{"a/1"}},
	)
}

// A state that a change produces but that does not decode again would stop every validator at its next start.
func FuzzSchemeActionsGiveAStateThatDecodes(f *testing.F) {
	state, seed := buildSchemeState()
	f.Add(seed.EncodePayload())
	f.Fuzz(func(t *testing.T, payload string) {
		change, err := DecodePayload(payload)
		if err != nil {
			return
		}
		next, err := state.PreviewActions(change.Actions, testHeight)
		if err != nil {
			return
		}
		decoded, err := codec.Decode(codec.Encode(next), ReadState)
		require.NoError(t, err)
		require.ElementsMatch(t, next.ListSchemeRecords(), decoded.ListSchemeRecords())
	})
}

func FuzzReadStateOfProtocolV5(f *testing.F) {
	state, change := buildSchemeState()
	state, err := state.PreviewActions(change.Actions, testHeight)
	require.NoError(f, err)
	f.Add(codec.Encode(state))
	f.Fuzz(func(t *testing.T, data []byte) {
		if state, err := codec.Decode(data, ReadState); err == nil {
			require.Equal(t, data, codec.Encode(state))
		}
	})
}
