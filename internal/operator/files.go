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
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

var verifier = new(chain.Ed25519Verifier)

// readJSON decodes the file at path into value. It refuses unknown keys and trailing data.
func readJSON(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if decoder.More() {
		return fmt.Errorf("%s: data follows the JSON value at byte %d", path, decoder.InputOffset())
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
	if err := readJSON(path, descriptor); err != nil {
		return nil, err
	}
	if err := descriptor.Verify(verifier); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return descriptor, nil
}

// ReadChange reads copies of one change, verifies their signatures and merges them.
func ReadChange(paths ...string) (merged *governance.Change, err error) {
	if len(paths) == 0 {
		return nil, errors.New("no change file is given")
	}
	for _, path := range paths {
		change := new(governance.Change)
		if err := readJSON(path, change); err != nil {
			return nil, err
		}
		if merged == nil {
			merged = change
		}
		if err = change.Validate(); err == nil {
			err = merged.Merge(change, verifier)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return merged, nil
}
