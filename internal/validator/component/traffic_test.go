package component

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

func TestTrafficCountsEachByteOfAFrameUnderItsKindAndSite(t *testing.T) {
	var sent frameLog
	outbox := NewOutbox(&sent)
	epoch, err := ledgertest.NewGenesis(2, 2).BuildEpoch()
	require.NoError(t, err)
	first, second := epoch.Validators[0], epoch.Validators[1]
	batches := &wire.Batches{Encoded: [][]byte{make([]byte, chain.MinBatchBytes)}}
	relayed := wire.EncodeMessage(&wire.Relayed{Route: []byte{1, 0}, Content: batches})
	request := wire.EncodeMessage(&wire.BlocksRequest{Height: 7})
	for _, peer := range []string{first.Name, "observer"} {
		outbox.SendEncoded(peer, ClassData, relayed)
	}
	outbox.SendEncoded(first.Name, ClassControl, request)
	outbox.SendHeartbeat(first.Name)
	outbox.Flush(0)
	_, err = outbox.Traffic.DecodeReceivedFrame(second.Name, sent[0].data)
	require.NoError(t, err)

	relayedBytes, requestBytes := uint64(len(relayed)), uint64(len(request))
	require.Equal(t, map[TrafficKey]uint64{
		{first.Site, "frame_header", true}:     wire.HeaderBytes,
		{first.Site, "batches", true}:          relayedBytes,
		{first.Site, "blocks_request", true}:   requestBytes,
		{"", "frame_header", true}:             wire.HeaderBytes,
		{"", "batches", true}:                  relayedBytes,
		{second.Site, "frame_header", false}:   wire.HeaderBytes,
		{second.Site, "batches", false}:        relayedBytes,
		{second.Site, "blocks_request", false}: requestBytes,
	}, outbox.Traffic.SumBySite(epoch))
}
