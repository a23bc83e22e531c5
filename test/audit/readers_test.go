package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wickerline/wickerline/client"
)

const (
	maxAccountPage   = 10_000
	sdkReaderCount   = 3
	finalLookupCount = 4000
	finalBlockCount  = 10
	// maxBlockAge is near the lowest that docs/firms/sdk.md allows, so that short outages make a validator stale.
	maxBlockAge = 4 * time.Second
)

// sleepFor reports whether duration passed before ctx ended.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// getLocalClient returns the HTTP client of a validator's own firm, which no link fault separates from it.
func (a *audit) getLocalClient(validator int) *httpClient {
	return a.clients[a.members[validator].Name].http
}

// reader runs the clients of an audit that only read.
type reader struct{ *audit }

func (a *reader) startReaders(ctx context.Context, group *sync.WaitGroup) {
	for validator := range a.members {
		random := a.newRandom()
		group.Go(func() { a.pollValidator(ctx, random, validator) })
	}
	for _, member := range a.members[:sdkReaderCount] {
		random := a.newRandom()
		group.Go(func() { a.pollBySDK(ctx, random, member.Name) })
		group.Go(func() { a.streamBlocks(ctx, member.Name) })
		group.Go(func() { a.pollByNewClients(ctx, member.Index) })
	}
	failoverRandom, chainRandom := a.newRandom(), a.newRandom()
	paymentRandom := deriveRandom(failoverRandom)
	group.Go(func() { a.pollPaymentStates(ctx, paymentRandom) })
	group.Go(func() { a.pollWithFailover(ctx, failoverRandom) })
	group.Go(func() { a.followChain(ctx, chainRandom, math.MaxUint64) })
	group.Go(func() { a.pollAncestryProofs(ctx, rand.New(rand.NewPCG(*seed, 1))) })
	group.Go(func() { a.pollFreshnessProofs(ctx, rand.New(rand.NewPCG(*seed, 2))) })
	group.Go(func() { a.pollScheme(ctx, rand.New(rand.NewPCG(*seed, 3))) })
	if a.typeScript != nil {
		group.Go(func() { a.pollByTypeScript(ctx) })
	}
	for index := range a.network.Observers {
		random := a.newRandom()
		group.Go(func() { a.pollObserver(ctx, random, index) })
	}
}

// readByHTTP makes one random read, and returns its height or 0.
func (a *reader) readByHTTP(
	ctx context.Context, random *rand.Rand, validator int, minHeight uint64,
) (height uint64, err error) {
	switch random.IntN(3) {
	case 0:
		return a.getLocalClient(validator).readBalances(ctx, validator, minHeight)
	case 1:
		return a.getLocalClient(validator).readStateRoots(ctx, validator, minHeight)
	}
	return a.getLocalClient(validator).lookUpOperation(ctx, validator, a.pickSubmitted(random), minHeight)
}

// pollValidator reads without min_height, so that only the validator prevents a stale answer. After an
// error it polls fast, to receive the first answer of a new process.
func (a *reader) pollValidator(ctx context.Context, random *rand.Rand, validator int) {
	healthyInterval := time.Duration(len(a.members)) * 10 * time.Millisecond
	for interval := time.Duration(0); sleepFor(ctx, interval); {
		sentAt := time.Now()
		recordHeight := a.beginBarrierRead(describeRoute(validator))
		height, err := a.getLocalClient(validator).readBalances(ctx, validator, 0)
		if interval = healthyInterval / 10; err != nil {
			continue
		}
		interval = healthyInterval
		recordHeight(height)
		addEntry(&a.recorder, &a.record.HeightReads, heightRead{
			describeRoute(validator), validator, height, sentAt, time.Now(),
		})
		_, _ = a.getLocalClient(validator).lookUpOperation(ctx, validator, a.pickSubmitted(random), 0)
	}
}

// pollWithFailover asks a random validator each time, with the previous height as min_height.
func (a *reader) pollWithFailover(ctx context.Context, random *rand.Rand) {
	for minHeight := uint64(0); sleepFor(ctx, 10*time.Millisecond); {
		if height, err := a.readByHTTP(ctx, random, random.IntN(len(a.members)), minHeight); err == nil && height > 0 {
			addEntry(&a.recorder, &a.record.HeightReads,
				heightRead{Session: "HTTP with failover", Validator: noValidator, Height: height})
			minHeight = height
		}
	}
}

func (a *reader) pollBySDK(ctx context.Context, random *rand.Rand, firm string) {
	sdk, session := a.clients[firm].sdk, "SDK of "+firm
	addHeight := func(height uint64) {
		addEntry(&a.recorder, &a.record.HeightReads,
			heightRead{Session: session, Validator: noValidator, Height: height})
	}
	for sleepFor(ctx, 50*time.Millisecond) {
		recordHeight := a.beginBarrierRead(session)
		if accounts, height, err := sdk.ListAccounts(ctx, "", "", maxAccountPage); err == nil {
			recordHeight(height)
			a.addSDKBalances(session, height, accounts)
			addHeight(height)
		}
		recordHeight = a.beginBarrierRead(session)
		if commit, err := sdk.GetCommit(ctx, 0); err == nil {
			recordHeight(commit.Header.Height)
			a.addSighting(session, commit.Header.Height, commit.Header.ComputeHash())
			addHeight(commit.Header.Height)
		}
		o := a.pickSubmitted(random)
		l := lookup{Via: session, Key: o.getKey(), TipHeight: sdk.GetVerifiedHeight()}
		found, err := sdk.GetOperationStatus(ctx,
			client.LookupKey{Signer: o.Signer, ID: o.ID, CreatedAtMs: o.CreatedAtMs})
		if err == nil { // A *PendingError may be a timeout, and so states nothing.
			l.Receipt = convertReceipt(found)
			a.recordSettlement(found, l.TipHeight)
			addEntry(&a.recorder, &a.record.Lookups, l)
		}
		addHeight(sdk.GetVerifiedHeight())
	}
}

func (a *reader) addSDKBalances(session string, height uint64, accounts []client.Account) {
	read := balanceRead{Via: session, Height: height, Accounts: map[string]account{}}
	for _, listed := range accounts {
		read.Accounts[listed.Name] = account{listed.Balance, listed.Held, listed.RequiresHolds}
		read.IsUnproven = read.IsUnproven || listed.IsUnproven
	}
	addEntry(&a.recorder, &a.record.BalanceReads, read)
}

// pollByNewClients reads as a command does: each client starts from the genesis file, and knows no height.
func (a *reader) pollByNewClients(ctx context.Context, firmIndex int) {
	genesis, err := client.ReadGenesis(a.network.GetGenesisPath())
	assert.NoError(a.t, err)
	for err == nil && sleepFor(ctx, 300*time.Millisecond) {
		config := a.network.GetClientConfig(firmIndex)
		config.MaxBlockAge, config.Timeout = maxBlockAge, *sdkTimeout
		config.Verifier, err = client.NewVerifier(genesis)
		assert.NoError(a.t, err)
		sdk, err := client.New(config)
		if !assert.NoError(a.t, err) {
			return
		}
		session, sentAt := "new SDK client of "+config.Signer, time.Now()
		recordHeight := a.beginBarrierRead(session)
		if accounts, height, err := sdk.ListAccounts(ctx, "", "", maxAccountPage); err == nil {
			recordHeight(height)
			a.addSDKBalances(session, height, accounts)
			addEntry(&a.recorder, &a.record.FreshReads, freshRead{session, height, sentAt})
		}
		sdk.Close()
	}
}

func (a *reader) addEntries(firm string, b *client.CommittedBlock) {
	read := entryRead{Firm: firm, Height: b.Header.Height}
	for _, e := range client.DecryptEntries(b, firm, a.clients[firm].sdk.GetKeyring()) {
		if e.Amount != 0 {
			read.Entries = append(read.Entries, entry{operationKey{e.Signer, e.ID}, e.Account, e.Memo, e.Amount})
		}
	}
	addEntry(&a.recorder, &a.record.EntryReads, read)
}

func (a *reader) streamBlocks(ctx context.Context, firm string) {
	name := "stream of " + firm
	err := a.clients[firm].sdk.StreamBlocks(ctx, 1, func(b *client.CommittedBlock) error {
		a.addSighting(name, b.Header.Height, b.Header.ComputeHash())
		a.addEntries(firm, b)
		a.update(func(r *record) { r.Streams[name] = append(r.Streams[name], b.Header.Height) })
		return nil
	})
	if ctx.Err() == nil && !errors.Is(err, client.ErrPruned) {
		a.t.Errorf("%s ended: %v", name, err)
	}
}

func (a *reader) getChainHeight() (height uint64) {
	a.update(func(r *record) { height = uint64(len(r.Chain)) })
	return height
}

// followChain fetches each block once, and changes the validator after an error and every few blocks.
func (a *reader) followChain(ctx context.Context, random *rand.Rand, lastHeight uint64) {
	for validator := 0; ctx.Err() == nil && a.getChainHeight() < lastHeight; {
		b, err := a.getLocalClient(validator).fetchBlock(ctx, validator, a.getChainHeight()+1)
		if err == nil {
			addEntry(&a.recorder, &a.record.Chain, b)
		} else {
			sleepFor(ctx, 10*time.Millisecond)
		}
		if err != nil || random.IntN(20) == 0 {
			validator = random.IntN(len(a.members))
		}
	}
}

// readFinalState asks every validator for its balances and evidence, and for samples of the earlier
// receipts and of its stored blocks. Each read needs an answer, if necessary after a repair or a backfill.
func (a *reader) readFinalState(ctx context.Context) {
	var group sync.WaitGroup
	height := a.getKnownHeight()
	for validator := range a.members {
		random := a.newRandom()
		group.Go(func() {
			assert.NoError(a.t, a.readFinalStateOf(ctx, random, validator, height), "final reads of validator %d", validator)
		})
	}
	group.Wait()
}

func (a *reader) readFinalStateOf(ctx context.Context, random *rand.Rand, validator int, height uint64) error {
	c := a.getLocalClient(validator)
	var status nodeStatus
	err := retryFinalRead(ctx, func() (err error) {
		if _, err = c.readBalances(ctx, validator, height); err != nil {
			return err
		}
		status, err = c.getNodeStatus(ctx, validator)
		return errors.Join(err, c.readEvidence(ctx, validator, height))
	})
	for count := 0; err == nil && count < finalLookupCount/len(a.members); count++ {
		submitted := a.pickSubmitted(random)
		err = retryFinalRead(ctx, func() error {
			_, err := c.lookUpOperation(ctx, validator, submitted, height)
			return err
		})
	}
	for count := 0; err == nil && count < finalBlockCount && status.BaseHeight <= status.Height; count++ {
		blockHeight := status.BaseHeight + random.Uint64N(status.Height-status.BaseHeight+1)
		err = a.readFinalBlock(ctx, blockHeight, func() error {
			_, err := c.fetchBlock(ctx, validator, blockHeight)
			return err
		})
	}
	return err
}

// readFinalBlock takes the block's age at the first refusal. Otherwise the retries would last until a block that was
// pruned too early has expired.
func (a *reader) readFinalBlock(ctx context.Context, height uint64, fetchBlock func() error) error {
	var refusedAt time.Time
	return retryFinalRead(ctx, func() error {
		err := fetchBlock()
		if refusal, isRefused := errors.AsType[*statusError](err); isRefused &&
			strings.Contains(refusal.Body, "out_of_range") {
			refusedAt = cmp.Or(refusedAt, time.Now())
			if a.isExpectedPruning(height, refusedAt) {
				return nil
			}
		}
		if err != nil {
			return fmt.Errorf("block %d: %w", height, err)
		}
		return nil
	})
}

// retryFinalRead returns the last error of read if it has not succeeded within recoveryLimit.
func retryFinalRead(ctx context.Context, read func() error) error {
	err := read()
	for start := time.Now(); err != nil && time.Since(start) < recoveryLimit && sleepFor(ctx, 100*time.Millisecond); {
		err = read()
	}
	return err
}

// isExpectedPruning reports whether the block at height was older than -id-retention at refusedAt.
func (a *reader) isExpectedPruning(height uint64, refusedAt time.Time) (isExpired bool) {
	a.update(func(r *record) {
		isExpired = height <= uint64(len(r.Chain)) &&
			refusedAt.Sub(time.UnixMilli(r.Chain[height-1].TimeMs)) > *idRetention
	})
	return isExpired
}

// completeChain fetches the blocks up to the highest height that any answer named.
func (a *reader) completeChain(ctx context.Context) {
	height := a.getKnownHeight()
	for _, read := range a.record.HeightReads {
		height = max(height, read.Height)
	}
	for _, read := range a.record.BalanceReads {
		height = max(height, read.Height)
	}
	for _, read := range a.record.PaymentStateReads {
		height = max(height, read.Height)
	}
	for _, read := range a.record.HoldListReads {
		height = max(height, read.Height)
	}
	for _, read := range a.record.SchemeReads {
		height = max(height, read.ToHeight)
	}
	for _, f := range a.record.Feeds {
		height = max(height, f.Events[len(f.Events)-1].Height)
	}
	for _, l := range a.record.Lookups {
		height = max(height, l.TipHeight)
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	a.followChain(ctx, a.newRandom(), height)
}
