package operator_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/testbed/audit"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// load submits transfers in an open loop and keeps what is needed to audit them.
type load struct {
	t        testing.TB
	network  *devnet.Network
	clients  []*client.Client
	stop     func()
	findings audit.Findings
	checker  *audit.ChainChecker

	mutex        sync.Mutex
	pendingCount int
	samples      []sample
	balances     map[string]int64 // Opening balances plus the settled transfers.
}

// sample is one transfer with a receipt.
type sample struct {
	scheduledAt, receivedAt time.Time
	height                  uint64
	round                   int32
}

// startLoad makes the first firmCount firms pay each other, at rate transfers per second in all.
func startLoad(t testing.TB, network *devnet.Network, firmCount int, rate float64) *load {
	l := &load{t: t, network: network, balances: map[string]int64{}}
	l.checker = audit.NewChainChecker(&l.findings)
	for _, account := range network.Genesis.Accounts {
		l.balances[account.Account] = account.Balance
	}
	for index := range firmCount {
		firmClient, err := client.New(network.GetClientConfig(index))
		require.NoError(t, err)
		t.Cleanup(firmClient.Close)
		l.clients = append(l.clients, firmClient)
	}
	var generator sync.WaitGroup
	for _, firmClient := range l.clients {
		generator.Go(func() { _ = firmClient.WaitUntilReady(devnettest.NewContext(t)) })
	}
	generator.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	generator.Go(func() {
		for next := time.Now(); ctx.Err() ==
			nil; next = next.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second))) {
			time.Sleep(time.Until(next))
			l.submitTransfer(drawSkewedIndex(firmCount), next)
		}
	})
	l.stop = func() {
		cancel()
		generator.Wait()
	}
	t.Cleanup(l.stop)
	l.waitForReceipts()
	return l
}

// drawSkewedIndex approximates a Zipf distribution, so that a few firms send most of the transfers.
func drawSkewedIndex(count int) int { return int(math.Pow(float64(count+1), rand.Float64())) - 1 }

func (l *load) submitTransfer(debitIndex int, scheduledAt time.Time) {
	signer, creditIndex := devnet.GetFirmName(debitIndex), (debitIndex+1+rand.N(len(l.clients)-1))%len(l.clients)
	operation := client.NewTransfer(signer+"/EUR", devnet.GetFirmName(creditIndex)+"/EUR", 1+rand.Int64N(100), "EUR")
	operation.Memo = strings.Repeat("m", 150)
	onResult := func(receipt *client.Receipt, err error) {
		receivedAt := time.Now()
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.pendingCount--; err != nil || receipt.Result.Outcome != chain.OutcomeSettled {
			l.findings.Add(audit.KindWrongOutcome, "transfer %s of %s did not settle: %v", operation.ID, signer, err)
			return
		}
		l.checker.AddClaim(receipt.Commit.Header.Height,
			audit.Claim{Hash: receipt.Commit.Certificate.BlockHash, Source: "a receipt"})
		l.samples = append(l.samples, sample{
			scheduledAt, receivedAt, receipt.Commit.Header.Height, receipt.Commit.Certificate.Round,
		})
		l.balances[operation.Debit] -= operation.Amount
		l.balances[operation.Credit] += operation.Amount
	}
	l.mutex.Lock()
	l.pendingCount++
	l.mutex.Unlock()
	if err := l.clients[debitIndex].SubmitAsync(operation, onResult); err != nil {
		onResult(nil, err)
	}
}

func (l *load) waitForState(description string, condition func() bool) {
	l.t.Helper()
	waitUntil(l.t, description, func() bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return condition()
	})
}

// waitForReceipts returns once a transfer that was submitted after the call has settled.
func (l *load) waitForReceipts() {
	l.t.Helper()
	start := time.Now()
	l.waitForState("new transfers settle", func() bool {
		return len(l.samples) > 0 && l.samples[len(l.samples)-1].scheduledAt.After(start)
	})
}

// auditRun ends the load and checks that every transfer settled exactly once, that each of validators
// holds the chain that the receipts name, and that no key outside forgivenFirms signed conflicting votes.
func (l *load) auditRun(validators []*devnet.Validator, forgivenFirms ...string) {
	l.t.Helper()
	l.waitForReceipts()
	l.stop()
	l.waitForState("every transfer has a result", func() bool { return l.pendingCount == 0 })
	ctx, height := devnettest.NewContext(l.t), uint64(0)
	for _, transfer := range l.samples {
		height = max(height, transfer.height)
	}
	for index, validator := range validators {
		config := l.network.GetClientConfig(0)
		config.Endpoints, config.DialContext = []string{validator.APIAddress}, l.network.GetDialer(validator.Site)
		config.DisableFallback = true
		reader, err := client.New(config)
		require.NoError(l.t, err)
		reader.AdvanceHeight(height)
		fromHeight := height
		if index == 0 {
			fromHeight = 1
		}
		for ; fromHeight <= height; fromHeight++ {
			commit, err := reader.GetCommit(ctx, fromHeight)
			require.NoError(l.t, err, validator.Name)
			l.checker.AddHeader(validator.Name, commit.Header)
		}
		accounts, _, err := reader.ListAccounts(ctx, "", "", 10_000)
		require.NoError(l.t, err, validator.Name)
		require.Len(l.t, accounts, len(l.balances))
		for _, account := range accounts {
			require.Equal(l.t, l.balances[account.Name], account.Balance, "%s at %s", account.Name, validator.Name)
		}
		reader.Close()
	}
	for _, validator := range validators {
		if !slices.Contains(forgivenFirms, validator.Name) {
			log, err := os.Open(validator.GetLogPath())
			require.NoError(l.t, err)
			require.NoError(l.t,
				errors.Join(audit.NewVoteChecker(validator.Name, &l.findings).ReadLog(log), log.Close()))
		}
	}
	require.Empty(l.t, l.findings.List())
}

// timing summarises the transfers that were scheduled in a period.
type timing struct {
	p50, p99 time.Duration
	// commitGap is the longest interval between the first receipts of successive heights.
	commitGap                    time.Duration
	transferCount                int
	heightCount, laterRoundCount int
}

func (t timing) String() string {
	return fmt.Sprintf("%d transfers, p50 %s, p99 %s, longest commit gap %s, %d of %d heights after round 0",
		t.transferCount,
		t.p50.Round(time.Millisecond), t.p99.Round(time.Millisecond), t.commitGap.Round(time.Millisecond),
		t.laterRoundCount, t.heightCount)
}

// computeTiming must follow auditRun, which ends the load.
func (l *load) computeTiming(isInPeriod func(scheduledAt time.Time) bool) (result timing) {
	var latencies []time.Duration
	previous := l.samples[0]
	for _, transfer := range l.samples {
		isCounted := isInPeriod(transfer.scheduledAt)
		if isCounted {
			latencies = append(latencies, transfer.receivedAt.Sub(transfer.scheduledAt))
		}
		if transfer.height <= previous.height {
			continue
		}
		if isCounted {
			result.commitGap = max(result.commitGap, transfer.receivedAt.Sub(previous.receivedAt))
			result.heightCount++
			result.laterRoundCount += int(min(transfer.round, 1))
		}
		previous = transfer
	}
	if result.transferCount = len(latencies); result.transferCount > 0 {
		slices.Sort(latencies)
		result.p50, result.p99 = latencies[len(latencies)/2], latencies[len(latencies)*99/100]
	}
	return result
}
