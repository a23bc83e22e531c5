package governance

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/admin"
	"github.com/wickerline/wickerline/internal/cli/commandline"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/cli/exit"
	"github.com/wickerline/wickerline/internal/cli/payments"
	"github.com/wickerline/wickerline/internal/crypto/externalkey"
	"github.com/wickerline/wickerline/internal/crypto/keyfile"
	"github.com/wickerline/wickerline/internal/crypto/pkcs11"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/operator"
)

func newGovernanceCommand() *cobra.Command {
	return commandline.NewCommandGroup("governance", "Change members, stake, keys, addresses and parameters",
		newGovernanceShowCommand(), newGovernanceProposeCommand(), newGovernanceSignCommand(),
		newGovernanceCheckCommand(), newGovernanceSubmitCommand())
}

func newGovernanceShowCommand() *cobra.Command {
	options := new(admin.Options)
	command := &cobra.Command{Use: "show", Short: "Show the current members and parameters", Args: cobra.NoArgs}
	return options.Attach(command, func(command *cobra.Command, address string, _ []string) error {
		snapshot, err := monitor.FetchGovernance(command.Context(), address)
		mayBeOutdated := err != nil
		if mayBeOutdated {
			var storedErr error
			if snapshot, storedErr = monitor.FetchStoredGovernance(command.Context(), address); storedErr != nil {
				return err
			}
			command.PrintErrf("warning: this node is not ready, so its state of height %d may be outdated\n",
				snapshot.Height)
		}
		if state := snapshot.State; options.IsJSON {
			return display.WriteJSON(command.OutOrStdout(), map[string]any{
				"chain_id": snapshot.ChainID, "height": snapshot.Height, "parameters": state.Parameters,
				"pending_protocol": state.PendingProtocol, "may_be_outdated": mayBeOutdated,
				"firms": state.Firms, "issuers": state.Issuers, "currencies": state.Currencies,
				"operator": state.Operator, "suspensions": state.Suspensions,
				"participants": state.Participants, "volume_sum": state.SumVolumes(),
				"quotas": state.ListQuotas(), "declarations": state.Declarations, "observers": state.Observers,
			})
		}
		return writeGovernance(command.OutOrStdout(), snapshot.ChainID, snapshot.State)
	})
}

func findDefaultGenesisPath() string {
	if _, err := os.Stat(home.GenesisFileName); errors.Is(err, fs.ErrNotExist) {
		if profile, err := new(connection.Options).ReadProfile(); err == nil && profile.GenesisFile != "" {
			return profile.GenesisFile
		}
	}
	return home.GenesisFileName
}

func newGovernanceProposeCommand() *cobra.Command {
	var genesisPath, outputPath, author string
	var lifetime time.Duration
	var omitsEncryptionKeys bool
	command := &cobra.Command{
		Use: "propose ACTION ARGUMENT... [ACTION ARGUMENT...]...", Short: "Write an unsigned change",
		Args: cobra.MinimumNArgs(1),
		Long: "Write an unsigned change. Its actions apply together or not at all:\n\n" +
			operator.DescribeActionSyntax() +
			"\nKEY is a public key. " + operator.KeyRoleSyntax +
			"\nSCOPE is debits, credits or all. The ACCOUNTS '*' remove a key's limit to accounts." +
			"\nPARAMETER is max_block_bytes, min_block_interval_ms or id_retention_ms.\n\"wickerline governance " +
			"show\" lists each QUOTA; the VALUE 0 removes a setting.",
		Example: "  wickerline governance propose --output change.json set_stake acme 3 remove_firm initech",
		RunE: func(command *cobra.Command, words []string) error {
			if lifetime <= 0 || lifetime > governance.MaxLifetime {
				return fmt.Errorf("--expires-in %s must be positive and at most %s", lifetime, governance.MaxLifetime)
			}
			if _, err := os.Stat(outputPath); err == nil {
				return fmt.Errorf("%s: %w", outputPath, fs.ErrExist)
			}
			genesis, err := home.ReadGenesis(cmp.Or(genesisPath, findDefaultGenesisPath()))
			if err != nil {
				return err
			}
			actions, err := operator.ParseActions(words)
			if err != nil {
				return err
			}
			actions = slices.DeleteFunc(actions, func(action governance.Action) bool {
				return omitsEncryptionKeys && action.Kind == governance.SetEncryptionKey
			})
			change, err := governance.NewChange(genesis.ComputeChainID(), author, time.Now().Add(lifetime), actions...)
			if err != nil {
				return err
			}
			return saveChange(command.OutOrStdout(), outputPath, change)
		},
	}
	flags := command.Flags()
	flags.StringVar(&genesisPath, "genesis", "",
		"genesis `FILE` of the chain (default ./"+home.GenesisFileName+", else the client profile's)")
	flags.StringVar(&outputPath, "output", "", "change `FILE` to create")
	flags.StringVar(&author, "author", "",
		"`NAME` of the member that changes its own settings without a vote, or "+governance.OperatorAuthor)
	flags.DurationVar(&lifetime, "expires-in", 7*24*time.Hour, "time until the change can no longer apply")
	flags.BoolVar(&omitsEncryptionKeys, "omit-encryption-keys", false,
		"leave out the set_encryption_key of a descriptor, which a chain under protocol 1 rejects")
	return commandline.RequireFlags(command, "output")
}

func newGovernanceSignCommand() *cobra.Command {
	var keyPaths []string
	command := &cobra.Command{
		Use: "sign CHANGE_FILE", Short: "Add signatures to a change file, offline",
		Args: commandline.RequireArguments(1),
		RunE: func(command *cobra.Command, paths []string) error {
			change, err := operator.ReadChange(paths[0])
			if err != nil {
				return err
			}
			for _, path := range keyPaths {
				key, err := externalkey.Open(path)
				if err != nil {
					return err
				}
				var attempt externalkey.Attempt
				if change.Sign(attempt.Wrap(key)); attempt.Err != nil {
					return attempt.Err
				}
				if err := signWithEncryptionKey(change, path); err != nil {
					return err
				}
			}
			return saveChange(command.OutOrStdout(), paths[0], change)
		},
	}
	command.Flags().StringArrayVar(&keyPaths, "key", nil,
		"private key `FILE` or PKCS#11 URI; repeat it for several keys")
	return commandline.RequireFlags(command, "key")
}

// signWithEncryptionKey adds the signature of the encryption key beside paymentKeyPath, if change publishes that key.
func signWithEncryptionKey(change *governance.Change, paymentKeyPath string) error {
	if pkcs11.IsURI(paymentKeyPath) {
		return nil
	}
	key, err := keyfile.FindEncryptionKey(paymentKeyPath)
	if key != nil && slices.ContainsFunc(change.Actions, func(action governance.Action) bool {
		return action.Kind == governance.SetEncryptionKey && action.Key == key.GetPublicKey()
	}) {
		change.Sign(key)
	}
	return err
}

func newGovernanceCheckCommand() *cobra.Command {
	options := new(admin.Options)
	command := &cobra.Command{
		Use: "check CHANGE_FILE...", Short: "Show a change, and say whether it would apply now and why not",
		Args: cobra.MinimumNArgs(1),
	}
	return options.Attach(command, func(command *cobra.Command, address string, paths []string) error {
		change, err := operator.ReadChange(paths...)
		if err != nil {
			return err
		}
		if options.IsJSON {
			err = display.WriteJSON(command.OutOrStdout(), change)
		} else {
			err = writeChange(command.OutOrStdout(), change)
		}
		if err != nil {
			return err
		}
		if err := operator.CheckChangeSize(change); err != nil {
			return exit.WithCode(err, exit.NegativeAnswer)
		}
		snapshot, err := monitor.FetchGovernance(command.Context(), address)
		if err != nil {
			return err
		}
		// The checks below can fail because the change has applied, or has expired since.
		if digest := change.ComputeDigest(); snapshot.State.HasAppliedChange(digest) {
			return exit.WithCode(
				fmt.Errorf("the change would be rejected: change %s is already applied", digest), exit.NegativeAnswer)

		}
		if err := operator.CheckCollisions(snapshot.State, change.Actions, snapshot.Height+1); err != nil {
			return exit.WithCode(err, exit.NegativeAnswer)
		}
		readAccounts := func(member string) (monitor.FundedAccounts, error) {
			if options.DataDirectory == "" {
				return monitor.FundedAccounts{}, errors.New("balances require --home, as the validator's user or root")
			}
			return monitor.FetchFundedAccounts(command.Context(), address, options.DataDirectory, member)
		}
		if err := warnOfAffectedBalances(command, change, readAccounts); err != nil {
			command.PrintErrln("warning:", err) // The rest of the check needs neither the token nor release 0.3.0.
		}
		if err := checkNames(snapshot.State, change, readAccounts); err != nil {
			return exit.WithCode(fmt.Errorf("the change would be rejected: %w", err), exit.NegativeAnswer)
		}
		warnOfLostSponsors(command, snapshot, change)
		warnOfDroppedSettings(command, snapshot, change)
		if err := governance.CheckNewChange(snapshot.State, change); err != nil {
			return exit.WithCode(fmt.Errorf("do not sign the change: %w", err), exit.NegativeAnswer)
		}
		if err := operator.CheckSoleQuorum(snapshot.State, change.Actions, snapshot.Height+1); err != nil {
			return exit.WithCode(fmt.Errorf("do not sign the change: %w", err), exit.NegativeAnswer)
		}
		report, err := monitor.FetchReport(command.Context(), address)
		if err != nil {
			return err
		}
		warnOfLostQuorum(command, report, snapshot, change)
		if err := checkUpgradeReadiness(command, report, snapshot.State, change); err != nil {
			return err
		}
		if _, err = snapshot.State.PreviewActions(change.Actions, snapshot.Height+1); err == nil {
			_, err = snapshot.State.ApplyChange(snapshot.ChainID, change, snapshot.Height+1, time.Now().UnixMilli(),
				new(chain.Ed25519Verifier))
		}
		if errors.Is(err, governance.ErrInsufficientApproval) {
			return exit.WithCode(fmt.Errorf("the actions are valid, so the change may be signed; "+
				"with its present signatures it would be rejected: %w", err), exit.NegativeAnswer)

		} else if err != nil {
			return exit.WithCode(fmt.Errorf("the change would be rejected: %w", err), exit.NegativeAnswer)
		}
		fmt.Fprintf(command.ErrOrStderr(), "the change would apply at height %d\n", snapshot.Height+1)
		return nil
	})
}

func newGovernanceSubmitCommand() *cobra.Command {
	options := new(payments.SubmitOptions)
	command := &cobra.Command{
		Use: "submit CHANGE_FILE...", Short: "Merge the signed copies of a change and submit it",
		Args: cobra.MinimumNArgs(1),
		Long: "Merge the signed copies of a change and submit it. Any member may submit, and a change applies at " +
			"most once.\n" +
			"After an unknown outcome, run the same command again.\n" +
			"If it is rejected, \"wickerline governance check\" names the cause.",
	}
	command.Flags().StringVar(&options.ReceiptPath, "receipt", "", "save the receipt to `FILE`")
	return options.Attach(command, func(command *cobra.Command, session *connection.Session, paths []string) error {
		change, err := operator.ReadChange(paths...)
		if err != nil {
			return err
		}
		session.Deadline.StartTimer(command, options.Timeout)
		for attemptCount := 1; ; attemptCount++ {
			err := submitChange(command, session, options, change)
			if !errors.Is(err, payments.ErrChangeIDConsumed) {
				return err
			} else if attemptCount == maxChangeAttempts {
				return exit.WithCode(err, exit.Pending)
			}
		}
	})
}

// maxChangeAttempts bounds the IDs that one run tries while other runs take them.
const maxChangeAttempts = 3

func submitChange(
	command *cobra.Command, session *connection.Session, options *payments.SubmitOptions, change *governance.Change,
) error {
	id, applied := payments.SelectChangeID(command.Context(), session, change, options.Timeout/2)
	if applied != nil {
		return payments.ReportAppliedChange(command, session, options, applied)
	}
	readAccounts := func(member string) (monitor.FundedAccounts, error) {
		return readFundedAccounts(command, session, member)
	}
	if err := errors.Join(refuseUnknownProtocol(command, session, change),
		warnOfAffectedBalances(command, change, readAccounts)); err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	operation := client.NewOperation(client.KindGovern)
	operation.Payload = change.EncodePayload()
	operation.ID = id
	operation.CreatedAtMs += computeChangeLeadMs(session.Verifier.GetLatestEpoch().Parameters.IDRetentionMs)
	return options.SubmitOperation(command, session, operation)
}

// computeChangeLeadMs returns how far ahead a change is dated. Under a retention that is shorter than the wait for a
// block, no operation with the present time executes, and so none that lengthens the retention.
func computeChangeLeadMs(retentionMs int64) int64 {
	const minLifetimeMs, maxClockErrorMs = 10_000, 1000
	return min(max(0, minLifetimeMs-retentionMs), chain.MaxCreationLeadMs-maxClockErrorMs)
}

func saveChange(w io.Writer, path string, change *governance.Change) error {
	if err := operator.CheckChangeSize(change); err != nil {
		return err
	}
	if err := operator.WriteJSON(path, change); err != nil {
		return err
	}
	return writeChange(w, change)
}

func writeChange(w io.Writer, change *governance.Change) error {
	fields := []any{
		"digest", change.ComputeDigest(), "chain ID", change.ChainID, "author", change.Author, "expires at",
		display.FormatTimeMs(change.ExpiresAt.UnixMilli()),
	}
	for index, action := range change.Actions {
		description, err := json.Marshal(action)
		if err != nil {
			return err
		}
		fields = append(fields, "action", string(description), "warning", describeRisk(change.Actions, index))
	}
	return display.WriteFields(w, append(fields, "signatures", len(change.Signatures))...)
}

func writeGovernance(w io.Writer, chainID chain.Hash, state *governance.State) error {
	parameters, err := json.Marshal(state.Parameters)
	if err != nil {
		return err
	}
	fields := []any{"chain ID", chainID, "parameters", string(parameters), "pipeline depth", state.PipelineDepth}
	if state.PendingProtocol.Version != 0 {
		fields = append(fields, "scheduled", describePendingProtocol(state))
	}
	for _, setting := range state.ListQuotas() {
		fields = append(fields, "quota",
			fmt.Sprintf("%s %d for %s", setting.Name, setting.Value, cmp.Or(setting.Member, "all")))
	}
	if state.GetDiskBudget() > 0 {
		fields = append(fields, "disk budget",
			fmt.Sprintf("%d of %d bytes are assigned", state.SumVolumes(), state.GetDiskBudget()))
	}
	fields = appendControlFields(fields, state.Operator, state.Suspensions)
	for _, participant := range state.Participants {
		fields = append(fields, "participant", participant.Name+", sponsored by "+participant.Sponsor)
	}
	for _, currency := range state.Currencies {
		fields = append(fields, "currency", fmt.Sprintf("%s with %d decimals", currency.Code, currency.Decimals))
	}
	for _, observer := range state.Observers {
		fields = append(fields, "observer",
			fmt.Sprintf("%s in %s with key %s", observer.Name, observer.Site, observer.Key))
	}
	for _, issuer := range state.Issuers {
		if state.IsAdministered(issuer.Name) {
			fields = append(fields, "administered", issuer.Name)
		} else {
			fields = append(fields, "issuer", issuer.Name+" of "+strings.Join(issuer.Currencies, ", "))
		}
	}
	if err := display.WriteFields(w, fields...); err != nil {
		return err
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nFIRM\tSITE\tSTAKE\tPEER ADDRESS\tCONSENSUS KEY")
	for _, firm := range state.Firms {
		fmt.Fprintf(table, "%s\t%s\t%d\t%q\t%s\n", firm.Name, firm.Site, firm.Stake, firm.PeerAddress,
			firm.ConsensusKey)
	}
	return table.Flush()
}
