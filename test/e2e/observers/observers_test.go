package observers

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func newReader(
	t *testing.T,
	network *devnet.Network,
	observer *devnet.Validator,
	timeout time.Duration,
) *client.Client {
	config, err := network.GetObserverClientConfig(observer.Member)
	require.NoError(t, err)
	config.Timeout = timeout
	reader, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(reader.Close)
	return reader
}

func waitForState(t *testing.T, observer *devnet.Validator, isReady bool) *monitor.Report {
	t.Helper()
	return devnettest.WaitForReport(t, observer, "its readiness changes", func(r *monitor.Report) bool {
		return r.Ready == isReady
	})
}

func TestObserverServesVerifiedReceiptsOverTLSAndClientsSubmitElsewhere(t *testing.T) {
	t.Parallel()
	network := devnettest.Create(
		t,
		devnet.Options{ObserversPerSite: 1, ConfigOverrides: []string{"api.require_tls = true"}},
	)
	for _, member := range append(network.Observers, network.Members...) {
		member.APIAddress = "https://" + member.APIAddress
	}
	ctx, observer := devnettest.NewContext(t), network.ObserverNodes[0]
	require.NoError(t, network.StartAll(ctx))
	devnettest.StartLoad(t, network, 1).WaitForTransfers(100)

	// The firm lists the observer first, and its transfer goes on to a validator.
	key, err := observer.ReadConsensusKey()
	require.NoError(t, err)
	config := network.GetClientConfig(0)
	config.Endpoints = append([]string{observer.APIAddress}, config.Endpoints...)
	config.ObserverKeys = []client.PublicKey{key.GetPublicKey()}
	firmClient, err := client.New(config)
	require.NoError(t, err)
	defer firmClient.Close()
	transfer := devnettest.NewTransfer(0)
	expected, err := firmClient.Submit(ctx, transfer)
	require.NoError(t, err)

	reader := newReader(t, network, observer, devnettest.Timeout)
	reader.AdvanceHeight(expected.Commit.Header.Height)
	receipt, err := reader.GetOperationStatus(ctx, client.LookupKey{Signer: config.Signer, ID: transfer.ID})
	require.NoError(t, err)
	require.Equal(t, expected.Result, receipt.Result)
	require.Equal(t, expected.Commit.Header, receipt.Commit.Header)
	account, _, err := reader.GetAccount(ctx, transfer.Debit)
	require.NoError(t, err)
	require.EqualValues(t, 100_000_000-1, account.Balance)

	config.Endpoints, config.ObserverKeys = config.Endpoints[:1], nil
	config.DisableFallback, config.Timeout = true, 3*time.Second
	unpinned, err := client.New(config)
	require.NoError(t, err)
	defer unpinned.Close()
	_, _, err = unpinned.GetAccount(ctx, transfer.Debit)
	require.Error(t, err, "the client does not know the observer's key")
}

func TestObserverDependsOnItsSiteAndOnGovernanceAndSaysWhenItIsStale(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{Sites: []string{"near", "far", "far", "far"}, ObserversPerSite: 1})
	near, far, source := network.ObserverNodes[0], network.ObserverNodes[1], network.Validators[0]
	load := devnettest.StartLoad(t, network, 1)
	for _, validator := range network.Validators {
		devnettest.WaitForReport(t, validator, "it serves one observer", func(r *monitor.Report) bool {
			return r.ObserverCount == 1 && r.Signing
		})
	}

	require.NoError(t, source.Pause())
	report := waitForState(t, near, false)
	require.Equal(t, monitor.StateStale, report.Verdict.State)
	load.WaitForTransfers(100)
	require.Error(t, near.CheckReady(t.Context()))
	_, _, err := newReader(t, network, near, 2*time.Second).GetAccount(t.Context(), "firm-001/EUR")
	require.ErrorContains(t, err, "observer observer-000 is not current")
	waitForState(t, far, true)
	require.NoError(t, source.Resume())
	waitForState(t, near, true)

	require.NoError(t, far.Pause())
	load.WaitForTransfers(100)
	require.NoError(t, far.Resume())
	waitForState(t, far, true)

	removal := governance.Action{Kind: governance.RemoveObserver, Name: near.Name}
	require.NoError(t, network.ApplyVote(devnettest.NewContext(t), removal))
	devnettest.WaitForReport(
		t,
		source,
		"it serves no observer",
		func(r *monitor.Report) bool { return r.ObserverCount == 0 },
	)
	waitForState(t, near, false)
}

func TestObserverCatchesUpAfterAKeyRotationThatItMissed(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{Sites: []string{"near", "far", "far", "far"}, ObserversPerSite: 1})
	observer, source := network.ObserverNodes[0], network.Validators[0]
	devnettest.StartLoad(t, network, 1)
	require.NoError(t, errors.Join(observer.Stop(), source.Stop()))
	keyPath := filepath.Join(source.Directory, home.ConsensusKeyPath)
	_, err := devnettest.RunCommand(t, "keys", "generate", keyPath+".next")
	require.NoError(t, err)
	key, err := home.ReadKey(keyPath + ".next")
	require.NoError(t, err)
	rotation := governance.Action{Kind: governance.SetConsensusKey, Name: source.Name, ConsensusKey: key.GetPublicKey()}
	require.NoError(t, network.ApplyVote(devnettest.NewContext(t), rotation, key))
	require.NoError(t, os.Rename(keyPath+".next", keyPath))
	require.NoError(t, source.Start())
	devnettest.WaitForReport(t, source, "it signs", func(r *monitor.Report) bool { return r.Epoch == 1 && r.Signing })

	require.NoError(t, observer.Start())
	devnettest.WaitForReport(t, observer, "it is current", func(r *monitor.Report) bool {
		return r.Epoch == 1 && r.Ready
	})
}

func TestObserverWhoseNextBlockIsPrunedInstallsASnapshot(t *testing.T) {
	t.Parallel()
	parameters := chain.GetDefaultParameters()
	parameters.IDRetentionMs = 5000
	network := devnettest.Start(t, devnet.Options{
		Sites:            []string{"near", "far", "far", "far"},
		ObserversPerSite: 1,
		Parameters:       parameters,
		ConfigOverrides:  []string{"storage.segment_bytes = 16384", "storage.checkpoint_blocks = 20"},
	})
	observer := network.ObserverNodes[0]
	devnettest.StartLoad(t, network, 1)
	height := devnettest.WaitForReport(
		t,
		observer,
		"it has blocks",
		func(r *monitor.Report) bool { return r.Height > 0 },
	).Height
	require.NoError(t, observer.Stop())
	config := network.GetClientConfig(0)
	config.Endpoints, config.DisableFallback = config.Endpoints[:1], true
	sourceClient, err := client.New(config)
	require.NoError(t, err)
	defer sourceClient.Close()
	// Its one source has only a quarter of the stake, on whose word a validator would keep its blocks.
	devnettest.WaitUntil(t, "the source prunes", func() bool {
		status, err := sourceClient.GetNodeStatus(t.Context())
		return err == nil && status.BaseHeight > height+200
	})
	require.NoError(t, observer.Start())
	require.Greater(t, waitForState(t, observer, true).Height, height+200)
	_, _, err = newReader(t, network, observer, devnettest.Timeout).GetAccount(t.Context(), "firm-001/EUR")
	require.NoError(t, err)
	log, err := os.ReadFile(observer.GetLogPath())
	require.NoError(t, err)
	require.Contains(t, string(log), "snapshot installed")
}

func TestValidatorThatMissedThePromotionOfAnObserverTreatsItAsAValidator(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{CandidateCount: 1})
	ctx, behind, promoted := devnettest.NewContext(t), network.Validators[3], network.Validators[4]
	key, err := promoted.ReadConsensusKey()
	require.NoError(t, err)
	observerKey := chain.GeneratePrivateKey()
	require.NoError(t, network.ApplyVote(ctx, governance.Action{
		Kind: governance.AdmitObserver, Name: promoted.Name, Site: promoted.Site, Key: observerKey.GetPublicKey(),
	}, observerKey))
	require.Eventually(t, func() bool {
		snapshot, err := monitor.FetchGovernance(ctx, behind.AdminAddress)
		return err == nil && snapshot.State.FindObserver(promoted.Name) != nil
	}, time.Minute, 10*time.Millisecond)
	require.NoError(t, behind.Stop())

	require.NoError(t, network.ApplyVote(ctx, governance.Action{Kind: governance.RemoveObserver, Name: promoted.Name}))
	require.NoError(t, network.ApplyVote(ctx, governance.Action{
		Kind: governance.AdmitFirm, Name: promoted.Name, Site: promoted.Site, Stake: 1, ConsensusKey: key.GetPublicKey(),
		PeerAddress: promoted.PeerAddress, PaymentKeys: []chain.PublicKey{promoted.PaymentKey.GetPublicKey()},
	}, key, promoted.PaymentKey))
	require.NoError(t, promoted.Start())
	devnettest.WaitForReport(t, promoted, "it signs", func(r *monitor.Report) bool { return r.Signing })

	// The promoted firm is now the only source of the block that admits it.
	for _, validator := range network.Validators[:3] {
		require.NoError(t, validator.Kill())
	}
	require.NoError(t, behind.Start())
	devnettest.WaitForReport(t, behind, "it has the new epoch", func(r *monitor.Report) bool { return r.Epoch == 1 })
}

func TestObserverThatMissedTheReplacementOfItsSiteBecomesCurrent(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{
		Sites: []string{"near", "far", "far", "far"}, ObserversPerSite: 1, CandidateCount: 1,
	})
	ctx, observer := devnettest.NewContext(t), network.ObserverNodes[0]
	removed, admitted := network.Validators[0], network.Validators[4]
	waitForState(t, observer, true)
	require.NoError(t, observer.Stop())
	key, err := admitted.ReadConsensusKey()
	require.NoError(t, err)
	require.NoError(t, network.ApplyVote(ctx, governance.Action{
		Kind: governance.AdmitFirm, Name: admitted.Name, Site: removed.Site, Stake: 1, ConsensusKey: key.GetPublicKey(),
		PeerAddress: admitted.PeerAddress, PaymentKeys: []chain.PublicKey{admitted.PaymentKey.GetPublicKey()},
	}, key, admitted.PaymentKey))
	require.NoError(t, admitted.Start())
	devnettest.WaitForReport(t, admitted, "it signs", func(r *monitor.Report) bool { return r.Signing })
	require.NoError(t, network.ApplyVote(ctx, governance.Action{Kind: governance.RemoveFirm, Name: removed.Name}))
	require.NoError(t, removed.Stop())

	require.NoError(t, observer.Start())
	require.Positive(t, waitForState(t, observer, true).Epoch)
	devnettest.WaitForReport(t, admitted, "it serves the observer", func(r *monitor.Report) bool {
		return r.ObserverCount == 1
	})
}
