package node_test

import (
	"crypto"
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/node/transport"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
	"github.com/wickerline/wickerline/internal/validator/consensus"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// silentHandler ignores what the validator sends.
type silentHandler struct{}

func (silentHandler) HandlePeerUp(string)        {}
func (silentHandler) HandlePeerDown(string)      {}
func (silentHandler) HandleFrame(string, []byte) {}

// forger holds every key of a network, so that each of its messages has exactly one defect.
type forger struct {
	*devnet.Network
	t     *testing.T
	epoch *chain.Epoch
	keys  []*chain.PrivateKey
}

func newForger(t *testing.T, network *devnet.Network) forger {
	epoch, err := network.Genesis.BuildEpoch()
	require.NoError(t, err)
	f := forger{Network: network, t: t, epoch: epoch}
	for _, member := range network.Members {
		validatorHome, err := home.Load(member.Directory)
		require.NoError(t, err)
		f.keys = append(f.keys, validatorHome.ConsensusKeys[0])
	}
	return f
}

func (f forger) signVote(chainID chain.Hash, ballot chain.Ballot, validator, keyIndex int) chain.Vote {
	return chain.Vote{
		Ballot: ballot, Validator: validator, Signature: f.keys[keyIndex].Sign(ballot.BuildMessage(chainID)),
	}
}

func (f forger) signBatch(chainID chain.Hash, operations ...chain.Operation) []byte {
	batch, err := ledgertest.SignLatestBatch(chainID, f.Members[0].Name, f.Members[0].PaymentKey,
		time.Now().Add(time.Hour).UnixMilli(), operations)
	require.NoError(f.t, err)
	return batch.Encoded
}

// listInvalidFrames returns frames for height 1, by the error that they must cause.
func (f forger) listInvalidFrames() map[string][]byte {
	otherChainID, header := chain.Hash{1}, &chain.Header{ChainID: f.ChainID, Height: 1}
	proposer := consensus.NewSchedule(1, f.epoch, nil).GetProposer(0)
	header.Proposer = proposer
	propose := chain.Ballot{
		Step: chain.StepPropose, Height: 1, BlockHash: header.ComputeHash(), ValidRound: chain.NoRound,
	}
	prevote, precommit := chain.Ballot{Step: chain.StepPrevote, Height: 1}, chain.Ballot{
		Step: chain.StepPrecommit, Height: 1, BlockHash: propose.BlockHash,
	}
	certificate := &chain.Certificate{Ballot: precommit}
	for validator := 1; validator < len(f.keys); validator++ {
		certificate.Signers.Set(validator)
		certificate.Signatures = append(certificate.Signatures,
			f.signVote(otherChainID, precommit, validator, validator).Signature)
	}
	evidence := chain.Evidence{
		Key: f.keys[1].GetPublicKey(), First: f.signVote(f.ChainID, prevote, 1, 1),
		Second: f.signVote(f.ChainID, prevote, 1, 1),
	}
	evidence.Second.BlockHash[0]++
	alteredBatch := f.signBatch(f.ChainID, buildTransfer("altered"))
	alteredBatch[len(alteredBatch)-1-len(chain.Signature{})/2]++
	encodeMessage := func(message wire.Message) []byte { return wire.EncodeFrame(0, message) }
	encodeBatch := func(batch []byte) []byte { return encodeMessage(&wire.Batches{Encoded: [][]byte{batch}}) }
	encodeProposal := func(chainID chain.Hash, signer int) []byte {
		block := &wire.CompactBlock{Header: header}
		return encodeMessage(&wire.Proposal{
			Vote: f.signVote(chainID, propose, signer, signer), CompactBlock: block,
			Authorization: &wire.Authorization{Signature: f.keys[signer].Sign(block.BuildMessage())},
		})
	}
	return map[string][]byte{
		"message type 255 is unknown": wire.JoinFrame(0, []byte{255}),
		"frame format version is 0":   make([]byte, transport.MaxFrameBytes),
		"more than 1024 messages": wire.EncodeFrame(0,
			slices.Repeat([]wire.Message{&wire.Stalled{}}, wire.MaxFrameMessages+1)...),
		"bytes; the limit is 262144": encodeBatch(f.buildOversizedBatch()),
		"batch of firm-000 belongs to": encodeBatch(f.signBatch(otherChainID,
			buildTransfer("other-chain"))),
		"batch of firm-000 has an invalid signature": encodeBatch(alteredBatch),

		"prevote of firm-001 at height 1 has an invalid signature": encodeMessage(wire.NewSingleVote(f.signVote(f.ChainID, prevote, 1, 3))),
		"prevote of firm-002 at height 1 has an invalid signature": encodeMessage(wire.NewSingleVote(f.signVote(otherChainID, prevote, 2, 2))),
		"name a validator outside epoch":                           encodeMessage(wire.NewSingleVote(f.signVote(f.ChainID, prevote, 4, 3))),
		"certificate at height 1 has an invalid signature": encodeMessage(&wire.Votes{
			Certificate: certificate,
		}),
		"evidence has an invalid signature": encodeMessage(&wire.Evidence{Evidence: evidence}),
		"round 0 has an invalid signature":  encodeProposal(otherChainID, proposer),
		"is not from that round's proposer": encodeProposal(f.ChainID, (proposer+1)%4),
	}
}

func (f forger) buildOversizedBatch() []byte {
	const operationCount = 512
	operation := buildTransfer("oversized")
	operation.Memo = strings.Repeat("m", chain.MaxMemoBytes)
	batch, err := chain.SignBatch(f.ChainID, f.Members[0].Name, f.Members[0].PaymentKey,
		time.Now().Add(time.Hour).UnixMilli(), []chain.Operation{operation})
	require.NoError(f.t, err)
	single, encodedOperation := batch.Encoded, codec.Encode(&operation)
	signatureOffset := len(single) - len(chain.Signature{})
	prefix := binary.BigEndian.AppendUint32(slices.Clone(single[:signatureOffset-len(encodedOperation)-4]),
		operationCount)
	return slices.Concat(prefix, slices.Repeat(encodedOperation, operationCount), single[signatureOffset:])
}

// One validator runs alone, so its state stays at genesis unless a message changes it.
func TestInvalidPeerMessagesAreRejectedWithTheirCauseAndChangeNothing(t *testing.T) {
	t.Parallel()
	network := devnettest.Create(t, devnet.Options{})
	f, validator := newForger(t, network), network.Validators[0]
	require.NoError(t, validator.Start())
	var meshes []*transport.Mesh
	for _, sender := range network.Members[1:] {
		mesh, err := transport.Listen(transport.Config{
			ListenAddress: sender.PeerAddress, ChainID: network.ChainID, Name: sender.Name,
			Keys: []crypto.Signer{credential.ConvertKey(f.keys[sender.Index])}, BootNonce: 1, Handler: silentHandler{},
		})
		require.NoError(t, err)
		defer mesh.Close()
		mesh.SetPeers(f.epoch)
		meshes = append(meshes, mesh)
	}
	sendCount := 0
	for expectedError, frame := range f.listInvalidFrames() {
		// Each frame is repeated, by the senders in turn, since the validator ignores one for 10 s after an invalid
		// signature and limits the rate at which it logs rejections.
		require.Eventually(t, func() bool {
			if strings.Contains(readLog(t, validator), expectedError) {
				return true
			}
			sendCount++
			meshes[sendCount%len(meshes)].Send(validator.Name, transport.LaneBulk, frame)
			return false
		}, devnettest.Timeout, 5*pollInterval, "log contains %q", expectedError)
	}
	ctx := devnettest.NewContext(t)
	report, err := monitor.FetchReport(ctx, validator.AdminAddress)
	require.NoError(t, err)
	require.Zero(t, report.Height)
	require.Zero(t, report.MempoolBytes)
	require.False(t, report.HasProposal)
	for _, peer := range report.Validators {
		require.False(t, peer.Prevoted || peer.Precommitted, peer.Name)
	}
	for _, mesh := range meshes {
		mesh.Close()
	}

	require.NoError(t, network.StartAll(ctx))
	receipt, err := newDirectClient(t, network, validator).Submit(ctx, buildTransfer("valid"))
	require.NoError(t, err)
	for height := range receipt.Commit.Header.Height {
		block, err := newDirectClient(t, network, validator).GetBlock(ctx, height+1)
		require.NoError(t, err)
		require.Empty(t, block.Evidence)
		require.Equal(t, height+1 == receipt.Commit.Header.Height, len(block.Batches) > 0)
	}
}
