package catchup

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/validator/component/componenttest"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

func TestPartRequestsAreBoundedInProgressAndChargedForTheEncodedPart(t *testing.T) {
	f := newFixture(t)
	state, block, peer := f.OpenLedger(), f.blocks[0], f.table.ListPeers()[0]
	execution, err := state.Execute(nil, ledger.NewInput(block.Block, f.View.Epoch))
	require.NoError(t, err)
	require.NoError(t, state.Commit(execution, block.Header))
	server := NewServer(f.Env, f, f.server.blockLog, state, slog.New(slog.DiscardHandler))
	server.AnswerSnapshotRequest(f.View, peer, new(wire.SnapshotRequest))
	f.RunJobs()
	const requestCount = 1000
	countAnswers := func(digest chain.Hash, isSerial bool) int {
		f.View.Now += progressTimeout
		for range requestCount {
			server.AnswerPartRequest(f.View, peer, &wire.PartRequest{Digest: digest, Length: 1})
			if isSerial {
				f.RunJobs()
			}
		}
		f.RunJobs()
		chunks, _ := componenttest.ListMessages[*wire.PartChunk](f.TakeSent())
		return len(chunks)
	}
	require.Equal(t, maxAnswerJobs, countAnswers(chain.Hash{1}, false))

	snapshot := state.TakeSnapshot()
	encodedPartCount := 0
	for _, part := range snapshot.Manifest.ListParts() {
		if snapshot.CountEncodedBytes(part.Digest) > 100<<10 {
			encodedPartCount++
			require.Less(t, countAnswers(part.Digest, true), countAnswers(chain.Hash{1}, true)/5)
		}
	}
	require.Positive(t, encodedPartCount)
}
