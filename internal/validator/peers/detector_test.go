package peers

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/validator/component/componenttest"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// The table is that of validator 0. It watches validator 5, and monitors the link to site 1.
const (
	siteCount, siteSize, validatorCount = 3, 6, siteCount * siteSize
	predecessor, successor, neighbor    = siteSize - 1, 1, 3
	remoteSite, remoteValidator         = 1, siteSize + 2
	remoteRoundTrip                     = 100 * time.Millisecond
	neverAnswered                       = time.Hour
)

type emptyBlockLog struct{}

func (emptyBlockLog) GetRange() (base, height uint64) { return 1, 0 }

type delayedAnswer struct {
	dueAt     time.Duration
	validator int
	id        uint32
}

// detectorFixture plays the other validators: they answer probes after their round trip, and one sends heartbeats.
type detectorFixture struct {
	*componenttest.Fixture
	table      *Table
	roundTrips [validatorCount]time.Duration
	answers    []delayedAnswer
	// hints holds what the validator has sent to its successor.
	hints []wire.Suspicion
}

func newDetectorFixture(t *testing.T) *detectorFixture {
	s := &detectorFixture{Fixture: componenttest.New(t, siteCount, siteSize)}
	s.table, s.View.Height = NewTable(s.Env, emptyBlockLog{}), 4*monitorTermHeights
	s.table.Participation.UpdateEpoch(s.View)
	s.table.UpdateRelays(s.View, nil)
	for validator := 1; validator < validatorCount; validator++ {
		s.table.AddPeer(s.View, ledgertest.GetFirmName(validator))
		s.roundTrips[validator] = time.Millisecond
		if validator >= siteSize {
			s.roundTrips[validator] = remoteRoundTrip
		}
	}
	s.table.UpdateRelays(s.View, nil)
	s.runFor(2 * time.Second)
	require.Equal(t, remoteRoundTrip, s.getRoundTrip())
	require.Empty(t, s.listSuspected())
	return s
}

func (s *detectorFixture) getPeer(validator int) *Peer {
	return s.table.FindPeer(ledgertest.GetFirmName(validator))
}

func (s *detectorFixture) getRoundTrip() time.Duration {
	return s.table.Mesh.Links.GetRoundTrip(remoteSite)
}

func (s *detectorFixture) setSiteRoundTrip(roundTrip time.Duration) {
	for offset := range siteSize {
		s.roundTrips[remoteSite*siteSize+offset] = roundTrip
	}
}

func (s *detectorFixture) listSuspected() (suspected []int) {
	for validator := range validatorCount {
		if s.table.GetVerdict(s.View, validator) != VerdictHealthy {
			suspected = append(suspected, validator)
		}
	}
	return suspected
}

func (s *detectorFixture) deliverAnswers() {
	due := slices.DeleteFunc(slices.Clone(s.answers), func(a delayedAnswer) bool { return a.dueAt > s.View.Now })
	s.answers = slices.DeleteFunc(s.answers, func(a delayedAnswer) bool { return a.dueAt <= s.View.Now })
	for _, answer := range due {
		s.table.RecordFrame(s.View, s.getPeer(answer.validator), s.View.Height)
		s.table.HandleProbe(s.View, s.getPeer(answer.validator), &wire.Probe{ReplyID: answer.id})
	}
}

func (s *detectorFixture) runFor(duration time.Duration) {
	for range duration / time.Millisecond {
		s.View.Now += time.Millisecond
		s.View.ProgressAt = s.View.Now
		s.deliverAnswers()
		if s.View.Now%watchInterval == 0 && s.roundTrips[predecessor] != neverAnswered {
			s.table.RecordFrame(s.View, s.getPeer(predecessor), s.View.Height)
		}
		if s.View.Now%(300*time.Millisecond) == 0 {
			s.table.RunTick(s.View)
		}
		s.Env.ClearDeadline()
		s.table.Advance(s.View)
		for _, sent := range s.TakeSent() {
			validator, _ := s.View.Epoch.FindValidator(sent.Peer)
			if request, isProbe := sent.Message.(*wire.Probe); isProbe && request.RequestID != 0 {
				s.answers = append(s.answers, delayedAnswer{
					s.View.Now + s.roundTrips[validator], validator, request.RequestID,
				})
			} else if hint, isHint := sent.Message.(*wire.Suspicion); isHint && validator == successor {
				s.hints = append(s.hints, *hint)
			}
		}
	}
}

func buildBitmap(indexes ...int) (bitmap chain.Bitmap) {
	for _, index := range indexes {
		bitmap.Set(index)
	}
	return bitmap
}

func (s *detectorFixture) receiveHint(sender int, validators ...int) {
	s.table.HandleSuspicion(s.View, s.getPeer(sender), &wire.Suspicion{Validators: buildBitmap(validators...)})
}

func TestSilentNeighborsAreFoundTogetherWithoutABlockAndReported(t *testing.T) {
	s := newDetectorFixture(t)
	silent := []int{3, 4, predecessor}
	for _, validator := range silent {
		s.roundTrips[validator] = neverAnswered
	}
	s.runFor(150 * time.Millisecond)
	require.Equal(t, silent, s.listSuspected())
	require.Equal(t, []wire.Suspicion{{Validators: buildBitmap(silent...)}}, s.hints)
}

func TestLateAnswerDoesNotEndASuspicionButATimelyOneDoes(t *testing.T) {
	s := newDetectorFixture(t)
	s.roundTrips[neighbor] = time.Second
	s.receiveHint(successor, neighbor)
	s.runFor(1500 * time.Millisecond)
	require.Equal(t, []int{neighbor}, s.listSuspected())
	s.roundTrips[neighbor] = time.Millisecond
	s.runFor(time.Second)
	require.Empty(t, s.listSuspected())
}

func TestWrongHintLastsOneRoundTripAndItsSenderIsSoonIgnored(t *testing.T) {
	const byzantinePeer = remoteValidator + 1
	s := newDetectorFixture(t)
	appliedCount := 0
	for range 10 {
		s.receiveHint(byzantinePeer, remoteValidator)
		appliedCount += len(s.listSuspected())
		s.runFor(remoteRoundTrip + 2*time.Millisecond)
		require.Empty(t, s.listSuspected())
	}
	require.Equal(t, 2, appliedCount)
}

func TestHintCountsOnlyForTheSendersOwnSiteAndFromAValidatorThatVotes(t *testing.T) {
	s := newDetectorFixture(t)
	s.receiveHint(remoteValidator, neighbor)
	require.Empty(t, s.listSuspected())
	s.table.UpdateRelays(s.View, buildBitmap(successor))
	s.receiveHint(successor, neighbor)
	require.Empty(t, s.listSuspected())
}

func TestValidatorSuspectsNobodyForItsOwnPause(t *testing.T) {
	s := newDetectorFixture(t)
	s.View.Now += 5 * time.Second
	for validator := range siteSize {
		s.roundTrips[validator] = 200 * time.Millisecond // It works through its queues.
	}
	s.runFor(300 * time.Millisecond)
	require.Empty(t, s.hints)
}

func TestWholeSilentSiteIsSuspectedAsSoonAsOneNeighbor(t *testing.T) {
	s := newDetectorFixture(t)
	for validator := range siteSize {
		s.roundTrips[validator] = neverAnswered
	}
	s.runFor(150 * time.Millisecond)
	require.Len(t, s.listSuspected(), siteSize-1)
}

func TestLinkIsSlowOnlyAfterSeveralUnansweredProbes(t *testing.T) {
	s := newDetectorFixture(t)
	s.roundTrips[remoteValidator] = neverAnswered
	s.runFor(2 * time.Second)
	require.Equal(t, remoteRoundTrip, s.getRoundTrip(), "one silent validator is no slow link")
	require.Equal(t, []int{remoteValidator}, s.listSuspected())

	s.setSiteRoundTrip(neverAnswered)
	s.runFor(remoteRoundTrip + 250*time.Millisecond)
	require.Equal(t, LateRoundTrip, s.getRoundTrip())
	require.Equal(t, []wire.Suspicion{{Sites: buildBitmap(remoteSite)}}, s.hints)
	s.runFor(time.Second)
	require.GreaterOrEqual(t, s.getRoundTrip(), SlowRoundTrip)

	s.setSiteRoundTrip(remoteRoundTrip)
	s.runFor(backgroundInterval + time.Second)
	require.Equal(t, remoteRoundTrip, s.getRoundTrip())
	require.Empty(t, s.listSuspected())
}

func TestOnlyTheProbedPeerCanAnswer(t *testing.T) {
	s := newDetectorFixture(t)
	s.roundTrips[remoteValidator] = neverAnswered
	s.receiveHint(remoteValidator+1, remoteValidator)
	s.table.HandleProbe(s.View, s.getPeer(remoteValidator+1), &wire.Probe{ReplyID: s.getPeer(remoteValidator).check.id})
	require.Equal(t, []int{remoteValidator}, s.listSuspected())
}

func TestLongerRoundTripBecomesTheUsualOne(t *testing.T) {
	s := newDetectorFixture(t)
	s.setSiteRoundTrip(3 * remoteRoundTrip)
	s.runFor(3 * time.Second)
	require.Equal(t, 3*remoteRoundTrip, s.getRoundTrip())
	require.Empty(t, s.listSuspected())
}

// A monitor's probes to a site's only validator overlap, so the latest one is never the one that is answered.
func TestSuspicionOfTheOnlyValidatorOfAMonitoredSiteEnds(t *testing.T) {
	s := newDetectorFixture(t)
	for validator := remoteSite * siteSize; validator < (remoteSite+1)*siteSize; validator++ {
		if validator != remoteValidator {
			s.table.RemovePeer(s.getPeer(validator))
		}
	}
	s.answers = slices.DeleteFunc(s.answers, func(a delayedAnswer) bool { return s.getPeer(a.validator) == nil })
	s.runFor(time.Second)
	require.NotContains(t, s.listSuspected(), remoteValidator)

	s.roundTrips[remoteValidator] = neverAnswered
	s.runFor(2 * watchInterval)
	s.roundTrips[remoteValidator] = remoteRoundTrip
	s.runFor(2 * remoteRoundTrip)
	require.NotContains(t, s.listSuspected(), remoteValidator, "later probes were answered in time")

	s.roundTrips[remoteValidator] = neverAnswered
	s.runFor(3 * remoteRoundTrip)
	require.Contains(t, s.listSuspected(), remoteValidator)
	s.roundTrips[remoteValidator] = remoteRoundTrip
	s.runFor(time.Second)
	require.NotContains(t, s.listSuspected(), remoteValidator)
}

// A simulator seed reproduces a run only if no choice follows the order of a map.
func TestNewEpochAlwaysProbesTheSamePeerOfACutSite(t *testing.T) {
	s := newDetectorFixture(t)
	peersByName := map[string]*Peer{}
	for _, p := range s.table.ListPeers() {
		peersByName[p.Name] = p
	}
	l := &s.table.links[remoteSite]
	l.state = linkSlow
	chosen := map[*Peer]bool{}
	for range 100 {
		s.table.setEpoch(s.View, peersByName)
		require.NotNil(t, l.newPeer)
		chosen[l.newPeer] = true
	}
	require.Len(t, chosen, 1)
}
