package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/internal/operator"
	"github.com/wickerline/wickerline/internal/server/home"
)

func init() { commandConstructors = append(commandConstructors, newResolveForkCommand) }

func newResolveForkCommand() *cobra.Command {
	var directory, keptBlock string
	var resolution operator.ForkResolution
	command := &cobra.Command{
		Use:   "resolve-fork",
		Short: "Let a stopped validator run again on the branch that the members keep",
		Args:  cobra.NoArgs,
		Long: `Let a stopped validator run again on the branch that the members keep.

A validator that holds certificates of two conflicting blocks signs and answers nothing until this has run.
All members must pass the same values; the runbook for forks says how to find them. The command adds them
to config.toml, and keeps the evidence.`,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := resolution.KeptBlock.UnmarshalText([]byte(keptBlock)); err != nil {
				return fmt.Errorf("--keep-block: %w", err)
			}
			validatorHome, err := home.Load(directory)
			if err != nil {
				return err
			}
			if err := operator.ResolveFork(validatorHome, resolution); err != nil {
				return err
			}
			fmt.Fprintf(
				command.OutOrStdout(),
				"%s follows the branch of block %s. Start it once all members have run this.\n",
				validatorHome.Config.Name,
				resolution.KeptBlock,
			)
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&directory, "home", "", "the validator's home `DIRECTORY`")
	flags.Uint64Var(
		&resolution.KeptHeight,
		"keep-height",
		0,
		"the `HEIGHT` at which the branches first differ, as diagnose reports it",
	)
	flags.StringVar(&keptBlock, "keep-block", "", "the `HASH` of the kept branch's block at that height")
	flags.Uint64Var(
		&resolution.ThroughHeight,
		"through-height",
		0,
		"the highest `HEIGHT` that any validator has committed",
	)
	return requireFlags(command, "home", "keep-height", "keep-block", "through-height")
}
