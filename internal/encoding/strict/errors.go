// Package strict decodes the JSON and TOML files that people edit, with one decoder per syntax.
//
// Keys match their struct tags exactly, also in case. An unknown, repeated or missing key is an error with its
// line. A validation error gets a line too, if it passed through WithPath.
package strict

import (
	"errors"
	"fmt"
	"strings"
)

// LineError is an error in the value that starts on Line, counted from 1.
type LineError struct {
	Line int
	Err  error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }

func (e *LineError) Unwrap() error { return e.Err }

type pathError struct {
	error
	path []string
}

func (e *pathError) Unwrap() error { return e.error }

// WithPath records that err, which may be nil, concerns the value at path: object keys and list indexes.
// The message stays the same. The path of an outer call precedes that of an inner one.
func WithPath(err error, path ...any) error {
	if err == nil {
		return nil
	}
	return &pathError{err, formatPath(path)}
}

func formatPath(path []any) []string {
	elements := make([]string, len(path))
	for index, element := range path {
		elements[index] = fmt.Sprint(element)
	}
	return elements
}

// addLines gives each of the errors that err joins the line of its path, or of the path's longest prefix that
// findLine knows. findLine returns 0 for an absent value.
func addLines(err error, prefix []string, findLine func(path []string) int) error {
	switch wrapper := err.(type) { //nolint:errorlint // The wrappers are removed one at a time, outermost first.
	case nil:
		return nil
	case *pathError:
		return addLines(wrapper.error, append(prefix[:len(prefix):len(prefix)], wrapper.path...), findLine)
	case interface{ Unwrap() []error }:
		var located []error
		for _, joined := range wrapper.Unwrap() {
			located = append(located, addLines(joined, prefix, findLine))
		}
		return errors.Join(located...)
	}
	path := prefix[:len(prefix):len(prefix)]
	for inner, found := errors.AsType[*pathError](err); found; inner, found = errors.AsType[*pathError](inner.error) {
		path = append(path, inner.path...)
	}
	for ; len(path) > 0; path = path[:len(path)-1] {
		if line := findLine(path); line > 0 {
			return &LineError{line, err}
		}
	}
	return err
}

func newUnknownKeyError(key string, fields []field) error {
	names := make([]string, len(fields))
	for index, candidate := range fields {
		names[index] = candidate.name
	}
	return fmt.Errorf("unknown key %.64q; expected one of: %s", key, strings.Join(names, ", "))
}
