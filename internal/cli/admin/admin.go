package admin

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/internal/cli/commandline"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/cli/exit"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/operator"
	"github.com/wickerline/wickerline/internal/remotesigner"
)

// Options holds the flags of the commands that ask the local validator.
type Options struct {
	directory, address string
	IsJSON             bool
	// DataDirectory is that of the home at directory, or "".
	DataDirectory string
}

// Attach adds the flags to command and makes it call run with the admin address.
func (o *Options) Attach(
	command *cobra.Command, run func(command *cobra.Command, address string, arguments []string) error,
) *cobra.Command {
	flags := command.Flags()
	flags.StringVar(&o.address, "admin", home.GetDefaultConfig("").Admin.ListenAddress,
		"the validator's admin `ADDRESS`")
	flags.StringVar(&o.directory, "home", "", "read the admin address from the validator's home `DIRECTORY`")
	flags.BoolVar(&o.IsJSON, "json", false, "print JSON")
	command.MarkFlagsMutuallyExclusive("admin", "home")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if o.directory == "" {
			return run(command, o.address, arguments)
		}
		config, err := home.ReadConfig(o.directory)
		if err != nil {
			return err
		}
		o.DataDirectory = home.ResolvePath(o.directory, config.DataDirectory)
		return run(command, config.Admin.ListenAddress, arguments)
	}
	return command
}

func newDiagnoseCommand() *cobra.Command {
	options := new(Options)
	command := &cobra.Command{
		Use: "diagnose", Short: "Explain a stall or a slowdown: missing votes, slow links and wrong clocks",
		Args: cobra.NoArgs,
		Long: "Explain a stall or a slowdown as the local validator sees it.\n\nExit status: 0 no critical finding; " +
			"2 a critical finding; 1 the validator does not answer.",
	}
	return options.Attach(command, func(command *cobra.Command, address string, _ []string) error {
		report, err := monitor.FetchReport(command.Context(), address)
		if err != nil {
			return err
		}
		if options.IsJSON {
			err = display.WriteJSON(command.OutOrStdout(), report)
		} else {
			writeDiagnosis(command.OutOrStdout(), report)
		}
		if err == nil && len(report.Findings) > 0 && report.Findings[0].Severity == monitor.SeverityCritical {
			return exit.WithCode(errors.New("the diagnosis has a critical finding"), exit.NegativeAnswer)
		}
		return err
	})
}

func writeDiagnosis(w io.Writer, report *monitor.Report) {
	quorum := report.Quorum
	if verdict := report.Verdict; verdict.Text != "" { // Release 0.1.0 sends none.
		fmt.Fprintln(w, strings.TrimSpace(verdict.Text+" "+verdict.Margin))
	}
	if !report.IsObserver && !report.IsRemoved {
		fmt.Fprintf(w, "%s is at height %d. Stake %d of %d votes, and a quorum is %d.\n",
			report.Name, report.Height, quorum.VotingStake, quorum.TotalStake, quorum.RequiredStake)
	}
	for _, finding := range report.Findings {
		fmt.Fprintf(w, "%-8s  %s\n", finding.Severity, finding.Text)
	}
	if len(report.Findings) == 0 {
		fmt.Fprintln(w, "No problem found.")
	}
}

func newSafeToStopCommand() *cobra.Command {
	options := new(Options)
	var marginStake uint64
	var timeout time.Duration
	command := &cobra.Command{
		Use: "safe-to-stop", Short: "Say whether the chain keeps its quorum if this validator stops now",
		Args: cobra.NoArgs,
		Long: `Say whether the chain keeps its quorum if this validator stops now.

If enough stake remains, it rehearses the stop: the validator neither votes nor relays for about 5 s,
and resumes at once if blocks slow down. After the answer "safe" it stays muted on the same terms, and
the other firms' calls count it as stopped. Stop it within 30 s, after which it resumes.
A running validator of release 0.3.0 or earlier cannot rehearse. The answer then says that it is only
a prediction, and --json has "prediction": true.
A standby is safe to stop while another process holds the remote signer.

Exit status: 0 safe; 2 not safe; 1 the validator does not answer.`,
		Example: "  sudo wickerline safe-to-stop --wait 30m && sudo systemctl restart wickerline",
	}
	command.Flags().Uint64Var(&marginStake, "margin", 0,
		"spare `STAKE` that must remain, for validators that fail or stop without this check")
	command.Flags().DurationVar(&timeout, "wait", 0, "wait up to this long for the stop to become safe")
	return options.Attach(command, func(command *cobra.Command, address string, _ []string) error {
		verdict, err := operator.ConfirmSafeToStop(command.Context(), address, marginStake, timeout)
		if errors.Is(err, syscall.ECONNREFUSED) && monitor.IsStandby(address) {
			verdict, err = monitor.ConfirmStandbyStop(command.Context(), address, remotesigner.MaxTakeoverTime)
		}
		switch {
		case err != nil:
			return err
		case options.IsJSON:
			err = display.WriteJSON(command.OutOrStdout(), verdict)
		case verdict.Safe:
			fmt.Fprintln(command.OutOrStdout(), "Safe to stop.", verdict.Reason)
		}
		if !verdict.Safe {
			return exit.WithCode(errors.New("not safe to stop. "+verdict.Reason), exit.NegativeAnswer)
		}
		return err
	})
}

func newAcceptSigningLossCommand() *cobra.Command {
	var directory string
	var stallHeight uint64
	command := &cobra.Command{
		Use: "accept-signing-loss", Short: "Let a stopped validator with a lost signing log vote in a stalled chain",
		Args: cobra.NoArgs,
		Long: `Let a stopped validator with a lost signing log vote in a stalled chain.

A restored or copied log counts as lost. This is only for a stall in which the validators with
intact logs are not a quorum and no others can be started; any other loss repairs itself.
The validator may contradict votes of which it has no record. The members must agree on who runs this:
just enough stake to restore a quorum. If more than one third of stake does, the chain can fork.`,
		RunE: func(command *cobra.Command, _ []string) error {
			validatorHome, err := home.Load(directory)
			if err != nil {
				return err
			}
			if err := operator.AcceptSigningLoss(validatorHome, stallHeight); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "%s will vote above height %d. Start it now.\n",
				validatorHome.Config.Name, stallHeight)
			return nil
		},
	}
	command.Flags().StringVar(&directory, "home", "", "the validator's home `DIRECTORY`")
	command.Flags().Uint64Var(&stallHeight, "stall-height", 0, "the highest `HEIGHT` that any validator has committed")
	return commandline.RequireFlags(command, "home", "stall-height")
}
