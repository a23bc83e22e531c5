package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/server/monitor"
)

// describeRisk returns what a signer of action can lose by it, or "".
func describeRisk(action governance.Action) string {
	switch action.Kind {
	case governance.RemoveFirm:
		return fmt.Sprintf("any money in the accounts of %[1]s is frozen until a firm of that name is admitted, and "+
			`then belongs to it; see "wickerline account list %[1]s/", and have them emptied first`, action.Name)
	case governance.SetPaymentKeys, governance.SetEncryptionKey:
		return fmt.Sprintf("if this replaces the encryption key of %s (by default its first payment key), "+
			"keep the old key file in encryption_key_files: only it reads earlier details", action.Name)
	}
	return ""
}

// warnOfFrozenBalances names the first accounts with money of each firm that change removes.
func warnOfFrozenBalances(command *cobra.Command, session *clientSession, change *governance.Change) error {
	const maxPrintedAccounts = 10
	for _, action := range change.Actions {
		if action.Kind != governance.RemoveFirm {
			continue
		}
		fundedCount := 0
		err := session.visitAccountPages(command.Context(), action.Name+"/", func(views []accountView) error {
			for _, view := range views {
				if view.MinorUnits == 0 {
					continue
				}
				if fundedCount++; fundedCount <= maxPrintedAccounts {
					command.PrintErrf("warning: %s holds %s %s\n", view.Account, view.Balance, view.Currency)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		if fundedCount > 0 {
			command.PrintErrf(
				"warning: this change freezes the money in %d accounts until a firm named %s is admitted\n",
				fundedCount,
				action.Name,
			)
		}
	}
	return nil
}

// warnOfLostQuorum names the validators that must start if change would leave those that vote now without a quorum.
// No vote can undo a change that halts the chain.
func warnOfLostQuorum(
	command *cobra.Command,
	address string,
	snapshot monitor.GovernanceSnapshot,
	change *governance.Change,
) error {
	next, err := snapshot.State.PreviewActions(change.Actions, snapshot.Height+1)
	if err != nil {
		return nil //nolint:nilerr // The check reports why the change would be rejected.
	}
	report, err := monitor.FetchReport(command.Context(), address)
	if err != nil {
		return err
	}
	var votingStake, totalStake uint64
	var absentNames []string
	for _, firm := range next.Firms {
		totalStake += firm.Stake
		if validator := report.FindValidator(firm.Name); validator != nil && validator.Voting {
			votingStake += firm.Stake
		} else {
			absentNames = append(absentNames, firm.Name)
		}
	}
	if 3*votingStake <= 2*totalStake {
		command.PrintErrf("warning: after this change the validators that vote now hold %d of %d stake, "+
			"so the chain halts unless enough of these run: %s\n", votingStake, totalStake,
			strings.Join(absentNames, ", "))
	}
	return nil
}
