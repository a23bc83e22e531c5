package replica

import (
	"errors"
	"hash/crc32"

	"github.com/wickerline/wickerline/internal/validator/batches"
	"github.com/wickerline/wickerline/internal/validator/catchup"
	"github.com/wickerline/wickerline/internal/validator/commitlog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/fork"
	"github.com/wickerline/wickerline/internal/validator/observation"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/pipeline"
	"github.com/wickerline/wickerline/internal/validator/proposers"
	"github.com/wickerline/wickerline/internal/validator/relay"
	"github.com/wickerline/wickerline/internal/validator/voter"
)

// Open recovers a validator from its disk. It signs nothing and is not ready until it has rejoined.
func Open(config Config, host Environment) (*Replica, error) {
	r, outbox := &Replica{config: config, host: host}, relay.NewOutbox(host.Network)
	r.env = &component.Environment{
		Name: config.Name, ChainID: config.ChainID, PipelineDepth: uint64(config.Genesis.PipelineDepth),
		Clock: host.Clock, Verifier: host.Verifier, Outbox: outbox, Router: relay.NewRouter(config.Name, host.Clock, outbox),
		Emit: r.emitEvent, RunAsync: r.runAsync, RemoteSigner: config.RemoteSigner,
	}
	nameHash := crc32.ChecksumIEEE([]byte(config.Name))
	if err := r.openStorage(uint64(nameHash)); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	options := config.Options
	r.peers = peers.NewTable(r.env, r.log.Store)
	r.peers.HasOnlyLocalPeers = config.IsObserver
	r.pool = batches.NewPool(r.peers, r.log.Ledger)
	r.admission, r.receiver = batches.NewAdmission(r.env, r.pool), batches.NewReceiver(r.env, r.pool)
	selector := proposers.NewSelector(r.env, r.peers, config.Keys)
	r.pipeline = pipeline.New(r.env, r.peers, r.log, r.pool, selector, pipeline.Options{
		ProposeTimeout: options.ProposeTimeout, BlockInterval: options.BlockPace,
	})
	r.downloader = catchup.NewDownloader(r.env, r.peers, r.log.Ledger, int(nameHash>>16))
	r.server = catchup.NewServer(r.env, host.Network, r.log.Store, r.log.Ledger, host.Logger)
	r.snapshots = catchup.NewSnapshots(r.env, r.peers, catchup.SnapshotConfig{
		Genesis: config.Genesis, BlockLog: r.log.Store, Ledger: r.log.Ledger, Logger: host.Logger,
		IsArchive: options.Archive, Gap: options.SnapshotGap, IsObserver: config.IsObserver,
	})
	r.feed, r.follower = observation.NewFeed(r.env, r.server, r.log.Store), observation.NewFollower(r.env)
	r.voter.Rejoin.StartAttempt()
	if err := r.resumeFromStorage(); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

func (r *Replica) openStorage(staggerSeed uint64) (err error) {
	options, logger := r.config.Options, r.host.Logger
	options.Signer.Logger, options.Store.Logger, options.Ledger.Logger = logger, logger, logger
	options.Ledger.StaggerSeed = staggerSeed
	r.voter, err = voter.Open(r.env, r.host.Disk, voter.Config{
		Keys: r.config.Keys, BootNonce: r.config.BootNonce, Signer: options.Signer,
	})
	if err != nil {
		return err
	}
	r.log, err = commitlog.Open(r.env, r.host.Disk, r.config.Genesis, commitlog.Options{
		IsArchive: options.Archive, BlockRetention: options.BlockRetention, Store: options.Store, Ledger: options.Ledger,
	})
	if err != nil {
		return err
	}
	forkLog, err := fork.Open(r.host.Disk)
	if err != nil {
		return err
	}
	r.forks = fork.NewDetector(r.env, forkLog, r.log.Store)
	loss := r.log.FindLoss(r.voter.GetFloor())
	if loss == "" {
		return nil
	}
	if err := r.voter.MarkLost(loss); err != nil {
		return err
	}
	return r.log.RepairLoss()
}

// resumeFromStorage starts consensus at the height after the last stored block.
func (r *Replica) resumeFromStorage() error {
	if err := r.log.ReplayBlocks(); err != nil {
		return err
	}
	r.readClock()
	if err := r.log.ResumeFromLedger(r.now); err != nil {
		return err
	}
	r.pipeline.ClearHeights()
	r.moveWindow()
	return r.env.GetFailure()
}

func (r *Replica) resumeFromSnapshot() error {
	r.downloader.ClearRequests(int(r.config.BootNonce >> 48))
	if err := r.resumeFromStorage(); err != nil {
		return err
	}
	view := r.getView()
	r.pool.RemoveExpired(view.TimeMs)
	r.peers.AnnounceState(view)
	r.env.Emit(event.SnapshotInstalled{Height: view.Height})
	return nil
}

// Close releases the storage. No job of Environment.RunAsync may still be running.
func (r *Replica) Close() (err error) {
	if r.log != nil {
		err = r.log.Close()
	}
	if r.voter != nil {
		err = errors.Join(err, r.voter.Close())
	}
	return err
}
