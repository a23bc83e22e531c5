package statesync

import (
	"fmt"
	"log/slog"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/validator/sync/blocksync"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const testFirmCount = 4

var testLogger = slog.New(slog.DiscardHandler)

// testNode is the storage of one validator.
type testNode struct {
	name     string
	disk     *disk.Memory
	ledger   *ledger.Ledger
	blockLog *blocklog.Store
	server   *Server
}

// testChain certifies blocks and applies them to its nodes.
type testChain struct {
	t              testing.TB
	genesis        *chain.Genesis
	chainID        chain.Hash
	verifier       *chain.Ed25519Verifier
	segmentRecords int
	epochs         *chain.EpochHistory
	nodes          []*testNode
	blocks         []*chain.CommittedBlock
	timeMs         int64
}

func newTestChain(t testing.TB, genesis *chain.Genesis, segmentRecords int) *testChain {
	epoch, err := genesis.BuildEpoch()
	require.NoError(t, err)
	c := &testChain{
		t: t, genesis: genesis, chainID: genesis.ComputeChainID(), verifier: new(chain.Ed25519Verifier),
		segmentRecords: segmentRecords, timeMs: ledgertest.StartTimeMs,
	}
	c.epochs = chain.NewEpochHistory(c.chainID, epoch)
	for index := range 3 {
		c.nodes = append(c.nodes, c.openNode(ledgertest.GetFirmName(index), disk.NewMemory()))
	}
	return c
}

// newBusyChain returns a chain with several sealed segments and a change of stake.
func newBusyChain(t testing.TB) *testChain {
	c := newTestChain(t, ledgertest.NewGenesis(testFirmCount, 8), 10)
	c.commitTransfers(10, 5)
	c.commitGovernance(governance.Action{Kind: governance.SetStake, Name: ledgertest.GetFirmName(0), Stake: 2})
	c.commitTransfers(15, 5)
	return c
}

func (c *testChain) openNode(name string, memory *disk.Memory) *testNode {
	n := &testNode{name: name, disk: memory}
	var err error
	n.ledger, err = ledger.Open(memory, c.genesis, c.chainID,
		ledger.Options{SegmentRecords: c.segmentRecords, CheckpointOperations: 2 * c.segmentRecords})
	require.NoError(c.t, err)
	n.blockLog, err = blocklog.Open(memory, c.chainID, blocklog.Options{})
	require.NoError(c.t, err)
	n.server = NewServer(n.ledger, n.blockLog, testLogger)
	return n
}

func (c *testChain) getHeight() uint64 { return uint64(len(c.blocks)) }

func (c *testChain) certifyHeader(header *chain.Header, epoch *chain.Epoch) *chain.Certificate {
	certificate := &chain.Certificate{
		Ballot: chain.Ballot{Step: chain.StepPrecommit, Height: header.Height, BlockHash: header.ComputeHash()},
	}
	for index, validator := range epoch.Validators {
		certificate.Signers.Set(index)
		certificate.Signatures = append(certificate.Signatures,
			ledgertest.GetConsensusKey(validator.Name).Sign(certificate.BuildMessage(c.chainID)))
	}
	return certificate
}

// commitOperations requires every node to reach the first one's state hash.
func (c *testChain) commitOperations(operations ...chain.Operation) *chain.CommittedBlock {
	signer := ledgertest.GetFirmName(0)
	input := ledger.Input{Height: c.getHeight() + 1, TimeMs: c.timeMs}
	for part := range slices.Chunk(operations, chain.MaxBatchOperations) {
		batch, err := ledgertest.SignLatestBatch(c.chainID, signer, ledgertest.GetPaymentKey(signer), math.MaxInt64, part)
		require.NoError(c.t, err)
		input.Batches = append(input.Batches, batch)
	}
	var block *chain.CommittedBlock
	var newEpoch *chain.Epoch
	for _, n := range c.nodes {
		execution, err := n.ledger.Execute(nil, input)
		require.NoError(c.t, err)
		if block == nil {
			block = c.buildBlock(input, execution)
			if execution.NextEpoch.Number > c.epochs.GetLatest().Number {
				newEpoch = execution.NextEpoch
				c.epochs.AppendTrusted(newEpoch)
			}
		}
		n.blockLog.AppendCommit(block, newEpoch)
		_, err = n.blockLog.Sync()
		require.NoError(c.t, err)
		require.NoError(c.t, n.ledger.Commit(execution, block.Header))
	}
	c.blocks, c.timeMs = append(c.blocks, block), c.timeMs+100
	return block
}

func (c *testChain) buildBlock(input ledger.Input, execution *ledger.Execution) *chain.CommittedBlock {
	epoch, batchIDs := c.epochs.GetAt(input.Height), chain.ListBatchIDs(input.Batches)
	header := &chain.Header{
		ChainID: c.chainID, Height: input.Height, TimeMs: input.TimeMs, ParentHash: c.chainID,
		DataHash:       chain.ComputeDataHash(batchIDs, nil),
		OperationCount: len(execution.Results), ResultsRoot: execution.Tree.GetRoot(), StateHash: execution.StateHash,
		EpochHash: epoch.GetHash(), NextEpochHash: execution.NextEpoch.GetHash(),
	}
	if len(c.blocks) > 0 {
		header.ParentHash = c.blocks[len(c.blocks)-1].Header.ComputeHash()
	}
	block := &chain.Block{Manifest: &chain.Manifest{Header: header, BatchIDs: batchIDs}, Batches: input.Batches}
	return &chain.CommittedBlock{Block: block, Certificate: c.certifyHeader(header, epoch), Results: execution.Results}
}

func (c *testChain) commitTransfers(blockCount, transfersPerBlock int) {
	for range blockCount {
		operations := make([]chain.Operation, transfersPerBlock)
		for index := range operations {
			operations[index] = chain.Operation{
				Kind: chain.KindTransfer, ID: fmt.Sprint(c.getHeight()+1, "-", index), CreatedAtMs: c.timeMs,
				Currency: "EUR", Amount: 1,
				Debit: ledgertest.GetAccountName(0, testFirmCount), Credit: ledgertest.GetAccountName(1, testFirmCount),
			}
		}
		c.commitOperations(operations...)
	}
}

func (c *testChain) commitGovernance(actions ...governance.Action) {
	operation, err := ledgertest.BuildGovernance(c.chainID, fmt.Sprint("change ", c.getHeight()), c.timeMs,
		testFirmCount, nil, actions...)
	require.NoError(c.t, err)
	require.Equal(c.t, chain.OutcomeSettled, c.commitOperations(operation).Results[0].Outcome)
}

// requireChainState checks that n has the chain's state, by retries of old blocks and by new blocks.
func (c *testChain) requireChainState(n *testNode) {
	require.Equal(c.t, c.nodes[0].ledger.GetRecentHeaders(), n.ledger.GetRecentHeaders())
	require.Equal(c.t, encodeChanges(c.nodes[0].blockLog), encodeChanges(n.blockLog))
	c.nodes = append(c.nodes, n)
	var retries []chain.Operation
	for _, block := range c.blocks {
		if operation := block.Batches[0].Operations[0]; operation.Kind == chain.KindTransfer {
			retries = append(retries, operation)
		}
	}
	for _, result := range c.commitOperations(retries...).Results {
		require.False(c.t, result.IsApplied())
	}
	c.commitTransfers(3, 5)
	c.nodes = c.nodes[:len(c.nodes)-1]
}

func encodeChanges(blockLog *blocklog.Store) []byte {
	var w codec.Writer
	codec.PutList(&w, blockLog.ListEpochChanges(0))
	return w.Buffer
}

// joiner is a validator that downloads from the nodes of a chain. Each step delivers what the
// previous one sent.
type joiner struct {
	*testNode
	chain  *testChain
	syncer *Syncer
	now    time.Duration
	events []func()
	// alterAnswer may replace an answer, or drop it by returning nil.
	alterAnswer   func(peer string, answer wire.Message) wire.Message
	receivedParts map[chain.Hash]int
	// chunkDelays holds the extra time that a peer takes for each chunk.
	chunkDelays map[string]time.Duration
}

func newJoiner(c *testChain, memory *disk.Memory) *joiner {
	j := &joiner{testNode: c.openNode("joiner", memory), chain: c, receivedParts: map[chain.Hash]int{}}
	j.alterAnswer = func(_ string, answer wire.Message) wire.Message { return answer }
	var err error
	j.syncer, err = NewSyncer(Config{
		Genesis: c.genesis, ChainID: c.chainID, StoredChanges: j.blockLog.ListEpochChanges(0), Ledger: j.ledger,
		Verifier: c.verifier, Logger: testLogger, Send: j.sendRequest,
		RunAsync: func(job func() func()) {
			j.events = append(j.events, func() { j.events = append(j.events, job()) })
		},
	})
	require.NoError(c.t, err)
	return j
}

func (j *joiner) copyThroughFrame(message wire.Message) wire.Message {
	frame, err := wire.DecodeFrame(wire.EncodeFrame(0, message))
	require.NoError(j.chain.t, err)
	return frame.Messages[0]
}

func (j *joiner) sendRequest(peer string, request wire.Message) {
	server := j.chain.nodes[slices.IndexFunc(j.chain.nodes, func(n *testNode) bool { return n.name == peer })].server
	var buildAnswer func() wire.Message
	switch request := j.copyThroughFrame(request).(type) {
	case *wire.SnapshotRequest:
		buildAnswer = server.AnswerSnapshotRequest(j.now, j.name, request)
	case *wire.PartRequest:
		buildAnswer = server.AnswerPartRequest(j.now, j.name, request)
	}
	answerAt := j.now
	if _, isChunk := request.(*wire.PartRequest); isChunk {
		answerAt += j.chunkDelays[peer]
	}
	var deliverAnswer func()
	deliverAnswer = func() {
		if j.now < answerAt {
			j.events = append(j.events, deliverAnswer)
			return
		}
		switch answer := j.alterAnswer(peer, j.copyThroughFrame(buildAnswer())).(type) {
		case *wire.SnapshotOffer:
			j.syncer.HandleOffer(j.now, peer, answer)
		case *wire.PartChunk:
			if len(answer.Data) > 0 && answer.Request.Offset == 0 {
				j.receivedParts[answer.Request.Digest]++
			}
			j.syncer.HandleChunk(j.now, peer, answer)
		}
	}
	j.events = append(j.events, deliverAnswer)
}

func (j *joiner) runStep() (*Offer, error) {
	events := j.events
	j.events, j.now = nil, j.now+50*time.Millisecond
	for _, event := range events {
		event()
	}
	var sources []blocksync.Source
	for index, n := range j.chain.nodes {
		sources = append(sources, blocksync.Source{
			Peer: n.name, Height: j.chain.getHeight(), RoundTrip: time.Duration(index) * time.Millisecond,
		})
	}
	return j.syncer.Advance(j.now, j.ledger.GetHeight()+1, sources)
}

// downloadUntil returns the complete offer, or nil once shouldStop.
func (j *joiner) downloadUntil(shouldStop func() bool) (*Offer, error) {
	for !shouldStop() {
		require.Less(j.chain.t, j.now, 5*time.Minute, "simulated time of the download")
		if offer, err := j.runStep(); offer != nil || err != nil {
			return offer, err
		}
	}
	return nil, nil
}

func (j *joiner) installSnapshot() error {
	offer, err := j.downloadUntil(func() bool { return false })
	if err != nil {
		return err
	}
	return offer.Install(j.ledger, j.blockLog)
}
