package chain_test

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

const protocolV5Path = "testdata/protocol_5.json"

// identityVector is a batch of version 2 with one operation, and its result after the vectors before it.
type identityVector struct {
	Description     string     `json:"description"`
	Batch           string     `json:"batch"`
	BatchID         chain.Hash `json:"batch_id"`
	Operation       string     `json:"operation"`
	OperationDigest chain.Hash `json:"operation_digest"`
	Outcome         string     `json:"outcome"`
	Result          string     `json:"result"`
	Leaf            chain.Hash `json:"leaf"`
}

type identityCase struct {
	description string
	operation   chain.Operation
	expected    chain.Outcome
}

func buildKeyedTransfer(id string, keys ...string) chain.Operation {
	transfer := chain.Operation{
		Kind: chain.KindTransfer, ID: id, CreatedAtMs: ledgertest.StartTimeMs, Debit: ledgertest.GetAccountName(0, 2),
		Credit: ledgertest.GetAccountName(1, 2), Currency: "EUR", Amount: 1, CheckedThroughMs: ledgertest.StartTimeMs,
	}
	copy(transfer.Keys[:], keys)
	return transfer
}

func listIdentityCases(declaration chain.Declaration) []identityCase {
	const timeMs = ledgertest.StartTimeMs
	privateKey := chain.DeriveKey(ledgertest.GetFirmName(0), "TX-0001")
	generated := buildKeyedTransfer(chain.FormatGeneratedID(timeMs, [10]byte{1, 2, 3, 4, 5, 6, 7, 8, 9, 10}))
	generated.CheckedThroughMs = 0
	unchecked := generated
	unchecked.ID = "unchecked"
	redated := generated
	redated.CreatedAtMs++
	hold := buildKeyedTransfer("hold", "held")
	hold.Kind = chain.KindHold
	hold.Alias.Key = chain.DeriveKey(ledgertest.GetFirmName(0), hold.ID)
	hold.ExpiresAtMs = timeMs + 60_000
	cancel := chain.Operation{
		Kind: chain.KindCancel, ID: "cancel", CreatedAtMs: timeMs, CheckedThroughMs: timeMs,
		Keys: chain.IdempotencyKeys{"cancelled", chain.DeriveKey(ledgertest.GetFirmName(0), "cancel")},
	}
	buildAliased := func(id, key string) chain.Operation {
		transfer := buildKeyedTransfer(id)
		transfer.Alias = chain.IDAlias{Key: key, BlindingKeyPrefix: declaration.GetBlindingKeyPrefix()}
		return transfer
	}
	secondKey := chain.DeriveKey(ledgertest.GetFirmName(0), "TX-0002")
	stale := buildAliased("stale", chain.DeriveKey(ledgertest.GetFirmName(0), "stale"))
	stale.Alias.BlindingKeyPrefix++
	aliasedLeg := buildAliased("leg", chain.DeriveKey(ledgertest.GetFirmName(0), "leg"))
	group := mustGet(chain.BuildGroup("group", timeMs, timeMs+60_000, []chain.Operation{aliasedLeg}))
	group.CheckedThroughMs = timeMs
	return []identityCase{
		{"a generated ID", generated, chain.OutcomeSettled},
		{"a generated ID with another creation time", redated, chain.OutcomeRefused},
		{"a key that is derived from TX-0001", buildKeyedTransfer("first", privateKey), chain.OutcomeSettled},
		{"a chosen ID without a checked-through time", unchecked, chain.OutcomeRefused},
		{"a chosen ID without its alias, after that derived key", buildKeyedTransfer("unaliased"), chain.OutcomeRefused},
		{"a repeat of the transfer with the key", buildKeyedTransfer("first", privateKey), chain.OutcomeSettled},
		{"its ID without the key", buildKeyedTransfer("first"), chain.OutcomeConflict},
		{"its key as the second of another ID", buildKeyedTransfer("second", "new", privateKey), chain.OutcomeDuplicate},
		{"a hold", hold, chain.OutcomeHoldOpened},
		{"a cancel with a key", cancel, chain.OutcomeCancelled},
		{"that key as an ID", buildKeyedTransfer("cancelled"), chain.OutcomeDuplicate},
		{"a used key as an alias", buildAliased("TX-0001", privateKey), chain.OutcomeDuplicate},
		{"an unused alias", buildAliased("TX-0002", secondKey), chain.OutcomeSettled},
		{"that alias as a key", buildKeyedTransfer("third", secondKey), chain.OutcomeDuplicate},
		{"the aliased transfer without its alias", buildKeyedTransfer("TX-0002"), chain.OutcomeSettled},
		{"an alias under another blinding key", stale, chain.OutcomeRefused},
		{"a leg with an alias", group, chain.OutcomeSettled},
		{"that leg's alias as a key", buildKeyedTransfer("fourth", aliasedLeg.Alias.Key), chain.OutcomeDuplicate},
		{"a declaration", mustGet(chain.BuildDeclaration("rules", timeMs, chain.TxIDIsUniquePerDate)), chain.OutcomeSettled},
	}
}

func signIdentityBatch(chainID chain.Hash, nonce int, operation chain.Operation) (*chain.Batch, error) {
	signer := ledgertest.GetFirmName(0)
	return chain.SignBatchV2(chainID, signer, ledgertest.GetPaymentKey(signer), ledgertest.StartTimeMs+60_000,
		chain.BatchNonce{byte(nonce)}, []chain.Operation{operation})
}

func TestProtocolV5VectorsAreCurrent(t *testing.T) {
	genesis := ledgertest.NewGenesis(2, 2)
	genesis.Time = genesis.Time.UTC()
	genesis.Parameters.ProtocolVersion = chain.ProtocolV5
	state := mustGet(ledger.Open(disk.NewMemory(), genesis, genesis.ComputeChainID(), ledger.Options{}))
	defer state.Close()
	var vectors []identityVector
	var parent *ledger.Execution
	declaration := chain.Declaration{BlindingKey: genesis.Firms[0].PaymentKeys[0]}
	for index, testCase := range listIdentityCases(declaration) {
		batch := mustGet(signIdentityBatch(genesis.ComputeChainID(), index, testCase.operation))
		require.Equal(t, testCase.operation, batch.Operations[0])
		require.Equal(t, testCase.operation.ComputeDigest(batch.Signer), batch.OperationDigests[0])
		parent = mustGet(state.Execute(parent, ledger.Input{
			Height: uint64(index + 1), TimeMs: ledgertest.StartTimeMs + int64(index+1), Batches: []*chain.Batch{batch},
			AncestorHash: chain.Hash{1},
		}))
		result := parent.Results[0]
		require.Equal(t, testCase.expected, result.Outcome, testCase.description)
		require.Equal(t, result, mustGet(codec.Decode(codec.Encode(result), chain.ReadResult)))
		vectors = append(vectors, identityVector{
			Description: testCase.description, Batch: hex.EncodeToString(batch.Encoded), BatchID: batch.ID,
			Operation: hex.EncodeToString(codec.Encode(&testCase.operation)), OperationDigest: batch.OperationDigests[0],
			Outcome: result.Outcome.String(), Result: hex.EncodeToString(codec.Encode(result)), Leaf: parent.Tree.GetRoot(),
		})
		require.Equal(t, parent.Tree.GetRoot(), result.ComputeLeaf(batch.OperationDigests[0]))
	}
	file := map[string]any{"genesis": genesis, "batches": vectors, "compact_batch": buildCompactVector()}
	expected := append(mustGet(json.MarshalIndent(file, "", "  ")), '\n')
	if *rewriteVectors {
		require.NoError(t, os.WriteFile(protocolV5Path, expected, 0o644))
	}
	require.Equal(t, string(mustGet(os.ReadFile(protocolV5Path))), string(expected),
		"a format has changed, or run go test ./chain -run ProtocolV5Vectors -rewrite")
}

func listEmbeddingOperations() []chain.Operation {
	const timeMs = ledgertest.StartTimeMs
	group := mustGet(chain.BuildGroup("group", timeMs, timeMs+1, []chain.Operation{buildKeyedTransfer("leg", "key")}))
	return []chain.Operation{
		group, mustGet(chain.BuildWithdraw(timeMs, "submitter", group)),
		mustGet(chain.BuildReturn("return", timeMs, buildKeyedTransfer("original", "key"), 1)),
	}
}

func TestBatchOfVersion1HasNoFormOfProtocol5(t *testing.T) {
	for _, operation := range append(listEmbeddingOperations(), buildKeyedTransfer("checked")) {
		_, err := chain.SignBatch(chain.Hash{}, "A", chain.GeneratePrivateKey(), 1, []chain.Operation{operation})
		require.ErrorContains(t, err, "requires a batch of version 2", operation.ID)
	}
}

func TestInvalidKeysAreRefused(t *testing.T) {
	for _, keys := range [][]string{{"", "second"}, {"same", "same"}, {"\n"}, {chain.FormatGeneratedID(1, [10]byte{})}} {
		transfer := buildKeyedTransfer("id", keys...)
		require.ErrorContains(t, transfer.Validate(), "idempotency key")
	}
	_, err := chain.BuildGroup("group", ledgertest.StartTimeMs, ledgertest.StartTimeMs+1,
		[]chain.Operation{buildKeyedTransfer("a", "key"), buildKeyedTransfer("b", "key")})
	require.ErrorContains(t, err, "occurs twice")
}
