package governance

import (
	"encoding/json"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

const testHeight = 100

var (
	testChainID  = chain.Hash{7}
	testVerifier = new(chain.Ed25519Verifier)
	testTime     = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
)

func deriveKey(label string) *chain.PrivateKey {
	return chain.NewPrivateKey(chain.ComputeHash("test", []byte(label)))
}

func listPublicKeys(labels ...string) (keys []chain.PublicKey) {
	for _, label := range labels {
		keys = append(keys, deriveKey(label).GetPublicKey())
	}
	return keys
}

// buildFirm returns a firm whose keys have the labels NAME and NAME-payment.
func buildFirm(name string, stake uint64) chain.Firm {
	return chain.Firm{
		Validator: chain.Validator{
			Name: name, Site: "site", Stake: stake, ConsensusKey: deriveKey(name).GetPublicKey(),
			PeerAddress: name + ":7400",
		},
		PaymentKeys: listPublicKeys(name + "-payment"),
	}
}

// buildState returns the firms a, b, c and d with stakes 1, 1, 2 and 2.
func buildState() *State {
	parameters := chain.GetDefaultParameters()
	parameters.ProtocolVersion = chain.ProtocolV1
	return NewState(&chain.Genesis{
		PipelineDepth: 3, Parameters: parameters,
		Firms:      []chain.Firm{buildFirm("a", 1), buildFirm("b", 1), buildFirm("c", 2), buildFirm("d", 2)},
		Currencies: []chain.Currency{{Code: "EUR", Decimals: 2}},
		Issuers: []chain.Issuer{
			{Name: "bank", Currencies: []string{"EUR"}, PaymentKeys: listPublicKeys("bank-payment")},
		},
	})
}

var allFirms = []string{"a", "b", "c", "d"}

// buildChange skips validation, so that tests can submit malformed changes.
func buildChange(author string, keyLabels []string, actions ...Action) *Change {
	return signChange(&Change{
		Version: FormatVersion, ChainID: testChainID, Author: author, ExpiresAt: testTime.Add(time.Hour),
		Actions: actions,
	}, keyLabels...)
}

func signChange(change *Change, keyLabels ...string) *Change {
	for _, label := range keyLabels {
		change.Sign(deriveKey(label))
	}
	return change
}

// requireReason applies change at now, and checks that state itself is never modified.
func requireReason(t require.TestingT, expected chain.Reason, state *State, change *Change, now time.Time) *State {
	before := codec.Encode(state)
	next, reason := state.Apply(testChainID, change.EncodePayload(), testHeight, now.UnixMilli(), testVerifier,
		hasNoAccounts)
	require.Equal(t, expected.String(), reason.String())
	require.Equal(t, before, codec.Encode(state))
	require.Equal(t, reason != chain.ReasonNone, next == state)
	return next
}

func TestVoteAppliesEveryKindOfAction(t *testing.T) {
	state := buildState()
	epoch, err := state.BuildEpoch(0, 1)
	require.NoError(t, err)
	next := requireReason(t, chain.ReasonNone, state,
		buildChange("", []string{"b", "c", "d", "e", "e-payment", "c2", "c2-payment", "mint-payment"},
			NewAdmission(buildFirm("e", 5)),
			Action{Kind: RemoveFirm, Name: "a"},
			Action{Kind: SetStake, Name: "b", Stake: 9},
			Action{Kind: SetSite, Name: "b", Site: "other"},
			Action{Kind: SetAddress, Name: "b", PeerAddress: "new:1"},
			Action{Kind: SetConsensusKey, Name: "c", ConsensusKey: deriveKey("c2").GetPublicKey()},
			Action{Kind: SetPaymentKeys, Name: "c", PaymentKeys: listPublicKeys("c2-payment")},
			Action{Kind: AddCurrency, Name: "JPY"},
			Action{
				Kind: SetIssuer, Name: "mint", Currencies: []string{"JPY"}, PaymentKeys: listPublicKeys("mint-payment"),
			},
			Action{Kind: RemoveIssuer, Name: "bank"},
			Action{Kind: SetParameter, Name: ParameterMaxBlockBytes, Value: 4 << 20},
			Action{Kind: SetParameter, Name: ParameterMinBlockIntervalMs, Value: 2000},
			Action{Kind: SetParameter, Name: ParameterIDRetentionMs, Value: 5000},
		), testTime)

	b, c := buildFirm("b", 9), buildFirm("c", 2)
	b.Site, b.PeerAddress = "other", "new:1"
	c.ConsensusKey, c.PaymentKeys = deriveKey("c2").GetPublicKey(), listPublicKeys("c2-payment")
	require.Equal(t, []chain.Firm{b, c, buildFirm("d", 2), buildFirm("e", 5)}, next.Firms)
	require.Equal(t, chain.Parameters{
		ProtocolVersion: 1, MaxBlockBytes: 4 << 20, MinBlockIntervalMs: 2000, IDRetentionMs: 5000,
	}, next.Parameters)
	require.NotNil(t, next.FindCurrency("JPY"))
	for label, expected := range map[string]bool{"a": false, "bank": false, "c": false, "e": true, "mint": true} {
		require.Equal(t, expected, next.HasPaymentKey(label, deriveKey(label+"-payment").GetPublicKey()), label)
	}
	require.True(t, state.MatchesEpoch(epoch))
	require.False(t, next.MatchesEpoch(epoch))
}

func TestVoteNeedsMoreThanTwoThirdsOfStake(t *testing.T) {
	action := Action{Kind: SetStake, Name: "a", Stake: 3}
	for _, signers := range [][]string{nil, {"c", "d"}, {"a", "b", "c"}, {"c", "d", "non-member", "a-payment"}} {
		requireReason(t, chain.ReasonInsufficientApproval, buildState(), buildChange("", signers, action), testTime)
	}
	change := buildChange("", []string{"a", "c", "d"}, action)
	requireReason(t, chain.ReasonNone, buildState(), change, testTime)
	change.Actions = []Action{{Kind: SetStake, Name: "a", Stake: 4}}
	requireReason(t, chain.ReasonInsufficientApproval, buildState(), change, testTime)

	repeated := buildChange("", []string{"c"}, action)
	repeated.Signatures = append(repeated.Signatures, repeated.Signatures[0], repeated.Signatures[0])
	requireReason(t, chain.ReasonInvalidChange, buildState(), repeated, testTime)
}

func TestInvalidChangeIsRejectedAndChangesNothing(t *testing.T) {
	repeatedKey := buildFirm("e", 1)
	repeatedKey.ConsensusKey = deriveKey("a").GetPublicKey()
	var removeAll []Action
	for _, name := range allFirms {
		removeAll = append(removeAll, Action{Kind: RemoveFirm, Name: name})
	}
	for name, actions := range map[string][]Action{
		"no action":                 nil,
		"unknown action":            {{Kind: "mint"}},
		"unused field":              {{Kind: RemoveFirm, Name: "a", Stake: 1}},
		"unknown member":            {{Kind: SetStake, Name: "a", Stake: 7}, {Kind: RemoveFirm, Name: "z"}},
		"repeated name":             {NewAdmission(buildFirm("a", 1))},
		"repeated key":              {NewAdmission(repeatedKey)},
		"rotation to another's key": {{Kind: SetConsensusKey, Name: "b", ConsensusKey: repeatedKey.ConsensusKey}},
		"empty set":                 removeAll,
		"total stake overflow":      {{Kind: SetStake, Name: "a", Stake: chain.MaxTotalStake}},
		"stake overflow":            {{Kind: SetStake, Name: "a", Stake: math.MaxUint64}},
		"zero stake":                {{Kind: SetStake, Name: "a"}},
		"address without port":      {{Kind: SetAddress, Name: "a", PeerAddress: "host"}},
		"control character":         {{Kind: SetAddress, Name: "a", PeerAddress: "\x1b[2J:1"}},
		"no payment key":            {{Kind: SetPaymentKeys, Name: "a"}},
		"issuer with a firm's name": {
			{Kind: SetIssuer, Name: "a", Currencies: []string{"EUR"}, PaymentKeys: listPublicKeys("e-payment")},
		},
		"issuer of unknown currency": {
			{Kind: SetIssuer, Name: "mint", Currencies: []string{"USD"}, PaymentKeys: listPublicKeys("e-payment")},
		},
		"repeated currency":     {{Kind: AddCurrency, Name: "EUR", Value: 3}},
		"decimals that wrap":    {{Kind: AddCurrency, Name: "USD", Value: 258}},
		"unknown parameter":     {{Kind: SetParameter, Name: "protocol_version", Value: 2}},
		"block size that wraps": {{Kind: SetParameter, Name: ParameterMaxBlockBytes, Value: 1<<32 + 2<<20}},
		"protocol downgrade":    {{Kind: ActivateProtocol, Height: 1000}},
		"activation too early":  {{Kind: ActivateProtocol, Value: 2, Height: testHeight + 3}},
	} {
		t.Run(name, func(t *testing.T) {
			requireReason(t, chain.ReasonInvalidChange, buildState(),
				buildChange("", []string{"a", "b", "c", "d", "a-payment", "e-payment"}, actions...), testTime)
		})
	}
}

func TestChangeIsBoundToItsChainAndLifetimeAndAppliesOnce(t *testing.T) {
	change := buildChange("", allFirms, Action{Kind: SetStake, Name: "a", Stake: 2})
	requireReason(t, chain.ReasonInvalidChange, buildState(), change, change.ExpiresAt.Add(time.Millisecond))
	requireReason(t, chain.ReasonInvalidChange, buildState(), change,
		change.ExpiresAt.Add(-MaxLifetime-time.Millisecond))
	_, reason := buildState().Apply(chain.Hash{8}, change.EncodePayload(), testHeight, testTime.UnixMilli(),
		testVerifier,
		hasNoAccounts)
	require.Equal(t, chain.ReasonInvalidChange, reason)

	state := requireReason(t, chain.ReasonNone, buildState(), change, change.ExpiresAt.Add(-MaxLifetime))
	state = requireReason(t, chain.ReasonNone, state,
		buildChange("", allFirms, Action{Kind: SetStake, Name: "a", Stake: 1}), change.ExpiresAt)
	restored, err := codec.Decode(codec.Encode(state), ReadState)
	require.NoError(t, err)
	requireReason(t, chain.ReasonInvalidChange, restored, signChange(change, "another-signer"), change.ExpiresAt)
}

func TestFirmActsAloneWithBothKindsOfKey(t *testing.T) {
	rotation := Action{Kind: SetConsensusKey, Name: "a", ConsensusKey: deriveKey("a2").GetPublicKey()}
	for _, signers := range [][]string{{"a", "a2"}, {"a-payment", "a2"}, {"a", "a-payment"}, {"b", "b-payment", "a2"}} {
		requireReason(t, chain.ReasonInsufficientApproval, buildState(), buildChange("a", signers, rotation), testTime)
	}
	next := requireReason(t, chain.ReasonNone, buildState(),
		buildChange("a", []string{"a", "a-payment", "a2"}, rotation), testTime)
	require.Equal(t, rotation.ConsensusKey, next.FindFirm("a").ConsensusKey)

	signers := []string{"b", "b-payment", "a2"}
	requireReason(t, chain.ReasonInvalidChange, buildState(), buildChange("b", signers, rotation), testTime)
	requireReason(t, chain.ReasonInvalidChange, buildState(),
		buildChange("b", signers, Action{Kind: SetStake, Name: "b", Stake: 9}), testTime)

	keys := Action{Kind: SetPaymentKeys, Name: "bank", PaymentKeys: listPublicKeys("bank-payment", "bank2")}
	requireReason(t, chain.ReasonInsufficientApproval, buildState(),
		buildChange("bank", []string{"bank-payment"}, keys), testTime)
	next = requireReason(t, chain.ReasonNone, buildState(),
		buildChange("bank", []string{"bank-payment", "bank2"}, keys), testTime)
	require.True(t, next.HasPaymentKey("bank", deriveKey("bank2").GetPublicKey()))
}

func TestFirmsOwnChangesAreRateLimited(t *testing.T) {
	state := buildState()
	move := func(name string, port int, now time.Time) *Change {
		change := buildChange(name, nil, Action{
			Kind: SetAddress, Name: name, PeerAddress: fmt.Sprintf("host:%d", port),
		})
		change.ExpiresAt = now
		return signChange(change, name, name+"-payment")
	}
	for port := range maxAuthorRecords {
		state = requireReason(t, chain.ReasonNone, state, move("a", port+1, testTime), testTime)
	}
	now := testTime.Add(minRecordLifetime)
	requireReason(t, chain.ReasonInvalidChange, state, move("a", 99, now), now)
	requireReason(t, chain.ReasonNone, state, move("b", 99, now), now)
	now = now.Add(time.Millisecond)
	require.Len(t, requireReason(t, chain.ReasonNone, state, move("a", 99, now), now).applied, 1)
}

func TestProtocolActivatesInTheEpochOfItsHeight(t *testing.T) {
	const activationHeight = 200
	state := requireReason(t, chain.ReasonNone, buildState(),
		buildChange("", allFirms, Action{Kind: ActivateProtocol, Value: 2, Height: activationHeight}), testTime)
	require.Same(t, state, state.BeginBlock(activationHeight-4))
	activated := state.BeginBlock(activationHeight - 3)
	require.EqualValues(t, 2, activated.Parameters.ProtocolVersion)
	require.Same(t, activated, activated.BeginBlock(activationHeight))

	cancelled := requireReason(t, chain.ReasonNone, state,
		buildChange("", allFirms, Action{Kind: ActivateProtocol, Value: 1, Height: 1}), testTime)
	require.Same(t, cancelled, cancelled.BeginBlock(activationHeight))
}

func TestSignaturesMergeAcrossFileCopies(t *testing.T) {
	action := NewAdmission(buildFirm("e", 1))
	data, err := json.Marshal(buildChange("", []string{"a", "e", "e-payment"}, action))
	require.NoError(t, err)
	var change Change
	require.NoError(t, json.Unmarshal(data, &change))
	require.NoError(t, change.Merge(buildChange("", []string{"a", "c", "d"}, action), testVerifier))
	requireReason(t, chain.ReasonNone, buildState(), &change, testTime)

	require.ErrorContains(t, change.Merge(buildChange("", nil, action, action), testVerifier), "digest")
	forged := buildChange("", []string{"b"}, action)
	forged.Signatures[0].Signature[0]++
	require.ErrorContains(t, change.Merge(forged, testVerifier), "is invalid")
}

func TestAnySequenceOfChangesLeavesAValidState(t *testing.T) {
	names := []string{"a", "b", "c", "d", "e", "bank", "EUR", "USD", ParameterMaxBlockBytes, ParameterIDRetentionMs}
	numbers := rapid.SampledFrom([]uint64{1, 2, 1 << 20, chain.MaxTotalStake - 8, math.MaxUint64})
	signers := []string{"a", "b", "c", "d", "e", "e-payment"}
	rapid.Check(t, func(t *rapid.T) {
		state := buildState()
		for range 10 {
			name, number := rapid.SampledFrom(names).Draw(t, "name"), numbers.Draw(t, "number")
			firm := buildFirm("e", number)
			firm.Name, firm.ConsensusKey = name, deriveKey(rapid.SampledFrom(signers).Draw(t, "key")).GetPublicKey()
			action := rapid.SampledFrom([]Action{
				NewAdmission(firm), {Kind: RemoveFirm, Name: name}, {Kind: RemoveIssuer, Name: name},
				{Kind: SetSite, Name: name, Site: name},
				{Kind: SetStake, Name: name, Stake: number},
				{Kind: SetConsensusKey, Name: name, ConsensusKey: firm.ConsensusKey},
				{Kind: SetIssuer, Name: name, Currencies: []string{"USD"}, PaymentKeys: firm.PaymentKeys},
				{Kind: AddCurrency, Name: name, Value: number}, {Kind: SetParameter, Name: name, Value: number},
				{Kind: ActivateProtocol, Value: number, Height: number},
			}).Draw(t, "action")
			state, _ = state.Apply(testChainID, buildChange("", signers, action).EncodePayload(), testHeight,
				testTime.UnixMilli(), testVerifier,
				hasNoAccounts)
			_, err := state.BeginBlock(1<<30).BuildEpoch(1, 1)
			require.NoError(t, err)
			restored, err := codec.Decode(codec.Encode(state), ReadState)
			require.NoError(t, err)
			require.Equal(t, codec.Encode(state), codec.Encode(restored))
		}
	})
}

func TestDescriptorNeedsEveryKeyAndRevealsEdits(t *testing.T) {
	firm := buildFirm("e", 1)
	descriptor := &Descriptor{Version: FormatVersion}
	require.ErrorContains(t, descriptor.Sign(), "either a firm, an issuer or a participant")
	descriptor.Firm = &firm
	require.ErrorContains(t, descriptor.Sign(deriveKey("e")), "has not signed")
	descriptor.Signatures = nil
	require.NoError(t, descriptor.Sign(deriveKey("e"), deriveKey("e-payment")))
	descriptor.Firm.PeerAddress = "elsewhere:7400"
	require.ErrorContains(t, descriptor.Verify(testVerifier), "is invalid")
}

func FuzzApply(f *testing.F) {
	f.Add([]byte(buildChange("", allFirms, Action{Kind: SetStake, Name: "a", Stake: 2}).EncodePayload()))
	f.Add([]byte(buildChange("", nil, NewAdmission(buildFirm("e", 1))).EncodePayload()))
	state := buildState()
	f.Fuzz(func(t *testing.T, payload []byte) {
		next, _ := state.Apply(testChainID, string(payload), testHeight, testTime.UnixMilli(), testVerifier,
			hasNoAccounts)
		require.NoError(t, next.validate())
		if change, err := DecodePayload(string(payload)); err == nil {
			require.Equal(t, string(payload), change.EncodePayload())
			if next, err = state.PreviewActions(change.Actions, testHeight); err == nil {
				_, err = next.BuildEpoch(1, 1)
				require.NoError(t, err)
			}
		}
	})
}

func FuzzReadState(f *testing.F) {
	f.Add(codec.Encode(buildState()))
	f.Fuzz(func(t *testing.T, data []byte) {
		if state, err := codec.Decode(data, ReadState); err == nil {
			require.Equal(t, data, codec.Encode(state))
		}
	})
}

// BenchmarkRejectInvalidAction measures the costliest rejection that one firm can cause alone.
func BenchmarkRejectInvalidAction(b *testing.B) {
	genesis := &chain.Genesis{PipelineDepth: 3, Parameters: chain.GetDefaultParameters()}
	for index := range 120 {
		genesis.Firms = append(genesis.Firms, buildFirm(fmt.Sprintf("f%d", index), 1))
	}
	state := NewState(genesis)
	payload := buildChange("f0", []string{"f0", "f0-payment"}, Action{
		Kind: SetAddress, Name: "f0", PeerAddress: "host",
	}).EncodePayload()
	for b.Loop() {
		_, reason := state.Apply(testChainID, payload, testHeight, testTime.UnixMilli(), testVerifier,
			hasNoAccounts)
		require.Equal(b, chain.ReasonInvalidChange, reason)
	}
}

// This is why "governance submit" does not report an expired change as rejected.
func TestChangeWithADeletedRecordIsRejectedLikeOneThatNeverApplied(t *testing.T) {
	change := buildChange("", allFirms, Action{Kind: AddCurrency, Name: "JPY"})
	state := requireReason(t, chain.ReasonNone, buildState(), change, testTime)
	require.True(t, state.HasAppliedChange(change.ComputeDigest()))

	now := testTime.Add(minRecordLifetime + time.Second)
	laterChange := buildChange("", nil, Action{Kind: AddCurrency, Name: "KWD"})
	laterChange.ExpiresAt = now.Add(time.Hour)
	state = requireReason(t, chain.ReasonNone, state, signChange(laterChange, allFirms...), now)
	requireReason(t, chain.ReasonInvalidChange, state, change, now)
	require.False(t, state.HasAppliedChange(change.ComputeDigest()))
}

func hasNoAccounts(string) bool { return false }
