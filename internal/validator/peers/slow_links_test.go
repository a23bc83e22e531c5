package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/validator/wire"
)

const firstRemoteMember = remoteSite * siteSize

// newOnsetFixture returns a slow remote site whose link has drained. Its first declaredCount members
// have declared and answer probes. The others send frames on another connection, and answer none.
func newOnsetFixture(t *testing.T, declaredCount int) *detectorFixture {
	s := newDetectorFixture(t)
	s.setSiteRoundTrip(neverAnswered)
	s.table.Mesh.Links.roundTrips[2][remoteSite] = SlowRoundTrip
	s.runOnsetFor(2 * time.Second)
	require.NotEqual(t, SiteNormal, s.table.GetSiteState(remoteSite))
	for index := firstRemoteMember; index < firstRemoteMember+declaredCount; index++ {
		s.roundTrips[index] = remoteRoundTrip
		s.table.SlowLinks.HandleDeclaration(s.View, s.getPeer(index), &wire.SlowLinks{IsDeclared: true})
	}
	s.runOnsetFor(4 * time.Second)
	require.Equal(t, linkHealthy, s.table.links[remoteSite].state)
	return s
}

func (s *detectorFixture) runOnsetFor(duration time.Duration) {
	for range duration / watchInterval {
		for index := firstRemoteMember; index < firstRemoteMember+siteSize; index++ {
			s.table.RecordFrame(s.View, s.getPeer(index), s.View.Height)
		}
		s.runFor(watchInterval)
		s.table.SlowLinks.RunTick(s.View)
		s.table.Throttle.Advance(s.View)
	}
}

func TestSiteStaysSlowWhileItsLastDeclarationsAreInTransit(t *testing.T) {
	const lastMember = firstRemoteMember + siteSize - 1
	for name, endVerdict := range map[string]func(*detectorFixture){
		"timeout": func(s *detectorFixture) { s.runOnsetFor(onsetTimeout) },
		"answer without a declaration": func(s *detectorFixture) {
			s.roundTrips[lastMember] = remoteRoundTrip
			s.table.checkPeer(s.View, s.getPeer(lastMember))
			s.runOnsetFor(backgroundInterval + 3*remoteRoundTrip)
		},
		"withdrawal": func(s *detectorFixture) {
			s.table.SlowLinks.HandleDeclaration(s.View, s.getPeer(firstRemoteMember), &wire.SlowLinks{})
			s.runOnsetFor(watchInterval)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newOnsetFixture(t, siteSize-1)
			require.NotEqual(t, SiteNormal, s.table.GetSiteState(remoteSite))
			endVerdict(s)
			require.Equal(t, SiteNormal, s.table.GetSiteState(remoteSite))
		})
	}
}

func TestDeclarationsOfHalfOfASiteProlongNoVerdict(t *testing.T) {
	require.Equal(t, SiteNormal, newOnsetFixture(t, siteSize/2).table.GetSiteState(remoteSite))
}
