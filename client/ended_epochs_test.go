package client_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// gapServer serves commits by requested height, where 0 is the latest, and refuses every other height with refusalCode.
type gapServer struct {
	apiv1.UnimplementedSettlementServiceHandler
	commits      map[uint64]chain.Commit
	refusalCode  apiv1.RefusalCode
	refusalCount atomic.Int64
}

func (s *gapServer) GetBlock(_ context.Context, request *apiv1.GetBlockRequest) (*apiv1.GetBlockResponse, error) {
	if commit, exists := s.commits[request.GetHeight()]; exists {
		return &apiv1.GetBlockResponse{Block: &apiv1.Block{Height: commit.Header.Height, Commit: codec.Encode(commit)}}, nil
	}
	s.refusalCount.Add(1)
	return nil, buildRefusal(s.refusalCode)
}

func buildRefusal(code apiv1.RefusalCode) error {
	isRetryable := code == apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED
	detail, err := connect.NewErrorDetail(&apiv1.Refusal{Code: code, Retryable: isRetryable})
	if err != nil {
		return err
	}
	refusal := connect.NewError(connect.CodeUnknown, errors.New(code.String()))
	refusal.AddDetail(detail)
	return refusal
}

func (*gapServer) ListEpochChanges(
	context.Context, *apiv1.ListEpochChangesRequest,
) (*apiv1.ListEpochChangesResponse, error) {
	return new(apiv1.ListEpochChangesResponse), nil
}

// gapChain has four validators and three epochs of protocol 4. Epoch 1 replaces every key of epoch 0.
type gapChain struct {
	config  client.Config
	keys    map[chain.PublicKey]*chain.PrivateKey
	epochs  []*chain.Epoch
	startMs int64
}

const (
	gapEpochLength   = 100
	gapPipelineDepth = 4
	gapStartHeight   = 2*gapEpochLength + 1
	gapChangeHeight  = gapStartHeight - gapPipelineDepth
)

// newGapChain returns a chain whose epoch 2 replaces the first replacedCount keys of epoch 1.
func newGapChain(t *testing.T, replacedCount int) *gapChain {
	g := &gapChain{keys: map[chain.PublicKey]*chain.PrivateKey{}}
	g.config = apitest.Start(t, apitest.Options{ProtocolVersion: chain.ProtocolV4}).GetClientConfig(0)
	previous := g.config.Verifier.GetLatestEpoch()
	g.startMs = time.Now().UnixMilli() - 2*previous.Parameters.IDRetentionMs
	for number, newKeyCount := range []int{4, 4, replacedCount} {
		validators := slices.Clone(previous.Validators)
		for index := range newKeyCount {
			key := chain.GeneratePrivateKey()
			g.keys[key.GetPublicKey()] = key
			validators[index].ConsensusKey = key.GetPublicKey()
		}
		startHeight := uint64(number*gapEpochLength + 1)
		epoch, err := chain.NewEpoch(uint64(number), startHeight, previous.Parameters, nil, validators)
		require.NoError(t, err)
		g.epochs = append(g.epochs, epoch)
		previous = epoch
	}
	return g
}

// signCommit certifies a block with the first three keys of its epoch. Blocks are 1 ms apart, and offset is added.
func (g *gapChain) signCommit(height uint64, offset time.Duration) chain.Commit {
	epoch := g.epochs[(height-1)/gapEpochLength]
	header := &chain.Header{
		ChainID: g.config.Verifier.GetChainID(), Height: height, TimeMs: g.startMs + int64(height) + offset.Milliseconds(),
		EpochHash: epoch.GetHash(), NextEpochHash: g.epochs[(height-1+gapPipelineDepth)/gapEpochLength].GetHash(),
	}
	certificate := &chain.Certificate{
		Ballot: chain.Ballot{Step: chain.StepPrecommit, Height: height, BlockHash: header.ComputeHash()},
	}
	for index, validator := range epoch.Validators[:3] {
		certificate.Signers.Set(index)
		signature := g.keys[validator.ConsensusKey].Sign(certificate.BuildMessage(header.ChainID))
		certificate.Signatures = append(certificate.Signatures, signature)
	}
	return chain.Commit{Header: header, Certificate: certificate}
}

// startServer serves commits, but not block gapStartHeight. Its client has verified the changes, the last one with
// changeOffset added to its time, and one block of epoch 2, which has the present time.
func (g *gapChain) startServer(
	t *testing.T, refusalCode apiv1.RefusalCode, changeOffset time.Duration, commits ...chain.Commit,
) (*gapServer, *client.Client) {
	latest := g.signCommit(gapStartHeight+10, time.Since(time.UnixMilli(g.startMs)))
	config := g.config
	config.Verifier = client.NewCheckpointVerifier(latest.Header.ChainID, g.epochs[0])
	for index, offset := range []time.Duration{0, changeOffset} {
		epoch := g.epochs[index+1]
		commit := g.signCommit(epoch.StartHeight-gapPipelineDepth, offset)
		require.NoError(t, config.Verifier.AddEpochChange(chain.EpochChange{Commit: commit, Epoch: epoch}))
	}
	require.NoError(t, config.Verifier.VerifyCommit(latest))
	server := &gapServer{commits: map[uint64]chain.Commit{0: latest}, refusalCode: refusalCode}
	for _, commit := range commits {
		server.commits[commit.Header.Height] = commit
	}
	config.Endpoints = []string{startMockService(t, server)}
	config.DialContext = apitest.DialContext
	config.DisableFallback = true
	return server, apitest.NewClient(t, config)
}

func TestMissingEpochStartHidesNoEarlierBlock(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		g := newGapChain(t, 1)
		// Only retired keys have signed the first commit, and the last one is later than the change.
		commits := []chain.Commit{g.signCommit(5, 0), g.signCommit(gapChangeHeight, 0), g.signCommit(gapStartHeight-1, 0)}
		for _, refusalCode := range []apiv1.RefusalCode{
			apiv1.RefusalCode_REFUSAL_CODE_PRUNED, apiv1.RefusalCode_REFUSAL_CODE_INTERNAL,
		} {
			server, c := g.startServer(t, refusalCode, 0, commits...)
			for _, expected := range commits {
				commit, err := c.GetCommit(t.Context(), expected.Header.Height)
				require.NoError(t, err, refusalCode)
				require.Equal(t, expected.Header.ComputeHash(), commit.Header.ComputeHash())
			}
			require.EqualValues(t, 1, server.refusalCount.Load())
		}
	})
}

func TestMissingEpochStartAllowsNoBlockAfterTheEndOfItsEpoch(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		replacedCount int
		forgedHeight  uint64
		changeOffset  time.Duration
	}{
		"keys of an earlier epoch":             {1, 5, 0},
		"genuine change":                       {4, gapEpochLength + 5, 0},
		"change with a forged time":            {4, gapEpochLength + 5, 2 * time.Hour},
		"forged with one faulty validator key": {2, gapEpochLength + 5, 2 * time.Hour},
	} {
		apitest.RunSubtest(t, name, func(t *testing.T) {
			g := newGapChain(t, testCase.replacedCount)
			forged := g.signCommit(testCase.forgedHeight, time.Hour)
			_, c := g.startServer(t, apiv1.RefusalCode_REFUSAL_CODE_PRUNED, testCase.changeOffset, forged)
			_, err := c.GetCommit(t.Context(), testCase.forgedHeight)
			require.ErrorContains(t, err, "too few current keys")
			require.NotErrorIs(t, err, client.ErrPruned)
		})
	}
	apitest.RunSubtest(t, "1 ms after the change, with and without a cached refusal", func(t *testing.T) {
		g := newGapChain(t, 1)
		// Only retired keys sign both blocks. Block 5 has the time of the change, and block 6 is 1 ms later.
		const offset = (gapChangeHeight - 5) * time.Millisecond
		server, c := g.startServer(
			t, apiv1.RefusalCode_REFUSAL_CODE_PRUNED, 0, g.signCommit(5, offset), g.signCommit(6, offset),
		)
		_, err := c.GetCommit(t.Context(), 6)
		require.ErrorContains(t, err, "too few current keys")
		_, err = c.GetCommit(t.Context(), 5)
		require.NoError(t, err)
		refusalCount := server.refusalCount.Load()
		_, err = c.GetCommit(t.Context(), 5)
		require.NoError(t, err)
		require.Equal(t, refusalCount, server.refusalCount.Load(), "the refusal of gapStartHeight must be cached")
		_, err = c.GetCommit(t.Context(), 6)
		require.ErrorContains(t, err, "too few current keys")
		require.NotErrorIs(t, err, client.ErrPruned)
	})
}

// Without an ancestry proof, a forger could give the same evidence as the archive.
func TestBlockOfProtocol4IsRefusedIfNoCurrentKeyBoundsItsTime(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		g := newGapChain(t, 2)
		_, c := g.startServer(t, apiv1.RefusalCode_REFUSAL_CODE_PRUNED, 0, g.signCommit(5, 0))
		_, err := c.GetCommit(t.Context(), 5)
		require.ErrorContains(t, err, "too few current keys")
	})
}

func TestFailedConfirmationAcceptsNoReceiptOfAnEndedEpochOfProtocol4(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{ProtocolVersion: chain.ProtocolV4})
		operation := apitest.NewTransfer(0, 1)
		server := &blockFailingServer{
			failingHeight: network.CommitBlock(network.SignBatch(0, operation)).Header.Height,
			source:        newServiceClient(t, network.Validators[0].GetAddress()),
		}
		retireGenesisKeys(t, network)
		config := getConfigWithEndpoints(network, startMockService(t, server))
		c := apitest.NewClient(t, config)
		_, err := c.GetCommit(client.WithMinHeight(t.Context(), 1), 0)
		require.NoError(t, err)
		_, err = c.GetOperationStatus(t.Context(), client.LookupKey{Signer: payerFirm, ID: operation.ID})
		require.ErrorContains(t, err, "confirm block")
	})
}

// A faulty validator can give a forged receipt, and then claim to have pruned its block.
func TestPrunedBlockConfirmsNoReceiptWhileAnotherValidatorIsOverloaded(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{ProtocolVersion: chain.ProtocolV4})
		forged := network.CommitBlock(network.SignBatch(0, apitest.NewTransfer(0, 1))).BuildReceipt(0)
		header := *forged.Commit.Header
		header.TimeMs++
		epoch := network.GetClientConfig(0).Verifier.GetLatestEpoch()
		forged.Commit = chain.Commit{Header: &header, Certificate: network.CertifyHeader(&header, epoch)}
		network.CommitBlock()
		startRefuser := func(index int, code apiv1.RefusalCode, duration time.Duration) string {
			return startMockService(t, &blockRefusingServer{
				blockFailingServer{source: newServiceClient(t, network.Validators[index].GetAddress())},
				header.Height, code, time.Now().Add(duration),
			})
		}
		c := newClientOf(t, network, startRefuser(0, apiv1.RefusalCode_REFUSAL_CODE_PRUNED, time.Hour),
			startRefuser(1, apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED, 5*time.Second))
		_, err := client.ConfirmReceipt(t.Context(), c, forged)
		require.ErrorContains(t, err, "two blocks at height 2")
	})
}

// blockRefusingServer refuses the block at refusedHeight with refusalCode until recoversAt.
type blockRefusingServer struct {
	blockFailingServer
	refusedHeight uint64
	refusalCode   apiv1.RefusalCode
	recoversAt    time.Time
}

func (s *blockRefusingServer) GetBlock(
	ctx context.Context, request *apiv1.GetBlockRequest,
) (*apiv1.GetBlockResponse, error) {
	if request.GetHeight() == s.refusedHeight && time.Now().Before(s.recoversAt) {
		return nil, buildRefusal(s.refusalCode)
	}
	return s.source.GetBlock(ctx, request)
}

// blockFailingServer forwards reads to source, and answers one of block failingHeight with a timeout.
type blockFailingServer struct {
	apiv1.UnimplementedSettlementServiceHandler
	source        apiv1.SettlementServiceClient
	failingHeight uint64
}

func (s *blockFailingServer) GetBlock(
	ctx context.Context, request *apiv1.GetBlockRequest,
) (*apiv1.GetBlockResponse, error) {
	if request.GetHeight() == s.failingHeight {
		return nil, connect.NewError(connect.CodeDeadlineExceeded, context.DeadlineExceeded)
	}
	return s.source.GetBlock(ctx, request)
}

func (s *blockFailingServer) GetFreshnessProof(
	ctx context.Context, request *apiv1.GetFreshnessProofRequest,
) (*apiv1.GetFreshnessProofResponse, error) {
	return s.source.GetFreshnessProof(ctx, request)
}

func (s *blockFailingServer) GetOperationStatus(
	ctx context.Context, request *apiv1.GetOperationStatusRequest,
) (*apiv1.GetOperationStatusResponse, error) {
	return s.source.GetOperationStatus(ctx, request)
}

func (s *blockFailingServer) ListEpochChanges(
	ctx context.Context, request *apiv1.ListEpochChangesRequest,
) (*apiv1.ListEpochChangesResponse, error) {
	return s.source.ListEpochChanges(ctx, request)
}
