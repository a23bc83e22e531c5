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

// outputPattern matches an empty file, and the start of XML, of a JSON object, or of a CSV header with at least four
// columns, also as a spreadsheet saves it.
var outputPattern = regexp.MustCompile(`\A(sep=.)?\s*(\z|<\?xml\s|<[\w:]+\s+xmlns|\{\s*"|("?[a-z_]+"?[,;\t]){3})`)

// WriteOutput calls write with standard output or, if path is set, with a file that appears only once write has
// succeeded. It replaces only a file that starts like an output, and no genesis file.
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
	switch {
	case err != nil:
		return fmt.Errorf("the output would replace a file that cannot be read: %w", err)
	case history.IsIndexFile(path):
		return fmt.Errorf("%w %s", errIndexOutput, path)
	case !outputPattern.Match(text):
		return fmt.Errorf("the output would replace %s, which is no earlier output; choose another file, or delete it", path)
	case bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")) && isGenesisFile(path):
		return fmt.Errorf("the output would replace the genesis file %s; choose another file", path)
	}
	return nil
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
