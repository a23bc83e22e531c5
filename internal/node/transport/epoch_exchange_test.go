package transport

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
)

// testChain is a BlockLog whose epochs are certified by their only validator.
type testChain struct {
	t       *testing.T
	genesis *chain.Genesis
	latest  *chain.Epoch
	height  uint64
	changes []chain.EpochChange
	// forkHeight, if not 0, is the first height of the blocks that differ from those of other chains.
	forkHeight uint64
}

func newTestChain(t *testing.T) *testChain {
	genesis := ledgertest.NewGenesis(1, 1)
	genesis.Firms[0].PeerAddress = unreachableAddress
	epoch, err := genesis.BuildEpoch()
	require.NoError(t, err)
	return &testChain{t: t, genesis: genesis, latest: epoch}
}

func (c *testChain) GetEpochHeight() uint64 { return c.height }

func (c *testChain) ListEpochChanges(afterNumber uint64) []chain.EpochChange {
	return c.changes[min(afterNumber, uint64(len(c.changes))):]
}

// ReadHeader returns a header whose hash and ParentHash differ from those of other chains as those of a branch do.
func (c *testChain) ReadHeader(height uint64) (*chain.Header, error) {
	if height == 0 || height > c.height {
		return nil, fmt.Errorf("height %d is not stored", height)
	}
	return c.buildHeader(height), nil
}

func (c *testChain) buildHeader(height uint64) *chain.Header {
	epochHash := c.openEpochs().buildHistory().GetAt(height).GetHash()
	header := &chain.Header{ChainID: testChainID, Height: height, EpochHash: epochHash, NextEpochHash: epochHash}
	if c.forkHeight > 0 && height >= c.forkHeight {
		header.TimeMs = 1
	}
	if c.forkHeight > 0 && height > c.forkHeight {
		header.ParentHash = chain.Hash{1}
	}
	return header
}

func (c *testChain) ReadCertificate(height uint64) (*chain.Certificate, error) {
	header, err := c.ReadHeader(height)
	if err != nil {
		return nil, err
	}
	return c.certifyHeader(header), nil
}

func (c *testChain) certifyHeader(header *chain.Header) *chain.Certificate {
	certificate := &chain.Certificate{Ballot: chain.Ballot{
		Step: chain.StepPrecommit, Height: header.Height, BlockHash: header.ComputeHash(), ValidRound: -1,
	}}
	certificate.Signers.Set(0)
	key := ledgertest.GetConsensusKey(c.openEpochs().buildHistory().GetAt(header.Height).Validators[0].Name)
	certificate.Signatures = []chain.Signature{key.Sign(certificate.BuildMessage(testChainID))}
	return certificate
}

// addEpoch announces validators at height. The first validator of the epoch at that height must be a quorum.
func (c *testChain) addEpoch(height uint64, validators ...chain.Validator) chain.EpochChange {
	next, err := chain.NewEpoch(
		c.latest.Number+1, height+uint64(c.genesis.PipelineDepth), c.latest.Parameters, nil, validators)
	require.NoError(c.t, err)
	header := c.buildHeader(height)
	header.NextEpochHash = next.GetHash()
	change := chain.EpochChange{Commit: chain.Commit{Header: header, Certificate: c.certifyHeader(header)}, Epoch: next}
	c.changes = append(c.changes, change)
	c.latest = next
	c.height = height
	return change
}

func (c *testChain) openEpochs() *ProvenEpochs {
	epochs, err := NewProvenEpochs(testChainID, c.genesis, c, new(chain.Ed25519Verifier))
	require.NoError(c.t, err)
	return epochs
}

func (c *testChain) attachNode(node *testNode) {
	node.StartEpochExchange(c.openEpochs())
	node.SetPeers(c.latest)
}

func describeStoppedFirm(name string) chain.Validator {
	return chain.Validator{
		Name: name, Site: "site", Stake: 1, ConsensusKey: ledgertest.GetConsensusKey(name).GetPublicKey(),
		PeerAddress: unreachableAddress,
	}
}

func TestValidatorThatKnowsNoRunningFirmConnectsToOneThatProvesItsEpoch(t *testing.T) {
	for _, joinerName := range []string{"a-joiner", "z-joiner"} { // Either end arbitrates.
		member, joiner, ahead := startNode(t, "member"), startNode(t, joinerName), newTestChain(t)
		// More changes than one burst, and more bytes than one handshake.
		for index := range changeBurst + 2 {
			ahead.addEpoch(uint64(index+1)*100, describeStoppedFirm(ledgertest.GetFirmName(index+1)))
		}
		validators := []chain.Validator{member.describe(), joiner.describe()}
		for index := range 500 {
			validators = append(validators, describeStoppedFirm(ledgertest.GetFirmName(index)))
			validators[len(validators)-1].Site = "other"
		}
		ahead.addEpoch(10_000, validators...)
		newTestChain(t).attachNode(joiner)
		member.StartEpochExchange(ahead.openEpochs())
		member.SetPeers(buildEpoch(t, member.describe(), joiner.describe()))
		requireSession(t, member, joiner)
		joiner.Close()
	}
}

func TestEpochWithoutACertificateOfItsPredecessorAdmitsNobody(t *testing.T) {
	for name, corruptChange := range map[string]func(*chain.EpochChange){
		"invalid signature": func(change *chain.EpochChange) { change.Commit.Certificate.Signatures[0][0]++ },
		"no signers": func(change *chain.EpochChange) {
			change.Commit.Certificate = &chain.Certificate{Ballot: change.Commit.Certificate.Ballot}
		},
	} {
		t.Run(name, func(t *testing.T) {
			outsider, node, forged := startNode(t, "outsider"), startNode(t, "node"), newTestChain(t)
			forged.addEpoch(100, outsider.describe(), node.describe())
			corruptChange(&forged.changes[0])
			newTestChain(t).attachNode(node)
			forged.attachNode(outsider)
			waitUntil(t, "exchanges fail", func() bool { return node.GetCounters().HandshakesFailed > 1 })
			require.Nil(t, node.findPeer("outsider"))
		})
	}
}

func TestMalformedEpochChangeClosesTheConnection(t *testing.T) {
	outsider, node := startNode(t, "outsider"), startNode(t, "node")
	newTestChain(t).attachNode(node)
	outsider.SetPeers(buildEpoch(t, node.describeAt(unreachableAddress)))
	var oversized, garbage codec.Writer
	oversized.PutUint32(maxEpochChangeBytes + 1)
	garbage.PutBytes32([]byte("not an epoch change"))
	for _, data := range [][]byte{oversized.Buffer, garbage.Buffer} {
		sendData := func(c *connection) error {
			_, err := c.greetAsDialer()
			require.ErrorIs(t, err, notAdmittedError{0})
			_, writeErr := c.tls.Write(data)
			_, readErr := c.readHandshake()
			return errors.Join(writeErr, readErr)
		}
		err := outsider.findPeer("node").dialLane(t.Context(), node.GetAddress(), LaneBulk, nil, sendData)
		require.ErrorIs(t, err, io.EOF)
	}
}

func TestProvenEpochsAreThoseThatMayStillDecideAboveTheBlockLog(t *testing.T) {
	ahead, behind := newTestChain(t), newTestChain(t)
	epochs := behind.openEpochs()
	listNumbers := func() (numbers []uint64) {
		for _, epoch := range slices.Backward(epochs.ListPeerEpochs()) {
			numbers = append(numbers, epoch.Number)
		}
		return numbers
	}
	require.Empty(t, listNumbers())
	for index, height := range []uint64{100, 200, 300, 301} {
		change := ahead.addEpoch(height, describeStoppedFirm(ledgertest.GetFirmName(index+1)))
		require.NoError(t, epochs.AddChange(change))
	}
	require.Equal(t, []uint64{2, 3, 4}, listNumbers())
	behind.changes = ahead.changes[:2]
	behind.height = 250
	require.Equal(t, []uint64{3, 4}, listNumbers())
	behind.changes = ahead.changes
	behind.height = 400
	require.Empty(t, listNumbers())
}

func TestRetiredKeysCannotProveAnEpochAtAStoredHeight(t *testing.T) {
	local := newTestChain(t)
	local.height = 100
	change := newTestChain(t).addEpoch(100, describeStoppedFirm("outsider"))
	require.ErrorContains(t, local.openEpochs().AddChange(change), "verified through height 100")
}

func TestChangeOfAnotherBranchIsReportedAlthoughBothHaveTheSameEpochNumber(t *testing.T) {
	rejectedHeights := make(chan uint64, 100)
	outsider := startNode(t, "outsider")
	node := startConfiguredNode(t, Config{
		ListenAddress: "127.0.0.1:0", ChainID: testChainID, Name: "node", Keys: convertKeys(chain.GeneratePrivateKey()),
		OnRejectedChange: func(commit chain.Commit) { rejectedHeights <- commit.Header.Height },
	})
	local, other := newTestChain(t), newTestChain(t)
	for _, branch := range []*testChain{local, other} {
		branch.addEpoch(100, describeStoppedFirm(ledgertest.GetFirmName(1)))
	}
	local.addEpoch(200, node.describe())
	other.addEpoch(210, outsider.describe(), node.describe())
	local.attachNode(node)
	other.attachNode(outsider)
	waitUntil(t, "a change is rejected", func() bool { return len(rejectedHeights) > 0 })
	require.EqualValues(t, 210, <-rejectedHeights)
}
