package governance

import (
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

// CheckNewChange returns why validators neither pool nor propose change, although the protocol in force would apply it.
// It gives a chain on protocol 5 the rules of protocol 6 that only refuse.
func CheckNewChange(s *State, change *Change) error {
	err := checkActivationBudget(s, change.Actions)
	if err != nil || !s.Protocol.HasSchemeControls {
		return err
	}
	if !s.Protocol.GuardsMemberIDs && change.Author == OperatorAuthor {
		err = s.checkMemberIDs(change.Actions)
	}
	if err == nil && !s.Protocol.KeepsReadmittedSettings {
		err = checkReadmittedSuspensions(s, change.Actions)
	}
	if err == nil && !s.Protocol.BoundsKeyLimits {
		err = checkNewKeyLimits(s, change.Actions)
	}
	return err
}

// checkActivationBudget refuses a vote for protocol 6 that leaves the chain without a disk budget.
func checkActivationBudget(s *State, actions []Action) error {
	isActivation := func(a Action) bool { return a.Kind == ActivateProtocol && a.Value >= chain.ProtocolV6 }
	isBudget := func(a Action) bool { return a.Kind == SetQuota && a.Name == quota.DiskBudget.String() }
	switch {
	case s.GetDiskBudget() > 0 || s.Parameters.ProtocolVersion >= chain.ProtocolV6 ||
		!slices.ContainsFunc(actions, isActivation):
		return nil
	case !s.Protocol.HasDiskBudget:
		return fmt.Errorf("protocol %d requires the quota disk_budget, which protocol %d cannot set; activate "+
			"protocol %d first", chain.ProtocolV6, s.Protocol.Version, chain.ProtocolV5)
	case !slices.ContainsFunc(actions, isBudget):
		return fmt.Errorf("protocol %d requires the quota disk_budget; add set_quota '*' disk_budget BYTES to the change",
			chain.ProtocolV6)
	}
	return nil
}

// checkReadmittedSuspensions refuses to lift a suspension by removing and admitting its member, unless an action
// names it.
func checkReadmittedSuspensions(s *State, actions []Action) error {
	for _, name := range listReadmittedNames(s, actions) {
		isResumed := slices.ContainsFunc(actions, func(a Action) bool { return a.Kind == Resume && a.Name == name })
		isSuspendedAgain := false
		for _, action := range actions {
			if action.Name == name {
				isSuspendedAgain = action.Kind == Suspend || isSuspendedAgain && !action.IsRemoval()
			}
		}
		if s.suspendedSides[name] != (suspendedSides{}) && !isResumed && !isSuspendedAgain {
			return fmt.Errorf("under protocol %d the change would lift the suspension of %[2]s; end it with "+
				"suspend %[2]s SCOPE REASON, or begin it with resume %[2]s", s.Protocol.Version, name)
		}
	}
	return nil
}

func checkNewKeyLimits(s *State, actions []Action) error {
	addedCount := 0
	for index := range actions {
		if role := actions[index].Role; role != nil {
			addedCount += len(role.Limits)
		}
	}
	if addedCount == 0 || s.keys.limitCount+addedCount <= sharedKeyLimitsV5 {
		return nil
	}
	next, err := s.PreviewActions(actions, 0)
	if err != nil {
		return nil //nolint:nilerr // The ledger rejects the change, with a receipt.
	}
	return checkKeyLimits(next, s, sharedKeyLimitsV5)
}
