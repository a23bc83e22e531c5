package compatibility

import (
	"encoding/hex"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/chain/encryption"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/operator"
	"github.com/wickerline/wickerline/internal/remotesigner"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
	"github.com/wickerline/wickerline/internal/validator/fork"
)

// The files that version 2 adds. Package importer checks firm-000.imports against payment.xml and agents.csv.
const (
	joinedDirectoryName   = "joined-data"
	rollbackDirectoryName = "rollback-data"
	changeV2FileName      = "change-v2.json"
	preparedFileName      = "prepared.json"
	// seedFileName holds the seed of the encryption key of firm-001, in hexadecimal.
	seedFileName = "encryption-seed.txt"

	observerName                         = "auditor"
	accountQuota                         = 5000
	abstainedHeight, abstainedRoundCount = 7, 3
)

func checkV2Fixtures(t *testing.T, genesis *chain.Genesis, directory string) {
	receipt := verifyReceipt(t, genesis, readFile(t, directory, receiptFileName))
	t.Run("backfilled data directory", func(t *testing.T) {
		dataDirectory := filepath.Join(copyFixtures(t, directory), joinedDirectoryName)
		require.DirExists(t, filepath.Join(dataDirectory, "blocks", "restored"))
		// The validator had lost its disk.
		require.Regexp(t, `^[^\n]*signing.log is missing"\n$`, checkDataDirectory(t, genesis, dataDirectory, receipt))
	})
	t.Run("abstention and fork evidence", func(t *testing.T) {
		checkRollbackData(t, genesis, filepath.Join(copyFixtures(t, directory), rollbackDirectoryName), receipt)
	})
	t.Run("encrypted details", func(t *testing.T) {
		seed, err := hex.DecodeString(string(readFile(t, directory, seedFileName)))
		require.NoError(t, err)
		keyring, err := encryption.NewKeyring(genesis.ComputeChainID(), chain.NewPrivateKey([32]byte(seed)))
		require.NoError(t, err)
		details, err := keyring.Decrypt(receipt.Signer, &receipt.Operation)
		require.NoError(t, err)
		require.Equal(t, settledMemo, details.Memo)
	})
	t.Run("prepared group", func(t *testing.T) { checkPreparedGroup(t, genesis, directory) })
	t.Run("proofs in the index", func(t *testing.T) { checkIndexProofs(t, genesis, copyFixtures(t, directory)) })
	t.Run("change and signer configuration", func(t *testing.T) {
		change, err := operator.ReadChange(filepath.Join(directory, changeV2FileName))
		require.NoError(t, err)
		require.Len(t, change.Actions, 6)
		config, err := remotesigner.ReadConfig(directory)
		require.NoError(t, err)
		require.Equal(t, genesis.ComputeChainID(), config.ChainID)
	})
}

func checkV2Ledger(t *testing.T, state *ledger.Ledger) {
	payer, _, _ := state.GetAccount("firm-000/USD")
	require.Equal(t, []int64{99_998_500, 300}, []int64{payer.Balance, payer.Held})
	payee, _, _ := state.GetAccount("firm-001/USD")
	require.True(t, payee.RequiresHolds)

	members, _ := state.GetGovernance()
	require.NotNil(t, members.FindObserver(observerName))
	require.Equal(t, []chain.QuotaSetting{{Member: "firm-002", Name: "accounts", Value: accountQuota}},
		slices.DeleteFunc(slices.Clone(members.Quotas), func(s chain.QuotaSetting) bool { return s.Name == "disk_budget" }))
	require.Len(t, members.Declarations, 1)
	require.True(t, members.GetKeyRole("firm-002", members.FindFirm("firm-002").PaymentKeys[1]).IsRestricted())
}

func checkRollbackData(t *testing.T, genesis *chain.Genesis, dataDirectory string, receipt *client.Receipt) {
	data, err := disk.OpenDirectory(dataDirectory)
	require.NoError(t, err)
	defer data.Close()
	log, err := signinglog.Open(data, genesis.ComputeChainID(), signinglog.Options{AcceptsCopy: true})
	require.NoError(t, err)
	defer log.Close()
	require.True(t, log.IsRestored())
	require.EqualValues(t, abstainedRoundCount, log.CountAbstainedRounds(abstainedHeight))

	forks, err := fork.Open(data, chain.Incarnation{})
	require.NoError(t, err)
	require.Equal(t, receipt.Commit.Header.ComputeHash(), forks.GetSummary().BlockHashes[0])
	require.False(t, forks.NeedsEvidence(receipt.Commit.Header.Height-1))
}

func importPrepared(t *testing.T, genesis *chain.Genesis, data []byte) client.PreparedOperation {
	verifier, err := client.NewVerifier(genesis)
	require.NoError(t, err)
	// The client makes no call, so its endpoint is never dialled.
	offline, err := client.New(client.Config{Verifier: verifier, Endpoints: []string{"127.0.0.1:0"}})
	require.NoError(t, err)
	defer offline.Close()
	prepared, err := offline.ImportPrepared(data)
	require.NoError(t, err)
	return prepared
}

func checkPreparedGroup(t *testing.T, genesis *chain.Genesis, directory string) {
	prepared := importPrepared(t, genesis, readFile(t, directory, preparedFileName))
	require.Equal(t, firmName, prepared.Submitter)
	require.Equal(t, chain.KindGroup, prepared.Operation.Kind)
}

func checkIndexProofs(t *testing.T, genesis *chain.Genesis, directory string) {
	index, err := history.Open(t.Context(), filepath.Join(directory, indexFileName), genesis.ComputeChainID(), firmName,
		func() {})
	require.NoError(t, err)
	defer index.Close()
	verifier, err := client.NewVerifier(genesis)
	require.NoError(t, err)
	require.NoError(t, index.RestoreEpochs(verifier))
	require.NoError(t, index.Verify())
	entries, _, err := index.ListEntries("firm-000/USD", nil, 100)
	require.NoError(t, err)
	var kinds []chain.Kind
	for _, entry := range entries {
		receipt, err := index.GetReceipt(entry.Cursor)
		require.NoError(t, err)
		require.NoError(t, verifier.VerifyReceipt(receipt))
		kinds = append(kinds, receipt.Operation.Kind)
	}
	require.Equal(t, []chain.Kind{
		chain.KindGroup, chain.KindHold, chain.KindReject, chain.KindHold, chain.KindReturn, chain.KindAccept,
		chain.KindHold,
	}, kinds)
}
