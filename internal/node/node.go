// Package node runs a replica on real sockets, disks and clocks, with the client API and the admin
// listener around it.
package node

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/ed25519table"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/api"
	"github.com/wickerline/wickerline/internal/node/connlimit"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/node/repair"
	"github.com/wickerline/wickerline/internal/node/transport"
	"github.com/wickerline/wickerline/internal/remotesigner"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/firmhistory"
	"github.com/wickerline/wickerline/internal/validator/mempool"
	"github.com/wickerline/wickerline/internal/validator/relay"
	"github.com/wickerline/wickerline/internal/validator/replica"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// apiShutdownTimeout bounds the wait for clients to take their last answers.
const apiShutdownTimeout = time.Second

type node struct {
	home     *home.Home
	log      *slog.Logger
	verifier *ed25519table.Verifier
	loop     *loop
	mesh     *transport.Mesh
	api      *api.Server
	monitor  *monitor.Monitor
	repair   *repair.Service
	history  *firmhistory.History // nil for an observer.
	// credentialKeys are the consensus keys, for everything but the replica.
	credentialKeys []crypto.Signer
	remoteSigner   *remotesigner.Client // nil with local keys.
	diskWatch      diskWatch            // Used only with remoteSigner, as are the next two.
	signerConfig   remotesigner.ClientConfig
	standby        standbyJobs
	committedAt    atomic.Int64 // The time of the last commit, as a time.Duration of the loop's clock.
	// observerKeys are the observers of this site and distantObserverKeys the others, as of observerSource.
	observerKeys, distantObserverKeys map[string]chain.PublicKey
	observerSource                    *governance.State
}

// Run runs the validator of validatorHome until ctx ends, and then stops it gracefully.
func Run(ctx context.Context, validatorHome *home.Home, log *slog.Logger) error {
	return home.RunWithRecovery(ctx, log, func(ctx context.Context, watchRecovery home.WatchRecoveryFunc) error {
		return runValidator(ctx, validatorHome, log, watchRecovery)
	})
}

func runValidator(
	ctx context.Context, validatorHome *home.Home, log *slog.Logger, watchRecovery home.WatchRecoveryFunc,
) (err error) {
	n := &node{home: validatorHome, log: log, verifier: ed25519table.New(), loop: newLoop()}
	defer runtime.KeepAlive(make([]byte, heapBallastBytes))
	directory, err := disk.OpenDirectory(validatorHome.DataDirectory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	watermark, err := validatorHome.OpenWatermark()
	switch {
	case err != nil:
		return err
	case watermark == nil:
		log.Warn("the home directory is not writable, so a rollback of the data directory's volume will not be detected",
			"file", home.WatermarkFileName)
	default:
		defer func() { err = errors.Join(err, watermark.Close()) }()
	}

	defer n.standby.goroutines.Wait()
	if err := n.openKeys(ctx, directory); errors.Is(err, context.Canceled) {
		return nil // A standby was stopped.
	} else if err != nil {
		return err
	}
	defer n.closeKeys()
	apiAddresses, err := signAPIAddresses(validatorHome, n.credentialKeys)
	if err != nil {
		return err
	}
	files := disk.FS(directory)
	if n.remoteSigner != nil {
		files, watermark = watchedFS{directory, &n.diskWatch}, n.diskWatch.wrapFile(watermark)
	}
	n.history = n.openHistory(files)
	n.repair = n.newRepairService()
	// The generator is seeded by the operating system, so the nonce differs on every start.
	bootNonce := rand.Uint64()
	if n.mesh, err = transport.Listen(transport.Config{
		ListenAddress: validatorHome.Config.GetPeerListenAddress(),
		ChainID:       validatorHome.ChainID, Restarts: validatorHome.Genesis.Restarts, Name: validatorHome.Config.Name,
		Keys: n.credentialKeys, BootNonce: bootNonce, Logger: log, Handler: peerHandler{n.loop, n.repair},
		PeerAddresses: validatorHome.Config.Peer.Addresses, APIAddresses: apiAddresses,
		OnlySite: validatorHome.Config.GetObserverSite(), OnRejectedChange: n.loop.handleRejectedChange,
		OnRefusalFrame: n.loop.handleRefusalFrame,
	}); err != nil {
		return fmt.Errorf("peer.listen_address: %w", err)
	}
	stopInputs := func() {
		n.loop.end()
		n.mesh.Close()
		n.closeKeys()
		n.loop.workers.goroutines.Wait()
	}
	if err := n.openReplica(files, watermark, bootNonce); err != nil {
		stopInputs()
		return err
	}
	watchRecovery(home.FilesReadableMessage, n.loop.replica.LossRecovery.IsRestartUseful)
	watchRecovery(home.FilesReadableMessage, func() bool { return ledger.IsReopenUseful(n.loop.replica.GetLedger()) })
	watchRecovery("the remote signer has a new consensus key; restarting to load it", n.needsNewSignerKey)
	err = n.serve(ctx)
	stopInputs()
	if err = errors.Join(err, n.loop.replica.Close()); err == nil {
		log.Info("validator stopped")
	}
	return err
}

func (n *node) openReplica(directory disk.FS, watermark disk.File, bootNonce uint64) (err error) {
	config := replica.Config{
		Name: n.home.Config.Name, Genesis: n.home.Genesis, ChainID: n.home.ChainID, BootNonce: bootNonce,
		Options: buildReplicaOptions(n.home.Config), IsObserver: n.home.Config.Observer != nil,
	}
	config.Options.Ledger.ReadGenesisAccounts, config.Options.Signer.Watermark = n.home.ReadAccounts, watermark
	if config.Options.PruneHooks, err = n.openPruneHooks(directory); err != nil {
		return err
	}
	config.Options.Store.OnReadError = n.repair.ReportReadError
	for _, key := range n.home.ConsensusKeys {
		config.Keys = append(config.Keys, key)
	}
	config.Resolutions = n.home.Config.ListResolutions()
	if n.remoteSigner != nil {
		config.RemoteSigner = n.remoteSigner
	}
	slowLinks := transport.SlowLinks{Mesh: n.mesh}
	if n.loop.replica, err = replica.Open(config, replica.Environment{
		Clock: n.loop.clock, Network: meshNetwork{n.mesh}, Disk: directory, Verifier: n.verifier, Logger: n.log,
		RunAsync: n.loop.runAsync, OnCommit: n.publishCommit, OnEpochs: n.mesh.SetPeers,
		OnForwardedResults: func(commit chain.Commit, results []wire.BatchResult) {
			n.api.Forwarded.PublishResults(commit, results)
		},
		OnForwardExpired: func(batchID chain.Hash) { n.api.Forwarded.PublishExpiry(batchID) },
		SetThrottled:     slowLinks.SetThrottled, SetSelfPaced: slowLinks.SetSelfPaced, ResetSession: slowLinks.ResetSession,
		ChargePeer:      n.loop.inputs.ChargePeer,
		GetPeerProtocol: n.mesh.GetPeerProtocol, IsValidatorPeer: n.mesh.IsValidator,
	}); err != nil {
		return err
	}
	epochs, err := transport.NewProvenEpochs(config.ChainID, config.Genesis, n.loop.replica.GetStore(), n.verifier)
	if err != nil {
		return errors.Join(err, n.loop.replica.Close())
	}
	n.mesh.StartEpochExchange(epochs)
	if config.IsObserver {
		n.loop.beforeStatus = func(status *replica.Status) { n.mesh.SetStale(!status.Ready) }
	}
	n.loop.publishStatus()
	n.admitObservers()
	if n.history != nil {
		n.history.UpdateMembers()
	}
	return nil
}

func buildReplicaOptions(config home.Config) replica.Options {
	return replica.Options{
		ProposeTimeout: config.Consensus.ProposeTimeout.Duration,
		BlockPace:      config.Consensus.BlockPace.Duration,
		Credit: mempool.Options{
			MaxTargetBytes: int(config.Consensus.MaxCreditTargetBytes), UnitBatchGap: config.Consensus.BatchGap.Duration,
		},
		Relay: relay.Options{
			VotePathCount: config.Consensus.VotePaths, BatchPathCount: config.Consensus.BatchPaths,
			BundleInterval: config.Consensus.BundleInterval.Duration,
		},
		Archive:        config.Storage.Archive,
		BlockRetention: config.Storage.BlockRetention.Duration,
		SnapshotGap:    config.Storage.SnapshotGap,
		Store:          blocklog.Options{SegmentBytes: config.Storage.SegmentBytes},
		Ledger: ledger.Options{
			Parallel: runInParallel, CheckpointBlocks: config.Storage.CheckpointBlocks, ReplacesOutdatedRuns: true,
		},
		LogVotes: config.Log.Votes,
	}
}

// serve opens the API and admin listeners and runs the replica.
func (n *node) serve(ctx context.Context) error {
	config, ledger := n.home.Config, n.loop.replica.GetLedger()
	apiListener, err := net.Listen("tcp", config.API.ListenAddress)
	if err != nil {
		return fmt.Errorf("api.listen_address: %w", err)
	}
	defer apiListener.Close()
	adminListener, err := net.Listen("tcp", config.Admin.ListenAddress)
	if err != nil {
		return fmt.Errorf("admin.listen_address: %w", err)
	}
	apiConfig := api.Config{Keys: n.credentialKeys, RequireTLS: config.API.RequireTLS,
		Limits: api.Limits(config.API.Limits), Logger: n.log}
	n.api = api.NewServer(apiConfig, api.Backend{
		ChainID: n.home.ChainID, Genesis: n.home.Genesis, Store: n.loop.replica.GetStore(), Ledger: ledger,
		Verifier: n.verifier, GetCredits: n.loop.replica.GetCredits, Submit: n.loop.submit, GetStatus: n.loop.getStatus,
		GetTransportCounters: func() any { return n.mesh.GetCounters() }, ListAPIAddresses: n.mesh.ListAPIAddresses,
		Running: ctx, History: n.history, StartReadBarrier: n.loop.startReadBarrier, Peers: peerReads{n.loop},
	})
	n.loop.replica.ForwardedReads.Handler = n.api.ForwardedReads
	n.monitor = monitor.New(monitor.Sources{
		ChainID: n.home.ChainID, DataDirectory: n.home.DataDirectory, GetStatus: n.loop.waitForStatus,
		GetTransportCounters: n.mesh.GetCounters, GetGovernance: ledger.GetGovernance, ListAccounts: ledger.ListAccounts,
		HasAccounts: n.hasAccounts, GetPeerVersion: n.mesh.GetPeerVersion, ListQuotaStatuses: ledger.ListQuotaStatuses,
		GetResourceState: n.getResourceState, GetBlockLogBytes: n.loop.replica.GetStore().GetSize,
		GetTime:                time.Now,
		ReserveStop:            n.loop.reserveStop,
		ListConsensusKeys:      func(name string) []chain.PublicKey { return transport.ListConsensusKeys(n.mesh, name) },
		HasOutdatedPeer:        n.mesh.HasOutdatedPeer,
		RehearseStop:           n.loop.rehearseStop,
		HasIncarnationMismatch: n.mesh.HasIncarnationMismatch,
		ExportSnapshot:         func(output io.Writer) error { return n.exportSnapshot(ctx, output) },
	})
	admin := n.monitor.NewServer(connlimit.GetBudget().AdminConnections, n.log)
	defer admin.Close()

	running, stop := context.WithCancel(ctx)
	defer stop()
	listenerErrors := make(chan error, 2)
	for _, serveListener := range []func() error{
		func() error { return n.api.Serve(apiListener) },
		func() error { return admin.Serve(adminListener) },
	} {
		go func() {
			listenerErrors <- serveListener()
			stop()
		}()
	}
	n.log.Info("validator started", "name", config.Name, "chain_id", n.home.ChainID, "height", ledger.GetHeight(),
		"peer_address", n.mesh.GetAddress(), "api_address", apiListener.Addr().String(),
		"admin_address", adminListener.Addr().String())
	n.logHostLimits()
	n.loop.workers.startJob(func() { n.repair.Run(n.loop.ended, n.loop.replica.GetStore()) })
	if n.history != nil {
		n.loop.workers.startJob(func() { n.history.Run(n.loop.ended, n.loop.replica.GetStore()) })
	}
	if n.history != nil && n.remoteSigner != nil {
		n.loop.workers.startJob(func() { n.serveStandbys(n.loop.ended) })
	}
	if err = n.loop.run(running); err == nil && len(listenerErrors) > 0 {
		err = fmt.Errorf("listener failed: %w", <-listenerErrors)
	}
	shutdown, cancel := context.WithTimeout(context.WithoutCancel(ctx), apiShutdownTimeout)
	defer cancel()
	if shutdownErr := n.api.Shutdown(shutdown); shutdownErr != nil {
		n.log.Warn("API connections were cut", "error", shutdownErr)
	}
	return err
}

func (n *node) getResourceState() monitor.ResourceState {
	return monitor.ResourceState{
		Repair: n.repair.GetStatus(), CongestionControl: transport.GetCongestionControl(),
		RateLimitedPeers: n.loop.inputs.ListRateLimitedPeers(monitor.RateLimitPeriod),
		Duplicates:       n.mesh.GetDuplicates(time.Now()),
		History:          n.history.GetStatus(n.loop.replica.GetStore()),
	}
}

// logHostLimits reports what the host grants to this process, and warns where that is too little.
func (n *node) logHostLimits() {
	control, budget := transport.GetCongestionControl(), connlimit.GetBudget()
	n.log.Info("host limits", "consensus_congestion_control", control.Consensus, "bulk_congestion_control", control.Bulk,
		"descriptor_limit", budget.DescriptorLimit, "max_api_connections", budget.APIConnections)
	if control.IsDegraded() {
		n.log.Warn("BBR is not available, so lossy links between sites are slower; load it with modprobe tcp_bbr")
	}
	required := connlimit.ComputeRequiredLimit(len(n.loop.getStatus().Epoch.Validators))
	if budget.DescriptorLimit < required {
		n.log.Warn("the descriptor limit leaves too small a reserve for storage and peers; raise LimitNOFILE",
			"descriptor_limit", budget.DescriptorLimit, "required", required)
	}
}

// publishCommit updates the status first, so that no client sees a block above the status height.
func (n *node) publishCommit(block *chain.CommittedBlock) {
	n.loop.publishStatus()
	n.committedAt.Store(int64(n.loop.clock.GetMonotonic()))
	n.api.PublishCommit(block)
	n.monitor.ObserveCommit(block, n.loop.status.Load())
	n.admitObservers()
}

type meshNetwork struct{ mesh *transport.Mesh }

func (m meshNetwork) Send(peer string, isBulk bool, frame []byte) {
	lane := transport.LaneConsensus
	if isBulk {
		lane = transport.LaneBulk
	}
	m.mesh.Send(peer, lane, frame)
}

func (n *node) hasAccounts(member string) bool {
	return ledger.HasAccounts(n.loop.replica.GetLedger(), member)
}
