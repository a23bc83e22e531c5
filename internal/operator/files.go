// Package operator implements the commands of a firm's operations team that work on files: set-up,
// governance changes and the recovery from lost signing logs. Its tests run the runbooks.
package operator

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/strict"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

var verifier = new(chain.Ed25519Verifier)

// readJSON decodes the file at path into value, and calls validate with the file's content.
func readJSON(path string, value any, validate func(data []byte) error) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err = strict.DecodeJSON(data, value); err == nil {
		err = strict.AddJSONLines(data, validate(data))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// WriteJSON durably replaces the public file at path with value. A failure leaves the old content.
func WriteJSON(path string, value any) error {
	var content bytes.Buffer
	encoder := json.NewEncoder(&content)
	encoder.SetIndent("", "  ")
	if err := encoder.Encode(value); err != nil {
		return err
	}
	return disk.ReplaceSystemFile(path, content.Bytes(), 0o644)
}

// ReadDescriptor reads and verifies a descriptor.
func ReadDescriptor(path string) (*governance.Descriptor, error) {
	descriptor := new(governance.Descriptor)
	err := readJSON(path, descriptor, func([]byte) error {
		if firm := descriptor.Firm; firm != nil {
			if err := validateValidator(firm.Validator); err != nil {
				return strict.WithPath(err, "firm")
			}
		}
		return descriptor.Verify(verifier)
	})
	if err != nil {
		return nil, err
	}
	return descriptor, nil
}

// CheckChangeSize refuses a change that does not fit into an operation with its present signatures.
func CheckChangeSize(change *governance.Change) error {
	if size := len(change.EncodePayload()); size > chain.MaxPayloadBytes {
		return fmt.Errorf("the change has %d bytes with its %d signatures, and the limit is %d; "+
			"propose its actions in several changes", size, len(change.Signatures), chain.MaxPayloadBytes)
	}
	return nil
}

// ReadChange reads copies of one change, verifies their signatures and merges them.
func ReadChange(paths ...string) (merged *governance.Change, err error) {
	if len(paths) == 0 {
		return nil, errors.New("no change file is given")
	}
	for _, path := range paths {
		change := new(governance.Change)
		if merged == nil {
			merged = change
		}
		err := readJSON(path, change, func(data []byte) error {
			if err := validateChangeFile(change, data); err != nil {
				return err
			}
			return strict.WithPath(merged.Merge(change, verifier), "signatures")
		})
		if err != nil {
			return nil, err
		}
	}
	return merged, nil
}
