// Package lint_test enforces the dependency rules of docs/internals/architecture.md on non-test code.
package lint_test

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const modulePrefix = "github.com/wickerline/wickerline/"

// A seed must reproduce a simulation, so internal/validator/replica and every package of this module that it
// imports are pure. They may import only each other and these packages.
var pureImports = strings.Fields(`
	bufio bytes cmp container/heap container/list crypto/sha256 crypto/sha512 encoding/base64 encoding/binary
	encoding/hex encoding/json errors fmt hash hash/crc32 hash/maphash io io/fs iter log/slog maps math math/big
	math/bits math/rand/v2 path regexp runtime slices sort strconv strings sync sync/atomic time unicode
	unicode/utf8 unsafe reflect encoding github.com/oasisprotocol/curve25519-voi/primitives/ed25519
	github.com/oasisprotocol/curve25519-voi/curve github.com/oasisprotocol/curve25519-voi/curve/scalar
	github.com/go-json-experiment/json github.com/go-json-experiment/json/jsontext github.com/pelletier/go-toml/v2
	github.com/pelletier/go-toml/v2/unstable golang.org/x/text/encoding/unicode golang.org/x/text/transform`)

// Of these packages, pure code may use only the listed names.
var pureNames = map[string][]string{
	"time": strings.Fields(`Duration Time Nanosecond Microsecond Millisecond Second Minute Hour UTC RFC3339
		RFC3339Nano Date Parse ParseDuration Unix UnixMilli UnixMicro`),
	"math/rand/v2": {"Rand", "Source", "New", "NewPCG", "NewChaCha8"},
	"runtime":      {"KeepAlive", "AddCleanup"},
}

// exceptions maps a file to the impure imports that it may have.
var exceptions = map[string][]string{
	// The FS on the operating system, which the simulator replaces.
	"internal/storage/disk/birth_time_linux.go": {"os", "golang.org/x/sys/unix"},
	"internal/storage/disk/birth_time_other.go": {"os"},
	"internal/storage/disk/directory.go":        {"os", "path/filepath", "syscall"},
	"internal/storage/disk/sync_linux.go":       {"os", "syscall", "golang.org/x/sys/unix"},
	"internal/storage/disk/direct_linux.go":     {"os", "syscall", "golang.org/x/sys/unix"},
	"internal/storage/disk/prefetch_linux.go":   {"golang.org/x/sys/unix"},
	// Memory outside the Go heap, which affects no result.
	"internal/ledger/idindex/memory.go":       {"golang.org/x/sys/unix"},
	"internal/ledger/idindex/memory_linux.go": {"golang.org/x/sys/unix"},
	// Error numbers only.
	"internal/storage/disk/memory.go":      {"syscall"},
	"internal/storage/disk/memory_file.go": {"syscall"},
	// Import of a snapshot file into a stopped validator's directory.
	"internal/validator/sync/statesync/file.go": {"os"},
	// GeneratePrivateKey, which no validator calls.
	"chain/signature.go": {"crypto/rand"},
	// The coefficients of a batch check and the choice of instructions change no result.
	"internal/crypto/ed25519batch/field_amd64.go": {"golang.org/x/sys/cpu"},
	"internal/crypto/shorthash/kernels_amd64.go":  {"golang.org/x/sys/cpu"},
	"internal/crypto/ed25519batch/verifier.go":    {"crypto/rand"},
	// GenerateSalt, which the simulator replaces with Options.Salt.
	"internal/storage/recordlog/frame.go": {"crypto/rand"},
}

var forbiddenDependencies = []struct {
	importer, reason string
	forbidden        []string
}{
	{"internal/testbed/audit", "the audit is a second implementation of the ledger's rules",
		[]string{"internal/ledger", "internal/ledger/idindex"}},
	{"cmd/wickerline", "the production binary has no Byzantine behaviour or test helper",
		[]string{"internal/testbed/sim", "internal/ledger/ledgertest", "internal/testbed/devnet/devnettest",
			"testing"}},
	{"internal/node", "a validator has no fault injection",
		[]string{"internal/testbed/wan", "internal/testbed/devnet", "internal/testbed/bench"}},
	{"internal/validator/consensus", "the core performs no I/O and knows no ledger",
		[]string{"internal/storage/disk", "internal/ledger", "internal/validator/wire"}},
	{"client", "the SDK stands alone, without validator code", []string{
		"internal/validator", "internal/ledger", "internal/storage", "internal/node", "internal/testbed",
		"internal/operator",
	}},
}

// sourceFile is a parsed file, with its path relative to the module.
type sourceFile struct {
	path   string
	syntax *ast.File
}

// parseModule returns the files of each package, whatever their build tags.
func parseModule(t *testing.T) map[string][]sourceFile {
	root, packages := os.DirFS("../.."), map[string][]sourceFile{}
	for _, directory := range []string{"chain", "money", "client", "cmd", "internal", "proto"} {
		require.NoError(t, fs.WalkDir(root, directory, func(name string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
				return err
			}
			source, err := fs.ReadFile(root, name)
			packages[path.Dir(name)] = append(packages[path.Dir(name)], parseFile(t, name, source))
			return err
		}))
	}
	return packages
}

func parseFile(t *testing.T, name string, source []byte) sourceFile {
	syntax, err := parser.ParseFile(token.NewFileSet(), name, source, parser.SkipObjectResolution)
	require.NoError(t, err)
	return sourceFile{name, syntax}
}

func getImportPath(specification *ast.ImportSpec) string {
	importPath, _ := strconv.Unquote(specification.Path.Value)
	return importPath
}

// listDependencies returns root and its transitive imports, those of this module without its prefix.
func listDependencies(packages map[string][]sourceFile, root string) []string {
	dependencies := []string{root}
	for index := 0; index < len(dependencies); index++ {
		for _, file := range packages[dependencies[index]] {
			for _, specification := range file.syntax.Imports {
				if name := strings.TrimPrefix(getImportPath(specification),
					modulePrefix); !slices.Contains(dependencies, name) {
					dependencies = append(dependencies, name)
				}
			}
		}
	}
	return dependencies
}

func listImpurities(file sourceFile) (impurities []string) {
	report := func(format string, arguments ...any) {
		impurities = append(impurities, file.path+" "+fmt.Sprintf(format, arguments...))
	}
	restricted := map[string][]string{} // By the name under which the file imports the package.
	for _, specification := range file.syntax.Imports {
		importPath := getImportPath(specification)
		if !strings.HasPrefix(importPath, modulePrefix) && !slices.Contains(pureImports, importPath) &&
			!slices.Contains(exceptions[file.path], importPath) {
			report("imports %s", importPath)
		}
		name := path.Base(strings.TrimSuffix(importPath, "/v2"))
		if specification.Name != nil {
			name = specification.Name.Name
		}
		restricted[name] = pureNames[importPath]
	}
	ast.Inspect(file.syntax, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.GoStmt:
			report("starts a goroutine")
		case *ast.SelectorExpr:
			if qualifier, isName := node.X.(*ast.Ident); isName && restricted[qualifier.Name] != nil &&
				!slices.Contains(restricted[qualifier.Name], node.Sel.Name) {
				report("uses %s.%s", qualifier.Name, node.Sel.Name)
			} else if node.Sel.Name == "Go" { // sync.WaitGroup.Go.
				report("starts a goroutine")
			}
		}
		return true
	})
	return impurities
}

func TestReplicaAndItsDependenciesArePure(t *testing.T) {
	packages := parseModule(t)
	dependencies := listDependencies(packages, "internal/validator/replica")
	require.Subset(t, dependencies, []string{
		"internal/validator/consensus", "internal/ledger", "internal/storage/signinglog", "internal/storage/blocklog",
	})
	var impurities []string
	for _, name := range dependencies {
		for _, file := range packages[name] {
			impurities = append(impurities, listImpurities(file)...)
		}
	}
	require.Empty(t, impurities,
		"the simulator runs this code: it takes time, I/O, randomness and background work as arguments")
}

func TestSubmissionMachineIsPure(t *testing.T) {
	files := parseModule(t)["internal/sdk/submission"]
	require.NotEmpty(t, files)
	for _, file := range files {
		require.Empty(t, listImpurities(file), "the simulator runs this code")
	}
}

func TestForbiddenDependenciesAreAbsent(t *testing.T) {
	packages := parseModule(t)
	for _, rule := range forbiddenDependencies {
		require.NotEmpty(t, packages[rule.importer], rule.importer)
		for _, name := range listDependencies(packages, rule.importer) {
			for _, forbidden := range rule.forbidden {
				require.False(t, name == forbidden || strings.HasPrefix(name, forbidden+"/"),
					"%s depends on %s, but %s", rule.importer, name, rule.reason)
			}
		}
	}
}

func TestEachKindOfImpurityIsDetected(t *testing.T) {
	file := parseFile(t, "sample.go", []byte(`package sample
		import ("net"; "math/rand/v2"; "sync"; clock "time")
		func run(group *sync.WaitGroup, timeout clock.Duration) { go net.Dial(); group.Go(nil); clock.Now(); rand.Int() }`))
	require.Equal(t, []string{
		"sample.go imports net", "sample.go starts a goroutine", "sample.go starts a goroutine",
		"sample.go uses clock.Now", "sample.go uses rand.Int",
	}, listImpurities(file))
}
