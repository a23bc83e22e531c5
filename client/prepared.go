package client

import (
	"encoding/json"
	"fmt"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/encoding/strict"
)

// Release 0.2.0 signed every transfer that it prepared, also as a leg, so version 1 does not show whether the first
// approval of a transfer was intended. Only an approved transfer has version 2, since the others need no mark.
const (
	preparedFileVersion         = 1
	approvedTransferFileVersion = 2
)

// PreparedOperation is an operation in its signed form that collects approvals, or becomes a leg of a
// group. Only a batch of Submitter can execute it.
type PreparedOperation struct {
	Submitter string
	Operation Operation
	// MayBeLeg is set by ImportPrepared for a transfer that nobody has approved as a payment of its own. Such a
	// transfer must be submitted only in a group.
	MayBeLeg bool
}

// preparedFile has no readable copy of the operation, which could differ from what an approver signs.
type preparedFile struct {
	Version   int    `json:"version"`
	ChainID   Hash   `json:"chain_id"`
	Submitter string `json:"submitter"`
	Operation []byte `json:"operation"`
}

// ExportPrepared returns the file in which systems and firms exchange prepared. Its operation has been
// through EncryptDetails.
func (c *Client) ExportPrepared(prepared PreparedOperation) ([]byte, error) {
	if err := c.config.validateSignedForm(prepared.Submitter, &prepared.Operation); err != nil {
		return nil, err
	}
	file := preparedFile{
		preparedFileVersion,
		c.config.Verifier.GetChainID(),
		prepared.Submitter,
		codec.Encode(&prepared.Operation),
	}
	if prepared.Operation.Kind == KindTransfer && prepared.Operation.Approvals != "" {
		file.Version = approvedTransferFileVersion
	}
	data, err := json.MarshalIndent(file, "", "  ")
	return append(data, '\n'), err
}

// ImportPrepared reads a file of ExportPrepared, and verifies the signature of each approval. Whether a key belongs
// to its approver depends on the ledger state.
func (c *Client) ImportPrepared(data []byte) (PreparedOperation, error) {
	var file preparedFile
	switch err := strict.DecodeJSON(data, &file); {
	case err != nil:
		return PreparedOperation{}, err
	case file.Version < preparedFileVersion || file.Version > approvedTransferFileVersion:
		return PreparedOperation{}, fmt.Errorf("version is %d; this release supports up to %d", file.Version,
			approvedTransferFileVersion)
	case file.ChainID != c.config.Verifier.GetChainID():
		return PreparedOperation{}, fmt.Errorf("operation is for chain %s; expected %s", file.ChainID,
			c.config.Verifier.GetChainID())
	}
	operation, err := codec.Decode(file.Operation, chain.ReadOperation)
	if err == nil {
		err = chain.ValidateName("submitter", file.Submitter)
	}
	prepared := PreparedOperation{Submitter: file.Submitter, Operation: operation}
	prepared.MayBeLeg = operation.Kind == KindTransfer &&
		(operation.Approvals == "" || file.Version == preparedFileVersion && operation.CountApprovals() == 1)
	if err == nil {
		err = verifyApprovals(c.config.Verifier, &prepared)
	}
	return prepared, err
}

func verifyApprovals(verifier *Verifier, prepared *PreparedOperation) error {
	digest := prepared.Operation.ComputeDigest(prepared.Submitter)
	for _, approval := range prepared.Operation.ListApprovals() {
		if !chain.VerifyAll(&verifier.signatures, approval.GetSignatureCheck(verifier.chainID, digest)) {
			return fmt.Errorf("the approval of %s with key %s does not sign this operation", approval.Approver,
				approval.Key)
		}
	}
	return nil
}
