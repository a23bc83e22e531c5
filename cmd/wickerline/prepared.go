package main

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
)

func init() { commandConstructors = append(commandConstructors, newPreparedCommand) }

func newPreparedCommand() *cobra.Command {
	return newCommandGroup("prepared", "Show, approve and submit an operation that --prepare has saved",
		newPreparedShowCommand(), newPreparedApproveCommand(), newPreparedSubmitCommand())
}

// attachPrepared is attach for a command whose argument is the file of a prepared operation.
func (o *clientOptions) attachPrepared(
	use, summary string, run func(*cobra.Command, *clientSession, string, client.PreparedOperation) error,
) *cobra.Command {
	command := &cobra.Command{Use: use, Short: summary, Args: requireArguments(1)}
	return o.attach(command, func(command *cobra.Command, session *clientSession, paths []string) error {
		prepared, err := session.readPreparedOperation(paths[0])
		if err != nil {
			return err
		}
		return run(command, session, paths[0], prepared)
	})
}

func newPreparedShowCommand() *cobra.Command {
	options := new(clientOptions)
	return options.attachPrepared("show FILE", "Show what an approval of the file would sign",
		func(command *cobra.Command, session *clientSession, _ string, prepared client.PreparedOperation) error {
			return session.writePrepared(command, prepared, options.isJSON)
		})
}

func newPreparedApproveCommand() *cobra.Command {
	options := new(clientOptions)
	return options.attachPrepared("approve FILE", "Add your key's signature to the file; this sends nothing",
		func(command *cobra.Command, session *clientSession, path string, prepared client.PreparedOperation) error {
			return session.approveAndSave(command, path, prepared, options.isJSON)
		})
}

func newPreparedSubmitCommand() *cobra.Command {
	options := new(submitOptions)
	command := options.attachPrepared("submit FILE", "Submit the operation with its approvals",
		func(command *cobra.Command, session *clientSession, path string, prepared client.PreparedOperation) error {
			if prepared.Submitter != session.profile.Signer {
				return fmt.Errorf("%s was prepared by %s, and only that firm can submit it", path, prepared.Submitter)
			}
			options.id, options.createdAt = prepared.Operation.ID, formatTimeMs(prepared.Operation.CreatedAtMs)
			return options.submitOperation(command, session, prepared.Operation)
		})
	command.Long = command.Short + ". To retry, submit the same file: it never pays twice." + exitStatusHelp
	command.Flags().StringVar(&options.receiptPath, "receipt", "", "save the receipt to `FILE`")
	return command
}

func (s *clientSession) readPreparedOperation(path string) (client.PreparedOperation, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return client.PreparedOperation{}, err
	}
	prepared, err := s.ImportPrepared(data)
	if err != nil {
		return prepared, fmt.Errorf("%s is not a prepared operation of this chain: %w", path, err)
	}
	return prepared, nil
}

// prepareOperation saves an operation in its signed form to a new file. It adds the session's own
// approval, so that the second key can also be the one that submits.
func (s *clientSession) prepareOperation(
	command *cobra.Command, path string, operation client.Operation, isJSON bool,
) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s: %w", path, fs.ErrExist)
	}
	return s.approveAndSave(command, path, client.PreparedOperation{Submitter: s.profile.Signer, Operation: operation},
		isJSON)
}

func (s *clientSession) approveAndSave(
	command *cobra.Command, path string, prepared client.PreparedOperation, isJSON bool,
) (err error) {
	if s.key == nil {
		return errNoPaymentKey
	}
	if prepared.Operation, err = s.Approve(prepared.Submitter, prepared.Operation); err != nil {
		return err
	}
	data, err := s.ExportPrepared(prepared)
	if err != nil {
		return err
	}
	if err := writeOutput(command, path, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	}); err != nil {
		return err
	}
	return s.writePrepared(command, prepared, isJSON)
}

type approvalView struct {
	Approver string          `json:"approver"`
	Key      chain.PublicKey `json:"key"`
}

func (s *clientSession) writePrepared(command *cobra.Command, prepared client.PreparedOperation, isJSON bool) error {
	view := struct {
		operationView
		Approvals []approvalView `json:"approvals"`
	}{s.buildContentView(command.Context(), prepared.Submitter, &prepared.Operation), []approvalView{}}
	fields := view.listFields()
	for _, approval := range prepared.Operation.ListApprovals() {
		view.Approvals = append(view.Approvals, approvalView{approval.Approver, approval.Key})
		fields = append(fields, "approved by", fmt.Sprintf("%s with key %s", approval.Approver, approval.Key))
	}
	if isJSON {
		return writeJSON(command.OutOrStdout(), view)
	}
	for _, payer := range listMissingApprovers(prepared) {
		fields = append(fields, "needs", "the approval of "+payer)
	}
	return writeFields(command.OutOrStdout(), fields...)
}

// listMissingApprovers returns the payers of a group that have not signed it.
func listMissingApprovers(prepared client.PreparedOperation) (payers []string) {
	approvals := prepared.Operation.ListApprovals()
	for _, leg := range prepared.Operation.ListLegs() {
		payer := leg.GetPayer()
		isApproved := slices.ContainsFunc(approvals,
			func(approval chain.Approval) bool { return approval.Approver == payer })
		if payer != prepared.Submitter && !isApproved && !slices.Contains(payers, payer) {
			payers = append(payers, payer)
		}
	}
	return payers
}
