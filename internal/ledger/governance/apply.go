package governance

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/strict"
)

// maxAuthorSignatures bounds the signature checks that one member can cause with one change.
const maxAuthorSignatures = 64

// ErrInsufficientApproval is wrapped by the errors for missing and invalid signatures.
var ErrInsufficientApproval = errors.New("insufficient approval")

// errInvalidActions is wrapped by the error for a change that has every signature and cannot apply.
var errInvalidActions = errors.New("invalid actions")

// Apply executes the payload of a chain.KindGovern operation in the block with height and timeMs.
// It returns the new state and chain.ReasonNone, or the reason for the rejection with s and at most a record of it.
// chain.ReasonCreatedInFuture is a refusal: the change can apply later. hasAccounts is that of CheckNames.
func (s *State) Apply(
	chainID chain.Hash,
	payload string,
	height uint64,
	timeMs int64,
	verifier chain.Verifier,
	hasAccounts func(name string) bool,
) (*State, chain.Reason) {
	change, err := DecodePayload(payload)
	if err != nil {
		return s, chain.ReasonInvalidChange
	}
	switch next, err := s.ApplyChange(chainID, change, height, timeMs, verifier); {
	case errors.Is(err, ErrInsufficientApproval):
		return s, chain.ReasonInsufficientApproval
	case errors.Is(err, errInvalidActions) && s.Protocol.RecordsRejectedChanges:
		return s.recordRejection(change, timeMs), chain.ReasonInvalidChange
	case errors.Is(err, errDistantExpiry) && s.Protocol.CapsOnlyEpochChanges:
		return s, chain.ReasonCreatedInFuture
	case errors.Is(err, errApplied) && s.Protocol.NamesRepeatedChanges:
		return s, chain.ReasonChangeApplied
	case errors.Is(err, errExpired) && s.Protocol.NamesRepeatedChanges:
		return s, chain.ReasonExpired
	case err != nil:
		return s, chain.ReasonInvalidChange
	case s.CheckNames(change.Actions, hasAccounts) != nil:
		return s.recordRejection(change, timeMs), chain.ReasonInvalidChange
	default:
		return next, chain.ReasonNone
	}
}

// ApplyChange is Apply for a change that has passed Validate and CheckNames, with an error that names the cause.
func (s *State) ApplyChange(
	chainID chain.Hash,
	change *Change,
	height uint64,
	timeMs int64,
	verifier chain.Verifier,
) (*State, error) {
	if change.ChainID != chainID {
		return nil, fmt.Errorf("change belongs to chain %s; expected %s", change.ChainID, chainID)
	}
	// An earlier release cannot decode an action of a later protocol, so it never gets as far as the signatures.
	if err := CheckProtocol(s, change.Actions); err != nil {
		return nil, err
	}
	applied, recordErr := s.recordChange(change, timeMs)
	// Only a change with every signature gets a record of its rejection.
	isOverCap := errors.Is(recordErr, errChangeCap) && s.Protocol.CapsOnlyEpochChanges
	if recordErr != nil && !isOverCap {
		return nil, recordErr
	}
	err := s.checkSigners(change)
	if err == nil {
		err = verifyConsent(s, change, verifier)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInsufficientApproval, err)
	}
	next, err := applyActions(s, change.Actions, changeContext{height: height, timeMs: timeMs, author: change.Author})
	if err = errors.Join(recordErr, err); err != nil {
		return nil, fmt.Errorf("%w: %w", errInvalidActions, err)
	}
	next.applied = applied
	return next, nil
}

// IsAuthorized reports whether change, whose signatures are valid, is new and has every signer that it needs at timeMs.
func (s *State) IsAuthorized(change *Change, timeMs int64) bool {
	if CheckProtocol(s, change.Actions) != nil || s.checkSigners(change) != nil {
		return false
	}
	_, err := s.recordChange(change, timeMs)
	return err == nil
}

// PreviewActions returns the state that valid actions would produce at height, as a vote.
func (s *State) PreviewActions(actions []Action, height uint64) (*State, error) {
	return applyActions(s, actions, changeContext{height: height})
}

func applyActions(s *State, actions []Action, at changeContext) (*State, error) {
	if err := CheckProtocol(s, actions); err != nil {
		return nil, err
	}
	next := cloneForChange(s, actions)
	if s.Protocol.KeepsReadmittedSettings {
		at.readmittedNames = listReadmittedNames(s, actions)
	}
	for index := range actions {
		action := &actions[index]
		err := actionRules[action.Kind].apply(next, action, at)
		if err == nil && action.PeerAddress != "" && s.Protocol.HasStrictValidation {
			err = strict.ValidatePort("peer_address", action.PeerAddress)
		}
		if err != nil {
			return nil, fmt.Errorf("action %s: %w", action.Kind, err)
		}
	}
	if err := next.validate(); err != nil {
		return nil, err
	}
	next.indexPaymentKeys()
	if !slices.Equal(next.Quotas, s.Quotas) {
		next.indexQuotas()
	}
	next.indexSuspensions()
	recordAdmissions(next, s, at.height)
	err := errors.Join(finishKeySettings(next, s), checkDiskBudget(next))
	if err == nil && at.author == OperatorAuthor && s.Protocol.GuardsMemberIDs {
		err = next.checkMemberIDs(actions)
	}
	if err != nil {
		return nil, err
	}
	return next, nil
}

// CheckProtocol fails if one of actions needs a later protocol than that of s.
func CheckProtocol(s *State, actions []Action) error {
	for _, action := range actions {
		if version := actionRules[action.Kind].firstProtocol; s.Protocol.Version < version {
			return fmt.Errorf("action %s requires protocol %d", action.Kind, version)
		}
		if action.Role != nil && action.Role.HasKeyControls() && !s.Protocol.HasKeyControls {
			return fmt.Errorf("a role with screening_only or daily_amount requires protocol %d", chain.ProtocolV3)
		}
	}
	return nil
}

// SumApprovals returns the stake whose consensus keys have signed change, and the total stake.
func (s *State) SumApprovals(change *Change) (approvingStake, totalStake uint64) {
	for _, firm := range s.Firms {
		totalStake += firm.Stake
		if change.IsSignedBy(firm.ConsensusKey) {
			approvingStake += firm.Stake
		}
	}
	return approvingStake, totalStake
}

// checkSigners checks that the required keys are among the signers. A firm that acts alone needs
// both kinds of key, so that the theft of one cannot lock the firm out or reach the other's powers.
func (s *State) checkSigners(change *Change) error {
	if change.Author == "" {
		if approvingStake, totalStake := s.SumApprovals(change); 3*approvingStake <= 2*totalStake {
			return fmt.Errorf("stake %d of %d has signed; more than two thirds is required", approvingStake, totalStake)
		}
	} else if change.Author == OperatorAuthor && s.Protocol.HasSchemeControls {
		return s.checkOperatorSigners(change)
	} else if !slices.ContainsFunc(s.paymentKeys[change.Author], func(key chain.PublicKey) bool {
		return change.IsSignedBy(key) && s.canAuthorChange(change.Author, key)
	}) {
		return fmt.Errorf("no current payment key of %s has signed whose role permits changes", change.Author)
	} else if firm := s.FindFirm(change.Author); firm != nil && !change.IsSignedBy(firm.ConsensusKey) {
		return fmt.Errorf("the current consensus key of %s has not signed", change.Author)
	}
	for _, action := range change.Actions {
		for _, key := range action.listKeys() {
			isKept := key != action.ConsensusKey && s.HasKey(action.Name, key)
			if !isKept && !change.IsSignedBy(key) {
				return fmt.Errorf("new key %s of %s has not signed as proof of possession", key, action.Name)
			}
		}
	}
	return nil
}

// verifyConsent checks the signatures that checkSigners has counted. Under protocol 2 it ignores all
// others, and checks a vote's approvals before the proofs of possession, which anyone can make.
func verifyConsent(s *State, change *Change, verifier chain.Verifier) error {
	if !s.Protocol.HasStrictValidation {
		return change.VerifySignatures(verifier)
	}
	if change.Author != "" {
		if len(change.Signatures) > maxAuthorSignatures {
			return fmt.Errorf(
				"change has %d signatures; the limit without a vote is %d",
				len(change.Signatures),
				maxAuthorSignatures,
			)
		}
		return change.VerifySignatures(verifier)
	}
	var keys []chain.PublicKey
	for _, firm := range s.Firms {
		keys = append(keys, firm.ConsensusKey)
	}
	for _, action := range change.Actions {
		keys = append(keys, action.listKeys()...)
	}
	counted := *change
	counted.Signatures = nil
	for _, key := range keys {
		if index, found := slices.BinarySearchFunc(change.Signatures, key, compareKeys); found {
			counted.Signatures = append(counted.Signatures, change.Signatures[index])
		}
	}
	return counted.VerifySignatures(verifier)
}
