package lint_test

import (
	"go/ast"
	"go/token"
	"go/types"
	"regexp"
	"strings"
	"testing"
)

// timeName matches the names that the validator gives to readings of the monotonic clock.
var timeName = regexp.MustCompile(`([a-z]At|[dD]eadline|Since|Until)(\[.*])?$`)

// A time of 0 that means "not set" is mistaken for a deadline in the past, or the reverse.
func TestNoTimeIsComparedWithZero(t *testing.T) {
	for directory, files := range parseModule(t) {
		if !strings.HasPrefix(directory, validatorDirectory) && directory != "internal/node" {
			continue
		}
		for _, file := range files {
			ast.Inspect(file.syntax, func(node ast.Node) bool {
				comparison, isBinary := node.(*ast.BinaryExpr)
				if isBinary && (comparison.Op == token.EQL || comparison.Op == token.NEQ) &&
					types.ExprString(comparison.Y) == "0" && timeName.MatchString(types.ExprString(comparison.X)) {
					t.Errorf("%s: %s: use monotonic.Optional", file.path, types.ExprString(comparison))
				}
				return true
			})
		}
	}
}
