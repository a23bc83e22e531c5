package lint_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codeBlockPattern = regexp.MustCompile("(?s)```.*?```")
	headingPattern   = regexp.MustCompile(`(?m)^#+ (.*)$`)
	// relativeLinkPattern captures the path and the anchor of a link without a scheme.
	relativeLinkPattern = regexp.MustCompile(`\]\(([^\s:#)]*)(?:#([^\s)]+))?\)`)
	// punctuationPattern matches the characters of a heading that its anchor omits.
	punctuationPattern = regexp.MustCompile(`[^\pL\pN_ -]`)
)

func TestEveryRelativeLinkHasItsFileAndAnchor(t *testing.T) {
	module := os.DirFS("../..")
	pages, anchorCounts := make(map[string]string), make(map[string]int)
	require.NoError(t, fs.WalkDir(module, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && (entry.Name() == "node_modules" || name == "bin") {
			return fs.SkipDir
		} else if err != nil || path.Ext(name) != ".md" {
			return err
		}
		source, err := fs.ReadFile(module, name)
		pages[name] = codeBlockPattern.ReplaceAllString(string(source), "")
		for _, heading := range headingPattern.FindAllStringSubmatch(pages[name], -1) {
			words := punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), "")
			anchor := name + "#" + strings.ReplaceAll(words, " ", "-")
			if count := anchorCounts[anchor]; count > 0 { // A repeated heading gets a suffix.
				anchorCounts[anchor+"-"+strconv.Itoa(count)]++
			}
			anchorCounts[anchor]++
		}
		return err
	}))
	require.Contains(t, pages, "README.md")
	for name, text := range pages {
		for _, link := range relativeLinkPattern.FindAllStringSubmatch(text, -1) {
			target, anchor := name, link[2]
			if link[1] != "" {
				target = path.Join(path.Dir(name), link[1])
			}
			_, err := fs.Stat(module, target)
			assert.NoError(t, err, "link in %s", name)
			assert.True(t, anchor == "" || anchorCounts[target+"#"+anchor] > 0,
				"%s links to the missing heading %s#%s", name, target, anchor)
		}
	}
}
