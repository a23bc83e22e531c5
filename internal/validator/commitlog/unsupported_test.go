package commitlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/validator/component"
)

func TestOldBinaryServesItsLastBlockBeforeItExits(t *testing.T) {
	const decidedAt = time.Hour
	genesis := ledgertest.NewGenesis(4, 0)
	genesis.Parameters.ProtocolVersion = chain.LatestProtocolVersion + 1
	epoch, err := governance.NewState(genesis).BuildEpoch(0, 1)
	require.NoError(t, err)
	log := &Log{
		Storage: &Storage{env: new(component.Environment), options: Options{IsArchive: true}},
		epochs:  chain.NewEpochHistory(chain.Hash{}, epoch),
	}
	log.setTip(decidedAt, BlockReference{}, 1)
	log.PruneBlocks(log.GetView(decidedAt + unsupportedDrainPeriod - 1))
	require.NoError(t, log.env.GetFailure())
	log.PruneBlocks(log.GetView(decidedAt + unsupportedDrainPeriod))
	require.ErrorIs(t, log.env.GetFailure(), ErrBinaryTooOld)
}
