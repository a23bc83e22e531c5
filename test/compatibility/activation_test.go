package compatibility

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// acceptingVerifier stands in for the signing keys, which the fixtures lack.
type acceptingVerifier struct{}

func (acceptingVerifier) VerifyEach(checks []chain.SignatureCheck) []bool {
	return slices.Repeat([]bool{true}, len(checks))
}

// continuedChain executes further blocks on the ledger and the block log of a fixture.
type continuedChain struct {
	*ledger.Ledger
	t       *testing.T
	chainID chain.Hash
	blocks  *blocklog.Store
	timeMs  int64
}

func continueChain(t *testing.T, directory, dataName string) *continuedChain {
	genesis, err := home.ReadGenesis(filepath.Join(directory, home.GenesisFileName))
	require.NoError(t, err)
	data, err := disk.OpenDirectory(filepath.Join(copyFixtures(t, directory), dataName))
	require.NoError(t, err)
	c := &continuedChain{t: t, chainID: genesis.ComputeChainID()}
	c.blocks, err = blocklog.Open(data, c.chainID, blocklog.Options{})
	require.NoError(t, err)
	c.Ledger, err = ledger.Open(data, genesis, c.chainID, ledger.Options{Verifier: acceptingVerifier{}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(c.Close(), c.blocks.Close(), data.Close())) })
	for _, lastHeight := c.blocks.GetRange(); c.GetHeight() < lastHeight; {
		block, err := c.blocks.ReadBlock(c.GetHeight() + 1)
		require.NoError(t, err)
		execution, err := c.Execute(nil, ledger.NewInput(block.Block, c.GetNextEpoch()))
		require.NoError(t, err)
		require.NoError(t, c.Commit(execution, block.Header))
	}
	headers := c.GetRecentHeaders()
	c.timeMs = headers[len(headers)-1].TimeMs
	return c
}

func (c *continuedChain) commitBlock(batches ...*chain.Batch) []chain.Result {
	c.timeMs++
	input := ledger.Input{Height: c.GetHeight() + 1, TimeMs: c.timeMs, Batches: batches}
	execution, err := c.Execute(nil, input)
	require.NoError(c.t, err)
	require.NoError(c.t, c.Commit(execution, &chain.Header{
		Height: input.Height, TimeMs: input.TimeMs, StateHash: execution.StateHash,
		ResultsRoot: execution.Tree.GetRoot(),
	}))
	return execution.Results
}

// requireReason commits signer's operation, which must settle or be rejected for expected.
func (c *continuedChain) requireReason(expected chain.Reason, signer string, operation chain.Operation) {
	members, _ := c.GetGovernance()
	operation.ID = fmt.Sprint("continued-", c.GetHeight())
	operation.CreatedAtMs = c.timeMs
	key := members.FindFirm(signer).PaymentKeys[0]
	result := c.commitBlock(ledgertest.BuildUnsignedBatch(signer, key, c.timeMs+1, operation))[0]
	require.Equal(c.t, expected.String(), result.Reason.String())
	require.Equal(c.t, expected == chain.ReasonNone, result.IsApplied())
}

func (c *continuedChain) activateProtocolV3() {
	members, _ := c.GetGovernance()
	height := c.GetHeight() + 2*uint64(members.PipelineDepth)
	actions := []governance.Action{{Kind: governance.ActivateProtocol, Value: chain.ProtocolV3, Height: height}}
	var signatures []governance.KeySignature
	for _, firm := range members.Firms {
		actions = append(actions,
			governance.Action{Kind: governance.DeclareProtocol, Name: firm.Name, Value: chain.ProtocolV3})
		signatures = append(signatures, governance.KeySignature{Key: firm.ConsensusKey})
	}
	change, err := governance.NewChange(c.chainID, "", time.UnixMilli(c.timeMs).Add(time.Hour), actions...)
	require.NoError(c.t, err)
	change.Signatures = slices.SortedFunc(slices.Values(signatures), func(a, b governance.KeySignature) int {
		return slices.Compare(a.Key[:], b.Key[:])
	})
	c.requireReason(chain.ReasonNone, firmName,
		chain.Operation{Kind: chain.KindGovern, Payload: change.EncodePayload()})
	for c.GetHeight() < height {
		c.commitBlock()
	}
	members, _ = c.GetGovernance()
	require.EqualValues(c.t, chain.ProtocolV3, members.Protocol.Version)
}

// readPayment returns the operation of firmName with id from the block log.
func (c *continuedChain) readPayment(id string) chain.Operation {
	position, found, err := c.LookUpID(firmName, id)
	require.NoError(c.t, err)
	require.True(c.t, found, id)
	block, err := c.blocks.ReadBlock(position.Height)
	require.NoError(c.t, err)
	return block.BuildReceipt(position.Index).Operation
}

func TestHoldsAndReturnsOfVersion2WorkBeforeAndAfterTheActivation(t *testing.T) {
	const payee = "firm-001"
	for _, dataName := range []string{dataDirectoryName, joinedDirectoryName} {
		for protocolVersion, repeatReason := range map[int]chain.Reason{
			chain.ProtocolV2: chain.ReasonHoldNotOpen, chain.ProtocolV3: chain.ReasonHoldAccepted,
		} {
			t.Run(fmt.Sprint(dataName, " under protocol ", protocolVersion), func(t *testing.T) {
				c := continueChain(t, filepath.Join("testdata", "v2"), dataName)
				if protocolVersion == chain.ProtocolV3 {
					c.activateProtocolV3()
				}
				requireAnswer := func(expected chain.Reason, kind chain.Kind, id string, amount int64) {
					payload := string(codec.Encode(new(c.readPayment(id))))
					c.requireReason(expected, payee, chain.Operation{Kind: kind, Amount: amount, Payload: payload})
				}
				requireAnswer(chain.ReasonNone, chain.KindAccept, "open", 0)
				requireAnswer(repeatReason, chain.KindAccept, "accepted", 0)
				requireAnswer(chain.ReasonHoldNotOpen, chain.KindAccept, "rejected", 0)
				requireAnswer(chain.ReasonReturnExceedsOriginal, chain.KindReturn, "accepted", 501)
				requireAnswer(chain.ReasonNone, chain.KindReturn, "accepted", 500)
				requireAnswer(chain.ReasonNone, chain.KindReturn, settledID, 1250)
				payer, _, _ := c.GetAccount("firm-000/USD")
				require.Equal(t, []int64{99_998_700, 0}, []int64{payer.Balance, payer.Held})
			})
		}
	}
}
