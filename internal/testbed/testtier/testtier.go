// Package testtier divides the tests into two tiers. "go test ./..." runs the quick tier, and
// "go test -tags e2e ./..." adds the tests with real processes, real timeouts or many simulator seeds.
package testtier

import (
	"flag"
	"testing"
)

// IsQuick reports whether slow tests are omitted. A -run, -bench or -fuzz pattern selects slow tests without the build
// tag too, so that a test which is requested by name is never skipped. Call it after flag.Parse.
func IsQuick() bool {
	if testing.Short() {
		return true
	}
	for _, name := range []string{"test.run", "test.bench", "test.fuzz"} {
		if flag.Lookup(name).Value.String() != "" {
			return false
		}
	}
	return !hasE2ETag
}

// SkipIfQuick skips the test in the quick tier. reason says why the test is slow.
func SkipIfQuick(t testing.TB, reason string) {
	t.Helper()
	if IsQuick() {
		t.Skip(reason + "; run it with -tags e2e")
	}
}
