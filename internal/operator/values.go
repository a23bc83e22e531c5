package operator

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/moov-io/iso4217"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/strict"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

// This file refuses values that the ledger would accept but that can only be mistakes. They are not consensus
// rules, because a running chain may already hold such a value and ISO 4217 changes over time.

// codesWithoutMinorUnit are the metals and units of account for which ISO 4217 defines no decimals.
var codesWithoutMinorUnit = strings.Fields("XAG XAU XBA XBB XBC XBD XDR XPD XPT XSU XTS XUA XXX")

func findStandardDecimals(code string) (decimals uint64, isDefined bool) {
	currency, isListed := iso4217.Lookup(code)
	return uint64(currency.DecimalPlaces), isListed && !slices.Contains(codesWithoutMinorUnit, code)
}

func validateDecimals(code string, decimals uint64) error {
	if expected, isDefined := findStandardDecimals(code); isDefined && decimals != expected {
		return fmt.Errorf(
			"currency %s has %d decimals in ISO 4217, not %d; decimals can never be changed",
			code,
			expected,
			decimals,
		)
	}
	return nil
}

func validateValidator(validator chain.Validator) error {
	if err := validator.Validate(); err != nil {
		return err
	}
	return strict.WithPath(strict.ValidatePort("peer_address", validator.PeerAddress), "peer_address")
}

// validateUnique refuses a repeated element of the list under key.
func validateUnique[T comparable](key string, values []T) error {
	for index, value := range values {
		if slices.Contains(values[:index], value) {
			return strict.WithPath(fmt.Errorf("%v is repeated in %s", value, key), key, index)
		}
	}
	return nil
}

func validateActionValues(action governance.Action) error {
	problems := []error{
		validateUnique("payment_keys", action.PaymentKeys),
		validateUnique("currencies", action.Currencies),
	}
	if action.PeerAddress != "" {
		problems = append(
			problems,
			strict.WithPath(strict.ValidatePort("peer_address", action.PeerAddress), "peer_address"),
		)
	}
	if action.Kind == governance.SetQuota {
		limit, err := quota.ParseLimit(action.Name)
		if problems = append(problems, strict.WithPath(err, "name")); err == nil && action.Value != 0 {
			problems = append(problems, strict.WithPath(limit.ValidateValue(action.Value), "value"))
		}
	}
	if action.Kind == governance.AddCurrency {
		problems = append(problems,
			strict.WithPath(chain.ValidateCurrency(action.Name), "name"),
			strict.WithPath(validateDecimals(action.Name, action.Value), "value"))
	}
	return errors.Join(problems...)
}

// validateChangeFile checks change, which was decoded from data.
func validateChangeFile(change *governance.Change, data []byte) error {
	for index, action := range change.Actions {
		alone := governance.Change{
			Version: governance.FormatVersion,
			Author:  change.Author,
			Actions: []governance.Action{action},
		}
		err := alone.Validate()
		if err == nil && action.UsesValue() && !strict.HasJSONValue(data, "actions", index, "value") {
			err = checkOmittedValue(change, action)
		}
		if err == nil {
			err = validateActionValues(action)
		}
		if err != nil {
			return strict.WithPath(err, "actions", index)
		}
	}
	return change.Validate()
}

// checkOmittedValue accepts the files of release 0.1.0, which omitted a value of 0, where a signature or
// ISO 4217 confirms that value.
func checkOmittedValue(change *governance.Change, action governance.Action) error {
	decimals, isDefined := findStandardDecimals(action.Name)
	if len(change.Signatures) > 0 || action.Kind == governance.AddCurrency && isDefined && decimals == 0 {
		return nil
	}
	return fmt.Errorf(`action %s requires the field value; write "value": 0 if that is intended`, action.Kind)
}

// CheckGenesisValues finds the mistakes in a genesis that chain.Genesis.Validate accepts.
func CheckGenesisValues(genesis *chain.Genesis) error {
	problems := []error{genesis.ValidatePorts(), validateUnique("sites", genesis.Sites), checkGenesisQuotas(genesis)}
	problems = append(problems, strict.WithPath(checkStakes(genesis.Firms, ""), "firms"))
	if version := genesis.Parameters.ProtocolVersion; version > chain.LatestProtocolVersion {
		err := fmt.Errorf(
			"protocol_version is %d; this release supports up to %d",
			version,
			chain.LatestProtocolVersion,
		)
		problems = append(problems, strict.WithPath(err, "parameters", "protocol_version"))
	}
	for index, currency := range genesis.Currencies {
		err := validateDecimals(currency.Code, uint64(currency.Decimals))
		problems = append(problems, strict.WithPath(err, "currencies", index, "decimals"))
	}
	for index := range genesis.Firms {
		problems = append(problems, strict.WithPath(checkGenesisFirm(genesis, index), "firms", index))
	}
	names := map[string]string{} // By lower case.
	for _, firm := range genesis.Firms {
		names[strings.ToLower(firm.Name)] = firm.Name
	}
	for _, issuer := range genesis.Issuers {
		names[strings.ToLower(issuer.Name)] = issuer.Name
	}
	for index, participant := range genesis.Participants {
		if other, found := names[strings.ToLower(participant.Name)]; found {
			problems = append(problems, strict.WithPath(newNameCaseError(other, participant.Name), "participants", index))
		}
		names[strings.ToLower(participant.Name)] = participant.Name
	}
	for index, issuer := range genesis.Issuers {
		err := errors.Join(
			validateUnique("payment_keys", issuer.PaymentKeys),
			validateUnique("currencies", issuer.Currencies),
		)
		problems = append(problems, strict.WithPath(err, "issuers", index))
	}
	return errors.Join(problems...)
}

func checkGenesisFirm(genesis *chain.Genesis, index int) error {
	firm := genesis.Firms[index]
	if len(genesis.Sites) > 0 && !slices.Contains(genesis.Sites, firm.Site) {
		return strict.WithPath(fmt.Errorf("site %s of firm %s is not in sites", firm.Site, firm.Name), "site")
	}
	for _, other := range genesis.Firms[:index] {
		switch {
		case strings.EqualFold(other.Name, firm.Name):
			return strict.WithPath(
				fmt.Errorf("firms %s and %s have the same name, apart from case", other.Name, firm.Name),
				"name",
			)
		case other.Site != firm.Site && strings.EqualFold(other.Site, firm.Site):
			return strict.WithPath(fmt.Errorf("sites %s and %s differ only in case", other.Site, firm.Site), "site")
		case strings.EqualFold(other.PeerAddress, firm.PeerAddress):
			return strict.WithPath(
				fmt.Errorf("firms %s and %s have the same peer_address", other.Name, firm.Name),
				"peer_address",
			)
		}
	}
	return validateUnique("payment_keys", firm.PaymentKeys)
}

// newNameCaseError refuses two names that a payer could confuse, and whose history directories a file system that
// ignores case would merge.
func newNameCaseError(first, second string) error {
	return fmt.Errorf("members %s and %s have the same name, apart from case", first, second)
}

// CheckCollisions refuses actions that would give a firm the peer address of another, where no validator could
// reach it, or admit a member's name in another case. It accepts actions that the ledger would reject.
func CheckCollisions(state *governance.State, actions []governance.Action, height uint64) error {
	next, err := state.PreviewActions(actions, height)
	if err != nil {
		return nil //nolint:nilerr // The caller reports why the change would be rejected.
	}
	for _, action := range actions {
		if next.ReceivesPayments(action.Name) && !state.ReceivesPayments(action.Name) {
			for other := range next.IterateMemberNames() {
				if other != action.Name && strings.EqualFold(other, action.Name) {
					return newNameCaseError(other, action.Name)
				}
			}
		}
		changed := next.FindFirm(action.Name)
		if action.PeerAddress == "" || changed == nil {
			continue
		}
		for _, other := range next.Firms {
			if other.Name != changed.Name && strings.EqualFold(other.PeerAddress, changed.PeerAddress) {
				return fmt.Errorf("the change would give %s the peer_address %q of %s", changed.Name,
					changed.PeerAddress, other.Name)
			}
		}
	}
	return nil
}

// CheckSoleQuorum refuses actions that would give one of several firms a quorum. A firm that has one may keep it, since
// a founder admits firms whose validators can only start afterwards. It accepts actions that the ledger would reject.
func CheckSoleQuorum(state *governance.State, actions []governance.Action, height uint64) error {
	next, err := state.PreviewActions(actions, height)
	if err != nil {
		return nil //nolint:nilerr // The caller reports why the change would be rejected.
	}
	return checkStakes(next.Firms, findSoleQuorum(state.Firms))
}

// checkStakes fails if one of several firms, other than exemptName, is a quorum.
func checkStakes(firms []chain.Firm, exemptName string) error {
	if name := findSoleQuorum(firms); len(firms) > 1 && name != "" && name != exemptName {
		return fmt.Errorf("firm %s alone has over two thirds of the stake, so a restore of its machine can fork the "+
			"chain; give it less", name)
	}
	return nil
}

// findSoleQuorum returns the name of the firm with over two thirds of the stake, or "".
func findSoleQuorum(firms []chain.Firm) string {
	var totalStake uint64
	for _, firm := range firms {
		totalStake += firm.Stake
	}
	for _, firm := range firms {
		if 3*firm.Stake > 2*totalStake {
			return firm.Name
		}
	}
	return ""
}
