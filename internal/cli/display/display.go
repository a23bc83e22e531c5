// Package display writes a command's output as text, as JSON or to a file.
package display

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/wickerline/wickerline/internal/cli/terminal"
)

func IsSameFile(path, otherPath string) bool {
	info, _ := os.Stat(path)
	otherInfo, _ := os.Stat(otherPath)
	return os.SameFile(info, otherInfo)
}

// ProtectTerminal returns file or, if file is a terminal, a writer that escapes control characters.
// A pipe or a regular file receives data, such as a CSV statement, unchanged.
func ProtectTerminal(file *os.File) io.Writer {
	if term.IsTerminal(int(file.Fd())) {
		return terminal.NewWriter(file)
	}
	return file
}

// FormatError is terminal.EscapeText for each line of err, whose leading tab becomes two spaces.
func FormatError(err error) string {
	lines := strings.Split(err.Error(), "\n")
	for index, line := range lines {
		if text, isIndented := strings.CutPrefix(line, "\t"); isIndented && index > 0 {
			line = "  " + text
		}
		lines[index] = terminal.EscapeText(line)
	}
	return strings.Join(lines, "\n")
}

func WriteJSON(w io.Writer, value any) error {
	encoder := json.NewEncoder(terminal.NewWriter(w))
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// JSONList writes what WriteJSON writes for a slice, without keeping its elements.
type JSONList struct {
	Output     io.Writer
	hasElement bool
}

// WriteElement appends value to the list.
func (l *JSONList) WriteElement(value any) error {
	encoded, err := json.MarshalIndent(value, "  ", "  ")
	if err != nil {
		return err
	}
	separator := "[\n  "
	if l.hasElement {
		separator = ",\n  "
	}
	l.hasElement = true
	_, err = terminal.NewWriter(l.Output).Write(append([]byte(separator), encoded...))
	return err
}

// Finish ends the list.
func (l *JSONList) Finish() error {
	end := "[]\n"
	if l.hasElement {
		end = "\n]\n"
	}
	_, err := io.WriteString(l.Output, end)
	return err
}

// WriteFields prints alternating labels and values as aligned lines, and omits empty values.
func WriteFields(w io.Writer, labelsAndValues ...any) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for index := 0; index+1 < len(labelsAndValues); index += 2 {
		if value := fmt.Sprint(labelsAndValues[index+1]); value != "" {
			fmt.Fprintf(table, "%s\t%s\n", labelsAndValues[index], terminal.EscapeText(value))
		}
	}
	return table.Flush()
}

func FormatTimeMs(timeMs int64) string {
	return time.UnixMilli(timeMs).UTC().Format("2006-01-02T15:04:05.000Z")
}

// progressInterval is the least time between two lines of progress.
const progressInterval = time.Second

// progressPrinter prints progress on standard error, and nothing for work that ends quickly.
type progressPrinter struct {
	output    io.Writer
	lastPrint time.Time
}

func NewProgressPrinter(command *cobra.Command) *progressPrinter {
	return &progressPrinter{command.ErrOrStderr(), time.Now()}
}

func (p *progressPrinter) PrintProgress(format string, arguments ...any) {
	if time.Since(p.lastPrint) >= progressInterval {
		p.lastPrint = time.Now()
		fmt.Fprintf(p.output, format+"\n", arguments...)
	}
}

// PrintVolumeWait explains why a command that sends a file has become slow.
func PrintVolumeWait(command *cobra.Command, cause error) {
	command.PrintErrln("the remaining operations wait for the firm's volume:", FormatError(cause))
}
