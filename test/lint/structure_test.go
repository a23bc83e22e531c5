package lint_test

import (
	"bytes"
	"go/ast"
	"go/types"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	validatorDirectory = "internal/validator/"
	maxFileLines       = 600
	maxMethods         = 50
)

// Any component may import these. They hold no state of a component.
var sharedPackages = strings.Fields("component event monotonic wire")

// componentImports lists what else each component may import from internal/validator. Only the driver imports all.
var componentImports = map[string]string{
	"peers":        "",
	"commitlog":    "",
	"relay":        "peers consensus",
	"voter":        "peers rejoin",
	"batches":      "peers mempool",
	"proposers":    "peers consensus",
	"pipeline":     "peers batches commitlog proposers consensus",
	"sync/catchup": "peers sync/blocksync sync/statesync",
	"fork":         "peers",
	"forwarding":   "peers mempool",
	"rehearsal":    "peers",
	"ancestry":     "peers",
	"observation":  "peers",
	"readbarrier":  "peers",
}

// libraryImports lists everything that each package below the components may import from internal/validator.
var libraryImports = map[string]string{
	"component":      "event monotonic wire",
	"sync/blocksync": "monotonic wire",
	"sync/statesync": "monotonic sync/blocksync wire",
	"consensus":      "", "event": "", "mempool": "", "monotonic": "", "rejoin": "monotonic", "wire": "",
}

func buildAllowedImports() map[string][]string {
	allowed := map[string][]string{}
	for name, imports := range libraryImports {
		allowed[name] = strings.Fields(imports)
	}
	for name, imports := range componentImports {
		allowed[name] = append(strings.Fields(imports), sharedPackages...)
	}
	return allowed
}

func TestValidatorPackagesHaveOnlyTheirAllowedImports(t *testing.T) {
	allowed := buildAllowedImports()
	for directory, files := range parseModule(t) {
		name, isValidator := strings.CutPrefix(directory, validatorDirectory)
		if !isValidator || name == "replica" || name == "component/componenttest" {
			continue
		}
		require.Contains(t, allowed, name, "add the package to buildAllowedImports")
		for _, file := range files {
			for _, specification := range file.syntax.Imports {
				if imported, found := strings.CutPrefix(getImportPath(specification),
					modulePrefix+validatorDirectory); found {
					assert.Contains(t, allowed[name], imported, file.path)
				}
			}
		}
	}
}

// The compiler refuses a cycle of imports. This refuses rules that would permit either half of one.
func TestAllowedImportsHaveNoCycle(t *testing.T) {
	remaining := buildAllowedImports()
	isRemaining := func(name string) bool { return remaining[name] != nil }
	for range len(remaining) {
		maps.DeleteFunc(remaining, func(_ string, imports []string) bool {
			return !slices.ContainsFunc(imports, isRemaining)
		})
	}
	require.Empty(t, remaining)
}

// A component could still call back into one that calls it through a function value or an interface that the driver
// supplies. So the driver may bind only its own two sinks, and passes components only as their concrete types.
func TestDriverGivesComponentsNoCallback(t *testing.T) {
	var callbacks []string
	files := parseModule(t)[validatorDirectory+"replica"]
	isMethod := map[string]bool{}
	for _, method := range listMethods(files)["Replica"] {
		isMethod[method] = true
	}
	for _, file := range files {
		called := map[ast.Expr]bool{}
		ast.Inspect(file.syntax, func(node ast.Node) bool {
			switch node := node.(type) {
			case *ast.CallExpr:
				called[node.Fun] = true
			case *ast.SelectorExpr:
				if receiver, isName := node.X.(*ast.Ident); isName && receiver.Name == "r" && isMethod[node.Sel.Name] &&
					!called[node] {
					callbacks = append(callbacks, node.Sel.Name)
				}
			}
			return true
		})
	}
	require.ElementsMatch(t, []string{"emitEvent", "runAsync"}, callbacks)
}

// listMethods returns the names of the methods that files declare, by type.
func listMethods(files []sourceFile) map[string][]string {
	methods := map[string][]string{}
	for _, file := range files {
		for _, declaration := range file.syntax.Decls {
			if function, isFunction := declaration.(*ast.FuncDecl); isFunction && function.Recv != nil &&
				!ast.IsGenerated(file.syntax) {
				typeName, _, _ := strings.Cut(strings.TrimPrefix(types.ExprString(function.Recv.List[0].Type), "*"),
					"[")
				methods[typeName] = append(methods[typeName], function.Name.Name)
			}
		}
	}
	return methods
}

func TestNoTypeHasTooManyMethods(t *testing.T) {
	for directory, files := range parseModule(t) {
		for typeName, methods := range listMethods(files) {
			assert.LessOrEqual(t, len(methods), maxMethods, "split %s of %s by its state", typeName, directory)
		}
	}
}

func TestNoFileIsTooLong(t *testing.T) {
	root := os.DirFS("../..")
	for _, directory := range strings.Fields("chain money client cmd internal test examples") {
		require.NoError(t, fs.WalkDir(root, directory, func(name string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(name, ".go") {
				return err
			}
			source, err := fs.ReadFile(root, name)
			if !ast.IsGenerated(parseFile(t, name, source).syntax) {
				assert.LessOrEqual(t, bytes.Count(source, []byte("\n")), maxFileLines, "split %s by job", name)
			}
			return err
		}))
	}
}
