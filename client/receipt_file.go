package client

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/strict"
)

const receiptFileVersion = 1

// receiptFile has no readable copy of the receipt's fields, so that nothing in it can be altered
// without failing verification.
type receiptFile struct {
	Version      int      `json:"version"`
	Receipt      []byte   `json:"receipt"`
	EpochChanges [][]byte `json:"epoch_changes"`
}

// ExportReceipt returns a JSON document with a verified receipt and the epoch changes behind it.
// ImportReceipt verifies it offline, from the same root of trust. The receipt's keys may have been retired since.
func (v *Verifier) ExportReceipt(receipt *Receipt) ([]byte, error) {
	if err := v.VerifyReceipt(receipt); err != nil && !errors.Is(err, ErrRetiredKeys) {
		return nil, err
	}
	file := receiptFile{Version: receiptFileVersion, Receipt: codec.Encode(receipt), EpochChanges: [][]byte{}}
	for _, change := range v.ListEpochChanges(getSignedCertificate(receipt.Commit.Certificate).Height) {
		file.EpochChanges = append(file.EpochChanges, codec.Encode(change))
	}
	data, err := json.MarshalIndent(file, "", "  ")
	return append(data, '\n'), err
}

// ImportReceipt decodes and verifies the output of ExportReceipt.
func (v *Verifier) ImportReceipt(data []byte) (*Receipt, error) {
	var file receiptFile
	if err := strict.DecodeJSON(data, &file); err != nil {
		return nil, fmt.Errorf("parse receipt file: %w", err)
	}
	if file.Version != receiptFileVersion {
		return nil, fmt.Errorf(
			"receipt file has version %d; this release supports %d",
			file.Version,
			receiptFileVersion,
		)
	}
	receipt, err := codec.Decode(file.Receipt, chain.ReadReceipt)
	if err != nil {
		return nil, fmt.Errorf("decode receipt: %w", err)
	}
	if err := v.addEncodedChanges(file.EpochChanges); err != nil {
		return nil, err
	}
	if err := v.VerifyReceipt(receipt); err != nil {
		return nil, err
	}
	labelOpenedHold(receipt, receipt.Operation.Kind)
	return receipt, nil
}

func (v *Verifier) addEncodedChanges(changes [][]byte) error {
	for _, encoded := range changes {
		change, err := codec.Decode(encoded, chain.ReadEpochChange)
		if err != nil {
			return fmt.Errorf("decode epoch change: %w", err)
		}
		if err := v.AddEpochChange(change); err != nil {
			return err
		}
	}
	return nil
}
