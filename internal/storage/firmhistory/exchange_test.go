package firmhistory

import (
	"bytes"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
)

// runExchange returns the numbers of segments that the validator and the standby have stored.
func runExchange(t *testing.T, validator, standby *History, blockLog *blocklog.Store) (storedCounts [2]int) {
	validatorEnd, standbyEnd := net.Pipe()
	standbyErrors := make(chan error)
	go func() {
		var err error
		storedCounts[1], err = standby.ExchangeSegments(standbyEnd, nil)
		standbyErrors <- err
	}()
	storedCount, err := validator.ExchangeSegments(validatorEnd, blockLog)
	require.NoError(t, err)
	require.NoError(t, <-standbyErrors)
	storedCounts[0] = storedCount
	return storedCounts
}

func TestExchangeCompletesBothHistories(t *testing.T) {
	blockLog, standbyFS := openBlockLog(t), disk.NewMemory()
	validator, standby := openHistory(disk.NewMemory(), Options{FirstHeight: 48}), openHistory(standbyFS, Options{})
	validator.addMember("participant")
	validator.SaveBlocks(t.Context(), blockLog, 96)
	validator = openHistory(validator.fs, Options{})
	standby.SaveBlocks(t.Context(), blockLog, 48)
	require.Equal(t, [2]int{2, 6}, runExchange(t, validator, standby, blockLog))
	require.Equal(t, [2]int{}, runExchange(t, validator, standby, blockLog))

	standbyFS.Crash(nil)
	for _, history := range []*History{validator, openHistory(standbyFS, Options{})} {
		requireStoredBelow(t, history, 96)
		_, err := history.ReadSegment("participant", 1)
		require.NoError(t, err)
	}
}

func TestExchangeReplacesADamagedSegment(t *testing.T) {
	blockLog := openBlockLog(t)
	validator, standby := openHistory(disk.NewMemory(), Options{}), openHistory(disk.NewMemory(), Options{})
	validator.SaveBlocks(t.Context(), blockLog, 48)
	runExchange(t, validator, standby, blockLog)
	for index, history := range []*History{validator, standby} {
		require.NoError(t, disk.ReplaceFile(history.fs, history.getMember(testFirm).listFiles()[index].getPath(), nil))
		require.Error(t, checkFiles(t, history, nil))
	}
	require.Equal(t, [2]int{1, 1}, runExchange(t, validator, standby, blockLog))
	requireStoredBelow(t, validator, 48)
	requireStoredBelow(t, standby, 48)
}

func TestExchangeOmitsHeightsThatAreGivenUpOrHaveNoRoom(t *testing.T) {
	blockLog := openBlockLog(t)
	validator := openHistory(disk.NewMemory(), Options{})
	validator.SaveBlocks(t.Context(), blockLog, 96)
	standby := openHistory(disk.NewMemory(), Options{FirstHeight: 48})
	require.Equal(t, [2]int{0, 2}, runExchange(t, validator, standby, blockLog))

	hasRoom := false
	standby = openHistory(disk.NewMemory(), Options{HasDiskRoom: func(int64) bool { return hasRoom }})
	require.Equal(t, [2]int{}, runExchange(t, validator, standby, blockLog))
	require.True(t, standby.buildInventory()[testFirm].containsHeight(95))
	hasRoom = true
	require.Equal(t, [2]int{0, 4}, runExchange(t, validator, standby, blockLog))
}

func TestReceivedSegmentNamesNoPathOutsideTheHistory(t *testing.T) {
	history := openHistory(disk.NewMemory(), Options{})
	history.SaveBlocks(t.Context(), openBlockLog(t), 10)
	_, frame, err := history.getMember(testFirm).listFiles()[0].readSegment(history.fs, testFirm)
	require.NoError(t, err)
	message := frame[recordlog.FrameHeaderBytes:]
	for length := range message {
		_, err = decodeReceivedSegment(message[:length])
		require.Error(t, err)
	}
	_, err = decodeReceivedSegment(bytes.Replace(message, []byte(testFirm), []byte("../../ab"), 1))
	require.ErrorContains(t, err, "characters")
}

func TestExchangeBeforeProtocolV5TakesTheAppliedBlocks(t *testing.T) {
	blockLog, state := openBlockLog(t), new(testState)
	state.setSponsor("")
	state.rules.Load().Protocol.Version = chain.ProtocolV4
	validator, standby := state.openHistory(disk.NewMemory(), Options{}), openHistory(disk.NewMemory(), Options{})
	standby.SaveBlocks(t.Context(), blockLog, 48)
	require.Equal(t, [2]int{2, 0}, runExchange(t, validator, standby, blockLog))
}
