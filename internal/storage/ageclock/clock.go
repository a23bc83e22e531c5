// Package ageclock measures the age of blocks on a monotonic clock, so that wall clocks that all run fast do not make
// validators prune early. It keeps samples of both clocks in a file.
package ageclock

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	iofs "io/fs"
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/storage/disk"
)

const (
	// FileName holds the samples, within the data directory.
	FileName = "clock-samples.json"
	// samplesPerRetention bounds the file.
	samplesPerRetention = 1024
)

type sample struct {
	ElapsedMs int64 `json:"elapsed_ms"`
	WallMs    int64 `json:"wall_ms"`
}

// Clock maps elapsed time to what the wall clock showed then. It is not safe for concurrent use.
type Clock struct {
	fs      disk.FS
	samples []sample // In order of ElapsedMs, and never empty.
	// originMs is the ElapsedMs at which the monotonic clock of this process reads 0.
	originMs int64
}

// Open continues the samples in fs. The time since the last one counts by the wall clock, since no other spans a
// reboot. The Clock is usable after an error too, and then trusts the wall clock for the time before wallMs.
func Open(fs disk.FS, wallMs int64, monotonic time.Duration) (*Clock, error) {
	c := &Clock{fs: fs}
	data, err := disk.ReadFile(fs, FileName)
	if err == nil {
		err = json.Unmarshal(data, &c.samples)
	}
	if err != nil || len(c.samples) == 0 {
		c.samples = []sample{{WallMs: wallMs}}
	}
	last := c.samples[len(c.samples)-1]
	c.originMs = last.ElapsedMs + max(0, wallMs-last.WallMs) - monotonic.Milliseconds()
	if err != nil && !errors.Is(err, iofs.ErrNotExist) {
		return c, fmt.Errorf("read %s: %w", FileName, err)
	}
	return c, nil
}

// FindRetentionStart records both clocks, and returns what the wall clock showed retention ago on the
// monotonic one. The result is valid after an error too, which means that the sample is not durable.
func (c *Clock) FindRetentionStart(wallMs int64, monotonic, retention time.Duration) (startMs int64, err error) {
	elapsedMs, retentionMs := c.originMs+monotonic.Milliseconds(), retention.Milliseconds()
	oldCount, _ := slices.BinarySearchFunc(c.samples, elapsedMs-retentionMs+1, func(s sample, elapsedMs int64) int {
		return cmp.Compare(s.ElapsedMs, elapsedMs)
	})
	c.samples = c.samples[max(0, oldCount-1):]
	if elapsedMs-c.samples[len(c.samples)-1].ElapsedMs > retentionMs/samplesPerRetention {
		c.samples = append(c.samples, sample{elapsedMs, wallMs})
		err = c.saveSamples()
	}
	first := c.samples[0]
	return first.WallMs + elapsedMs - retentionMs - first.ElapsedMs, err
}

func (c *Clock) saveSamples() error {
	data, err := json.Marshal(c.samples)
	if err != nil {
		return err
	}
	return disk.ReplaceFile(c.fs, FileName, data)
}
