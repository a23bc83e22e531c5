package audit

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"time"
)

func listMissingObservations(r *record) []string {
	counts := countObservations(r)
	names := []string{"settled", "rejected", "cancelled", "conflict", "repeats", "issues", "redemptions",
		"lookups", "balance reads", "height reads", "streamed blocks", "starts", "holds", "accepts", "rejects",
		"returns",
		"groups", "approved", "encrypted", "reads with open holds", "state reads", "fresh reads", "entries",
		"hold_not_open", "expired", "return_exceeds_original", "key_limit_exceeded", "approval_required",
		"state settled", "daily_limit_exceeded",
		"hold_opened", "duplicate", "history_not_checked", "id_time_mismatch", "withdrawn",
		"withdraw cancelled", "withdraw settled", "batches of version 1", "barrier reads",
		"freshness proofs", "mountain range proofs", "bytes of a receipt of version 2",
		"scheme reads", "messages", "suspended transfers", "suspended holds", "suspended accepts", "suspended returns",
		"suspended groups", "suspended issues", "suspended redemptions", "account_not_permitted", "obsolete_form",
	}
	if *typeScriptDirectory != "" {
		names = append(names, "receipts of the "+viaTypeScript, "balance reads of the "+viaTypeScript)
	}
	if len(r.GatewayPayments) > 0 {
		names = append(names, "gateway settled", "gateway failed", "gateway searches", "gateway returns", "feed events")
	}
	return slices.DeleteFunc(names, func(name string) bool { return counts[name] > 0 })
}

// checkCompleteness fails a run in which another check would pass for lack of input.
func checkCompleteness(r *record, report reporter) {
	for _, name := range listMissingObservations(r) {
		report("the record has no %s", name)
	}
	if len(r.Floods) > 0 && countObservations(r)["flood held back"] == 0 {
		report("no flood exceeded its quota")
	}
	for _, a := range r.Attacks {
		if blockCount, victimBatchCount := countCensoredBlocks(r, a); len(a.Censors) > 0 &&
			(blockCount == 0 || victimBatchCount > 0) {
			report("the censors %v proposed %d blocks, with %d batches of the victim", a.Censors, blockCount, victimBatchCount)
		}
	}
	if len(r.ObserverKeys) > 0 && len(r.ObserverReads) == 0 {
		report("no observer answered")
	}
	hasLoggedVote := map[int]bool{}
	for _, v := range r.Votes {
		hasLoggedVote[v.Validator] = hasLoggedVote[v.Validator] || v.Source == sourceLog
	}
	for index, firm := range r.Genesis.Firms {
		if !hasLoggedVote[index] {
			report("the log of %s has no vote", firm.Name)
		}
	}
}

func countObservations(r *record) map[string]int {
	counts := map[string]int{"blocks": len(r.Chain), "submissions": len(r.Submissions), "lookups": len(r.Lookups),
		"balance reads": len(r.BalanceReads), "height reads": len(r.HeightReads), "starts": len(r.Starts),
		"votes": len(r.Votes), "episodes": len(r.Recoveries), "evidence": len(r.EvidenceFirms),
		"state reads": len(r.StateReads), "fresh reads": len(r.FreshReads),
		"barrier reads": len(r.BarrierReads), "freshness proofs": r.FreshnessProofCount,
		"mountain range proofs": r.MountainRangeProofCount, "bytes of a receipt of version 2": len(r.MountainRangeReceipt),
		"scheme reads": len(r.SchemeReads), "gateway searches": len(r.GatewaySearches),
		"observer reads": len(r.ObserverReads), "chained precommits": countChainedPrecommits(r)}
	for _, v := range r.Votes {
		if v.Source == sourceDuplicateLog {
			counts["votes of second processes"]++
		}
	}
	for _, b := range r.Chain {
		for index, o := range b.Operations {
			if !b.Results[index].isApplied() || !isFromGateway(r, o) {
				continue
			}
			if o.Kind == kindTransfer && o.Amount >= minReturnAmount && o.Amount < originalAmount {
				counts["gateway late returns"]++
			} else if o.Kind == kindReturn {
				counts["gateway returns"]++
			}
		}
		for _, next := range b.Batches {
			if !next.IsVersion2 {
				counts["batches of version 1"]++
			}
		}
	}
	for _, a := range r.Attacks {
		blockCount, _ := countCensoredBlocks(r, a)
		counts["censored blocks"] += blockCount
		counts["transfers under attack"] += len(a.Waits)
	}
	consumers := listConsumers(r)
	for _, s := range r.Submissions {
		if _, isExecuted := consumers[s.Operation.getKey()]; s.IsFlood && isExecuted {
			counts["flood executed"]++
		} else if s.IsFlood {
			counts["flood held back"]++
		}
	}
	for _, read := range r.EntryReads {
		counts["entries"] += len(read.Entries)
	}
	for _, answer := range r.GatewayAnswers {
		counts["gateway "+cmp.Or(answer.Status, strconv.Itoa(answer.Code))]++
	}
	for _, f := range r.Feeds {
		counts["feed events"] += len(f.Events)
	}
	for _, read := range r.BalanceReads {
		if read.Via == viaTypeScript {
			counts["balance reads of the "+viaTypeScript]++
		}
		if slices.ContainsFunc(slices.Collect(maps.Values(read.Accounts)), func(a account) bool { return a.Held > 0 }) {
			counts["reads with open holds"]++
		}
	}
	for _, heights := range r.Streams {
		counts["streamed blocks"] += len(heights)
	}
	for _, read := range r.PaymentStateReads {
		counts["state "+read.Status]++
	}
	for _, read := range r.HoldListReads {
		counts["listed holds"] += len(read.Amounts)
	}
	for _, s := range r.Submissions {
		if s.Receipt == nil {
			counts["unknown"]++
			continue
		}
		counts[outcomeNames[s.Receipt.Result.Outcome]]++
		if s.Via == viaTypeScript {
			counts["receipts of the "+viaTypeScript]++
		}
		if s.Operation.Kind == kindWithdraw {
			counts["withdraw "+outcomeNames[s.Receipt.Result.Outcome]]++
		}
		if s.Receipt.Result.Original.Height > 0 {
			counts["repeats"]++
			continue
		}
		counts[reasonNames[s.Receipt.Result.Reason]]++
		if reason := s.Receipt.Result.Reason; reason == reasonPayerSuspended || reason == reasonPayeeSuspended {
			counts["suspended "+settledKindNames[s.Operation.Kind]]++
		}
		if s.Receipt.Result.isApplied() {
			counts[settledKindNames[s.Operation.Kind]]++
			if s.Operation.IsEncrypted {
				counts["encrypted"]++
			}
			if s.Operation.Approvals != "" {
				counts["approved"]++
			}
		}
	}
	delete(counts, "")
	return counts
}

var outcomeNames = []string{"", "settled", "rejected", "cancelled", "conflict", "refused",
	outcomeHoldOpened: "hold_opened", outcomeDuplicate: "duplicate"}

var settledKindNames = map[uint8]string{kindIssue: "issues", kindRedeem: "redemptions", kindHold: "holds",
	kindAccept: "accepts", kindReject: "rejects", kindReturn: "returns", kindGroup: "groups",
	kindTransfer: "transfers", kindMessage: "messages", kindGovern: "changes"}

var reasonNames = map[uint8]string{reasonHoldRequired: "hold_required", reasonHoldNotOpen: "hold_not_open",
	reasonExpired: "expired", reasonUnknownOriginal: "unknown_original", reasonReturnLimit: "return_limit",
	reasonReturnExceedsOriginal: "return_exceeds_original", reasonLegIDUsed: "leg_id_used",
	reasonKeyLimitExceeded: "key_limit_exceeded", reasonApprovalRequired: "approval_required",
	reasonInvalidApproval: "invalid_approval", reasonHoldAccepted: "hold_accepted", reasonHoldRejected: "hold_rejected",
	reasonWithdrawn: "withdrawn", reasonObsoleteForm: "obsolete_form",
	reasonDailyLimitExceeded: "daily_limit_exceeded", reasonHistoryNotChecked: "history_not_checked",
	reasonIDTimeMismatch: "id_time_mismatch", reasonAccountNotPermitted: "account_not_permitted",
	reasonChangeApplied: "change_applied", reasonInsufficientApproval: "insufficient_approval",
	reasonInvalidChange: "invalid_change"}

// countChainedPrecommits counts the precommits that were logged before a quorum had logged those of the height below.
func countChainedPrecommits(r *record) (count int) {
	precommits := slices.DeleteFunc(slices.Clone(r.Votes), func(v vote) bool {
		return v.Source != sourceLog || v.Step != "precommit" || v.Round > 0 || v.Validator >= len(r.Genesis.Firms)
	})
	slices.SortStableFunc(precommits, func(a, b vote) int { return a.Time.Compare(b.Time) })
	stakes := map[uint64]uint64{0: r.Genesis.getTotalStake()}
	for _, v := range precommits {
		if !r.Genesis.isQuorum(stakes[v.Height-1]) {
			count++
		}
		stakes[v.Height] += r.Genesis.Firms[v.Validator].Stake
	}
	return count
}

// waitForObservations continues the load of a short or slow run until the record is complete, or for recoveryLimit.
func (a *audit) waitForObservations() {
	for start, isComplete := time.Now(), false; !isComplete && time.Since(start) < recoveryLimit; {
		time.Sleep(100 * time.Millisecond)
		a.update(func(r *record) { isComplete = len(listMissingObservations(r)) == 0 })
	}
}
