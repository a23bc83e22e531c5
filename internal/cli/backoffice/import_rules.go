package backoffice

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/client"
)

// fileRuleFlags holds the flags that extend the [import] table of the profile.
type fileRuleFlags struct {
	ignoredColumns, ignoredTitles, ignoredElements, requiredValues []string
}

func (f *fileRuleFlags) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringArrayVar(&f.ignoredColumns, "ignore-column", nil,
		"`NAME` of a CSV column that does not say whether or when to pay; repeatable")
	flags.StringArrayVar(&f.ignoredTitles, "ignore-title", nil, "`TEXT` of such a row above the header row; repeatable")
	flags.StringArrayVar(&f.ignoredElements, "ignore-element", nil,
		"`PATH` of such an element or attribute in an XML envelope; repeatable")
	flags.StringArrayVar(&f.requiredValues, "require-value", nil,
		"`NAME=VALUE` that a column or envelope element must have, such as status=approved; repeatable")
}

func (f *fileRuleFlags) extendRules(rules client.FileRules) (client.FileRules, error) {
	extended := client.FileRules{
		IgnoredColumns:  slices.Concat(rules.IgnoredColumns, f.ignoredColumns),
		IgnoredTitles:   slices.Concat(rules.IgnoredTitles, f.ignoredTitles),
		IgnoredElements: slices.Concat(rules.IgnoredElements, f.ignoredElements),
		RequiredValues:  make(map[string]string),
	}
	maps.Copy(extended.RequiredValues, rules.RequiredValues)
	for _, assignment := range f.requiredValues {
		name, value, hasValue := strings.Cut(assignment, "=")
		if !hasValue || name == "" {
			return extended, fmt.Errorf("--require-value %q must have the form NAME=VALUE", assignment)
		}
		if earlier, isSet := extended.RequiredValues[name]; isSet && earlier != value {
			return extended, fmt.Errorf("--require-value %q contradicts the required value %q", assignment, earlier)
		}
		extended.RequiredValues[name] = value
	}
	return extended, nil
}
