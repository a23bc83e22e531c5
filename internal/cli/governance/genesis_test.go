package governance

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/operator"
)

func TestGenesisSummaryHasTheRateOfEachVolume(t *testing.T) {
	genesis := ledgertest.NewGenesis(4, 0)
	var err error
	genesis.Quotas, err = operator.ParseQuotas(operator.DefaultDiskBudget,
		[]string{"volume_per_second=1950", "firm-001:volume_per_second=390000"})
	require.NoError(t, err)
	var output strings.Builder
	require.NoError(t, writeGenesis(&output, genesis))
	require.Regexp(t, `\n\* +SDK transfer +6\.5 +3\.0\n`, output.String())
	require.Regexp(t, `\nfirm-001 +SDK transfer +1300\.0 +600\.0\n`, output.String())
}

func TestAdministeredMemberIsNotShownAsAnIssuer(t *testing.T) {
	state := governance.NewState(ledgertest.NewGenesis(4, 0))
	state.Issuers[0].Currencies = nil
	var output strings.Builder
	require.NoError(t, writeGovernance(&output, chain.Hash{}, state))
	require.Regexp(t, `\nadministered +`+state.Issuers[0].Name+`\n`, output.String())
}
