package operator

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/node/home"
)

// InitializeObserver creates the home of the observer that config describes, and returns its new key.
func InitializeObserver(directory string, config home.Config) (chain.PublicKey, error) {
	for _, path := range []string{home.ConfigFileName, home.ConsensusKeyPath} {
		if _, err := os.Stat(filepath.Join(directory, path)); err == nil && !home.IsIncomplete(directory) {
			return chain.PublicKey{}, fmt.Errorf(`%s is already a home: it has %s; "wickerline keys show %s" prints its key`,
				directory, path, filepath.Join(directory, home.ConsensusKeyPath))
		}
	}
	key := chain.GeneratePrivateKey()
	return key.GetPublicKey(), home.Create(directory, config, key)
}
