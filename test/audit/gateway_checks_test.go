package audit

import (
	"net/http"
	"slices"
	"strings"
	"time"
)

// The final values of a gateway's status.
const (
	statusSettled = "settled"
	statusFailed  = "failed"
)

// gatewayPayment is one payment of the hub. No other has its amount; one other may have its ID.
type gatewayPayment struct {
	ID, UETR            string
	Amount, ExpiresAtMs int64
	CreatedAt           time.Time
	// OriginalID and OriginalPosition name the received payment of originalAmount that a pacs.004 returns in part.
	OriginalID        string
	OriginalPosition  position
	IsMessage, IsHold bool
	IsRepeated        bool // Otherwise the hub sends one request, whatever its result.
}

// gatewayAnswer is the response to a request for the payment with Amount. Code is 0 if none arrived.
type gatewayAnswer struct {
	Amount              int64
	Code                int
	At                  time.Time
	Status, Text        string
	IsPossibleDuplicate bool
	Receipts            []receipt
}

// gatewaySearch is a search for a payment whose status was settled before it.
type gatewaySearch struct {
	ID       string
	IsListed bool
}

func (a gatewayAnswer) isFinal() bool { return a.Status == statusSettled || a.Status == statusFailed }

func (a gatewayAnswer) isClientError() bool { return a.Code/100 == 4 }

func (a gatewayAnswer) endsRetries() bool {
	return a.isFinal() || a.IsPossibleDuplicate || a.isClientError()
}

func (p gatewayPayment) isReturn() bool { return p.OriginalPosition.Height > 0 }

// findGatewayPayment returns the transfer, hold, leg or return of the hub that o is or embeds.
func findGatewayPayment(o operation) (payment operation, found bool) {
	payment = append(o.listEmbedded(), o)[0]
	if o.Kind == kindReturn {
		o.Debit, o.Credit, o.Currency = payment.Credit, payment.Debit, payment.Currency
		payment = o
	}
	return payment, payment.Currency == gatewayCurrency && payment.Signer != gatewayPayee
}

// isFromGateway reports whether a gateway may have built o. hubRequests.isRequested decides whether it had a reason.
func isFromGateway(r *record, o operation) bool {
	_, found := findGatewayPayment(o)
	isRelease := o.Kind == kindReject && o.Signer == gatewayPayee && o.listEmbedded()[0].Signer == gatewayPayee
	return len(r.GatewayPayments) > 0 && (found || isRelease || o.Signer == getOwner(getGatewayDebitAccount()))
}

// holdDecision is a hub's request to accept or reject the hold with Amount. Kind is the kind of that operation.
type holdDecision struct {
	Amount int64
	Kind   uint8
}

// hubRequests holds everything that the hubs have asked of their gateways.
type hubRequests struct {
	paymentsByAmount map[int64]gatewayPayment
	isUETR           map[string]bool
	isDecided        map[holdDecision]bool
}

func indexHubRequests(r *record) hubRequests {
	requests := hubRequests{map[int64]gatewayPayment{}, map[string]bool{}, map[holdDecision]bool{}}
	for _, p := range r.GatewayPayments {
		requests.paymentsByAmount[p.Amount] = p
		requests.isUETR[p.UETR] = true
	}
	for _, decision := range r.HoldDecisions {
		requests.isDecided[decision] = true
	}
	return requests
}

// isRequested reports whether the manual lets a gateway build o for one of the requests.
func (h hubRequests) isRequested(o operation) bool {
	payment, found := findGatewayPayment(o)
	p, isSent := h.paymentsByAmount[payment.Amount]
	isPayment := found && isSent && o.Signer == getOwner(getGatewayDebitAccount())
	switch o.Kind {
	case kindTransfer: // A return becomes a transfer once the ledger has forgotten its original.
		return isPayment && !p.IsHold && p.ExpiresAtMs == 0
	case kindHold:
		return isPayment && p.IsHold
	case kindGroup:
		return isPayment && !p.IsHold && p.ExpiresAtMs > 0 && len(o.listLegs()) == 1
	case kindReturn:
		return isPayment && p.isReturn()
	case kindAccept, kindReject:
		// A gateway releases its own holds unasked. The model lets that succeed only while the payee is suspended.
		isRelease := o.Kind == kindReject && o.Signer == o.listEmbedded()[0].Signer
		return isRelease || found && o.Signer == gatewayPayee && h.isDecided[holdDecision{payment.Amount, o.Kind}]
	case kindCancel: // It binds a further identifier of a message, and is never under an ID that the hub has chosen.
		return h.isUETR[o.ID] || slices.ContainsFunc([]string{"key-", "ref-"}, func(prefix string) bool {
			return strings.HasPrefix(o.ID, prefix)
		})
	}
	return false
}

// gatewayHistory is what the chain and the hub have of one payment.
type gatewayHistory struct {
	gatewayPayment
	answers     []gatewayAnswer
	isSubmitted bool
	paidTimesMs []int64
}

func listGatewayHistories(r *record, report reporter) map[int64]*gatewayHistory {
	histories := map[int64]*gatewayHistory{}
	for _, p := range r.GatewayPayments {
		histories[p.Amount] = &gatewayHistory{gatewayPayment: p}
	}
	for _, answer := range r.GatewayAnswers {
		if h := histories[answer.Amount]; h != nil {
			h.answers = append(h.answers, answer)
		}
	}
	for _, b := range r.Chain {
		for index, o := range b.Operations {
			payment, found := findGatewayPayment(o)
			if !found {
				continue
			}
			h := histories[payment.Amount]
			if h == nil || payment.Debit != getGatewayDebitAccount() || payment.Credit != gatewayCreditAccount {
				report("block %d holds %v, which the hub has not sent", b.Height, payment)
				continue
			}
			h.isSubmitted = true
			if b.Results[index].isApplied() && o.Kind != kindHold && o.Kind != kindReject {
				h.paidTimesMs = append(h.paidTimesMs, b.TimeMs)
			}
		}
	}
	return histories
}

// checkGatewayResults compares every status with the chain's own results.
func checkGatewayResults(r *record, report reporter) {
	paidCounts, returnedAmounts := map[string]int{}, map[position]int64{}
	for _, h := range listGatewayHistories(r, report) {
		isPaid := len(h.paidTimesMs) > 0
		if paidCounts[h.ID] += len(h.paidTimesMs); isPaid && paidCounts[h.ID] > 1 {
			report("the hub's ID %s has paid %d times", h.ID, paidCounts[h.ID])
		}
		if isPaid && h.isReturn() {
			if returnedAmounts[h.OriginalPosition] += h.Amount; returnedAmounts[h.OriginalPosition] > originalAmount {
				report("the hub has returned %d of the payment at %v", returnedAmounts[h.OriginalPosition], h.OriginalPosition)
			}
		}
		if isPaid && h.ExpiresAtMs > 0 && h.paidTimesMs[0] >= h.ExpiresAtMs {
			report("%+v paid at %d, after its deadline", h.gatewayPayment, h.paidTimesMs[0])
		}
		if h.isSubmitted && !slices.ContainsFunc(h.answers, func(a gatewayAnswer) bool {
			return !a.isClientError() && a.Code != http.StatusServiceUnavailable
		}) {
			report("the chain holds %+v, although every response says that nothing was submitted", h.gatewayPayment)
		}
		for _, a := range h.answers {
			if a.isFinal() && isPaid != (a.Status == statusSettled) || a.isFinal() != (a.Code == http.StatusOK) {
				report("%+v, which paid %d times, got at %s: %d %s",
					h.gatewayPayment, len(h.paidTimesMs), formatTime(a.At), a.Code, a.Text)
			}
			for _, stated := range a.Receipts {
				if !isInChain(r, stated) {
					report("the gateway's receipt %+v is not in the blocks that validators served", stated)
				}
			}
		}
	}
	for _, search := range r.GatewaySearches {
		if !search.IsListed {
			report("a search for %s did not list it as settled, after that result", search.ID)
		}
	}
}

// checkGatewayProgress reports a repeated payment without a final result, unless another one has used its ID, the
// ledger no longer takes its creation time, or it is a return that the gateway has declined.
func checkGatewayProgress(r *record, report reporter) {
	retention, _ := time.ParseDuration(r.Genesis.Parameters.IDRetention) // The validators have accepted it.
	paymentCounts := map[string]int{}
	for _, p := range r.GatewayPayments {
		paymentCounts[p.ID]++
	}
	for _, h := range listGatewayHistories(r, func(string, ...any) {}) {
		isUnpaidReturn := h.isReturn() && len(h.paidTimesMs) == 0
		if !h.IsRepeated || slices.ContainsFunc(h.answers, func(a gatewayAnswer) bool {
			return a.isFinal() || a.IsPossibleDuplicate && (paymentCounts[h.ID] > 1 || isUnpaidReturn) ||
				a.isClientError() && len(h.paidTimesMs) == 0 && (a.At.Sub(h.CreatedAt) > retention || isUnpaidReturn)
		}) {
			continue
		}
		var last gatewayAnswer
		if len(h.answers) > 0 {
			last = h.answers[len(h.answers)-1]
		}
		report("%+v has no final result after %d requests; last at %s: %d %s",
			h.gatewayPayment, len(h.answers), formatTime(last.At), last.Code, last.Text)
	}
}
