package remotesigner

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/remotesigner"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func TestValidatorThatMissedTheChangeOfItsKeyLoadsTheNextOneFromItsSigner(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{HasRemoteSigners: true})
	absent := network.Validators[3]
	processID := absent.GetPID()
	require.NoError(t, absent.Pause())

	key := generateSignerKey(t, absent)
	rotation := governance.Action{Kind: governance.SetConsensusKey, Name: absent.Name, ConsensusKey: key.GetPublicKey()}
	require.NoError(t, network.ApplyVote(devnettest.NewContext(t), rotation, key))

	devnettest.StartLoad(t, network, 1)
	waitForKeyRetirement(t, network.Validators[:3], 1)
	require.NoError(t, absent.Resume())
	devnettest.WaitForReport(t, absent, "it signs in epoch 1", func(r *monitor.Report) bool {
		return r.Epoch == 1 && r.Signing
	})
	require.Equal(t, processID, absent.GetPID())
}

func TestValidatorThatMissedTwoChangesOfItsKeyLoadsTheLastOneFromItsSigner(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{HasRemoteSigners: true})
	absent := network.Validators[3]
	require.NoError(t, absent.Pause())
	devnettest.StartLoad(t, network, 1)
	for index, key := range []*chain.PrivateKey{chain.GeneratePrivateKey(), generateSignerKey(t, absent)} {
		rotation := governance.Action{Kind: governance.SetConsensusKey, Name: absent.Name, ConsensusKey: key.GetPublicKey()}
		require.NoError(t, network.ApplyVote(devnettest.NewContext(t), rotation, key))
		waitForKeyRetirement(t, network.Validators[:3], uint64(index+1))
	}
	require.NoError(t, absent.Resume())
	devnettest.WaitForReport(t, absent, "it signs in epoch 2", func(r *monitor.Report) bool {
		return r.Epoch == 2 && r.Signing
	})
}

func TestReadmittedValidatorLoadsItsNewKeyFromItsSigner(t *testing.T) {
	t.Parallel()
	parameters := chain.GetDefaultParameters()
	parameters.ProtocolVersion = chain.ProtocolV4 // Protocol 5 admits a name again only if it has never had an account.
	network := devnettest.Start(t, devnet.Options{HasRemoteSigners: true, Parameters: parameters})
	removed := network.Validators[3]
	removal := governance.Action{Kind: governance.RemoveFirm, Name: removed.Name}
	require.NoError(t, network.ApplyVote(devnettest.NewContext(t), removal))
	payee := devnettest.NewClient(t, network, 1)
	for range 50 { // An idle chain would take 100 s.
		devnettest.CommitEmptyAnswer(t, payee, network.Validators[1].Name)
	}
	waitForKeyRetirement(t, network.Validators[:3], 1)

	key := generateSignerKey(t, removed)
	require.NoError(t, network.ApplyVote(devnettest.NewContext(t), governance.Action{
		Kind: governance.AdmitFirm, Name: removed.Name, Site: removed.Site, Stake: 1, ConsensusKey: key.GetPublicKey(),
		PeerAddress: removed.PeerAddress, PaymentKeys: []chain.PublicKey{removed.PaymentKey.GetPublicKey()},
	}, key, removed.PaymentKey))
	devnettest.WaitForReport(t, removed, "it signs in epoch 2", func(r *monitor.Report) bool {
		return r.Epoch == 2 && r.Signing
	})
}

// waitForKeyRetirement returns once peers refuse the keys that only the epochs before epochNumber name.
func waitForKeyRetirement(t *testing.T, peers []*devnet.Validator, epochNumber uint64) {
	rotated := devnettest.WaitForReport(t, peers[0], "the epoch starts", func(r *monitor.Report) bool {
		return r.Epoch == epochNumber
	})
	for _, peer := range peers {
		devnettest.WaitForReport(t, peer, "it admits no key of an earlier epoch", func(r *monitor.Report) bool {
			return r.Height > rotated.Height+30
		})
	}
}

// generateSignerKey restarts the signer of validator with an additional consensus key, and returns that key.
func generateSignerKey(t *testing.T, validator *devnet.Validator) *chain.PrivateKey {
	keyPath := filepath.Join(validator.Signer.Directory, home.KeyDirectoryName, "consensus-next.key")
	runCommand(t, "keys", "generate", keyPath)
	addSignerKey(t, validator.Signer.Directory, keyPath)
	require.NoError(t, validator.Signer.Stop())
	require.NoError(t, validator.Signer.Start())
	key, err := home.ReadKey(keyPath)
	require.NoError(t, err)
	return key
}

// addSignerKey adds reference, a path or a URI, to consensus_keys in the signer's home at directory.
func addSignerKey(t *testing.T, directory, reference string) {
	configPath := filepath.Join(directory, remotesigner.ConfigFileName)
	config, err := os.ReadFile(configPath)
	require.NoError(t, err)
	config = bytes.Replace(config, []byte("consensus_keys = ["), []byte("consensus_keys = ['"+reference+"', "), 1)
	require.NoError(t, os.WriteFile(configPath, config, 0o644))
}
