package node

import (
	"context"
	"crypto"
	"path/filepath"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/remotesigner"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/validator/replica"
)

// openKeys sets the keys of the node's credentials. With a remote signer it waits for that signer's session, so a
// standby opens no port and displaces nobody at the peers.
func (n *node) openKeys(ctx context.Context, directory disk.FS) error {
	config := n.home.Config.RemoteSigner
	if config == nil {
		n.credentialKeys = make([]crypto.Signer, len(n.home.ConsensusKeys))
		for index, key := range n.home.ConsensusKeys {
			n.credentialKeys[index] = credential.ConvertKey(key)
		}
		return nil
	}
	if paths, _ := home.ListConsensusKeyPaths(n.home.Directory); len(paths) > 0 {
		n.log.Warn("these consensus keys are not used, since the remote signer's are; move them there", "files", paths)
	}
	tlsKey, err := home.ReadKey(filepath.Join(n.home.Directory, home.SignerClientKeyPath))
	if err != nil {
		return err
	}
	marker := monitor.StandbyMarker{AdminAddress: n.home.Config.Admin.ListenAddress}
	defer marker.SetStandby(false)
	n.signerConfig = remotesigner.ClientConfig{
		ChainID: n.home.GetIncarnationID(),
		Address: config.Address, TLSKey: tlsKey, SignerKey: config.TLSKey, Logger: n.log,
		IsDiskHung: n.isBlockedByDisk, OnAttempt: marker.SetStandby, GetStoredHeight: n.standby.getStoredHeight,
	}
	waiting, endWait := context.WithCancel(ctx)
	defer endWait()
	n.standby.goroutines.Go(func() { n.runStandby(waiting, directory) })
	if n.remoteSigner, err = remotesigner.Connect(ctx, n.signerConfig); err == nil {
		n.credentialKeys = n.remoteSigner.ListCredentialKeys()
	}
	return err
}

// needsNewSignerKey reports whether the remote signer has gained the key that the validator set names since the start.
// A restart for any other key could replace the peer identity with one that the peers refuse. The exception is a firm
// without peers for which the latest known epoch names no loaded key: it has no accepted identity, and cannot learn
// which key a later admission or change names.
func (n *node) needsNewSignerKey() bool {
	if n.remoteSigner == nil {
		return false
	}
	status := n.loop.getStatus()
	epochs := append(n.mesh.ListProvenEpochs(), status.Epoch) // The latest is first.
	hasPeer := slices.ContainsFunc(status.Peers, func(peer replica.PeerStatus) bool { return peer.Connected })
	index, isMember := epochs[0].FindValidator(status.Name)
	hasIdentity := isMember && slices.Contains(n.remoteSigner.ListKeys(), epochs[0].Validators[index].ConsensusKey)
	if !hasIdentity && !hasPeer && !status.IsObserver {
		return n.remoteSigner.HasNewKey()
	}
	for _, change := range n.loop.replica.ForwardedReads.ListEpochChanges() {
		if change.Epoch.Number > status.Epoch.Number {
			epochs = append(epochs, change.Epoch)
		}
	}
	return slices.ContainsFunc(epochs, func(epoch *chain.Epoch) bool {
		index, isMember := epoch.FindValidator(status.Name)
		return isMember && n.remoteSigner.IsNewKey(epoch.Validators[index].ConsensusKey)
	})
}

func (n *node) closeKeys() {
	if n.remoteSigner != nil {
		n.remoteSigner.Close()
	}
}
