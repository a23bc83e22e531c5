package ledger

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

func TestListingAllocatesForItsOutputAndNotForTheLedger(t *testing.T) {
	const accountCount = 200_000
	h := newHarness(t, disk.NewMemory(), ledgertest.NewGenesis(testFirmCount, accountCount), Options{})
	h.submit(firmA, buildOpening(firmA+"/new"))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	accounts, _ := h.ListAccounts(firmA+"/n", "", 1000)
	runtime.ReadMemStats(&after)
	require.Len(t, accounts, 1)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(accountCount/4))
}
