package forwarding

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

func TestLargeMessageLeavesInPacketsUnlessThePeerKnowsNoFragments(t *testing.T) {
	message := &wire.Forward{Batches: wire.Batches{Encoded: [][]byte{bytes.Repeat([]byte{7}, 5000)}}}
	encoded, small := wire.EncodeMessage(message), wire.EncodeMessage(&wire.CommitRequest{Height: 1})
	newFlow := func(protocol uint32) *flow {
		return &flow{peer: &peers.Peer{Protocol: protocol}, queue: []queuedMessage{{encoded: encoded}, {encoded: small}}}
	}
	whole, _ := newFlow(wire.ForwardPeerProtocol).takePacket()
	require.Equal(t, [][]byte{encoded}, whole)

	var joined []byte
	var last wire.Message
	for f := newFlow(wire.PacingPeerProtocol); len(f.queue) > 0; {
		messages, byteCount := f.takePacket()
		require.LessOrEqual(t, byteCount, payloadBytes)
		frame, err := wire.DecodeFrame(wire.JoinFrame(0, messages...))
		require.NoError(t, err)
		joined = append(joined, frame.Messages[0].(*wire.Fragment).Data...)
		last = frame.Messages[len(frame.Messages)-1]
	}
	require.Equal(t, &wire.CommitRequest{Height: 1}, last, "a small message shares the last packet")
	decoded, err := wire.DecodeFragmented(joined)
	require.NoError(t, err)
	require.Equal(t, message, decoded)
	_, err = wire.DecodeFragmented(wire.EncodeMessage(new(wire.Fragment)))
	require.ErrorContains(t, err, "not sent in fragments")
}

// The sender always has a backlog and a route's window, and the queue drops nothing. The receiver's clock wraps around during the run.
func TestRateFollowsTheShareOfALink(t *testing.T) {
	const delay, clockOffset = 600 * time.Millisecond, (math.MaxUint32 - 20_000) * time.Millisecond
	type report struct {
		arrival time.Duration
		timing  *wire.Timing
	}
	for _, shareBytesPerSecond := range []int{3000, 6000, 60_000} {
		controller := rateController{bytesPerSecond: 5750, initialRate: 5750, changedAt: time.Second + onsetDrainTime}
		share := rateController{bytesPerSecond: shareBytesPerSecond}
		var meter delayMeter
		var reports []report
		var busyUntil time.Duration
		var lateBytes int
		for now := time.Second; now < 70*time.Second; now += controller.getDuration(packetBytes) {
			for ; len(reports) > 0 && reports[0].arrival <= now; reports = reports[1:] {
				controller.isLimited = true
				controller.handleReport(now, reports[0].timing)
			}
			if controller.getDuration(len(reports)*packetBytes) > 2*delay+windowMargin {
				continue
			}
			busyUntil = max(busyUntil, now) + share.getDuration(packetBytes)
			meter.recordFrame(busyUntil+delay+clockOffset, getTimestamp(now))
			reports = append(reports, report{busyUntil + 2*delay, meter.takeTiming(busyUntil + delay + clockOffset)})
			if now >= 30*time.Second {
				lateBytes += packetBytes
				require.Less(t, busyUntil-now, 3*time.Second, "queue at %d bytes/s", shareBytesPerSecond)
			}
		}
		require.Greater(t, lateBytes/40, shareBytesPerSecond*3/5)
	}
}

func TestLoneLongDelaysKeepTheInitialRate(t *testing.T) {
	const rate, roundTrip = 50_000, 1200 * time.Millisecond
	controller := rateController{bytesPerSecond: rate, initialRate: rate}
	for now := 5 * time.Second; now < time.Minute; now += 100 * time.Millisecond {
		var delay time.Duration
		if now%(10*time.Second) < 300*time.Millisecond {
			delay = roundTrip
		}
		controller.handleReport(now, &wire.Timing{
			EchoMs: getTimestamp(now - roundTrip - delay), QueueDelayMs: uint16(delay.Milliseconds()),
		})
	}
	require.Equal(t, rate, controller.bytesPerSecond)
}

func TestRepeatedLongDelaysLeaveHalfOfTheInitialRate(t *testing.T) {
	const rate = 50_000
	controller := rateController{bytesPerSecond: rate, initialRate: rate}
	for now := 5 * time.Second; now < time.Minute; now += time.Second {
		controller.handleReport(now, &wire.Timing{EchoMs: getTimestamp(now - 3*time.Second), QueueDelayMs: 1800})
	}
	require.Equal(t, rate/2, controller.bytesPerSecond)
}
