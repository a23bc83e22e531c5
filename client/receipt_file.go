package client

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/encoding/strict"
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
	var document bytes.Buffer
	err := json.Indent(&document, v.AppendReceipt(nil, receipt), "", "  ")
	return append(document.Bytes(), '\n'), err
}

// AppendReceipt appends the document of ExportReceipt on one line, for a receipt that the caller has verified, such as
// one that a client has returned.
func (v *Verifier) AppendReceipt(buffer []byte, receipt *Receipt) []byte {
	const fixedBytes = 1024
	w := codec.Writer{Buffer: make([]byte, 0, fixedBytes+len(receipt.Operation.EncryptedDetails)+
		len(getSignedCertificate(receipt.Commit.Certificate).Signatures)*len(chain.Signature{}))}
	receipt.EncodeTo(&w)
	buffer = append(buffer, `{"version":`+strconv.Itoa(receiptFileVersion)+`,"receipt":"`...)
	buffer = append(base64.StdEncoding.AppendEncode(buffer, w.Buffer), `","epoch_changes":[`...)
	for index, change := range v.ListEpochChanges(getSignedCertificate(receipt.Commit.Certificate).Height) {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		buffer = append(base64.StdEncoding.AppendEncode(append(buffer, '"'), codec.Encode(change)), '"')
	}
	return append(buffer, "]}"...)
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
