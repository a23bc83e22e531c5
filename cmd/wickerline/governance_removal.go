package main

import (
	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/internal/ledger/governance"
)

const frozenBalancesWarning = `any money in the accounts of %[1]s is frozen until a firm of that name is admitted, ` +
	`and then belongs to it; see "wickerline account list %[1]s/", and have the accounts emptied first`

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
			command.PrintErrf("warning: this change freezes the money in %d accounts until a firm named %s is admitted\n",
				fundedCount, action.Name)
		}
	}
	return nil
}
