// Package terminal keeps text from users, files and other firms' validators from controlling a terminal.
//
// It replaces each character that is not graphic (controls, bidirectional overrides, line separators) with
// its JSON escape, such as \u001b. An escaped JSON document therefore decodes to the same value.
package terminal

import (
	"fmt"
	"io"
	"strconv"
	"sync"
	"unicode/utf16"
	"unicode/utf8"
)

// EscapeText returns text as one line of graphic characters. Invalid UTF-8 becomes U+FFFD.
func EscapeText(text string) string {
	escaped := make([]byte, 0, len(text))
	for _, character := range text {
		escaped = appendEscaped(escaped, character)
	}
	return string(escaped)
}

func appendEscaped(output []byte, character rune) []byte {
	switch {
	case strconv.IsGraphic(character):
		return utf8.AppendRune(output, character)
	case character == '\n':
		return append(output, `\n`...)
	case character == '\t':
		return append(output, `\t`...)
	}
	for _, codeUnit := range utf16.AppendRune(nil, character) {
		output = fmt.Appendf(output, `\u%04x`, codeUnit)
	}
	return output
}

// Writer applies EscapeText to a stream, but keeps its line feeds and tabs. It is safe for concurrent use.
type Writer struct {
	mutex  sync.Mutex
	output io.Writer
	// incomplete is the start of a UTF-8 sequence that the previous Write ended with.
	incomplete []byte
}

// NewWriter returns a Writer that passes each Write to output as one call, and needs no flush.
func NewWriter(output io.Writer) *Writer { return &Writer{output: output} }

func (w *Writer) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	input := data
	if len(w.incomplete) > 0 {
		input = append(w.incomplete, data...)
	}
	escaped := make([]byte, 0, len(input))
	for utf8.FullRune(input) {
		character, size := utf8.DecodeRune(input)
		if character >= ' ' && character <= '~' || character == '\n' || character == '\t' {
			escaped = append(escaped, byte(character))
		} else {
			escaped = appendEscaped(escaped, character)
		}
		input = input[size:]
	}
	w.incomplete = append([]byte(nil), input...)
	if _, err := w.output.Write(escaped); err != nil {
		return 0, err
	}
	return len(data), nil
}
