package compatibility

import (
	"cmp"
	"errors"
	"log"
	"os"
	"path/filepath"
	"testing"
)

// TestMain gives all programs a temporary default directory for indexes and journals. Their paths contain the chain
// ID, so parallel tests can share it.
func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "compatibility-cache")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(directory)
	// XDG_CACHE_HOME would also move Go's build cache.
	if userCache, cacheErr := os.UserCacheDir(); cacheErr == nil {
		err = os.Setenv("GOCACHE", cmp.Or(os.Getenv("GOCACHE"), filepath.Join(userCache, "go-build")))
	}
	if err = errors.Join(err, os.Setenv("XDG_CACHE_HOME", directory)); err != nil {
		log.Panic(err)
	}
	m.Run()
}
