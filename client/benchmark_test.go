package client_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/node/api"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

// BenchmarkSubmit runs transfers of about 250 bytes through the SDK and the server over TLS, with
// certificates of 120 validators. Run it with -cpu 1 for the CPU time per transfer. The time includes
// the sequencer and four ledgers; a CPU profile separates them.
func BenchmarkSubmit(b *testing.B) {
	for _, row := range []struct {
		batchSize    int
		hasKeySigner bool
	}{{1, false}, {500, false}, {1, true}, {500, true}} {
		batchSize := row.batchSize
		b.Run(fmt.Sprintf("batch=%d,keysigner=%t", batchSize, row.hasKeySigner), func(b *testing.B) {
			limits := api.Limits{RequestsPerSecond: 1 << 30, OperationsPerSecond: 1 << 30}
			network := apitest.Start(
				b,
				apitest.Options{FirmCount: 120, Config: api.Config{RequireTLS: true, Limits: limits}},
			)
			network.CommitContinuously(20 * time.Millisecond)
			config := network.GetClientConfig(0)
			config.MaxBatchOperations, config.MaxPending = batchSize, 2000+20*batchSize
			if row.hasKeySigner {
				config.KeySigner = credential.ConvertKey(config.Key)
				config.EncryptionKeys = append(config.EncryptionKeys, config.Key)
				config.Key = nil
			}
			c := apitest.NewClient(b, config)
			require.NoError(b, c.WaitUntilReady(b.Context()))
			transfer := apitest.NewTransfer(0, 1)
			transfer.Memo = strings.Repeat("m", 150)
			var group sync.WaitGroup
			onResult := func(_ *client.Receipt, err error) {
				if err != nil {
					b.Error(err)
				}
				group.Done()
			}
			b.ReportAllocs()
			b.ResetTimer()
			for index := range b.N {
				transfer.ID = fmt.Sprintf("%036d", index)
				group.Add(1)
				for c.SubmitAsync(transfer, onResult) != nil {
					require.NoError(b, c.WaitForCapacity(b.Context()))
				}
			}
			group.Wait()
		})
	}
}
