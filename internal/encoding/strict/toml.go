package strict

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
)

// DecodeTOML sets the fields of the struct at target that data has keys for; the others keep their defaults.
// A number whose tag has omitempty must not be 0, since the program could not tell that from an absent key.
func DecodeTOML(data []byte, target any) error {
	text := DecodeText(data)
	keys, root := listTOMLKeys(text), reflect.ValueOf(target).Elem()
	var keyErrors []error
	isReported := make(map[string]bool) // Every key of an unknown table has the error of that table.
	for _, key := range keys {          // The library would match a key in any case.
		if _, _, err := resolveTOMLKey(root, key.path); err != nil && !isReported[err.Error()] {
			keyErrors, isReported[err.Error()] = append(keyErrors, &LineError{key.line, err}), true
		}
	}
	if len(keyErrors) > 0 {
		return errors.Join(keyErrors...)
	}
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(target); err != nil {
		if invalid, found := errors.AsType[*toml.DecodeError](err); found {
			line, _ := invalid.Position()
			return &LineError{line, err}
		}
		return err
	}
	for _, key := range keys {
		value, member, _ := resolveTOMLKey(root, key.path)
		isNumber := value.CanInt() || value.CanUint() || isTextType(value.Type())
		if member.isOmittable && isNumber && value.IsZero() {
			err := fmt.Errorf("%s must not be zero; remove the key to get the default", strings.Join(key.path, "."))
			return &LineError{key.line, err}
		}
	}
	return nil
}

// AddTOMLLines adds its line to each validation error of a file that DecodeTOML has accepted. See WithPath.
func AddTOMLLines(data []byte, err error) error {
	return addLines(err, nil, func(path []string) int {
		for _, key := range listTOMLKeys(DecodeText(data)) {
			if slices.Equal(key.path, path) {
				return key.line
			}
		}
		return 0
	})
}

// resolveTOMLKey returns the field that path names, or the map or list that contains it.
func resolveTOMLKey(root reflect.Value, path []string) (value reflect.Value, member field, err error) {
	value = root
	for length, name := range path {
		if value.Kind() == reflect.Map || value.Kind() == reflect.Slice {
			break
		}
		if value.Kind() != reflect.Struct || isTextType(value.Type()) {
			return value, member, fmt.Errorf("%s takes a value, not a table", strings.Join(path[:length], "."))
		}
		fields := listFields(value.Type(), "toml")
		index := findField(fields, name)
		if index < 0 {
			return value, member, newUnknownKeyError(strings.Join(path[:length+1], "."), fields)
		}
		member = fields[index]
		if value = value.FieldByIndex(member.index); value.Kind() == reflect.Pointer { // An optional table.
			value = reflect.New(value.Type().Elem()).Elem()
		}
	}
	return value, member, nil
}

type tomlKey struct {
	path []string
	line int
}

// listTOMLKeys returns the tables and keys of text, up to its first syntax error.
func listTOMLKeys(text []byte) (keys []tomlKey) {
	var parser unstable.Parser
	var addKey func(prefix []string, node *unstable.Node) []string
	addKey = func(prefix []string, node *unstable.Node) []string {
		key := tomlKey{path: slices.Clone(prefix)}
		for parts := node.Key(); parts.Next(); {
			key.path, key.line = append(
				key.path,
				string(parts.Node().Data),
			), computeLine(
				text,
				int64(parts.Node().Raw.Offset),
			)
		}
		keys = append(keys, key)
		if node.Kind == unstable.KeyValue && node.Value().Kind == unstable.InlineTable {
			for children := node.Value().Children(); children.Next(); {
				addKey(key.path, children.Node())
			}
		}
		return key.path
	}
	var table []string
	for parser.Reset(text); parser.NextExpression(); {
		if node := parser.Expression(); node.Kind == unstable.KeyValue {
			addKey(table, node)
		} else {
			table = addKey(nil, node)
		}
	}
	return keys
}
