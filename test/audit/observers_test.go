package audit

import (
	"context"
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// maxObserverBlockAge is the age of its latest block above which an observer refuses reads; see
// docs/operators/observers.md.
const maxObserverBlockAge = 5 * time.Second

// getNode takes a node index, in which the observers follow the validators and the candidate.
func (a *audit) getNode(index int) *devnet.Validator {
	if count := len(a.network.Validators); index >= count {
		return a.network.ObserverNodes[index-count]
	}
	return a.network.Validators[index]
}

// getObserverRoute returns an observer's node index, and the HTTP client of a firm in its site.
func (a *audit) getObserverRoute(observerIndex int) (int, *httpClient) {
	site := a.network.Observers[observerIndex].Site
	return len(a.network.Validators) + observerIndex,
		a.getLocalClient(slices.IndexFunc(a.members, func(m *devnet.Member) bool { return m.Site == site }))
}

// admitObservers votes for the observers, and starts them.
func (a *audit) admitObservers() {
	a.changeMutex.Lock()
	defer a.changeMutex.Unlock()
	for _, observer := range a.network.ObserverNodes {
		key, err := readKeyFile(getConsensusKeyPath(observer))
		require.NoError(a.t, err)
		publicKey := key.Public().(ed25519.PublicKey)
		a.update(func(r *record) { r.ObserverKeys = append(r.ObserverKeys, publicKey) })
		a.submitChange([]action{
			{Kind: "admit_observer", Name: observer.Name, Site: observer.Site, Suffix: encoder(publicKey)},
		}, key)
	}
	a.startObservers()
}

// startObservers starts those that a kill of all has ended, and waits until every observer is ready.
func (a *audit) startObservers() {
	for _, observer := range a.network.ObserverNodes {
		assert.NoError(a.t, observer.Start())
	}
	for _, observer := range a.network.ObserverNodes {
		assert.NoError(a.t, a.network.WaitUntilReady(devnettest.NewContext(a.t), observer))
	}
}

// disruptObserver pauses, kills or wipes a random observer.
func (i *injection) disruptObserver() {
	observer, choice := i.network.ObserverNodes[i.random.IntN(len(i.network.ObserverNodes))], i.random.IntN(3)
	i.observerMutex.Lock()
	defer i.observerMutex.Unlock()
	i.logEvent("%s %s", []string{"pausing", "killing", "wiping"}[choice], observer.Name)
	if choice == 0 {
		assert.NoError(i.t, observer.Pause())
		time.Sleep(maxObserverBlockAge + *faultDuration)
		assert.NoError(i.t, observer.Resume())
		return
	}
	assert.NoError(i.t, observer.Kill())
	if choice == 2 {
		assert.NoError(i.t, observer.Wipe())
	}
	i.sleepUpTo(*faultDuration)
	assert.NoError(i.t, observer.Start())
}

// pollObserver reads without min_height, so that only the observer prevents a stale answer.
func (a *reader) pollObserver(ctx context.Context, random *rand.Rand, observerIndex int) {
	node, c := a.getObserverRoute(observerIndex)
	for sleepFor(ctx, 20*time.Millisecond) {
		sentAt := time.Now()
		recordHeight := a.beginBarrierRead(describeRoute(node))
		if height, err := c.readBalances(ctx, node, 0); err == nil {
			recordHeight(height)
			addEntry(&a.recorder, &a.record.ObserverReads, freshRead{describeRoute(node), height, sentAt})
			_, _ = c.readStateRoots(ctx, node, height)
			_, _ = c.lookUpOperation(ctx, node, a.pickSubmitted(random), height)
			_, _ = c.fetchBlock(ctx, node, height)
		}
	}
}
