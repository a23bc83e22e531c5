package replica

import (
	"errors"
	"hash/crc32"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/ancestry"
	"github.com/wickerline/wickerline/internal/validator/batches"
	"github.com/wickerline/wickerline/internal/validator/commitlog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/fork"
	"github.com/wickerline/wickerline/internal/validator/forwarding"
	"github.com/wickerline/wickerline/internal/validator/observation"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/pipeline"
	"github.com/wickerline/wickerline/internal/validator/proposers"
	"github.com/wickerline/wickerline/internal/validator/readbarrier"
	"github.com/wickerline/wickerline/internal/validator/rehearsal"
	"github.com/wickerline/wickerline/internal/validator/rejoin"
	"github.com/wickerline/wickerline/internal/validator/relay"
	"github.com/wickerline/wickerline/internal/validator/sync/catchup"
	"github.com/wickerline/wickerline/internal/validator/voter"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// Open recovers a validator from its disk. It signs nothing and is not ready until it has rejoined.
func Open(config Config, host Environment) (*Replica, error) {
	r, outbox := &Replica{config: config, host: host}, component.NewOutbox(host.Network)
	r.env = &component.Environment{
		Name: config.Name, ChainID: config.ChainID, PipelineDepth: uint64(config.Genesis.PipelineDepth),
		Clock: host.Clock, Verifier: host.Verifier, Outbox: outbox, Restarts: config.Genesis.Restarts,
		Emit: r.emitEvent, RunAsync: r.runAsync, RemoteSigner: config.RemoteSigner, DecodeBatch: chain.DecodeBatchCopy,
	}
	if host.DecodeBatch != nil {
		r.env.DecodeBatch = host.DecodeBatch
	}
	if err := r.openStorage(); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	r.peers = peers.NewTable(r.env, r.storage.Store)
	r.peers.HasOnlyLocalPeers = config.IsObserver
	r.StopRehearsal = rehearsal.New(r.env, r.peers, config.Options.BlockPace)
	r.repair = catchup.NewPartRepair(r.env, r.storage.Ledger, r.host.Logger)
	r.server = catchup.NewServer(r.env, host.Network, r.storage.Store, r.storage.Ledger, host.Logger)
	r.feed = observation.NewFeed(r.env, r.server, r.storage.Store, r.forks)
	r.ReadBarrier = readbarrier.New(r.env, r.peers, r.voter, config.IsObserver)
	r.feed.HandleBarrierRequest = r.ReadBarrier.HandleRequest
	r.feed.HandleKeptBlocks = func(view component.View, sender *peers.Peer, response *wire.BlocksResponse) {
		r.downloader.HandleResponse(view, sender, response) // A snapshot replaces the downloader.
	}
	r.pacer = forwarding.NewPacer(r.env, r.peers)
	r.env.Outbox.TakePaced = func(peer string, class component.Class, message []byte) bool {
		return r.peers.Mesh.HasNeededLinks() && r.pacer.TakeMessage(r.getView(), peer, class, message)
	}
	r.forwardServer = forwarding.NewServer(r.pacer, r.storage.Ledger, r.storage.Store)
	r.forwarder = forwarding.NewForwarder(r.pacer, forwarding.Config{
		OnResults: func(commit chain.Commit, results []wire.BatchResult) {
			host.OnForwardedResults(commit, results)
			r.forwardServer.SendResults(r.getView(), commit.Header.Height, results)
		},
		OnExpired: host.OnForwardExpired,
	}, int(computeNameHash(config.Name)>>16))
	r.ForwardedReads = forwarding.NewReads(r.forwarder, r.forwardServer, func() component.View {
		r.readClock()
		return r.getView()
	})
	r.follower = observation.NewFollower(r.env)
	r.voter.Rejoin.StartAttempt()
	if err := r.startComponents(); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

// computeNameHash returns a number by which validators differ in their choices.
func computeNameHash(name string) uint32 { return crc32.ChecksumIEEE([]byte(name)) }

func (r *Replica) openStorage() (err error) {
	options, logger := r.config.Options, r.host.Logger
	options.Signer.Logger, options.Store.Logger, options.Ledger.Logger = logger, logger, logger
	options.Ledger.StaggerSeed = uint64(computeNameHash(r.config.Name))
	options.Signer.IsGenesisQuorum = rejoin.IsGenesisQuorum(r.config.Genesis, r.config.Name)
	r.voter, err = voter.Open(r.env, r.host.Disk, voter.Config{
		Keys: r.config.Keys, BootNonce: r.config.BootNonce, Signer: options.Signer,
	})
	if err != nil {
		return err
	}
	r.storage, err = commitlog.OpenStorage(r.env, r.host.Disk, r.config.Genesis, commitlog.Options{
		IsArchive: options.Archive, BlockRetention: options.BlockRetention, Store: options.Store, Ledger: options.Ledger,
		PruneHooks: options.PruneHooks,
	})
	if err != nil {
		return err
	}
	r.LossRecovery = r.voter.GetLossRecovery()
	loss := r.storage.FindLoss(r.voter.GetFloor())
	if err := r.voter.RecordBlockLoss(loss, r.storage.Store.Retained); err != nil {
		return err
	}
	if loss != "" {
		if err := r.storage.RepairLoss(); err != nil {
			return err
		}
	}
	forkLog, err := fork.Open(r.host.Disk, r.env.GetIncarnation(), r.config.Resolutions...)
	if err != nil {
		return err
	}
	r.forks = fork.NewDetector(r.env, forkLog, r.storage.Store)
	r.forks.CertifyAncestor = func(height uint64) (*chain.Certificate, error) {
		return ancestry.CertifyBlock(r.storage.Ledger.GetAncestry(), r.storage.Store, height)
	}
	return errors.Join(forkLog.CheckResolutions(r.storage.Store),
		fork.CheckKeptBranch(r.storage.Store, r.config.Genesis, r.env.Verifier))
}

// startComponents builds everything that depends on the tip from the storage alone, and starts consensus at the next
// height. It runs at each start and after each snapshot, so no component has to handle a tip that jumps.
func (r *Replica) startComponents() error {
	log, err := commitlog.New(r.storage)
	if err != nil {
		return err
	}
	options := r.config.Options
	_, storedHeight := log.Store.GetRange()
	snapshots, err := catchup.NewSnapshots(r.env, r.peers, catchup.SnapshotConfig{
		Genesis: r.config.Genesis, BlockLog: log.Store, Ledger: log.Ledger, Logger: r.host.Logger,
		IsArchive: options.Archive, Gap: options.SnapshotGap, IsObserver: r.config.IsObserver,
		IsLedgerMissing: log.GetTip().Height < storedHeight, Resolutions: r.forks.ListResolutions(),
	})
	if err != nil {
		return err
	}
	if fork.NeedsSnapshot(r.env.GetIncarnation(), log.GetTip().Height) {
		snapshots.RequireSnapshot()
	}
	pool := batches.NewPool(r.peers, log.Ledger)
	pool.CreditOptions = options.Credit
	selector := proposers.NewSelector(r.env, r.peers, r.config.Keys)
	r.components = components{
		log: log, voter: r.voter.Renew(), pool: pool, selector: selector,
		admission: batches.NewAdmission(r.env, pool), receiver: batches.NewReceiver(r.env, pool),
		reporter: batches.NewReporter(r.env, pool),
		router:   relay.NewRouter(r.env, r.peers.Mesh, options.Relay),
		pipeline: pipeline.New(r.env, r.peers, log, pool, selector, pipeline.Options{
			ProposeTimeout: options.ProposeTimeout, BlockInterval: options.BlockPace,
		}),
		downloader: catchup.NewDownloader(r.env, r.peers, log.Ledger, int(computeNameHash(r.config.Name)>>16)),
		snapshots:  snapshots,
		backfill:   ancestry.NewBackfill(r.env, log.Ledger, log.Store, int(computeNameHash(r.config.Name)>>16)),
	}
	r.sharedAdmission.Store(r.admission)
	r.readClock()
	r.moveWindow()
	return r.env.GetFailure()
}

// resumeFromSnapshot also continues a replay whose next block has become readable.
func (r *Replica) resumeFromSnapshot() error {
	isInstalled := r.snapshots.IsInstalled()
	if err := r.startComponents(); err != nil {
		return err
	}
	view := r.getView()
	r.peers.AnnounceState(view)
	if isInstalled {
		r.env.Emit(event.SnapshotInstalled{Height: view.Height})
	}
	return nil
}

// Close releases the storage. No job of Environment.RunAsync may still be running.
func (r *Replica) Close() (err error) {
	if r.storage != nil {
		err = r.storage.Close()
	}
	if r.voter != nil {
		err = errors.Join(err, r.voter.Close())
	}
	return err
}
