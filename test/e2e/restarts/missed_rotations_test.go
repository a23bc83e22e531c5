package restarts

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func TestValidatorThatMissedTheKeyRotationOfEveryPeerCompletesTheQuorum(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{Sites: []string{"site", "site", "site", "site"}})
	peers, absent := network.Validators[:3], network.Validators[3]
	require.NoError(t, absent.Stop())
	for index, peer := range peers {
		stagedPath := filepath.Join(peer.Directory, home.KeyDirectoryName, "consensus-next.key")
		_, err := devnettest.RunCommand(t, "keys", "generate", stagedPath)
		require.NoError(t, err)
		key, err := home.ReadKey(stagedPath)
		require.NoError(t, err)
		require.NoError(t, peer.Stop())
		require.NoError(t, peer.Start())
		rotation := governance.Action{
			Kind: governance.SetConsensusKey, Name: peer.Name, ConsensusKey: key.GetPublicKey(),
		}
		require.NoError(t, network.ApplyVote(devnettest.NewContext(t), rotation, key))
		for _, other := range peers {
			devnettest.WaitForReport(t, other, "it signs in the new epoch", func(r *monitor.Report) bool {
				return r.Epoch == uint64(index+1) && r.Signing
			})
		}
		require.NoError(t, os.Rename(stagedPath, filepath.Join(peer.Directory, home.ConsensusKeyPath)))
	}
	for _, peer := range peers {
		require.NoError(t, peer.Stop())
	}

	for _, validator := range network.Validators[1:] {
		require.NoError(t, validator.Start())
	}
	devnettest.WaitForReport(t, absent, "it signs in the last epoch", func(r *monitor.Report) bool {
		return r.Epoch == uint64(len(peers)) && r.Signing
	})
}
