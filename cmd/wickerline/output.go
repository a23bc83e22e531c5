package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/internal/storage/disk"
)

// escapeText replaces unprintable characters with Go escape sequences. Text from another firm's
// validator or file could otherwise control the terminal.
func escapeText(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if strconv.IsGraphic(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}

// formatError is escapeText for each line of err.
func formatError(err error) string {
	lines := strings.Split(err.Error(), "\n")
	for index, line := range lines {
		lines[index] = escapeText(line)
	}
	return strings.Join(lines, "\n")
}

func writeJSON(w io.Writer, value any) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// writeFields prints alternating labels and values as aligned lines, and omits empty values.
func writeFields(w io.Writer, labelsAndValues ...any) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for index := 0; index+1 < len(labelsAndValues); index += 2 {
		if value := fmt.Sprint(labelsAndValues[index+1]); value != "" {
			fmt.Fprintf(table, "%s\t%s\n", labelsAndValues[index], escapeText(value))
		}
	}
	return table.Flush()
}

func formatTimeMs(timeMs int64) string {
	return time.UnixMilli(timeMs).UTC().Format("2006-01-02T15:04:05.000Z")
}

// progressInterval is the least time between two lines of progress.
const progressInterval = time.Second

// progressPrinter prints progress on standard error, and nothing for work that ends quickly.
type progressPrinter struct {
	output    io.Writer
	lastPrint time.Time
}

func newProgressPrinter(command *cobra.Command) *progressPrinter {
	return &progressPrinter{command.ErrOrStderr(), time.Now()}
}

func (p *progressPrinter) printProgress(format string, arguments ...any) {
	if time.Since(p.lastPrint) >= progressInterval {
		p.lastPrint = time.Now()
		fmt.Fprintf(p.output, format+"\n", arguments...)
	}
}

// writeOutput calls write with standard output or, if path is set, with a file that appears only
// once write has succeeded.
func writeOutput(command *cobra.Command, path string, write func(io.Writer) error) error {
	if path == "" {
		return write(command.OutOrStdout())
	}
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("output %s exists and is not a regular file", path)
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return fmt.Errorf("create %s: %w", path, err)
	}
	defer func() { _ = file.Cleanup() }() // It has no effect after the rename.
	if err := write(file); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return disk.SyncParentDirectory(path)
}
