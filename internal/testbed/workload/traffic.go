package workload

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/google/uuid"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/chain/encryption"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// Properties of the generated traffic.
const (
	firmZipfExponent     = 1.0
	accountZipfExponent  = 1.1
	retryFraction        = 0.01
	unfundedFraction     = 0.005
	meanTransferBytes    = 250
	burstRateFactor      = 4
	stormRateFactor      = 3
	trafficCurrency      = "EUR"
	maxOpeningBalance    = 1_000_000_000_000
	retryWindowSeconds   = 2
	memoCorpusBytes      = 1 << 20
	maxRetryCandidates   = 1 << 16
	minAmount, maxAmount = 100, 1_000_000
)

// Each use of the seed draws from its own stream, so that one option does not change the others' draws.
const (
	streamSetup = iota
	streamTransfers
	streamFaults
)

// traffic generates the transfers that all scenarios share.
type traffic struct {
	seed          uint64
	ratePerSecond float64
	durationMs    int64
	// In overloadPeriod, the rate is overloadFactor times ratePerSecond.
	overloadPeriod Period
	overloadFactor float64
	// hasBurstFirm gives half of the rows of overloadPeriod to burstFirm, in addition to its share of the others.
	hasBurstFirm bool
	// hasDominantFirm gives half of all rows to the firm of rank 0.
	hasDominantFirm bool

	// accounts is in order of decreasing popularity; account i belongs to the firm of rank i mod firmCount.
	accounts       []chain.GenesisAccount
	firmCount      int
	firmCumulative []float64
	burstFirm      int
	memoCorpus     string
	meanMemoBytes  float64
}

func newTraffic(scenario Scenario, network Network) *traffic {
	random := rand.New(rand.NewPCG(scenario.Seed, streamSetup))
	members := network.listMembers()
	t := &traffic{
		seed: scenario.Seed, ratePerSecond: scenario.Rate, durationMs: scenario.Duration.Milliseconds(),
		firmCount: len(members), accounts: make([]chain.GenesisAccount, scenario.AccountCount),
	}
	firmOrder, total := random.Perm(t.firmCount), 0.0
	for rank := range t.firmCount {
		total += math.Pow(float64(rank+1), -firmZipfExponent)
		t.firmCumulative = append(t.firmCumulative, total)
	}
	balance := min(maxOpeningBalance, math.MaxInt64/2/int64(len(t.accounts)))
	for rank := range t.accounts {
		name := fmt.Sprintf("%s/acct-%06d", members[firmOrder[rank%t.firmCount]], rank/t.firmCount)
		t.accounts[rank] = chain.GenesisAccount{Account: name, Currency: trafficCurrency, Balance: balance}
	}
	t.burstFirm, t.memoCorpus = random.IntN(t.firmCount), buildMemoCorpus(random)
	sample := Transfer{
		ID: uuid.Nil.String(), Debit: t.accounts[0].Account, Credit: t.accounts[1].Account, Currency: trafficCurrency,
	}
	operation := sample.BuildOperation(1)
	t.meanMemoBytes = float64(meanTransferBytes - len(codec.Encode(&operation)))
	if !scenario.PublicMemos {
		const meanPaddingBytes = 35 // Above half of a step, since short memos are the most frequent.
		t.meanMemoBytes -= float64(encryption.PaddedMemoOverhead + meanPaddingBytes)
	}
	return t
}

// buildMemoCorpus returns text from which memos are sliced without allocation.
func buildMemoCorpus(random *rand.Rand) string {
	words := []string{
		"invoice", "order", "refund", "payroll", "ref.", "contract", "fee,", "settlement", "PO", "customer", "period",
	}
	var corpus strings.Builder
	for corpus.Len() < memoCorpusBytes {
		fmt.Fprintf(&corpus, "%s %X-%d ", words[random.IntN(len(words))], random.Uint32(), random.IntN(100_000))
	}
	return corpus.String()
}

// visitTransfers generates the same rows on every call.
func (t *traffic) visitTransfers(visit Visitor) error {
	random := rand.New(rand.NewPCG(t.seed, streamTransfers))
	debitRanks := rand.NewZipf(random, accountZipfExponent, 1, uint64(len(t.accounts)/t.firmCount-1))
	creditRanks := rand.NewZipf(random, accountZipfExponent, 1, uint64(len(t.accounts)-1))
	// A retry repeats one of the most recent rows, which may be in flight or already final.
	recent := make([]Transfer, min(maxRetryCandidates, 1+int(retryWindowSeconds*t.ratePerSecond)))
	var transfer Transfer
	for row, timeMs := 0, 0.0; ; row++ {
		rate, isOverload := t.ratePerSecond, t.overloadPeriod.Contains(int64(timeMs))
		if isOverload {
			rate *= t.overloadFactor
		}
		if timeMs += 1000 * random.ExpFloat64() / rate; timeMs >= float64(t.durationMs) {
			return nil
		}
		if row > 0 && random.Float64() < retryFraction {
			transfer = recent[random.IntN(min(row, len(recent)))]
		} else {
			debit := t.drawFirm(random, isOverload && t.hasBurstFirm) + t.firmCount*int(debitRanks.Uint64())
			credit := debit
			for credit == debit {
				credit = int(creditRanks.Uint64())
			}
			transfer = t.drawTransfer(random, debit, credit)
			transfer.OriginalRow, transfer.OriginalOffsetMs = row, int64(timeMs)
		}
		transfer.Row, transfer.OffsetMs = row, int64(timeMs)
		recent[row%len(recent)] = transfer
		if err := visit(&transfer); err != nil {
			return err
		}
	}
}

func (t *traffic) drawFirm(random *rand.Rand, isBurst bool) int {
	if isBurst && random.IntN(2) == 0 {
		return t.burstFirm
	}
	var skippedWeight float64
	if t.hasDominantFirm {
		if random.IntN(2) == 0 {
			return 0
		}
		skippedWeight = t.firmCumulative[0]
	}
	weight := skippedWeight + random.Float64()*(t.firmCumulative[t.firmCount-1]-skippedWeight)
	rank, _ := slices.BinarySearch(t.firmCumulative, weight)
	return rank
}

func (t *traffic) drawTransfer(random *rand.Rand, debit, credit int) Transfer {
	var id uuid.UUID
	binary.BigEndian.PutUint64(id[:8], random.Uint64())
	binary.BigEndian.PutUint64(id[8:], random.Uint64())
	id[6], id[8] = id[6]&0x0f|0x40, id[8]&0x3f|0x80 // Version 4, variant 1.

	amount := int64(minAmount * math.Exp(random.Float64()*math.Log(maxAmount/minAmount)))
	if random.Float64() < unfundedFraction {
		amount += 1000 * maxOpeningBalance
	}
	// The smaller of two uniform values has a mean of one third.
	memoBytes := int(3*t.meanMemoBytes*min(random.Float64(), random.Float64()) + 0.5)
	memoStart := random.IntN(len(t.memoCorpus) - memoBytes)
	return Transfer{
		ID: id.String(), Debit: t.accounts[debit].Account, Credit: t.accounts[credit].Account, Amount: amount,
		Currency: trafficCurrency, Memo: t.memoCorpus[memoStart : memoStart+memoBytes],
	}
}
