package gateway

import (
	"bytes"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

// startNetworkWithVolume returns a network in which member has bytesPerSecond, and a debt of debtBytes.
func startNetworkWithVolume(t *testing.T, member string, bytesPerSecond, debtBytes int64) *apitest.Network {
	network := apitest.Start(t, apitest.Options{InterceptBatch: apitest.LimitVolume(member, bytesPerSecond, debtBytes)})
	network.CommitContinuously(100 * time.Millisecond)
	return network
}

func TestResultAndLogNameAnExhaustedVolume(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		var log bytes.Buffer
		i := startInstance(t, startNetworkWithVolume(t, "firm-000", 1000, 1<<30), 0, func(config *Config) {
			config.Logger = slog.New(slog.NewTextHandler(&log, nil))
		})
		result := decodeResponse[resultView](t, i.sendPayment(buildInput("a", "1"), "wait=2s"), http.StatusAccepted)
		require.Equal(t, statusUnknown, result.Status)
		require.Contains(t, result.ReasonText, "firm-000 is at its quota volume")
		i.stopServing()
		require.Contains(t, log.String(), "firm-000 is at its quota volume")
	})
}

func TestFirmAboveItsVolumeSettlesWhatItCanAfford(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		// A payment costs less than 800 bytes, so the volume pays for affordableRate a second.
		const affordableRate, offeredRate, warmUpSeconds, measuredSeconds = 10, 60, 10, 20
		i := startInstance(t, startNetworkWithVolume(t, "firm-000", affordableRate*800, 0), 0)
		type timedResponse struct {
			response
			duration time.Duration
		}
		var responses []chan timedResponse
		for second := range warmUpSeconds + measuredSeconds {
			inputs := make([]paymentInput, offeredRate)
			for index := range inputs {
				inputs[index] = buildInput(fmt.Sprint("p", second, "-", index), "0.01")
			}
			received := make(chan timedResponse, 1)
			responses = append(responses, received)
			body := formatJSON(t, map[string]any{"payments": inputs})
			go func() {
				start := time.Now()
				received <- timedResponse{i.sendRequest("POST", "/v1/payments?receipts=false", payToken, body), time.Since(start)}
			}()
			time.Sleep(time.Second)
		}
		outcomeCounts, settledCount := map[string]int{}, 0
		for second, pending := range responses {
			received := <-pending
			require.Less(t, received.duration, defaultWait)
			for _, result := range decodeResponse[resultList](t, received.response, received.statusCode).Results {
				if result.Status == statusSettled {
					settledCount++
				} else {
					require.Equal(t, statusUnknown, result.Status)
					require.Contains(t, result.ReasonText, "quota volume")
				}
				if second >= warmUpSeconds {
					outcomeCounts[result.Outcome]++
				}
			}
		}
		require.GreaterOrEqual(t, outcomeCounts[importer.OutcomeSettled], affordableRate*measuredSeconds*8/10)
		require.Greater(t, outcomeCounts[importer.OutcomeNotSubmitted], 4*outcomeCounts[importer.OutcomePending])
		time.Sleep(time.Minute)
		i.requireCredited(settledCount)
	})
}

func TestPayeeSpendsNoVolumeOnTheAcceptOfAnExpiredHold(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startNetworkWithVolume(t, "firm-001", 1000, 10_000)
		payer, payee := startInstance(t, network, 0), startInstance(t, network, 1)
		input := buildInput("a", "1")
		input.ExpiresAt = time.Now().Add(3 * time.Second).Format(time.RFC3339Nano)
		reference, responses := sendHold(payer, payee, input)
		store := network.Validators[0].Store
		height := network.CommitBlock().Header.Height
		require.Contains(t, string(payee.answerHold(reference, "accept", "").body), "quota volume")
		require.Equal(t, statusFailed, decodeResponse[resultView](t, <-responses, http.StatusOK).Status)
		time.Sleep(time.Minute)
		var results []chain.Result
		for lastHeight := network.CommitBlock().Header.Height; height <= lastHeight; height++ {
			block, err := store.ReadBlock(height)
			require.NoError(t, err)
			results = slices.Concat(results, block.Results)
		}
		require.Empty(t, results)
	})
}
