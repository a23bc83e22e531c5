package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
)

// buildRandomActions returns one or two actions on name, which may be invalid. keys are the candidates for its keys.
func buildRandomActions(random *rand.Rand, name string, keys []chain.PublicKey) []governance.Action {
	key, code := pickElement(random, keys...), pickElement(random, "DEUTDEFF", "021", "USABA:021", "DEUTDEFF500")
	paymentKeys := append(keys[:1:1], keys[1+random.IntN(len(keys)):]...)
	role := pickElement(random, testRoles[:len(testRoles)-1]...)
	admitFirm := governance.Action{
		Kind: governance.AdmitFirm, Site: "main", Stake: 1, PeerAddress: "host:1", PaymentKeys: paymentKeys,
		ConsensusKey: ledgertest.GetConsensusKey(name).GetPublicKey(),
	}
	admitParticipant := governance.Action{Kind: governance.AdmitParticipant, Member: firmA, PaymentKeys: paymentKeys}
	actions := slices.Clone(pickElement(random, [][]governance.Action{
		{admitParticipant}, {admitParticipant}, {admitFirm},
		{{Kind: governance.RemoveParticipant}, admitFirm}, {admitFirm, {Kind: governance.RemoveParticipant}},
		{{Kind: governance.RemoveFirm}, admitParticipant},
		{{Kind: pickElement(random, governance.RemoveFirm, governance.RemoveParticipant, governance.RemoveIssuer)}},
		{{Kind: governance.SetIssuer, Currencies: []string{"EUR"}, PaymentKeys: paymentKeys}},
		{{Kind: governance.SetPaymentKeys, PaymentKeys: paymentKeys}},
		{{Kind: governance.SetKeyRole, Key: key, Role: &role}}, {{Kind: governance.SetKeyRole, Key: key, Role: &role}},
		{{Kind: governance.SetKeyRole, Key: key, Role: new(chain.KeyRole)}},
		{{Kind: governance.SetKeyAccounts, Key: key, Accounts: []string{name + "/main"}[random.IntN(2):]}},
		{{Kind: governance.SetEncryptionKey, Key: key}},
		{{Kind: governance.Suspend, Scope: chain.ScopeAll, Reason: "test"}}, {{Kind: governance.Resume}},
		{{Kind: governance.AssignAgent, Code: code}}, {{Kind: governance.RemoveAgent, Code: code}},
		{{Kind: governance.SetAgentAccount, Code: code, Currencies: []string{"EUR"}, Accounts: []string{name + "/main"}}},
	}...))
	for index := range actions {
		actions[index].Name = name
	}
	if random.IntN(10) == 0 {
		actions = append(actions, governance.Action{
			Kind: governance.SetQuota, Name: "volume_per_second", Member: name, Value: 2048 * random.Uint64N(3),
		})
	}
	return actions
}

// The expected hash is that of release 0.4.0 for the same blocks.
func TestRandomChangesOfProtocolV5ReachTheStateOfItsRelease(t *testing.T) {
	t.Parallel()
	genesis := ledgertest.NewGenesis(testFirmCount, 8)
	genesis.Parameters.ProtocolVersion = chain.ProtocolV5
	h, random := newBudgetHarness(t, genesis, 100*terabyte), rand.New(rand.NewPCG(5, 0))
	var keys []chain.PublicKey
	for _, key := range testKeys[firmA][:4] {
		keys = append(keys, key.GetPublicKey())
	}
	require.Equal(t, chain.ReasonNone,
		h.submitVote(testKeys[firmA], governance.Action{Kind: governance.AppointOperator, Value: 1, PaymentKeys: keys}))
	appliedCount := 0
	for range 500 {
		var changes []chain.Operation
		for len(changes) < 3 {
			name := pickElement(random, "first", "second", "third")
			actions := buildRandomActions(random, name, keys)
			if random.IntN(3) == 0 {
				actions = append(actions, buildRandomActions(random, name, keys)...)
			}
			author := pickElement(random, "", "", name, governance.OperatorAuthor)
			change, err := governance.NewChange(h.chainID, author, time.UnixMilli(h.timeMs+dayMs), actions...)
			if err != nil { // The author may not take the actions.
				continue
			}
			for _, signer := range []string{firmA, firmB, firmC, ledgertest.GetFirmName(3), "first", "second", "third"} {
				change.Sign(ledgertest.GetConsensusKey(signer))
			}
			for _, key := range testKeys[firmA][:len(keys)] {
				change.Sign(key)
			}
			changes = append(changes, chain.Operation{
				Kind: chain.KindGovern, ID: fmt.Sprint(random.Uint64()), CreatedAtMs: h.timeMs, Payload: change.EncodePayload(),
			})
		}
		for _, result := range h.commitInput(Input{Batches: []*chain.Batch{buildBatch(firmC, changes...)}}).Results {
			if result.IsApplied() {
				appliedCount++
			}
		}
		if h.timeMs += random.Int64N(dayMs / 4); random.IntN(100) == 0 {
			h.writeCheckpoint()
			h.restart()
		}
	}
	require.Greater(t, appliedCount, 300)
	// Each header has its state hash and its parent's hash.
	require.Equal(t, "11c2ea07a48a26d584384054af22ef5ff6e4a65cb39b23e8cc065f3af40e8bef",
		h.headers[len(h.headers)-1].ComputeHash().String())
}
