package lint_test

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestManualNamesExactlyTheTestsOfKnownIssues(t *testing.T) {
	module := os.DirFS("../..")
	var testNames, documentedNames []string
	declaration := regexp.MustCompile(`(?m)^func TestKnownIssue(\w+)`)
	require.NoError(t, fs.WalkDir(module, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == "node_modules" {
			return fs.SkipDir
		} else if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(module, path)
		for _, match := range declaration.FindAllSubmatch(source, -1) {
			testNames = append(testNames, string(match[1]))
		}
		return err
	}))
	page, err := fs.ReadFile(module, "docs/known-issues.md")
	require.NoError(t, err)
	for _, lastCell := range regexp.MustCompile("(?m)\\| `([\\w`, ]+)` \\|$").FindAllSubmatch(page, -1) {
		documentedNames = append(documentedNames, strings.Split(string(lastCell[1]), "`, `")...)
	}
	require.ElementsMatch(t, testNames, documentedNames)
}
