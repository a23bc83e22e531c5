package largestate

import (
	"cmp"
	"errors"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

var (
	peerCount   = flag.Int("peers", 19, "validators that serve the wiped one, which is the rest of a site of 20")
	networkPath = flag.String("network", "", "directory that keeps the aged network for later runs (default: temporary)")
)

// executeIDs commits blocks that consume idCount IDs in the ledger of a stopped validator, and returns the last header.
func executeIDs(b *testing.B, validator *home.Home, idCount int) *chain.Header {
	const blockOperations = 8000
	directory, err := disk.OpenDirectory(validator.DataDirectory)
	require.NoError(b, err)
	var jobs sync.WaitGroup
	l, err := ledger.Open(directory, validator.Genesis, validator.ChainID, ledger.Options{Executor: jobs.Go})
	require.NoError(b, err)
	firm := validator.Genesis.Firms[0]
	header, parentHash := new(chain.Header), validator.ChainID
	for range idCount / blockOperations {
		height, timeMs := header.Height+1, max(header.TimeMs+1, time.Now().UnixMilli())
		batch := &chain.Batch{Signer: firm.Name, Key: firm.PaymentKeys[0], DeadlineMs: timeMs}
		batch.ID = chain.ComputeHash("", strconv.AppendUint(nil, height, 10))
		for index := range uint64(blockOperations) {
			batch.Operations = append(batch.Operations, chain.Operation{
				Kind: chain.KindTransfer, ID: strconv.FormatUint(height*blockOperations+index, 36), CreatedAtMs: timeMs,
				Debit: getAccountName(0), Credit: getAccountName(1), Currency: "EUR", Amount: 1,
			})
		}
		batch.OperationDigests = make([]chain.Hash, blockOperations)
		execution, err := l.Execute(nil, ledger.Input{Height: height, TimeMs: timeMs, Batches: []*chain.Batch{batch}})
		require.NoError(b, err)
		header = &chain.Header{
			ChainID: validator.ChainID, Height: height, TimeMs: timeMs, ParentHash: parentHash,
			DataHash: chain.ComputeDataHash(nil, nil), OperationCount: blockOperations,
			ResultsRoot: execution.Tree.GetRoot(), StateHash: execution.StateHash,
			EpochHash: execution.NextEpoch.GetHash(), NextEpochHash: execution.NextEpoch.GetHash(),
		}
		require.NoError(b, l.Commit(execution, header))
		parentHash = header.ComputeHash()
	}
	jobs.Wait()
	l.StartCheckpoint()
	jobs.Wait()
	require.Equal(b, uint64(idCount/blockOperations*blockOperations), l.GetStatistics().IDs.RecordCount)
	require.NoError(b, l.Close())
	require.NoError(b, directory.Close())
	return header
}

// linkLedger shares the ledger's files, which are replaced but never changed, with another data directory.
func linkLedger(b *testing.B, source, destination string) {
	require.NoError(b, filepath.WalkDir(filepath.Join(source, "ledger"), func(path string, entry fs.DirEntry, err error) error {
		target := destination + strings.TrimPrefix(path, source)
		if err != nil {
			return err
		} else if entry.IsDir() {
			return os.MkdirAll(target, 0o700)
		}
		return os.Link(path, target)
	}))
}

// giveAgedLedger puts every stopped validator of network at one certified height with idCount IDs.
func giveAgedLedger(b *testing.B, network *devnet.Network, idCount int) {
	var homes []*home.Home
	for _, validator := range network.Validators {
		loaded, err := home.Load(validator.Directory)
		require.NoError(b, err)
		homes = append(homes, loaded)
	}
	header := executeIDs(b, homes[0], idCount)
	certificate := &chain.Certificate{
		Ballot: chain.Ballot{Step: chain.StepPrecommit, Height: header.Height, BlockHash: header.ComputeHash()},
	}
	for index, validator := range network.Validators {
		key, err := validator.ReadConsensusKey()
		require.NoError(b, err)
		certificate.Signers.Set(index)
		certificate.Signatures = append(certificate.Signatures, key.Sign(certificate.BuildMessage(header.ChainID)))
	}
	for index, validator := range homes {
		if index > 0 {
			linkLedger(b, homes[0].DataDirectory, validator.DataDirectory)
		}
		directory, err := disk.OpenDirectory(validator.DataDirectory)
		require.NoError(b, err)
		blocks, err := blocklog.Open(directory, header.ChainID, blocklog.Options{})
		require.NoError(b, err)
		require.NoError(b, blocks.SkipTo(blocklog.Skip{Height: header.Height, Certificate: certificate}))
		require.NoError(b, blocks.Close())
		require.NoError(b, directory.Close())
	}
}

// openAgedNetwork generates the network unless -network has it. That takes minutes for 100 million IDs.
func openAgedNetwork(b *testing.B) *devnet.Network {
	directory := cmp.Or(*networkPath, filepath.Join(b.TempDir(), "network"))
	_, err := devnet.LoadLayout(directory)
	isNew := errors.Is(err, devnet.ErrNoNetwork)
	if isNew {
		options := devnet.Options{ValidatorCount: *peerCount + 1}
		for index := range 2 {
			options.Accounts = append(options.Accounts, chain.GenesisAccount{
				Account: getAccountName(index), Currency: "EUR", Balance: 1e12,
			})
		}
		_, err = devnet.Generate(directory, options)
	}
	require.NoError(b, err)
	network := devnettest.Open(b, directory, devnettest.BuildBinary(b))
	if isNew {
		giveAgedLedger(b, network, *idCount)
	}
	return network
}

// BenchmarkWipedValidator times a validator with an empty disk until it votes, on a chain that remembers -ids IDs.
func BenchmarkWipedValidator(b *testing.B) {
	network := openAgedNetwork(b)
	lastIndex := len(network.Validators) - 1
	wiped, peers := network.Validators[lastIndex], network.Validators[:lastIndex]
	for _, peer := range peers {
		require.NoError(b, peer.Start())
	}
	require.NoError(b, network.WaitUntilReady(b.Context(), peers...))
	wipeValidator := func() { require.NoError(b, errors.Join(wiped.Kill(), wiped.Wipe())) }
	wipeValidator()
	for b.Loop() {
		require.NoError(b, wiped.Start())
		for isVoting := false; !isVoting; time.Sleep(100 * time.Millisecond) {
			require.Empty(b, network.ListCrashes())
			report, err := monitor.FetchReport(b.Context(), wiped.AdminAddress)
			isVoting = err == nil && report.Signing && wiped.CheckReady(b.Context()) == nil
		}
		b.StopTimer()
		wipeValidator()
		b.StartTimer()
	}
}
