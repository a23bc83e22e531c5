package audit

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
)

// forgery changes a copy of a clean record in a way that one check must report.
type forgery struct {
	name, check string
	apply       func(*record)
}

var allForgeries = []forgery{
	{"second block at a height", "one block per height", func(r *record) { r.Sightings[0].Hash[0] ^= 1 }},
	{"wrong parent", "one block per height", func(r *record) { r.Chain[1].Parent[0] ^= 1 }},
	{"invalid proof", "proofs are valid", func(r *record) { r.InvalidProofs = []string{"invalid signature"} }},
	{"lost blocks", "receipts are final", func(r *record) { r.Chain, r.Lookups = r.Chain[:len(r.Chain)/2], nil }},
	{"changed outcome", "receipts are final", func(r *record) {
		findSettled(r).Receipt.Result.Outcome = outcomeRejected
	}},
	{"receipt for other content", "receipts are final", func(r *record) { findSettled(r).Operation.Amount++ }},
	{"lookup with another position", "receipts are final", func(r *record) {
		s := findSettled(r)
		moved := *s.Receipt
		moved.Position.Index++
		r.Lookups = []lookup{{Key: s.Operation.getKey(), Receipt: &moved}}
	}},
	{"forgotten receipt", "receipts are final", func(r *record) {
		s := findSettled(r)
		r.Lookups = []lookup{{Key: s.Operation.getKey(), TipHeight: s.Receipt.Position.Height}}
	}},
	{"lower height", "heights never decrease", func(r *record) {
		read := r.HeightReads[len(r.HeightReads)-1]
		read.Height--
		r.HeightReads = append(r.HeightReads, read)
	}},
	{"uncommitted height", "heights never decrease", func(r *record) {
		r.HeightReads = []heightRead{{Height: uint64(len(r.Chain) + 1)}}
	}},
	{"gap in a stream", "heights never decrease", func(r *record) {
		r.Streams = map[string][]uint64{"stream": {1, 3}}
	}},
	{"execution before submission", "heights never decrease", func(r *record) {
		s := findSettled(r)
		s.KnownHeight = s.Receipt.Position.Height
		r.Submissions = []submission{*s}
	}},
	{"second vote", "no conflicting votes", func(r *record) {
		v := r.Votes[slices.IndexFunc(r.Votes, func(v vote) bool { return v.Source == sourceLog })]
		v.Block = "other"
		r.Votes = append(r.Votes, v)
	}},
	{"certificate against a log", "no conflicting votes", func(r *record) {
		r.Duplicated = nil
		r.Votes = slices.DeleteFunc(r.Votes, func(v vote) bool { return v.Source == sourceDuplicateLog })
		r.Votes[slices.IndexFunc(r.Votes, func(v vote) bool { return v.Source == sourceCertificate })].Block = "other"
	}},
	{"evidence", "no conflicting votes", func(r *record) {
		r.Duplicated, r.EvidenceFirms = nil, []string{r.Genesis.Firms[0].Name}
	}},
	{"stale answer", "no answer from a stale disk", func(r *record) {
		start := r.Starts[len(r.Starts)-1]
		later := start.At.Add(time.Millisecond)
		r.HeightReads = append(r.HeightReads, heightRead{
			"", start.Validator, computeQuorumHeight(r, start.At) - 1, later, later,
		})
	}},
	{"stale vote", "no vote from a stale disk", func(r *record) {
		start := &r.Starts[len(r.Starts)-1]
		start.IsDiskReplaced = true
		r.Votes = []vote{
			{
				Validator: start.Validator, Source: sourceLog, Time: start.At.Add(time.Millisecond),
				Height: computeQuorumHeight(r, start.At),
			},
		}
	}},
	{"vote from a lost log", "no vote from a lost log", func(r *record) {
		v := r.Votes[slices.IndexFunc(r.Votes, func(v vote) bool { return v.Source == sourceLog })]
		r.LostIntervals = []lostInterval{{v.Validator, v.Time.Add(-time.Millisecond), v.Time.Add(time.Millisecond)}}
	}},
	{"wrong payment status", "payment states follow from the chain", func(r *record) {
		s := findSettled(r)
		r.PaymentStateReads = []paymentStateRead{
			{Key: s.Operation.getKey(), Height: s.Receipt.Position.Height, Status: "rejected"},
		}
	}},
	{"release of a payment that is open or paid", "payment states follow from the chain", func(r *record) {
		r.PaymentStateReads = slices.Clone(r.PaymentStateReads)
		for index, read := range r.PaymentStateReads {
			if read.Status == "hold_open" || read.Status == "settled" {
				r.PaymentStateReads[index].Status = "hold_rejected"
			}
		}
	}},
	{"outcome settled of a released hold", "payment states follow from the chain", func(r *record) {
		r.PaymentStateReads = nil
		for key := range listConsumers(r) {
			r.PaymentStateReads = append(r.PaymentStateReads,
				paymentStateRead{Key: key, Height: uint64(len(r.Chain)), Status: statusUnreleased})
		}
	}},
	{"wrong returned amount", "payment states follow from the chain", func(r *record) {
		read := r.PaymentStateReads[0]
		read.ReturnedAmount += 2 * maxAmount
		r.PaymentStateReads = []paymentStateRead{read}
	}},
	{"listed hold that is not open", "lists of holds follow from the chain", func(r *record) {
		r.HoldListReads = []holdListRead{{Firm: "firm-000", Amounts: map[operationKey]int64{{"firm-000", "hold"}: 1}}}
	}},
	{"epoch without a change", "epochs follow from the chain", func(r *record) {
		r.Epochs = append(slices.Clone(r.Epochs), epoch{})
	}},
	{"epoch with other content", "epochs follow from the chain", func(r *record) {
		s := findSettled(r)
		r.Changes = []governanceChange{{Key: s.Operation.getKey(), Currency: currency{"XAA", 3}}}
		r.Epochs = []epoch{{Number: 1, StartHeight: s.Receipt.Position.Height + r.Genesis.PipelineDepth}}
	}},
	{"late receipt", "progress after healing", func(r *record) { r.Recoveries[0].ToReceipt = receiptLimit + 1 }},
	{"late rejoin", "progress after healing", func(r *record) { r.Recoveries[0].ToRejoin = recoveryLimit + 1 }},
	{"permanent refusal", "progress after healing", func(r *record) { r.Submissions[0].Failure = "refused" }},
	{"refusal within the volume", "progress after healing", func(r *record) {
		r.Submissions[0].Failure = "refused"
		r.Submissions[0].IsAtVolume = true
	}},
	{"stranded transfer", "progress after healing", func(r *record) {
		r.Submissions = append(r.Submissions, submission{})
	}},
	{"second settlement", "one outcome per ID", func(r *record) { appendToChain(r, findSettled(r).Operation) }},
	{"settlement after a cancel", "one outcome per ID", func(r *record) {
		for _, consumer := range listConsumers(r) {
			if consumer.Result.Outcome == outcomeCancelled {
				appendToChain(r, consumer.Operation)
				return
			}
		}
	}},
	{"unsubmitted operation", "one outcome per ID", func(r *record) { r.Submissions = nil }},
	{"money in the wrong account", "balances follow from the chain", func(r *record) {
		addToBalance(r, "firm-000/EUR", 1)
		addToBalance(r, "firm-001/EUR", -1)
	}},
	{"created money", "money is conserved", func(r *record) { addToBalance(r, "firm-000/EUR", 1) }},
	{"money in the wrong currency", "money is conserved", func(r *record) {
		addToBalance(r, "firm-000/EUR", 1)
		addToBalance(r, "firm-000/JPY", -1)
	}},
	{"held amount without a hold", "balances follow from the chain", func(r *record) {
		changed := r.BalanceReads[0].Accounts["firm-000/EUR"]
		changed.Held++
		r.BalanceReads[0].Accounts["firm-000/EUR"] = changed
	}},
	{"reject after an accept", "payments keep their invariants", func(r *record) {
		appendCopy(r, kindAccept, func(o *operation) { o.Kind = kindReject })
	}},
	{"excess return", "payments keep their invariants", func(r *record) {
		appendCopy(r, kindReturn, func(o *operation) { o.Amount = o.listEmbedded()[0].Amount })
	}},
	{"leg in two groups", "payments keep their invariants", func(r *record) {
		appendCopy(r, kindGroup, func(*operation) {})
	}},
	{"other balance root", "certified state follows from the chain", func(r *record) {
		r.StateReads = []stateRead{{Height: r.StateReads[0].Height}}
	}},
	{"stale read of an observer", "reads are proven and fresh", func(r *record) {
		r.ObserverReads = []freshRead{{Height: 1, SentAt: time.UnixMilli(r.Chain[0].TimeMs + 1).Add(maxObserverBlockAge)}}
	}},
	{"read that omits a receipt", "reads of the present include every receipt", func(r *record) {
		r.BarrierReads = []barrierRead{{KnownHeight: 2, Height: 1}}
	}},
	{"unproven read", "reads are proven and fresh", func(r *record) {
		r.BalanceReads[0].Height, r.BalanceReads[0].IsUnproven = uint64(len(r.Chain)), true
	}},
	{"missing entry", "entries follow from the chain", func(r *record) {
		read := r.EntryReads[slices.IndexFunc(r.EntryReads, func(read entryRead) bool { return len(read.Entries) > 0 })]
		read.Entries = read.Entries[1:]
		r.EntryReads = []entryRead{read}
	}},
	{"other details", "entries follow from the chain", func(r *record) { r.Plaintexts = nil }},
	{"volume beyond a quota", "quotas bound a member", func(r *record) {
		r.Floods = []flood{{Signer: "flooder", FromHeight: uint64(len(r.Chain)), ToHeight: math.MaxUint64}}
		for id := range byte(3) {
			appendToChain(r, operation{Signer: "flooder"})
			r.Chain[len(r.Chain)-1].Batches[0] = batch{
				ID: hash{id}, Signer: "flooder", OperationCount: 1, ByteCount: floodVolumeBurst,
			}
		}
	}},
	{"second use of a key", "an identifier pays at most once", appendPaymentsWithOneKey},
	{"second use of a key", "one outcome per ID", appendPaymentsWithOneKey},
	{"settlement after a withdraw", "a withdraw has its group's outcome", func(r *record) {
		group := operation{Signer: "firm-000", ID: "forged", Kind: kindGroup}
		appendToChain(r, operation{Kind: kindWithdraw, Payload: string(encoder{}.addString8("firm-000").addOperation(group))})
		r.Chain[len(r.Chain)-1].Results[0].Outcome = outcomeCancelled
		appendToChain(r, group)
	}},
	{"refusal of a current form", "one outcome per ID", refuseLastOperation(reasonObsoleteForm)},
	{"refusal without a daily limit", "one outcome per ID", refuseLastOperation(reasonDailyLimitExceeded)},
	{"payment of a suspended member", "no path moves a suspended member's money", appendSuspendedIssue},
	{"supply that no height had", "scheme reads follow from the chain", func(r *record) {
		r.SchemeReads = []schemeRead{{Topic: "supply EUR", ToHeight: math.MaxUint64, Lines: []string{"-1"}}}
	}},
	{"feed that omits an event", "feeds follow from the chain", func(r *record) {
		r.Feeds = map[string]feed{"forged": {"firm-000", []feedEvent{{Height: uint64(len(r.Chain)), Amount: 1}}}}
	}},
	{"settled without a payment", "gateway results follow from the chain", forgeHubPayment(0, 200, statusSettled)},
	{"failed after a payment", "gateway results follow from the chain", forgeHubPayment(1, 200, statusFailed)},
	{"two payments", "gateway results follow from the chain", forgeHubPayment(2, 200, statusSettled)},
	{"payment after a 503", "gateway results follow from the chain", forgeHubPayment(1, 503, "")},
	{"returns above their original", "gateway results follow from the chain", func(r *record) {
		forgeHubPayment(1, 200, statusSettled)(r)
		r.GatewayPayments[len(r.GatewayPayments)-1].OriginalPosition.Height = 1
	}},
	{"cancel that no hub requested", "one outcome per ID", func(r *record) {
		forgeHubPayment(0, 202, "unknown")(r)
		appendToChain(r, operation{Signer: getOwner(getGatewayDebitAccount()), ID: "forged", Kind: kindCancel,
			CreatedAtMs: time.Now().UnixMilli()})
		r.Chain[len(r.Chain)-1].Results[0] = result{Outcome: outcomeCancelled}
	}},
	{"zero in an ancestry window", "ancestry windows are complete", func(r *record) {
		r.WindowGaps = map[int]uint64{0: 2}
		r.SkippedHeights = map[int]uint64{0: 1, 1: 2}
	}},
	{"no final result", "gateway payments end", forgeHubPayment(0, 202, "unknown")},
	{"censored transfer", "an honest firm is included", func(r *record) {
		r.Attacks = []attack{{Waits: []time.Duration{inclusionLimit + 1}}}
	}},
	{"censor without a block", "the record is complete", func(r *record) { r.Attacks = []attack{{Censors: []int{1}}} }},
	{"crash", "no validator crashes", func(r *record) { r.Crashes = []string{"panic"} }},
	{"no logged votes", "the record is complete", func(r *record) { r.Votes = nil }},
	{"no lookups", "the record is complete", func(r *record) { r.Lookups = nil }},
}

// findSettled returns the first submission that moved money, with a private copy of its receipt.
func findSettled(r *record) *submission {
	s := &r.Submissions[slices.IndexFunc(r.Submissions, func(s submission) bool {
		return s.Receipt != nil && s.Receipt.Result == result{Outcome: outcomeSettled}
	})]
	s.Receipt = new(*s.Receipt)
	return s
}

func appendToChain(r *record, o operation) {
	r.Chain = append(r.Chain, block{header{Height: uint64(len(r.Chain) + 1)}, []operation{o},
		[]result{{Outcome: outcomeSettled}}, []batch{{Signer: o.Signer, OperationCount: 1}}})
}

func appendPaymentsWithOneKey(r *record) {
	for _, id := range []string{"forged-1", "forged-2"} {
		o := operation{Signer: devnet.IssuerName, ID: id, Kind: kindIssue, Credit: "firm-000/EUR", Currency: "EUR",
			Amount: 1, Keys: [2]string{"forged"}, CheckedThroughMs: time.Now().UnixMilli()}
		appendToChain(r, o)
		r.Chain[len(r.Chain)-1].Batches[0].IsVersion2 = true
		r.Submissions = append(r.Submissions, submission{Operation: o})
	}
}

func appendSuspendedIssue(r *record) {
	suspend := action{Kind: "suspend", Name: "firm-000", Suffix: encoder{}.addString8(scopeCredits).addString8("forged")}
	appendToChain(r, operation{Kind: kindGovern, Payload: new(audit).encodeChange(authorVote, []action{suspend}, nil)})
	appendToChain(r, operation{Signer: devnet.IssuerName, Kind: kindIssue, Credit: "firm-000/EUR", Amount: 1})
}

// forgeHubPayment adds a payment that moves money paidCount times, and has one answer.
func forgeHubPayment(paidCount, code int, status string) func(*record) {
	const amount = 3 * gatewayOpeningBalance
	return func(r *record) {
		r.GatewayPayments = append(slices.Clone(r.GatewayPayments),
			gatewayPayment{ID: "forged", Amount: amount, IsRepeated: true})
		r.GatewayAnswers = append(slices.Clone(r.GatewayAnswers), gatewayAnswer{Amount: amount, Code: code, Status: status})
		for range paidCount {
			appendToChain(r, operation{Kind: kindTransfer, Debit: getGatewayDebitAccount(), Credit: gatewayCreditAccount,
				Currency: gatewayCurrency, Amount: amount})
		}
	}
}

func refuseLastOperation(reason uint8) func(*record) {
	return func(r *record) {
		appendToChain(r, findSettled(r).Operation)
		r.Chain[len(r.Chain)-1].Results[0] = result{Outcome: outcomeRefused, Reason: reason}
	}
}

// appendCopy settles the chain's first settled operation of a kind again, under a new ID and after change.
func appendCopy(r *record, kind uint8, change func(*operation)) {
	for _, b := range r.Chain {
		for index, o := range b.Operations {
			if o.Kind == kind && b.Results[index] == (result{Outcome: outcomeSettled}) {
				o.ID = "forged"
				change(&o)
				appendToChain(r, o)
				return
			}
		}
	}
}

func addToBalance(r *record, name string, amount int64) {
	changed := r.BalanceReads[0].Accounts[name]
	changed.Balance += amount
	r.BalanceReads[0].Accounts[name] = changed
}

// copyRecord copies the parts of r that a forgery modifies in place.
func copyRecord(r record) *record {
	r.Chain, r.Sightings, r.Submissions = slices.Clone(r.Chain), slices.Clone(r.Sightings), slices.Clone(r.Submissions)
	r.HeightReads, r.BalanceReads, r.Starts = slices.Clone(r.HeightReads), slices.Clone(r.BalanceReads),
		slices.Clone(r.Starts)
	r.Votes, r.Recoveries = slices.Clone(r.Votes), slices.Clone(r.Recoveries)
	r.BalanceReads = slices.DeleteFunc(r.BalanceReads, func(read balanceRead) bool { return read.Owner != "" })
	r.BalanceReads[0].Accounts = maps.Clone(r.BalanceReads[0].Accounts)
	return &r
}

// sampledForgeryCount bounds the time for a large record, which each forgery copies and replays.
const sampledForgeryCount = 6

// requireForgeriesDetected shows that every check can fail. Without -forgeries, the seed selects a sample.
func requireForgeriesDetected(t *testing.T, clean record) {
	untested := maps.Clone(allChecks)
	for _, f := range allForgeries {
		delete(untested, f.check)
	}
	require.Empty(t, untested, "checks without a forgery")
	indexes := rand.New(rand.NewPCG(*seed, 6)).Perm(len(allForgeries))
	if !*shouldForge {
		indexes = indexes[:sampledForgeryCount]
	}
	for _, index := range indexes {
		f := allForgeries[index]
		tampered := copyRecord(clean)
		f.apply(tampered)
		require.NotEmpty(t, listViolations(tampered, f.check), "check %q missed the forgery %q", f.check, f.name)
	}
}

// requireChangedReceiptsRefused shows that the proof verifier covers every byte of a receipt.
func requireChangedReceiptsRefused(t *testing.T, verifier *proofVerifier, encoded []byte) {
	_, err := verifier.verifyReceipt(encoded)
	require.NoError(t, err)
	for offset := range encoded {
		changed := slices.Clone(encoded)
		changed[offset] ^= 1
		_, err := verifier.verifyReceipt(changed)
		require.Error(t, err, "receipt with a changed byte at offset %d", offset)
	}
}
