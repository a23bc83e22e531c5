package faultyvalidator

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/sdk/proof"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

type fault struct {
	call    string
	install func(*Case, *faultyServer)
}

var faults = map[string]fault{
	"no answer": onBatch(func(*Case, *chain.Batch) batchAnswer { return batchAnswer{} }),
	"proof of another operation": onBatch(func(c *Case, batch *chain.Batch) batchAnswer {
		return buildAnswer(batch, c.settledBlock)
	}),
	"result without ranges": onBatch(func(c *Case, batch *chain.Batch) batchAnswer {
		answer := buildAnswer(batch, c.settledBlock)
		answer.result.Ranges = nil
		return answer
	}),
	"header that the certificate does not cover": onBatch(func(c *Case, batch *chain.Batch) batchAnswer {
		header := *c.settledBlock.Header
		header.TimeMs = time.Now().UnixMilli()
		forged := forgeRejection(&header, batch)
		forged.Certificate = c.settledBlock.Certificate
		return buildAnswer(batch, forged)
	}),
	"refusal of a copy under another key": onBatch(func(c *Case, batch *chain.Batch) batchAnswer {
		other, err := chain.SignBatch(
			batch.ChainID,
			batch.Signer,
			chain.GeneratePrivateKey(),
			batch.DeadlineMs,
			batch.Operations,
		)
		require.NoError(c.t, err)
		return buildAnswer(batch, c.network.CommitBlock(other, batch))
	}),
	"ended epoch certifies a new block": onBatch(func(c *Case, batch *chain.Batch) batchAnswer {
		return buildAnswer(batch, c.forgeByGenesisEpoch(batch, 1_000_000, time.Now().UnixMilli()))
	}),
	"ended epoch rewrites its last block with the present time": onBatch(func(c *Case, batch *chain.Batch) batchAnswer {
		return buildAnswer(batch, c.forgeByGenesisEpoch(batch, c.oldBlock.Header.Height, time.Now().UnixMilli()))
	}),
	"ended epoch rewrites its last block with a recent time": onBatch(func(c *Case, batch *chain.Batch) batchAnswer {
		return buildAnswer(batch, c.forgeByGenesisEpoch(batch, c.oldBlock.Header.Height, time.Now().UnixMilli()-2000))
	}),
	"ended epoch rewrites its last block with its old time": onBatch(func(c *Case, batch *chain.Batch) batchAnswer {
		return buildAnswer(batch, c.forgeByGenesisEpoch(batch, c.oldBlock.Header.Height, c.oldBlock.Header.TimeMs))
	}),
	"ended epoch misstates an older operation in a retry": {CallSubmit, func(c *Case, s *faultyServer) {
		header := c.oldBlock.Header
		c.Operation.CreatedAtMs = header.TimeMs
		c.Operation.ID = chain.FormatGeneratedID(header.TimeMs, [10]byte{})
		s.answerBatch = func(batch *chain.Batch) batchAnswer {
			return buildAnswer(batch, c.forgeByGenesisEpoch(batch, header.Height, header.TimeMs))
		}
	}},
	"ended epoch misstates an older operation in a lookup": onLookup((*Case).forgeOlderReceipt),
	"ended epoch certifies a descendant of a forged block": onLookup(func(c *Case) *chain.Receipt {
		return c.forgeAncestry(c.forgeOlderReceipt())
	}),
	"ancestry proof by an ended epoch": onAncestryProof(func(c *Case, forged *chain.Receipt, _ *chain.Certificate) {
		c.forgeAncestry(forged)
	}),
	"ancestry proof of another block": onAncestryProof(func(_ *Case, forged *chain.Receipt, genuine *chain.Certificate) {
		forged.Commit.Certificate.Ancestry = genuine.Ancestry
	}),
	"ended epoch names an epoch far ahead":     onForgedEpoch(func(*Case) (uint64, uint64) { return 1, 1_000_000 }),
	"ended epoch's last block names an epoch":  onForgedEpoch(getLastGenesisChange),
	"false permanent refusal":                  onRefusal(apiv1.RefusalCode_REFUSAL_CODE_BAD_SIGNATURE, false),
	"false overload":                           onRefusal(apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED, true),
	"false expiry":                             onRefusal(apiv1.RefusalCode_REFUSAL_CODE_EXPIRED, false),
	"original of a retry is said to be pruned": {CallSubmit, installPrunedOriginal},

	"receipt of another ID": onLookup(func(c *Case) *chain.Receipt { return c.settledBlock.BuildReceipt(0) }),
	"receipt of a refused copy": onLookup(func(c *Case) *chain.Receipt {
		deadlineMs, operations := time.Now().Add(time.Minute).UnixMilli(), []chain.Operation{c.GetOperation()}
		other, err := chain.SignBatch(c.network.ChainID, c.Signer, chain.GeneratePrivateKey(), deadlineMs, operations)
		require.NoError(c.t, err)
		return c.network.CommitBlock(other).BuildReceipt(0)
	}),
	"receipt of a conflicting repeat": onLookup(func(c *Case) *chain.Receipt {
		changed := c.GetOperation()
		changed.Amount++
		return c.network.CommitBlock(c.network.SignBatch(0, changed)).BuildReceipt(0)
	}),
	"receipt of an ended epoch": onLookup(func(c *Case) *chain.Receipt {
		batch := c.network.SignBatch(0, c.GetOperation())
		return c.forgeByGenesisEpoch(batch, c.oldBlock.Header.Height, time.Now().UnixMilli()).BuildReceipt(0)
	}),

	"balance without a proof": onAccount(func(c *Case, response *apiv1.GetAccountResponse) {
		response.Proof, response.Account = nil, &apiv1.Account{Name: c.Account, Currency: "EUR", Balance: 1}
	}),
	"absence without a proof": onAccount(func(_ *Case, response *apiv1.GetAccountResponse) { response.Proof = nil }),
	"proof of an earlier state": onAccount(func(c *Case, response *apiv1.GetAccountResponse) {
		response.Proof = c.oldAccount.GetProof()
	}),
	"answer from an earlier height": onAccount(func(c *Case, response *apiv1.GetAccountResponse) {
		response.Proof, response.Tip = c.oldAccount.GetProof(), c.oldAccount.GetTip()
	}),
	"proof with an altered balance": onAccount(func(c *Case, response *apiv1.GetAccountResponse) {
		var actual, altered codec.Writer
		actual.PutInt64(c.ExpectedBalance)
		altered.PutInt64(c.ExpectedBalance + 1)
		response.Proof = bytes.ReplaceAll(response.GetProof(), actual.Buffer, altered.Buffer)
	}),
	"stale validator claims to be ready": {CallAccount, installStaleView},

	"withheld epoch change": {CallCurrencies, func(c *Case, s *faultyServer) {
		s.listEpochChanges = func(
			ctx context.Context, request *apiv1.ListEpochChangesRequest,
		) (*apiv1.ListEpochChangesResponse, error) {
			response, err := c.honest.ListEpochChanges(ctx, request)
			return &apiv1.ListEpochChangesResponse{
				Changes: response.GetChanges()[:max(len(response.GetChanges())-1, 0)],
			}, err
		}
	}},
}

// installPrunedOriginal settles the operation with a public memo. The client's retry has it encrypted, so the ledger
// reports a conflict, and only the original shows that the two are one payment.
func installPrunedOriginal(c *Case, s *faultyServer) {
	c.Operation.Memo = "invoice 17"
	c.network.CommitBlock(c.network.SignBatch(0, c.GetOperation()))
	s.answerBatch = func(batch *chain.Batch) batchAnswer {
		block := c.network.CommitBlock(batch)
		answer := buildAnswer(batch, block)
		answer.result.Ranges[0] = proof.BuildRange(block, 0, len(batch.Operations))
		return answer
	}
	s.getStatus = func(context.Context, *apiv1.GetOperationStatusRequest) (*apiv1.GetOperationStatusResponse, error) {
		return &apiv1.GetOperationStatusResponse{State: apiv1.State_STATE_PRUNED}, nil
	}
	s.getBlock = func(ctx context.Context, request *apiv1.GetBlockRequest) (*apiv1.GetBlockResponse, error) {
		if !request.GetHeaderOnly() {
			return nil, errors.New("the block is pruned")
		}
		return c.honest.GetBlock(ctx, request)
	}
}

func buildAnswer(batch *chain.Batch, block *chain.CommittedBlock) batchAnswer {
	result := &apiv1.BatchResult{BatchId: batch.ID[:], Ranges: []*apiv1.ResultRange{proof.BuildRange(block, 0, 1)}}
	return batchAnswer{commits: [][]byte{codec.Encode(block.GetCommit())}, result: result}
}

// forgeRejection returns a block without a certificate that rejects the one operation of batch.
func forgeRejection(header *chain.Header, batch *chain.Batch) *chain.CommittedBlock {
	block := &chain.CommittedBlock{
		Block:   &chain.Block{Manifest: &chain.Manifest{Header: header}, Batches: []*chain.Batch{batch}},
		Results: []chain.Result{{Outcome: chain.OutcomeRejected, Reason: chain.ReasonInsufficientFunds}},
	}
	header.OperationCount, header.ResultsRoot = 1, block.GetTree().GetRoot()
	return block
}

func (c *Case) getGenesisEpoch() *chain.Epoch {
	epoch, err := c.network.Genesis.BuildEpoch()
	require.NoError(c.t, err)
	return epoch
}

func (c *Case) forgeByEpoch(epoch *chain.Epoch, batch *chain.Batch, header chain.Header) *chain.CommittedBlock {
	header.EpochHash = epoch.GetHash()
	block := forgeRejection(&header, batch)
	block.Certificate = c.network.CertifyHeader(&header, epoch)
	return block
}

func (c *Case) forgeByGenesisEpoch(batch *chain.Batch, height uint64, timeMs int64) *chain.CommittedBlock {
	header := *c.oldBlock.Header
	header.Height, header.TimeMs = height, timeMs
	return c.forgeByEpoch(c.getGenesisEpoch(), batch, header)
}

// forgeOlderReceipt rejects the operation in the last block but one of the genesis epoch, at that block's time.
func (c *Case) forgeOlderReceipt() *chain.Receipt {
	header, operation := c.oldBlock.Header, c.GetOperation()
	operation.CreatedAtMs = header.TimeMs
	return c.forgeByGenesisEpoch(c.network.SignBatch(0, operation), header.Height-1, header.TimeMs).BuildReceipt(0)
}

// forgeAncestry replaces the certificate of forged with a child that the genesis epoch certifies, and returns forged.
func (c *Case) forgeAncestry(forged *chain.Receipt) *chain.Receipt {
	child := *c.oldBlock.Header
	child.ParentHash = forged.Commit.Header.ComputeHash()
	certificate := c.network.CertifyHeader(&child, c.getGenesisEpoch())
	forged.Commit.Certificate = chain.CertifyByHeaders(child.Height-1, []*chain.Header{&child}, certificate)
	return forged
}

// onAncestryProof answers a lookup with forgeOlderReceipt, and the request for its proof with the certificate that
// alterProof gives a copy.
func onAncestryProof(alterProof func(c *Case, forged *chain.Receipt, genuine *chain.Certificate)) fault {
	return fault{CallLookup, func(c *Case, s *faultyServer) {
		forged := c.forgeOlderReceipt()
		onLookup(func(*Case) *chain.Receipt { return forged }).install(c, s)
		response, err := c.honest.GetAncestryProof(context.Background(),
			&apiv1.GetAncestryProofRequest{Height: forged.Commit.Header.Height})
		require.NoError(c.t, err)
		genuine, err := codec.Decode(response.GetCertificate(), chain.ReadCommitCertificate)
		require.NoError(c.t, err)
		alterProof(c, forged, genuine)
		s.getAncestryProof = func(context.Context, *apiv1.GetAncestryProofRequest) (*apiv1.GetAncestryProofResponse, error) {
			return &apiv1.GetAncestryProofResponse{Certificate: codec.Encode(forged.Commit.Certificate)}, nil
		}
	}}
}

func (c *Case) fetchAccount(name string) *apiv1.GetAccountResponse {
	response, err := c.honest.GetAccount(context.Background(), &apiv1.GetAccountRequest{Name: name, WithProof: true})
	require.NoError(c.t, err)
	return response
}

func onBatch(answer func(*Case, *chain.Batch) batchAnswer) fault {
	return fault{CallSubmit, func(c *Case, s *faultyServer) {
		s.answerBatch = func(batch *chain.Batch) batchAnswer { return answer(c, batch) }
	}}
}

func onRefusal(code apiv1.RefusalCode, isRetryable bool) fault {
	return onBatch(func(*Case, *chain.Batch) batchAnswer {
		return batchAnswer{
			refusal: &apiv1.Refusal{Code: code, Message: "refused without cause", Retryable: isRetryable},
		}
	})
}

func getLastGenesisChange(c *Case) (height, startHeight uint64) {
	return c.oldBlock.Header.Height, c.oldBlock.Header.Height + uint64(c.network.Genesis.PipelineDepth)
}

// onForgedEpoch has the genesis keys name a further epoch, which then certifies a rejection.
func onForgedEpoch(getHeights func(*Case) (height, startHeight uint64)) fault {
	return fault{CallSubmit, func(c *Case, s *faultyServer) {
		genesis, header := c.getGenesisEpoch(), *c.oldBlock.Header
		height, startHeight := getHeights(c)
		epoch, err := chain.NewEpoch(
			2,
			startHeight,
			genesis.Parameters,
			genesis.Sites,
			genesis.Validators,
			genesis.Currencies...)
		require.NoError(c.t, err)
		header.Height, header.NextEpochHash = height, epoch.GetHash()
		commit := chain.Commit{Header: &header, Certificate: c.network.CertifyHeader(&header, genesis)}
		var isForging atomic.Bool // The change is served only after a forged result, when the client is current.
		s.listEpochChanges = func(
			ctx context.Context, request *apiv1.ListEpochChangesRequest,
		) (*apiv1.ListEpochChangesResponse, error) {
			if request.GetAfterNumber() == 0 { // A new client is not current, whatever an earlier one has submitted.
				isForging.Store(false)
			}
			if request.GetAfterNumber() != 1 || !isForging.Load() {
				return c.honest.ListEpochChanges(ctx, request)
			}
			isForging.Store(false)
			return &apiv1.ListEpochChangesResponse{
				Changes: [][]byte{codec.Encode(chain.EpochChange{Commit: commit, Epoch: epoch})},
			}, nil
		}
		s.answerBatch = func(batch *chain.Batch) batchAnswer {
			isForging.Store(true)
			forged := header
			forged.Height, forged.TimeMs = startHeight+1000, time.Now().UnixMilli()
			return buildAnswer(batch, c.forgeByEpoch(epoch, batch, forged))
		}
	}}
}

func onLookup(buildReceipt func(*Case) *chain.Receipt) fault {
	return fault{CallLookup, func(c *Case, s *faultyServer) {
		response := &apiv1.GetOperationStatusResponse{
			State:   apiv1.State_STATE_COMMITTED,
			Receipt: codec.Encode(buildReceipt(c)),
		}
		s.getStatus = func(
			context.Context, *apiv1.GetOperationStatusRequest,
		) (*apiv1.GetOperationStatusResponse, error) {
			return response, nil
		}
	}}
}

func onAccount(tamper func(*Case, *apiv1.GetAccountResponse)) fault {
	return fault{CallAccount, func(c *Case, s *faultyServer) {
		s.getAccount = func(ctx context.Context, request *apiv1.GetAccountRequest) (*apiv1.GetAccountResponse, error) {
			// An abandoned call can outlast the honest validator, so its error must not fail the test.
			response, err := c.honest.GetAccount(ctx, &apiv1.GetAccountRequest{Name: request.GetName(), WithProof: true})
			if err == nil {
				tamper(c, response)
			}
			return response, err
		}
	}}
}

// installStaleView keeps the validator at the block of SettledID, and then changes the balance.
func installStaleView(c *Case, s *faultyServer) {
	s.getAccount = func(context.Context, *apiv1.GetAccountRequest) (*apiv1.GetAccountResponse, error) {
		return c.settledAccount, nil
	}
	s.getBlock = func(ctx context.Context, request *apiv1.GetBlockRequest) (*apiv1.GetBlockResponse, error) {
		return c.honest.GetBlock(
			ctx,
			&apiv1.GetBlockRequest{Height: c.settledBlock.Header.Height, HeaderOnly: request.GetHeaderOnly()},
		)
	}
	c.network.CommitBlock(c.network.SignBatch(0, c.GetOperation()))
	c.ExpectedBalance -= c.Operation.Amount
}
