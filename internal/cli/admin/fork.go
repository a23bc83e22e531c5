package admin

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/cli/commandline"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/operator"
	"github.com/wickerline/wickerline/internal/remotesigner"
)

func newForkCommand() *cobra.Command {
	return commandline.NewCommandGroup("fork", "Restart a forked chain on the canonical branch, which the members choose",
		newForkKeepCommand(), newForkApplyCommand())
}

func newForkKeepCommand() *cobra.Command {
	var directory, outputPath string
	var forkHeight uint64
	var omitsMissingBlocks bool
	command := &cobra.Command{
		Use:   "keep",
		Short: "Write a genesis file whose restart record makes a stopped node's branch canonical",
		Args:  cobra.NoArgs,
		Long: `Write a genesis file whose restart record makes a stopped node's branch canonical.

Run it once, on the node with the most blocks of the branch that the members have chosen. Every node and remote
signer then needs "fork apply" with the file, and every client needs it as its genesis file.`,
		RunE: func(command *cobra.Command, _ []string) error {
			nodeHome, err := home.Load(directory)
			if err != nil {
				return err
			}
			genesis, err := operator.BuildRestartGenesis(nodeHome, forkHeight)
			if err != nil {
				return err
			}
			record := genesis.Restarts[len(genesis.Restarts)-1]
			last := record.GetLastKeptBlock()
			missingCount := last.Height - record.CommonHeight - uint64(len(record.KeptBlocks))
			if missingCount > 0 && !omitsMissingBlocks {
				return fmt.Errorf("the record would omit %d blocks from height %d on, whose receipts would no longer "+
					"verify; use a node that stores them, or pass --omit-missing-blocks", missingCount, forkHeight)
			}
			if err := home.WriteGenesis(outputPath, genesis); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Wrote %s. Incarnation %s continues block %s at height %d.\n",
				outputPath, record.GetID(), last.Hash, last.Height)
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&directory, "home", "", "the node's home `DIRECTORY`")
	flags.Uint64Var(&forkHeight, "fork-height", 0, "the `HEIGHT` at which the branches first differ, or a lower one")
	flags.StringVar(&outputPath, "output", "", "the new genesis `FILE`")
	flags.BoolVar(&omitsMissingBlocks, "omit-missing-blocks", false,
		"write the record although it cannot list every canonical block from the fork height on")
	return commandline.RequireFlags(command, "home", "fork-height", "output")
}

func newForkApplyCommand() *cobra.Command {
	var directory, genesisPath, expectedID string
	var orphansDescendants bool
	command := &cobra.Command{
		Use:   "apply",
		Short: "Move a stopped node or remote signer to the incarnation of a restart record",
		Args:  cobra.NoArgs,
		Long: `Move a stopped node or remote signer to the incarnation of a restart record.

It installs the genesis file and starts a new signing log, which is lost if the old one is.
It renames a data directory that holds blocks of an orphaned branch, and deletes nothing. Repeat it after an
interruption or a restore of older data. A corrected record replaces one under which the node has not voted.`,
		RunE: func(command *cobra.Command, _ []string) error {
			genesis, err := home.ReadGenesis(genesisPath)
			if err != nil {
				return err
			}
			if id := genesis.GetIncarnation(genesis.ComputeChainID()).GetID(); id.String() != expectedID {
				return fmt.Errorf("%s defines incarnation %s, but --incarnation is %.80q", genesisPath, id, expectedID)
			}
			orphanedDirectory, err := applyRestart(directory, genesis, orphansDescendants)
			if orphanedDirectory != "" {
				fmt.Fprintf(command.OutOrStdout(), "Moved the orphaned branch to %s.\n", orphanedDirectory)
			}
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "%s is in incarnation %s and can start.\n", directory, expectedID)
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&directory, "home", "", "the home `DIRECTORY` of the node or signer")
	flags.StringVar(&genesisPath, "genesis", "", "the `FILE` that \"fork keep\" has written")
	flags.StringVar(&expectedID, "incarnation", "", "the `ID` on which the members have agreed")
	flags.BoolVar(&orphansDescendants, "orphan-descendants", false,
		"rename the data directory even if its blocks extend the record's last block")
	return commandline.RequireFlags(command, "home", "genesis", "incarnation")
}

func applyRestart(directory string, genesis *chain.Genesis, orphansDescendants bool) (string, error) {
	if _, err := os.Stat(filepath.Join(directory, remotesigner.ConfigFileName)); err == nil {
		return "", operator.ApplySignerRestart(directory, genesis)
	}
	nodeHome, err := home.Load(directory)
	if err != nil {
		return "", err
	}
	return operator.ApplyRestart(nodeHome, genesis, orphansDescendants)
}
