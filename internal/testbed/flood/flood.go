// Package flood submits operations to a firm's own validator at the highest rate that it takes.
package flood

import (
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

const (
	// Enough senders for inFlightOperations reach the quota. More would only add refusals.
	inFlightOperations, maxSenderCount = 3000, 16
	retryDelay                         = 20 * time.Millisecond
	// repeatedPairCount exceeds what a validator's ID index holds in memory, so most repeats need disk reads.
	repeatedPairCount = 150_000
)

var memo = strings.Repeat("m", 150)

// Kinds holds, by name, what a flood changes in a transfer that would settle. The result is the number in the IDs of
// the transfer's pair, whose index is pairIndex.
var Kinds = map[string]func(transfer *chain.Operation, pairIndex int64) int64{
	"settled": func(_ *chain.Operation, pairIndex int64) int64 { return pairIndex },
	"rejected": func(transfer *chain.Operation, pairIndex int64) int64 {
		transfer.Amount = math.MaxInt64
		return pairIndex
	},
	"refused": func(transfer *chain.Operation, pairIndex int64) int64 {
		if pairIndex%250 != 0 { // A batch in which nothing can execute would not get past Submit.
			transfer.CreatedAtMs = 1
		}
		return pairIndex
	},
	"repeated": func(transfer *chain.Operation, pairIndex int64) int64 {
		transfer.Memo = ""
		return rand.Int64N(min(pairIndex, repeatedPairCount) + 1)
	},
}

// Flood sends pairs of transfers from one of a firm's accounts to another and back, so no batch changes a balance.
type Flood struct {
	Network *devnet.Network
	Firm    *devnet.Member
	// Accounts have the same currency, and the first has funds.
	Accounts [2]chain.GenesisAccount
	// Kind is a key of Kinds.
	Kind            string
	BatchOperations int

	pairCount, acceptedCount atomic.Int64
}

// CountAccepted returns the number of operations that the validator has taken.
func (f *Flood) CountAccepted() int64 { return f.acceptedCount.Load() }

// SubmitBatches floods until ctx ends, without waiting for receipts.
func (f *Flood) SubmitBatches(ctx context.Context) error {
	if Kinds[f.Kind] == nil {
		return fmt.Errorf("flood kind %q is unknown; expected settled, rejected, refused or repeated", f.Kind)
	}
	if f.BatchOperations < 1 {
		return fmt.Errorf("a batch must have at least 1 operation, not %d", f.BatchOperations)
	}
	certificate, err := credential.BuildCertificate(f.Firm.Name, f.Firm.PaymentKey)
	if err != nil {
		return err
	}
	senderCount := min(max(inFlightOperations/f.BatchOperations, 1), maxSenderCount)
	transport := &http.Transport{
		DialContext: f.Network.GetDialer(f.Firm.Site), MaxIdleConnsPerHost: senderCount,
		TLSClientConfig: &tls.Config{Certificates: []tls.Certificate{certificate}, InsecureSkipVerify: true},
	}
	defer transport.CloseIdleConnections()
	url := "http://" + f.Firm.APIAddress
	if f.Network.IsEmulated || f.Network.HasHosts {
		url = "https://" + f.Firm.APIAddress
	}
	service := apiv1.NewSettlementServiceClient(&http.Client{Transport: transport}, url)
	var senders errgroup.Group
	for range senderCount {
		senders.Go(func() error {
			for ctx.Err() == nil {
				batch, err := f.buildBatch()
				if err != nil {
					return err
				}
				f.submitUntilAccepted(ctx, service, batch)
			}
			return nil
		})
	}
	return senders.Wait()
}

func (f *Flood) submitUntilAccepted(ctx context.Context, service apiv1.SettlementServiceClient, batch *chain.Batch) {
	for ctx.Err() == nil {
		if _, err := service.Submit(ctx, &apiv1.SubmitRequest{Batch: batch.Encoded, NoWait: true}); err == nil {
			f.acceptedCount.Add(int64(len(batch.Operations)))
			return
		}
		time.Sleep(retryDelay)
	}
}

func (f *Flood) buildBatch() (*chain.Batch, error) {
	now := time.Now()
	var operations []chain.Operation
	for len(operations) < f.BatchOperations {
		forward := chain.Operation{
			Kind: chain.KindTransfer, CreatedAtMs: now.UnixMilli(), Currency: f.Accounts[0].Currency, Amount: 1,
			Debit: f.Accounts[0].Account, Credit: f.Accounts[1].Account, Memo: memo,
		}
		number := strconv.FormatInt(Kinds[f.Kind](&forward, f.pairCount.Add(1)), 10)
		forward.ID = "f" + number
		backward := forward
		backward.ID = "b" + number
		backward.Debit, backward.Credit = forward.Credit, forward.Debit
		operations = append(operations, forward, backward)
	}
	deadlineMs := now.Add(time.Minute).UnixMilli()
	return ledgertest.SignLatestBatch(f.Network.ChainID, f.Firm.Name, f.Firm.PaymentKey, deadlineMs, operations)
}
