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

// ImportPrepared reads a file of ExportPrepared. It does not verify the approvals.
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
	return PreparedOperation{file.Submitter, operation}, err
}
