package observation

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/validator/component/componenttest"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/fork"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/sync/catchup"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

func TestObserverIsCurrentOnlyWithARecentBlockAndARecentAppliedAnnouncement(t *testing.T) {
	f := componenttest.New(t, 1, 4)
	follower := NewFollower(f.Env)
	isCurrent := func() bool { return follower.IsCurrent(f.View, f.Env.GetWallMs()) }
	announce := func(name string, height uint64) {
		f.View.ProgressAt = f.View.Now
		follower.RecordAnnouncement(f.View, &peers.Peer{Name: name, Height: height}, f.Env.GetWallMs())
	}
	require.False(t, isCurrent())
	announce("honest", 5)
	require.Contains(t, follower.DescribeStaleness(f.View, f.Env.GetWallMs()), "catching up")
	f.View.AppliedHeight = 5
	announce("faulty", 1000)
	require.True(t, isCurrent(), "one false claim does not stop the observer")

	oldTimeMs := f.Env.GetWallMs() - MaxBlockAge.Milliseconds() - 1
	require.Contains(t, follower.DescribeStaleness(f.View, oldTimeMs), "latest block is 5s old")

	for height := uint64(6); height < 12; height++ { // It hears the validator, but applies nothing.
		f.View.Now += maxLag / 5
		announce("honest", height)
	}
	require.False(t, isCurrent())
	f.View.AppliedHeight = 11
	announce("honest", 11)
	require.True(t, isCurrent())
	follower.RecordAnnouncement(f.View, &peers.Peer{Name: "honest", Height: 11, IsStopping: true}, f.Env.GetWallMs())
	require.False(t, isCurrent())
	announce("honest", 11)
	f.View.Now += announcementTimeout + time.Millisecond
	require.Contains(t, follower.DescribeStaleness(f.View, f.Env.GetWallMs()), "no ready validator")
}

func TestAnnouncementsThatWaitedInTheSocketCountFromWhenTheyWereSent(t *testing.T) {
	f := componenttest.New(t, 1, 4)
	follower, sender := NewFollower(f.Env), &peers.Peer{Name: "validator"}
	isCurrent := func() bool {
		f.View.ProgressAt = f.View.Now
		return follower.IsCurrent(f.View, f.Env.GetWallMs())
	}
	clockMs := f.Env.GetWallMs() - time.Hour.Milliseconds()
	follower.RecordAnnouncement(f.View, sender, clockMs)
	require.True(t, isCurrent(), "the clocks need not agree")
	require.Equal(t, f.View.Now+maxLag, follower.GetExpiry(f.View, f.Env.GetWallMs()))

	f.View.Now += 3 * time.Second
	for _, elapsedMs := range []int64{300, 900, 1500} {
		follower.RecordAnnouncement(f.View, sender, clockMs+elapsedMs)
		require.False(t, isCurrent(), "%d ms", elapsedMs)
	}
	follower.RecordAnnouncement(f.View, sender, clockMs+2900)
	require.True(t, isCurrent())

	f.View.Now += 2 * maxLag
	follower.RecordAnnouncement(f.View, sender, clockMs-time.Hour.Milliseconds())
	require.True(t, isCurrent(), "the validator's clock has stepped back")
}

func TestBlockDatedInTheFutureAgesFromItsArrival(t *testing.T) {
	f := componenttest.New(t, 1, 4)
	follower, blockTimeMs := NewFollower(f.Env), f.Env.GetWallMs()+time.Hour.Milliseconds()
	f.View.ProgressAt = f.View.Now
	for _, isCurrent := range []bool{true, false} {
		follower.RecordAnnouncement(f.View, &peers.Peer{Name: "validator"}, f.Env.GetWallMs())
		require.Equal(t, isCurrent, follower.IsCurrent(f.View, blockTimeMs))
		f.View.Now += MaxBlockAge + time.Millisecond
	}
}

func TestFeedTakesNoConsensusMessageAndLimitsRequestsAcrossConnections(t *testing.T) {
	f := componenttest.New(t, 1, 4)
	blockLog, err := blocklog.Open(f.Disk, f.Env.ChainID, blocklog.Options{})
	require.NoError(t, err)
	forkLog, err := fork.Open(f.Disk, chain.Incarnation{})
	require.NoError(t, err)
	server := catchup.NewServer(f.Env, f, blockLog, f.OpenLedger(), slog.New(slog.DiscardHandler))
	feed := NewFeed(f.Env, server, blockLog, fork.NewDetector(f.Env, forkLog, blockLog))
	requests := wire.EncodeFrame(0, slices.Repeat([]wire.Message{&wire.BlocksRequest{Height: 1, Count: 1}}, 1000)...)
	countAnswers := func() int {
		feed.HandleFrame(f.View, "observer", requests)
		f.RunJobs()
		return len(f.TakeSent())
	}
	require.Zero(t, countAnswers(), "it is not connected")
	feed.AddObserver("observer")
	require.InDelta(t, 20, countAnswers(), 5, "blocks get half of the burst")
	feed.RemoveObserver("observer")
	feed.AddObserver("observer")
	require.Zero(t, countAnswers())

	feed.HandleFrame(f.View, "observer", wire.EncodeFrame(0, &wire.RejoinRequest{}))
	feed.HandleFrame(f.View, "observer", []byte{9})
	require.Len(t, componenttest.ListEvents[event.MessageRejected](f), 2)

	require.True(t, feed.IsAnnouncementDue(f.View.Now, 0))
	feed.AnnounceHeight(f.View, false)
	require.False(t, feed.IsAnnouncementDue(f.View.Now, 0))
	require.True(t, feed.IsAnnouncementDue(f.View.Now, 1))
	f.View.Now += time.Second
	require.True(t, f.TakeSent()[0].Message.(*wire.Probe).IsStopping)
}

func TestExpiryIsFiveSecondsAfterTheBlockTimeDespiteARecentAnnouncement(t *testing.T) {
	f := componenttest.New(t, 1, 4)
	follower := NewFollower(f.Env)
	f.View.ProgressAt = f.View.Now
	follower.RecordAnnouncement(f.View, &peers.Peer{Name: "validator"}, f.Env.GetWallMs())
	for _, age := range []time.Duration{4500 * time.Millisecond, 6 * time.Second} {
		expiry := follower.GetExpiry(f.View, f.Env.GetWallMs()-age.Milliseconds())
		require.InDelta(t, f.View.Now+5*time.Second-age, expiry, float64(time.Millisecond))
	}
}
