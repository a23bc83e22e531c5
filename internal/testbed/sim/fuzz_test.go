package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/validator/wire"
)

const fuzzedFirm = 2

func newFuzzConfig() config {
	config := newConfig(1, 4, 2)
	config.behaviors[fuzzedFirm], config.diskAuditRate = withholdsData, 0
	return config
}

// runToInjection brings a cluster to the same state every time, with several heights in flight.
// It returns the last message of each type from each firm.
func runToInjection(t require.TestingT, c *cluster) map[string]wire.Message {
	messages := map[string]wire.Message{}
	defer c.addLinkFault(linkFault{selects: selectAllLinks, rewrite: func(
		from, _ *machine, message wire.Message,
	) wire.Message {
		messages[fmt.Sprint(message.GetType(), " from ", from.firm)] = message
		return message
	}})()
	c.startAll()
	c.clients.startLoad(100 * time.Millisecond)
	require.True(t, c.runUntil(10*time.Second, func() bool { return c.history.publishedHeight >= 3 }))
	return messages
}

// listSeedMessages returns messages with valid signatures for the heights in flight, and the requests
// that a healthy run lacks.
func listSeedMessages(f *testing.F) map[string]wire.Message {
	c := newCluster(newFuzzConfig())
	messages := runToInjection(f, c)
	height := c.history.publishedHeight
	for index, message := range []wire.Message{
		&wire.Stalled{Height: height + 1}, &wire.BlocksRequest{Height: 1, Count: 2},
		&wire.BlocksResponse{Height: height + 1},
		&wire.Fetch{Height: height, BlockHash: c.history.blocks[height-1].Header.ComputeHash(), Indexes: []uint32{0}},
		&wire.Manifest{Manifest: c.history.blocks[height-1].Manifest}, &wire.Evidence{},
		&wire.SnapshotRequest{MinHeight: 1}, &wire.SnapshotOffer{}, &wire.PartRequest{Length: 1}, &wire.PartChunk{},
	} {
		messages[fmt.Sprint(index)] = message
	}
	return messages
}

// FuzzFrameFromAPeer sends every running validator an arbitrary frame from an authenticated peer. None
// may panic, break a promise or stop committing. Fuzz with -fuzzminimizetime 0: each input takes milliseconds.
func FuzzFrameFromAPeer(f *testing.F) {
	for _, message := range listSeedMessages(f) {
		f.Add(wire.EncodeFrame(3, message))
		relayed := wire.EncodeFrame(3, &wire.Relayed{
			Hop: wire.HopCross, Route: []byte{wire.NoSite, 0}, Content: message,
		})
		if _, err := wire.DecodeFrame(relayed); err == nil {
			f.Add(relayed)
		}
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		s := newScenario(t, newFuzzConfig())
		runToInjection(t, s.cluster)
		for _, m := range s.selectMachines((*machine).isHonest) {
			m.process.deliverInput(func() { m.process.replica.HandleFrame(getFirmName(fuzzedFirm), frame) })
		}
		s.waitForBlocks(5, recoveryTimeout)
	})
}
