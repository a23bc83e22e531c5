package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/component/componenttest"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const lagSiteSize = 6

type lagFixture struct {
	*componenttest.Fixture
	*Table
}

func newLagFixture(t *testing.T) lagFixture {
	f := componenttest.New(t, 2, lagSiteSize)
	table := connectAll(f)
	for _, p := range table.ListPeers() {
		p.Protocol = wire.LagPeerProtocol
	}
	return lagFixture{f, table}
}

// runTicks gives the validator ownLag and the others of its site siteLag, and reports whether it is slow afterwards.
func (f lagFixture) runTicks(duration, ownLag, siteLag time.Duration) (isSlow bool) {
	for end := f.View.Now + duration; f.View.Now < end; f.View.Now += component.TickInterval {
		for index := 1; index < lagSiteSize; index++ {
			f.Lags.HandleLag(f.View.Now, f.FindMember(index), &wire.Lag{Current: siteLag})
		}
		f.Lags.RunTick(f.View, ownLag)
	}
	f.UpdateRelays(f.View, nil)
	return !f.IsPreferred(0)
}

func TestValidatorIsSlowOnlyWhileItLagsItsSite(t *testing.T) {
	const low, high = 2 * time.Millisecond, 100 * time.Millisecond
	f := newLagFixture(t)
	require.False(t, f.runTicks(time.Minute, 14*time.Millisecond, 0), "a small lag")
	require.False(t, f.runTicks(time.Minute, high, high), "the whole site lags")
	require.False(t, f.runTicks(time.Minute, low, high))
	_, receivers := componenttest.ListMessages[*wire.Lag](f.TakeSent())
	require.NotContains(t, receivers, f.FindMember(lagSiteSize).Name, "other sites get only declarations")

	require.True(t, f.runTicks(2*time.Second, high, low))
	_, receivers = componenttest.ListMessages[*wire.Lag](f.TakeSent())
	require.Contains(t, receivers, f.FindMember(lagSiteSize).Name)
	require.True(t, f.runTicks(firstSlowPeriod/2, 0, high), "a declaration lasts its period")
	require.True(t, f.runTicks(time.Minute, 14*time.Millisecond, low), "a lag between the two thresholds")
	require.False(t, f.runTicks(firstSlowPeriod, low, low))

	require.True(t, f.runTicks(2*time.Second, high, low))
	require.True(t, f.runTicks(3*firstSlowPeriod, low, low), "the second period is longer")
	require.False(t, f.runTicks(2*firstSlowPeriod, low, low))
}

func TestOnlyTheSlowestThirdOfASiteLosesItsRoles(t *testing.T) {
	f := newLagFixture(t)
	for index := lagSiteSize; index < 2*lagSiteSize; index++ {
		f.Lags.HandleLag(f.View.Now, f.FindMember(index), &wire.Lag{Declared: time.Duration(index) * time.Millisecond})
	}
	f.UpdateRelays(f.View, nil)
	require.Equal(t, []int{11, 10}, f.Lags.ListSlow(f.View.Epoch))
	require.Negative(t, f.CompareSources(f.View, f.FindMember(6), f.FindMember(11)), "a fetch prefers the faster")
	const seedCount = 6000
	countsByMember := map[int]int{}
	for seed := range uint64(seedCount) {
		countsByMember[f.ChoosePreferred(1, seed)]++
	}
	require.Len(t, countsByMember, lagSiteSize-2)
	for member, count := range countsByMember {
		require.InEpsilon(t, seedCount/(lagSiteSize-2), count, 0.1, "the share of member %d", member)
	}

	f.View.Now += lagLifetime
	f.UpdateRelays(f.View, nil)
	require.Empty(t, f.Lags.ListSlow(f.View.Epoch))
}

func TestNobodyIsSlowUnderProtocol4(t *testing.T) {
	f := newLagFixture(t)
	f.View.Epoch.Parameters.ProtocolVersion = chain.ProtocolV4
	f.Lags.HandleLag(f.View.Now, f.FindMember(lagSiteSize), &wire.Lag{Declared: time.Second})
	require.False(t, f.runTicks(5*time.Second, time.Second, 0))
	require.Empty(t, f.Lags.ListSlow(f.View.Epoch))
	require.Empty(t, f.TakeSent())
}
