package signinglog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

func TestLockKeepsOnlyTheHeaderOfItsOwnBlockThroughPowerLossAndCompaction(t *testing.T) {
	memory := disk.NewMemory()
	require.NoError(t, Create(memory))
	reopenLog := func() *Signer {
		memory.Crash(nil)
		log, err := Open(memory, chain.Hash{1}, Options{})
		require.NoError(t, err)
		return log
	}
	header := &chain.Header{Height: 5, ParentHash: chain.Hash{2}}
	lock := buildQuorum(5, 0)
	lock.BlockHash = header.ComputeHash()
	log := reopenLog()
	log.RecordLock(lock, &chain.Header{Height: 5})
	require.Nil(t, log.GetLockHeader(5))
	log.RecordLock(lock, header)
	_, err := log.Sync()
	require.NoError(t, err)
	for range 2 { // The first Open replays the appended records, and the second the rewritten file.
		log = reopenLog()
		require.Equal(t, lock.BlockHash, log.GetLockHeader(5).ComputeHash())
	}
	log.RecordLock(buildQuorum(5, 1), nil)
	require.Nil(t, log.GetLockHeader(5))
}
