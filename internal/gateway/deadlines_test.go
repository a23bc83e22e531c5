package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/validator/mempool"
)

func buildInstantPacs008(acceptedAt time.Time) string {
	return strings.NewReplacer("</PmtId>", "</PmtId><PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>",
		"</IntrBkSttlmAmt>", "</IntrBkSttlmAmt><AccptncDtTm>"+acceptedAt.Format(time.RFC3339Nano)+"</AccptncDtTm>",
	).Replace(buildPacs008())
}

func TestInstantPaymentSettlesBeforeItsDeadlineAndItsRepeatKeepsTheResult(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startNetwork(t)
		i := startInstance(t, network, 0)
		message := buildInstantPacs008(time.Now())
		require.Contains(t, string(i.sendMessage(message).body), "<TxSts>ACSC</TxSts>")
		network.ClockOffsetMs.Add((2 * testInstantTimeout).Milliseconds())
		require.Contains(t, string(startInstance(t, network, 0).sendMessage(message).body), "<TxSts>ACSC</TxSts>")
		i.requireCredited(100)
	})
}

func TestLatePaymentFailsFinally(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		i := startInstance(t, startNetwork(t), 0)
		message := buildInstantPacs008(time.Now().Add(-time.Hour))
		input := buildInput("late-hold", "1")
		input.ExpiresAt = input.CreatedAt
		for range 2 {
			require.Contains(t, string(i.sendMessage(message).body), "<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AB03</Cd>")
			result := decodeResponse[resultView](t, i.sendPayment(input, "hold=true"), http.StatusOK)
			require.Equal(t, []string{statusFailed, "expired"}, []string{result.Status, result.Reason.Reason})
			i.verifyReceipt(result.Receipt)
		}
		i.requireCredited(0)
	})
}

func TestLedgerRejectsAPaymentThatIsInFlightAtItsDeadline(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		network.CommitBlock()
		i := startInstance(t, network, 0)
		input := buildInput("a", "1")
		input.ExpiresAt = time.Now().Add(5 * time.Second).Format(time.RFC3339Nano)
		responses := make(chan response, 1)
		go func() { responses <- i.sendPayment(input, "") }()
		apitest.WaitUntil(t, func() bool { return network.GetPendingCount() > 0 })
		network.ClockOffsetMs.Add((6 * time.Second).Milliseconds())
		network.CommitContinuously(10 * time.Millisecond)
		require.Equal(t, "expired", decodeResponse[resultView](t, <-responses, http.StatusOK).Reason.Reason)
		i.requireCredited(0)
	})
}

func TestPaymentWhoseStartTimeFollowsTheViewWaitsForABlock(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		i := startInstance(t, startNetwork(t), 0)
		sendFrom := func(start time.Time) response {
			return i.sendMessage("<Envelope><AppHdr><BizPrcgDt>" + start.Format(time.RFC3339Nano) + "</BizPrcgDt></AppHdr>" +
				buildPacs008() + "</Envelope>")
		}
		require.Equal(t, http.StatusUnprocessableEntity, sendFrom(time.Now().Add(time.Minute)).statusCode)
		start := time.Now().Add(time.Second)
		require.Contains(t, string(sendFrom(start).body), "ACSC")
		require.GreaterOrEqual(t, i.verifyReceipt(i.findPayments("t-1")[0].Receipt).Commit.Header.TimeMs, start.UnixMilli())
	})
}

func TestEachPaymentOfALateRequestFailsAsLate(t *testing.T) {
	t.Parallel()
	for _, isAboveDailyLimit := range []bool{false, true} {
		for _, query := range []string{"", "hold=true", "atomic=true"} {
			apitest.RunSubtest(t, fmt.Sprint(query, " above the limit ", isAboveDailyLimit), func(t *testing.T) {
				network := startNetwork(t)
				if isAboveDailyLimit {
					network.CommitVote(t, nil, governance.Action{
						Kind: governance.SetKeyRole, Name: "firm-000", Key: ledgertest.GetPaymentKey("firm-000").GetPublicKey(),
						Role: &chain.KeyRole{Limits: []chain.KeyLimit{{Currency: "EUR", DailyAmount: 300}}},
					})
				}
				i := startInstance(t, network, 0)
				decodeResponse[resultView](t, i.sendPayment(buildInput("paid", "2.50"), ""), http.StatusOK)
				late, other := buildInput("late", "1"), buildInput("other", "1")
				late.CreatedAt = time.Now().Add(-time.Minute).Format(time.RFC3339)
				late.ExpiresAt = time.Now().Add(-time.Minute / 2).Format(time.RFC3339)
				if query != "atomic=true" {
					other.ExpiresAt = late.ExpiresAt
				}
				for range 2 {
					for _, result := range decodeResponse[resultList](t, i.sendPayments(query, late, other), http.StatusOK).Results {
						require.Equal(t, []string{statusFailed, "AB03"}, []string{result.Status, result.ReasonCode})
					}
				}
				for _, id := range []string{"late", "other"} {
					found := startInstance(t, network, 0).findPayments(id)
					require.Len(t, found, 1)
					require.Equal(t, []string{statusFailed, "AB03"}, []string{found[0].Status, found[0].ReasonCode})
				}
				i.requireCredited(250)
			})
		}
	}
}

func TestPaymentWithADeadlineSettlesRightAfterAChangeOfTheBlindingKey(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network, key := startNetwork(t), ledgertest.DeriveKey("encryption")
		clientConfig := network.GetClientConfig(0)
		clientConfig.EncryptionKeys = []*chain.PrivateKey{key}
		i := startInstance(t, network, 0, func(config *Config) {
			config.Importer.Client, config.Importer.Verifier = apitest.NewClient(t, clientConfig), clientConfig.Verifier
		})
		settlePayment := func(id string) {
			input := buildInput(id, "1")
			input.ExpiresAt = time.Now().Add(time.Minute).Format(time.RFC3339)
			require.Equal(t, statusSettled, decodeResponse[resultView](t, i.sendPayment(input, ""), http.StatusOK).Status)
		}
		settlePayment("before")
		network.CommitVote(t, []*chain.PrivateKey{key, ledgertest.GetPaymentKey("firm-000")},
			governance.Action{Kind: governance.SetEncryptionKey, Name: "firm-000", Key: key.GetPublicKey()})
		nowMs := time.Now().UnixMilli()
		declaration, err := chain.BuildDeclaration(client.GenerateID(nowMs), nowMs, 0)
		require.NoError(t, err)
		receipt, err := i.client.Submit(t.Context(), declaration)
		require.NoError(t, err)
		apitest.WaitUntil(t, func() bool { return i.settings.Load().height >= receipt.Commit.Header.Height })
		settlePayment("after")
	})
}

func TestReturnSettlesUntilItsDeadlineAndNeverAfterIt(t *testing.T) {
	t.Parallel()
	for _, stall := range []time.Duration{0, 8 * time.Second} {
		apitest.RunInVirtualTime(t, func(t *testing.T) {
			var stallsUntilMs atomic.Int64
			var refused atomic.Pointer[chain.Batch]
			refuseDuringStall := func(_ *apitest.Validator, batch *chain.Batch) (isTaken bool, err error) {
				if isTaken = time.Now().UnixMilli() < stallsUntilMs.Load(); isTaken {
					refused.Store(batch)
				}
				return isTaken, mempool.ErrFull
			}
			network := apitest.Start(t, apitest.Options{InterceptBatch: refuseDuringStall})
			network.CommitContinuously(100 * time.Millisecond)
			require.Contains(t, string(startInstance(t, network, 0).sendMessage(buildPacs008()).body), "ACSC")
			payee := startInstance(t, network, 1, func(config *Config) { config.Options.DeadlineMargin = 65 * time.Second })
			day, clock, _ := strings.Cut(time.Now().Add(5*time.Second).UTC().Format(time.RFC3339), "T")
			schedule := "<IntrBkSttlmDt>" + day + "</IntrBkSttlmDt><SttlmTmReq><RjctTm>" + clock + "</RjctTm></SttlmTmReq>"
			message := buildMessage("PmtRtr", buildReturnTransaction(originalUETR+schedule, "1.00"))
			stallsUntilMs.Store(time.Now().Add(stall).UnixMilli())
			received := payee.sendMessage(message)
			require.Equal(t, stall == 0, strings.Contains(string(received.body), "ACSC"), string(received.body))
			require.NotContains(t, string(received.body), "RJCT")
			if stall > 0 { // A faulty validator can refuse a batch and still propose it.
				require.Equal(t, chain.ReasonBatchExpired, network.CommitBlock(refused.Load()).Results[0].Reason)
			}

			time.Sleep(time.Minute)
			if received = payee.sendMessage(message); stall == 0 {
				require.Contains(t, string(received.body), "ACSC")
			} else {
				require.Equal(t, http.StatusUnprocessableEntity, received.statusCode)
				require.Contains(t, string(received.body), "must settle before")
			}
		})
	}
}
