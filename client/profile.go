package client

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"
)

const profileVersion = 1

// Profile is the TOML file that names a client's chain, identity and validators. Relative paths in
// the file start at its directory.
type Profile struct {
	Version     int      `toml:"version"`
	GenesisFile string   `toml:"genesis_file"`
	Signer      string   `toml:"signer"`
	KeyFile     string   `toml:"key_file"`
	Endpoints   []string `toml:"endpoints"`
}

// WriteProfile writes profile with the current version.
func WriteProfile(path string, profile Profile) error {
	profile.Version = profileVersion
	data, err := toml.Marshal(profile)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o644)
}

// ReadProfile reads a profile and resolves its paths. It refuses unknown keys.
func ReadProfile(path string) (Profile, error) {
	var profile Profile
	data, err := os.ReadFile(path)
	if err != nil {
		return profile, fmt.Errorf("read profile: %w", err)
	}
	if err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(&profile); err != nil {
		if strictError, isStrict := errors.AsType[*toml.StrictMissingError](err); isStrict {
			return profile, fmt.Errorf("profile %s has unknown keys:\n%s", path, strictError.String())
		}
		return profile, fmt.Errorf("parse profile %s: %w", path, err)
	}
	if profile.Version != profileVersion {
		return profile, fmt.Errorf("profile %s has version %d; this release supports %d", path, profile.Version, profileVersion)
	}
	for _, file := range []*string{&profile.GenesisFile, &profile.KeyFile} {
		if *file != "" && !filepath.IsAbs(*file) {
			*file = filepath.Join(filepath.Dir(path), *file)
		}
	}
	return profile, nil
}

// BuildConfig reads the files that the profile names. Without KeyFile the client is read-only.
func (p Profile) BuildConfig() (Config, error) {
	config := Config{Signer: p.Signer, Endpoints: p.Endpoints}
	genesis, err := ReadGenesis(p.GenesisFile)
	if err != nil {
		return config, err
	}
	if config.Verifier, err = NewVerifier(genesis); err == nil && p.KeyFile != "" {
		config.Key, err = ReadKey(p.KeyFile)
	}
	return config, err
}
