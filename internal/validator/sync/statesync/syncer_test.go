package statesync

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

var nearestPeer = ledgertest.GetFirmName(0)

func (j *joiner) isHalfDone() bool {
	progress := j.syncer.GetProgress()
	return 2*progress.StoredBytes > progress.TotalBytes
}

func TestLargePartsArriveInChunksFromSeveralPeers(t *testing.T) {
	c := newTestChain(t, ledgertest.NewGenesis(testFirmCount, 70_000), 11_000)
	c.commitTransfers(5, 11_000)
	j, servingPeers := newJoiner(c, disk.NewMemory()), map[string]bool{}
	j.alterAnswer = func(peer string, answer wire.Message) wire.Message {
		if chunk, isChunk := answer.(*wire.PartChunk); isChunk && chunk.Request.Offset > 0 {
			servingPeers[peer] = true
		}
		return answer
	}
	require.NoError(t, j.installSnapshot())
	require.Len(t, servingPeers, 3)
	progress := j.syncer.GetProgress()
	require.Equal(t, Progress{5, progress.TotalBytes, progress.TotalBytes}, progress)
	c.requireChainState(j.testNode)
}

func TestDownloadStoresTheLastBlocksOfAnHonestOriginOnly(t *testing.T) {
	c := newBusyChain(t)
	blockHash := c.blocks[len(c.blocks)-1].Header.ComputeHash()
	j := newJoiner(c, disk.NewMemory())
	j.alterAnswer = func(peer string, answer wire.Message) wire.Message {
		if chunk, isChunk := answer.(*wire.PartChunk); isChunk && peer == nearestPeer && chunk.Request.Digest == blockHash {
			chunk.Data[len(chunk.Data)-1]++
		}
		return answer
	}
	require.NoError(t, j.installSnapshot())
	require.Equal(t, 2, j.receivedParts[blockHash])
	baseHeight, storedHeight := j.blockLog.GetRange()
	require.EqualValues(t, c.genesis.PipelineDepth, storedHeight+1-baseHeight)
	for height := baseHeight; height <= storedHeight; height++ {
		expected, _ := c.nodes[0].blockLog.ReadStored(height)
		stored, err := j.blockLog.ReadStored(height)
		require.NoError(t, err)
		require.Equal(t, expected, stored)
	}
}

func TestManyEpochChangesTakeSeveralOffers(t *testing.T) {
	c := newTestChain(t, ledgertest.NewGenesis(testFirmCount, 8), 10)
	c.commitTransfers(1, 5)
	for index := range 330 {
		var actions []governance.Action
		for firm := range testFirmCount {
			actions = append(actions, governance.Action{
				Kind: governance.SetAddress, Name: ledgertest.GetFirmName(firm),
				PeerAddress: fmt.Sprintf("%0240d.invalid:%d", index, 1+firm),
			})
		}
		c.commitGovernance(actions...)
	}
	j, offerCount := newJoiner(c, disk.NewMemory()), 0
	j.alterAnswer = func(_ string, answer wire.Message) wire.Message {
		if _, isOffer := answer.(*wire.SnapshotOffer); isOffer {
			offerCount++
		}
		return answer
	}
	require.NoError(t, j.installSnapshot())
	require.Equal(t, 2, offerCount)
	c.requireChainState(j.testNode)

	imported := c.openNode("imported", disk.NewMemory())
	require.NoError(t, c.importFile(imported, c.exportFile()))
	c.requireChainState(imported)
}

func TestFaultyPeersCostOnlyTime(t *testing.T) {
	alterOffer := func(alter func(*wire.SnapshotOffer)) func(wire.Message) wire.Message {
		return func(answer wire.Message) wire.Message {
			if offer, isOffer := answer.(*wire.SnapshotOffer); isOffer {
				alter(offer)
			}
			return answer
		}
	}
	alterChunk := func(alter func(*wire.PartChunk)) func(wire.Message) wire.Message {
		return func(answer wire.Message) wire.Message {
			if chunk, isChunk := answer.(*wire.PartChunk); isChunk && len(chunk.Data) > 0 {
				alter(chunk)
			}
			return answer
		}
	}
	for name, alter := range map[string]func(wire.Message) wire.Message{
		"no answer":     func(wire.Message) wire.Message { return nil },
		"declined":      alterOffer(func(offer *wire.SnapshotOffer) { *offer = wire.SnapshotOffer{} }),
		"altered state": alterOffer(func(offer *wire.SnapshotOffer) { offer.Manifest[len(offer.Manifest)-1]++ }),
		"forged certificate": alterOffer(func(offer *wire.SnapshotOffer) {
			offer.Certificate[len(offer.Certificate)-40]++
		}),
		"omitted epoch change": alterOffer(func(offer *wire.SnapshotOffer) { offer.EpochChanges = nil }),
		"corrupt chunk":        alterChunk(func(chunk *wire.PartChunk) { chunk.Data[0]++ }),
		"short chunk":          alterChunk(func(chunk *wire.PartChunk) { chunk.Data = chunk.Data[1:] }),
		"missing part":         alterChunk(func(chunk *wire.PartChunk) { chunk.Data = nil }),
		"unrequested chunk":    alterChunk(func(chunk *wire.PartChunk) { chunk.Request.Offset++ }),
	} {
		t.Run(name, func(t *testing.T) {
			c := newBusyChain(t)
			j, honestPeer := newJoiner(c, disk.NewMemory()), ""
			j.alterAnswer = func(peer string, answer wire.Message) wire.Message {
				if peer == honestPeer {
					return answer
				}
				return alter(answer)
			}
			offer, err := j.downloadUntil(func() bool { return j.now > 20*time.Second })
			require.NoError(t, err)
			require.Nil(t, offer, "no snapshot is accepted while every peer is faulty")
			honestPeer = ledgertest.GetFirmName(2)
			require.NoError(t, j.installSnapshot())
			c.requireChainState(j.testNode)
		})
	}
}

func TestOfferWithoutItsPendingEpochChangeIsRefused(t *testing.T) {
	c := newBusyChain(t)
	c.commitGovernance(governance.Action{Kind: governance.SetStake, Name: nearestPeer, Stake: 3})
	message, err := buildOffer(c.nodes[0].ledger.TakeSnapshot().Manifest, c.nodes[0].blockLog, 0)
	require.NoError(t, err)
	message.EpochChanges = message.EpochChanges[:1]
	_, err = newJoiner(c, disk.NewMemory()).syncer.offerVerifier.verifyOffer(message)
	require.ErrorContains(t, err, "lacks the change to epoch 2")
}

func TestDownloadSurvivesCorruptChunkVanishedSnapshotAndCrash(t *testing.T) {
	c, memory := newBusyChain(t), disk.NewMemory()
	j := newJoiner(c, memory)
	var corrupted chain.Hash
	j.alterAnswer = func(peer string, answer wire.Message) wire.Message {
		if chunk, isChunk := answer.(*wire.PartChunk); isChunk && peer != nearestPeer && corrupted.IsZero() {
			corrupted, chunk.Data[7] = chunk.Request.Digest, ^chunk.Data[7]
		}
		return answer
	}
	_, err := j.downloadUntil(func() bool { return len(j.receivedParts) > 0 })
	require.NoError(t, err)
	c.commitTransfers(10, 5)
	c.nodes[0].server.ExpireLeases(j.now + leaseIdleTimeout)
	_, err = j.downloadUntil(func() bool { return j.syncer.GetProgress().Height == c.getHeight() && j.isHalfDone() })
	require.NoError(t, err)
	require.NotZero(t, corrupted)
	require.Zero(t, j.ledger.GetHeight(), "partial state is never visible")

	stored := j.syncer.GetProgress()
	memory.Crash(nil)
	j = newJoiner(c, memory)
	require.Zero(t, j.ledger.GetHeight())
	_, err = j.downloadUntil(func() bool { return j.syncer.GetProgress().TotalBytes > 0 })
	require.NoError(t, err)
	require.GreaterOrEqual(t, j.syncer.GetProgress().StoredBytes, stored.StoredBytes, "the download resumes")
	require.NoError(t, j.installSnapshot())
	c.requireChainState(j.testNode)
}

func TestPowerLossAtEveryWriteOfAJoinIsRecovered(t *testing.T) {
	c := newTestChain(t, ledgertest.NewGenesis(testFirmCount, 8), 10)
	c.commitTransfers(4, 5)
	outdated := c.nodes[2].disk
	c.nodes = c.nodes[:2]
	c.commitGovernance(governance.Action{Kind: governance.SetStake, Name: nearestPeer, Stake: 2})
	c.commitTransfers(5, 5)
	for operationCount, isInterrupted := 0, true; isInterrupted; operationCount++ {
		memory := outdated.Clone()
		j := newJoiner(c, memory)
		memory.FailAfter(operationCount)
		isInterrupted = j.installSnapshot() != nil
		memory.Crash(rand.New(rand.NewPCG(uint64(operationCount), 0)))
		j = newJoiner(c, memory)
		if j.ledger.GetHeight() != c.getHeight() {
			require.True(t, isInterrupted)
			require.EqualValues(t, 4, j.ledger.GetHeight())
			require.NoError(t, j.installSnapshot())
		}
		_, storedHeight := j.blockLog.GetRange()
		require.Equal(t, c.getHeight(), storedHeight)
		require.Equal(t, encodeChanges(c.nodes[0].blockLog), encodeChanges(j.blockLog))
		if !isInterrupted {
			c.requireChainState(j.testNode)
		}
	}
}

func TestOutdatedValidatorDownloadsOnlyWhatItLacks(t *testing.T) {
	c := newBusyChain(t)
	outdated := c.nodes[2]
	c.nodes = c.nodes[:2]
	c.commitTransfers(4, 5)
	j := newJoiner(c, outdated.disk)
	require.NoError(t, j.installSnapshot())
	require.Less(t, 2*len(j.receivedParts), len(c.nodes[0].ledger.TakeSnapshot().Manifest.ListParts()))
	c.requireChainState(j.testNode)
}

func TestSnapshotKeepsExpiredSegmentsUntilItsLeaseEnds(t *testing.T) {
	genesis := ledgertest.NewGenesis(testFirmCount, 8)
	genesis.Parameters.IDRetentionMs = 2000
	c := newTestChain(t, genesis, 10)
	c.commitTransfers(20, 5)
	server := c.nodes[0].server
	offer := server.AnswerSnapshotRequest(0, "joiner", &wire.SnapshotRequest{})().(*wire.SnapshotOffer)
	manifest, err := codec.Decode(offer.Manifest, ledger.ReadStateManifest)
	require.NoError(t, err)
	readPart := func(part ledger.Part) []byte {
		return server.AnswerPartRequest(0, "joiner", &wire.PartRequest{
			Digest: part.Digest, Length: ChunkBytes,
		})().(*wire.PartChunk).Data
	}
	c.commitTransfers(100, 5)
	for _, part := range manifest.ListParts() {
		require.NoError(t, part.Verify(readPart(part)))
	}
	server.ExpireLeases(leaseIdleTimeout)
	c.commitTransfers(5, 5)
	require.Empty(t, readPart(manifest.ListParts()[0]))
}

func TestServerHoldsFewSnapshots(t *testing.T) {
	c := newBusyChain(t)
	server := c.nodes[0].server
	for index := range 20 {
		server.AnswerSnapshotRequest(time.Duration(index)*snapshotInterval/2, fmt.Sprint("peer ", index),
			&wire.SnapshotRequest{})
		require.Len(t, server.leases, min(1+index/2, maxLeases))
	}
	require.Equal(t, new(wire.SnapshotOffer),
		server.AnswerSnapshotRequest(time.Hour, "early", &wire.SnapshotRequest{MinHeight: c.getHeight() + 1})())
}
