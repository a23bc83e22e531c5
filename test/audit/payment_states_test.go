package audit

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wickerline/wickerline/client"
)

// paymentStateRead is an answer of the SDK's GetPaymentState.
type paymentStateRead struct {
	Key                   operationKey
	Height                uint64
	Status                string
	ReturnedAmount        int64
	IsReturnedAmountExact bool
}

// holdListRead holds the amounts of all unexpired open holds that Firm pays or, with IsIncoming, receives.
type holdListRead struct {
	Firm       string
	IsIncoming bool
	Height     uint64
	Amounts    map[operationKey]int64
}

// pickPayment returns an earlier operation. It prefers holds, and the originals of answers and returns.
func (a *audit) pickPayment(random *rand.Rand) (o operation) {
	const maxDrawCount = 20
	for range maxDrawCount {
		switch o = a.pickSubmitted(random); o.Kind {
		case kindHold:
			return o
		case kindAccept, kindReject, kindReturn:
			return o.listEmbedded()[0]
		}
	}
	return o
}

func (a *reader) pollPaymentStates(ctx context.Context, random *rand.Rand) {
	for sleepFor(ctx, 20*time.Millisecond) {
		firm, o := a.pickFirm(random), a.pickPayment(random)
		sdk := a.clients[firm].sdk
		state, err := sdk.GetPaymentState(ctx, client.LookupKey{Signer: o.Signer, ID: o.ID, CreatedAtMs: o.CreatedAtMs})
		if err == nil {
			addEntry(&a.recorder, &a.record.PaymentStateReads, paymentStateRead{
				o.getKey(), state.Height, state.Status.String(), state.ReturnedAmount, state.IsReturnedAmountExact,
			})
		}
		query := client.HoldQuery{Firm: firm, IsIncoming: random.IntN(2) == 0}
		page, err := sdk.ListHolds(ctx, query)
		if err != nil || !page.IsLast || page.MayOmitHolds {
			continue
		}
		read := holdListRead{firm, query.IsIncoming, page.Height, map[operationKey]int64{}}
		for _, hold := range page.Holds {
			if hold.ExpiresAtMs > page.TimeMs {
				read.Amounts[operationKey{getOwner(hold.Debit), hold.ID}] = hold.Amount
			}
		}
		addEntry(&a.recorder, &a.record.HoldListReads, read)
	}
}

// statusUnreleased is the Status of a paymentStateRead that stands for a receipt with the outcome settled.
const statusUnreleased = "unreleased"

// recordSettlement records the outcome settled of a hold or a cancel as a statement about startHeight, the client's
// verified height before the call.
func (a *audit) recordSettlement(r *client.Receipt, startHeight uint64) {
	kind := r.Operation.Kind
	if r.Result.Outcome == client.OutcomeSettled && (kind == client.KindHold || kind == client.KindCancel) {
		addEntry(&a.recorder, &a.record.PaymentStateReads,
			paymentStateRead{Key: operationKey{r.Signer, r.Operation.ID}, Status: statusUnreleased, Height: startHeight})
	}
}

// listAllowedStatuses returns the true status of the ID that consumer consumed, and hold_ended where the ledger may
// lack the record of a hold's end.
func (m *ledgerModel) listAllowedStatuses(consumer receipt) (statuses []string) {
	hold := consumer.Operation
	if consumer.Result.Outcome != outcomeSettled || hold.Kind != kindHold {
		return []string{outcomeNames[consumer.Result.Outcome]}
	}
	if m.openHolds[hold] {
		return []string{"hold_open"}
	}
	end, isRecorded := m.holdEnds[hold]
	if m.isTooOld(end.timeMs) {
		statuses = []string{"hold_ended"}
	}
	switch {
	case !isRecorded:
		return append(statuses, "hold_rejected", "hold_expired")
	case end.reason == reasonExpired:
		return append(statuses, "hold_expired")
	}
	return append(statuses, reasonNames[end.reason])
}

func checkPaymentStates(r *record, report reporter) {
	getHeight := func(read paymentStateRead) uint64 { return read.Height }
	replayChain(r, r.PaymentStateReads, getHeight, func(read paymentStateRead, model *ledgerModel) {
		consumer, _ := model.findOriginal(read.Key)
		allowed := model.listAllowedStatuses(consumer)
		if !slices.Contains(allowed, "hold_rejected") && !slices.Contains(allowed, "hold_expired") {
			allowed = append(allowed, statusUnreleased)
		}
		if model.isBoundByRepeat[read.Key] && read.Status != statusUnreleased {
			allowed = []string{"duplicate"}
			consumer = receipt{}
		}
		if !slices.Contains(allowed, read.Status) {
			report("%v has status %s at height %d, expected one of %q", read.Key, read.Status, read.Height, allowed)
		}
		var expected int64
		if payment := model.returnable[consumer.Operation]; payment != nil {
			expected = payment.returnedAmount
		}
		if read.ReturnedAmount > expected || read.IsReturnedAmountExact && read.ReturnedAmount != expected {
			report("payment state %+v, expected a returned amount of %d", read, expected)
		}
	})
}

func checkHoldLists(r *record, report reporter) {
	getHeight := func(read holdListRead) uint64 { return read.Height }
	replayChain(r, r.HoldListReads, getHeight, func(read holdListRead, model *ledgerModel) {
		expected := map[operationKey]int64{}
		for hold := range model.openHolds {
			if !read.IsIncoming && hold.Signer == read.Firm || read.IsIncoming && getOwner(hold.Credit) == read.Firm {
				expected[hold.getKey()] = hold.Amount
			}
		}
		if !maps.Equal(read.Amounts, expected) {
			report("list of holds %+v, expected the amounts %v", read, expected)
		}
	})
}
