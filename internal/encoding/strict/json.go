package strict

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// DecodeJSON decodes data into the struct that target points to. Every key is required, unless its tag has
// omitempty or omitzero or it holds a list: an absent or null list is empty.
func DecodeJSON(data []byte, target any) error {
	d := newJSONDecoder(data)
	err := d.decodeValue(reflect.ValueOf(target).Elem(), "the file", false)
	if err == nil && len(bytes.TrimSpace(d.text[d.InputOffset():])) > 0 {
		return d.newError(d.getNextOffset(), errors.New("data follows the JSON value"))
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return d.newError(int64(len(d.text)), errors.New("the file ends before its JSON value does"))
	}
	if syntaxError, found := errors.AsType[*jsontext.SyntacticError](err); found {
		if errors.Is(err, jsontext.ErrDuplicateName) {
			return d.newError(
				syntaxError.ByteOffset,
				fmt.Errorf("key %.64q is repeated", syntaxError.JSONPointer.LastToken()),
			)
		}
		return d.newError(syntaxError.ByteOffset, fmt.Errorf("invalid JSON: %w", syntaxError.Err))
	}
	return err
}

// AddJSONLines adds its line to each validation error of a file that DecodeJSON has accepted. See WithPath.
func AddJSONLines(data []byte, err error) error {
	return addLines(err, nil, func(path []string) int { return newJSONDecoder(data).findLine(path) })
}

// HasJSONValue reports whether a file that DecodeJSON has accepted states the value at path.
func HasJSONValue(data []byte, path ...any) bool {
	return newJSONDecoder(data).findLine(formatPath(path)) > 0
}

type jsonDecoder struct {
	*jsontext.Decoder
	text         []byte
	fieldsByType map[reflect.Type][]field
}

func newJSONDecoder(data []byte) *jsonDecoder {
	text := DecodeText(data)
	return &jsonDecoder{jsontext.NewDecoder(bytes.NewBuffer(text)), text, make(map[reflect.Type][]field)}
}

// getNextOffset returns the offset at which the next token starts.
func (d *jsonDecoder) getNextOffset() int64 {
	offset := d.InputOffset()
	for offset < int64(len(d.text)) && (d.text[offset] <= ' ' || d.text[offset] == ',' || d.text[offset] == ':') {
		offset++
	}
	return offset
}

func (d *jsonDecoder) newError(offset int64, err error) error {
	return &LineError{computeLine(d.text, offset), err}
}

// decodeValue decodes the next value, which belongs to key, into target.
func (d *jsonDecoder) decodeValue(target reflect.Value, key string, isQuoted bool) error {
	switch targetType, kind := target.Type(), d.PeekKind(); {
	case targetType.Kind() == reflect.Pointer && kind != 'n':
		target.Set(reflect.New(targetType.Elem()))
		return d.decodeValue(target.Elem(), key, isQuoted)
	case isList(targetType) && kind == 'n':
		return d.SkipValue()
	case isList(targetType) && kind == '[':
		return d.decodeList(target, key)
	case kind == '{' && len(d.getFields(targetType)) > 0:
		return d.decodeObject(target, key)
	}
	return d.decodeLeaf(target, key, isQuoted)
}

func isList(valueType reflect.Type) bool {
	return valueType.Kind() == reflect.Slice && valueType.Elem().Kind() != reflect.Uint8
}

// getFields returns no fields for a type that is not a struct or that decodes itself.
func (d *jsonDecoder) getFields(valueType reflect.Type) []field {
	fields, isCached := d.fieldsByType[valueType]
	if !isCached {
		decodesItself := isTextType(valueType) ||
			reflect.PointerTo(valueType).Implements(reflect.TypeFor[json.Unmarshaler]())
		if valueType.Kind() == reflect.Struct && !decodesItself {
			fields = listFields(valueType, "json")
		}
		d.fieldsByType[valueType] = fields
	}
	return fields
}

func (d *jsonDecoder) decodeList(target reflect.Value, key string) error {
	target.Set(reflect.MakeSlice(target.Type(), 0, 0))
	_, err := d.ReadToken()
	for index := 0; err == nil && d.PeekKind() != ']'; index++ {
		target.Grow(1)
		target.SetLen(index + 1)
		err = d.decodeValue(target.Index(index), key, false)
	}
	if err == nil {
		_, err = d.ReadToken()
	}
	return err
}

func (d *jsonDecoder) decodeObject(target reflect.Value, key string) error {
	objectOffset, fields := d.getNextOffset(), d.getFields(target.Type())
	isPresent := make([]bool, len(fields))
	if _, err := d.ReadToken(); err != nil {
		return err
	}
	for {
		token, err := d.ReadToken()
		if err != nil {
			return err
		}
		if token.Kind() == '}' {
			break
		}
		index := findField(fields, token.String())
		if index < 0 {
			return d.newError(d.InputOffset(), newUnknownKeyError(token.String(), fields))
		}
		member := fields[index]
		if err := d.decodeValue(target.FieldByIndex(member.index), member.name, member.isQuoted); err != nil {
			return err
		}
		isPresent[index] = true
	}
	for index, member := range fields {
		if !isPresent[index] && !member.isOmittable && !isList(member.valueType) {
			return d.newError(objectOffset, fmt.Errorf("key %q is missing in %s", member.name, key))
		}
	}
	return nil
}

func (d *jsonDecoder) decodeLeaf(target reflect.Value, key string, isQuoted bool) error {
	offset := d.getNextOffset()
	value, err := d.ReadValue()
	if err != nil {
		return err
	}
	if value.Kind() != 'n' {
		if err = json.Unmarshal(value, target.Addr().Interface(), json.StringifyNumbers(isQuoted)); err == nil {
			return nil
		}
	}
	if nested, found := errors.AsType[*LineError](err); found { // An UnmarshalJSON method has called DecodeJSON.
		return &LineError{computeLine(d.text, offset) + nested.Line - 1, nested.Err}
	}
	if semantic, found := errors.AsType[*json.SemanticError](
		err,
	); found && semantic.Err != nil &&
		isTextType(target.Type()) {
		return d.newError(offset, fmt.Errorf("%s: %w", key, semantic.Err))
	}
	return d.newError(
		offset,
		fmt.Errorf("%s has the value %.40s; expected %s", key, value, describeType(target.Type(), isQuoted)),
	)
}

func describeType(valueType reflect.Type, isQuoted bool) string {
	switch zero := reflect.Zero(valueType); {
	case isQuoted:
		return describeType(valueType, false) + " in a string, without leading zeros"
	case isTextType(valueType) || valueType.Kind() == reflect.String:
		return "a string"
	case isList(valueType):
		return "a list"
	case valueType.Kind() == reflect.Slice:
		return "a base64 string"
	case valueType.Kind() == reflect.Bool:
		return "true or false"
	case zero.CanUint():
		return fmt.Sprintf("an integer from 0 to %d", ^uint64(0)>>(64-valueType.Bits()))
	case zero.CanInt():
		return fmt.Sprintf("a %d-bit integer", valueType.Bits())
	case zero.CanFloat():
		return "a number"
	}
	return "an object"
}

// findLine returns the line of the value at path, or 0 if there is none.
func (d *jsonDecoder) findLine(path []string) int {
	for _, element := range path {
		if !d.enterElement(element) {
			return 0
		}
	}
	return computeLine(d.text, d.getNextOffset())
}

// enterElement advances from the start of an object or a list to the value with the key or index element.
func (d *jsonDecoder) enterElement(element string) (found bool) {
	containerKind := d.PeekKind()
	if _, err := d.ReadToken(); err != nil || containerKind != '{' && containerKind != '[' {
		return false
	}
	for index := 0; d.PeekKind() != '}' && d.PeekKind() != ']'; index++ {
		name := strconv.Itoa(index)
		if containerKind == '{' {
			token, _ := d.ReadToken() // DecodeJSON has checked the syntax.
			name = token.String()
		}
		if name == element {
			return true
		}
		if d.SkipValue() != nil {
			break
		}
	}
	return false
}
