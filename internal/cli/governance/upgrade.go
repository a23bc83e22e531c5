package governance

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/cli/exit"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/monitor"
)

// checkUpgradeReadiness compares the protocol versions that change names with those that the validators run.
func checkUpgradeReadiness(
	command *cobra.Command,
	report *monitor.Report,
	state *governance.State,
	change *governance.Change,
) error {
	for _, action := range change.Actions {
		if err := state.CheckNewActivation(&action); err != nil {
			return exit.WithCode(fmt.Errorf("do not sign the change: %w", err), exit.NegativeAnswer)
		}
		isUpgrade := action.Kind == governance.ActivateProtocol || action.Kind == governance.DeclareProtocol
		if !isUpgrade || action.Value <= uint64(state.Parameters.ProtocolVersion) {
			continue
		}
		if err := checkUpgradeAction(command, report, action); err != nil {
			return exit.WithCode(fmt.Errorf("do not sign the change: %w", err), exit.NegativeAnswer)
		}
	}
	return nil
}

func checkUpgradeAction(command *cobra.Command, report *monitor.Report, action governance.Action) error {
	if action.Kind == governance.DeclareProtocol {
		if validator := report.FindValidator(
			action.Name,
		); validator == nil ||
			uint64(validator.SupportedProtocol) < action.Value {
			return fmt.Errorf(
				"the validator of %s is not connected or does not run protocol version %d",
				action.Name,
				action.Value,
			)
		}
		return nil
	}
	unready, err := report.CheckProtocolSupport(action.Value)
	if err == nil && unready != "" {
		command.PrintErrf("warning: these validators stop at the activation unless they run protocol version %d: %s\n",
			action.Value, unready)
	}
	return err
}

// refuseUnknownProtocol refuses to schedule a version that this program lacks on a chain of protocol 1,
// which would activate it whether or not any validator runs it.
func refuseUnknownProtocol(command *cobra.Command, session *connection.Session, change *governance.Change) error {
	for _, action := range change.Actions {
		if action.Kind != governance.ActivateProtocol || action.Value <= chain.LatestProtocolVersion {
			continue
		}
		if _, err := session.GetCommit(command.Context(), 0); err != nil {
			return err
		}
		if !session.GetLatestProtocol().HasMemberSettings {
			return fmt.Errorf(
				"protocol version %d would stop the chain permanently; this release implements versions up to %d",
				action.Value,
				chain.LatestProtocolVersion,
			)
		}
	}
	return nil
}

// describePendingProtocol returns the schedule of the next protocol version.
func describePendingProtocol(state *governance.State) string {
	pending := state.PendingProtocol
	description := fmt.Sprintf("protocol version %d from height %d", pending.Version, pending.Height)
	if readyStake, totalStake := state.SumDeclarations(pending.Version); state.Protocol.HasMemberSettings {
		description += fmt.Sprintf(
			", once more than two thirds of stake has declared it (%d of %d has)",
			readyStake,
			totalStake,
		)
	}
	return description
}
