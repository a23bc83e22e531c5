package pipeline

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/validator/component/componenttest"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// raiseLoad adds batches of three firms to the pool until the load is high.
func (f *fixture) raiseLoad() {
	for index := 0; f.pool.GetHighLoadSlack() == 0; index++ {
		require.Less(f.t, index, 1000, "the pool refuses the batches")
		template := f.SignBatch(1+index%3, "template")
		operations := make([]chain.Operation, 100)
		for offset := range operations {
			operations[offset] = template.Operations[0]
			operations[offset].ID, operations[offset].Memo = fmt.Sprint(index, "-", offset), strings.Repeat("m", 140)
		}
		key := ledgertest.GetPaymentKey(template.Signer)
		batch, err := chain.SignBatch(f.Env.ChainID, template.Signer, key, template.DeadlineMs, operations)
		require.NoError(f.t, err)
		f.receiver.SelectRelayable(f.View, f.getSource().Peer, &wire.Batches{Encoded: [][]byte{batch.Encoded}})
		f.pool.RunTick(f.View.Now)
	}
}

func TestOnlyAnUpcomingProposerFetchesEarlyUnderHighLoad(t *testing.T) {
	for isProposerSoon, expectedCount := range map[bool]int{false: 0, true: 1} {
		f := newFixture(t)
		f.raiseLoad()
		f.pool.IsProposerSoon = isProposerSoon
		f.receiveBlock(f.BuildChain(f.SignBatch(1, "transfer"))[0])
		f.View.Now += proposerFetchDelay
		f.advanceHeight(1)
		f.View.Now += firstFetchDelay
		f.advanceHeight(1)
		requests, _ := componenttest.ListMessages[*wire.Fetch](f.TakeSent())
		require.Len(t, requests, expectedCount)
	}
}
