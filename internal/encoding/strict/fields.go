package strict

import (
	"bytes"
	"encoding"
	"reflect"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// field is a struct field as its tag describes it.
type field struct {
	name        string
	index       []int
	valueType   reflect.Type
	isOmittable bool // The encoder omits its zero value.
	isQuoted    bool // A number in a JSON string.
}

// listFields returns the fields of structType that have a name under tagKey, those of embedded structs included.
func listFields(structType reflect.Type, tagKey string) (fields []field) {
	for _, visible := range reflect.VisibleFields(structType) {
		tag := strings.Split(visible.Tag.Get(tagKey), ",")
		if name, options := tag[0], tag[1:]; name != "" && name != "-" {
			fields = append(fields, field{
				name: name, index: visible.Index, valueType: visible.Type, isQuoted: slices.Contains(options, "string"),
				isOmittable: slices.Contains(options, "omitempty") || slices.Contains(options, "omitzero"),
			})
		}
	}
	return fields
}

func findField(fields []field, name string) int {
	return slices.IndexFunc(fields, func(candidate field) bool { return candidate.name == name })
}

func isTextType(valueType reflect.Type) bool {
	return reflect.PointerTo(valueType).Implements(reflect.TypeFor[encoding.TextUnmarshaler]())
}

// DecodeText returns data as UTF-8 without a byte order mark, which Windows editors and shells write.
func DecodeText(data []byte) []byte {
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), data) // Invalid UTF-16 becomes U+FFFD.
	return text
}

func computeLine(text []byte, offset int64) int {
	return 1 + bytes.Count(text[:min(offset, int64(len(text)))], []byte("\n"))
}
