package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// reporter receives one violation.
type reporter func(format string, arguments ...any)

var allChecks = map[string]func(*record, reporter){
	"one block per height":                       checkAgreement,
	"proofs are valid":                           checkProofs,
	"receipts are final":                         checkReceipts,
	"heights never decrease":                     checkHeights,
	"no conflicting votes":                       checkVotes,
	"no answer from a stale disk":                checkStaleAnswers,
	"no vote from a stale disk":                  checkStaleVotes,
	"no vote from a lost log":                    checkLostVotes,
	"epochs follow from the chain":               checkEpochs,
	"progress after healing":                     checkProgress,
	"one outcome per ID":                         checkOutcomes,
	"balances follow from the chain":             checkBalances,
	"money is conserved":                         checkConservation,
	"certified state follows from the chain":     checkStateRoots,
	"reads are proven and fresh":                 checkReadsOfPresent,
	"reads of the present include every receipt": checkReadBarrier,
	"entries follow from the chain":              checkEntries,
	"payments keep their invariants":             checkPaymentInvariants,
	"payment states follow from the chain":       checkPaymentStates,
	"lists of holds follow from the chain":       checkHoldLists,
	"quotas bound a member":                      checkQuotas,
	"an identifier pays at most once":            checkIdentifiers,
	"a withdraw has its group's outcome":         checkWithdrawals,
	"no path moves a suspended member's money":   checkSuspensions,
	"scheme reads follow from the chain":         checkSchemeReads,
	"feeds follow from the chain":                checkFeeds,
	"gateway results follow from the chain":      checkGatewayResults,
	"gateway payments end":                       checkGatewayProgress,
	"an honest firm is included":                 checkInclusion,
	"ancestry windows are complete":              checkAncestryWindows,
	"no validator crashes":                       checkCrashes,
	"the record is complete":                     checkCompleteness,
}

func listViolations(r *record, check string) (violations []string) {
	allChecks[check](r, func(format string, arguments ...any) {
		violations = append(violations, fmt.Sprintf(format, arguments...))
	})
	return violations
}

func (b block) getReceipt(index int) receipt {
	return receipt{b.Operations[index].getContent(), b.Results[index], position{b.Height, index}, b.Hash}
}

// listConsumers returns the first receipt in the chain that consumed each identifier. For a leg, that is its group's.
func listConsumers(r *record) map[operationKey]receipt {
	consumers := map[operationKey]receipt{}
	for _, b := range r.Chain {
		for index, o := range b.Operations {
			actual := b.Results[index]
			_, isConsumed := consumers[o.getKey()]
			concernsGroup := o.Kind == kindWithdraw && actual.Outcome != outcomeCancelled ||
				o.Kind == kindCancel && !isConsumed && actual.Outcome == outcomeSettled
			if actual.Outcome == outcomeRefused || concernsGroup {
				continue
			}
			parts := []operation{o}
			if !isConsumed {
				parts = append(parts, listGroupIDs(o, actual)...)
			}
			for _, part := range parts {
				for _, identifier := range part.listIdentifiers() {
					if _, found := consumers[identifier]; !found {
						consumers[identifier] = b.getReceipt(index)
					}
				}
			}
		}
	}
	return consumers
}

// listUnresolved returns one operation for each ID that has no definite answer.
func listUnresolved(r *record) (unresolved []operation) {
	isSeen := map[operationKey]bool{}
	for _, s := range r.Submissions {
		if s.IsTooOld || s.Receipt != nil && s.Receipt.Result.Outcome != outcomeRefused {
			isSeen[s.Operation.getKey()] = true
		}
	}
	for _, s := range r.Submissions {
		if !isSeen[s.Operation.getKey()] && !s.IsFlood && !isProvokedRefusal(s.Operation) {
			isSeen[s.Operation.getKey()] = true
			unresolved = append(unresolved, s.Operation)
		}
	}
	return unresolved
}

func checkAgreement(r *record, report reporter) {
	hashes := map[uint64]hash{0: r.ChainID}
	for _, b := range r.Chain {
		if b.Parent != hashes[b.Height-1] {
			report("block %d has parent %x, expected %x", b.Height, b.Parent, hashes[b.Height-1])
		}
		hashes[b.Height] = b.Hash
	}
	for _, s := range r.Sightings {
		if expected, found := hashes[s.Height]; found && s.Hash != expected {
			report("%s gave block %x at height %d, expected %x", s.Source, s.Hash, s.Height, expected)
		}
		hashes[s.Height] = cmp.Or(hashes[s.Height], s.Hash)
	}
}

func checkProofs(r *record, report reporter) {
	for _, message := range r.InvalidProofs {
		report("%s", message)
	}
}

func checkCrashes(r *record, report reporter) {
	for _, message := range r.Crashes {
		report("%s", message)
	}
}

// isAnsweredByOriginal reports whether the SDK has returned the receipt of an executed operation or leg. It may differ
// from the submitted one only in that one of the two has no keys.
func isAnsweredByOriginal(s submission) bool {
	isSDK := s.Via == "SDK" || s.Via == viaTypeScript
	return isSDK && s.Receipt.Result.Original.Height == 0 && s.Receipt.Result.Outcome != outcomeRefused &&
		slices.ContainsFunc(append(s.Receipt.Operation.listLegs(), s.Receipt.Operation), func(original operation) bool {
			submitted := s.Operation.getContent()
			if !original.hasKeys() || !submitted.hasKeys() {
				submitted.Keys = original.Keys
			}
			return submitted == original.getContent()
		})
}

func isInChain(r *record, stated receipt) bool {
	at := stated.Position
	return at.Height <= uint64(len(r.Chain)) && at.Index < len(r.Chain[at.Height-1].Operations) &&
		r.Chain[at.Height-1].getReceipt(at.Index) == stated
}

func checkReceipts(r *record, report reporter) {
	for _, s := range r.Submissions {
		if s.Receipt == nil {
			continue
		}
		if s.Receipt.Operation != s.Operation.getContent() && !isAnsweredByOriginal(s) {
			report("%s answered %v with a receipt for %v", s.Via, s.Operation, s.Receipt.Operation)
		}
		if !isInChain(r, *s.Receipt) {
			report("receipt %+v from %s is not in the blocks that validators served", *s.Receipt, s.Via)
		}
	}
	consumers := listConsumers(r)
	for _, l := range r.Lookups {
		expected, isConsumed := consumers[l.Key]
		if l.Receipt != nil && *l.Receipt != expected {
			report("%s gave receipt %+v for %v, expected %+v", l.Via, *l.Receipt, l.Key, expected)
		}
		if l.Receipt == nil && isConsumed && expected.Position.Height <= l.TipHeight {
			report("%s answered pending at height %d for %v, consumed at %v",
				l.Via, l.TipHeight, l.Key, expected.Position)
		}
	}
}

func checkHeights(r *record, report reporter) {
	previous := map[string]uint64{}
	for _, read := range r.HeightReads {
		if read.Height < previous[read.Session] {
			report("%s read height %d after %d, at %s",
				read.Session, read.Height, previous[read.Session], formatTime(read.AnsweredAt))
		}
		if read.Height > uint64(len(r.Chain)) {
			report("%s read height %d, above the last block that any validator served", read.Session, read.Height)
		}
		previous[read.Session] = read.Height
	}
	for name, heights := range r.Streams {
		for index, height := range heights {
			if height != uint64(index+1) {
				report("%s delivered height %d, expected %d", name, height, index+1)
				break
			}
		}
	}
	heightBeforeSubmission := map[operationKey]uint64{}
	for _, s := range r.Submissions {
		for _, o := range append(listGroupIDs(s.Operation, result{Outcome: outcomeSettled}), s.Operation) {
			for _, identifier := range o.listIdentifiers() {
				if height, found := heightBeforeSubmission[identifier]; !found || s.KnownHeight < height {
					heightBeforeSubmission[identifier] = s.KnownHeight
				}
			}
		}
	}
	for key, consumer := range listConsumers(r) {
		if consumer.Position.Height <= heightBeforeSubmission[key] {
			report("%v executed at %v, but was first sent after height %d",
				key, consumer.Position, heightBeforeSubmission[key])
		}
	}
}

func formatTime(t time.Time) string { return t.UTC().Format("15:04:05.000") }

func checkVotes(r *record, report reporter) {
	type slot struct {
		validator, round int
		height           uint64
		step             string
	}
	firstVotes := map[slot]vote{}
	for _, v := range r.Votes {
		if r.Duplicated[v.Validator] && v.Source != sourceLog {
			continue // Two processes with one key are a faulty validator; the original alone must still be consistent.
		}
		key := slot{v.Validator, v.Round, v.Height, v.Step}
		if first, found := firstVotes[key]; !found {
			firstVotes[key] = v
		} else if first.Block != v.Block {
			report("validator %d signed two of %s at height %d, round %d: %.8q (%s, %s) and %.8q (%s, %s)",
				v.Validator, v.Step,
				v.Height, v.Round, first.Block, first.Source, formatTime(first.Time), v.Block, v.Source,
				formatTime(v.Time))
		}
	}
	for index, firm := range r.Genesis.Firms {
		if !r.Duplicated[index] && slices.Contains(r.EvidenceFirms, firm.Name) {
			report("the chain holds evidence against %s", firm.Name)
		}
	}
}

// computeQuorumHeight returns the highest height that more than two thirds of stake had answered
// before a time. A process that starts then has not caught up until it has that height.
func computeQuorumHeight(r *record, before time.Time) uint64 {
	heights := map[int]uint64{}
	for _, read := range r.HeightReads {
		if read.Validator != noValidator && read.AnsweredAt.Before(before) {
			heights[read.Validator] = max(heights[read.Validator], read.Height)
		}
	}
	var stake uint64
	for _, validator := range slices.SortedFunc(maps.Keys(heights), func(a, b int) int {
		return cmp.Compare(heights[b], heights[a])
	}) {
		if stake += r.Genesis.Firms[validator].Stake; r.Genesis.isQuorum(stake) {
			return heights[validator]
		}
	}
	return 0
}

func checkStaleAnswers(r *record, report reporter) {
	for _, start := range r.Starts {
		floor := computeQuorumHeight(r, start.At)
		for _, read := range r.HeightReads {
			if read.Validator == start.Validator && read.SentAt.After(start.At) && read.Height < floor {
				report("validator %d started at %s, when a quorum had height %d, and answered from height %d",
					start.Validator, formatTime(start.At), floor, read.Height)
				break
			}
		}
	}
}

func checkStaleVotes(r *record, report reporter) {
	for _, start := range r.Starts {
		if !start.IsDiskReplaced {
			continue
		}
		floor := computeQuorumHeight(r, start.At)
		for _, v := range r.Votes {
			if v.Validator == start.Validator && v.Source == sourceLog && v.Time.After(start.At) && v.Height <= floor {
				report("validator %d started with a replaced disk at %s, when a quorum had height %d, and sent a %s "+
					"at height %d",
					start.Validator, formatTime(start.At), floor, v.Step, v.Height)
				break
			}
		}
	}
}

func checkLostVotes(r *record, report reporter) {
	for _, interval := range r.LostIntervals {
		for _, v := range r.Votes {
			if v.Validator == interval.Validator && v.Source == sourceLog && v.Time.After(interval.From) &&
				v.Time.Before(interval.To) {
				report("validator %d sent a %s at height %d at %s, while its log was lost and the others were not a "+
					"quorum",
					v.Validator, v.Step, v.Height, formatTime(v.Time))
				break
			}
		}
	}
}

func checkProgress(r *record, report reporter) {
	for _, recovery := range r.Recoveries {
		if recovery.ToReceipt > receiptLimit || recovery.ToRejoin > recoveryLimit {
			report("after %s: receipt in %v, all signing in %v%s",
				recovery.Episode, recovery.ToReceipt, recovery.ToRejoin, recovery.Detail)
		}
	}
	hasFlooded := map[string]bool{}
	for _, s := range r.Submissions {
		hasFlooded[s.Operation.Signer] = hasFlooded[s.Operation.Signer] || s.IsFlood
		// Only a flood uses up a volume. The refused ID still needs a definite answer.
		if isTemporary := s.IsAtVolume && hasFlooded[s.Operation.Signer]; s.Failure != "" && !isTemporary {
			report("%s refused %v permanently: %s", s.Via, s.Operation.getKey(), s.Failure)
		}
	}
	lastCauses := map[operationKey]string{}
	for _, s := range r.Submissions {
		if s.PendingCause != "" {
			lastCauses[s.Operation.getKey()] = s.PendingCause
		}
	}
	for _, o := range listUnresolved(r) {
		report("%v has no definite answer; last: %s", o.getKey(), lastCauses[o.getKey()])
	}
}

func checkOutcomes(r *record, report reporter) {
	isSubmitted := map[operation]bool{}
	for _, s := range r.Submissions {
		s.Operation.CheckedThroughMs = 0 // The SDK may set it.
		isSubmitted[s.Operation] = true
	}
	model, requests := newLedgerModel(r), indexHubRequests(r)
	for _, b := range r.Chain {
		for index, expected := range model.executeBlock(b) {
			o := b.Operations[index]
			o.CheckedThroughMs = 0
			o.Alias = ""
			if !isSubmitted[o] && (!isFromGateway(r, o) || !requests.isRequested(o)) {
				report("block %d holds %v, which no client submitted", b.Height, o)
			}
			if expected != b.Results[index] {
				report("%v in block %d has result %+v, expected %+v", o, b.Height, b.Results[index], expected)
			}
		}
	}
}

// replayChain calls visit with each of reads and the model at that read's height.
func replayChain[T any](r *record, reads []T, getHeight func(T) uint64, visit func(T, *ledgerModel)) {
	readsByHeight := map[uint64][]T{}
	for _, read := range reads {
		readsByHeight[getHeight(read)] = append(readsByHeight[getHeight(read)], read)
	}
	model := newLedgerModel(r)
	for _, b := range append([]block{{}}, r.Chain...) {
		model.executeBlock(b)
		for _, read := range readsByHeight[b.Height] {
			visit(read, model)
		}
	}
}

func (read balanceRead) getHeight() uint64 { return read.Height }

func checkBalances(r *record, report reporter) {
	replayChain(r, r.BalanceReads, balanceRead.getHeight, func(read balanceRead, model *ledgerModel) {
		expected := model.accounts
		if read.Owner != "" {
			expected = maps.Clone(expected)
			maps.DeleteFunc(expected, func(name string, _ account) bool { return getOwner(name) != read.Owner })
		}
		if !maps.Equal(read.Accounts, expected) {
			report("%s gave accounts %v at height %d, expected %v", read.Via, read.Accounts, read.Height, expected)
		}
	})
}

// checkConservation relies on the model's supply, which only an issue or a redemption changes.
func checkConservation(r *record, report reporter) {
	replayChain(r, r.BalanceReads, balanceRead.getHeight, func(read balanceRead, model *ledgerModel) {
		missing := maps.Clone(model.supply)
		for name, account := range read.Accounts {
			missing[model.currencies[name]] -= account.Balance
			if account.Held < 0 || account.Balance < account.Held {
				report("%s gave %s as %+v at height %d", read.Via, name, account, read.Height)
			}
		}
		for currency, amount := range missing {
			if amount != 0 && read.Owner == "" {
				report("%s gave %+d %s beyond the supply at height %d", read.Via, -amount, currency, read.Height)
			}
		}
	})
}
