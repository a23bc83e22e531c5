package governance

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
)

// OperatorAuthor is the Author of a change that the scheme's operator signs. It is no valid name.
const OperatorAuthor = "@operator"

const (
	// MaxOperatorSuspension bounds the sum of the operator's suspensions of one member, so that it cannot evade their lapse
	// by lifting and renewing them. The sum restarts after a vote on that member, or operatorResetTime without one.
	MaxOperatorSuspension = 72 * time.Hour
	operatorResetTime     = 7 * 24 * time.Hour
)

// operatorUse is the length of the operator's ended suspensions of one member, and the end of the last.
type operatorUse struct{ usedMs, endMs int64 }

// suspendedSides is the sum of a member's suspensions. imposedDebits omits its own.
type suspendedSides struct{ debits, credits, imposedDebits bool }

// HasSuspendedDebits reports whether no money may leave the accounts of member.
func (c *Controls) HasSuspendedDebits(member string) bool { return c.suspendedSides[member].debits }

// HasImposedDebitSuspension reports whether a vote or the operator has suspended the debits of member.
func (c *Controls) HasImposedDebitSuspension(member string) bool {
	return c.suspendedSides[member].imposedDebits
}

// HasSuspendedCredits reports whether no money may enter the accounts of member.
func (c *Controls) HasSuspendedCredits(member string) bool { return c.suspendedSides[member].credits }

// AllowsPayment reports whether payee receives payments, and no suspension stops one from payer.
func (s *State) AllowsPayment(payer, payee string) bool {
	return s.ReceivesPayments(payee) && !s.HasSuspendedDebits(payer) && !s.HasSuspendedCredits(payee)
}

func (c *Controls) indexSuspensions() {
	c.suspendedSides = nil
	c.nextLapseMs = 0
	if len(c.Suspensions) > 0 {
		c.suspendedSides = make(map[string]suspendedSides, len(c.Suspensions))
	}
	for _, suspension := range c.Suspensions {
		sides := c.suspendedSides[suspension.Member]
		stopsDebits := suspension.Scope != chain.ScopeCredits
		c.suspendedSides[suspension.Member] = suspendedSides{
			debits:        sides.debits || stopsDebits,
			credits:       sides.credits || suspension.Scope != chain.ScopeDebits,
			imposedDebits: sides.imposedDebits || stopsDebits && suspension.Authority != chain.AuthorityMember,
		}
		if suspension.LapsesAtMs != 0 {
			c.nextLapseMs = min(suspension.LapsesAtMs, cmp.Or(c.nextLapseMs, suspension.LapsesAtMs))
		}
	}
}

// EndLapsedSuspensions returns the state in which a block with timeMs starts to execute. It is s unless one has lapsed.
func (s *State) EndLapsedSuspensions(timeMs int64) *State {
	if s.nextLapseMs == 0 || timeMs < s.nextLapseMs {
		return s
	}
	next := *s
	next.cloneSuspensions()
	next.endSuspensions(timeMs, func(suspension *chain.Suspension) bool {
		return suspension.LapsesAtMs != 0 && suspension.LapsesAtMs <= timeMs
	})
	next.indexSuspensions()
	return &next
}

func (c *Controls) cloneSuspensions() {
	c.Suspensions, c.operatorUses = slices.Clone(c.Suspensions), cloneMap(c.operatorUses)
}

// endSuspensions removes the suspensions that match at timeMs, and counts them. It follows cloneSuspensions.
func (c *Controls) endSuspensions(timeMs int64, matches func(*chain.Suspension) bool) (endedCount int) {
	for index := len(c.Suspensions) - 1; index >= 0; index-- {
		suspension := &c.Suspensions[index]
		if !matches(suspension) {
			continue
		}
		if suspension.Authority == chain.AuthorityOperator {
			endMs := min(timeMs, suspension.LapsesAtMs)
			usedMs := MaxOperatorSuspension.Milliseconds() - (suspension.LapsesAtMs - endMs)
			c.operatorUses[suspension.Member] = operatorUse{usedMs, endMs}
		}
		c.Suspensions = slices.Delete(c.Suspensions, index, index+1)
		endedCount++
	}
	return endedCount
}

// endByAuthority ends the suspensions of member that the author of a change has imposed. A vote also ends the operator's
// and, with includesMember, the member's own.
func (c *Controls) endByAuthority(member string, at changeContext, includesMember bool) (endedCount int) {
	authority := at.getAuthority()
	endedCount = c.endSuspensions(at.timeMs, func(suspension *chain.Suspension) bool {
		isOverruled := authority == chain.AuthorityVote && (includesMember || suspension.Authority != chain.AuthorityMember)
		return suspension.Member == member && (suspension.Authority == authority || isOverruled)
	})
	if authority == chain.AuthorityVote {
		delete(c.operatorUses, member)
	}
	return endedCount
}

// suspendMember replaces the suspension by the same authority. A vote so confirms the operator's.
func suspendMember(s *State, a *Action, at changeContext) error {
	if !hasMember(s, a.Name) {
		return fmt.Errorf("%q is not a member", a.Name)
	} else if !slices.Contains([]string{chain.ScopeDebits, chain.ScopeCredits, chain.ScopeAll}, a.Scope) {
		return fmt.Errorf("scope %q must be debits, credits or all", a.Scope)
	}
	s.endByAuthority(a.Name, at, false)
	suspension := chain.Suspension{
		Member: a.Name, Authority: at.getAuthority(), Scope: a.Scope, Reason: a.Reason, StartMs: at.timeMs,
	}
	if suspension.Authority == chain.AuthorityOperator {
		remainingMs := MaxOperatorSuspension.Milliseconds()
		if use := s.operatorUses[a.Name]; at.timeMs-use.endMs < operatorResetTime.Milliseconds() {
			remainingMs -= use.usedMs
		}
		if remainingMs <= 0 {
			return fmt.Errorf("the operator has suspended %s for %s; only a vote can extend that", a.Name, MaxOperatorSuspension)
		}
		suspension.LapsesAtMs = at.timeMs + remainingMs
	}
	s.Suspensions = append(s.Suspensions, suspension)
	return nil
}

func resumeMember(s *State, a *Action, at changeContext) error {
	if s.endByAuthority(a.Name, at, true) == 0 {
		return fmt.Errorf("%q has no suspension that the authority %q can lift", a.Name, at.getAuthority())
	}
	return nil
}

func appointOperator(s *State, a *Action, _ changeContext) error {
	isRepeated := func(key chain.PublicKey) bool {
		return slices.Contains(a.PaymentKeys[slices.Index(a.PaymentKeys, key)+1:], key)
	}
	if a.Value == 0 || a.Value > uint64(len(a.PaymentKeys)) || slices.ContainsFunc(a.PaymentKeys, isRepeated) {
		return fmt.Errorf("threshold %d must be from 1 to the number of keys, which must differ", a.Value)
	}
	s.Operator = chain.SchemeOperator{Threshold: int(a.Value), Keys: a.PaymentKeys}
	return chain.ValidatePaymentKeys(OperatorAuthor, a.PaymentKeys)
}

// removeOperator leaves its suspensions until they lapse.
func removeOperator(s *State, _ *Action, _ changeContext) error {
	if s.Operator.Threshold == 0 {
		return errors.New("no operator is appointed")
	}
	s.Operator = chain.SchemeOperator{}
	return nil
}

func (c *Controls) checkOperatorSigners(change *Change) error {
	signedCount := 0
	for _, key := range c.Operator.Keys {
		if change.IsSignedBy(key) {
			signedCount++
		}
	}
	if c.Operator.Threshold == 0 {
		return errors.New("no operator is appointed")
	} else if signedCount < c.Operator.Threshold {
		return fmt.Errorf("%d of the operator's keys have signed; %d are required", signedCount, c.Operator.Threshold)
	}
	return nil
}
