package compatibility

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/watch"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/operator"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/waiver"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

var generatedName = flag.String("generate", "", "write the fixtures of this version to testdata/`NAME`")

// releasedSets are the directories in testdata that a release has written.
var releasedSets = []string{"v1", "v2", "v2-0.2.0", "v3", "v4", "v5"}

func TestGenerateFixtures(t *testing.T) {
	if *generatedName == "" {
		t.Skip("runs only with -generate NAME")
	}
	require.Regexp(t, `^v\d+$`, *generatedName)
	require.NotContains(t, releasedSets, *generatedName, "a released set never changes")
	directory := generateFixtures(t)
	checkFixtures(t, directory)
	if !t.Failed() {
		destination := filepath.Join("testdata", *generatedName)
		require.NoError(t, errors.Join(os.RemoveAll(destination), os.CopyFS(destination, os.DirFS(directory))))
	}
}

// generateFixtures returns a directory with the files of firm-000, without any key that signs. The data
// directory has a checkpoint, sealed block and ID segments, and an epoch change.
func generateFixtures(t *testing.T) string {
	parameters := chain.GetDefaultParameters()
	parameters.MinBlockIntervalMs, parameters.IDRetentionMs = 250, 192_000
	network := devnettest.Start(t, devnet.Options{
		Parameters:      parameters,
		ConfigOverrides: []string{"storage.segment_bytes = 4096", "storage.checkpoint_blocks = 10"},
	})
	directory, validator := t.TempDir(), network.Validators[0]
	current := program{t, devnettest.BuildBinary(t)}
	runCommand := current.run
	runAsFirm := func(arguments ...string) { current.runAs(validator.Member, arguments...) }

	runAsFirm("account", "open", "firm-000/savings", "EUR")
	// An ID segment is sealed after a sixteenth of the retention period.
	sealedAt := time.Now().Add(time.Duration(parameters.IDRetentionMs) * time.Millisecond / 16)
	runCommand("account", "issue", "firm-000/savings", "500.00", "EUR", "--profile", network.GetIssuerProfilePath())
	runAsFirm("cancel", cancelledID)
	changePath := filepath.Join(directory, changeFileName)
	current.proposeChange(network, changePath, "set_stake", "firm-003", "2", "add_currency", "KWD", "3")
	current.signChange(changePath, network.Members...)
	runAsFirm("governance", "submit", changePath)
	generateV2Operations(current, network, directory)
	generatePreparedTransfer(current, network, directory)
	generateV3Operations(current, network, directory)
	generateV4Operations(current, network, directory)
	generateV5Operations(current, network, directory)
	time.Sleep(time.Until(sealedAt))
	for range fillerCount {
		runAsFirm("transfer", "firm-000/JPY", "firm-002/JPY", "1", "JPY")
	}
	runAsFirm("transfer", "firm-000/savings", "firm-001/EUR", "12.50", "EUR", "--id", settledID, "--memo", settledMemo,
		"--receipt", filepath.Join(directory, receiptFileName))
	runCommand("snapshot", "export", "--home", validator.Directory, filepath.Join(directory, snapshotFileName))
	runAsFirm("index", "--index", filepath.Join(directory, indexFileName))
	runAsFirm("index", "--index", filepath.Join(t.TempDir(), indexFileName), "--snapshot",
		filepath.Join(directory, snapshotFileName))
	generateWatchFile(t, network, filepath.Join(directory, watchFileName))
	generateJoinedData(current, network, directory)
	require.NoError(t, network.KillAll())
	generateSkippedData(t, network.ChainID, directory)
	generateV2ValidatorFiles(current, network, directory)

	// A waiver of a past stall has no effect on the validator.
	data, err := disk.OpenDirectory(filepath.Join(validator.Directory, dataDirectoryName))
	require.NoError(t, err)
	require.NoError(t, errors.Join(waiver.WriteStallHeight(data, waivedStallHeight), data.Close()))
	generateSetupFiles(t, directory)
	generatePrunedChain(current, filepath.Join(directory, prunedDirectoryName))

	require.NoError(t, os.CopyFS(filepath.Join(directory, dataDirectoryName),
		os.DirFS(filepath.Join(validator.Directory, dataDirectoryName))))
	for _, path := range []string{
		network.GetGenesisPath(), filepath.Join(validator.Directory, home.ConfigFileName),
		filepath.Join(validator.Directory, home.WatermarkFileName),
	} {
		require.NoError(t, os.Rename(path, filepath.Join(directory, filepath.Base(path))))
	}
	return directory
}

// generateWatchFile writes the entries of firm-000 from genesis through the transfer with settledID.
func generateWatchFile(t *testing.T, network *devnet.Network, path string) {
	config := network.GetClientConfig(0)
	reader, err := client.New(config)
	require.NoError(t, err)
	defer reader.Close()
	watcher := watch.Watcher{Client: reader, Verifier: config.Verifier, Firm: firmName, FindCurrency: func(
		_ context.Context, code string,
	) (client.Currency, error) {
		return *governance.NewState(network.Genesis).FindCurrency(code), nil
	}}
	ctx, cancel := context.WithCancel(devnettest.NewContext(t))
	output := &cancellingBuffer{cancel: cancel}
	require.ErrorIs(t, watcher.Run(ctx, watch.Position{}, output), context.Canceled)
	require.NoError(t, os.WriteFile(path, output.data, 0o600))
}

// cancellingBuffer calls cancel once it holds settledID.
type cancellingBuffer struct {
	data   []byte
	cancel func()
}

func (b *cancellingBuffer) Write(data []byte) (int, error) {
	if b.data = append(b.data, data...); bytes.Contains(b.data, []byte(settledID)) {
		b.cancel()
	}
	return len(data), nil
}

// generateSetupFiles writes a client profile and the descriptor of a firm that is not a member.
func generateSetupFiles(t *testing.T, directory string) {
	profile := client.Profile{
		GenesisFile: home.GenesisFileName, Signer: firmName, Endpoints: []string{"127.0.0.1:7401"},
	}
	require.NoError(t, client.WriteProfile(filepath.Join(directory, profileFileName), profile))

	consensusKey, paymentKey := chain.GeneratePrivateKey(), chain.GeneratePrivateKey()
	descriptor := &governance.Descriptor{Version: governance.FormatVersion, Firm: &chain.Firm{
		Validator: chain.Validator{
			Name: applicantName, Site: "london", Stake: 1, ConsensusKey: consensusKey.GetPublicKey(),
			PeerAddress: "acme.example:7400",
		},
		PaymentKeys: []chain.PublicKey{paymentKey.GetPublicKey()},
	}}
	require.NoError(t, descriptor.Sign(consensusKey, paymentKey))
	require.NoError(t, operator.WriteJSON(filepath.Join(directory, descriptorFileName), descriptor))
}
