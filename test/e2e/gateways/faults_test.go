package gateways

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
	"github.com/wickerline/wickerline/money"
)

const (
	senderCount = 12
	// paymentsPerFault must get final results during each fault, and again after it.
	paymentsPerFault = 3 * senderCount
	openingBalance   = 100_000_000
)

// paymentKind is also the memo of a payment, by which the payee's hub screens it.
type paymentKind struct {
	name, amount, query string
	// lifetime sets expires_at unless it is 0. expectedStatus is "" if the outcome depends on the faults.
	lifetime       time.Duration
	expectedStatus string
}

var paymentKinds = []paymentKind{
	{"transfer", "1.25", "", 0, "settled"},
	{"unfunded", "9000000000.00", "", 0, "failed"},
	{"accept", "2.50", "hold=true", 0, "settled"},
	{"reject", "3.75", "hold=true", 0, "failed"},
	{"ignore", "5.00", "hold=true", 300 * time.Millisecond, "failed"},
	{"instant", "6.25", "", 300 * time.Millisecond, ""},
	{"instant-accept", "7.50", "hold=true", time.Second, ""},
}

// payment is what two concurrent senders of one request have received.
type payment struct {
	paymentKind
	id      string
	results [2][]result
}

func sendPayment(ctx context.Context, payer *hub, number int64) *payment {
	p := &payment{paymentKind: paymentKinds[int(number)%len(paymentKinds)], id: fmt.Sprint("payment-", number)}
	createdAt := time.Now()
	body := fmt.Sprintf(`{"created_at": %q, "debit_account": "firm-000/EUR", "credit_account": "firm-001/EUR",
		"amount": %q, "currency": "EUR", "memo": %q`, createdAt.Format(time.RFC3339Nano), p.amount, p.name)
	if p.lifetime != 0 {
		body += fmt.Sprintf(`, "expires_at": %q`, createdAt.Add(p.lifetime).Format(time.RFC3339Nano))
	}
	var senders sync.WaitGroup
	for index := range p.results {
		senders.Go(func() {
			p.results[index] = payer.repeatUntilFinal(ctx, http.MethodPut, "/v1/payments/"+p.id+"?wait=2s&"+p.query, body+"}")
		})
	}
	senders.Wait()
	return p
}

func TestEveryPaymentSettlesOnceAndNoEventIsMissingUnderFaults(t *testing.T) {
	network := devnettest.Start(t, devnet.Options{})
	payer := startHub(t, network, 0)
	payee := startHub(t, network, 1)
	ctx, cancel := context.WithCancel(t.Context())
	var readers, senders sync.WaitGroup
	defer readers.Wait()
	defer senders.Wait()
	defer cancel()
	readers.Go(func() { payer.readFeed(ctx, func(event) {}) })
	readers.Go(func() {
		payee.readFeed(ctx, func(hold event) {
			if answer := strings.TrimPrefix(hold.Memo, "instant-"); hold.Type == "hold" && answer != "ignore" {
				readers.Go(func() { payee.repeatUntilFinal(ctx, http.MethodPost, "/v1/holds/"+hold.HoldReference+"/"+answer, "") })
			}
		})
	})
	var startedCount, finishedCount atomic.Int64
	var isStopped atomic.Bool
	paymentsBySender := make([][]*payment, senderCount)
	for index := range paymentsBySender {
		senders.Go(func() {
			for !isStopped.Load() && ctx.Err() == nil {
				paymentsBySender[index] = append(paymentsBySender[index], sendPayment(ctx, payer, startedCount.Add(1)))
				finishedCount.Add(1)
			}
		})
	}
	waitForPayments := func(description string) {
		expectedCount := finishedCount.Load() + paymentsPerFault
		devnettest.WaitUntil(t, "payments finish "+description, func() bool { return finishedCount.Load() >= expectedCount })
	}
	for _, fault := range listFaults(network, payer, payee) {
		waitForPayments("before " + fault.description)
		for _, target := range fault.targets {
			require.NoError(t, fault.begin(target))
		}
		waitForPayments("during " + fault.description)
		for _, target := range fault.targets {
			require.NoError(t, fault.end(target))
		}
		require.NoError(t, network.WaitUntilReady(devnettest.NewContext(t), fault.targets...))
	}
	isStopped.Store(true)
	devnettest.WaitUntil(t, "all payments finish", func() bool { return finishedCount.Load() == startedCount.Load() })
	senders.Wait()
	checkHistory(t, network, slices.Concat(paymentsBySender...), payer, payee)
}

type fault struct {
	description string
	targets     []*devnet.Validator
	begin, end  func(*devnet.Validator) error
}

func listFaults(network *devnet.Network, payer, payee *hub) []fault {
	first := []*devnet.Validator{payer.instances[0].Validator, payee.instances[0].Validator}
	second := []*devnet.Validator{payer.instances[1].Validator, payee.instances[1].Validator}
	kill, start := (*devnet.Validator).Kill, (*devnet.Validator).Start
	pause, resume := (*devnet.Validator).Pause, (*devnet.Validator).Resume
	startWithoutIndex := func(gateway *devnet.Validator) error {
		paths, err := filepath.Glob(filepath.Join(gateway.Directory, "*.index*"))
		for index := 0; index < len(paths) && err == nil; index++ {
			err = os.RemoveAll(paths[index])
		}
		if err != nil {
			return err
		}
		return gateway.Start()
	}
	return []fault{
		{"a kill of the first instances", first, kill, start},
		{"a pause of the second instances", second, pause, resume},
		{"a kill of the payer's validator and the second instances", append(second, network.Validators[0]), kill, start},
		{"a pause of the payee's validator", network.Validators[1:2], pause, resume},
		{"the loss of the first instances' indexes", first, kill, startWithoutIndex},
		{"a stop of the second instances", second, (*devnet.Validator).Stop, start},
	}
}

// chainRecord is what the verified blocks say about one firm.
type chainRecord struct {
	// entries has the events that book or hold an amount, without their cursors.
	entries []event
	// paidCounts counts the debits or credits by payment ID, and holdEnds has the type of each hold's last event.
	paidCounts map[string]int
	holdEnds   map[string]string
}

func readChain(t *testing.T, network *devnet.Network, firmIndex int) chainRecord {
	reader := devnettest.NewClient(t, network, firmIndex)
	ctx := devnettest.NewContext(t)
	latest, err := reader.GetCommit(ctx, 0)
	require.NoError(t, err)
	record := chainRecord{paidCounts: map[string]int{}, holdEnds: map[string]string{}}
	balance := int64(openingBalance)
	require.NoError(t, reader.ReadBlocks(ctx, 1, latest.Header.Height, func(block *client.CommittedBlock) error {
		for _, entry := range client.ListEntries(block, network.Members[firmIndex].Name) {
			balance += entry.Amount
			expected := event{
				Type: entry.Cursor.Side.String(), Entry: entry.Cursor.String(), ID: entry.ID,
				Balance: money.FormatAmount(balance, chain.Currency{Decimals: 2}),
			}
			switch entry.Kind {
			case chain.KindHold:
				expected.Type = "hold"
				record.holdEnds[entry.ID] = "expiry"
			case chain.KindReject:
				expected.Type = "release"
			}
			if entry.Kind.IsHoldAnswer() {
				expected.ID = entry.OriginalID
				record.holdEnds[expected.ID] = expected.Type
			}
			if entry.Amount != 0 {
				record.paidCounts[expected.ID]++
			}
			record.entries = append(record.entries, expected)
		}
		return nil
	}))
	return record
}

func checkHistory(t *testing.T, network *devnet.Network, payments []*payment, hubs ...*hub) {
	for firmIndex, h := range hubs {
		record := readChain(t, network, firmIndex)
		var expectedEnds []string // The events without an entry.
		settledCount := 0
		for _, p := range payments {
			final := p.results[0][len(p.results[0])-1]
			require.Equal(t, final, p.results[1][len(p.results[1])-1], "the two senders of %s", p.id)
			if p.expectedStatus != "" {
				require.Equal(t, p.expectedStatus, final.Status, "%s %s: %+v", p.name, p.id, p.results)
			}
			if final.Status == "settled" {
				settledCount++
				require.Equal(t, 1, record.paidCounts[p.id], p.id)
			} else if record.holdEnds[p.id] == "expiry" {
				expectedEnds = append(expectedEnds, "expiry "+p.id)
			} else if record.holdEnds[p.id] == "" && firmIndex == 0 {
				expectedEnds = append(expectedEnds, "failure "+p.id)
			}
		}
		require.Len(t, record.paidCounts, settledCount, "no other payment has moved money")

		devnettest.WaitUntil(t, "the feed is complete", func() bool {
			return len(h.listEvents()) >= len(record.entries)+len(expectedEnds)
		})
		var entries []event
		var ends []string
		for _, received := range h.listEvents() {
			if received.Type == "expiry" || received.Type == "failure" {
				ends = append(ends, received.Type+" "+received.ID)
			} else {
				entries = append(entries, event{Type: received.Type, Entry: received.Entry, ID: received.ID, Balance: received.Balance})
			}
		}
		require.Equal(t, record.entries, entries)
		require.ElementsMatch(t, expectedEnds, ends)
		t.Logf("firm %d: %d payments, %d settled, %d events", firmIndex, len(payments), settledCount, len(h.listEvents()))
	}
}
