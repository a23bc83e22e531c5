package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/validator/sync/blocksync"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

func TestManifestAboveTheMessageLimitArrivesInChunks(t *testing.T) {
	const maxBytes = 1000
	for name, alterChunk := range map[string]func(*wire.PartChunk) wire.Message{
		"intact":    func(chunk *wire.PartChunk) wire.Message { return chunk },
		"dropped":   func(*wire.PartChunk) wire.Message { return nil },
		"truncated": func(chunk *wire.PartChunk) wire.Message { return &wire.PartChunk{Request: chunk.Request} },
		"altered": func(chunk *wire.PartChunk) wire.Message {
			return &wire.PartChunk{Request: chunk.Request, Data: make([]byte, len(chunk.Data))}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestChain(t, ledgertest.NewGenesis(testFirmCount, 8), 10)
			c.commitTransfers(20, 5)
			for _, node := range c.nodes {
				node.server.maxInlineBytes = maxBytes
			}
			require.Greater(t, len(codec.Encode(c.nodes[0].ledger.TakeSnapshot().Manifest)), maxBytes)
			j := newJoiner(c, disk.NewMemory())
			j.alterAnswer = func(peer string, answer wire.Message) wire.Message {
				if offer, isOffer := answer.(*wire.SnapshotOffer); isOffer {
					require.Less(t, len(offer.Manifest), maxBytes)
				} else if peer == nearestPeer {
					return alterChunk(answer.(*wire.PartChunk))
				}
				return answer
			}
			require.NoError(t, j.installSnapshot())
			c.requireChainState(j.testNode)
		})
	}
}

func TestManifestOfSeveralChunksIsReassembled(t *testing.T) {
	manifest, held := make([]byte, 11<<20+1), new(lease)
	for index := range manifest {
		manifest[index] = byte(index%251 + 1)
	}
	offer := &wire.SnapshotOffer{Manifest: manifest}
	held.offerByReference(offer)
	var requests []*wire.PartRequest
	s := newJoiner(newTestChain(t, ledgertest.NewGenesis(testFirmCount, 8), 10), disk.NewMemory()).syncer
	s.config.Send = func(_ string, message wire.Message) { requests = append(requests, message.(*wire.PartRequest)) }
	request := &offerRequest{peer: nearestPeer, timeout: time.Second}
	s.offerRequests = []*offerRequest{request}
	s.HandleOffer(0, nearestPeer, offer)
	fetch := request.manifestFetch
	for now := time.Duration(0); len(requests) > 0; requests = requests[1:] {
		s.HandleChunk(now, nearestPeer, &wire.PartChunk{Request: *requests[0], Data: held.readManifest(requests[0])})
		now += 50 * time.Millisecond
		if request.manifestFetch != nil {
			_, err := s.Advance(now, 1, []blocksync.Source{{Peer: nearestPeer}})
			require.NoError(t, err)
		}
	}
	require.Equal(t, manifest, fetch.offer.Manifest)
}

func TestTrickledManifestDoesNotDelayTheNextOffer(t *testing.T) {
	c := newBusyChain(t)
	j := newJoiner(c, disk.NewMemory())
	j.chunkDelays = map[string]time.Duration{nearestPeer: justInTime}
	j.alterAnswer = func(peer string, answer wire.Message) wire.Message {
		if offer, isOffer := answer.(*wire.SnapshotOffer); isOffer && peer == nearestPeer {
			offer.Manifest = codec.Encode(manifestReference{byteCount: maxManifestBytes})
		} else if chunk, isChunk := answer.(*wire.PartChunk); isChunk && peer == nearestPeer && chunk.Request.Digest.IsZero() {
			chunk.Data = make([]byte, chunk.Request.Length)
		}
		return answer
	}
	_, err := j.downloadUntil(func() bool { return j.syncer.GetProgress().Height != 0 })
	require.NoError(t, err)
	require.Less(t, j.now, maxLag)
}
