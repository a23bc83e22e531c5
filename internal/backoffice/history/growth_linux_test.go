package history

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/chain/encryption"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
)

var (
	growthStepCount   = flag.Int("growth-steps", 1, "number of steps of BenchmarkGrowth")
	growthEntryCount  = flag.Int("growth-entries", 200_000, "entries that each step adds")
	growthHashedCount = flag.Int("growth-hashed", 0, "further entries per step, of which only the lookup keys are added")
)

// The firm of BenchmarkGrowth has 2,000 entries a second, half of them debits, and half of each block's operations.
const (
	growthAccountCount    = 1000
	growthEntriesPerBlock = 110
	growthBlockIntervalMs = 55
)

// growingIndex adds generated blocks with encrypted memos to an index, without a network.
type growingIndex struct {
	*Index
	b        *testing.B
	path     string
	keyrings [2]*encryption.Keyring
	accounts *rand.Zipf
	// sentIDs and receivedIDs hold one ID of each block.
	sentIDs, receivedIDs []string
	entryCount           int
}

func formatGrowthAccount(number uint64) string { return fmt.Sprintf("%s/acct-%06d", ownFirm, number) }

func (g *growingIndex) buildBatch(signerIndex int, timeMs int64) *chain.Batch {
	batch := &chain.Batch{Signer: fmt.Sprintf("firm-%03d", signerIndex)}
	for range growthEntriesPerBlock / 2 {
		operation := chain.Operation{
			Kind: chain.KindTransfer, ID: uuid.NewString(), CreatedAtMs: timeMs, Currency: "EUR", Amount: 100,
			Debit: formatGrowthAccount(g.accounts.Uint64()), Credit: otherAccount,
			Memo: "invoice 7F3A21C0-48211 order 1B99D2E4-731 fee",
		}
		if signerIndex == 1 {
			operation.Debit, operation.Credit = operation.Credit, operation.Debit
		}
		payer, payee := g.keyrings[signerIndex], g.keyrings[1-signerIndex]
		require.NoError(g.b,
			payer.EncryptPadded(batch.Signer, &operation, payer.ListPublicKeys()[0], payee.ListPublicKeys()[0]))
		batch.Operations = append(batch.Operations, operation)
		batch.OperationDigests = append(batch.OperationDigests, operation.ComputeDigest(batch.Signer))
	}
	return batch
}

func (g *growingIndex) buildBlock(state State, foreign *chain.Batch) *client.CommittedBlock {
	header := &chain.Header{
		Height: state.Height + 1, ParentHash: state.BlockHash, OperationCount: 2 * growthEntriesPerBlock,
		TimeMs: max(state.TimeMs, MinEventTimeMs) + growthBlockIntervalMs,
	}
	batches := []*chain.Batch{g.buildBatch(0, header.TimeMs), g.buildBatch(1, header.TimeMs), foreign}
	g.sentIDs = append(g.sentIDs, batches[0].Operations[0].ID)
	g.receivedIDs = append(g.receivedIDs, batches[1].Operations[0].ID)
	certificate := &chain.Certificate{
		Ballot:     chain.Ballot{Step: chain.StepPrecommit, Height: header.Height, BlockHash: header.ComputeHash()},
		Signatures: make([]chain.Signature, 81),
	}
	for index := range certificate.Signatures {
		certificate.Signers.Set(index)
	}
	block := &client.CommittedBlock{
		Block: &chain.Block{Manifest: &chain.Manifest{Header: header}, Batches: batches}, Certificate: certificate,
		Results: slices.Repeat([]chain.Result{{Outcome: chain.OutcomeSettled}}, 2*growthEntriesPerBlock),
	}
	block.GetTree()
	return block
}

// evictFile removes the index from the page cache.
func (g *growingIndex) evictFile() {
	require.NoError(g.b, g.file.Sync())
	require.NoError(g.b, unix.Fadvise(int(g.file.Fd()), 0, 0, unix.FADV_DONTNEED))
}

func (g *growingIndex) countWrittenBytes() uint64 {
	process, err := procfs.Self()
	require.NoError(g.b, err)
	counters, err := process.IO()
	require.NoError(g.b, err)
	return counters.WChar
}

// addEntries commits as CatchUp does, and at the latest after blocksPerCommit. The time leaves out beforeCommit, and
// the generation and decryption of blocks.
func (g *growingIndex) addEntries(entryCount, blocksPerCommit int, beforeCommit func()) string {
	foreign := ledgertest.BuildUnsignedBatch("firm-002", chain.PublicKey{}, 0, slices.Repeat(
		[]chain.Operation{client.NewTransfer("firm-002/a", "firm-003/a", 1, "EUR")}, growthEntriesPerBlock)...)
	pending := g.startChanges()
	startBytes := g.countWrittenBytes()
	var elapsed, longestCommit time.Duration
	blockCount := entryCount / growthEntriesPerBlock
	for number := 1; number <= blockCount; number++ {
		block := g.buildBlock(pending.state, foreign)
		uses := &blockUses{changes: pending, header: block.Header, keyring: g.keyrings[0]}
		uses.protocol.HasPaymentIdentity = true
		uses.entries = client.DecryptEntries(block, ownFirm, uses.keyring)
		startedAt := time.Now()
		require.NoError(g.b, pending.addBlock(block, uses.entries))
		require.NoError(g.b, uses.addUses(block))
		uses.addProof(block)
		elapsed += time.Since(startedAt)
		if pending.isFull() || number%blocksPerCommit == 0 || number == blockCount {
			beforeCommit()
			startedAt = time.Now()
			require.NoError(g.b, pending.commit())
			elapsed += time.Since(startedAt)
			longestCommit = max(longestCommit, time.Since(startedAt))
		}
	}
	entryCount = blockCount * growthEntriesPerBlock
	g.entryCount += entryCount
	return fmt.Sprintf("%.0f entries/s, %d B written per entry, longest commit %v", float64(entryCount)/elapsed.Seconds(),
		(g.countWrittenBytes()-startBytes)/uint64(entryCount), longestCommit.Round(time.Millisecond))
}

// addLookupKeys emulates entryCount older entries by the only records of theirs that later commits read.
func (g *growingIndex) addLookupKeys(entryCount int) {
	const entriesPerCommit = 200_000
	pending := g.startChanges()
	for number := 1; number <= entryCount; number++ {
		cursor := client.Cursor{Index: number, Side: client.SideCredit}
		if id := fmt.Sprint(rand.Uint64()); number%2 == 0 {
			pending.addReceived(&client.Entry{Kind: client.KindTransfer, ID: id, Account: mainAccount, Cursor: cursor})
		} else {
			pending.batch.PutHashed(appendCursor(buildUsePrefix(id), cursor), []byte{})
		}
		if number%entriesPerCommit == 0 || number == entryCount {
			require.NoError(g.b, pending.commit())
		}
	}
	g.entryCount += entryCount
}

// measureSearches calls prepare before each search for a sent or received payment, which asks for both as `find` does.
func (g *growingIndex) measureSearches(prepare func() *Index) string {
	durations := make([]time.Duration, 100)
	for number := range durations {
		index := prepare()
		ids := [][]string{g.sentIDs, g.receivedIDs}[number%2]
		id := ids[rand.IntN(len(ids))]
		startedAt := time.Now()
		uses, err := index.FindLatestUses(ownScheme.DeriveLookupKey(id), 100)
		require.NoError(g.b, err)
		var payments paymentCollector
		require.NoError(g.b, index.ReadReceived(g.b.Context(), []string{id}, &payments))
		durations[number] = time.Since(startedAt).Round(10 * time.Microsecond)
		require.Equal(g.b, 1, len(uses)+len(payments))
	}
	slices.Sort(durations)
	return fmt.Sprintf("median %v, p95 %v, longest %v", durations[50], durations[94], durations[99])
}

// measureSharedSearches opens the index for each search, while a follower and a backup use it.
func (g *growingIndex) measureSharedSearches() string {
	var reader *Index
	backup := openShared(g.b, g.path, chain.Hash{})
	ctx, cancel := context.WithCancel(g.b.Context())
	var backupDuration time.Duration
	var others sync.WaitGroup
	others.Go(func() {
		for ctx.Err() == nil {
			startedAt := time.Now()
			assert.NoError(g.b, backup.WriteBackup(io.Discard))
			backupDuration = max(backupDuration, time.Since(startedAt))
		}
	})
	follower := *g
	follower.sentIDs = nil
	follower.receivedIDs = nil
	others.Go(func() {
		for ctx.Err() == nil {
			follower.addEntries(4000, maxBufferedBlocks, func() {})
			time.Sleep(100 * time.Millisecond)
		}
	})
	result := g.measureSearches(func() *Index {
		if reader != nil {
			require.NoError(g.b, reader.Close())
		}
		time.Sleep(50 * time.Millisecond)
		reader = openShared(g.b, g.path, chain.Hash{})
		return reader
	})
	cancel()
	others.Wait()
	require.NoError(g.b, errors.Join(reader.Close(), backup.Close()))
	g.entryCount = follower.entryCount
	return fmt.Sprintf("%s; the backup took %v", result, backupDuration.Round(time.Millisecond))
}

func (g *growingIndex) measureMisses() string {
	const missCount = 50_000
	startedAt := time.Now()
	for range missCount {
		uses, err := g.FindUses(fmt.Sprint(rand.Uint64()))
		if err != nil || len(uses) > 0 {
			g.b.Fatalf("a random key has %d uses: %v", len(uses), err)
		}
	}
	return fmt.Sprintf("%.0f/s", missCount/time.Since(startedAt).Seconds())
}

// reopenIndex empties the caches of the index.
func (g *growingIndex) reopenIndex() {
	if g.Index != nil {
		require.NoError(g.b, g.Close())
	}
	var err error
	g.Index, err = Open(g.b.Context(), g.path, chain.Hash{}, ownFirm, func() {})
	require.NoError(g.b, err)
}

// BenchmarkGrowth prints the cost of cold updates and searches as an index grows. A million entries take 0.8 GB in TMPDIR:
//
//	go test ./internal/backoffice/history -run xxx -bench Growth -growth-steps 5 -growth-entries 2000000
func BenchmarkGrowth(b *testing.B) {
	g := &growingIndex{
		b: b, path: filepath.Join(b.TempDir(), "index"),
		accounts: rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, growthAccountCount-1),
	}
	for index := range g.keyrings {
		var err error
		g.keyrings[index], err = encryption.NewKeyring(chain.Hash{}, ledgertest.DeriveKey(fmt.Sprint(index)))
		require.NoError(b, err)
	}
	g.reopenIndex()
	defer func() { require.NoError(b, g.Close()) }()
	pending := g.startChanges()
	pending.state.HasProtocol5Block = true
	for number := range uint64(growthAccountCount) {
		pending.addAccount(client.Account{Name: formatGrowthAccount(number), Currency: "EUR", Balance: 1e15})
	}
	require.NoError(b, pending.commit())
	for range *growthStepCount {
		g.addLookupKeys(*growthHashedCount)
		fmt.Println("catch-up:", g.addEntries(*growthEntryCount, maxBufferedBlocks, g.evictFile))
		for _, intervalMs := range []int{10_000, 2000} {
			fmt.Printf("a commit per %d ms: %s\n", intervalMs,
				g.addEntries(260_000, intervalMs/growthBlockIntervalMs, g.evictFile))
		}
		fmt.Println("cold search:", g.measureSearches(func() *Index {
			g.evictFile()
			g.reopenIndex()
			return g.Index
		}))
		fmt.Println("search beside a follower and a backup:", g.measureSharedSearches())
		fmt.Println("misses:", g.measureMisses(), "cold, then", g.measureMisses())
		info, err := os.Stat(g.path)
		require.NoError(b, err)
		fmt.Printf("== %d entries, %d MB\n", g.entryCount, info.Size()/1e6)
	}
}
