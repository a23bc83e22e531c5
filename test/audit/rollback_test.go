package audit

import (
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
)

// homeSnapshot holds the files of a validator's home, as a snapshot of its machine would. The log is left out,
// because the audit reads the votes from it.
type homeSnapshot struct {
	validator *devnet.Validator
	files     map[string][]byte
}

func (s *homeSnapshot) visitFiles(visit func(path string) error) error {
	return filepath.WalkDir(s.validator.Directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || path == s.validator.GetLogPath() {
			return err
		}
		return visit(path)
	})
}

// readFiles needs a paused validator.
func (s *homeSnapshot) readFiles() error {
	s.files = map[string][]byte{}
	return s.visitFiles(func(path string) (err error) {
		s.files[path], err = os.ReadFile(path)
		return err
	})
}

// restoreFiles overwrites the files in place, so that they keep their inodes and no local check finds the rollback.
func (s *homeSnapshot) restoreFiles() error {
	err := s.visitFiles(func(path string) error {
		if _, found := s.files[path]; found {
			return nil
		}
		return os.Remove(path)
	})
	for path, data := range s.files {
		if err == nil {
			err = os.MkdirAll(filepath.Dir(path), 0o700)
		}
		if err == nil {
			err = os.WriteFile(path, data, 0o600)
		}
	}
	return err
}

// waitForHeightFence keeps the next episode within the fault limit: a rolled-back validator counts as faulty until
// the chain has passed its height fence.
func (i *injection) waitForHeightFence(v *devnet.Validator) {
	i.waitUntilSigning(v)
	i.waitForHeight(i.getKnownHeight() + 2*i.record.Genesis.PipelineDepth + 1)
}

// rollBackValidator returns to one snapshot up to three times, while the chain runs.
func (i *injection) rollBackValidator(v *devnet.Validator) {
	snapshot := homeSnapshot{validator: v}
	assert.NoError(i.t, v.Pause())
	time.Sleep(pauseDelay)
	assert.NoError(i.t, snapshot.readFiles())
	assert.NoError(i.t, v.Resume())
	for range 1 + i.random.IntN(3) {
		i.sleepUpTo(*faultDuration)
		i.replaceDisk(v, snapshot.restoreFiles)
	}
	i.waitForHeightFence(v)
}

// rollBackAfterStall makes the first target forget its votes of a stall, rollbackCount times. Each time another bare
// quorum starts, which needs that target's votes; all but the last are killed while they may be in their first rounds.
func (i *injection) rollBackAfterStall(rollbackCount int) {
	snapshot, others := homeSnapshot{validator: i.targets[0]}, i.targets[1:]
	i.stallAfterBackup(snapshot.readFiles)
	shuffleOthers := func() {
		i.random.Shuffle(len(others), func(a, b int) { others[a], others[b] = others[b], others[a] })
	}
	for range rollbackCount - 1 {
		assert.NoError(i.t, i.network.KillAll())
		assert.NoError(i.t, snapshot.restoreFiles())
		shuffleOthers()
		for index, stake := 0, uint64(0); !i.record.Genesis.isQuorum(stake); index++ {
			i.startValidator(i.targets[index], index == 0)
			stake += i.getStake(i.targets[index])
		}
		i.sleepUpTo(2 * *faultDuration)
	}
	shuffleOthers()
	i.replaceDiskInHalt(snapshot.restoreFiles)
	i.waitForHeightFence(snapshot.validator)
}
