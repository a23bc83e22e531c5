package recordlog

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/storage/disk"
)

const testSalt = 0x0123456789abcdef

func buildFrame(payload string) []byte { return append(NewFrame(0), payload...) }

func createLog(t testing.TB) (*disk.Memory, *Log) {
	t.Helper()
	memory := disk.NewMemory()
	log, err := Create(memory, "log", testSalt, buildFrame("first"))
	require.NoError(t, err)
	return memory, log
}

func scanLog(fs disk.FS) (log *Log, payloads []string, err error) {
	if log, err = Open(fs, "log"); err == nil {
		err = log.Scan(func(_ int64, frame []byte) error {
			payloads = append(payloads, string(frame[FrameHeaderBytes:]))
			return nil
		})
	}
	return log, payloads, err
}

func TestFrameInsideATornPayloadIsNotDamage(t *testing.T) {
	for seed := range uint64(300) {
		memory, log := createLog(t)
		// A client can predict the offset and the format, but not the salt.
		imitation := fillFrameHeader(buildFrame("imitation"), testSalt+1, log.GetSize()+FrameHeaderBytes)
		memory.FailAfter(1)
		require.Error(t, log.Append(buildFrame(string(imitation))))
		memory.Crash(rand.New(rand.NewPCG(seed, 0)))
		_, payloads, err := scanLog(memory)
		require.NoError(t, err)
		require.Subset(t, []string{"first", string(imitation)}, payloads)
	}
}

func TestDamageIsFoundAcrossALargeFrame(t *testing.T) {
	for _, length := range []int{1<<20 - 25, 1<<20 - 19, 3 << 20} {
		memory, log := createLog(t)
		offset := log.GetSize()
		require.NoError(t, log.Append(buildFrame(string(make([]byte, length)))))
		require.NoError(t, memory.FlipBit("log", 8*(offset+8)))
		_, payloads, err := scanLog(memory)
		require.ErrorIs(t, err, ErrDamaged)
		require.Equal(t, []string{"first"}, payloads)
	}
}

func TestLaterFormatVersionIsRefusedAndNotTreatedAsDamage(t *testing.T) {
	memory, header := disk.NewMemory(), encodeFileHeader(testSalt)
	binary.BigEndian.PutUint32(header[4:], 2)
	binary.BigEndian.PutUint32(header[16:], ComputeChecksum(header[:16]))
	require.NoError(t, disk.ReplaceFile(memory, "log", header))
	_, err := Open(memory, "log")
	require.ErrorContains(t, err, "format version 2")
	require.NotErrorIs(t, err, ErrDamaged)
}

func FuzzRecover(f *testing.F) {
	memory, log := createLog(f)
	require.NoError(f, log.Append(buildFrame("second")))
	contents, err := disk.ReadFile(memory, "log")
	require.NoError(f, err)
	f.Add(contents)
	f.Fuzz(func(t *testing.T, contents []byte) {
		memory := disk.NewMemory()
		require.NoError(t, disk.ReplaceFile(memory, "log", contents))
		log, expected, _ := scanLog(memory)
		if len(expected) == 0 {
			return
		}
		require.NoError(t, log.Recover())
		require.NoError(t, log.Append(buildFrame("last")))
		_, payloads, err := scanLog(memory)
		require.NoError(t, err)
		require.Equal(t, append(expected, "last"), payloads)
	})
}

func TestMostSmallAppendsKeepTheFileSizeAndSurviveACrash(t *testing.T) {
	const appendCount = 400
	memory, log := createLog(t)
	require.NoError(t, log.Append(buildFrame(string(make([]byte, 4*maxPaddingBytes)))))
	sizes := map[int64]bool{}
	for range appendCount {
		require.NoError(t, log.Append(buildFrame(string(make([]byte, 500)))))
		size, err := log.file.GetSize()
		require.NoError(t, err)
		sizes[size] = true
	}
	require.LessOrEqual(t, len(sizes), 4)
	memory.Crash(nil)
	_, payloads, err := scanLog(memory)
	require.NoError(t, err)
	require.Len(t, payloads, 2+appendCount)
}
