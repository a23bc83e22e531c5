package client

import (
	"encoding/json"
	"fmt"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/strict"
)

const preparedFileVersion = 1

// PreparedOperation is an operation in its signed form that collects approvals, or becomes a leg of a
// group. Only a batch of Submitter can execute it.
type PreparedOperation struct {
	Submitter string
	Operation Operation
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
	if err := c.validateSignedForm(prepared.Submitter, &prepared.Operation); err != nil {
		return nil, err
	}
	file := preparedFile{
		preparedFileVersion,
		c.config.Verifier.GetChainID(),
		prepared.Submitter,
		codec.Encode(&prepared.Operation),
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
	case file.Version != preparedFileVersion:
		return PreparedOperation{}, fmt.Errorf("version is %d; this release supports %d", file.Version,
			preparedFileVersion)
	case file.ChainID != c.config.Verifier.GetChainID():
		return PreparedOperation{}, fmt.Errorf("operation is for chain %s; expected %s", file.ChainID,
			c.config.Verifier.GetChainID())
	}
	operation, err := codec.Decode(file.Operation, chain.ReadOperation)
	if err == nil {
		err = chain.ValidateName("submitter", file.Submitter)
	}
	prepared := PreparedOperation{file.Submitter, operation}
	if err == nil {
		err = c.verifyApprovals(&prepared)
	}
	return prepared, err
}

func (c *Client) verifyApprovals(prepared *PreparedOperation) error {
	verifier, digest := c.config.Verifier, prepared.Operation.ComputeDigest(prepared.Submitter)
	for _, approval := range prepared.Operation.ListApprovals() {
		if !chain.VerifyAll(&verifier.signatures, approval.GetSignatureCheck(verifier.chainID, digest)) {
			return fmt.Errorf("the approval of %s with key %s does not sign this operation", approval.Approver,
				approval.Key)
		}
	}
	return nil
}
