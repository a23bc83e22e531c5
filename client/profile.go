package client

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/externalkey"
	"github.com/wickerline/wickerline/internal/crypto/keyfile"
	"github.com/wickerline/wickerline/internal/crypto/pkcs11"
	"github.com/wickerline/wickerline/internal/encoding/strict"
)

const profileVersion = 1

// Profile is the TOML file that names a client's chain, identity and validators. Relative paths in
// the file start at its directory.
type Profile struct {
	Version     int    `toml:"version"`
	GenesisFile string `toml:"genesis_file"`
	Signer      string `toml:"signer"`
	// KeyFile is a file, or the URI of [OpenPKCS11Key].
	KeyFile   string   `toml:"key_file"`
	Endpoints []string `toml:"endpoints"`
	// EncryptionKeyFiles holds Config.EncryptionKeys, besides NAME-encryption.key beside a KeyFile NAME.key.
	EncryptionKeyFiles []string `toml:"encryption_key_files,omitempty"`
	// ObserverKeys is Config.ObserverKeys.
	ObserverKeys []PublicKey `toml:"observer_keys,omitempty"`
	// PublicMemos is Config.PublicMemos.
	PublicMemos bool `toml:"public_memos,omitempty"`
	// DisableFallback is Config.DisableFallback.
	DisableFallback bool `toml:"disable_fallback,omitempty"`
	// CacheFile replaces the default of GetCacheFile.
	CacheFile string `toml:"cache_file,omitempty"`
	// Import applies to the files that `wickerline import` reads.
	Import FileRules `toml:"import,omitempty"`
}

// WriteProfile writes profile with the current version, and syncs the file.
func WriteProfile(path string, profile Profile) error {
	profile.Version = profileVersion
	data, err := toml.Marshal(profile)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}

// ReadProfile reads a profile and resolves its paths. An error names its line.
func ReadProfile(path string) (Profile, error) {
	var profile Profile
	data, err := os.ReadFile(path)
	if err != nil {
		return profile, fmt.Errorf("read profile: %w", err)
	}
	if err = strict.DecodeTOML(data, &profile); err == nil {
		err = strict.AddTOMLLines(data, profile.validate())
	}
	if err != nil {
		return profile, fmt.Errorf("profile %s: %w", path, err)
	}
	files := []*string{&profile.GenesisFile, &profile.KeyFile, &profile.CacheFile}
	for index := range profile.EncryptionKeyFiles {
		files = append(files, &profile.EncryptionKeyFiles[index])
	}
	for _, file := range files {
		if *file != "" && !filepath.IsAbs(*file) && !pkcs11.IsURI(*file) {
			*file = filepath.Join(filepath.Dir(path), *file)
		}
	}
	return profile, nil
}

// validate accepts absent values, which the caller may still supply.
func (p Profile) validate() error {
	var problems []error
	if p.Version != profileVersion {
		err := fmt.Errorf("version is %d or missing; this release supports %d", p.Version, profileVersion)
		problems = append(problems, strict.WithPath(err, "version"))
	}
	if p.Signer != "" {
		problems = append(problems, strict.WithPath(chain.ValidateName("signer", p.Signer), "signer"))
	}
	return errors.Join(append(problems, strict.WithPath(p.ValidateEndpoints(), "endpoints"))...)
}

// ValidateEndpoints checks that every endpoint has a valid port and appears once.
func (p Profile) ValidateEndpoints() error {
	for index, endpoint := range p.Endpoints {
		if slices.Contains(p.Endpoints[:index], endpoint) {
			return fmt.Errorf("endpoint %q is repeated", endpoint)
		}
		if err := strict.ValidatePort("endpoint", strings.TrimSuffix(endpoint, "/")); err != nil {
			return err
		}
	}
	return nil
}

// BuildConfig reads the files that the profile names. Without KeyFile the client is read-only.
func (p Profile) BuildConfig() (Config, error) {
	genesis, err := ReadGenesis(p.GenesisFile)
	if err != nil {
		return Config{}, err
	}
	verifier, err := NewVerifier(genesis)
	if err != nil {
		return Config{}, err
	}
	return p.BuildConfigWithVerifier(verifier)
}

// BuildConfigWithVerifier is BuildConfig for a caller that has already read the genesis file.
func (p Profile) BuildConfigWithVerifier(verifier *Verifier) (config Config, err error) {
	config = Config{
		Verifier: verifier, Signer: p.Signer, Endpoints: p.Endpoints, DisableFallback: p.DisableFallback,
		ObserverKeys: p.ObserverKeys, PublicMemos: p.PublicMemos, CacheFile: p.GetCacheFile(verifier.chainID),
	}
	for _, path := range p.EncryptionKeyFiles {
		key, err := ReadKey(path)
		if err != nil {
			return config, err
		}
		config.EncryptionKeys = append(config.EncryptionKeys, key)
	}
	if pkcs11.IsURI(p.KeyFile) {
		config.KeySigner, err = externalkey.Open(p.KeyFile)
		return config, err
	} else if p.KeyFile == "" {
		return config, nil
	}
	if config.Key, err = ReadKey(p.KeyFile); err != nil {
		return config, err
	}
	encryptionKey, err := keyfile.FindEncryptionKey(p.KeyFile)
	if encryptionKey != nil {
		config.EncryptionKeys = append(config.EncryptionKeys, encryptionKey)
	}
	return config, err
}

// GetCacheFile returns CacheFile, or else wickerline/CHAIN_ID.json in the user's cache directory, or else "".
func (p Profile) GetCacheFile(chainID Hash) string {
	directory, err := os.UserCacheDir()
	if p.CacheFile != "" || err != nil {
		return p.CacheFile
	}
	return filepath.Join(directory, "wickerline", chainID.String()+".json")
}
