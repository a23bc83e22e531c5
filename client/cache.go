package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// cacheContents is the format of Config.CacheFile. All of it but the round trips is verified again when it is read.
type cacheContents struct {
	EpochChanges [][]byte        `json:"epoch_changes"`
	Commit       []byte          `json:"commit"`
	FirstCommits [][]byte        `json:"first_commits"`
	Addresses    []cachedAddress `json:"addresses"`
}

type cachedAddress struct {
	Record      []byte `json:"record"`
	RoundTripUs int64  `json:"round_trip_us"`
}

// LoadCache adds the epochs and the commits of a client's Config.CacheFile, so that v refuses what the keys of
// those epochs have signed since they ended. It skips whatever is missing, damaged or of another chain.
func (v *Verifier) LoadCache(path string) { v.loadCache(path) }

func (v *Verifier) loadCache(path string) (contents cacheContents) {
	data, err := os.ReadFile(path)
	if err != nil || json.Unmarshal(data, &contents) != nil || v.addEncodedChanges(contents.EpochChanges) != nil {
		return cacheContents{}
	}
	for _, encoded := range append(contents.FirstCommits, contents.Commit) {
		if commit, err := codec.Decode(encoded, chain.ReadCommit); err == nil {
			_ = v.verifySignatures(commit) // An invalid one is not recorded.
		}
	}
	return contents
}

// cacheFile keeps what a client has learned for the next process. It can be recomputed, so every failure is ignored.
type cacheFile struct {
	client *Client
	mutex  sync.Mutex
	saved  []byte
}

func (f *cacheFile) load() {
	config := &f.client.config
	if config.CacheFile == "" {
		return
	}
	var entries []directoryEntry
	for _, address := range config.Verifier.loadCache(config.CacheFile).Addresses {
		if record, err := codec.Decode(address.Record, chain.ReadAPIAddress); err == nil {
			entries = append(
				entries,
				directoryEntry{record, time.Duration(max(address.RoundTripUs, 0)) * time.Microsecond, true},
			)
		}
	}
	if !config.DisableFallback {
		f.client.directory.addEntries(entries)
	}
}

func (f *cacheFile) save() {
	config := &f.client.config
	if config.CacheFile == "" {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	// Another process may have learned more in the meantime.
	contents := config.Verifier.loadCache(config.CacheFile)
	contents.EpochChanges = nil
	for _, change := range config.Verifier.ListEpochChanges(math.MaxUint64) {
		contents.EpochChanges = append(contents.EpochChanges, codec.Encode(change))
	}
	contents.FirstCommits = nil
	for _, commit := range config.Verifier.listFirstCommits() {
		contents.FirstCommits = append(contents.FirstCommits, codec.Encode(commit))
	}
	if commit := config.Verifier.getLatestCommit(); commit.Header != nil {
		contents.Commit = codec.Encode(commit)
	}
	if entries := f.client.directory.listEntries(); len(entries) > 0 {
		contents.Addresses = nil
		for _, entry := range entries {
			contents.Addresses = append(
				contents.Addresses,
				cachedAddress{codec.Encode(entry.record), entry.roundTrip.Microseconds()},
			)
		}
	}
	if data, err := json.Marshal(contents); err == nil && !bytes.Equal(data, f.saved) {
		f.saved = data
		_ = replaceFile(config.CacheFile, data)
	}
}

// replaceFile does not sync, since a damaged cache is skipped. renameio would not build for Windows.
func replaceFile(path string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(data)
	if closeErr := file.Close(); err != nil || closeErr != nil {
		return errors.Join(err, closeErr)
	}
	return os.Rename(file.Name(), path)
}
