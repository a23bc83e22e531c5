package operator

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
)

const designFirmCount, designRate = 120, 4000

func readSizingPage(t *testing.T) []byte {
	page, err := os.ReadFile("../../docs/operators/sizing.md")
	require.NoError(t, err)
	return page
}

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
	page := readSizingPage(t)
	match := regexp.MustCompile(`--disk-budget (\d+) --quota acme(:volume_per_second=\d+)\n`).FindSubmatch(page)
	require.NotNil(t, match)
	diskBudget, err := strconv.ParseUint(string(match[1]), 10, 64)
	require.NoError(t, err)
	const acmeRate = 750
	volume := computeDefaultVolume(t, diskBudget, "firm-000"+string(match[2]))
	singleTransferBytes := int(ListPaymentCosts()[0].SingleVolume)
	require.GreaterOrEqual(t, acmeRate+(designFirmCount-1)*int(volume)/singleTransferBytes, designRate)
}

func TestDefaultVolumesCarryTheDesignRateOfEveryKindOfPayment(t *testing.T) {
	volume := int64(computeDefaultVolume(t, DefaultDiskBudget))
	for _, cost := range ListPaymentCosts() {
		require.GreaterOrEqual(t, designFirmCount*volume/cost.SingleVolume, int64(designRate), cost.Kind)
	}
}

func TestSizingPageStatesThePaymentCostsAndTheDefaultRates(t *testing.T) {
	page := regexp.MustCompile(`(\d),(\d{3})`).ReplaceAllString(string(readSizingPage(t)), "$1$2")
	volume := int64(computeDefaultVolume(t, DefaultDiskBudget))
	for _, c := range ListPaymentCosts() {
		require.Contains(t, page, fmt.Sprintf("| %s | %d | %d | %d | %d | %d | %d | %d |", c.Kind,
			c.BatchedVolume, c.SingleVolume, c.Load, c.BlockBytes, c.LookupCount, c.IDCount, volume/c.SingleVolume))
	}
}
