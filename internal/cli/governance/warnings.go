package governance

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/cli/payments"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/monitor"
)

// isFollowedByNewKeys reports whether the action at index removes a member, and a later one gives its accounts to
// other keys, so that they are never frozen.
func isFollowedByNewKeys(actions []governance.Action, index int) bool {
	return actions[index].IsRemoval() && slices.ContainsFunc(actions[index+1:], func(later governance.Action) bool {
		return later.Name == actions[index].Name && assignsAccounts(later)
	})
}

// assignsAccounts reports whether the keys of action get any existing accounts of the name that it has.
func assignsAccounts(action governance.Action) bool {
	return slices.Contains([]string{
		governance.AdmitFirm, governance.SetIssuer, governance.AppointAdministrator, governance.AdmitParticipant,
	}, action.Kind)
}

// describeRisk returns what a signer can lose by the action at index, or "".
func describeRisk(actions []governance.Action, index int) string {
	if isFollowedByNewKeys(actions, index) {
		return ""
	}
	action := actions[index]
	switch action.Kind {
	case governance.AdmitFirm, governance.SetIssuer:
		return fmt.Sprintf("the keys named here get the accounts of a present issuer or, before protocol 5, of a "+
			`removed member named %s; "wickerline governance check --home DIRECTORY" lists them`, action.Name)
	case governance.AppointOperator:
		return fmt.Sprintf("any %d of these keys can stop each member's payments for 72 hours", action.Value)
	case governance.AppointAdministrator:
		return fmt.Sprintf("the keys named here can pay all the money of %s to any account", action.Name)
	case governance.RemoveFirm, governance.RemoveIssuer, governance.RemoveParticipant:
		return fmt.Sprintf("any money in the accounts of %[1]s is frozen until a vote appoints an administrator; "+
			`see "wickerline account list %[1]s/", and have them emptied first`, action.Name)
	case governance.SetPaymentKeys, governance.SetEncryptionKey:
		return fmt.Sprintf("if this replaces the encryption key of %s (by default its first payment key), "+
			"keep the old key file in encryption_key_files: only it reads earlier details", action.Name)
	}
	return ""
}

// fundedAccountReader returns the accounts of member that hold money.
type fundedAccountReader func(member string) (monitor.FundedAccounts, error)

// warnOfAffectedBalances names the first accounts with money of each member that change removes, and of each name that
// it admits or gives an administrator.
func warnOfAffectedBalances(
	command *cobra.Command, change *governance.Change, readAccounts fundedAccountReader,
) error {
	for index, action := range change.Actions {
		var format string
		switch {
		case action.IsRemoval() && !isFollowedByNewKeys(change.Actions, index):
			format = "warning: this change freezes the money in %d accounts of %s until a vote appoints an administrator\n"
		case assignsAccounts(action):
			format = "warning: this change gives the money in %d existing accounts of %s to the keys that it names\n"
		default:
			continue
		}
		funded, err := readAccounts(action.Name)
		if err != nil {
			return fmt.Errorf("read the accounts of %s: %w", action.Name, err)
		}
		for _, account := range funded.FirstAccounts {
			command.PrintErrf("warning: %s holds %s %s\n", account.Name, account.Balance, account.Currency)
		}
		if funded.Count > 0 {
			command.PrintErrf(format, funded.Count, action.Name)
		}
	}
	return nil
}

// checkNames applies State.CheckNames, unless the accounts cannot be read, which warnOfAffectedBalances reports.
func checkNames(state *governance.State, change *governance.Change, readAccounts fundedAccountReader) error {
	isReadable := true
	err := state.CheckNames(change.Actions, func(name string) bool {
		funded, err := readAccounts(name)
		isReadable = isReadable && err == nil
		return funded.HasAccounts
	})
	if !isReadable {
		return nil
	}
	return err
}

// maxReadAccounts bounds readFundedAccounts, so that a member cannot delay its removal by opening accounts.
const maxReadAccounts = 10_000

var errEnoughAccounts = errors.New("maxReadAccounts is reached")

// readFundedAccounts is the fundedAccountReader of a client.
func readFundedAccounts(
	command *cobra.Command, session *connection.Session, member string,
) (monitor.FundedAccounts, error) {
	var funded monitor.FundedAccounts
	readCount := 0
	err := payments.VisitAccountPages(command.Context(), session, member+"/", func(views []payments.AccountView) error {
		if readCount >= maxReadAccounts {
			return errEnoughAccounts
		}
		readCount += len(views)
		for _, view := range views {
			if view.MinorUnits != 0 {
				account := monitor.FundedAccount{Name: view.Account, Balance: view.Balance, Currency: view.Currency}
				funded.AddAccount(account)
			}
		}
		return nil
	})
	if errors.Is(err, errEnoughAccounts) {
		command.PrintErrf("warning: only the first %d accounts of %s were read; \"wickerline governance check --home "+
			"DIRECTORY\" reads all\n", readCount, member)
		return funded, nil
	}
	return funded, err
}

// warnOfDroppedSettings names the suspensions, quotas and agent codes that change ends by removing their member.
func warnOfDroppedSettings(command *cobra.Command, snapshot monitor.GovernanceSnapshot, change *governance.Change) {
	next, err := snapshot.State.PreviewActions(change.Actions, snapshot.Height+1)
	if err != nil {
		return // The check reports why the change would be rejected.
	}
	for _, action := range change.Actions {
		if _, isMember := next.FindMember(action.Name); !isMember || !action.IsRemoval() {
			continue
		}
		remaining := governance.ListSettings(next, action.Name)
		for _, setting := range governance.ListSettings(snapshot.State, action.Name) {
			if !slices.Contains(remaining, setting) {
				command.PrintErrf("warning: %s stays a member, and this change ends its %s\n", action.Name, setting)
			}
		}
	}
}

// warnOfLostSponsors names the participants whose sponsor change removes without giving them another.
func warnOfLostSponsors(command *cobra.Command, snapshot monitor.GovernanceSnapshot, change *governance.Change) {
	next, err := snapshot.State.PreviewActions(change.Actions, snapshot.Height+1)
	if err != nil {
		return // The check reports why the change would be rejected.
	}
	for _, action := range change.Actions {
		names := next.ListSponsored(action.Name)
		if action.Kind == governance.RemoveFirm && len(names) > 0 && next.FindFirm(action.Name) == nil {
			command.PrintErrf("warning: without %s no validator keeps the history of %s; add set_sponsor for each\n",
				action.Name, strings.Join(names, ", "))
		}
	}
}

// warnOfLostQuorum names the validators that cannot vote after change, if the others are no quorum. No vote can undo a
// change that halts the chain.
func warnOfLostQuorum(
	command *cobra.Command, report *monitor.Report, snapshot monitor.GovernanceSnapshot, change *governance.Change,
) {
	next, err := snapshot.State.PreviewActions(change.Actions, snapshot.Height+1)
	if err != nil {
		return // The check reports why the change would be rejected.
	}
	version := next.BeginBlock(next.PendingProtocol.Height).Parameters.ProtocolVersion
	var votingStake, totalStake uint64
	var absences []string
	for _, firm := range next.Firms {
		totalStake += firm.Stake
		validator, current := report.FindValidator(firm.Name), snapshot.State.FindFirm(firm.Name)
		switch {
		case validator == nil || current == nil || !validator.Voting:
			absences = append(absences, firm.Name+" does not vote now")
		case firm.ConsensusKey != current.ConsensusKey && !slices.Contains(validator.StagedKeys, firm.ConsensusKey):
			absences = append(absences, firm.Name+" is not known to have loaded its new key")
		case version > report.ProtocolVersion && validator.SupportedProtocol < version:
			absences = append(absences, fmt.Sprintf("%s is not known to run protocol version %d", firm.Name, version))
		default:
			votingStake += firm.Stake
		}
	}
	if 3*votingStake <= 2*totalStake {
		command.PrintErrf("warning: after this change the validators that can vote hold %d of %d stake, "+
			"so the chain halts unless enough of these are ready: %s\n", votingStake, totalStake,
			strings.Join(absences, "; "))
	}
}
