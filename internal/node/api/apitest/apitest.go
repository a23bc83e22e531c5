// Package apitest runs API servers over real ledgers and block logs in one process. A sequencer that
// holds every consensus key replaces consensus, so that a test decides when blocks commit.
package apitest

import (
	"bytes"
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/firmhistory"
	"github.com/wickerline/wickerline/internal/validator/fork"
	"github.com/wickerline/wickerline/internal/validator/mempool"
	"github.com/wickerline/wickerline/internal/validator/replica"
	"github.com/wickerline/wickerline/internal/validator/sync/statesync"
)

// Timeout is generous, because it only bounds the time that a failing test takes.
const Timeout = 30 * time.Second

const serverCount = 3

var errRefused = errors.New("connection refused")

// defaultMaxBlockAge exceeds the duration of a test, since most commit blocks only on demand.
const defaultMaxBlockAge = 5 * time.Minute

// TB is the part of testing.TB that a Network needs, so that a program can run one for another language's tests.
type TB interface {
	require.TestingT
	Helper()
	Cleanup(func())
}

// Options configures a Network. The first three firms run a server; FirmCount is at least 4.
type Options struct {
	FirmCount int
	// ProtocolVersion, if not 0, replaces that of the genesis file.
	ProtocolVersion uint32
	// Genesis, if not nil, is that of another Network, of which this one becomes a fork.
	Genesis *chain.Genesis
	// Blocks, if not empty, are the first blocks of the chain of Genesis. Start executes them again.
	Blocks []*chain.Block
	// Age moves the genesis time back, and is the initial negative ClockOffsetMs.
	Age    time.Duration
	Config api.Config
	Store  blocklog.Options
	// MaxBlockAge, if not 0, is that of the clients, for a test that reads a stalled chain far from the clock's time.
	MaxBlockAge time.Duration
	// WrapDisk, if not nil, wraps the file system of each block log.
	WrapDisk func(disk.FS) disk.FS
	// InterceptBatch, if not nil, receives each batch that a validator admits. If isTaken, the pool does not get the
	// batch, and err is the validator's answer.
	InterceptBatch func(v *Validator, batch *chain.Batch) (isTaken bool, err error)
}

// Network is a chain and the validators that serve it.
type Network struct {
	Genesis    *chain.Genesis
	ChainID    chain.Hash
	Validators []*Validator
	// ClockOffsetMs is added to the time of new blocks.
	ClockOffsetMs atomic.Int64
	// HasNoQuorum makes every read barrier fail, and BarrierCount counts them all.
	HasNoQuorum  atomic.Bool
	BarrierCount atomic.Int64

	t       TB
	options Options

	poolMutex sync.Mutex
	pool      *mempool.Pool[struct{}]
	// selectedIDs holds the batches that have left pool for a block.
	selectedIDs map[chain.Hash]bool

	// mutex guards the sequencer and the application of blocks to validators.
	mutex   sync.Mutex
	ledger  *ledger.Ledger
	history *chain.EpochHistory
	keys    map[chain.PublicKey]*chain.PrivateKey
	parent  *chain.Header

	// applyMutex delays the admission of reads while a block is applied, so that a read after any client's receipt
	// includes its block. Only a validator with IsCutOff lags.
	applyMutex sync.RWMutex
}

// Validator is one API server.
type Validator struct {
	Name    string
	Store   *blocklog.Store
	History *firmhistory.History
	// SubmitCount counts the batches that the server has handed to its mempool.
	SubmitCount atomic.Int64
	IsNotReady  atomic.Bool
	IsSlow      atomic.Bool
	// ReportsCutOff, ReportsStall and ReportsRemoval make a validator with IsNotReady give that as the cause.
	ReportsCutOff  atomic.Bool
	ReportsStall   atomic.Bool
	ReportsRemoval atomic.Bool
	// Fork is that of the reported status.
	Fork   atomic.Pointer[fork.Summary]
	IsFull atomic.Bool
	// IsCutOff makes the validator accept batches without forwarding them, and receive no blocks.
	IsCutOff atomic.Bool
	// UnconfirmedHeight is that of the reported status.
	UnconfirmedHeight atomic.Uint64
	// IsSignerDown makes the server of the next Start present its endorsed key, as without its remote signer.
	IsSignerDown bool
	// ChangeReadResponse, if set, replaces the body of each answer to a forwarded read.
	ChangeReadResponse atomic.Pointer[func(body []byte) []byte]
	// ForwardedEpochs are the changes that the validator has learned without their blocks, if any.
	ForwardedEpochs atomic.Pointer[[]chain.EpochChange]
	// Credits are those that the server advertises, if any.
	Credits atomic.Pointer[mempool.Credits]

	network     *Network
	ledger      *ledger.Ledger
	keys        []*chain.PrivateKey
	backlog     []func()
	server      atomic.Pointer[api.Server]
	address     atomic.Pointer[string] // nil while stopped.
	epoch       atomic.Pointer[chain.Epoch]
	blockTimeMs atomic.Int64
}

// Start returns a network at height 1. Each firm has the account FIRM/account-0.
func Start(t TB, options Options) *Network {
	options.FirmCount = max(options.FirmCount, 4)
	genesis := ledgertest.NewGenesis(options.FirmCount, options.FirmCount)
	genesis.Time = time.Now().Add(-time.Second - options.Age)
	genesis.Parameters.ProtocolVersion = cmp.Or(options.ProtocolVersion, genesis.Parameters.ProtocolVersion)
	genesis = cmp.Or(options.Genesis, genesis)
	epoch, err := genesis.BuildEpoch()
	require.NoError(t, err)
	n := &Network{
		Genesis: genesis,
		ChainID: genesis.ComputeChainID(),
		t:       t,
		options: options,
		pool:    mempool.New[struct{}](), selectedIDs: map[chain.Hash]bool{},
		keys: map[chain.PublicKey]*chain.PrivateKey{},
	}
	n.ClockOffsetMs.Store(-options.Age.Milliseconds())
	n.history, n.ledger = chain.NewEpochHistory(n.ChainID, epoch), n.openLedger()
	for index, firm := range genesis.Firms {
		key := ledgertest.GetConsensusKey(firm.Name)
		if n.keys[key.GetPublicKey()] = key; index < serverCount {
			v := &Validator{Name: firm.Name, network: n, ledger: n.openLedger(), keys: []*chain.PrivateKey{key}}
			fs := disk.FS(disk.NewMemory())
			if options.WrapDisk != nil {
				fs = options.WrapDisk(fs)
			}
			v.Store, err = blocklog.Open(fs, n.ChainID, options.Store)
			require.NoError(t, err)
			v.History = firmhistory.Open(disk.NewMemory(), firmhistory.Options{
				Firm: firm.Name, ChainID: n.ChainID, GetState: func() firmhistory.State { return v.ledger },
			})
			v.Start()
			t.Cleanup(v.Stop)
			n.Validators = append(n.Validators, v)
		}
	}
	for _, block := range options.Blocks {
		n.mutex.Lock()
		replayed := n.commitBlockAt(block.Header.TimeMs, block.Batches)
		n.mutex.Unlock()
		require.Equal(t, block.Header.ComputeHash(), replayed.Header.ComputeHash(), "block %d", block.Header.Height)
	}
	n.CommitBlock()
	return n
}

func (n *Network) openLedger() *ledger.Ledger {
	opened, err := ledger.Open(disk.NewMemory(), n.Genesis, n.ChainID, ledger.Options{})
	require.NoError(n.t, err)
	return opened
}

// CommitContinuously commits a block every interval until the test ends.
func (n *Network) CommitContinuously(interval time.Duration) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		for ticks := time.Tick(interval); ctx.Err() == nil; <-ticks {
			n.CommitBlock()
		}
	})
	n.t.Cleanup(func() {
		cancel()
		group.Wait()
	})
}

// GetTime returns the time that a new block would have.
func (n *Network) GetTime() time.Time {
	return time.UnixMilli(time.Now().UnixMilli() + n.ClockOffsetMs.Load())
}

// GetPendingCount returns the number of batches that wait for a block.
func (n *Network) GetPendingCount() int {
	n.poolMutex.Lock()
	defer n.poolMutex.Unlock()
	count, _ := n.pool.GetSize()
	return count
}

// TakePendingBatches removes the batches that wait for a block, and returns them.
func (n *Network) TakePendingBatches() []*chain.Batch {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.takeBatches(n.parent.Height+1, n.parent.TimeMs, nil)
}

// takeBatches removes and returns extraBatches and the pending batches of a block at height and timeMs.
func (n *Network) takeBatches(height uint64, timeMs int64, extraBatches []*chain.Batch) []*chain.Batch {
	n.poolMutex.Lock()
	defer n.poolMutex.Unlock()
	isLive := func(e *mempool.Entry[struct{}]) bool { return e.Batch.DeadlineMs >= timeMs }
	shares := mempool.Shares{MaxBytes: n.Genesis.Parameters.MaxBlockBytes, Rotation: height}
	batches := slices.Concat(extraBatches, n.pool.Select(shares, isLive, isLive))
	n.pool.Update(chain.ListBatchIDs(batches), timeMs)
	for _, batch := range batches {
		n.selectedIDs[batch.ID] = true
	}
	return batches
}

// CommitBlock commits the pending batches, after extraBatches, on every validator that is not cut off.
func (n *Network) CommitBlock(extraBatches ...*chain.Batch) *chain.CommittedBlock {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	// Block times increase, and a commit takes no virtual time, so the chain's time would run ahead of the clock.
	for isTimeVirtual() && n.parent != nil && n.parent.TimeMs == n.GetTime().UnixMilli() {
		n.mutex.Unlock()
		time.Sleep(time.Millisecond)
		n.mutex.Lock()
	}
	return n.commitBlockAt(n.GetTime().UnixMilli(), extraBatches)
}

// commitBlockAt needs n.mutex.
func (n *Network) commitBlockAt(timeMs int64, extraBatches []*chain.Batch) *chain.CommittedBlock {
	header := &chain.Header{
		ChainID:    n.ChainID,
		Height:     1,
		ParentHash: n.ChainID,
		TimeMs:     timeMs,
	}
	if n.parent != nil {
		header.Height, header.ParentHash, header.TimeMs = n.parent.Height+1, n.parent.ComputeHash(), max(
			header.TimeMs,
			n.parent.TimeMs+1,
		)
	}
	batches := n.takeBatches(header.Height, header.TimeMs, extraBatches)
	batchIDs := chain.ListBatchIDs(batches)

	epoch := n.history.GetAt(header.Height)
	input := ledger.Input{Height: header.Height, TimeMs: header.TimeMs, Batches: batches}
	execution, err := n.ledger.Execute(nil, input)
	require.NoError(n.t, err)
	header.DataHash = chain.ComputeDataHash(batchIDs, nil)
	header.OperationCount = len(execution.Results)
	header.ResultsRoot = execution.Tree.GetRoot()
	header.StateHash = execution.StateHash
	header.EpochHash = epoch.GetHash()
	header.NextEpochHash = execution.NextEpoch.GetHash()
	require.NoError(n.t, n.ledger.Commit(execution, header))
	n.parent = header
	var nextEpoch *chain.Epoch
	if execution.NextEpoch.Number > n.history.GetLatest().Number {
		nextEpoch = execution.NextEpoch
		n.history.AppendTrusted(nextEpoch)
	}
	block := &chain.CommittedBlock{
		Block:       &chain.Block{Manifest: &chain.Manifest{Header: header, BatchIDs: batchIDs}, Batches: batches},
		Certificate: n.CertifyHeader(header, epoch), Results: execution.Results, Tree: execution.Tree,
	}
	n.applyMutex.Lock()
	defer n.applyMutex.Unlock()
	for _, v := range n.Validators {
		v.backlog = append(v.backlog, func() { v.applyBlock(block, input, epoch, nextEpoch) })
		for ; len(v.backlog) > 0 && !v.IsCutOff.Load(); v.backlog = v.backlog[1:] {
			v.backlog[0]()
		}
	}
	return block
}

// CertifyHeader returns the precommits of the first validators that form a quorum.
func (n *Network) CertifyHeader(header *chain.Header, epoch *chain.Epoch) *chain.Certificate {
	certificate := &chain.Certificate{
		Ballot: chain.Ballot{Step: chain.StepPrecommit, Height: header.Height, BlockHash: header.ComputeHash()},
	}
	for index, stake := 0, uint64(0); !epoch.IsQuorum(stake); index++ {
		certificate.Signers.Set(index)
		certificate.Signatures = append(
			certificate.Signatures,
			n.keys[epoch.Validators[index].ConsensusKey].Sign(certificate.BuildMessage(n.Genesis.GetIncarnation(n.ChainID))),
		)
		stake += epoch.Validators[index].Stake
	}
	return certificate
}

func (v *Validator) applyBlock(block *chain.CommittedBlock, input ledger.Input, epoch, nextEpoch *chain.Epoch) {
	execution, err := v.ledger.Execute(nil, input)
	require.NoError(v.network.t, err)
	v.Store.AppendCommit(block, nextEpoch)
	_, err = v.Store.Sync()
	require.NoError(v.network.t, errors.Join(err, v.ledger.Commit(execution, block.Header)))
	v.epoch.Store(epoch)
	v.blockTimeMs.Store(block.Header.TimeMs)
	v.server.Load().PublishCommit(block)
}

func (v *Validator) submitBatches(batches []*chain.Batch) (errs []error) {
	for _, batch := range batches {
		errs = append(errs, v.submitBatch(batch))
	}
	return errs
}

func (v *Validator) submitBatch(batch *chain.Batch) error {
	n := v.network
	n.poolMutex.Lock()
	defer n.poolMutex.Unlock()
	v.SubmitCount.Add(1)
	if n.options.InterceptBatch != nil {
		if isTaken, err := n.options.InterceptBatch(v, batch); isTaken {
			return err
		}
	}
	switch {
	case v.IsFull.Load():
		return mempool.ErrFull
	case batch.DeadlineMs < time.Now().UnixMilli()+n.ClockOffsetMs.Load():
		return mempool.ErrExpired
	case v.IsCutOff.Load() || n.selectedIDs[batch.ID]:
		return nil
	}
	return n.pool.Add(batch, mempool.Limits{SignerBytes: 1 << 30}, false)
}

// ExportSnapshot returns a snapshot file of the validator's state.
func (v *Validator) ExportSnapshot() []byte {
	var file bytes.Buffer
	require.NoError(v.network.t, statesync.Export(v.ledger, v.Store, &file, nil))
	return file.Bytes()
}

// StageKey gives the validator a further consensus key, which its server uses after the next Start.
func (v *Validator) StageKey(key *chain.PrivateKey) {
	v.network.mutex.Lock()
	defer v.network.mutex.Unlock()
	v.keys, v.network.keys[key.GetPublicKey()] = append(v.keys, key), key
}

// unavailableKey is a credential.RemoteKey that has signed the endorsement, and takes no handshake.
type unavailableKey struct{ crypto.Signer }

func (unavailableKey) IsAvailable() bool { return false }

// Start starts a new server on a free loopback port.
func (v *Validator) Start() {
	n := v.network
	config := n.options.Config
	config.Keys = nil
	for _, key := range v.keys {
		var signer crypto.Signer = credential.ConvertKey(key)
		if v.IsSignerDown {
			signer = unavailableKey{signer}
		}
		config.Keys = append(config.Keys, signer)
	}
	server := api.NewServer(config, api.Backend{
		ChainID: n.ChainID, Genesis: n.Genesis, Store: v.Store, Ledger: v.ledger, Verifier: new(chain.Ed25519Verifier),
		Submit:           v.submitBatches,
		GetCredits:       v.Credits.Load,
		ListAPIAddresses: n.listAPIAddresses,
		History:          v.History,
		Peers:            peerReads{v},
		StartReadBarrier: v.startReadBarrier,
		GetStatus: func() replica.Status {
			n.applyMutex.RLock()
			defer n.applyMutex.RUnlock()
			height := v.ledger.GetHeight()
			return replica.Status{
				Name: v.Name, Ready: !v.IsNotReady.Load(), IsCutOff: v.ReportsCutOff.Load(), Height: height,
				IsSlow: v.IsSlow.Load(),
				Epoch:  v.epoch.Load(), Counters: replica.Counters{HeightsDecided: height},
				IsStalled:         v.ReportsStall.Load(),
				IsRemoved:         v.ReportsRemoval.Load(),
				Fork:              v.Fork.Load(),
				BlockTimeMs:       v.blockTimeMs.Load(),
				UnconfirmedHeight: v.UnconfirmedHeight.Load(),
			}
		},
	})
	listener := Listen(n.t)
	v.server.Store(server)
	v.address.Store(new(listener.Addr().String()))
	go func() { assert.NoError(n.t, server.Serve(listener)) }()
}

// DialContext connects to the running server, whatever the address.
func (v *Validator) DialContext(ctx context.Context, network, _ string) (net.Conn, error) {
	address := v.address.Load()
	if address == nil {
		return nil, errRefused
	}
	return DialContext(ctx, network, *address)
}

// Stop shuts the server down. The validator's ledger continues to follow the chain.
func (v *Validator) Stop() {
	v.address.Store(nil)
	assert.NoError(v.network.t, v.server.Load().Shutdown(context.Background()))
}

// listAPIAddresses publishes the addresses under which GetClientConfig reaches the servers.
func (n *Network) listAPIAddresses(firm string) []*chain.APIAddress {
	index := slices.IndexFunc(n.Genesis.Firms, func(candidate chain.Firm) bool { return candidate.Name == firm })
	if index < 0 || index >= serverCount {
		return nil
	}
	record, err := chain.SignAPIAddress(n.ChainID, firm, n.getEndpointURL(index), 1, ledgertest.GetConsensusKey(firm))
	require.NoError(n.t, err)
	return []*chain.APIAddress{record}
}

func (n *Network) getEndpointURL(index int) string {
	if n.options.Config.RequireTLS {
		return fmt.Sprintf("https://localhost:%d", index)
	}
	return fmt.Sprintf("http://localhost:%d", index)
}

// GetForwarded returns the receiver of forwarded results of the running server.
func (v *Validator) GetForwarded() api.ForwardedResults { return v.server.Load().Forwarded }

// GetAddress returns the HOST:PORT of the running server.
func (v *Validator) GetAddress() string { return *v.address.Load() }

// GetClientConfig returns the configuration of a firm's client, with every server as an endpoint, in
// order. Its dialer maps port N to the present port of server N, and opens no other connection.
func (n *Network) GetClientConfig(firmIndex int) client.Config {
	verifier, err := client.NewVerifier(n.Genesis)
	require.NoError(n.t, err)
	signer, validators := ledgertest.GetFirmName(firmIndex), map[string]*Validator{}
	config := client.Config{Verifier: verifier, Signer: signer, Key: ledgertest.GetPaymentKey(signer), Timeout: Timeout}
	config.DisableFallback = true          // A test chooses the servers that its client asks.
	config.AcceptsIncompleteHistory = true // It also chooses the IDs that it repeats.
	config.MaxBlockAge = cmp.Or(n.options.MaxBlockAge, defaultMaxBlockAge)
	for index, v := range n.Validators {
		validators[fmt.Sprintf("localhost:%d", index)] = v
		config.Endpoints = append(config.Endpoints, n.getEndpointURL(index))
	}
	config.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if v := validators[address]; v != nil {
			return v.DialContext(ctx, network, address)
		}
		return nil, errRefused
	}
	return config
}

// NewClient returns a client that is closed when the test ends.
func NewClient(t TB, config client.Config) *client.Client {
	c, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

// NewTransfer returns a transfer from the firm with firmIndex to another of the first four firms.
func NewTransfer(firmIndex int, amount int64) chain.Operation {
	return client.NewTransfer(
		ledgertest.GetFirmName(firmIndex)+"/account-0",
		ledgertest.GetFirmName((firmIndex+1)%4)+"/account-0",
		amount,
		"EUR",
	)
}

// SignBatch signs operations with the firm's genesis payment key and a deadline in one minute.
func (n *Network) SignBatch(firmIndex int, operations ...chain.Operation) *chain.Batch {
	signer := ledgertest.GetFirmName(firmIndex)
	rules, _ := n.Validators[0].ledger.GetGovernance()
	batch, err := ledgertest.SignBatch(rules.Protocol, n.ChainID, signer, ledgertest.GetPaymentKey(signer),
		time.Now().Add(time.Minute).UnixMilli(), operations)
	require.NoError(n.t, err)
	return batch
}

// WaitUntil fails the test unless condition becomes true within Timeout.
func WaitUntil(t TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, Timeout, time.Millisecond)
}

// PruneWithHistory prunes every block log below belowHeight as a running validator does: after saving its history.
func (n *Network) PruneWithHistory(belowHeight uint64) {
	for _, v := range n.Validators {
		v.PruneBlocks(v.History.SaveBlocks(context.Background(), v.Store, belowHeight))
	}
}
