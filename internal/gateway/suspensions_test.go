package gateway

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

const suspensionReason = `Notice "17" <a>`

func buildSuspension(member, scope string) governance.Action {
	return governance.Action{Kind: governance.Suspend, Name: member, Scope: scope, Reason: suspensionReason}
}

func TestFeedShowsASuspensionAndItsEnd(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startNetwork(t)
		i := startInstance(t, network, 0)
		waitForChange := func(action governance.Action) eventPage {
			network.CommitVote(t, nil, action)
			startedAt := time.Now()
			page := decodeResponse[eventPage](t, i.requestEvents("now", "wait=60s"), http.StatusOK)
			require.Less(t, time.Since(startedAt), maxWait/2, "the change did not end the wait")
			return page
		}
		suspensions := waitForChange(buildSuspension("firm-002", chain.ScopeDebits)).Suspensions
		require.Len(t, suspensions, 1)
		s := suspensions[0]
		require.Equal(t, []string{"firm-002", "debits", "vote", suspensionReason},
			[]string{s.Member, s.Scope, s.Authority, s.Reason})
		page := startInstance(t, network, 1).requestEvents("", "wait=0s", "Accept", mediaTypeXML)
		require.Contains(t, string(page.body),
			`<Suspension member="firm-002" scope="debits" authority="vote" reason="Notice &#34;17&#34; &lt;a&gt;"`)
		require.Empty(t, waitForChange(governance.Action{Kind: governance.Resume, Name: "firm-002"}).Suspensions)
	})
}

func TestHoldsToASuspendedPayeeAreReleasedOnce(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startNetwork(t)
		payer, payee := startInstance(t, network, 0), startInstance(t, network, 1)
		startInstance(t, network, 0)
		affected, unaffected := buildInput("affected", "1"), buildInput("unaffected", "2")
		unaffected.Credit = "firm-002/account-0"
		decodeResponse[resultView](t, payer.sendPayment(unaffected, "hold=true&wait=1s"), http.StatusAccepted)
		_, responses := sendHold(payer, payee, affected)

		network.CommitVote(t, nil, buildSuspension("firm-001", chain.ScopeAll), buildSuspension("firm-002", chain.ScopeDebits))
		result := decodeResponse[resultView](t, <-responses, http.StatusOK)
		require.Equal(t, []string{statusFailed, "AG11", "the payee is suspended: " + suspensionReason},
			[]string{result.Status, result.ReasonCode, result.ReasonText})
		result = decodeResponse[resultView](t, payer.sendPayment(unaffected, "hold=true&wait=10s"), http.StatusAccepted)
		require.Equal(t, statusHeld, result.Status)
		require.Equal(t, []string{
			"hold incoming affected 1.00 invoice", "release incoming affected 1.00 invoice hold_released AG11",
		}, summarizeEvents(payee.waitForEvents("", 2, "")))
	})
}

func TestStartingInstanceReleasesTheHoldsOfAnEarlierSuspension(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startNetwork(t)
		payer, input := startInstance(t, network, 0), buildInput("affected", "1")
		decodeResponse[resultView](t, payer.sendPayment(input, "hold=true&wait=1s"), http.StatusAccepted)
		payer.stopServing()
		network.CommitVote(t, nil, buildSuspension("firm-001", chain.ScopeCredits))
		response := startInstance(t, network, 0).sendPayment(input, "hold=true")
		require.Equal(t, "AG11", decodeResponse[resultView](t, response, http.StatusOK).ReasonCode)
	})
}

func TestChangeOfSuspensionsBetweenTwoRequestsShortensTheWait(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startNetwork(t)
		i := startInstance(t, network, 0)
		for index, action := range []governance.Action{
			buildSuspension("firm-002", chain.ScopeDebits), {Kind: governance.Resume, Name: "firm-002"},
		} {
			after := decodeResponse[eventPage](t, i.requestEvents("now", "wait=0s"), http.StatusOK).Next
			network.CommitVote(t, nil, action)
			apitest.WaitUntil(t, func() bool {
				suspensions, _ := i.suspensions.WatchSuspensions()
				return len(suspensions) == 1-index
			})
			startedAt := time.Now()
			require.Len(t, decodeResponse[eventPage](t, i.requestEvents(after, "wait=60s"), http.StatusOK).Suspensions, 1-index)
			require.Less(t, time.Since(startedAt), maxWait/2)
		}
	})
}

func TestReleaseThatTheKeyCannotSignIsNotRepeatedAtOnce(t *testing.T) {
	t.Parallel()
	for name, knowsRole := range map[string]bool{"known role": true, "unknown role": false} {
		apitest.RunSubtest(t, name, func(t *testing.T) {
			var rejectCount atomic.Int64
			var rejectIDs sync.Map
			network := apitest.Start(t, apitest.Options{InterceptBatch: func(_ *apitest.Validator, b *chain.Batch) (bool, error) {
				if _, isKnown := rejectIDs.LoadOrStore(b.Operations[0].ID, true); !isKnown &&
					b.Operations[0].Kind == chain.KindReject {
					rejectCount.Add(1)
				}
				return false, nil
			}})
			network.CommitContinuously(100 * time.Millisecond)
			var role atomic.Pointer[chain.KeyRole]
			role.Store(new(chain.KeyRole))
			i := startInstance(t, network, 0, func(config *Config) {
				config.FindKeyRole = func(context.Context, chain.Member) (chain.KeyRole, error) { return *role.Load(), nil }
			})
			setAccounts := func(accounts ...string) {
				if knowsRole {
					role.Store(&chain.KeyRole{Accounts: accounts})
				}
				network.CommitVote(t, nil, governance.Action{
					Kind: governance.SetKeyAccounts, Name: "firm-000", Key: network.Genesis.Firms[0].PaymentKeys[0],
					Accounts: accounts,
				})
			}
			decodeResponse[resultView](t, i.sendPayment(buildInput("held", "1"), "hold=true&wait=1s"), http.StatusAccepted)
			setAccounts("firm-000/other")
			apitest.WaitUntil(t, func() bool { return !knowsRole || len(i.settings.Load().options.KeyRole.Accounts) > 0 })
			network.CommitVote(t, nil, buildSuspension("firm-001", chain.ScopeCredits))
			time.Sleep(5 * minReleaseDelay)
			require.EqualValues(t, map[bool]int{true: 0, false: 3}[knowsRole], rejectCount.Load())
			setAccounts()
			i.waitForHeldAmount("0.00")
		})
	}
}
