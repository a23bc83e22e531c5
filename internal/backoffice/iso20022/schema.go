// Package iso20022 knows the structure of the ISO 20022 elements that payment files and statements share. It checks
// what a file holds, and what another firm has sent as a payment's details before that enters a statement.
package iso20022

import (
	"cmp"
	_ "embed"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/wickerline/wickerline/chain"
)

//go:embed schema.txt
var schemaText string

// CurrencyAttribute is the child of an amount that holds its currency.
const CurrencyAttribute = "@Ccy"

// Type is the content of an element: fields, text, or anything.
type Type struct {
	Fields   []Field
	IsChoice bool
	// fieldNumbers holds the index of each field, plus one.
	fieldNumbers map[string]int
	// isValidText is nil unless the content is text.
	isValidText func(string) bool
}

// Field is a child that a Type allows.
type Field struct {
	Name       string
	Type       *Type
	IsOptional bool
	MaxCount   int
	// IsOfOtherVersion means that only other versions have the field, and HasOtherForms that they change its content.
	IsOfOtherVersion, HasOtherForms bool
}

var anyType Type

var getTypes = sync.OnceValue(parseSchema)

// GetType returns a type that schema.txt defines or uses.
func GetType(name string) *Type { return getTypes()[name] }

func parseSchema() map[string]*Type {
	fieldPattern := regexp.MustCompile(`^(\+?)(\w+)(\??)(\*?)(\d*)(!?)=([\w.]+)$`)
	types := make(map[string]*Type)
	findType := func(name string) *Type {
		if types[name] == nil {
			types[name] = &Type{fieldNumbers: make(map[string]int), isValidText: buildTextCheck(name)}
		}
		return types[name]
	}
	for line := range strings.Lines(strings.ReplaceAll(schemaText, "\n  ", " ")) {
		words := strings.Fields(line)
		if len(words) == 0 || words[0] == "#" {
			continue
		}
		defined := findType(strings.TrimRight(words[0], ":~"))
		if strings.HasSuffix(words[0], "~") {
			defined.isValidText = regexp.MustCompile("^(?:" + words[1] + ")$").MatchString
			continue
		}
		if defined.IsChoice = words[1] == "|"; defined.IsChoice {
			words = words[1:]
		}
		for _, word := range words[1:] {
			parts := fieldPattern.FindStringSubmatch(word)
			field := Field{
				Name: parts[2], Type: findType(parts[7]), IsOptional: parts[1]+parts[3] != "" || defined.IsChoice,
				MaxCount:         1,
				IsOfOtherVersion: parts[1] != "", HasOtherForms: parts[6] != "",
			}
			if limit, _ := strconv.Atoi(parts[5]); parts[4] != "" {
				field.MaxCount = cmp.Or(limit, math.MaxInt)
			}
			defined.addField(field)
		}
	}
	findType("amount").addField(Field{Name: CurrencyAttribute, Type: findType("Currency"), MaxCount: 1})
	return types
}

// buildTextCheck returns the check of a built-in type, or nil.
func buildTextCheck(name string) func(string) bool {
	var digitCount, fractionDigitCount int
	if _, err := fmt.Sscanf(name, "decimal%d.%d", &digitCount, &fractionDigitCount); err == nil {
		return func(text string) bool { return IsDecimal(text, digitCount, fractionDigitCount) }
	}
	if maxLength, err := strconv.Atoi(name); err == nil {
		return func(text string) bool { return text != "" && utf8.RuneCountInString(text) <= maxLength }
	}
	// time.Parse alone also accepts forms that XML Schema does not, such as a one-digit hour.
	buildTimeCheck := func(layout, pattern string) func(string) bool {
		form := regexp.MustCompile(`^(` + pattern + `)(Z|[+-](0\d|1[0-3]):[0-5]\d|[+-]14:00)?$`)
		return func(text string) bool {
			parts := form.FindStringSubmatch(text)
			if parts == nil || strings.HasPrefix(text, "0000") {
				return false
			}
			_, err := time.Parse(layout, parts[1])
			return err == nil
		}
	}
	// A schema validator may limit the fraction. libxml2 rounds a longer one up, and then refuses second 60.
	const datePattern, timePattern = `\d{4}-\d\d-\d\d`, `\d\d:\d\d:\d\d(?:\.\d{1,12})?`
	switch name {
	case "amount":
		return IsAmount
	case "boolean":
		return regexp.MustCompile(`^(true|false|0|1)$`).MatchString
	case "date":
		return buildTimeCheck(time.DateOnly, datePattern)
	case "time":
		return buildTimeCheck(time.TimeOnly, timePattern)
	case "dateTime":
		return buildTimeCheck("2006-01-02T15:04:05", datePattern+"T"+timePattern)
	}
	return nil
}

// IsDecimal reports whether text is an unsigned decimal number within the given numbers of digits.
func IsDecimal(text string, maxDigits, maxFractionDigits int) bool {
	whole, fraction, _ := strings.Cut(text, ".")
	significant := strings.TrimRight(fraction, "0")
	return whole != "" && strings.Trim(whole+fraction, "0123456789") == "" &&
		len(text) <= maxDigits+maxFractionDigits &&
		len(significant) <= maxFractionDigits && len(strings.TrimLeft(whole, "0"))+len(significant) <= maxDigits
}

// MaxAmountDecimals is the number of decimal places that an amount may have.
const MaxAmountDecimals = 5

// IsAmount reports whether text fits the amounts of ISO 20022.
func IsAmount(text string) bool { return IsDecimal(text, 18, MaxAmountDecimals) }

// FindField returns the index of the field with name, or -1.
func (t *Type) FindField(name string) int { return t.fieldNumbers[name] - 1 }

func (t *Type) addField(field Field) {
	t.Fields = append(t.Fields, field)
	t.fieldNumbers[field.Name] = len(t.Fields)
}

// IsAny reports whether the type allows any content.
func (t *Type) IsAny() bool { return t.Fields == nil && t.isValidText == nil }

// currentNames maps the element names of version 02 to their successors.
var currentNames = map[string]string{"BIC": "BICFI", "BICOrBEI": "AnyBIC"}

// Normalize puts the content of element in the schema's order, renames that of older versions, and removes empty
// elements. It fails on an unknown, repeated or misplaced element, and leaves values and missing elements to the
// caller.
func (t *Type) Normalize(element *chain.Element) error {
	children := element.Children
	if element.Text != "" && t.isValidText == nil && !t.IsAny() {
		return fmt.Errorf("%s has the text %.40q; expected only elements", element.Name, element.Text)
	}
	isSorted, previousIndex, seenFields := true, -1, uint64(0)
	for offset := range children {
		child, childType := &children[offset], &anyType
		child.Name = cmp.Or(currentNames[child.Name], child.Name)
		if !t.IsAny() {
			index := t.FindField(child.Name)
			switch {
			case index < 0:
				return fmt.Errorf("%s/%.40s is not an element that the import knows", element.Name, child.Name)
			case seenFields&(1<<index) != 0 && t.Fields[index].MaxCount == 1, t.IsChoice && offset > 0:
				return fmt.Errorf("%s/%s is one element too many: only one is allowed there", element.Name, child.Name)
			case !t.Fields[index].HasOtherForms:
				childType = t.Fields[index].Type
			}
			isSorted, previousIndex, seenFields = isSorted && index >= previousIndex, index, seenFields|1<<index
		}
		if err := childType.Normalize(child); err != nil {
			return fmt.Errorf("%s/%w", element.Name, err)
		}
	}
	if !isSorted {
		t.SortElements(children)
	}
	element.Children = slices.DeleteFunc(children, func(child chain.Element) bool {
		return child.Text == "" && len(child.Children) == 0
	})
	return nil
}

// SortElements puts elements in the order of the type's fields.
func (t *Type) SortElements(elements []chain.Element) {
	slices.SortStableFunc(elements, func(a, b chain.Element) int { return t.FindField(a.Name) - t.FindField(b.Name) })
}

// IsValid reports whether a schema validator accepts the content of element as this type, and no part of it is empty.
func (t *Type) IsValid(element *chain.Element) bool {
	if t.IsAny() || t.isValidText == nil && (element.Text != "" || len(element.Children) == 0) ||
		t.isValidText != nil && !t.isValidText(element.Text) ||
		t.IsChoice && len(element.Children) != 1 {
		return false
	}
	remaining := element.Children
	for index := range t.Fields {
		field, count := &t.Fields[index], 0
		for ; count < len(remaining) && remaining[count].Name == field.Name; count++ {
			if field.IsOfOtherVersion || !field.Type.IsValid(&remaining[count]) {
				return false
			}
		}
		if count > field.MaxCount || count == 0 && !field.IsOptional {
			return false
		}
		remaining = remaining[count:]
	}
	return len(remaining) == 0
}
