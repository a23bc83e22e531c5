package display

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"regexp"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/encoding/strict"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// inspectedBytes is how much of a file's start shows its kind.
const inspectedBytes = 64 << 10

var (
	privateKeyPattern = regexp.MustCompile(`(?m)^-----BEGIN [A-Z0-9 ]*PRIVATE KEY-----`)
	// settingsPattern matches a TOML key, a TOML table or a gateway's token, after any comments. No output starts so.
	settingsPattern = regexp.MustCompile(`\A(\s*#.*\n)*\s*([\w."-]+\s*=|\[+[\w.-]+\]|(read|pay|read,pay)[ \t]+\S+\s*(\n|\z))`)
)

// WriteOutput calls write with standard output or, if path is set, with a file that appears only once write has
// succeeded. It never replaces a key, settings, a genesis file, an index or other binary data.
func WriteOutput(command *cobra.Command, path string, write func(io.Writer) error) error {
	if path == "" {
		return write(command.OutOrStdout())
	}
	if err := checkReplaceable(path); err != nil {
		return err
	}
	return disk.StreamSystemFile(path, 0o600, write)
}

// WriteBackup copies index, whose file is sourcePath, to path. Besides what WriteOutput may replace, it replaces an
// index that has no further blocks.
func WriteBackup(path, sourcePath string, index *history.Index) error {
	if IsSameFile(path, sourcePath) {
		return fmt.Errorf("--backup would replace the index %s", sourcePath)
	}
	if err := checkReplaceable(path); errors.Is(err, errIndexOutput) {
		if err := index.CheckBackupTarget(path); err != nil {
			return fmt.Errorf("--backup would replace the index %s; choose another file: %w", path, err)
		}
	} else if err != nil {
		return err
	}
	return disk.StreamSystemFile(path, 0o600, index.WriteBackup)
}

var errIndexOutput = errors.New("the output would replace the index or journal")

// checkReplaceable judges the file at path by its content, so that it also protects those of other profiles.
func checkReplaceable(path string) error {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("output %s exists and is not a regular file", path)
	}
	text, err := readFileStart(path)
	var kind string
	switch {
	case err != nil:
		return fmt.Errorf("the output would replace a file that cannot be read: %w", err)
	case history.IsIndexFile(path):
		return fmt.Errorf("%w %s", errIndexOutput, path)
	case bytes.IndexByte(text, 0) >= 0:
		kind = "binary file"
	case privateKeyPattern.Match(text):
		kind = "key file"
	case settingsPattern.Match(text):
		kind = "profile or settings file"
	case bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")) && isGenesisFile(path):
		kind = "genesis file"
	default:
		return nil
	}
	return fmt.Errorf("the output would replace the %s %s; choose another file", kind, path)
}

func readFileStart(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, inspectedBytes))
	return strict.DecodeText(data), err
}

func isGenesisFile(path string) bool {
	_, err := client.ReadGenesis(path)
	return err == nil
}
