package sim

import (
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

// damageIDSegment flips a bit in one record on m, and serves the part once. readPart serves and verifies it again.
func damageIDSegment(t *testing.T, m *machine, partIndex, recordIndex int) (readPart func() error) {
	state := m.process.replica.GetLedger()
	snapshot := state.TakeSnapshot()
	part := snapshot.Manifest.ListParts()[partIndex]
	state.ReleaseSnapshot(snapshot)
	require.True(t, part.IsFinal)
	require.NoError(t, m.disk.FlipBit("ledger/parts/"+part.Digest.String(), int64(240+8*idindex.RecordBytes*recordIndex)))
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

// Expected: the segment is restored, since each of its records is intact on three validators. A repair accepts only one
// peer's whole copy, so exports fail until the segment expires.
func TestKnownIssueIDSegmentThatIsDamagedOnEveryValidatorIsNotRepaired(t *testing.T) {
	t.Parallel()
	s := startWithSealedIDSegments(t)
	var readParts []func() error
	var processes []*process
	for index, m := range s.machines {
		readParts = append(readParts, damageIDSegment(t, m, 0, index))
		processes = append(processes, m.process)
	}
	s.runFor(3 * time.Minute)
	s.waitForBlocks(5, time.Minute)
	for index, m := range s.machines {
		require.Same(t, processes[index], m.process)
		require.ErrorIs(t, readParts[index](), idindex.ErrDamaged)
	}
}
