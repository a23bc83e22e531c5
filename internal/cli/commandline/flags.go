// Package commandline refuses the flag values that package pflag would silently misread.
package commandline

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/wickerline/wickerline/internal/encoding/strict"
)

// textAnnotation marks a flag whose value is free text, and so may be empty.
const textAnnotation = "free-text"

var decimalPattern = regexp.MustCompile(`^((0|[1-9][0-9]*)(\.[0-9]+)?|\.[0-9]+)(e-?[0-9]+)?$`)

// AllowEmptyValue exempts the flag called name from the check for an empty value.
func AllowEmptyValue(flags *pflag.FlagSet, name string) {
	cobra.CheckErr(flags.SetAnnotation(name, textAnnotation, nil))
}

// CheckFlags refuses, for the subcommand of root that arguments select: a second value for a flag that takes one;
// an empty value or another flag as a value, which an unset shell variable produces; a number that is not plain
// decimal, such as 010; and a negative number or duration. It sets no flag, and leaves other errors to cobra.
func CheckFlags(root *cobra.Command, arguments []string) error {
	command, arguments, err := root.Find(arguments)
	if err != nil {
		return nil //nolint:nilerr // Execution reports the unknown command.
	}
	flags := pflag.NewFlagSet(command.Name(), pflag.ContinueOnError)
	flags.Usage = func() {}
	flags.AddFlagSet(command.LocalFlags())
	flags.AddFlagSet(command.InheritedFlags())
	var problems []error
	isSet := make(map[string]bool)
	_ = flags.ParseAll(arguments, func(flag *pflag.Flag, value string) error {
		if err := checkValue(flags, flag, value, isSet[flag.Name]); err != nil {
			problems = append(problems, fmt.Errorf("flag --%s: %w", flag.Name, err))
		}
		isSet[flag.Name] = true
		return nil
	})
	return errors.Join(problems...)
}

func checkValue(flags *pflag.FlagSet, flag *pflag.Flag, value string, isRepeated bool) error {
	_, isList := flag.Value.(pflag.SliceValue)
	_, isText := flag.Annotations[textAnnotation]
	otherName, _, _ := strings.Cut(value, "=")
	otherName, hasDashes := strings.CutPrefix(otherName, "--")
	switch {
	case isRepeated && !isList:
		return errors.New("it is repeated, but takes one value")
	case hasDashes && flags.Lookup(otherName) != nil:
		return fmt.Errorf("its value is missing before --%s", otherName)
	case isText:
		return nil
	}
	elementType, isCommaSeparated := strings.CutSuffix(flag.Value.Type(), "Slice")
	elements := []string{value}
	if isCommaSeparated {
		elements = strings.Split(value, ",")
	}
	for _, element := range elements {
		if err := checkElement(elementType, element); err != nil {
			return err
		}
	}
	return nil
}

func checkElement(elementType, text string) (err error) {
	switch {
	case text == "":
		return errors.New("a value is empty")
	case strings.HasPrefix(elementType, "int"), strings.HasPrefix(elementType, "uint"):
		_, err = strict.ParseUnsigned(text)
	case strings.HasPrefix(elementType, "float") && !decimalPattern.MatchString(text):
		err = fmt.Errorf("%.40q is not a decimal number of zero or more, such as 12.5", text)
	case elementType == "duration" && text[0] == '-':
		err = fmt.Errorf("duration %.40q is negative", text)
	}
	return err
}
