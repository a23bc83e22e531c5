package paymentfile

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/wickerline/wickerline/client"
)

// maxUnknownNames and maxUnknownNameBytes bound the message about unknown content.
const (
	maxUnknownNames     = 200
	maxUnknownNameBytes = 1000
)

// unknownNames collects the columns, titles or elements that no rule names, so that one message lists them all.
type unknownNames struct {
	firstLine int
	names     []string
}

func (u *unknownNames) addName(name string, line int) {
	name = strings.ToValidUTF8(name[:min(len(name), maxUnknownNameBytes)], "\ufffd")
	if u.names == nil {
		u.firstLine = line
	}
	if len(u.names) < maxUnknownNames && !slices.Contains(u.names, name) {
		u.names = append(u.names, name)
	}
}

// buildProblem returns nil if there is no name. ignoredNames is the present value of the profile's key.
func (u *unknownNames) buildProblem(description, key string, ignoredNames []string) error {
	if u.names == nil {
		return nil
	}
	setting, err := toml.Marshal(map[string][]string{key: slices.Concat(ignoredNames, u.names)})
	if err != nil {
		return err
	}
	return &Problem{u.firstLine, fmt.Sprintf("the import does not know %s, which may say whether or when to pay. If "+
		"none does, set this under [import] in the profile: %s", description, strings.TrimSpace(string(setting)))}
}

var digitSequence = regexp.MustCompile(`\d+`)

// joinTitleCells makes a title independent of the delimiter and of the empty cells that a spreadsheet appends.
func joinTitleCells(line string) string {
	return strings.Join(strings.FieldsFunc(line,
		func(character rune) bool { return strings.ContainsRune(",;|\t\r\n \"", character) }), " ")
}

func isTitleIgnored(rules client.FileRules, title string) bool {
	normalizeTitle := func(text string) string {
		return digitSequence.ReplaceAllString(strings.ToLower(joinTitleCells(text)), "0")
	}
	return slices.ContainsFunc(rules.IgnoredTitles,
		func(ignored string) bool { return normalizeTitle(ignored) == normalizeTitle(title) })
}

// listRequiredNames returns the keys of rules.RequiredValues in ascending order.
func listRequiredNames(rules client.FileRules) (columns, paths []string) {
	for _, name := range slices.Sorted(maps.Keys(rules.RequiredValues)) {
		if strings.HasPrefix(name, "/") {
			paths = append(paths, name)
		} else {
			columns = append(columns, name)
		}
	}
	return columns, paths
}

func checkRequiredValue(rules client.FileRules, name, actual string) error {
	if expected := rules.RequiredValues[name]; !strings.EqualFold(strings.TrimSpace(actual), expected) {
		return fmt.Errorf("%q is %.40q, and the required value is %q", name, actual, expected)
	}
	return nil
}
