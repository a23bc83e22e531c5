package main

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
	"github.com/wickerline/wickerline/internal/crypto/externalkey"
	"github.com/wickerline/wickerline/internal/encoding/strict"
)

func init() { commandConstructors = append(commandConstructors, newPreparedCommand) }

func newPreparedCommand() *cobra.Command {
	return newCommandGroup("prepared", "Show, approve, submit or withdraw the operations that --prepare has saved",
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
func (o *clientOptions) attachPrepared(
	use, summary string, run func(*cobra.Command, *clientSession, *preparedFile) error,
) *cobra.Command {
	command := &cobra.Command{Use: use, Short: summary, Args: requireArguments(1)}
	return o.attach(command, func(command *cobra.Command, session *clientSession, paths []string) error {
		file, err := session.readPreparedFile(paths[0])
		if err != nil {
			return err
		}
		return run(command, session, file)
	})
}

func newPreparedShowCommand() *cobra.Command {
	options := new(clientOptions)
	var listsAll bool
	command := options.attachPrepared("show FILE", "Show what an approval of the file would sign",
		func(command *cobra.Command, session *clientSession, file *preparedFile) error {
			view := session.buildPreparedView(command.Context(), file)
			return view.writeFormatted(command.OutOrStdout(), options.isJSON, listsAll)
		})
	command.Flags().BoolVar(&listsAll, "all", false, "list every payment of a large file, besides the totals")
	return command
}

func newPreparedApproveCommand() *cobra.Command {
	options := new(submitOptions)
	command := options.attachPrepared("approve FILE", "Add your key's signature to the file; this submits nothing",
		func(command *cobra.Command, session *clientSession, file *preparedFile) error {
			if _, err := session.checkOwnKey(command.Context(), file.listKinds()...); err != nil {
				return fmt.Errorf("nothing was approved: %w", err)
			}
			if signer := session.profile.Signer; signer != file.getSubmitter() {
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
			if err := session.approveOperations(file); err != nil {
				return err
			}
			return session.savePreparedFile(command, file, options.isJSON)
		})
	options.addIncompleteHistoryFlag(command)
	return command
}

// checkOwnKey returns the members once it has found that the session's key can sign operations of kinds. Protocol 1 has
// no proof of the members, and they are then nil.
func (s *clientSession) checkOwnKey(ctx context.Context, kinds ...client.Kind) (map[string]client.Member, error) {
	if s.key == nil {
		return nil, errNoPaymentKey
	}
	members, err := s.ListMembers(ctx)
	if errors.Is(err, client.ErrProtocolV1) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	key := externalkey.GetPublicKey(s.key)
	for _, kind := range kinds {
		if _, err := client.FindSigningRole(members, s.profile.Signer, key, kind); err != nil {
			return nil, err
		}
	}
	return members, nil
}

func (s *clientSession) readPreparedFile(path string) (*preparedFile, error) {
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
			prepared, err = s.ImportPrepared(document)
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
func (s *clientSession) prepareOperation(
	command *cobra.Command, path string, operation client.Operation, isJSON bool,
) error {
	if err := refuseExistingFile(path); err != nil {
		return err
	}
	// A reader derives the key of a leg's details from the leg's payer, and this session has encrypted them.
	if payer := operation.GetPayer(); operation.Kind == client.KindTransfer && operation.EncryptedDetails != "" &&
		payer != s.profile.Signer {
		return fmt.Errorf("transfer %q debits an account of %s, and its payee could not read a memo or details that %s "+
			"encrypts; let %[2]s prepare it", operation.ID, payer, s.profile.Signer)
	}
	file := &preparedFile{path, []client.PreparedOperation{{Submitter: s.profile.Signer, Operation: operation}}}
	if operation.Kind == client.KindTransfer {
		file.operations[0].MayBeLeg = true
	} else if err := s.approveOperations(file); err != nil {
		return err
	}
	return s.savePreparedFile(command, file, isJSON)
}

func (s *clientSession) approveOperations(file *preparedFile) error {
	if s.key == nil {
		return errNoPaymentKey
	}
	for index, prepared := range file.operations {
		approved, err := s.Approve(prepared.Submitter, prepared.Operation)
		if err != nil {
			return err
		}
		file.operations[index] = client.PreparedOperation{Submitter: prepared.Submitter, Operation: approved}
	}
	return nil
}

func refuseExistingFile(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s: %w", path, fs.ErrExist)
	}
	return nil
}

// writePreparedOperation writes one document of a preparedFile.
func (s *clientSession) writePreparedOperation(w io.Writer, prepared client.PreparedOperation) error {
	data, err := s.ExportPrepared(prepared)
	if err == nil {
		_, err = w.Write(data)
	}
	return err
}

// savePreparedFile replaces the file, and prints what it holds.
func (s *clientSession) savePreparedFile(command *cobra.Command, file *preparedFile, isJSON bool) error {
	if err := writeOutput(command, file.path, func(w io.Writer) error {
		for _, prepared := range file.operations {
			if err := s.writePreparedOperation(w, prepared); err != nil {
				return err
			}
		}
		return nil
	}); err != nil {
		return err
	}
	return s.buildPreparedView(command.Context(), file).writeFormatted(command.OutOrStdout(), isJSON, false)
}

// readLegs returns the transfers of the files at paths, none of which can settle outside a group.
func (s *clientSession) readLegs(paths []string) (legs []client.Operation, err error) {
	for _, path := range paths {
		file, err := s.readPreparedFile(path)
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
