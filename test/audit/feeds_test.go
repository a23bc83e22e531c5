package audit

import (
	"slices"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
)

// feed holds credits and debits from genesis on, as a statement has them or a reader that resumes by cursor got them.
type feed struct {
	Owner  string // A member, or one of its accounts.
	Events []feedEvent
}

type feedEvent struct {
	Height  uint64
	Account string
	Amount  int64
	Balance *int64 // The account's after the event, if the feed states it.
}

func (a *audit) addFeedEvents(name, owner string, events ...feedEvent) {
	a.update(func(r *record) { r.Feeds[name] = feed{owner, append(r.Feeds[name].Events, events...)} })
}

// waitForFeed credits firm, and asserts that the feed delivers that event or a later one, unless it met a pruned block.
func (a *audit) waitForFeed(name, firm string) {
	o := operation{Signer: devnet.IssuerName, ID: "end of " + name, Kind: kindIssue, CreatedAtMs: time.Now().UnixMilli(),
		Credit: firm + "/EUR", Currency: "EUR", Amount: 1}
	height := a.getKnownHeight()
	for start := time.Now(); time.Since(start) < recoveryLimit; {
		if answer := <-a.submitBySDK(o); answer.Receipt != nil {
			break
		}
	}
	assert.Eventually(a.t, func() (hasEnded bool) {
		a.update(func(r *record) {
			events := r.Feeds[name].Events
			hasEnded = len(events) > 0 && events[len(events)-1].Height > height ||
				slices.Contains(r.PrunedFeeds, name) && time.Since(time.UnixMilli(r.Chain[0].TimeMs)) > *idRetention
		})
		return hasEnded
	}, recoveryLimit, 50*time.Millisecond, "the feed of the %s has no event above height %d", name, height)
}

// listExpectedEvents returns the model's events for the owner of each feed.
func listExpectedEvents(r *record) map[string][]feedEvent {
	events := map[string][]feedEvent{}
	for _, f := range r.Feeds {
		events[f.Owner] = nil
	}
	model, balances := newLedgerModel(r), map[string]int64{}
	for _, opening := range r.Genesis.Accounts {
		balances[opening.Account] = opening.Balance
	}
	for _, b := range r.Chain {
		model.executeBlock(b)
		for _, e := range model.entries {
			balances[e.Account] += e.Amount
			for _, owner := range []string{e.Account, getOwner(e.Account)} {
				if earlier, isRead := events[owner]; isRead {
					events[owner] = append(earlier, feedEvent{b.Height, e.Account, e.Amount, new(balances[e.Account])})
				}
			}
		}
	}
	return events
}

// checkFeeds reports the first event of each feed that is not the model's next entry.
func checkFeeds(r *record, report reporter) {
	expectedEvents := listExpectedEvents(r)
	for name, f := range r.Feeds {
		expected := expectedEvents[f.Owner]
		for index, actual := range f.Events {
			if index == len(expected) {
				report("event %d of the %s is %+v, expected none", index, name, actual)
				break
			}
			next := expected[index]
			if actual.Balance == nil {
				actual.Balance = next.Balance
			}
			if actual.Height != next.Height || actual.Account != next.Account || actual.Amount != next.Amount ||
				*actual.Balance != *next.Balance {
				report("event %d of the %s is %+v with the balance %d, expected %+v with %d",
					index, name, actual, *actual.Balance, next, *next.Balance)
				break
			}
		}
	}
}
