package compatibility

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/gateway"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/operator"
	"github.com/wickerline/wickerline/internal/sdk/proof"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/firmhistory"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// The files that version 5 adds. prunedDirectoryName holds those of a second chain, which has pruned its first blocks.
const (
	changeV5FileName       = "change-v5.json"
	tokensFileName         = "firm-000.tokens"
	prunedDirectoryName    = "pruned-chain"
	restartGenesisFileName = "restart-genesis.json"

	suspendedFirm, suspensionReason = "firm-003", "Insolvency notice 17"
	agentCode                       = "PAYEFRPP"
	participantName                 = "firm-002" // On the pruned chain, which has two firms.
)

// generateV5Operations commits the scheme's records. The import of generateV2Operations has added idempotency keys.
func generateV5Operations(current program, network *devnet.Network, directory string) {
	path, keyPath := filepath.Join(directory, changeV5FileName), filepath.Join(current.t.TempDir(), "operator")
	current.proposeChange(network, path,
		"appoint_operator", "1", current.run("keys", "generate", keyPath),
		"suspend", suspendedFirm, "debits", suspensionReason,
		"assign_agent", "firm-002", agentCode,
		"set_agent_account", "firm-002", agentCode, "EUR", "firm-002/EUR",
		"set_key_accounts", "firm-002", network.Members[2].PaymentKey.GetPublicKey().String(), "firm-002/EUR")
	current.run("governance", "sign", path, "--key", keyPath)
	current.signChange(path, network.Members...)
	current.runAs(network.Members[0], "governance", "submit", path)
	current.runAs(network.Members[0], "message", "firm-000/EUR", "firm-002/EUR", "--memo", "Please return it")

	_, err := gateway.LoadTokens(filepath.Join(directory, tokensFileName))
	require.NoError(current.t, err)
}

// generatePrunedChain writes the data of a validator that has history segments, a receipt of a pruned block, and a
// genesis file with a restart record.
func generatePrunedChain(current program, directory string) {
	t, parameters := current.t, chain.GetDefaultParameters()
	parameters.IDRetentionMs = 5000
	network := devnettest.Start(t, devnet.Options{
		ValidatorCount: 2, ParticipantCount: 1, Parameters: parameters,
		ConfigOverrides: []string{"storage.segment_bytes = 4096", "storage.checkpoint_blocks = 10"},
	})
	require.NoError(t, os.Mkdir(directory, 0o700))
	validator := network.Validators[0]
	current.runAs(validator.Member, "transfer", "firm-000/EUR", participantName+"/EUR", "12.50", "EUR",
		"--receipt", filepath.Join(directory, receiptFileName))
	config := network.GetClientConfig(0)
	receipt, err := config.Verifier.ImportReceipt(readFile(t, directory, receiptFileName))
	require.NoError(t, err)
	reader := devnettest.NewClient(t, network, 0)
	devnettest.WaitUntil(t, "the transfer's block is pruned", func() bool {
		_, err := reader.GetCommit(t.Context(), receipt.Commit.Header.Height)
		return errors.Is(err, client.ErrPruned)
	})
	lastCommit, err := reader.GetCommit(t.Context(), 0)
	require.NoError(t, err)
	require.NoError(t, network.KillAll())
	require.NoError(t, os.CopyFS(filepath.Join(directory, dataDirectoryName),
		os.DirFS(filepath.Join(validator.Directory, dataDirectoryName))))
	current.run("fork", "keep", "--home", validator.Directory, "--fork-height", fmt.Sprint(lastCommit.Header.Height-2),
		"--output", filepath.Join(directory, restartGenesisFileName))
	require.NoError(t, os.Rename(network.GetGenesisPath(), filepath.Join(directory, home.GenesisFileName)))
}

func checkV5Ledger(t *testing.T, state *ledger.Ledger) {
	members, _ := state.GetGovernance()
	require.Len(t, members.Operator.Keys, 1)
	require.Len(t, members.Suspensions, 1)
	require.Equal(t, suspensionReason, members.Suspensions[0].Reason)
	require.Len(t, members.Agents, 1)
	require.Equal(t, "firm-002", members.Agents[0].Member)
	require.Equal(t, []string{"firm-002/EUR"},
		members.GetKeyRole("firm-002", members.FindFirm("firm-002").PaymentKeys[0]).Accounts)
}

func checkV5Fixtures(t *testing.T, directory string) {
	t.Run("records of protocol 5", func(t *testing.T) { checkV5Records(t, directory) })
	t.Run("change and tokens", func(t *testing.T) {
		change, err := operator.ReadChange(filepath.Join(directory, changeV5FileName))
		require.NoError(t, err)
		require.Len(t, change.Actions, 5)
		path := filepath.Join(t.TempDir(), tokensFileName)
		require.NoError(t, os.WriteFile(path, readFile(t, directory, tokensFileName), 0o600))
		tokens, err := gateway.LoadTokens(path)
		require.NoError(t, err)
		require.Len(t, tokens, 2)
	})
	t.Run("pruned chain", func(t *testing.T) {
		checkPrunedChain(t, copyFixtures(t, filepath.Join(directory, prunedDirectoryName)))
	})
}

// checkV5Records continues the chain in directory with the operations that read the records of protocol 5.
func checkV5Records(t *testing.T, directory string) {
	c := continueChain(t, directory, dataDirectoryName)
	c.requireReason(chain.ReasonPayerSuspended, suspendedFirm,
		client.NewTransfer(suspendedFirm+"/USD", "firm-000/USD", 1, "USD"))

	for height := uint64(1); ; height++ {
		block, err := c.blocks.ReadBlock(height)
		require.NoError(t, err, "a block has the imported payment")
		for index := range block.Results {
			payment := block.BuildReceipt(index).Operation
			if payment.Kind != chain.KindTransfer || payment.Amount != 25 {
				continue
			}
			payment.ID, payment.CheckedThroughMs = "same-keys", c.timeMs
			members, _ := c.GetGovernance()
			key := members.FindFirm(firmName).PaymentKeys[0]
			batch := ledgertest.BuildUnsignedBatch(firmName, key, c.timeMs+1, payment)
			batch.IsVersion2 = true
			result := c.commitBlock(batch)[0]
			require.Equal(t, chain.OutcomeDuplicate, result.Outcome, result.Reason)
			return
		}
	}
}

func checkPrunedChain(t *testing.T, directory string) {
	genesis, err := home.ReadGenesis(filepath.Join(directory, home.GenesisFileName))
	require.NoError(t, err)
	verifier, err := client.NewVerifier(genesis)
	require.NoError(t, err)
	receipt, err := verifier.ImportReceipt(readFile(t, directory, receiptFileName))
	require.NoError(t, err)
	height := receipt.Commit.Header.Height

	dataDirectory := filepath.Join(directory, dataDirectoryName)
	requireIntactData(t, genesis, dataDirectory)
	for _, member := range []string{firmName, participantName} {
		var amounts []int64
		for _, excerpt := range readHistorySegment(t, dataDirectory, member, height).Excerpts {
			for _, saved := range excerpt.BuildReceipts() {
				require.NoError(t, verifier.VerifyReceipt(&saved))
				amounts = append(amounts, saved.Operation.Amount)
			}
		}
		require.Equal(t, []int64{1250}, amounts, member)
	}
	opened, logText := openReplica(t, genesis, dataDirectory)
	require.Empty(t, logText)
	firstHeight, _ := opened.GetStore().GetRange()
	require.Greater(t, firstHeight, height)

	restarted, err := home.ReadGenesis(filepath.Join(directory, restartGenesisFileName))
	require.NoError(t, err)
	require.Len(t, restarted.Restarts, 1)
	require.Equal(t, genesis.ComputeChainID(), restarted.ComputeChainID())
}

func readHistorySegment(t *testing.T, dataDirectory, member string, height uint64) *proof.Segment {
	data, err := disk.OpenDirectory(dataDirectory)
	require.NoError(t, err)
	defer data.Close()
	segment, err := firmhistory.Open(data, firmhistory.Options{Firm: firmName}).ReadSegment(member, height)
	require.NoError(t, err)
	return segment
}
