package payments

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/commandline"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/crypto/externalkey"
	"github.com/wickerline/wickerline/internal/encoding/strict"
)

func newPreparedCommand() *cobra.Command {
	return commandline.NewCommandGroup("prepared",
		"Show, approve, submit or withdraw the operations that --prepare has saved",
		newPreparedShowCommand(), newPreparedApproveCommand(), newPreparedSubmitCommand(),
		newPreparedWithdrawCommand())
}

// preparedFile holds one or more operations of one submitter, each as a document of Client.ExportPrepared.
type preparedFile struct {
	path       string
	operations []client.PreparedOperation
}

func (f *preparedFile) getSubmitter() string { return f.operations[0].Submitter }

func (f *preparedFile) listKinds() (kinds []client.Kind) {
	for _, prepared := range f.operations {
		if !slices.Contains(kinds, prepared.Operation.Kind) {
			kinds = append(kinds, prepared.Operation.Kind)
		}
	}
	return kinds
}

// attachPrepared is attach for a command whose argument is a prepared file.
func attachPrepared(
	options *connection.Options, use, summary string,
	run func(*cobra.Command, *connection.Session, *preparedFile) error,
) *cobra.Command {
	command := &cobra.Command{Use: use, Short: summary, Args: commandline.RequireArguments(1)}
	return options.Attach(command, func(command *cobra.Command, session *connection.Session, paths []string) error {
		file, err := readPreparedFile(session, paths[0])
		if err != nil {
			return err
		}
		return run(command, session, file)
	})
}

func newPreparedShowCommand() *cobra.Command {
	options := new(connection.Options)
	var listsAll bool
	command := attachPrepared(options, "show FILE", "Show what an approval of the file would sign",
		func(command *cobra.Command, session *connection.Session, file *preparedFile) error {
			view := buildPreparedView(command.Context(), session, file)
			return view.writeFormatted(command.OutOrStdout(), options.IsJSON, listsAll)
		})
	command.Flags().BoolVar(&listsAll, "all", false, "list every payment of a large file, besides the totals")
	return command
}

func newPreparedApproveCommand() *cobra.Command {
	options := new(SubmitOptions)
	command := attachPrepared(&options.Options, "approve FILE",
		"Add your key's signature to the file; this submits nothing",
		func(command *cobra.Command, session *connection.Session, file *preparedFile) error {
			if _, err := checkOwnKey(command.Context(), session, file.listKinds()...); err != nil {
				return fmt.Errorf("nothing was approved: %w", err)
			}
			if signer := session.Profile.Signer; signer != file.getSubmitter() {
				for _, prepared := range file.operations {
					if prepared.Operation.Kind != client.KindGroup {
						return fmt.Errorf("%s %q belongs to %s, and an approval by %s has no effect on it; "+
							"for a trade, approve the group's file", prepared.Operation.Kind, prepared.Operation.ID,
							file.getSubmitter(), signer)
					}
					if err := options.checkIDsBeforeApproving(command, session, prepared); err != nil {
						return fmt.Errorf("nothing was approved: %w", err)
					}
				}
			}
			if err := approveOperations(session, file); err != nil {
				return err
			}
			return savePreparedFile(command, session, file, options.IsJSON)
		})
	options.addIncompleteHistoryFlag(command)
	return command
}

// checkOwnKey returns the members once it has found that the session's key can sign operations of kinds. Protocol 1 has
// no proof of the members, and they are then nil.
func checkOwnKey(
	ctx context.Context, session *connection.Session, kinds ...client.Kind,
) (map[string]client.Member, error) {
	if session.Key == nil {
		return nil, ErrNoPaymentKey
	}
	members, err := session.ListMembers(ctx)
	if errors.Is(err, client.ErrProtocolV1) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	key := externalkey.GetPublicKey(session.Key)
	for _, kind := range kinds {
		if _, err := client.FindSigningRole(members, session.Profile.Signer, key, kind); err != nil {
			return nil, err
		}
	}
	return members, nil
}

func readPreparedFile(session *connection.Session, path string) (*preparedFile, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	file := &preparedFile{path: path}
	for decoder := json.NewDecoder(bytes.NewReader(strict.DecodeText(data))); ; {
		var document json.RawMessage
		var prepared client.PreparedOperation
		if err = decoder.Decode(&document); errors.Is(err, io.EOF) && len(file.operations) > 0 {
			return file, nil
		} else if err == nil {
			prepared, err = session.ImportPrepared(document)
		}
		file.operations = append(file.operations, prepared)
		if err == nil && prepared.Submitter != file.getSubmitter() {
			err = fmt.Errorf("its submitter is %s; expected %s", prepared.Submitter, file.getSubmitter())
		}
		if err != nil {
			return nil, fmt.Errorf("%s is not a prepared operation of this chain: document %d: %w", path,
				len(file.operations), err)
		}
	}
}

// prepareOperation saves an operation in its signed form to a new file. It adds the session's own approval, so that
// the second key can also be the one that submits. A transfer gets none: it may become a leg, and the approval would
// let it settle outside its group.
func prepareOperation(
	command *cobra.Command, session *connection.Session, path string, operation client.Operation, isJSON bool,
) error {
	if err := RefuseExistingFile(path); err != nil {
		return err
	}
	// A reader derives the key of a leg's details from the leg's payer, and this session has encrypted them.
	if payer := operation.GetPayer(); operation.Kind == client.KindTransfer && operation.EncryptedDetails != "" &&
		payer != session.Profile.Signer {
		return fmt.Errorf("transfer %q debits an account of %s, and its payee could not read a memo or details that %s "+
			"encrypts; let %[2]s prepare it", operation.ID, payer, session.Profile.Signer)
	}
	file := &preparedFile{path, []client.PreparedOperation{{Submitter: session.Profile.Signer, Operation: operation}}}
	if operation.Kind == client.KindTransfer {
		file.operations[0].MayBeLeg = true
	} else if err := approveOperations(session, file); err != nil {
		return err
	}
	return savePreparedFile(command, session, file, isJSON)
}

func approveOperations(session *connection.Session, file *preparedFile) error {
	if session.Key == nil {
		return ErrNoPaymentKey
	}
	for index, prepared := range file.operations {
		approved, err := session.Approve(prepared.Submitter, prepared.Operation)
		if err != nil {
			return err
		}
		file.operations[index] = client.PreparedOperation{Submitter: prepared.Submitter, Operation: approved}
	}
	return nil
}

func RefuseExistingFile(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s: %w", path, fs.ErrExist)
	}
	return nil
}

// WritePreparedOperation writes one document of a preparedFile.
func WritePreparedOperation(session *connection.Session, w io.Writer, prepared client.PreparedOperation) error {
	data, err := session.ExportPrepared(prepared)
	if err == nil {
		_, err = w.Write(data)
	}
	return err
}

// savePreparedFile replaces the file, and prints what it holds.
func savePreparedFile(command *cobra.Command, session *connection.Session, file *preparedFile, isJSON bool) error {
	if err := display.WriteOutput(command, file.path, func(w io.Writer) error {
		for _, prepared := range file.operations {
			if err := WritePreparedOperation(session, w, prepared); err != nil {
				return err
			}
		}
		return nil
	}); err != nil {
		return err
	}
	return buildPreparedView(command.Context(), session, file).writeFormatted(command.OutOrStdout(), isJSON, false)
}

// readLegs returns the transfers of the files at paths, none of which can settle outside a group.
func readLegs(session *connection.Session, paths []string) (legs []client.Operation, err error) {
	for _, path := range paths {
		file, err := readPreparedFile(session, path)
		if err != nil {
			return nil, err
		}
		for _, leg := range file.operations {
			if leg.Operation.Kind == client.KindTransfer && !leg.MayBeLeg {
				return nil, fmt.Errorf("transfer %q in %s is approved as a payment of its own, so it could settle "+
					"outside the group; withdraw it, prepare the leg again, and approve only the group",
					leg.Operation.ID, path)
			}
			legs = append(legs, leg.Operation)
		}
	}
	return legs, nil
}
