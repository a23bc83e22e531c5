package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// startWithSealedIDSegments returns four idle validators, each with the same sealed ID segments.
func startWithSealedIDSegments(t *testing.T) scenario {
	config := newConfig(1, 4, 2)
	config.options.Ledger.CheckpointBlocks = 4
	config.options.Ledger.SegmentRecords = 8
	config.diskAuditRate = 0
	s := startScenario(t, config)
	s.waitForBlocks(60, time.Minute)
	s.clients.stopLoad()
	s.runFor(30 * time.Second)
	return s
}

// damageIDSegment flips two bits in one record on m, which its checksum cannot correct, and serves the part once.
// readPart serves and verifies it again.
func damageIDSegment(t *testing.T, m *machine, partIndex, recordIndex int) (readPart func() error) {
	state := m.process.replica.GetLedger()
	snapshot := state.TakeSnapshot()
	part := snapshot.Manifest.ListParts()[partIndex]
	state.ReleaseSnapshot(snapshot)
	require.True(t, part.IsFinal)
	path := "ledger/parts/" + part.Digest.String()
	for _, bitIndex := range []int{240, 241} {
		require.NoError(t, m.disk.FlipBit(path, int64(bitIndex+8*idindex.RecordBytes*recordIndex)))
	}
	readPart = func() error {
		data, err := state.ReadPart(nil, part.Digest, 0, part.Size)
		if err != nil {
			return err
		}
		return part.Verify(data)
	}
	require.Error(t, readPart())
	require.Len(t, ledger.ListDamagedParts(state), 1)
	return readPart
}

// Each validator has another damaged ID segment. One peer sends no chunks, and one sends wrong ones.
func TestDamagedIDSegmentsThatExportsFindAreRepairedWithoutARestart(t *testing.T) {
	t.Parallel()
	s := startWithSealedIDSegments(t)
	s.addLinkFault(linkFault{selects: selectAllLinks, rewrite: func(from, to *machine, message wire.Message) wire.Message {
		chunk, isChunk := message.(*wire.PartChunk)
		switch {
		case !isChunk || to != s.machines[3] || from == s.machines[2]:
			return message
		case from == s.machines[0]:
			return nil
		}
		return &wire.PartChunk{Request: chunk.Request, Data: make([]byte, len(chunk.Data))}
	}})

	var readParts []func() error
	var processes []*process
	for index, m := range s.machines {
		readParts = append(readParts, damageIDSegment(t, m, index, 0))
		processes = append(processes, m.process)
	}
	s.runFor(time.Minute)
	for index, m := range s.machines {
		require.Same(t, processes[index], m.process)
		require.NoError(t, readParts[index]())
	}
	s.requireRecovery()
}

// damageIDSegmentOnAll damages the record at recordIndexes[i] of one segment on machine i, and runs the chain for three
// minutes without a restart. It returns the result of then serving the segment on each machine.
func damageIDSegmentOnAll(t *testing.T, recordIndexes ...int) (readErrors []error) {
	s := startWithSealedIDSegments(t)
	var readParts []func() error
	var processes []*process
	for index, m := range s.machines {
		readParts = append(readParts, damageIDSegment(t, m, 0, recordIndexes[index]))
		processes = append(processes, m.process)
	}
	s.runFor(3 * time.Minute)
	s.waitForBlocks(5, time.Minute)
	for index, m := range s.machines {
		require.Same(t, processes[index], m.process)
		readErrors = append(readErrors, readParts[index]())
	}
	return readErrors
}

func TestIDSegmentThatIsDamagedOnEveryValidatorIsRepaired(t *testing.T) {
	t.Parallel()
	require.NoError(t, errors.Join(damageIDSegmentOnAll(t, 0, 1, 2, 3)...))
	require.NoError(t, errors.Join(damageIDSegmentOnAll(t, 0, 0, 0, 1)...))
}

func TestIDRecordThatIsDestroyedOnEveryValidatorIsRebuiltFromItsBlock(t *testing.T) {
	t.Parallel()
	require.NoError(t, errors.Join(damageIDSegmentOnAll(t, 0, 0, 0, 0)...))
}

func TestValidatorWithoutPeersCorrectsAFlippedBitInAnIDSegment(t *testing.T) {
	t.Parallel()
	s := startWithSealedIDSegments(t)
	for _, peer := range s.machines[1:] {
		peer.kill()
	}
	s.runFor(time.Minute)
	m := s.machines[0]
	readPart := damageIDSegment(t, m, 0, 0)
	part := ledger.ListDamagedParts(m.process.replica.GetLedger())[0]
	require.NoError(t, m.disk.FlipBit("ledger/parts/"+part.Digest.String(), 241)) // One flipped bit remains.
	require.Error(t, readPart())
	s.runFor(time.Minute)
	require.NoError(t, readPart())
}
