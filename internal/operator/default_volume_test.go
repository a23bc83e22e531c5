package operator

import (
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
)

const (
	designFirmCount, designRate = 120, 4000
	// These are the volumes that a singly signed transfer, and an instant pacs.008 in a request of its own, cost.
	singleTransferBytes, instantPaymentBytes = 650, 1600
)

// computeDefaultVolume returns the volume_per_second of the members of a new chain that have none of their own.
func computeDefaultVolume(t *testing.T, diskBudget uint64, quotas ...string) uint64 {
	genesis := ledgertest.NewGenesis(designFirmCount, 0)
	genesis.Issuers = nil
	var err error
	genesis.Quotas, err = ParseQuotas(diskBudget, quotas)
	require.NoError(t, err)
	addDefaultVolume(genesis)
	return genesis.Quotas[len(genesis.Quotas)-1].Value
}

func TestSizingExampleAllowsItsStatedRate(t *testing.T) {
	page, err := os.ReadFile("../../docs/operators/sizing.md")
	require.NoError(t, err)
	match := regexp.MustCompile(`--disk-budget (\d+) --quota acme(:volume_per_second=\d+)\n`).FindSubmatch(page)
	require.NotNil(t, match)
	diskBudget, err := strconv.ParseUint(string(match[1]), 10, 64)
	require.NoError(t, err)
	const acmeRate = 750
	volume := computeDefaultVolume(t, diskBudget, "firm-000"+string(match[2]))
	require.GreaterOrEqual(t, acmeRate+(designFirmCount-1)*int(volume)/singleTransferBytes, designRate)
}

// Expected: the default volumes allow designRate.
func TestKnownIssueDefaultVolumeIsBelowTheDesignRateOfInstantPayments(t *testing.T) {
	require.Less(t, designFirmCount*int(computeDefaultVolume(t, DefaultDiskBudget))/instantPaymentBytes, designRate)
}
