package governance

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/cli/commandline"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/encoding/strict"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/quota"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/operator"
)

func newGenesisCommand() *cobra.Command {
	return commandline.NewCommandGroup("genesis", "Assemble and check a genesis file", newGenesisCreateCommand(),
		newGenesisCheckCommand())
}

func newGenesisCreateCommand() *cobra.Command {
	genesis := &chain.Genesis{Version: chain.FormatVersion, Parameters: chain.GetDefaultParameters()}
	var outputPath, date string
	var currencies, quotas []string
	var diskBudget uint64
	var minBlockInterval, idRetention time.Duration
	command := &cobra.Command{
		Use: "create DESCRIPTOR_FILE...", Short: "Verify descriptors and assemble them into a genesis file",
		Args: cobra.MinimumNArgs(1),
		Long: "Verify descriptors and assemble them into a genesis file.\nThe same flags and descriptors, in any " +
			"order of files, give the same chain ID.",
		Example: "  wickerline genesis create --name settlement --currency EUR:2 descriptors/*.json",
		RunE: func(command *cobra.Command, paths []string) (err error) {
			if genesis.Time, err = time.Parse(time.DateOnly, date); err != nil || genesis.Time.After(time.Now()) {
				return fmt.Errorf("--date %q must be YYYY-MM-DD and not in the future in UTC", date)
			}
			if minBlockInterval%time.Millisecond != 0 || idRetention%time.Millisecond != 0 {
				return errors.New("--min-block-interval and --id-retention must be whole milliseconds")
			}
			genesis.Parameters.MinBlockIntervalMs, genesis.Parameters.IDRetentionMs = minBlockInterval.Milliseconds(),
				idRetention.Milliseconds()
			if genesis.Quotas, err = operator.ParseQuotas(diskBudget, quotas); err != nil {
				return err
			}
			if err := operator.CompleteGenesis(genesis, currencies, paths); err != nil {
				return err
			}
			if err := home.WriteGenesis(outputPath, genesis); err != nil {
				return err
			}
			return writeGenesis(command.OutOrStdout(), genesis)
		},
	}
	flags := command.Flags()
	flags.StringVar(&genesis.Name, "name", "", "the chain's `NAME`")
	flags.StringVar(&date, "date", time.Now().UTC().Format(time.DateOnly), "the chain's creation `DATE`")
	flags.StringSliceVar(&currencies, "currency", nil, "currency as `CODE:DECIMALS`; repeat it for several")
	flags.StringSliceVar(&genesis.Sites, "site-order", nil,
		"all `SITES`, as a short round trip; proposals pass from site to site in this order")
	flags.IntVar(&genesis.PipelineDepth, "pipeline-depth", chain.DefaultPipelineDepth,
		"heights in flight; governance cannot change it")
	flags.IntVar(&genesis.Parameters.MaxBlockBytes, "max-block-bytes", genesis.Parameters.MaxBlockBytes,
		"size limit of a block")
	flags.DurationVar(&minBlockInterval, "min-block-interval", 0, "least interval between blocks, up to 2s")
	flags.DurationVar(&idRetention, "id-retention", time.Duration(genesis.Parameters.IDRetentionMs)*time.Millisecond,
		"time after which an operation's ID expires")
	flags.Uint64Var(&diskBudget, "disk-budget", operator.DefaultDiskBudget,
		"the most `BYTES` that all members together may add within the ID retention")
	flags.StringArrayVar(&quotas, "quota", nil, "`[MEMBER:]QUOTA=VALUE`, such as acme:volume_per_second=1000000; "+
		"repeatable (default: the other members' volumes are equal shares, with room for a quarter more members)")
	flags.StringVar(&outputPath, "output", home.GenesisFileName, "genesis `FILE` to create")
	return commandline.RequireFlags(command, "name", "currency")
}

func newGenesisCheckCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "check GENESIS_FILE [DESCRIPTOR_FILE...]",
		Short: "Show a genesis file's chain ID and members, and compare it with descriptors",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			genesis, err := home.ReadGenesis(paths[0])
			if err != nil {
				return err
			}
			if err := checkGenesisValues(command, genesis, paths[0]); err != nil {
				return err
			}
			return checkGenesis(command.OutOrStdout(), genesis, paths[1:])
		},
	}
}

// checkGenesisValues only warns about a chain that began on protocol 1, which cannot correct its genesis.
func checkGenesisValues(command *cobra.Command, genesis *chain.Genesis, path string) error {
	problem := operator.CheckGenesisValues(genesis)
	if problem == nil {
		return nil
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	problem = fmt.Errorf("%s: %w", path, strict.AddJSONLines(data, problem))
	if genesis.Parameters.GetProtocol().HasStrictValidation {
		return problem
	}
	command.PrintErrln("warning:", display.FormatError(problem))
	return nil
}

// writeGenesis prints the members and settings of genesis, and the rates that its volumes allow.
func writeGenesis(w io.Writer, genesis *chain.Genesis) error {
	state := governance.NewState(genesis)
	if err := writeGovernance(w, genesis.ComputeChainID(), state); err != nil || state.GetDiskBudget() == 0 {
		return err
	}
	members := []string{""}
	for _, setting := range state.ListQuotas() {
		if setting.Name == quota.VolumeRate.String() && setting.Member != "" {
			members = append(members, setting.Member)
		}
	}
	fmt.Fprintln(w, "\nMean payments a second that a member's volume allows, in batches and signed singly:")
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "MEMBER\tKIND\tBATCHED\tSINGLY")
	for _, member := range members {
		volume := float64(state.GetQuotas(member)[quota.VolumeRate])
		for _, cost := range operator.ListPaymentCosts() {
			fmt.Fprintf(table, "%s\t%s\t%.1f\t%.1f\n", cmp.Or(member, "*"), cost.Kind,
				volume/float64(cost.BatchedVolume), volume/float64(cost.SingleVolume))
		}
	}
	return table.Flush()
}

func checkGenesis(w io.Writer, genesis *chain.Genesis, descriptorPaths []string) error {
	if err := writeGenesis(w, genesis); err != nil {
		return err
	}
	fmt.Fprintf(w, "\n%d accounts have an opening balance\n", len(genesis.Accounts))
	for _, path := range descriptorPaths {
		name, err := operator.CheckDescriptor(genesis, path)
		if err != nil {
			return err
		}
		fmt.Fprintf(w, "%s matches %s\n", name, path)
	}
	return nil
}
