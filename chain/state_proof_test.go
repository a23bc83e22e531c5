package chain_test

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

const stateProofsPath = "testdata/state_proofs.json"

// stateProofVector is one query with its proof. Call is account, page or record.
type stateProofVector struct {
	Name      string     `json:"name"`
	StateHash chain.Hash `json:"state_hash"`
	Call      string     `json:"call"`
	Key       string     `json:"key"` // The account, the prefix or the record's key.
	After     string     `json:"after"`
	Proof     string     `json:"proof"`

	Expected stateProofAnswer `json:"expected"`
}

type stateProofAnswer struct {
	IsValid  bool            `json:"is_valid"`
	Accounts []accountVector `json:"accounts,omitempty"`
	IsLast   bool            `json:"is_last,omitempty"`
	Value    string          `json:"value,omitempty"` // Hexadecimal; absent if the record is.
}

type accountVector struct {
	Name     string `json:"name"`
	Currency string `json:"currency"`
	Balance  int64  `json:"balance,string"`
	IsClosed bool   `json:"is_closed"`
}

func (v *stateProofVector) verifyProof() (answer stateProofAnswer) {
	header, proof := &chain.Header{StateHash: v.StateHash}, mustGet(hex.DecodeString(v.Proof))
	var page chain.AccountPage
	var value string
	var err error
	switch v.Call {
	case "account":
		account, found, accountErr := chain.VerifyAccount(header, v.Key, proof)
		if err = accountErr; found {
			page.Accounts = append(page.Accounts, account)
		}
	case "page":
		page, err = chain.VerifyAccountPage(header, v.Key, v.After, proof)
	default:
		value, _, err = chain.VerifyRecord(header, v.Key, proof)
	}
	for _, a := range page.Accounts {
		answer.Accounts = append(answer.Accounts, accountVector{a.Name, a.Currency, a.Balance, a.IsClosed})
	}
	answer.IsValid, answer.IsLast, answer.Value = err == nil, page.IsLast, hex.EncodeToString([]byte(value))
	return answer
}

func buildStateProofVectors(t *testing.T) (vectors []stateProofVector) {
	const owner, closed = "firm-001", "firm-001/account-2"
	genesis := ledgertest.NewGenesis(4, 160)
	genesis.PipelineDepth = 6 // The published vectors do not follow the default.
	genesis.Parameters.ProtocolVersion = chain.ProtocolV2
	for index := range genesis.Accounts {
		genesis.Accounts[index].Balance = int64(index-9) * int64(index-9) << 46
	}
	state := mustGet(ledger.Open(disk.NewMemory(), genesis, chainID, ledger.Options{}))
	defer state.Close()
	closing := chain.Operation{
		Kind:        chain.KindCloseAccount,
		ID:          "1",
		CreatedAtMs: ledgertest.StartTimeMs,
		Debit:       closed,
	}
	batch := mustGet(
		chain.SignBatch(
			chainID,
			owner,
			ledgertest.GetPaymentKey(owner),
			closing.CreatedAtMs,
			[]chain.Operation{closing},
		),
	)
	execution := mustGet(
		state.Execute(nil, ledger.Input{Height: 1, TimeMs: closing.CreatedAtMs, Batches: []*chain.Batch{batch}}),
	)
	header := &chain.Header{Height: 1, StateHash: execution.StateHash, ResultsRoot: execution.Tree.GetRoot()}
	require.NoError(t, state.Commit(execution, header))

	addVector := func(name string, isValid bool, call, key, after string, proof []byte) {
		vector := stateProofVector{
			Name:      name,
			StateHash: header.StateHash,
			Call:      call,
			Key:       key,
			After:     after,
			Proof:     hex.EncodeToString(proof),
		}
		vector.Expected = vector.verifyProof()
		require.Equal(t, isValid, vector.Expected.IsValid, name)
		vectors = append(vectors, vector)
	}
	const open, absent = "firm-003/account-39", "firm-000/absent"
	openProof, absentProof := mustGet(state.ProveAccount(open)).Encoded, mustGet(state.ProveAccount(absent)).Encoded
	laterProof := mustGet(state.ProveAccounts("firm-001/", "firm-001/account-7", 5)).Encoded
	alteredProof := slices.Clone(openProof)
	alteredProof[len(alteredProof)-1]++
	addVector("open account", true, "account", open, "", openProof)
	addVector("closed account", true, "account", closed, "", mustGet(state.ProveAccount(closed)).Encoded)
	addVector("absent account", true, "account", absent, "", absentProof)
	addVector("first page", true, "page", "firm-001/", "", mustGet(state.ProveAccounts("firm-001/", "", 14)).Encoded)
	addVector("last page", true, "page", "firm-001/", "firm-001/account-7", laterProof)
	addVector("empty page", true, "page", "nobody/", "", mustGet(state.ProveAccounts("nobody/", "", 5)).Encoded)
	for _, key := range []string{chain.GetMemberRecordKey(ledgertest.Issuer), chain.GetMemberRecordKey("nobody")} {
		addVector("record "+key, true, "record", key, "", mustGet(state.ProveRecord(key)).Encoded)
	}
	addVector("altered balance", false, "account", open, "", alteredProof)
	addVector("trailing byte", false, "account", open, "", append(slices.Clone(openProof), 0))
	addVector("absence of another account", false, "account", open, "", absentProof)
	addVector("page without its first accounts", false, "page", "firm-001/", "", laterProof)
	return vectors
}

func TestStateProofVectorsAreCurrent(t *testing.T) {
	expected := append(mustGet(json.MarshalIndent(buildStateProofVectors(t), "", "  ")), '\n')
	if *rewriteVectors {
		require.NoError(t, os.WriteFile(stateProofsPath, expected, 0o644))
	}
	require.True(t, slices.Equal(expected, mustGet(os.ReadFile(stateProofsPath))),
		"%s is outdated; run go test ./chain -run StateProofVectors -rewrite", stateProofsPath)
}

func FuzzVerifyAccountPage(f *testing.F) {
	var vectors []stateProofVector
	require.NoError(f, json.Unmarshal(mustGet(os.ReadFile(stateProofsPath)), &vectors))
	vector := vectors[slices.IndexFunc(vectors, func(v stateProofVector) bool { return v.Name == "first page" })]
	f.Add(mustGet(hex.DecodeString(vector.Proof)))
	f.Fuzz(func(t *testing.T, proof []byte) {
		altered := vector
		altered.Proof = hex.EncodeToString(proof)
		accounts := altered.verifyProof().Accounts
		count := min(len(accounts), len(vector.Expected.Accounts))
		require.True(t, slices.Equal(vector.Expected.Accounts[:count], accounts[:count]))
	})
}
