package remotesigner

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/server/home"
	"github.com/wickerline/wickerline/internal/server/monitor"
	"github.com/wickerline/wickerline/internal/server/remotesigner"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func TestValidatorThatMissedTheChangeOfItsKeyLoadsTheNextOneFromItsSigner(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{HasRemoteSigners: true})
	absent := network.Validators[3]
	processID := absent.GetPID()
	require.NoError(t, absent.Pause())

	keyPath := filepath.Join(absent.Signer.Directory, home.KeyDirectoryName, "consensus-next.key")
	runCommand(t, "keys", "generate", keyPath)
	addSignerKey(t, absent.Signer.Directory, keyPath)
	require.NoError(t, absent.Signer.Stop())
	require.NoError(t, absent.Signer.Start())
	key, err := home.ReadKey(keyPath)
	require.NoError(t, err)
	rotation := governance.Action{Kind: governance.SetConsensusKey, Name: absent.Name, ConsensusKey: key.GetPublicKey()}
	require.NoError(t, network.ApplyVote(devnettest.NewContext(t), rotation, key))

	devnettest.StartLoad(t, network, 1)
	peers := network.Validators[:3]
	rotated := devnettest.WaitForReport(t, peers[0], "epoch 1 starts", func(r *monitor.Report) bool { return r.Epoch == 1 })
	for _, peer := range peers {
		devnettest.WaitForReport(t, peer, "it admits no key of epoch 0", func(r *monitor.Report) bool {
			return r.Height > rotated.Height+30
		})
	}
	require.NoError(t, absent.Resume())
	devnettest.WaitForReport(t, absent, "it signs in epoch 1", func(r *monitor.Report) bool {
		return r.Epoch == 1 && r.Signing
	})
	require.Equal(t, processID, absent.GetPID())
}

// addSignerKey adds reference, a path or a URI, to consensus_keys in the signer's home at directory.
func addSignerKey(t *testing.T, directory, reference string) {
	configPath := filepath.Join(directory, remotesigner.ConfigFileName)
	config, err := os.ReadFile(configPath)
	require.NoError(t, err)
	config = bytes.Replace(config, []byte("consensus_keys = ["), []byte("consensus_keys = ['"+reference+"', "), 1)
	require.NoError(t, os.WriteFile(configPath, config, 0o644))
}
